//! `draftmesh cells targets`: the service's machines, in the form that Prometheus reads from a file.

use std::path::Path;

use anyhow::{Context, Result};
use futures::future::join_all;
use protocol::cells::Part;
use protocol::{Address, Site};
use serde_json::{Value, json};

use super::layouts::{ON_ITS_OWN, layout};
use crate::maintenance::{Session, links};

/// Which of a machine's two services is to be scraped.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Job {
    /// Anchors, witnesses and the directory's nodes
    Anchors,
    /// The gateway beside each anchor
    Gateways,
}

/// Prints each target of `job` at this `port`, with its cell and its site as labels. A cell that is down is
/// listed too, so that its alerts fire.
pub(crate) async fn print(secrets: &Path, job: Job, port: u16) -> Result<()> {
    let (layout, links) = (layout(secrets).await?.context(ON_ITS_OWN)?, &links(secrets)?);
    let visits = join_all(layout.parts().map(|(_, at)| Session::open_some(links, at))).await;
    let mut targets = Vec::new();
    for ((part, addresses), sessions) in layout.parts().zip(visits) {
        if (part, job) == (Part::Directory, Job::Gateways) {
            continue;
        }
        let Some(Session { found, .. }) = sessions.iter().find(|it| it.found.serving) else {
            eprintln!("Warning: {part} does not serve, so its sites and any witness are left out.");
            targets.extend(addresses.iter().map(|it| target(it, port, part, &Site::default())));
            continue;
        };
        for (id, address) in &found.anchors {
            if job == Job::Anchors || !found.witnesses.contains(id) {
                targets.push(target(address, port, part, &found.sites[id]));
            }
        }
    }
    println!("{:#}", Value::from(targets));
    Ok(())
}

fn target(address: &Address, port: u16, part: Part, site: &Site) -> Value {
    let host = address.rsplit_once(':').map_or(address.as_str(), |(host, _)| host);
    let cell = match part {
        Part::Directory => "directory".into(),
        Part::Cell(id) => id.0.to_string(),
    };
    json!({"targets": [format!("{host}:{port}")], "labels": {"cell": cell, "site": site}})
}
