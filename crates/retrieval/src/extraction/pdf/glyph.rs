//! One glyph on a page.

use std::ops::Range;

use hayro_interpret::kurbo::{Affine, Point};

/// The text of a glyph whose font does not say which letter it is.
pub(super) const UNKNOWN: char = '\u{fffd}';
/// TeX draws an accent as a glyph of its own. Each is listed with the mark that it stands for.
const ACCENTS: [(&str, char); 13] = [
    ("`", '\u{300}'),
    ("´", '\u{301}'),
    ("ˆ", '\u{302}'),
    ("˜", '\u{303}'),
    ("¯", '\u{304}'),
    ("˘", '\u{306}'),
    ("˙", '\u{307}'),
    ("¨", '\u{308}'),
    ("˚", '\u{30a}'),
    ("˝", '\u{30b}'),
    ("ˇ", '\u{30c}'),
    ("¸", '\u{327}'),
    ("˛", '\u{328}'),
];

/// Its position is on the page [turned](turn) so that it is written to the right. `y` grows downwards.
#[derive(Clone, Debug)]
pub(super) struct Glyph {
    pub(super) text: String,
    pub(super) x: Range<f64>,
    /// Its baseline.
    pub(super) y: f64,
    /// The font's size, which is the unit of all distances between glyphs.
    pub(super) size: f64,
    /// The direction in which it is written.
    pub(super) degrees: i32,
    /// It was typed onto the page, or into its form, so the order of drawing says nothing of its place.
    pub(super) is_typed: bool,
}

pub(super) fn turn(degrees: i32) -> Affine {
    Affine::rotate(-f64::from(degrees).to_radians())
}

impl Glyph {
    /// On the page as it is shown.
    pub(super) fn centre(&self) -> Point {
        turn(-self.degrees) * Point::new(self.middle(), self.y - 0.3 * self.size)
    }

    pub(super) fn middle(&self) -> f64 {
        self.x.start.midpoint(self.x.end)
    }

    pub(super) fn is_space(&self) -> bool {
        self.text.trim().is_empty()
    }

    pub(super) fn accent(&self) -> Option<char> {
        ACCENTS.iter().find(|(accent, _)| *accent == self.text).map(|(_, mark)| *mark)
    }

    pub(super) fn letters(&self) -> impl Iterator<Item = char> {
        self.text.chars().filter(|it| it.is_alphanumeric() && !matches!(it, 'ˆ' | 'ˇ'))
    }
}

/// The words of some glyphs, roughly, for a note to the operator.
pub(super) fn quote(glyphs: &[Glyph]) -> String {
    let mut text = String::new();
    for (at, glyph) in glyphs.iter().enumerate() {
        let is_apart = at > 0 && (glyph.x.start - glyphs[at - 1].x.end).abs() > 0.2 * glyph.size;
        text.extend([if is_apart { " " } else { "" }, &glyph.text]);
    }
    text
}
