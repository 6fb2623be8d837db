//! When a running stream changes its owner, and to whom.
//!
//! The cost of a migration is the time for which the new owner works before the stream's next
//! token: it imports the KV blocks that it has copies of, and prefills the rest. Orphans, whose
//! owners are gone, move at once. Any other move waits until its destination has no more than
//! [`LONGEST_PAUSE_S`] of such work.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::{AnchorId, StreamId};

use super::Plan;
use super::crashing_streams::distrust;
use super::loads::{discount, resuming_tokens};
use super::sites::{are_apart, is_on_failing_site};
use crate::Placement;
use crate::decision::Decision;
use crate::state::{Running, State};

/// The most work, in seconds, that migrations which are not urgent may give one anchor at a time.
const LONGEST_PAUSE_S: f64 = 0.025;
/// Two anchors' prefill backlogs may differ by this many seconds before streams are moved to even
/// them out. The margin is needed because the ledger hears of a prefill only when it ends.
const UNEVEN_BACKLOG_S: f64 = 1.0;
/// How long a draining anchor's streams wait to be mirrored, before they move without a copy.
const MIRRORING_TIME: Duration = Duration::from_millis(2500);

/// For each anchor that is draining or stopping, when the planner first noticed that.
#[derive(Default)]
pub(super) struct Drains(BTreeMap<AnchorId, Duration>);

impl Drains {
    /// The draining anchors whose streams have waited long enough to be mirrored, and should now
    /// move without a copy.
    pub(super) fn overdue(&mut self, state: &State) -> BTreeSet<AnchorId> {
        let draining = state.anchors().members().filter(|it| it.alive && !it.is_available());
        let since = |id| self.0.get(&id).copied().unwrap_or(state.now());
        self.0 = draining.map(|member| (member.id, since(member.id))).collect();
        let overdue = self.0.iter().filter(|&(_, &since)| since + MIRRORING_TIME <= state.now());
        overdue.map(|(&id, _)| id).collect()
    }
}

/// Streams that are to move just after their next tokens are committed. A move wastes the pass that
/// the old owner is running, and at that moment the pass has only just begun, so least is wasted.
#[derive(Default)]
pub(super) struct Departures {
    /// The length of each such stream's reply, in the last round and in this one.
    earlier: BTreeMap<StreamId, usize>,
    waiting: BTreeMap<StreamId, usize>,
}

impl Departures {
    pub(super) fn begin_round(&mut self) {
        self.earlier = std::mem::take(&mut self.waiting);
    }

    /// Whether the stream should move in this round. A stream that is not decoding can move at
    /// once, since no pass would be wasted.
    fn is_due(&mut self, stream: &Running) -> bool {
        let (id, length) = (stream.request.stream, stream.reply.len());
        if length == 0 || stream.wait.is_some() {
            return true;
        }
        self.waiting.insert(id, length);
        self.earlier.get(&id).is_some_and(|&earlier| earlier < length)
    }

    pub(super) fn any_due(&self, state: &State) -> bool {
        let has_grown = |(id, &length)| {
            state.streams().running().get(id).is_some_and(|it| it.reply.len() > length)
        };
        self.waiting.iter().any(has_grown)
    }
}

/// Whether a stopping anchor has streams that the leader is going to move.
pub(crate) fn is_handing_over(state: &State, anchor: AnchorId) -> bool {
    state.streams_of(anchor).next().is_some()
        && !state.anchors().is_alone(anchor)
        && !is_closing_down(state)
}

/// Whether only one anchor is left to take streams. The quorum is then about to be lost or has only
/// just returned, so moving streams would gain no time, and would leave that anchor with all of
/// them.
pub(super) fn is_closing_down(state: &State) -> bool {
    state.anchors().members().filter(|member| member.alive && !member.leaving).count() < 2
}

impl Plan<'_> {
    /// Moves the streams of anchors that are being drained or stopped.
    pub(super) fn drain(&mut self, overdue: &BTreeSet<AnchorId>) {
        let state = self.state;
        for anchor in
            state.anchors().iter().filter(|it| it.member.alive && !it.member.is_available())
        {
            if anchor.member.leaving && is_closing_down(state) {
                continue;
            }
            let id = anchor.member.id;
            let awaits_copies =
                anchor.load.report.import_tokens_per_s > 0.0 && !overdue.contains(&id);
            let streams = state.streams_of(id).map(|(_, stream)| stream);
            for stream in streams.filter(|it| !it.orphaned && (it.mirrored || !awaits_copies)) {
                if !self.departures.is_due(stream) && !overdue.contains(&id) {
                    continue;
                }
                if let Some(owner) = self.new_owner(stream).filter(|&it| self.has_time(it, stream))
                {
                    self.migrate(stream, owner);
                }
            }
        }
    }

    /// Moves streams to even out the available anchors: first their backlogs of prefill after a
    /// failover, and then the lengths of their passes.
    pub(super) fn balance(&mut self) {
        let state = self.state;
        let streams_of = |anchor| state.streams_of(anchor).map(|it| it.1).filter(|it| !it.orphaned);
        if let Some((busiest, _)) = self.loads.available().max_by_key(|(_, anchor)| anchor.resuming)
        {
            let mut waiting: Vec<_> =
                streams_of(busiest).filter(|it| resuming_tokens(it) > 0).collect();
            waiting.sort_by_key(|stream| Reverse(stream.text_tokens()));
            // An anchor resumes replies before it prefills prompts, so no reply waits for these.
            let prompts = waiting.iter().filter(|stream| stream.reply.is_empty());
            let mut prompts: u64 = prompts.map(|stream| resuming_tokens(stream)).sum();
            for stream in waiting {
                let behind = if stream.reply.is_empty() { 0 } else { prompts };
                let ahead = self.loads.anchors[&busiest].resuming.saturating_sub(behind) as f64
                    - self.tokens(UNEVEN_BACKLOG_S);
                let is_sooner = |&owner: &AnchorId| {
                    (self.resumes_after(owner, stream) as f64) < ahead
                        && self.is_worth_the_risk(stream, owner)
                };
                if let Some(owner) = self.new_owner(stream).filter(is_sooner) {
                    prompts -= if stream.reply.is_empty() { resuming_tokens(stream) } else { 0 };
                    self.migrate(stream, owner);
                }
            }
        }
        self.move_to_faster_standbys();
    }

    /// Moves mirrored streams to their standbys, where that is clearly faster. Prefill is left out of
    /// the comparison, since it is over too soon to be worth a migration.
    fn move_to_faster_standbys(&mut self) {
        let (state, hosts) = (self.state, self.private_hosts());
        // A further stream never makes an anchor faster, so only the streams of an anchor that is
        // clearly slower than the fastest need be looked at.
        let tpots = self.loads.available().map(|(id, it)| (id, self.tpot(it, it.holding, 0.0)));
        let fastest = tpots.clone().map(|(_, tpot)| tpot).fold(f64::INFINITY, f64::min);
        let slow = tpots.filter(|&(_, tpot)| fastest < (1.0 - self.policy.imbalance) * tpot);
        let streams: BTreeMap<_, _> = slow.flat_map(|(id, _)| state.streams_of(id)).collect();
        for stream in streams.into_values().filter(|it| it.mirrored && it.wait.is_none()) {
            // The owner or the standby may have stopped, or left the cluster, since it was chosen.
            let available = |id| self.loads.anchors.get(&id).filter(|it| it.available);
            let Placement { owner, standby: Some(standby) } = stream.placement else { continue };
            let (Some(from), Some(to)) = (available(owner), available(standby)) else { continue };
            let holding = self.loads.holding(stream);
            let here = self.tpot(from, from.holding, 0.0);
            let there = self.tpot(to, to.holding.with(holding), 0.0);
            if there < (1.0 - self.policy.imbalance) * here
                && (holding.private_streams == 0 || hosts.contains(&standby) || !from.is_fast())
                && to.has_room(holding.reserved)
                && !are_apart(state, owner, standby)
                && self.is_worth_the_risk(stream, standby)
                && self.departures.is_due(stream)
                && self.has_time(standby, stream)
            {
                self.migrate(stream, standby);
            }
        }
    }

    /// Chooses a stream's next owner. The first choice is its standby, if the stream is fully
    /// mirrored there, and the next is an anchor that still has most of an earlier copy. Otherwise
    /// it is the anchor that would resume the stream soonest, with a preference for the standby,
    /// which may have part of a copy. A stream whose owner can still send its KV blocks stays on that
    /// site. An anchor or a site that keeps failing under the stream comes last.
    pub(super) fn new_owner(&self, stream: &Running) -> Option<AnchorId> {
        let able = self.loads.available().filter(|&(id, _)| self.fits_on(stream, id));
        let able = able.filter(|&(id, _)| self.may_try(stream, id));
        let best = able.min_by_key(|&(id, anchor)| {
            let is_standby = stream.placement.standby == Some(id);
            let head_start = if is_standby { stream.text_tokens() } else { 0 };
            let wait = self.resumes_after(id, stream) - head_start.min(self.price(stream, id));
            let lacks_most = 2 * stream.copied_tokens(id) < stream.text_tokens();
            let forgoes_blocks =
                stream.wait.is_none() && are_apart(self.state, stream.placement.owner, id);
            (
                distrust(stream, id),
                is_on_failing_site(self.state, stream, id),
                !(is_standby && stream.mirrored),
                lacks_most,
                forgoes_blocks,
                (wait as f64 * anchor.slowness) as u64,
                anchor.holding.streams,
            )
        });
        best.map(|(id, _)| id)
    }

    pub(super) fn fits_on(&self, stream: &Running, anchor: AnchorId) -> bool {
        let (load, room) = (&self.loads.anchors[&anchor], self.loads.holding(stream).reserved);
        load.has_room(room) || load.has_room(room - discount(self.shared_on(stream, anchor)))
    }

    /// How much of a stream's prompt the streams on another anchor use.
    fn shared_on(&self, stream: &Running, anchor: AnchorId) -> u64 {
        // The index still counts the streams that this round has preempted.
        if self.turns.any_ended() {
            return 0;
        }
        self.prefixes.held_tokens(anchor, &self.prefixes.prompt_of(stream.request.stream))
    }

    fn has_time(&self, owner: AnchorId, stream: &Running) -> bool {
        self.loads.anchors[&owner].resuming == 0
            || self.resumes_after(owner, stream) as f64 <= self.tokens(LONGEST_PAUSE_S)
    }

    fn resumes_after(&self, owner: AnchorId, stream: &Running) -> u64 {
        self.loads.anchors[&owner].resuming + self.price(stream, owner)
    }

    /// The work of taking a stream over, in tokens of prefill.
    fn price(&self, stream: &Running, owner: AnchorId) -> u64 {
        let copied = stream.copied_tokens(owner);
        let import = self.tokens(copied as f64 / self.loads.speeds.import_per_s).ceil() as u64;
        import + stream.text_tokens() - copied
    }

    fn tokens(&self, seconds: f64) -> f64 {
        seconds * self.loads.speeds.prefill_per_s
    }

    pub(super) fn migrate(&mut self, stream: &Running, owner: AnchorId) {
        let mut to = self.destination(owner, self.price(stream, owner));
        to.trial = self.trial(stream);
        let cached_at = match stream.orphaned {
            true => stream.placement.standby.filter(|&standby| standby != owner),
            false => Some(stream.placement.owner),
        };
        to.cached_at = cached_at.filter(|&source| !are_apart(self.state, source, owner));
        self.loads.migrate(stream, &to, self.shared_on(stream, owner));
        self.prefixes.hold(&stream.request, owner);
        let (stream, epoch) = (stream.request.stream, stream.epoch);
        self.decisions.push(Decision::Migrate { stream, epoch, to });
    }
}
