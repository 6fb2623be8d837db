//! Holds a cell's streams and terminals to its [leases](protocol::cells::leases).

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::AccountId;
use protocol::cells::Stage;
use protocol::cells::leases::{LeaseReport, LeaseUpdate, LeaseVersion, Places};
use protocol::keys::Grant;
use protocol::serving::{Limit, Refusal};

use super::enrolment::HeldLeases;
use super::{Enrolment, Parts};
use crate::{StreamRequest, TerminalClaim};

/// The refusal of a request for which its cell has not leased enough places.
pub const NO_LEASE: Refusal =
    Refusal::Full { limit: Limit::Lease, retry_after: Duration::from_secs(1) };

impl Parts {
    /// Patrons have no key, so each cell applies their limit by itself.
    pub(crate) fn check_lease(&self, request: &StreamRequest) -> Result<(), Refusal> {
        let is_leased = request.at_once.is_some() && !request.account.is_patrons();
        let Some(enrolment) = self.enrolment().filter(|_| is_leased) else { return Ok(()) };
        let running =
            self.streams.totals().accounts.get(&request.account).map_or(0, |it| it.streams);
        let allowed = enrolment.leases.allowed(request.account);
        if running + u64::from(request.choices) <= allowed.into() { Ok(()) } else { Err(NO_LEASE) }
    }

    /// Lowers each claim's limit to the lease. One that has shrunk sends no terminal away.
    pub(crate) fn within_leases(&self, claims: &[TerminalClaim]) -> Vec<TerminalClaim> {
        let Some(enrolment) = self.enrolment() else { return claims.into() };
        let leased = claims.iter().map(|&claim| {
            let allowed = enrolment.leases.allowed(AccountId(claim.token.0));
            let in_use = self.anchors.terminals().total(claim.token);
            TerminalClaim { limit: claim.limit.min(allowed.max(in_use)), ..claim }
        });
        leased.collect()
    }

    /// `None` in a cluster on its own.
    pub(crate) fn lease_report(&self, only: Option<&BTreeSet<AccountId>>) -> Option<LeaseReport> {
        let (version, mut in_use) = (self.lease_version()?, Places::new());
        let streams =
            self.streams.totals().accounts.iter().map(|(&id, it)| (id, it.streams as u32));
        let terminals = self.anchors.terminals().iter().map(|(id, count)| (AccountId(id.0), count));
        for (account, count) in streams.chain(terminals) {
            if !account.is_patrons() && only.is_none_or(|only| only.contains(&account)) {
                *in_use.entry(account).or_default() += count;
            }
        }
        let inherited =
            self.enrolment().filter(|_| version.revision == 0).map(|it| it.leases.all());
        Some(LeaseReport { version, in_use, inherited: inherited.unwrap_or_default() })
    }

    fn lease_version(&self) -> Option<LeaseVersion> {
        let (enrolment, ledger) = (self.enrolment()?, self.anchors.generation);
        Some(LeaseVersion {
            cell: enrolment.status().cell,
            ledger,
            revision: enrolment.leases.revision,
        })
    }

    pub(super) fn update_leases(&mut self, update: LeaseUpdate) -> Option<()> {
        let LeaseVersion { cell, ledger, .. } = self.lease_version()?;
        let is_ours = (update.after.cell, update.after.ledger) == (cell, ledger);
        self.enrolment.as_mut().filter(|_| is_ours).map(|it| it.leases.update(update))
    }

    /// The leases that the cell has once it is `renewed`.
    pub(super) fn leases_under(&self, renewed: &Enrolment) -> HeldLeases {
        let (new, layout) = (renewed.status(), renewed.layout());
        let is_joining = layout.stage(new.cell) == Some(Stage::Joining);
        let mut leases = HeldLeases::default();
        match self.enrolment().map(|it| (it.status(), &it.leases)) {
            // The first cell was the whole service until now, so it has every place.
            None if is_joining && layout.cells.len() == 1 => {
                leases.set(self.settings.grants().iter().filter_map(Grant::places).collect());
            }
            // It keeps serving with them, and a new generation of the directory takes them as they are.
            Some((old, held)) if old.cell == new.cell => {
                leases = held.clone();
                leases.revision = if old.generation == new.generation { held.revision } else { 0 };
            }
            _ => {}
        }
        leases
    }

    /// A ledger that has a new generation may come from an old copy, whose leases other cells have now.
    pub(super) fn note_generation(&mut self, generation: u64) {
        if std::mem::replace(&mut self.anchors.generation, generation) != generation
            && let Some(enrolment) = &mut self.enrolment
        {
            enrolment.leases = HeldLeases::default();
        }
    }
}
