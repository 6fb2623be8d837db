//! How a local cluster is divided into cells and sites.

use std::fmt;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// The cells and sites of a cluster. The default is one cell on one site, with no directory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Topology {
    /// Start this many cells, which have --anchors each, and their directory.
    #[arg(long, value_name = "N")]
    pub cells: Option<NonZero<usize>>,
    /// Give one cell another model. Without --model this is a text file, from which a second
    /// stand-in is built and named.
    #[arg(long, value_name = "CELL=MODEL", value_parser = numbered_model)]
    pub cell_model: Vec<(usize, PathBuf)>,
    /// Spread each cell, the directory and the gateways over this many sites.
    #[arg(long, value_name = "N")]
    pub sites: Option<NonZero<usize>>,
    // Each first token then saves several round trips between sites. It is off because a lost site
    // takes its cells' replies with it. Turn it on to compare the two. See journal/cells-at-scale.md.
    /// Keep each cell on one of the sites instead.
    #[arg(long, requires = "sites")]
    pub cell_per_site: bool,
    /// The round trip between two sites, such as 20ms. A relay on every link adds it.
    #[arg(long, value_name = "DURATION", requires = "sites", value_parser = humantime::parse_duration)]
    pub round_trip: Option<Duration>,
}

impl Topology {
    /// How many cells there are, with or without a directory.
    pub fn cell_count(&self) -> usize {
        self.cells.map_or(1, NonZero::get)
    }

    /// The model of a cell, if it is not the cluster's usual one.
    pub fn model_of(&self, cell: usize) -> Option<&Path> {
        self.cell_model.iter().rfind(|(number, _)| *number == cell).map(|(_, file)| file.as_path())
    }

    /// The site of the node with this number. Only an anchor has a `cell`.
    pub(super) fn site_of(&self, number: usize, cell: Option<usize>) -> Option<usize> {
        Some(cell.filter(|_| self.cell_per_site).unwrap_or(number) % self.sites?)
    }
}

/// Nothing for the default. Otherwise each clause begins with a comma.
impl fmt::Display for Topology {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.cells.iter().try_for_each(|cells| write!(out, ", in {cells} cells"))?;
        let spread = if self.cell_per_site { "each on one of" } else { "across" };
        self.sites.iter().try_for_each(|sites| write!(out, ", {spread} {sites} sites"))?;
        self.round_trip.iter().try_for_each(|time| write!(out, " that are {time:?} apart"))
    }
}

fn numbered_model(text: &str) -> Result<(usize, PathBuf)> {
    let (cell, model) = text.split_once('=').context("write it as CELL=MODEL")?;
    Ok((cell.parse().context("CELL is a number, from 0")?, model.into()))
}
