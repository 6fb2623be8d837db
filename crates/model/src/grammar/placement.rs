//! Which worker a reply uses.
//!
//! Stopping a costly grammar kills its worker, and that worker's other replies pause while they are
//! compiled again. So accounts share a worker only when there are too few to go round, and then
//! within their own group if they can. An account whose grammar has been costly becomes a *suspect*,
//! and is moved away from the others.

use std::collections::VecDeque;

use super::Tenant;
use super::limits::{GrammarLimits, WORKERS};
use super::session::Session;

/// The worker that is reserved for replies that may not share any of the others.
pub(super) const QUARANTINE: usize = WORKERS - 1;
const REMEMBERED_SUSPECTS: usize = 1024;
/// Replies with the same grammar are spread over more workers once this many share one.
const CROWD: usize = 16;
/// The patrons at one address may use half of the workers that all patrons may. So if the address
/// becomes a suspect, the other patrons still have workers of their own.
const WORKERS_PER_ADDRESS: usize = WORKERS / 4;

/// The accounts whose grammars have been costly, the most recent first.
#[derive(Default)]
pub(super) struct Suspects(VecDeque<Tenant>);

impl Suspects {
    pub(super) fn add(&mut self, tenant: Tenant) {
        self.0.retain(|&known| known != tenant);
        self.0.push_front(tenant);
        self.0.truncate(REMEMBERED_SUSPECTS);
    }

    pub(super) fn contains(&self, tenant: Tenant) -> bool {
        self.0.contains(&tenant)
    }
}

/// Who is using one worker, in relation to the reply that is being placed.
#[derive(Clone, Copy, Default)]
struct Occupants {
    replies: usize,
    /// How many of its replies are of the same group, how many of the same account, and how many
    /// also have the same grammar.
    of_group: usize,
    own: usize,
    same_grammar: usize,
    heap_bytes: usize,
    has_suspect: bool,
}

/// Chooses a worker for `reply`, given all the sessions that there are.
pub(super) fn choose<'a>(
    reply: &Session,
    sessions: impl Iterator<Item = &'a Session>,
    suspects: &Suspects,
    limits: GrammarLimits,
) -> usize {
    let mut workers = [Occupants::default(); QUARANTINE];
    for other in sessions {
        let Some(worker) = other.worker.and_then(|at| workers.get_mut(at)) else { continue };
        let is_own = other.tenant == reply.tenant;
        // A suspect never shares one of these workers with another account, so checking the first
        // occupant is enough.
        worker.has_suspect |= worker.replies == 0 && suspects.contains(other.tenant);
        worker.replies += 1;
        worker.of_group += usize::from(other.tenant.group == reply.tenant.group);
        worker.own += usize::from(is_own);
        worker.same_grammar += usize::from(is_own && other.source == reply.source);
        worker.heap_bytes += other.heap_bytes();
    }
    let has_room = |it: &Occupants| it.heap_bytes < limits.worker_bytes() / 2;
    let count = |is: fn(&Occupants) -> bool| workers.iter().filter(|it| is(it)).count();
    let is_address = reply.tenant.group != reply.tenant.account;
    let may_spread = !is_address || count(|it| it.own > 0) < WORKERS_PER_ADDRESS;
    let emptiest = |is: &dyn Fn(&Occupants) -> bool| {
        let load = |&at: &usize| (!has_room(&workers[at]), workers[at].replies);
        let allowed = (0..QUARANTINE).filter(|&at| may_spread || workers[at].own > 0);
        allowed.filter(|&at| is(&workers[at])).min_by_key(load)
    };
    // A group may hold as many workers as it leaves idle: about half of them, if it is alone.
    let may_take_more = count(|it| it.of_group > 0) < count(|it| it.replies == 0);
    let may_share = |it: &Occupants| !it.has_suspect && !suspects.contains(reply.tenant);
    // A group that already uses some workers may share only those. Otherwise it could disturb every
    // worker in turn, by sending one new account after another.
    let is_confined = is_address && count(|it| it.of_group > 0) > 0;
    let can_gather = |it: &Occupants| (1..CROWD).contains(&it.replies) && has_room(it);
    emptiest(&|it| it.same_grammar == it.replies && can_gather(it))
        .or_else(|| emptiest(&|it| it.replies == 0 && may_take_more))
        .or_else(|| emptiest(&|it| it.own == it.replies && it.own > 0))
        .or_else(|| emptiest(&|it| may_share(it) && (it.of_group > 0 || !is_confined)))
        .unwrap_or(QUARANTINE)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[derive(Default)]
    struct Rig {
        sessions: Vec<Session>,
        suspects: Suspects,
    }

    impl Rig {
        /// Places replies whose grammars all differ, and returns the workers that they use.
        fn place(&mut self, tenant: Tenant, replies: usize) -> BTreeSet<usize> {
            let place = |_| {
                let mut session = Session::new(&self.sessions.len().to_string());
                session.tenant = tenant;
                let limits = GrammarLimits::new(1000);
                let worker = choose(&session, self.sessions.iter(), &self.suspects, limits);
                session.worker = Some(worker);
                self.sessions.push(session);
                worker
            };
            (0..replies).map(place).collect()
        }
    }

    fn key(account: u64) -> Tenant {
        Tenant { account, group: account }
    }

    #[test]
    fn neither_a_key_with_hundreds_of_replies_nor_hundreds_of_patrons_take_every_worker() {
        let mut rig = Rig::default();
        let patrons = (100..400).flat_map(|account| rig.place(Tenant { account, group: 0 }, 1));
        let patrons: BTreeSet<_> = patrons.collect();
        let [first, second] = [1, 2].map(|account| rig.place(key(account), 300));
        assert!(patrons.len() > 1 && first.len() > 1);
        assert!(patrons.is_disjoint(&first) && patrons.is_disjoint(&second));
        assert!(first.is_disjoint(&second));
    }

    #[test]
    fn patrons_who_become_suspects_one_after_another_never_reach_a_keys_worker() {
        let mut rig = Rig::default();
        let of_key = rig.place(key(1), 10);
        for patron in (100..200).map(|account| Tenant { account, group: 0 }) {
            assert!(rig.place(patron, 1).is_disjoint(&of_key));
            rig.suspects.add(patron);
        }
    }

    #[test]
    fn one_address_cannot_drive_other_patrons_into_quarantine() {
        let (mut rig, hostile) = (Rig::default(), Tenant { account: 1, group: 0 });
        let taken = rig.place(hostile, 100);
        rig.suspects.add(hostile);
        let others = (100..200).flat_map(|account| rig.place(Tenant { account, group: 0 }, 1));
        let others: BTreeSet<_> = others.collect();
        assert!(others.is_disjoint(&taken) && !others.contains(&QUARANTINE));
    }

    #[test]
    fn a_crowd_of_accounts_never_shares_a_worker_with_a_suspect() {
        let mut rig = Rig::default();
        [0, 1].into_iter().for_each(|account| rig.suspects.add(key(account)));
        let early = rig.place(key(0), 1);
        let crowd: BTreeSet<_> = (2..100).flat_map(|account| rig.place(key(account), 2)).collect();
        let late = rig.place(key(1), 50);
        assert_eq!(crowd.len(), WORKERS - 2);
        assert!(crowd.is_disjoint(&early) && crowd.is_disjoint(&late));
    }
}
