//! Tables and figures, as `draftmesh status` writes them.

use gateway::overview::Speed;

pub(crate) type Row = Vec<String>;

/// Lays out a table. The headings in `columns` are separated by `|`, and a column whose heading
/// starts with `>` is aligned to the right.
pub(crate) fn table(columns: &str, rows: impl IntoIterator<Item = Row>) -> String {
    let to_right: Vec<bool> = columns.split('|').map(|name| name.starts_with('>')).collect();
    let headings = columns.split('|').map(|name| name.trim_start_matches('>').into()).collect();
    let rows: Vec<Row> = [headings].into_iter().chain(rows).collect();
    if rows.len() == 1 {
        return String::new();
    }
    let width = |column| {
        let cells = rows.iter().filter_map(|row| row.get(column));
        cells.map(|cell: &String| cell.chars().count()).max().unwrap_or(0)
    };
    let widths: Vec<usize> = (0..to_right.len()).map(width).collect();
    let line = |row: &Row| {
        let cells = row.iter().zip(&widths).zip(&to_right).map(|((cell, &width), &to_right)| {
            if to_right { format!("{cell:>width$}") } else { format!("{cell:width$}") }
        });
        cells.collect::<Row>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Row>().join("\n")
}

/// The TPOT in milliseconds, and the speed-up.
pub(super) fn speed_columns(speed: Option<Speed>) -> [String; 2] {
    [
        or_dash(speed.map(|speed| format!("{:.1}", speed.tpot_ms))),
        or_dash(speed.map(|speed| format!("{:.2}x", speed.speedup))),
    ]
}

pub(super) fn percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

pub(crate) fn or_dash(figure: Option<String>) -> String {
    figure.unwrap_or_else(|| "-".into())
}
