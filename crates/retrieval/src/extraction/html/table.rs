//! Puts a web page's table on a grid.

use crate::stored_text::Block;

/// The most columns that a cell may span, as in a browser.
const MAX_SPAN: usize = 1000;

pub(super) struct Cell {
    pub(super) blocks: Vec<Block>,
    pub(super) is_heading: bool,
    pub(super) columns: usize,
    /// It spans fewer if its group of rows ends first.
    pub(super) rows: usize,
}

pub(super) type Row = Vec<Cell>;

/// The `groups` are the table's head, its bodies and its foot, in that order.
pub(super) fn blocks_of(groups: Vec<Vec<Row>>) -> Vec<Block> {
    let cells = || groups.iter().flatten().flatten();
    let is_structure = |it: &Block| matches!(it, Block::Heading(..) | Block::Table(_));
    let has_no_headings = cells().all(|it| !it.is_heading);
    // Older pages use a table only to place their parts.
    if groups.iter().flatten().all(|row| row.len() < 2)
        || has_no_headings && cells().flat_map(|it| &it.blocks).any(is_structure)
    {
        let cells = groups.into_iter().flatten().flatten();
        return cells.flat_map(|it| it.blocks.into_iter().chain([Block::Gap])).collect();
    }
    let rows = Vec::from_iter(groups.iter().flatten());
    let mut grid = Vec::from_iter(groups.iter().flat_map(|it| grid_of(it)));
    let width = grid.iter().map(Vec::len).max().unwrap_or(0);
    grid.iter_mut().for_each(|row| row.resize(width, String::new()));

    // A first row that is one cell wide is the table's title.
    let titles =
        rows.iter().take_while(|row| matches!(&row[..], [cell] if cell.columns >= width)).count();
    let mut blocks =
        Vec::from_iter(grid.drain(..titles).map(|mut row| Block::Line(row.swap_remove(0))));
    let is_of_headings =
        |row: &&&Row| row.iter().all(|it| it.is_heading || text_of(&it.blocks).trim().is_empty());
    let headings = rows[titles..].iter().take_while(is_of_headings).count();
    if (2..grid.len()).contains(&headings) {
        let upper = Vec::from_iter(grid.drain(..headings - 1));
        for (column, heading) in grid[0].iter_mut().enumerate() {
            let mut parts =
                Vec::from_iter(upper.iter().map(|row| row[column].as_str()).chain([&**heading]));
            parts.dedup();
            *heading = parts.join(" ");
        }
    }
    blocks.push(Block::Table(grid));
    blocks
}

fn grid_of(rows: &[Row]) -> Vec<Vec<String>> {
    let mut grid = vec![Vec::<Option<String>>::new(); rows.len()];
    for (at, row) in rows.iter().enumerate() {
        let mut column = 0;
        for cell in row {
            while grid[at].get(column).is_some_and(Option::is_some) {
                column += 1;
            }
            let (text, end) = (text_of(&cell.blocks), column + cell.columns.clamp(1, MAX_SPAN));
            for places in grid[at..].iter_mut().take(cell.rows) {
                places.resize(places.len().max(end), None);
                for place in &mut places[column..end] {
                    let shared = place.take().map_or(String::new(), |it| it + " ");
                    *place = Some(shared + &text);
                }
            }
            column = end;
        }
    }
    // A span such as 99, which means "all", adds no columns of its own.
    let own_width = |row: &Vec<Option<String>>| {
        row.len() - row.windows(2).rev().take_while(|it| it[0] == it[1]).count()
    };
    let width = grid.iter().map(own_width).chain(rows.iter().map(Vec::len)).max().unwrap_or(0);
    let width = grid.iter().map(Vec::len).filter(|&it| it < 2 * width + 8).fold(width, usize::max);
    let texts = |row: Vec<Option<String>>| {
        row.into_iter().take(width).map(Option::unwrap_or_default).collect()
    };
    grid.into_iter().map(texts).collect()
}

/// All that a cell or a heading holds, on one line.
pub(super) fn text_of(blocks: &[Block]) -> String {
    let lines = blocks.iter().flat_map(|block| match block {
        Block::Heading(_, line) | Block::Line(line) => vec![line.trim().to_owned()],
        Block::Table(rows) => rows.iter().map(|row| row.join(", ")).collect(),
        Block::Gap | Block::PageEnd => Vec::new(),
    });
    Vec::from_iter(lines.filter(|it| !it.is_empty())).join("; ")
}
