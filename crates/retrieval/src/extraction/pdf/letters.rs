//! The letters that a glyph stands for, according to its font.

use hayro_interpret::font::{self, PositionedGlyph};
use hayro_interpret::hayro_cmap::BfString;

use super::glyph::UNKNOWN;

/// The bullets, ticks and boxes that word processors take from the fonts Symbol and Wingdings.
const SYMBOLS: [(&str, &str); 8] = [
    ("\u{f076}", "•"),
    ("\u{f0a7}", "•"),
    ("\u{f0a8}", "☐"),
    ("\u{f0b7}", "•"),
    ("\u{f0d8}", "•"),
    ("\u{f0fb}", "✗"),
    ("\u{f0fc}", "✓"),
    ("\u{f0fe}", "☑"),
];

pub(super) fn text_of(glyph: &PositionedGlyph, is_from_tex: bool) -> String {
    let text = match glyph.as_unicode() {
        Some(BfString::Char(letter)) => letter.into(),
        Some(BfString::String(letters)) => letters,
        None if is_from_tex && matches!(**glyph, font::Glyph::Type3(_)) => {
            tex_letter(glyph.char_code())
        }
        None => String::from(UNKNOWN),
    };
    let is_private = |it| ('\u{e000}'..='\u{f8ff}').contains(&it);
    match &**glyph {
        _ if let Some((_, symbol)) = SYMBOLS.iter().find(|it| it.0 == text) => (*symbol).into(),
        _ if !text.contains(|it| it == '\0' || it == UNKNOWN || is_private(it)) => text,
        font::Glyph::Outline(it) if it.glyph_id().to_u32() != 0 && it.outline().is_empty() => {
            " ".into()
        }
        _ => UNKNOWN.into(),
    }
}

/// TeX's bitmap fonts name no letters. Their codes above 127 differ from one font to another.
fn tex_letter(code: u32) -> String {
    let letter = match code {
        16 => '“',
        17 => '”',
        21 => '–',
        22 => '—',
        27..=31 => char::from_u32('ﬀ' as u32 + code - 27).unwrap_or(UNKNOWN),
        33..=126 => char::from(code as u8),
        _ => UNKNOWN,
    };
    letter.into()
}
