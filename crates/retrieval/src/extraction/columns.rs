//! Finds the columns of a table of which only the cells' positions are known.

use std::cmp::Reverse;
use std::ops::Range;

/// A cell's text, and how far it reaches across the page.
pub(super) type PlacedCell = (Range<f64>, String);

pub(super) fn overlap(one: &Range<f64>, other: &Range<f64>) -> f64 {
    one.end.min(other.end) - one.start.max(other.start)
}

/// Gives each row a cell for every column. Each row's cells must be in order, from left to right.
pub(super) fn align(rows: Vec<Vec<PlacedCell>>) -> Vec<Vec<String>> {
    align_to(&columns_of(&rows), rows)
}

pub(super) fn align_to(columns: &[Range<f64>], rows: Vec<Vec<PlacedCell>>) -> Vec<Vec<String>> {
    let place = |row: Vec<PlacedCell>| {
        if row.len() == columns.len() {
            return row.into_iter().map(|(_, text)| text).collect();
        }
        let mut cells = vec![String::new(); columns.len()];
        let shares = |reach| columns.iter().map(move |it| overlap(it, reach) / (it.end - it.start));
        for (reach, text) in &row {
            let most = shares(reach).enumerate().max_by(|one, other| one.1.total_cmp(&other.1));
            let cell = &mut cells[most.map_or(0, |(at, _)| at)];
            cell.extend([if cell.is_empty() { "" } else { " " }, text]);
        }
        for (reach, text) in &row {
            let spanned = cells.iter_mut().zip(shares(reach)).filter(|(_, share)| *share > 0.4);
            spanned.filter(|(cell, _)| cell.is_empty()).for_each(|(cell, _)| cell.clone_from(text));
        }
        cells
    };
    rows.into_iter().map(place).collect()
}

/// The fullest rows set the columns. A cell of another row adds one if it stands in none of them.
pub(super) fn columns_of(rows: &[Vec<PlacedCell>]) -> Vec<Range<f64>> {
    let mut rows = Vec::from_iter(rows);
    rows.sort_by_key(|row| Reverse(row.len()));
    let mut columns = Vec::<Range<f64>>::new();
    let join =
        |one: &Range<f64>, other: &Range<f64>| one.start.min(other.start)..one.end.max(other.end);
    for row in rows {
        if row.len() == columns.len() {
            let wider = Vec::from_iter(columns.iter().zip(row).map(|(it, cell)| join(it, &cell.0)));
            if wider.is_sorted_by(|left, right| left.end <= right.start) {
                columns = wider;
                continue;
            }
        }
        let is_first = columns.is_empty();
        for (reach, _) in row {
            if is_first || columns.iter().all(|it| overlap(it, reach) <= 0.0) {
                columns
                    .insert(columns.partition_point(|it| it.start <= reach.start), reach.clone());
            }
        }
    }
    columns
}
