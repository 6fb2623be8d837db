//! What text a file gives, in the sandbox.

mod markup;
mod pdf;

use draftmesh_retrieval::{
    Extracted, ExtractionError, ExtractionService, Extractor, Format, without_end_mark,
};

use crate::pdf::{line, pdf};

#[ctor::ctor(unsafe)]
fn use_the_sandbox() {
    sandbox::init(&[sandbox::Entry::of::<ExtractionService>()]);
}

fn extract(name: &str, file: impl AsRef<[u8]>) -> Result<String, ExtractionError> {
    read(name, file).map(|(text, _)| text)
}

/// A file's text, and all that the operator is told.
fn read(name: &str, file: impl AsRef<[u8]>) -> Result<(String, String), ExtractionError> {
    let file = file.as_ref().to_vec().into();
    let Extracted { text, notes } = Extractor::default().extract(Format::of(name)?, file)?;
    Ok((without_end_mark(&text).into(), notes.join(" ")))
}

#[test]
fn a_web_page_and_its_markdown_give_the_same_words_and_a_line_for_each_row() {
    let html = "<title>Hours</title><style>p {}</style><script>alert(1)</script><h1>Hours</h1>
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

#[test]
fn a_file_that_would_fill_the_memory_is_only_refused() {
    let huge = extract("rules.html", "<p>a".repeat(4 << 20)).unwrap_err().to_string();
    assert!(huge.contains("too much memory"), "{huge}");
}
