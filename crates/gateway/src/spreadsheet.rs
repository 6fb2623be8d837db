//! Tables as CSV, which Excel and LibreOffice open with every name as text.

use csv::{Terminator, WriterBuilder};

/// A file with these `rows`, of which the first has the headings. A name in a row must come from [`text`].
pub fn csv(rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut writer = WriterBuilder::new().terminator(Terminator::CRLF).from_writer(Vec::new());
    let mut width = None;
    for mut row in rows {
        row.resize(*width.get_or_insert(row.len()), String::new());
        writer.write_record(row).expect("all rows are as long");
    }
    let bytes = writer.into_inner().expect("it writes to memory");
    let file = String::from_utf8(bytes).expect("every field is text");
    // Excel reads UTF-8 only after a byte order mark. That confuses some scripts, so ASCII gets none.
    if file.is_ascii() { file } else { format!("\u{feff}{file}") }
}

/// The field for a name. An apostrophe goes before one that could be read as a formula, a number or a date.
pub fn text(name: &str) -> String {
    let is_plain = name.is_empty() || name.starts_with(char::is_alphabetic);
    let mut field = String::from(if is_plain { "" } else { "'" });
    let mut pieces = name.split_inclusive([';', '\t', '\r', '\n']);
    field.extend(pieces.next());
    // In some countries a spreadsheet begins a new cell at a semicolon, and then ignores our quotes.
    for piece in pieces {
        let is_formula = piece.trim_start().starts_with(['=', '+', '-', '@', '"']);
        field.extend([if is_formula { "'" } else { "" }, piece]);
    }
    field
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_becomes_a_formula_a_number_or_another_cell() {
        let names = ["=1+1", "@a", " -1", "1e5", "a;=1", "Pier 39", "a,\"b\"", ""];
        let expected = "'=1+1,'@a,' -1,'1e5,a;'=1,Pier 39,\"a,\"\"b\"\"\",\r\n";
        assert_eq!(csv([names.map(text).into()]), expected);
        assert_eq!(csv([vec![text("Peñón")]]), "\u{feff}Peñón\r\n");
    }
}
