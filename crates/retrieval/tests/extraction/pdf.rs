//! PDF files. Those in `files` were written by real programs, from the sources beside them.

use draftmesh_retrieval::Document;

use crate::{extract, read};

/// A PDF file whose pages are drawn by these `contents`. Its font `/G` does not say which letters it draws.
pub(crate) fn pdf(contents: &[&str]) -> Vec<u8> {
    annotated_pdf(contents, "")
}

fn annotated_pdf(contents: &[&str], annotations: &str) -> Vec<u8> {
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
        objects.push(format!(
            "<</Type/Page/Parent 2 0 R/Contents {next} 0 R{font}/Annots[{annotations}]>>"
        ));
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

pub(crate) fn line(text: &str) -> String {
    at(50, 700, text)
}

fn at(x: u32, y: u32, text: &str) -> String {
    format!("BT /F 12 Tf {x} {y} Td ({text}) Tj ET ")
}

fn written_by(program: &str, source: &str) -> Vec<u8> {
    std::fs::read(format!("tests/extraction/files/{source}-{program}.pdf")).unwrap()
}

/// A grey picture that covers the page.
const SCAN: &str = "q 600 0 0 800 0 0 cm BI /W 1 /H 1 /CS /G /BPC 8 /F /AHx ID 80> EI Q ";

#[test]
fn a_passage_of_a_pdf_file_knows_its_page() {
    let text = extract("rules.pdf", pdf(&[&line("No pets."), "", &line("No smoking.")])).unwrap();
    let document = Document::new("rules.pdf", &text);
    let found = Vec::from_iter(document.passages().iter().map(|it| (it.page, &*it.text)));
    assert_eq!(found, [(Some(1), "No pets."), (Some(3), "No smoking.")]);
}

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
fn every_script_is_read_letter_for_letter_as_in_the_page_that_was_printed() {
    let page = extract("a.html", include_str!("files/scripts.html")).unwrap();
    for program in ["chromium", "libreoffice"] {
        let read = read("a.pdf", written_by(program, "scripts")).unwrap();
        assert_eq!(read, (format!("{page}\x0c"), String::new()), "{program}");
    }
}

#[test]
fn tables_footnotes_and_struck_prices_are_read_as_they_look() {
    for program in ["chromium", "libreoffice", "pdftex"] {
        let (text, notes) = read("a.pdf", written_by(program, "layout")).unwrap();
        let shelf = |it: u8| {
            format!("Shelf {}{} | {}", (b'A' + it / 26) as char, (b'a' + it % 26) as char, 100 + it)
        };
        let parts = [
            "# Fees\n\nA card costs $5¹ a year. A copy costs 15 cents. Dogs are not allowed.",
            "Monday 9 to 5\nTuesday 10 to 6",
            "Branch | Mon | Tue | Wed\nNorth | 9-5 | | 9-1\nSouth | 10-6 | 10-6 | closed",
        ];
        for part in parts.map(String::from).into_iter().chain((0..60).map(shelf)) {
            assert!(text.contains(&part), "{program} lacks {part:?}: {text}");
        }
        assert_eq!(notes, "Text that is struck out was left out: “10”.");
        let last = Document::new("a.pdf", &text).passages().last().unwrap().text.clone();
        assert!(last.contains("Shelf | Books\n"), "{program}: {last}");
    }
}

#[test]
fn accents_hyphens_and_columns_from_tex_are_joined_into_prose() {
    let text = extract("a.pdf", written_by("pdftex", "layout")).unwrap();
    for part in [
        "The Café of Señor Müller",
        "signature of a parent, who",
        "they borrow. International visitors may",
    ] {
        assert!(text.contains(part), "{part:?} is not in {text}");
    }
}

#[test]
fn a_number_in_a_margin_is_kept() {
    let page =
        [at(50, 780, "Maps"), at(560, 780, "1"), at(50, 20, "Films"), at(560, 20, "2")].concat();
    assert_eq!(extract("a.pdf", pdf(&[&page])).unwrap(), "Maps | 1\n\nFilms | 2\x0c");
}

#[test]
fn a_table_that_is_drawn_column_by_column_is_read_row_by_row() {
    for rows in [2, 3, 30] {
        let column = |x, word| {
            String::from_iter((0..rows).map(|it| at(x, 700 - 15 * it, &format!("{word} {it}"))))
        };
        let page = column(50, "Room") + &column(200, "Floor") + &column(400, "Desk");
        let expected =
            Vec::from_iter((0..rows).map(|it| format!("Room {it} | Floor {it} | Desk {it}")));
        assert_eq!(extract("a.pdf", pdf(&[&page])).unwrap(), expected.join("\n") + "\x0c");
    }
}

#[test]
fn a_table_keeps_a_column_that_is_empty_on_its_next_page() {
    let first = [at(50, 99, "Branch"), at(200, 99, "Mon"), at(300, 99, "Tue")].concat();
    let second = at(50, 700, "North") + &at(300, 700, "9-5");
    assert_eq!(
        extract("a.pdf", pdf(&[&first, &second])).unwrap(),
        "Branch | Mon | Tue\x0cNorth | | 9-5\x0c"
    );
}

#[test]
fn a_frame_round_a_page_does_not_make_its_text_a_table() {
    let page =
        ["20 20 560 760 re S ", &at(50, 700, "Limits"), &at(50, 680, "Maps"), &at(300, 680, "3")];
    assert_eq!(extract("a.pdf", pdf(&[&page.concat()])).unwrap(), "Limits\n\nMaps | 3\x0c");
}

#[test]
fn what_is_drawn_before_its_turn_is_read_in_its_place() {
    let page = [
        at(280, 20, "Page one"),
        at(500, 600, "30"),
        at(50, 700, "Welcome"),
        at(50, 600, "Adults"),
    ];
    let page =
        page.concat() + &at(50, 500, "Ask at the desk if you need to borrow any more than that");
    let text = extract("a.pdf", pdf(&[&page])).unwrap();
    assert!(
        text.starts_with("Welcome\n\nAdults | 30\n\nAsk") && text.ends_with("Page one\x0c"),
        "{text}"
    );
}

#[test]
fn what_was_typed_onto_a_page_or_into_its_form_stands_beside_its_label() {
    let page = at(50, 700, "Pay __________ by June.")
        + &at(50, 650, "Card:")
        + &at(70, 600, "Renew")
        + &at(70, 580, "Close");
    let annotations = "<</Subtype/FreeText/Rect[80 696 130 712]/Contents($40)>>\
        <</Subtype/Widget/FT/Tx/Rect[85 646 200 662]/V<feff00320034>>>\
        <</Subtype/Widget/FT/Btn/Rect[50 598 62 610]/AS/Yes>><</Subtype/Widget/FT/Btn/Rect[50 578 62 590]/AS/Off>>\
        <</Subtype/FreeText/F 2/Rect[50 500 99 520]/Contents(Unseen)>><</Subtype/Text/Rect[0 0 9 9]/Contents(Ask Jo)>>";
    let (text, notes) = read("a.pdf", annotated_pdf(&[&page], annotations)).unwrap();
    let lines =
        Vec::from_iter(text.lines().filter(|it| !it.is_empty()).map(|it| it.replace('_', "")));
    let words =
        Vec::from_iter(lines.iter().map(|it| Vec::from_iter(it.split_whitespace()).join(" ")));
    assert_eq!(words, ["Pay $40 by June.", "Card: 24", "[x] Renew", "[ ] Close"]);
    assert_eq!(notes, "Comments were left out: “Ask Jo”.");
}

#[test]
fn text_that_is_white_covered_or_off_the_page_is_left_out_and_named() {
    let page = [
        &*at(50, 700, "Open"),
        "1 g ",
        &at(50, 650, "White"),
        "0 g ",
        &at(50, 600, "Covered"),
        "40 590 200 30 re f 1 g ",
        &at(50, 600, "Banner"),
        "0 g ",
        &at(900, 500, "Outside"),
    ];
    let (text, notes) = read("a.pdf", pdf(&[&page.concat()])).unwrap();
    assert_eq!(text, "Open\n\nBanner\x0c");
    assert_eq!(notes, "Hidden text was left out: “White”, “Covered”, “Outside”.");
}

#[test]
fn scanned_pages_are_named_and_a_stamped_scan_is_refused_unless_its_text_was_recognised() {
    let stamped =
        |page| format!("{SCAN}{}", at(50, 20, &format!("Scanned with an app, page {page}")));
    let (_, notes) = read("a.pdf", pdf(&[&line("No pets."), SCAN, "", &stamped(4)])).unwrap();
    assert!(notes.starts_with("Words in pictures were not read, on pages 2, 4."), "{notes}");
    let refusal = extract("a.pdf", pdf(&[&stamped(1), &stamped(2)])).unwrap_err();
    assert!(refusal.to_string().contains("if it is a scan"));
    let recognised = format!("{SCAN}3 Tr {}", line("No pets."));
    assert_eq!(read("a.pdf", pdf(&[&recognised])).unwrap(), ("No pets.\x0c".into(), String::new()));
}

#[test]
fn bytes_before_and_after_a_file_do_no_harm() {
    let file = written_by("chromium", "scripts");
    for (before, after) in [(&b"\r\n"[..], &[][..]), (b"\xef\xbb\xbf", &[]), (b"", &[0; 3000])] {
        assert_eq!(extract("a.pdf", [before, &file, after].concat()), extract("a.pdf", &file));
    }
}

#[test]
fn a_file_that_is_cut_short_or_partly_overwritten_is_refused_or_loses_no_letter() {
    let file = written_by("libreoffice", "layout");
    let letters = |text: String| text.matches(char::is_alphanumeric).count();
    let whole = letters(extract("a.pdf", &file).unwrap());
    for place in (100..file.len() - 100).step_by(file.len() / 60) {
        assert!(extract("a.pdf", &file[..place]).is_err(), "it was cut at {place}");
        let mut spoilt = file.clone();
        spoilt[place..place + 64].fill(0);
        let read = extract("a.pdf", spoilt);
        assert!(read.map(letters).ok().is_none_or(|it| it == whole), "it was spoilt at {place}");
    }
}

#[test]
fn text_in_a_frame_or_over_a_shadow_of_its_own_colour_is_kept() {
    let (frame, text) = ("40 650 300 100 re 44 651 295 98 re", line("No pets."));
    let shadow = format!("q {frame} W* n 40 650 300 100 re f Q ");
    for paint in [format!("{frame} f* "), shadow] {
        for page in [format!("{paint}{text}"), format!("{text}{paint}")] {
            let read = read("a.pdf", pdf(&[&(at(50, 780, "Rules") + &page)])).unwrap();
            assert_eq!(read, ("Rules\n\nNo pets.\x0c".into(), String::new()), "{page}");
        }
    }
}

#[test]
fn a_hyphen_at_the_end_of_a_line_is_kept_unless_tex_broke_a_plain_word_there() {
    let joined = |producer: &str, upper: &str, lower: &str| {
        let upper = format!("Ask about any of the rooms that we let, or write to {upper}");
        let file = pdf(&[&(at(50, 700, &upper) + &at(50, 686, lower))]);
        let file = String::from_utf8(file)
            .unwrap()
            .replace("/Root", &format!("/Info<</Producer({producer})>>/Root"));
        extract("a.pdf", file).unwrap().rsplit(' ').next().unwrap().trim().to_owned()
    };
    for producer in ["Skia", "pdfTeX"] {
        assert_eq!(joined(producer, "help-", "line@example.org"), "help-line@example.org");
        assert_eq!(joined(producer, "example.org/room-", "hire."), "example.org/room-hire.");
    }
    assert_eq!(joined("Skia", "part-", "timers."), "part-timers.");
    assert_eq!(joined("pdfTeX", "vol-", "unteers."), "volunteers.");
}
