//! Keeps requests away from a cell while its model is changed, so that the other cells take them.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use model::Fingerprint;
use protocol::cells::operating::CellsError;
use protocol::cells::{Layout, Stage};
use protocol::cluster::names;
use protocol::{Address, CellId};

use crate::maintenance::{Session, known_anchors, links};
use crate::service::{self, Changes};

/// A cluster whose models are to be changed.
pub(super) struct Turn {
    pub anchors: Vec<Address>,
    /// `None` for a cluster on its own.
    pub cell: Option<CellId>,
    /// Whether the service has other cells, which can take its requests meanwhile.
    pub can_be_spared: bool,
    /// A run that was interrupted may have drained it, and ordered its change already.
    pub is_drained: bool,
}

/// The clusters to change, in order. In a service they are the `chosen` cells, or else the one that has the
/// `given` anchors, or else the default cells.
pub(super) async fn turns(
    chosen: &[CellId],
    given: &[Address],
    secrets: &Path,
) -> Result<Vec<Turn>> {
    crate::maintenance::ensure_not_retired(given, secrets).await?;
    let alone = || {
        Ok(vec![Turn {
            anchors: known_anchors(given, secrets)?,
            cell: None,
            can_be_spared: false,
            is_drained: false,
        }])
    };
    let Some(layout) = service::layout(secrets).await? else {
        ensure!(chosen.is_empty(), service::ON_ITS_OWN);
        return alone();
    };
    let mut cells = chosen.to_vec();
    if !given.is_empty() {
        let cluster = Session::find_serving(&links(secrets)?, given).await?.cluster;
        let Some(cell) = cluster.and_then(|cluster| layout.cell_of(cluster)) else {
            return alone();
        };
        cells.push(cell);
    }
    in_order(&layout, &cells)
}

/// A cell that is drained comes first, since a run that was interrupted may have left it so. No two are then
/// out of service at once.
fn in_order(layout: &Layout, chosen: &[CellId]) -> Result<Vec<Turn>> {
    for &cell in chosen {
        match layout.stage(cell).ok_or(CellsError::Unknown(cell))? {
            Stage::Joining => Err(CellsError::Joining(cell))?,
            Stage::Leaving => Err(CellsError::Leaving(cell))?,
            Stage::Serving | Stage::Draining => {}
        }
    }
    let at_stage = |stage| layout.cells.iter().filter(move |(_, cell)| cell.stage == stage);
    let cells = at_stage(Stage::Draining).chain(at_stage(Stage::Serving));
    let cells =
        cells.filter(|(id, cell)| chosen.contains(id) || chosen.is_empty() && cell.is_default);
    let turns = Vec::from_iter(cells.map(|(&id, cell)| Turn {
        anchors: cell.description.anchors.clone(),
        cell: Some(id),
        can_be_spared: layout.cells.len() > 1,
        is_drained: cell.stage == Stage::Draining,
    }));
    ensure!(!turns.is_empty(), "there is no default cell; name the cells with --cell");
    // The directory would refuse to drain that cell, but only after the model had been sent and tried.
    let defaults = Vec::from_iter(layout.serving().filter(|(_, cell)| cell.is_default));
    let first_default =
        turns.iter().filter_map(|it| it.cell).find(|id| layout.cells[id].is_default);
    let is_only_default = matches!(defaults[..], [(only, _)] if first_default == Some(only));
    ensure!(!(is_only_default && turns[0].can_be_spared), CellsError::LastDefault);
    Ok(turns)
}

/// Does `change` for each of `turns`. If one fails, the error names the cells that have been changed.
pub(super) async fn take_turns(
    turns: &[Turn],
    change: impl AsyncFn(&Turn) -> Result<()>,
) -> Result<()> {
    for (index, turn) in turns.iter().enumerate() {
        let [done, left] = [&turns[..index], &turns[index..]]
            .map(|part| names(&Vec::from_iter(part.iter().filter_map(|it| it.cell))));
        change(turn).await.map_err(|error| match index {
            0 => error,
            _ => error.context(format!(
                "the change is complete in {done}, but not in {left}; run this again"
            )),
        })?;
    }
    Ok(())
}

/// Fails if a cell that is not among `turns` would be left with another model under the new one's `name`.
pub(super) async fn check_name(
    turns: &[Turn],
    name: &str,
    model: Fingerprint,
    secrets: &Path,
) -> Result<()> {
    for (id, cell) in service::layout(secrets).await?.unwrap_or_default().cells {
        let stays = cell.stage != Stage::Leaving && turns.iter().all(|it| it.cell != Some(id));
        if stays && cell.description.model == name {
            let found = Session::find_serving(&links(secrets)?, &cell.description.anchors).await;
            let found =
                found.with_context(|| format!("cannot compare the model with that of {id}"))?;
            ensure!(
                found.intended_model == Some(model),
                "{id} serves another model that is called {name}; change that cell too, or rename the file"
            );
        }
    }
    Ok(())
}

/// Returns once `cell` is sent no requests and runs no reply.
pub(super) async fn take_out(changes: &Changes, cell: CellId) -> Result<()> {
    println!("Draining {cell}. If you interrupt this, run it again, or the cell stays drained.");
    let layout = changes.drain(cell).await?.layout;
    let model = &layout.cells[&cell].description.model;
    if layout.serving().all(|(_, other)| other.description.model != *model) {
        println!("No other cell serves {model}, so requests that name it are refused from now on.");
    }
    Ok(())
}

/// Has `cell` sent requests again, once the directory knows which model it has.
pub(super) async fn put_back(changes: &Changes, cell: CellId) -> Result<()> {
    changes.until_described(cell).await?;
    changes.resume(cell).await.map(drop)
}

#[cfg(test)]
mod tests {
    use protocol::cells::{Cell, CellDescription};

    use super::*;

    #[tokio::test]
    async fn a_failure_in_a_later_cell_names_the_cells_that_were_changed() {
        let turns = [0, 1].map(|id| Turn {
            anchors: Vec::new(),
            cell: Some(CellId(id)),
            can_be_spared: true,
            is_drained: false,
        });
        let change =
            async |turn: &Turn| (turn.cell == Some(CellId(0))).then_some(()).context("no room");
        let error = take_turns(&turns, change).await.unwrap_err().to_string();
        assert!(error.contains("complete in cell-0, but not in cell-1"), "{error}");
    }

    #[test]
    fn the_only_default_cell_is_refused_at_once_although_another_comes_first() {
        let mut layout = Layout::default();
        for (id, is_default) in [(0, false), (1, true)] {
            let (description, stage) = (CellDescription::default(), Stage::Serving);
            layout.cells.insert(CellId(id), Cell { description, stage, is_default });
        }
        assert!(in_order(&layout, &[CellId(0), CellId(1)]).is_err());
    }

    #[test]
    fn the_default_cells_are_changed_and_one_that_is_drained_comes_first() {
        let mut layout = Layout::default();
        let cells = [
            (Stage::Serving, true),
            (Stage::Draining, true),
            (Stage::Serving, false),
            (Stage::Leaving, true),
        ];
        for (id, (stage, is_default)) in (0..).zip(cells) {
            let description = CellDescription::default();
            layout.cells.insert(CellId(id), Cell { description, stage, is_default });
        }
        let order = |chosen: &[CellId]| {
            let turns = in_order(&layout, chosen).ok()?;
            Some(Vec::from_iter(turns.iter().map(|turn| turn.cell.unwrap().0)))
        };
        assert_eq!(order(&[]), Some(vec![1, 0]));
        assert_eq!(order(&[CellId(0)]), None, "no other default cell serves");
        assert_eq!(order(&[CellId(2), CellId(2)]), Some(vec![2]));
        assert_eq!((order(&[CellId(3)]), order(&[CellId(0), CellId(4)])), (None, None));
    }
}
