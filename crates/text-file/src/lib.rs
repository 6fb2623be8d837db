//! Reads the text files that people write, so that a file means the same whichever editor saved it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::de::{DeserializeOwned, Error};

/// The keys under which a JSON file may hold notes for its readers, since JSON has no comments.
const NOTES: [&str; 2] = ["about", "speed_of"];

/// Passes UTF-8 on, and converts the UTF-16 that PowerShell and Notepad write. It drops a byte-order
/// mark.
pub fn decode(bytes: impl Read + 'static) -> io::Result<Box<dyn BufRead>> {
    let mut bytes = BufReader::new(bytes);
    // The decoder waits for three bytes, so it would hold back a shorter line from a pipe. No mark
    // begins with an ASCII character.
    if bytes.fill_buf()?.first().is_none_or(u8::is_ascii) {
        return Ok(Box::new(bytes));
    }
    let decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
    Ok(Box::new(BufReader::new(decoder)))
}

/// A file's text, in which every line ends with a line feed alone.
pub fn read(path: impl AsRef<Path>) -> io::Result<String> {
    read_all(File::open(path)?)
}

/// The same, for a file that is in memory.
pub fn from_bytes(bytes: impl AsRef<[u8]> + 'static) -> io::Result<String> {
    read_all(io::Cursor::new(bytes))
}

fn read_all(bytes: impl Read + 'static) -> io::Result<String> {
    match io::read_to_string(decode(bytes)?) {
        Ok(text) if !text.contains('\0') => Ok(text.replace("\r\n", "\n").replace('\r', "\n")),
        Err(error) if error.kind() != ErrorKind::InvalidData => Err(error),
        _ => Err(io::Error::new(ErrorKind::InvalidData, "it is not UTF-8 text; save it as UTF-8")),
    }
}

/// Parses JSON that a person has written. A key that `T` does not have is an error that names it.
pub fn parse_json<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    let (mut json, mut unknown) = (serde_json::Deserializer::from_str(text), Vec::new());
    let parsed = serde_ignored::deserialize(&mut json, |key| unknown.push(key.to_string()));
    // A misspelt key is also a missing one, and the error should show the spelling.
    if let Some(key) = unknown.iter().find(|key| !NOTES.contains(&key.as_str())) {
        return Err(Error::custom(format!("unknown key `{key}`")));
    }
    parsed.and_then(|parsed| json.end().map(|()| parsed))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_back(bytes: impl AsRef<[u8]>) -> io::Result<String> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, bytes).and_then(|()| read(&file))
    }

    #[test]
    fn every_encoding_and_line_end_that_editors_write_gives_the_same_text() {
        for end in ["\n", "\r\n", "\r"] {
            let marked = format!("\u{feff}name = 'Peña'{end}");
            for bytes in [
                marked.replace('\u{feff}', "").into_bytes(),
                marked.clone().into_bytes(),
                marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
                marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            ] {
                assert_eq!(read_back(bytes).unwrap(), "name = 'Peña'\n");
            }
        }
    }

    #[test]
    fn a_file_in_an_encoding_that_would_have_to_be_guessed_is_refused_with_the_remedy() {
        for bytes in [&b"Pe\xf1a"[..], b"P\0e\0"] {
            assert!(read_back(bytes).unwrap_err().to_string().contains("save it as UTF-8"));
        }
    }

    #[test]
    fn a_misspelt_key_is_named_and_a_note_is_allowed() {
        #[derive(Debug, serde::Deserialize)]
        struct Shelf {
            books: u32,
        }
        assert_eq!(parse_json::<Shelf>(r#"{"about": "Fiction", "books": 3}"#).unwrap().books, 3);
        for text in [r#"{"boks": 3}"#, r#"{"books": 3, "boks": 3}"#] {
            assert_eq!(parse_json::<Shelf>(text).unwrap_err().to_string(), "unknown key `boks`");
        }
        assert!(parse_json::<Shelf>(r#"{"books": 3} {"books": 4}"#).is_err());
    }
}
