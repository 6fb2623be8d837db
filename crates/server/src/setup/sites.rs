//! The choice that an operator must make where a witness and the sites cannot both keep their promise.

use anyhow::{Result, ensure};
use protocol::Site;
use replication::sites_defeat_witness;

#[derive(clap::Args)]
pub(super) struct Priority {
    // It is off so that no operator comes to rely on a witness that cannot help after a power cut. Turn
    // it on if the witness is there to be the third site. There is no gain to measure. See
    // journal/voters-and-handovers.md.
    /// Accept sites on which a witness cannot stand in after a power cut, since surviving the loss of a
    /// site then needs an odd number of voters
    #[arg(long)]
    sites_first: bool,
}

impl Priority {
    /// Checks a change to a cluster that will have a witness, given its members' sites. `before` is empty
    /// unless it has one already.
    pub(super) fn check(&self, before: &[Site], after: &[Site]) -> Result<()> {
        ensure!(
            self.sites_first || sites_defeat_witness(before) || !sites_defeat_witness(after),
            "on these sites, an even number of voters would not survive the loss of a site, and with an \
             odd number the witness does not help: after a power cut every voter must return. Use four \
             sites, or at least two machines on each of three, or accept this with --sites-first"
        );
        Ok(())
    }
}
