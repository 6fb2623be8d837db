//! The task that runs the planner in rounds while this anchor leads, or is the deputy of a witness that
//! does, and logs its decisions.
//!
//! Only one round is in flight at a time, so each is planned from a state that includes the last. A
//! round also decides the requests that are logged ahead of it, so that they are committed together.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use protocol::usage::Today;
use replication::{Lookahead, Status};
use tokio::time::{Instant, sleep_until};

use crate::StreamRequest;
use crate::command::Command;
use crate::local::{Applier, Local, Replica, announce};
use crate::placement::Round;

/// The time between rounds when no one is waiting for a decision.
const IDLE_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn run(local: Arc<Local>, replica: Replica, today: fn() -> Today) {
    let (mut status, mut crashed) = (replica.status(), replica.crashed());
    let (mut last_round, mut next_reading) = (Instant::now(), Instant::now());
    let mut submissions = None;
    loop {
        let Status { leader, term, serving, is_deputy } = *status.borrow_and_update();
        let leads = serving && (leader == Some(local.anchor) || is_deputy);
        submissions = leads.then(|| submissions.unwrap_or_else(|| Submissions::new(&replica)));
        let elapsed = std::mem::replace(&mut last_round, Instant::now()).elapsed();
        let mut dead = crashed.borrow_and_update().clone();
        // An anchor that refuses a deputy's connections may still reach the witness.
        dead.retain(|_| !is_deputy);
        let stored_entries = &replica.stored_entries();
        let can_all_restart = replica.can_all_restart();
        let allowance = replica.delays().allowance();
        let decisions = {
            let (mut planner, state) = (local.planner(), local.state());
            if last_round >= next_reading {
                next_reading = last_round + IDLE_INTERVAL;
                // Followers run this too, so that their planners are up to date if they become
                // leader.
                let usage = planner.usage(&state);
                local.metrics.observe(&state, usage);
                let has_no_room = serving && local.session().is_some() && !usage.has_room;
                announce(
                    &local.full,
                    has_no_room || local.has_slow_commits.load(Ordering::Relaxed),
                );
            }
            // These are read while the state is locked, so that none is decided from the state now
            // and then offered again in the next round.
            let logged = &submissions.as_mut().map(Submissions::take).unwrap_or_default();
            let round = Round {
                term,
                elapsed,
                allowance,
                crashed: &dead,
                stored_entries,
                can_all_restart,
                logged,
            };
            if !leads {
                planner.observe(&state, elapsed);
            }
            leads.then(|| planner.plan(&state, round))
        };
        if let Some(decisions) = decisions {
            // The date goes first, so that no stream is admitted under that of the last shutdown.
            let today = today();
            if *local.state().daily_totals().today() != today {
                _ = replica.propose(Command::SetDate(today)).await;
            }
            // If the proposal is lost, the next round makes the same decisions again.
            _ = replica.propose(Command::Decide(decisions)).await;
        }
        tokio::select! {
            biased;
            Ok(()) = status.changed() => {}
            Ok(()) = crashed.changed(), if leads => {}
            () = local.decision_needed.notified(), if leads => {}
            Some(()) = OptionFuture::from(submissions.as_mut().map(Submissions::arrival)) => {}
            () = departures(&local), if leads => {}
            () = sleep_until(last_round + IDLE_INTERVAL) => {}
        }
    }
}

/// The requests that the leader has logged since its last round.
struct Submissions {
    log: Lookahead<Applier>,
    requests: Vec<StreamRequest>,
}

impl Submissions {
    fn new(replica: &Replica) -> Self {
        Self { log: replica.lookahead(), requests: Vec::new() }
    }

    /// Resolves when there is one. Cancelling the wait loses none.
    async fn arrival(&mut self) {
        while self.requests.is_empty() {
            self.log.readable().await;
            self.read();
        }
    }

    fn take(&mut self) -> Vec<StreamRequest> {
        self.read();
        std::mem::take(&mut self.requests)
    }

    fn read(&mut self) {
        self.requests.extend(self.log.read().into_iter().filter_map(|command| match command {
            Command::Submit(request)
            | Command::SubmitForDefault(request)
            | Command::SubmitKeyed { request, .. } => Some(request),
            _ => None,
        }));
    }
}

/// Resolves when a stream that is waiting to move can do so.
async fn departures(local: &Local) {
    let mut changes = local.changes();
    while !local.planner().has_departures(&local.state()) {
        changes.changed().await.expect("the sender is in `local`");
    }
}
