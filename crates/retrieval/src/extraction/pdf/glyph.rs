//! One glyph on a page.

use std::collections::BTreeSet;
use std::ops::Range;

use hayro_interpret::kurbo::{Affine, Point, Vec2};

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
    if degrees == 0 { Affine::IDENTITY } else { Affine::rotate(-f64::from(degrees).to_radians()) }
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

/// Chinese and Japanese may be written in columns, with each glyph upright and placed by itself.
pub(super) fn turn_columns(glyphs: &mut [Glyph]) {
    let is_below = |upper: &Glyph, lower: &Glyph| {
        let is_wide = |it: &Glyph| it.degrees == 0 && it.text.starts_with(|it| it >= '\u{2e80}');
        let step = (lower.centre() - upper.centre()) / upper.size - Vec2::new(0.0, 1.0);
        is_wide(upper) && is_wide(lower) && step.hypot() < 0.1
    };
    for glyph in glyphs.chunk_by_mut(is_below).filter(|column| column.len() > 1).flatten() {
        let centre = turn(90) * glyph.centre();
        glyph.x = centre.x - glyph.size / 2.0..centre.x + glyph.size / 2.0;
        (glyph.y, glyph.degrees) = (centre.y + 0.3 * glyph.size, 90);
    }
}

/// Where each letter has been drawn, in twentieths of an em.
#[derive(Default)]
pub(super) struct Places(BTreeSet<(Option<char>, i64, i64)>);

impl Places {
    fn of(glyph: &Glyph) -> (Option<char>, i64, i64) {
        let [x, y] = [glyph.x.start, glyph.y].map(|it| (it / glyph.size * 20.0) as i32);
        (glyph.text.chars().next(), x.into(), y.into())
    }

    pub(super) fn add(&mut self, glyph: &Glyph) {
        self.0.insert(Self::of(glyph));
    }

    /// Whether the same letter has been drawn within a tenth of an em.
    pub(super) fn has(&self, glyph: &Glyph) -> bool {
        let (letter, x, y) = Self::of(glyph);
        self.0
            .range((letter, x - 2, y - 2)..=(letter, x + 2, y + 2))
            .any(|it| it.2.abs_diff(y) <= 2)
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
