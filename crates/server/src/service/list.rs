//! The table that `draftmesh cells` prints.

use protocol::Site;
use protocol::cells::Stage;
use protocol::cells::enrolment::CellStatus;
use protocol::cells::operating::ServiceStatus;

use super::changes::silence;

pub(crate) fn print(status: &ServiceStatus) {
    let row = |[cell, state, default, anchors, running, kept]: [&str; 6], rest: &str| {
        println!("{cell:<8} {state:<9} {default:<8} {anchors:>8} {running:>8} {kept:>7}  {rest}");
    };
    let models = status.layout.cells.values().map(|cell| cell.description.model.chars().count());
    let width = models.fold("model".len(), usize::max);
    let headings = ["cell", "state", "default", "anchors", "running", "stored"];
    row(headings, &format!("{:width$}  first anchor, and sites", "model"));
    for (id, cell) in &status.layout.cells {
        let heard = status.cells.get(id).and_then(|it| it.as_ref().ok());
        let count = |of: fn(&CellStatus) -> u32| heard.map_or("?".into(), |it| of(it).to_string());
        let (model, anchors) = (&cell.description.model, &cell.description.anchors);
        let columns: [&str; 6] = [
            &id.to_string(),
            state(cell.stage, heard),
            if cell.is_default { "yes" } else { "no" },
            &format!("{} of {}", count(|it| it.available_anchors), anchors.len()),
            &count(|it| it.running_streams),
            &count(|it| it.kept_streams),
        ];
        let sites = cell.description.sites.iter().filter(|it| it.is_named()).map(Site::as_str);
        let place = Vec::from_iter(anchors.first().map(String::as_str).into_iter().chain(sites));
        row(columns, &format!("{model:width$}  {}", place.join(", ")));
    }
    println!("The directory is at {}.", status.layout.directory_nodes.join(", "));
    for line in status.cells.keys().filter_map(|&cell| silence(status, cell)) {
        println!("{line}.");
    }
    for (cell, heard) in status.cells.iter().filter(|(cell, _)| !status.awaited.contains(cell)) {
        let copy = heard.as_ref().ok().and_then(|it| it.copy);
        if copy.is_some_and(|it| it.generation != status.layout.directory.generation) {
            println!(
                "{cell} obeys another directory, and refuses this one's requests. If that lasts and the \
                 other is lost, run `draftmesh cells add` with the cell's address."
            );
        }
    }
    for cell in &status.awaited {
        println!(
            "The directory answers no gateway until it has read {cell}. Start that cell, or run \
             `draftmesh cells add` with its address if it belongs to a lost directory. Forget it only \
             if it is lost."
        );
    }
    status.lost_keys.warnings().for_each(|warning| println!("{warning}"));
}

fn state(stage: Stage, heard: Option<&CellStatus>) -> &'static str {
    match (stage, heard) {
        (_, None) => "down",
        (Stage::Joining, _) => "joining",
        (Stage::Serving, _) => "serving",
        (Stage::Draining, Some(CellStatus { running_streams: 0, .. })) => "drained",
        (Stage::Draining, _) => "draining",
        (Stage::Leaving, _) => "leaving",
    }
}
