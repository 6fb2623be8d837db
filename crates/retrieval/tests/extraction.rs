//! What text a file gives, in the sandbox.

use draftmesh_retrieval::{Document, ExtractionError, ExtractionService, Extractor, Format};

#[ctor::ctor(unsafe)]
fn use_the_sandbox() {
    sandbox::init(&[sandbox::Entry::of::<ExtractionService>()]);
}

fn extract(name: &str, file: impl AsRef<[u8]>) -> Result<String, ExtractionError> {
    Extractor::default().extract(Format::of(name)?, file.as_ref().to_vec().into())
}

/// A PDF file whose pages are drawn by these `contents`. Its font `/G` does not say which letters it draws.
fn pdf(contents: &[&str]) -> Vec<u8> {
    let kids = String::from_iter((0..contents.len()).map(|page| format!("{} 0 R ", 4 + 2 * page)));
    let mut objects = vec![
        "<</Type/Catalog/Pages 2 0 R>>".to_owned(),
        format!("<</Type/Pages/Count {}/Kids[{kids}]/MediaBox[0 0 600 800]>>", contents.len()),
        "<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>".to_owned(),
    ];
    for content in contents {
        let glyphs = "<</Type/Font/Subtype/Type0/BaseFont/Glyphs/Encoding/Identity-H>>";
        let (next, font) =
            (objects.len() + 2, format!("/Resources<</Font<</F 3 0 R/G{glyphs}>>>>"));
        objects.push(format!("<</Type/Page/Parent 2 0 R/Contents {next} 0 R{font}>>"));
        objects.push(format!("<</Length {}>>\nstream\n{content}\nendstream", content.len()));
    }
    let (mut file, mut offsets) = ("%PDF-1.4\n".to_owned(), String::new());
    for (number, object) in (1..).zip(&objects) {
        offsets += &format!("{:010} 00000 n \n", file.len());
        file += &format!("{number} 0 obj\n{object}\nendobj\n");
    }
    let (size, start) = (objects.len() + 1, file.len());
    let trailer = format!("trailer\n<</Size {size}/Root 1 0 R>>\nstartxref\n{start}\n%%EOF\n");
    format!("{file}xref\n0 {size}\n0000000000 65535 f \n{offsets}{trailer}").into()
}

fn line(text: &str) -> String {
    format!("BT /F 12 Tf 50 700 Td ({text}) Tj ET")
}

#[test]
fn a_web_page_and_its_markdown_give_the_same_words_and_a_line_for_each_row() {
    let html = "<title>x</title><style>p {}</style><script>alert(1)</script><h1>Hours</h1>
        <p>Pe&ntilde;a   <b>branch</b> &lt;b&gt;</p>
        <table><tr><th>Day<th>Closes<tr><td>Saturday<td>4 pm</table>";
    let markdown = "---\nlayout: x\n---\nHours\n===\n\nPen\u{303}a\n**branch** \\<b>\n\n\
        | Day | Closes |\n|-|-|\n| Saturday | 4 pm |\n";
    let expected = "# Hours\n\nPeña branch <b>\n\nDay | Closes\nSaturday | 4 pm";
    assert_eq!(extract("hours.HTML", html).unwrap(), expected);
    assert_eq!(extract("hours.md", markdown).unwrap(), expected);
}

#[test]
fn a_text_file_from_windows_gives_the_same_text() {
    let wide = "\u{feff}Over\u{ad}due ﬁnes\r\n\r\n\r\n15¢\r\n".encode_utf16();
    let file = Vec::from_iter(wide.flat_map(u16::to_le_bytes));
    assert_eq!(extract("fines.txt", file).unwrap(), "Overdue fines\n\n15¢");
}

#[test]
fn a_passage_of_a_pdf_file_knows_its_page() {
    let text = extract("rules.pdf", pdf(&[&line("No pets."), "", &line("No smoking.")])).unwrap();
    let document = Document::new("rules.pdf", &text);
    let found = Vec::from_iter(document.passages().iter().map(|it| (it.page, &*it.text)));
    assert_eq!(found, [(Some(1), "No pets."), (Some(3), "No smoking.")]);
}

#[test]
fn a_file_that_gives_no_text_is_refused_with_the_cause() {
    let whole = pdf(&[&line("No pets.")]);
    for (name, file, cause) in [
        ("rules.docx", &b"PK"[..], "must end in .txt"),
        ("rules.txt", b" \n", "has no text"),
        ("rules.txt", b"Pe\xf1a", "save it as UTF-8"),
        ("rules.html", b"<script>write('hours')</script>", "has no text"),
        ("rules.pdf", &pdf(&["0 0 9 9 re f"]), "if it is a scan"),
        ("rules.pdf", &whole[..whole.len() / 2], "damaged"),
        ("rules.pdf", b"<html>Not found</html>", "not a PDF"),
    ] {
        let refusal = extract(name, file).unwrap_err().to_string();
        assert!(refusal.contains(cause), "{name}: {refusal}");
    }
}

/// Bug 1582.
#[test]
fn a_pdf_file_is_refused_if_only_some_of_its_text_can_be_read() {
    let whole = pdf(&[&line("Dogs may come in"), &line("only on a lead.")]);
    let second_page = whole.windows(7).position(|it| it == b"6 0 obj").unwrap();
    let refusal = extract("rules.pdf", &whole[..second_page]).unwrap_err().to_string();
    assert!(refusal.contains("cut short"), "{refusal}");

    let page = "BT /F 12 Tf 50 700 Td (Dogs are ) Tj /G 12 Tf <005100520057> Tj /F 12 Tf ( allowed.) Tj ET";
    let refusal = extract("rules.pdf", pdf(&[page])).unwrap_err().to_string();
    assert!(refusal.contains("fonts cannot be read"), "{refusal}");
}

#[test]
fn a_file_that_would_fill_the_memory_is_only_refused() {
    let huge = extract("rules.html", "<p>a".repeat(4 << 20)).unwrap_err().to_string();
    assert!(huge.contains("too much memory"), "{huge}");
}
