//! Makes paragraphs and tables of a page's rows.

use std::mem::take;
use std::ops::Range;

use super::fragments::{Fragment, is_from_right};
use super::rows::{Cell, LEADING, PROSE_WIDTH, Row};
use super::rules::Rules;
use crate::extraction::columns::{self, PlacedCell, overlap};
use crate::stored_text::Block;

/// A table with no rules ends at a gap of this many ems between two baselines.
const TABLE_GAP: f64 = 3.5;
/// A page's running heading has no more letters than this.
const RUNNING_LETTERS: usize = 80;

pub(super) struct SizedBlock {
    pub(super) block: Block,
    /// The size of its font, or 0 if it has no text.
    pub(super) size: f64,
}

impl SizedBlock {
    pub(super) fn letters(&self) -> usize {
        let count = |text: &String| text.matches(char::is_alphanumeric).count();
        match &self.block {
            Block::Line(text) | Block::Heading(_, text) => count(text),
            Block::Table(rows) => rows.iter().flatten().map(count).sum(),
            Block::Gap | Block::PageEnd => 0,
        }
    }
}

/// Where the columns of a page's last table are. It may go on overleaf, with nothing in some of them.
pub(super) type Columns = Vec<Range<f64>>;

pub(super) fn of(
    rows: Vec<Row>,
    rules: &Rules,
    page_width: f64,
    is_from_tex: bool,
    last: &mut Columns,
) -> Vec<SizedBlock> {
    // A frame round the page, or round a notice, has no rule between two cells.
    let boxes =
        rows.iter().map(|row| Vec::from_iter(row.cells.iter().filter_map(|it| sides(it, rules))));
    let grid = Vec::from_iter(boxes.filter(|it| it.first() != it.last()).flatten());
    let is_in_grid = |own: Range<f64>| grid.iter().any(|it| (it.start - own.start).abs() < 2.0);
    let has_sides = |row: &Row| sides(&row.cells[0], rules).is_some_and(is_in_grid);
    let is_in_table = |row: &Row| row.cells.len() > 1 || has_sides(row);
    let belong_together = |upper: &Row, lower: &Row| {
        let (first, gap) = (lower.first(), lower.top() - upper.bottom());
        if is_in_table(upper) || is_in_table(lower) {
            let between = upper.bottom().midpoint(lower.top()) - 0.3 * first.size;
            let is_ruled = rules.down(between, f64::MIN..f64::MAX).next().is_some();
            let is_near = gap < TABLE_GAP * first.size && !has_sides(upper) && !has_sides(lower);
            return is_in_table(upper)
                && is_in_table(lower)
                && lower.top() > upper.top()
                && (is_ruled || is_near);
        }
        (0.0..LEADING * first.size).contains(&gap) && (first.size - upper.first().size).abs() < 0.5
    };
    let (mut blocks, mut earlier) = (Vec::new(), take(last));
    for run in rows.chunk_by(belong_together) {
        let size = run[0].first().size;
        if run.iter().any(|it| it.cells.len() > 1) {
            // Only a running heading may stand above a table that goes on.
            let is_minor =
                |it: &SizedBlock| it.size < size + 0.5 && it.letters() <= RUNNING_LETTERS;
            let goes_on = blocks.len() <= 2 && blocks.iter().all(is_minor);
            let earlier = Some(take(&mut earlier)).filter(|_| goes_on).unwrap_or_default();
            let cells;
            (cells, *last) = table(run, rules, &earlier, is_from_tex);
            blocks.push(SizedBlock { block: Block::Table(cells), size });
        } else {
            blocks.extend(paragraph(
                &Vec::from_iter(run.iter().flat_map(|it| &it.cells[0].0)),
                page_width,
                is_from_tex,
            ));
        }
        blocks.push(SizedBlock { block: Block::Gap, size: 0.0 });
    }
    blocks
}

/// Joins the lines that were broken only because they were full.
fn paragraph(lines: &[&Fragment], page_width: f64, is_from_tex: bool) -> Vec<SizedBlock> {
    let width = |it: &Fragment| it.x.end - it.x.start;
    let widest = lines.iter().map(|it| width(it)).fold(0.0, f64::max);
    let is_wrapped = |upper: &&Fragment, lower: &&Fragment| {
        let word = lower.text.split(|it| it == ' ' || is_unspaced(it)).next().unwrap_or_default();
        let share = (word.chars().count() + 3) as f64 / lower.text.chars().count() as f64;
        let goes_on = lower.text.starts_with(|it: char| it.is_alphabetic() && !it.is_uppercase());
        let is_long = widest > 0.6 * page_width
            && lower.text.starts_with(char::is_alphanumeric)
            && !upper.text.ends_with(char::is_numeric);
        let is_hyphenated = goes_on && upper.text.ends_with('-');
        (is_hyphenated || width(upper) + share * width(lower) > widest)
            && widest > PROSE_WIDTH * upper.size
            && (goes_on || is_long)
    };
    let line = |lines: &[&Fragment]| SizedBlock {
        block: Block::Line(joined(lines.iter().copied(), is_from_tex)),
        size: lines[0].size,
    };
    lines.chunk_by(is_wrapped).map(line).collect()
}

/// Thai, Chinese and Japanese break a line where they have no space.
fn is_unspaced(letter: char) -> bool {
    matches!(letter, '\u{e00}'..='\u{eff}' | '\u{2e80}'..='\u{9fff}' | '\u{ff00}'..='\u{ff60}')
}

/// Whether a hyphen between these lines only breaks a word. A file does not say, but TeX breaks words unless it
/// is told not to, whereas other programs break a line at a hyphen that was typed.
fn is_broken_word(upper: &str, lower: &str, is_from_tex: bool) -> bool {
    let halves = [upper.rsplit(' ').next(), lower.split(' ').next()].map(Option::unwrap_or_default);
    let is_plain = |half: &&str| {
        !half.trim_matches(|it: char| !it.is_alphanumeric()).contains(['@', '/', '.', '-', '_'])
    };
    is_from_tex
        && upper.ends_with(char::is_lowercase)
        && lower.starts_with(char::is_lowercase)
        && halves.iter().all(is_plain)
}

fn joined<'a>(lines: impl Iterator<Item = &'a Fragment>, is_from_tex: bool) -> String {
    let mut text = String::new();
    for Fragment { text: line, .. } in lines {
        let stem = text.strip_suffix(['-', '\u{2010}', '\u{ad}']);
        match stem.filter(|it| it.ends_with(char::is_alphanumeric)) {
            Some(stem) if text.ends_with('\u{ad}') || is_broken_word(stem, line, is_from_tex) => {
                text.truncate(stem.len());
            }
            None if !(text.is_empty()
                || text.ends_with(is_unspaced) && line.starts_with(is_unspaced)) =>
            {
                text.push(' ');
            }
            _ => {}
        }
        text += line;
    }
    text
}

/// The rules to the left and the right of a cell, if it has both.
fn sides(cell: &Cell, rules: &Rules) -> Option<Range<f64>> {
    let (x, y) = (cell.x(), cell.0[0].y - 0.3 * cell.0[0].size);
    let inside = x.start.midpoint(x.end);
    Some(
        rules.down(y, f64::MIN..inside).next_back()? + 1.0
            ..rules.down(y, inside..f64::MAX).next()? - 1.0,
    )
}

/// A cell that has rules around it spans all the columns and rows that they enclose.
fn table(
    rows: &[Row],
    rules: &Rules,
    earlier: &Columns,
    is_from_tex: bool,
) -> (Vec<Vec<String>>, Columns) {
    let mut placed = Vec::<Vec<PlacedCell>>::new();
    for row in rows {
        let place = |cell: &Cell| {
            let is_own = |sides: &Range<f64>| {
                row.cells.iter().filter(|it| overlap(&it.x(), sides) > 0.0).count() == 1
            };
            (
                sides(cell, rules).filter(is_own).unwrap_or(cell.x()),
                joined(cell.0.iter(), is_from_tex),
            )
        };
        placed.push(row.cells.iter().map(place).collect());
    }
    for (at, row) in rows.iter().enumerate() {
        for (number, cell) in
            row.cells.iter().enumerate().filter(|(_, it)| sides(it, rules).is_some())
        {
            let (own, first) = (placed[at][number].clone(), &cell.0[0]);
            let (x, under) =
                (first.x.start.midpoint(first.x.end), cell.last().y + 0.18 * first.size);
            let Some(floor) = rules.across(x, under..f64::MAX).next() else { continue };
            for (lower, cells) in
                rows.iter().zip(&mut placed).skip(at + 1).take_while(|(it, _)| it.top() < floor)
            {
                let is_parted =
                    rules.across(lower.first().x.start, row.top()..lower.top()).next().is_some();
                if is_parted && cells.iter().all(|it| overlap(&it.0, &own.0) <= 0.0) {
                    cells.push(own.clone());
                }
            }
        }
    }
    for (row, cells) in
        rows.iter().zip(&mut placed).filter(|(it, _)| sides(&it.cells[0], rules).is_some())
    {
        let down =
            Vec::from_iter(rules.down(row.top() - 0.3 * row.first().size, f64::MIN..f64::MAX));
        let boxes = down.windows(2).map(|it| it[0] + 1.0..it[1] - 1.0);
        let is_empty = |x: &Range<f64>| {
            x.end - x.start > 0.7 * row.first().size
                && cells.iter().all(|it| overlap(&it.0, x) <= 0.0)
        };
        cells.extend(Vec::from_iter(boxes.filter(is_empty).map(|it| (it, String::new()))));
    }
    placed
        .iter_mut()
        .for_each(|row| row.sort_by(|one, other| one.0.start.total_cmp(&other.0.start)));
    let own = columns::columns_of(&placed);
    let matches = |these: &Columns, those: &Columns, least| {
        these
            .iter()
            .all(|x| (least..=1).contains(&those.iter().filter(|it| overlap(it, x) > 0.0).count()))
    };
    let goes_on =
        own.len() < earlier.len() && matches(&own, earlier, 1) && matches(earlier, &own, 0);
    let columns = if goes_on { earlier.clone() } else { own };
    let mut cells = columns::align_to(&columns, placed);
    if is_from_right(&cells.concat().concat()) {
        cells.iter_mut().for_each(|row| row.reverse());
    }
    (cells, columns)
}
