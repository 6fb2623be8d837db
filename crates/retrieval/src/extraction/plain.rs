//! Plain text. It has no headings, and its tables are laid out with tabs or spaces.

use std::sync::LazyLock;

use regex::Regex;

use super::columns::{self, PlacedCell};
use crate::stored_text::{Block, PAGE_END};

const TAB_STOP: usize = 8;

pub(super) fn read(text: &str) -> Vec<Block> {
    let mut blocks = Vec::new();
    for (number, page) in text.split(PAGE_END).enumerate() {
        blocks.extend((number > 0).then_some(Block::PageEnd));
        let lines = Vec::from_iter(page.lines().map(|line| (is_row(line), line)));
        for run in lines.chunk_by(|one, other| one.0 == other.0) {
            let lines = Vec::from_iter(run.iter().map(|(_, line)| *line));
            match table(&lines).filter(|_| run[0].0) {
                Some(rows) => blocks.push(Block::Table(rows)),
                None => blocks.extend(lines.into_iter().map(|line| match line.trim() {
                    "" => Block::Gap,
                    line => Block::Line(line.into()),
                })),
            }
        }
    }
    blocks
}

fn is_row(line: &str) -> bool {
    !line.contains('|') && (line.contains('\t') || line.trim().contains("  "))
}

/// `None` if the tabs only indent the lines, the spaces only part sentences, or a cell's column cannot be told.
fn table(lines: &[&str]) -> Option<Vec<Vec<String>>> {
    let has_inner = |gap| lines.iter().filter(|line| line.trim().contains(gap)).count();
    if has_inner("\t") == 0 && (lines.len() < 2 || has_inner("   ") == 0) {
        return None;
    }
    let placed = Vec::from_iter(lines.iter().map(|line| placed_cells(line)));
    let starts = |row: &[PlacedCell]| Vec::from_iter(row.iter().map(|it| it.0.start));
    if has_inner("\t") == 0 || placed.iter().all(|row| starts(row) == starts(&placed[0])) {
        return Some(columns::align(placed));
    }
    // A spreadsheet ends each cell with one tab. A person types as many as will line the cells up.
    let split =
        Vec::from_iter(lines.iter().map(|it| Vec::from_iter(it.split('\t').map(String::from))));
    let is_headed_sheet = !lines[0].trim_end().contains("\t\t")
        && split.iter().all(|row| row.len() <= split[0].len());
    let fullest = placed.iter().rev().max_by_key(|row| row.len())?;
    let is_full = |row: &Vec<PlacedCell>| row.len() == fullest.len();
    let is_even = split.iter().all(|row| row.len() == split[0].len());
    if is_headed_sheet || is_even && !placed.iter().all(is_full) {
        return Some(split);
    }
    let stops = starts(fullest);
    let is_placed = |row: &Vec<_>| is_full(row) || starts(row).iter().all(|it| stops.contains(it));
    let columns = Vec::from_iter(fullest.iter().map(|it| it.0.clone()));
    placed.iter().all(is_placed).then(|| columns::align_to(&columns, placed))
}

/// The cells of a line, where an editor shows them.
fn placed_cells(line: &str) -> Vec<PlacedCell> {
    static CELL: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"[^ \t]+( [^ \t]+)*").expect("it is valid"));
    let (mut column, mut read) = (0, 0);
    let mut advance = |to: usize| {
        for letter in line[std::mem::replace(&mut read, to)..to].chars() {
            column += if letter == '\t' { TAB_STOP - column % TAB_STOP } else { 1 };
        }
        column as f64
    };
    let cells = CELL.find_iter(line);
    cells.map(|it| (advance(it.start())..advance(it.end()), it.as_str().into())).collect()
}
