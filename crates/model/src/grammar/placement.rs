//! Which worker a reply uses.
//!
//! Stopping a costly grammar kills its worker, and that worker's other replies pause while they are
//! compiled again. So accounts share a worker only when there are too few to go round, and an
//! account whose grammar has passed a limit is then kept apart from those whose grammars have not.

use std::collections::VecDeque;

use super::limits::WORKERS;
use super::session::Session;

/// Where suspects go when no other worker is free for them. No one else is placed here.
pub(super) const QUARANTINE: usize = WORKERS - 1;
const REMEMBERED_SUSPECTS: usize = 1024;
/// Replies with the same grammar are spread over more workers once this many share one.
const CROWD: usize = 16;

/// The accounts whose running grammars have most recently passed a limit.
#[derive(Default)]
pub(super) struct Suspects(VecDeque<u64>);

impl Suspects {
    pub(super) fn add(&mut self, account: u64) {
        self.0.retain(|&known| known != account);
        self.0.push_front(account);
        self.0.truncate(REMEMBERED_SUSPECTS);
    }
}

/// One worker, as a reply that needs a place sees it.
#[derive(Clone, Copy, Default)]
struct Occupants {
    replies: usize,
    /// Those of the reply's own account, and those of them that have its grammar.
    own: usize,
    same_grammar: usize,
    has_suspect: bool,
}

/// Chooses a worker for `reply`, given all the sessions that there are.
pub(super) fn choose<'a>(
    reply: &Session,
    sessions: impl Iterator<Item = &'a Session>,
    suspects: &Suspects,
) -> usize {
    let mut workers = [Occupants::default(); QUARANTINE];
    for other in sessions {
        let Some(worker) = other.worker.and_then(|at| workers.get_mut(at)) else { continue };
        let is_own = other.account == reply.account;
        // A suspect never shares these workers, so the first occupant speaks for all.
        worker.has_suspect |= worker.replies == 0 && suspects.0.contains(&other.account);
        worker.replies += 1;
        worker.own += usize::from(is_own);
        worker.same_grammar += usize::from(is_own && other.source == reply.source);
    }
    let count = |is: fn(&Occupants) -> bool| workers.iter().filter(|it| is(it)).count();
    let emptiest = |is: &dyn Fn(&Occupants) -> bool| {
        (0..QUARANTINE).filter(|&at| is(&workers[at])).min_by_key(|&at| workers[at].replies)
    };
    // An account may hold as many workers as it leaves idle: about half of them, if it is alone.
    let may_take_more = count(|it| it.own > 0) < count(|it| it.replies == 0);
    let is_suspect = suspects.0.contains(&reply.account);
    emptiest(&|it| it.same_grammar == it.replies && (1..CROWD).contains(&it.replies))
        .or_else(|| emptiest(&|it| it.replies == 0 && may_take_more))
        .or_else(|| emptiest(&|it| it.own == it.replies && it.own > 0))
        .or_else(|| emptiest(&|it| !is_suspect && !it.has_suspect))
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
        fn place(&mut self, account: u64, replies: usize) -> BTreeSet<usize> {
            let place = |_| {
                let mut session = Session::new(&self.sessions.len().to_string());
                session.account = account;
                let worker = choose(&session, self.sessions.iter(), &self.suspects);
                session.worker = Some(worker);
                self.sessions.push(session);
                worker
            };
            (0..replies).map(place).collect()
        }
    }

    #[test]
    fn an_account_with_hundreds_of_replies_leaves_workers_for_others() {
        let mut rig = Rig::default();
        let [first, second, third] = [1, 2, 3].map(|account| rig.place(account, 300));
        assert!(first.len() > 1);
        assert!(first.is_disjoint(&second) && first.is_disjoint(&third));
        assert!(second.is_disjoint(&third));
    }

    #[test]
    fn a_crowd_of_accounts_never_shares_a_worker_with_a_suspect() {
        let mut rig = Rig::default();
        [0, 1].into_iter().for_each(|account| rig.suspects.add(account));
        let early = rig.place(0, 1);
        let crowd: BTreeSet<_> = (2..100).flat_map(|account| rig.place(account, 2)).collect();
        let late = rig.place(1, 50);
        assert!(
            crowd.len() == WORKERS - 2 && crowd.is_disjoint(&early) && crowd.is_disjoint(&late)
        );
    }
}
