//! Gathers fragments into rows of cells. A line of prose is a row with one cell.
//!
//! Most programs draw a page in the order of reading: a column of prose at a time, and a table row by row. So
//! that order is kept. Text that was drawn later beside earlier rows joins them, unless it is prose.

use std::ops::Range;

use super::fragments::Fragment;
use super::rules::Rules;
use crate::extraction::columns::overlap;

/// The most ems from one baseline to the next, within a cell or a paragraph.
pub(super) const LEADING: f64 = 1.7;
/// A column of prose is at least this many ems wide.
pub(super) const PROSE_WIDTH: f64 = 11.0;
/// Without rules around it, a cell is no more ems tall than this.
const CELL_HEIGHT: f64 = 8.0;
/// With them, it has no more lines than this.
const CELL_LINES: usize = 25;

/// Its lines, from the top.
#[derive(Clone)]
pub(super) struct Cell(pub(super) Vec<Fragment>);

pub(super) struct Row {
    pub(super) cells: Vec<Cell>,
    /// Counts the times that the drawing had gone back up the page before this row.
    column: usize,
}

impl Cell {
    pub(super) fn x(&self) -> Range<f64> {
        self.0
            .iter()
            .fold(self.0[0].x.clone(), |x, it| x.start.min(it.x.start)..x.end.max(it.x.end))
    }

    pub(super) fn last(&self) -> &Fragment {
        &self.0[self.0.len() - 1]
    }
}

impl Row {
    pub(super) fn first(&self) -> &Fragment {
        &self.cells[0].0[0]
    }

    fn last(&self) -> &Fragment {
        self.cells[self.cells.len() - 1].last()
    }

    /// Its highest baseline.
    pub(super) fn top(&self) -> f64 {
        self.cells.iter().map(|it| it.0[0].y).fold(f64::MAX, f64::min)
    }

    pub(super) fn bottom(&self) -> f64 {
        self.cells.iter().map(|it| it.last().y).fold(f64::MIN, f64::max)
    }

    fn reach(&self) -> Range<f64> {
        let cells = self.cells.iter().map(Cell::x);
        cells.fold(self.first().x.clone(), |all, it| all.start.min(it.start)..all.end.max(it.end))
    }

    /// How far `x` is from the nearest cell, which is negative if they overlap.
    fn distance(&self, x: &Range<f64>) -> f64 {
        self.cells.iter().map(|it| -overlap(&it.x(), x)).fold(f64::MAX, f64::min)
    }
}

pub(super) fn of(fragments: Vec<Fragment>, rules: &Rules) -> Vec<Row> {
    let mut rows = Vec::<Row>::new();
    for (at, fragment) in fragments.iter().enumerate() {
        let (later, cell) = (&fragments[at..], Cell(vec![fragment.clone()]));
        let above = lines_of_first_cell(&rows, later, rules);
        match (above, rows.last_mut()) {
            (Some(above), _) => {
                let mut joined = rows.split_off(rows.len() - 1 - above).into_iter();
                let mut row = joined.next().expect("there is a row beside it");
                row.cells[0].0.extend(joined.flat_map(|it| it.cells).flat_map(|it| it.0));
                row.cells.push(cell);
                rows.push(row);
            }
            (None, Some(row)) if continues_last_cell(row, later, rules) => {
                row.cells.last_mut().expect("a row has a cell").0.extend(cell.0);
            }
            (None, row) => {
                let goes_up =
                    |it: &Row| fragment.is_typed || fragment.y < it.top() + fragment.size / 2.0;
                let column = row.map_or(0, |it| it.column + usize::from(goes_up(it)));
                rows.push(Row { cells: vec![cell], column });
            }
        }
    }
    let joined = columns(rows).fold(Vec::new(), join_level_rows);
    columns(joined).fold(Vec::new(), put_in_order)
}

fn columns(rows: Vec<Row>) -> impl Iterator<Item = Vec<Row>> {
    let mut rows = rows.into_iter().peekable();
    std::iter::from_fn(move || {
        let column = rows.peek()?.column;
        Some(std::iter::from_fn(|| rows.next_if(|it| it.column == column)).collect())
    })
}

fn middle(it: &Fragment) -> f64 {
    it.x.start.midpoint(it.x.end)
}

/// Whether a rule runs across between two lines, under the middle of `column`. An underline is too near to count.
fn has_rule_under(rules: &Rules, column: &Fragment, upper: f64, lower: f64) -> bool {
    let between = upper + 0.18 * column.size..lower - 0.5 * column.size;
    rules.across(middle(column), between).next().is_some()
}

fn is_stacked(upper: &Fragment, lower: &Fragment, rules: &Rules) -> bool {
    (0.5 * upper.size..LEADING * upper.size).contains(&(lower.y - upper.y))
        && overlap(&upper.x, &lower.x) > 0.0
        && !has_rule_under(rules, lower, upper.y, lower.y)
}

/// If the first of the `later` fragments begins another cell of the last row: how many of the rows before that
/// one turn out to be earlier lines of its first cell.
fn lines_of_first_cell(rows: &[Row], later: &[Fragment], rules: &Rules) -> Option<usize> {
    let (row, next) = (rows.last()?, &later[0]);
    let (last, em) = (row.last(), next.size);
    if row.distance(&next.x) < 0.0 || next.is_typed && next.y != last.y {
        return None;
    }
    let gap = last.x.end.min(next.x.end)..last.x.start.max(next.x.start);
    let is_ruled_at = |y: f64| rules.down(y - 0.3 * em, gap.clone()).next().is_some();
    let is_ruled = is_ruled_at(last.y) && is_ruled_at(next.y);
    if next.y > last.y + em / 2.0 {
        // Only a ruled cell that spans several rows begins lower than the cell before it ends.
        let is_ahead = (middle(next) - middle(last)) * (middle(last) - middle(row.first())) >= 0.0;
        return (is_ruled
            && is_ahead
            && !has_rule_under(rules, next, last.y, next.y)
            && row.distance(&next.x) > 0.0)
            .then_some(0);
    }
    let is_clear =
        |it: &[Fragment]| is_stacked(&it[0], &it[1], rules) && row.distance(&it[1].x) >= 0.0;
    let lines = 1 + later.windows(2).take(CELL_LINES).take_while(|it| is_clear(it)).count();
    let bottom = later[lines - 1].y;

    // The cells of a row are level at their tops, or at their middles.
    let top = next.y.min(next.y + bottom - last.y) - em / 2.0;
    let is_in_cell = |pair: &[Row]| {
        let (upper, lower) = (pair[0].first(), pair[1].first());
        pair.iter().all(|it| it.cells.len() == 1)
            && is_stacked(upper, lower, rules)
            && overlap(&upper.x, &next.x) < 0.0
            && (upper.y >= top
                || is_ruled
                    && is_ruled_at(upper.y)
                    && rules.across(middle(upper), upper.y - 2.0 * em..upper.y).next().is_some())
    };
    let above = rows.windows(2).rev().take_while(|it| is_in_cell(it)).count();
    let row_top = rows[rows.len() - 1 - above].top();
    let rise = last.y - next.y;
    let is_another_column = match is_ruled {
        true => lines > CELL_LINES || has_rule_under(rules, last, bottom, row_top),
        false => {
            let is_narrow = last.x.end - last.x.start < PROSE_WIDTH * em;
            let follows_row = rows
                .iter()
                .rev()
                .nth(above + 1)
                .is_some_and(|it| it.cells.len() > 1 && row_top - it.bottom() < 3.0 * em);
            let is_wrapped = is_narrow
                && above < 3
                && (follows_row || last.text.starts_with(char::is_lowercase));
            let are_alike =
                !is_wrapped && above > 0 && (above + 1 == lines || above.min(lines - 1) >= 2);
            rise > CELL_HEIGHT * em || bottom < row_top - em / 2.0 || rise > em / 2.0 && are_alike
        }
    };
    (!is_another_column).then_some(above)
}

fn continues_last_cell(row: &Row, later: &[Fragment], rules: &Rules) -> bool {
    let next = &later[0];
    let others = &row.cells[..row.cells.len() - 1];
    let begins_row = later.get(1).is_some_and(|it| it.y == next.y);
    !others.is_empty()
        && !begins_row
        && is_stacked(row.last(), next, rules)
        && others.iter().all(|it| overlap(&it.x(), &next.x) < 0.0)
}

/// Adds rows that were drawn one below another. They are further cells of the rows that are level with them, if
/// most on one side have such a row and neither side is prose.
fn join_level_rows(mut placed: Vec<Row>, mut column: Vec<Row>) -> Vec<Row> {
    let partner = |row: &Row| {
        let is_level = |it: &Row| (it.top() - row.top()).abs() < 0.35 * row.first().size;
        let distance =
            |it: &Row| row.cells.iter().map(|cell| it.distance(&cell.x())).fold(f64::MAX, f64::min);
        let level = placed.iter().enumerate().filter(|(_, it)| is_level(it) && distance(it) > 0.0);
        level.min_by(|one, other| distance(one.1).total_cmp(&distance(other.1))).map(|(at, _)| at)
    };
    let partners = Vec::from_iter(column.iter().map(partner));
    let pairs = column.iter().zip(&partners).filter_map(|(row, at)| Some((row, &placed[(*at)?])));
    let (own, others): (Vec<_>, Vec<_>) = pairs.unzip();
    let alongside = partners.iter().rposition(Option::is_some).map_or(0, |at| at + 1);
    let mostly = |rows: &[&Row], test: fn(&Row) -> bool| {
        2 * rows.iter().filter(|it| test(it)).count() > rows.len()
    };
    let is_wide = |it: &Row| it.first().x.end - it.first().x.start > PROSE_WIDTH * it.first().size;
    let runs_on = |rows: &[&Row]| {
        let continued = rows.iter().filter(|it| it.first().text.starts_with(char::is_lowercase));
        mostly(rows, is_wide) && 3 * continued.count() > rows.len()
    };
    let on_both_sides = |test| mostly(&own, test) && mostly(&others, test);
    let on_other_side =
        placed.iter().filter(|it| others.iter().any(|other| other.column == it.column)).count();
    let is_apart = 3 * own.len() < 2 * alongside.min(on_other_side)
        || runs_on(&own)
        || runs_on(&others)
        || on_both_sides(is_wide)
        || on_both_sides(|it| it.cells.len() > 1);
    // The joined rows stand where the longer column was drawn.
    let is_longer = column.len() > on_other_side;
    for (row, at) in column.iter_mut().zip(partners).filter(|_| !is_apart) {
        match at {
            Some(at) if is_longer => row.cells.append(&mut placed[at].cells),
            Some(at) => placed[at].cells.append(&mut row.cells),
            None => {}
        }
    }
    placed.extend(column);
    placed.retain(|it| !it.cells.is_empty());
    placed
}

/// Puts a column's rows before any that were drawn earlier but lie below them, such as a page's footer.
fn put_in_order(mut placed: Vec<Row>, column: Vec<Row>) -> Vec<Row> {
    let mut limit = placed.len();
    for row in column.into_iter().rev() {
        let is_in_line =
            |it: &Row| row.first().is_typed || overlap(&it.reach(), &row.reach()) > 0.0;
        let above = placed[..limit].iter().rposition(|it| is_in_line(it) && it.top() < row.top());
        let first = above.map_or(0, |at| at + 1);
        let below =
            placed[first..limit].iter().position(|it| is_in_line(it) && it.top() > row.bottom());
        limit = below.map_or(limit, |at| first + at);
        placed.insert(limit, row);
    }
    placed
}
