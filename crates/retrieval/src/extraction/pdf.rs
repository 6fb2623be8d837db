//! A PDF file, as a viewer shows it.
//!
//! A PDF has no lines or tables, only glyphs at positions. The library draws each page on a [`canvas`], and
//! the glyphs that are left in sight become [`fragments`] of lines, then [`rows`], and then [`blocks`]. No step
//! drops a glyph for looking like a page's number or a running heading.

mod annotations;
mod blocks;
mod canvas;
mod fragments;
mod gap;
mod glyph;
mod integrity;
mod letters;
mod rows;
mod rules;

use std::collections::BTreeMap;

use hayro_interpret::InterpreterCache;
use hayro_interpret::hayro_syntax::{DecryptionError, LoadPdfError, Pdf};

use self::blocks::{Columns, SizedBlock};
use self::canvas::Drawing;
use self::glyph::{Glyph, UNKNOWN};
use self::rules::Rules;
use super::omissions::{Omission, Omissions};
use super::{ExtractionError, unreadable};
use crate::stored_text::Block;

/// A page that is mostly pictures is taken for a scan if it has fewer letters than this, as a stamp has.
const STAMP_LETTERS: usize = 200;
/// A heading's letters are at least this many times as tall as most.
const HEADING_SCALE: f64 = 1.12;

pub(super) fn read(
    file: Vec<u8>,
    omissions: &mut Omissions,
) -> Result<Vec<Block>, ExtractionError> {
    integrity::check_ends(&file)?;
    let pdf = Pdf::new(file).map_err(|error| match error {
        LoadPdfError::Decryption(DecryptionError::InvalidEncryption) | LoadPdfError::Invalid => {
            integrity::damaged()
        }
        LoadPdfError::Decryption(_) => ExtractionError::Encrypted,
    })?;
    integrity::check_pages(&pdf)?;
    let (cache, mut blocks, mut stamps) = (InterpreterCache::new(), Vec::new(), Vec::new());
    let is_from_tex = pdf.metadata().producer.as_ref().is_some_and(|it| it.starts_with(b"pdfTeX"));
    let (mut plain_pass, mut columns) = (integrity::PlainPass::default(), Columns::new());
    for (number, page) in (1..).zip(pdf.pages().iter()) {
        let strings = plain_pass.count_strings(page)?;
        let drawing =
            canvas::draw(page, &cache, is_from_tex, omissions).ok_or_else(|| bad_font(number))?;
        if drawing.strings < strings {
            omissions.add_page(Omission::Layer, number);
        }
        let letters = String::from_iter(drawing.glyphs.iter().flat_map(Glyph::letters));
        if drawing.has_unread_pictures(letters.chars().count(), STAMP_LETTERS) {
            omissions.add_page(Omission::Picture, number);
            stamps.push(letters.replace(char::is_numeric, ""));
        }
        blocks.extend(read_page(drawing, number, &mut columns, omissions)?);
        blocks.push(SizedBlock { block: Block::PageEnd, size: 0.0 });
    }
    // A scanner stamps the same words on every page.
    if stamps.len() > 1
        && stamps.len() == pdf.pages().len()
        && stamps.iter().all(|it| *it == stamps[0])
    {
        return Err(ExtractionError::Scan);
    }
    Ok(with_headings(blocks))
}

fn bad_font(page: usize) -> ExtractionError {
    unreadable(format!(
        "one of its fonts cannot be read, on page {page}; save its text as a .txt file"
    ))
}

fn read_page(
    Drawing { glyphs, rules, width, is_from_tex, .. }: Drawing,
    number: usize,
    columns: &mut Columns,
    omissions: &mut Omissions,
) -> Result<Vec<SizedBlock>, ExtractionError> {
    let mut by_direction = BTreeMap::<_, Vec<_>>::new();
    glyphs.into_iter().for_each(|it| by_direction.entry(it.degrees).or_default().push(it));
    let mut all = Vec::new();
    for (degrees, glyphs) in by_direction {
        let rules = Rules::turned(&rules, degrees);
        let glyphs = rules.without_struck(glyphs, omissions);
        let drawn = glyphs.iter().flat_map(Glyph::letters).count();
        let fragments = fragments::of(glyphs, &rules);
        for word in
            fragments.iter().flat_map(|it| it.text.split(' ')).filter(|it| it.contains(UNKNOWN))
        {
            // One glyph by itself is a symbol. Among others it is a letter, and the word would be wrong.
            if word.chars().count() > 1 {
                return Err(bad_font(number));
            }
            omissions.add_page(Omission::Symbol, number);
        }
        let columns = if degrees == 0 { &mut *columns } else { &mut Columns::new() };
        let blocks = blocks::of(rows::of(fragments, &rules), &rules, width, is_from_tex, columns);
        if blocks.iter().map(SizedBlock::letters).sum::<usize>() < drawn {
            return Err(unreadable(format!(
                "page {number} cannot be read whole; save its text as a .txt file"
            )));
        }
        all.extend(blocks);
        all.push(SizedBlock { block: Block::Gap, size: 0.0 });
    }
    Ok(all)
}

/// A line is a heading if it is larger than most of the text, and than the text that follows it.
fn with_headings(blocks: Vec<SizedBlock>) -> Vec<Block> {
    let step = |size: f64| (2.0 * size).round() as u32;
    let mut letters = BTreeMap::<_, usize>::new();
    blocks.iter().for_each(|it| *letters.entry(step(it.size)).or_default() += it.letters());
    let usual = letters.iter().max_by_key(|(_, letters)| **letters).map_or(0, |(size, _)| *size);
    let sizes = Vec::from_iter(blocks.iter().filter(|it| it.size > 0.0).map(|it| step(it.size)));
    let mut at = 0;
    let block = |SizedBlock { block, size }| {
        at += usize::from(size > 0.0);
        let is_heading = || {
            let is_alone = at < 2 || sizes[at - 2] != step(size);
            f64::from(step(size)) >= HEADING_SCALE * f64::from(usual)
                && is_alone
                && sizes.get(at).is_some_and(|&next| next < step(size))
        };
        match block {
            Block::Line(title) if is_heading() => {
                Block::Heading(letters.range(step(size)..).count().min(6), title)
            }
            block => block,
        }
    };
    blocks.into_iter().map(block).collect()
}
