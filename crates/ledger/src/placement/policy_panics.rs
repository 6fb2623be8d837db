//! What the leader does when a policy panics.
//!
//! Any other panic stops its anchor. That would be dangerous here: every anchor plans from the same
//! state, so a state that makes one leader panic would stop each new leader in turn. A policy
//! changes nothing except the planner's hints, so it is safe to catch its panic and discard the
//! hints. That round is then planned by rules that are too simple to fail: accepted streams keep
//! running, and new ones are refused.
//!
//! Damage that a policy finds in this anchor's memory is no bug, and no other anchor has it. It stops
//! this one as usual.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind, set_hook, take_hook};
use std::sync::Once;
use std::time::Duration;

use protocol::integrity::is_damage;
use protocol::serving::{Limit, Refusal};

use crate::Placement;
use crate::decision::{Decision, Destination};
use crate::state::State;

/// The answer to every new request while the admission policy is panicking.
pub(super) const REFUSAL: Refusal =
    Refusal::Full { limit: Limit::AdmissionFault, retry_after: Duration::from_secs(1) };

thread_local! {
    static IN_POLICY: Cell<bool> = const { Cell::new(false) };
}

/// The result of `policy`, or `None` if it panicked.
pub(super) fn catch_panic<T>(policy: impl FnOnce() -> T) -> Option<T> {
    static WRAP_HOOK: Once = Once::new();
    WRAP_HOOK.call_once(|| {
        let stop_the_anchor = take_hook();
        set_hook(Box::new(move |panic| match IN_POLICY.get() && !is_damage(panic.payload()) {
            true => tracing::error!("placement has a bug; please report this: {panic}"),
            false => stop_the_anchor(panic),
        }));
    });
    IN_POLICY.set(true);
    let result = catch_unwind(AssertUnwindSafe(policy));
    IN_POLICY.set(false);
    match result {
        Err(payload) if is_damage(&*payload) => resume_unwind(payload),
        result => result.ok(),
    }
}

/// Gives each orphan to the available anchor with the fewest streams, and refuses new streams.
pub(super) fn decisions(state: &State) -> Vec<Decision> {
    let available = state.anchors().members().filter(|member| member.is_available());
    let mut streams: BTreeMap<_, _> = available.map(|it| (it.id, it.streams)).collect();
    let orphans = state.streams().running().iter().filter(|(_, stream)| stream.orphaned);
    let migrations = orphans.filter_map(|(&id, stream)| {
        let (&owner, count) = streams.iter_mut().min_by_key(|(_, count)| **count)?;
        *count += 1;
        let (placement, prefill_tokens) =
            (Placement { owner, standby: None }, stream.text_tokens());
        let to = Destination { placement, prefill_tokens, cached_at: None, trial: None };
        Some(Decision::Migrate { stream: id, epoch: stream.epoch, to })
    });
    let refusals = state
        .streams()
        .pending()
        .map(|it| Decision::Refuse { submission: it.submission, refusal: REFUSAL });
    migrations.chain(refusals).collect()
}
