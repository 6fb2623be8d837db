//! A plain pass over a PDF file. The library draws what it can of a damaged one, as a viewer should, and says
//! nothing of the rest.

use std::collections::BTreeSet;
use std::io;

use flate2::read::ZlibDecoder;
use hayro_interpret::hayro_syntax::Pdf;
use hayro_interpret::hayro_syntax::content::TypedIter;
use hayro_interpret::hayro_syntax::content::ops::TypedInstruction;
use hayro_interpret::hayro_syntax::object::{self, Array, Dict, Name, ObjectIdentifier, Stream};
use hayro_interpret::hayro_syntax::page::{Page, Resources};

use crate::extraction::{ExtractionError, unreadable};

/// How far from its ends a file may have its first and last marks, as viewers allow.
const SLACK_BYTES: usize = 1024;
const MAX_NESTED_FORMS: usize = 32;

pub(super) fn damaged() -> ExtractionError {
    unreadable("it is damaged or cut short; copy it again, or save it again")
}

pub(super) fn check_ends(file: &[u8]) -> Result<(), ExtractionError> {
    let find = |bytes: &[u8], mark: &[u8]| bytes.windows(mark.len()).rposition(|it| it == mark);
    if find(&file[..file.len().min(SLACK_BYTES)], b"%PDF-").is_none() {
        return Err(unreadable("it is not a PDF file"));
    }
    // An object after the last mark is a change that was cut short.
    let rest = &file[find(file, b"%%EOF").ok_or_else(damaged)?..];
    find(rest, b" obj").map_or(Ok(()), |_| Err(damaged()))
}

pub(super) fn check_pages(pdf: &Pdf) -> Result<(), ExtractionError> {
    let catalog = pdf.xref().get::<Dict>(pdf.xref().root_id());
    let stated = catalog.and_then(|it| it.get::<Dict>("Pages")?.get::<usize>("Count"));
    stated.filter(|&it| it <= pdf.pages().len()).map(drop).ok_or_else(damaged)
}

#[derive(Default)]
pub(super) struct PlainPass {
    /// The streams that have been found whole.
    whole: BTreeSet<ObjectIdentifier>,
}

impl PlainPass {
    /// How many strings a page shows. It fails if any stream, font or picture that the page uses is lost.
    pub(super) fn count_strings(&mut self, page: &Page) -> Result<usize, ExtractionError> {
        let mut count = || {
            match page.raw().get::<Array>("Contents") {
                Some(parts) => {
                    let whole =
                        parts.filter_iter::<Stream>().filter_map(|it| self.check(&it)).count();
                    (whole == parts.raw_iter().count()).then_some(())?;
                }
                None if page.raw().get_ref("Contents").is_some() => {
                    self.check(&page.raw().get("Contents")?)?
                }
                None => {}
            }
            self.strings_in(page.typed_operations(), page.resources(), 0)
        };
        count().ok_or_else(damaged)
    }

    fn strings_in(
        &mut self,
        mut content: TypedIter,
        resources: &Resources,
        depth: usize,
    ) -> Option<usize> {
        let (mut strings, mut fonts) = (0, BTreeSet::new());
        let is_filled = |string: &object::String| !string.as_bytes().is_empty();
        while let Some(instruction) = content.next() {
            match instruction {
                TypedInstruction::ShowText(it) => strings += usize::from(is_filled(it.0)),
                TypedInstruction::NextLineAndShowText(it) => {
                    strings += usize::from(is_filled(it.0))
                }
                TypedInstruction::ShowTexts(it) => {
                    strings += usize::from(it.0.filter_iter().any(|it| is_filled(&it)));
                }
                TypedInstruction::TextFont(it) if fonts.insert(it.0.to_vec()) => {
                    let font = resources.get_font(it.0)?;
                    if font.get_ref("ToUnicode").is_some() {
                        self.check(&font.get("ToUnicode")?)?;
                    }
                }
                TypedInstruction::XObject(it) => {
                    let object = resources.get_x_object(it.0)?;
                    if object.dict().get::<Name>("Subtype").is_some_and(|it| it.as_str() == "Form")
                    {
                        self.check(&object).filter(|()| depth < MAX_NESTED_FORMS)?;
                        let own = object.dict().get("Resources").map(Resources::new);
                        let content = object.decoded_data().ok()?;
                        let resources = own.as_ref().unwrap_or(resources);
                        strings +=
                            self.strings_in(TypedIter::new(&content), resources, depth + 1)?;
                    }
                }
                _ => {}
            }
        }
        Some(strings)
    }

    /// The library ignores a compressed stream's checksum.
    fn check(&mut self, stream: &Stream) -> Option<()> {
        if !self.whole.insert(stream.obj_id()) {
            return Some(());
        }
        let dict = stream.dict();
        let filter = dict
            .get::<Name>("Filter")
            .or_else(|| dict.get::<Array>("Filter")?.filter_iter().next());
        let raw = stream.raw_data();
        match filter {
            Some(name) if name.as_str() == "FlateDecode" && !raw.is_empty() => {
                io::copy(&mut ZlibDecoder::new(&*raw), &mut io::sink()).ok().map(drop)
            }
            _ => stream.decoded_data().ok().map(drop),
        }
    }
}
