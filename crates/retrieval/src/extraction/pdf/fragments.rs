//! Joins glyphs into fragments: the stretches of a line between its wide gaps. All distances are in ems.

use std::ops::Range;

use unicode_bidi::{BidiClass, Level, ParagraphBidiInfo, bidi_class};

use super::gap::{Gap, STRETCHED_GAP, WORD_GAP};
use super::glyph::Glyph;
use super::rules::Rules;
use crate::extraction::columns::overlap;
use crate::extraction::raised;

/// How many lines above and below are looked at for the start of a column.
const NEARBY_LINES: usize = 4;

#[derive(Clone, Debug)]
pub(super) struct Fragment {
    /// In the order of reading.
    pub(super) text: String,
    pub(super) x: Range<f64>,
    pub(super) y: f64,
    pub(super) size: f64,
    pub(super) is_typed: bool,
}

/// Glyphs that touch, in the order in which they were drawn.
struct Word {
    glyphs: Vec<Glyph>,
    x: Range<f64>,
    /// Its place in the order of drawing.
    number: usize,
    /// Whether a space was drawn to the left of it.
    follows_space: bool,
}

struct Line {
    /// From the left.
    words: Vec<Word>,
    y: f64,
    size: f64,
}

/// The fragments of a page, in the order in which they were drawn.
pub(super) fn of(glyphs: Vec<Glyph>, rules: &Rules) -> Vec<Fragment> {
    let lines = Vec::from_iter(lines_of(glyphs).into_iter().map(Line::of));
    // TeX draws no spaces between words, and leaves gaps instead.
    let gaps =
        lines.iter().flat_map(|line| line.words.windows(2).map(|it| line.gap(&it[0], &it[1])));
    let narrow = gaps.filter(|it| it.ems < 3.0 * WORD_GAP);
    let has_spaces = narrow.map(|it| if it.has_space { 1 } else { -1 }).sum::<i64>() > 0;
    let wide_gaps = Vec::from_iter(lines.iter().map(|line| {
        let gaps = line.words.windows(2).map(|it| line.gap(&it[0], &it[1]));
        Vec::from_iter(gaps.filter(|it| it.is_wide(has_spaces)))
    }));
    let mut fragments = Vec::new();
    for (at, line) in lines.iter().enumerate() {
        let near = at.saturating_sub(NEARBY_LINES)..lines.len().min(at + NEARBY_LINES + 1);
        let widest = wide_gaps[at].iter().filter(|it| it.ems > STRETCHED_GAP);
        let nearby =
            Vec::from_iter(near.filter(|&it| it != at).flat_map(|it| &wide_gaps[it]).chain(widest));
        let down = Vec::from_iter(rules.down(line.y - 0.3 * line.size, f64::MIN..f64::MAX));
        let is_in_grid = down.windows(2).filter(|it| it[1] - it[0] > line.size).count() > 1;
        let is_joined = |left: &Word, right: &Word| {
            let gap = line.gap(left, right);
            // TeX stretches the text of a cell to fill it.
            let is_stretched = is_in_grid && !has_spaces && gap.ems < 2.0 * STRETCHED_GAP;
            !down.iter().any(|it| gap.x.contains(it))
                && (is_stretched || !gap.parts_cells(&nearby, has_spaces))
        };
        let mut parts = Vec::from_iter(line.words.chunk_by(is_joined));
        parts.sort_by_key(|words| words.iter().map(|it| it.number).min());
        fragments.extend(parts.into_iter().map(|words| line.fragment(words)));
    }
    fragments
}

/// Runs of glyphs that share a baseline. What was typed joins the nearest run on its baseline.
fn lines_of(glyphs: Vec<Glyph>) -> Vec<Vec<Glyph>> {
    let (mut lines, mut baselines) = (Vec::<Vec<Glyph>>::new(), Vec::<(f64, f64)>::new());
    for glyph in glyphs {
        let fits = |&(y, size): &(f64, f64)| {
            let (small, large) = (size.min(glyph.size), size.max(glyph.size));
            let rise = if glyph.x.is_empty() || glyph.accent().is_some() {
                0.9
            } else if small < 0.9 * large {
                0.55
            } else {
                0.3
            };
            (y - glyph.y).abs() < if glyph.is_typed { 0.6 } else { rise } * large.min(2.0 * small)
        };
        let distance = |at: &usize| {
            -lines[*at].iter().map(|it| overlap(&it.x, &glyph.x)).fold(f64::MIN, f64::max)
        };
        let first = if glyph.is_typed { 0 } else { lines.len().saturating_sub(1) };
        let fitting = (first..lines.len()).filter(|&at| fits(&baselines[at]));
        match fitting.min_by(|one, other| distance(one).total_cmp(&distance(other))) {
            Some(at) => {
                if glyph.size > baselines[at].1 && !glyph.is_typed {
                    baselines[at] = (glyph.y, glyph.size);
                }
                if glyph.is_typed && !glyph.is_space() {
                    lines[at]
                        .retain(|it| it.text != "_" || overlap(&it.x, &glyph.x) < -it.size / 2.0);
                }
                lines[at].push(glyph);
            }
            None => {
                baselines.push((glyph.y, glyph.size));
                lines.push(vec![glyph]);
            }
        }
    }
    lines.retain(|line| !line.iter().all(Glyph::is_space));
    lines
}

impl Line {
    fn of(mut glyphs: Vec<Glyph>) -> Self {
        join_accents(&mut glyphs);
        let mut by_size = Vec::from_iter(glyphs.iter().filter(|it| !it.is_space()));
        by_size.sort_by(|one, other| one.size.total_cmp(&other.size));
        let (y, size) = by_size.get(by_size.len() / 2).map_or((0.0, 1.0), |it| (it.y, it.size));
        let word_gap = WORD_GAP * size + letter_spacing(&glyphs, size);
        let spaces = Vec::from_iter(glyphs.iter().filter(|it| it.is_space()).map(Glyph::middle));
        let (mut words, mut is_open) = (Vec::<Word>::new(), false);
        for glyph in glyphs {
            let touches = |word: &&mut Word| {
                let is_ahead = glyph.x.is_empty() || glyph.x.end > word.x.start + 0.1 * size;
                is_open
                    && is_ahead
                    && -overlap(&word.x, &glyph.x)
                        < word_gap.max(if glyph.x.is_empty() { size } else { 0.0 })
            };
            let is_space = glyph.is_space();
            match words.last_mut().filter(touches) {
                _ if is_space => {}
                Some(word) => {
                    if !glyph.x.is_empty() {
                        word.x.end = word.x.end.max(glyph.x.end);
                    }
                    word.glyphs.push(glyph);
                }
                None => {
                    let (x, number) = (glyph.x.clone(), words.len());
                    words.push(Word { glyphs: vec![glyph], x, number, follows_space: false });
                }
            }
            is_open = !is_space;
        }
        words.sort_by(|one, other| one.x.start.total_cmp(&other.x.start));
        for space in spaces {
            let after = words.partition_point(|it| it.x.start.midpoint(it.x.end) < space);
            words.iter_mut().skip(after).take(1).for_each(|it| it.follows_space = true);
        }
        Self { words, y, size }
    }

    fn gap(&self, left: &Word, right: &Word) -> Gap {
        let last = left.glyphs.last().map_or("", |it| &it.text);
        let is_marker = left.glyphs.len() <= 3
            && left.x == self.words[0].x
            && last.ends_with(['•', '◦', '▪', '●', '.', ')']);
        Gap {
            x: left.x.end..right.x.start,
            ems: (right.x.start - left.x.end) / self.size,
            has_space: right.follows_space || left.glyphs[0].is_typed != right.glyphs[0].is_typed,
            follows_marker: is_marker,
            is_in_sentence: last.ends_with(char::is_lowercase)
                && right.glyphs[0].text.starts_with(char::is_lowercase),
            follows_clause: last.ends_with(['.', ',', ':', '?', '!']),
        }
    }

    fn fragment(&self, words: &[Word]) -> Fragment {
        let (mut texts, mut before) = (Vec::<String>::new(), None::<&Glyph>);
        let mut end = words[0].x.start;
        for (at, word) in words.iter().enumerate() {
            if at > 0 && (word.follows_space || word.x.start - end > WORD_GAP * self.size) {
                texts.push(" ".into());
            }
            end = end.max(word.x.end);
            for glyph in &word.glyphs {
                let (y, size) = before.map_or((self.y, self.size), |it| (it.y, it.size));
                let is_raised = glyph.size < 0.9 * size && glyph.y < y - 0.15 * size;
                texts.push(if is_raised {
                    glyph.text.chars().map(raised).collect()
                } else {
                    glyph.text.clone()
                });
                before = if is_raised || glyph.x.is_empty() { before } else { Some(glyph) };
            }
        }
        let is_typed = self.words.iter().flat_map(|it| &it.glyphs).all(|it| it.is_typed);
        Fragment {
            text: in_reading_order(&texts),
            x: words[0].x.start..end,
            y: self.y,
            size: self.size,
            is_typed,
        }
    }
}

/// The extra gap between the letters of a heading that is spaced out.
fn letter_spacing(glyphs: &[Glyph], size: f64) -> f64 {
    let are_letters =
        |pair: &&[Glyph]| pair.iter().all(|it| it.text.chars().all(char::is_alphabetic));
    let mut gaps =
        Vec::from_iter(glyphs.windows(2).filter(are_letters).map(|it| it[1].x.start - it[0].x.end));
    gaps.sort_by(f64::total_cmp);
    gaps.get(gaps.len() / 4)
        .copied()
        .filter(|it| gaps.len() > 2 && (0.0..size / 2.0).contains(it))
        .unwrap_or(0.0)
}

fn join_accents(glyphs: &mut Vec<Glyph>) {
    for at in (0..glyphs.len()).rev() {
        let Some(mark) = glyphs[at].accent() else { continue };
        let is_under =
            |&it: &usize| glyphs.get(it).is_some_and(|it| it.x.contains(&glyphs[at].middle()));
        if let Some(letter) = [at + 1, at.wrapping_sub(1)].into_iter().find(is_under) {
            glyphs[letter].text = format!("{}{mark}", glyphs[letter].text.replace('ı', "i"));
            glyphs.remove(at);
        }
    }
}

/// Whether most of a text's letters are of a script that is written from the right.
pub(super) fn is_from_right(text: &str) -> bool {
    let weight = |letter| match bidi_class(letter) {
        BidiClass::R | BidiClass::AL => 1,
        BidiClass::L => -1,
        _ => 0,
    };
    text.chars().map(weight).sum::<i64>() > 0
}

/// The glyphs' texts are given from the left. Unicode's algorithm for laying them out also undoes itself.
fn in_reading_order(texts: &[String]) -> String {
    let shown = texts.concat();
    if !shown.chars().any(|it| matches!(bidi_class(it), BidiClass::R | BidiClass::AL)) {
        return shown;
    }
    // A bracket is drawn facing the other way, and would be paired with the wrong one.
    let plain = shown.replace(['(', ')', '[', ']'], "!");
    let base = if is_from_right(&shown) { Level::rtl() } else { Level::ltr() };
    let levels = ParagraphBidiInfo::new(&plain, Some(base)).levels;
    let starts = texts.iter().scan(0, |at, text| Some(std::mem::replace(at, *at + text.len())));
    let levels = Vec::from_iter(starts.map(|at| levels.get(at).copied().unwrap_or(base)));
    ParagraphBidiInfo::reorder_visual(&levels).into_iter().map(|at| &*texts[at]).collect()
}
