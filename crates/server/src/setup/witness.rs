//! Three servers get a witness, unless the operator declines one.

use anyhow::{Result, ensure};

use crate::confirmation::{ask, is_at_terminal};

/// Without a witness, a cluster of this many servers needs them all back after a power cut.
pub(super) const SERVERS: usize = 3;

const RISK: &str = "three servers with no witness wait for an operator if only two return from a power \
    cut, or if two restart close together";

/// The flag that declines a witness.
#[derive(clap::Args)]
pub(super) struct Declining {
    // Three machines are then enough. It is off because the service then needs an operator after faults that
    // a library will meet. Turn it on if there is no fourth machine. See journal/witness.md.
    /// Run three servers with no witness, although they then wait for an operator if only two return from a
    /// power cut
    #[arg(long, conflicts_with = "witness")]
    no_witness: bool,
}

impl Declining {
    /// Fails unless the operator declines a witness. `remedy` says how to get one.
    pub(super) fn check(&self, remedy: &str) -> Result<()> {
        let question = format!("Note that {RISK}.\n{remedy}.\nOr type yes to go on without one");
        ensure!(
            self.no_witness || (is_at_terminal() && ask(&question)? == "yes"),
            "nothing was changed, since {RISK}. {remedy}, or decline one with --no-witness"
        );
        Ok(())
    }
}
