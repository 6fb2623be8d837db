//! How much KV cache and prefill work each anchor and each account has. Each round of planning
//! starts from a copy of the state's totals, and adds its own decisions to that copy.

use std::collections::BTreeMap;

use protocol::{AccountId, AnchorId, LoadReport, PeerSupply, Privacy};

use super::prefix_index::PrefixIndex;
use super::sites::largest_site;
use super::slowness;
use crate::StreamRequest;
use crate::decision::Destination;
use crate::state::{Anchor, Owned, Running, State, Sum};

/// The speeds that are assumed until an anchor has measured its own: those of an 8B model on a
/// modest GPU. No time is assumed for a token, so that nothing is refused as too slow on a guess.
const UNMEASURED: Speeds = Speeds {
    prefill_per_s: 10_000.0,
    import_per_s: 200_000.0,
    token_s: 0.0,
    pass_cost: 350.0,
    bend: 0.0,
    context_cost: 0.002,
};

#[derive(Clone)]
pub(super) struct Loads {
    pub anchors: BTreeMap<AnchorId, AnchorLoad>,
    pub accounts: BTreeMap<AccountId, Sum>,
    /// The most tokens of KV cache that all running streams together may reserve.
    pub capacity: u64,
    /// The KV cache that streams would save by sharing prefixes under any placement on the
    /// [survivors](Self::survivors) of a failure.
    pub always_shared: u64,
    /// What the requests that are waiting for room will reserve, for each group of accounts.
    pub queued: BTreeMap<AccountId, u64>,
    /// The median of the speeds that the anchors have reported.
    pub speeds: Speeds,
    pub block_tokens: u64,
    /// The strictest privacy level that some peer of the cluster is cleared to read.
    clearance: Privacy,
    /// The largest reservation of any running stream.
    largest: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Speeds {
    pub prefill_per_s: f64,
    pub import_per_s: f64,
    /// As in [`LoadReport::token_s`].
    pub token_s: f64,
    /// As in [`LoadReport::pass_cost`].
    pub pass_cost: f64,
    /// See [`slowness::bend`].
    pub bend: f64,
    /// As in [`LoadReport::context_token_cost`].
    pub context_cost: f64,
}

/// One anchor's load, in tokens. A stream that has lost its owner counts towards its account, but
/// towards no anchor.
#[derive(Clone, Default)]
pub(super) struct AnchorLoad {
    pub available: bool,
    pub cache_tokens: u64,
    pub report: LoadReport,
    /// How many times as long as the fastest anchor's its passes take.
    pub slowness: f64,
    pub peers: PeerSupply,
    pub holding: Holding,
    /// The KV cache that its streams save by sharing prefixes.
    pub shared: u64,
    /// Prefill that the anchor has been given since its last load report.
    pub unreported: u64,
    /// The prefill of streams that have migrated to it and are waiting to go on.
    pub resuming: u64,
    /// The prompt tokens that it has lately been given, with older ones counting less.
    pub fresh: f64,
    pub demands: BTreeMap<AccountId, Demand>,
    /// How many streams each account has decoding there.
    pub decoding: BTreeMap<AccountId, u64>,
    /// The total length of its streams, for each of their standbys.
    pub copies: BTreeMap<AnchorId, u64>,
    /// The total length of its streams that are not mirrored yet.
    pub unmirrored: u64,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Holding {
    pub streams: u32,
    pub context: u64,
    /// The KV cache that the streams reserve, counted as if they shared no prefix.
    pub reserved: u64,
    /// How many of the streams are private, and how much of `context` is theirs.
    pub private_streams: u32,
    pub private_context: u64,
}

/// One account's prefill on one anchor.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    /// The prompt tokens of the account's streams that have no token yet.
    pub waiting: u64,
    /// The same without the operator's system prompt, which is prefilled once for all patrons.
    pub own_waiting: u64,
    /// The account's own prompt tokens that arrived within
    /// [`ARRIVAL_WINDOW`](super::arrivals::ARRIVAL_WINDOW).
    pub arrived: u64,
}

impl Loads {
    pub(super) fn of(state: &State, prefixes: &PrefixIndex, block_tokens: u64) -> Self {
        let totals = state.streams().totals();
        assert_eq!(totals.block_tokens, block_tokens, "reservations are counted in one way");
        let alive = state.anchors().iter().filter(|anchor| anchor.member.alive);
        let clearance = alive.map(|anchor| anchor.peers.clearance).max().unwrap_or_default();
        let load = |anchor: &Anchor| {
            let shared = prefixes.shared_tokens(anchor.member.id);
            (anchor.member.id, AnchorLoad { shared, ..AnchorLoad::of(anchor, state, clearance) })
        };
        let mut anchors: BTreeMap<_, _> = state.anchors().iter().map(load).collect();
        for (id, tokens) in prefixes.arrivals.fresh() {
            anchors.entry(id).and_modify(|anchor| anchor.fresh = tokens);
        }
        for (id, account, tokens) in prefixes.arrivals.by_account() {
            anchors
                .entry(id)
                .and_modify(|it| it.demands.entry(account).or_default().arrived = tokens);
        }
        let mut loads = Self {
            anchors,
            accounts: totals.accounts.clone(),
            capacity: capacity(state),
            always_shared: 0,
            queued: BTreeMap::new(),
            speeds: Speeds::of(state),
            block_tokens,
            clearance,
            largest: totals.largest_reservation(),
        };
        loads.always_shared = prefixes.always_shared(loads.survivors());
        loads.leave_out_stranded(state);
        loads.compare_speeds();
        loads
    }

    /// The reservation of a stream that fits on no anchor would keep out every new stream.
    fn leave_out_stranded(&mut self, state: &State) {
        let stranded = Vec::from_iter(state.streams().orphans().filter(|it| state.is_stranded(it)));
        for stream in &stranded {
            let Holding { context, reserved, .. } = self.holding(stream);
            let sum = self.accounts.entry(stream.request.account).or_default();
            (sum.context, sum.reserved) = (sum.context - context, sum.reserved - reserved);
        }
        if !stranded.is_empty() {
            let others =
                state.streams().running().values().filter(|stream| !state.is_stranded(stream));
            self.largest = others.map(|stream| self.holding(stream).reserved).max().unwrap_or(0);
        }
    }

    pub(super) fn anchor(&mut self, id: AnchorId) -> &mut AnchorLoad {
        self.anchors.get_mut(&id).expect("streams are placed only on listed anchors")
    }

    pub(super) fn available(&self) -> impl Iterator<Item = (AnchorId, &AnchorLoad)> + Clone {
        self.anchors.iter().filter(|(_, anchor)| anchor.available).map(|(&id, anchor)| (id, anchor))
    }

    pub(super) fn holding(&self, stream: &Running) -> Holding {
        self.one_stream(&stream.request, stream.text_tokens(), stream.expected_privacy())
    }

    /// What a request would hold as it starts.
    pub(super) fn new_holding(&self, request: &StreamRequest, state: &State) -> Holding {
        self.one_stream(request, request.prompt_tokens(), state.expected_privacy_of(request))
    }

    fn one_stream(&self, request: &StreamRequest, context: u64, privacy: Privacy) -> Holding {
        let reserved = request.reservation(self.block_tokens);
        Holding::of(Sum { streams: 1, context, reserved }, privacy > self.clearance)
    }

    /// What all running streams reserve. It does not depend on where they run.
    pub(super) fn reserved(&self) -> u64 {
        let unshared: u64 = self.accounts.values().map(|holding| holding.reserved).sum();
        unshared.saturating_sub(discount(self.always_shared))
    }

    /// How many anchors must be able to hold all streams.
    pub(super) fn survivors(&self) -> usize {
        self.anchors.len() - unrelated_failures(self.anchors.len())
    }

    /// What an API key's streams reserve or, for a patron's account, what all patrons' do.
    pub(super) fn reserved_by_group(&self, account: AccountId) -> u64 {
        let group = self.accounts.iter().filter(|(other, _)| other.group() == account.group());
        group.map(|(_, holding)| holding.reserved).sum()
    }

    /// The room that may be lost to fragmentation in a failover, with a new stream of `reservation`.
    /// A stream cannot be split, so every survivor but one may be left with just too little for it.
    pub(super) fn fragmentation(&self, reservation: u64) -> u64 {
        self.fragmentation_alone(self.largest.max(reservation))
    }

    /// The same, if no stream were larger than `reservation`.
    pub(super) fn fragmentation_alone(&self, reservation: u64) -> u64 {
        let survivors = self.available().count().min(self.survivors()) as u64;
        survivors.saturating_sub(1) * (reservation - self.block_tokens.max(1))
    }

    /// Counts a newly admitted stream. `shared` is the KV cache that its owner's streams now save
    /// by sharing prefixes.
    pub(super) fn admit(
        &mut self,
        request: &StreamRequest,
        holding: Holding,
        to: &Destination,
        shared: u64,
    ) {
        self.largest = self.largest.max(holding.reserved);
        let sum = self.accounts.entry(request.account).or_default();
        sum.streams += 1;
        sum.context += holding.context;
        sum.reserved += holding.reserved;
        let owner = self.anchor(to.placement.owner);
        owner.receive(request, holding, to);
        owner.demands.entry(request.account).or_default().arrived +=
            request.callers_part(to.prefill_tokens, holding.context);
        owner.fresh += to.prefill_tokens as f64;
        owner.shared = shared;
    }

    /// Takes a stream off its owner.
    pub(super) fn release(&mut self, stream: &Running) {
        let holding = self.holding(stream);
        self.anchor(stream.placement.owner).release(stream, holding);
    }

    /// `shared` is how much of its prompt the new owner's other streams use.
    pub(super) fn migrate(&mut self, stream: &Running, to: &Destination, shared: u64) {
        let holding = self.holding(stream);
        if !stream.orphaned {
            self.release(stream);
        }
        let owner = self.anchor(to.placement.owner);
        owner.receive(&stream.request, holding, to);
        owner.resuming += to.prefill_tokens;
        owner.shared += shared;
    }
}

impl AnchorLoad {
    fn of(anchor: &Anchor, state: &State, clearance: Privacy) -> Self {
        let nothing = Owned::default();
        let owned = state.streams().totals().owners.get(&anchor.member.id).unwrap_or(&nothing);
        let holdings =
            owned.by_privacy.iter().map(|(&level, &sum)| Holding::of(sum, level > clearance));
        let mut load = Self {
            available: anchor.member.is_available(),
            cache_tokens: anchor.cache_tokens,
            report: anchor.load.report,
            peers: anchor.peers,
            holding: holdings.fold(Holding::default(), Holding::with),
            decoding: owned.decoding.clone(),
            copies: owned.copies.iter().filter_map(|(&to, &tokens)| Some((to?, tokens))).collect(),
            unmirrored: owned.unmirrored,
            ..Self::default()
        };
        for stream in owned.waiting.iter().map(|id| &state.streams().running()[id]) {
            let tokens = stream.wait.map_or(stream.unechoed_tokens(), |wait| wait.prefill_tokens);
            load.resuming += resuming_tokens(stream);
            load.add_waiting(&stream.request, tokens, stream.text_tokens());
            if stream.wait.is_some_and(|wait| wait.revision > anchor.load.revision) {
                load.unreported += stream.request.prefill_work(tokens);
            }
        }
        load
    }

    fn add_waiting(&mut self, request: &StreamRequest, prefill_tokens: u64, text_tokens: u64) {
        let demand = self.demands.entry(request.account).or_default();
        demand.waiting += request.prefill_work(prefill_tokens);
        demand.own_waiting +=
            request.prefill_work(request.callers_part(prefill_tokens, text_tokens));
    }

    fn receive(&mut self, request: &StreamRequest, holding: Holding, to: &Destination) {
        self.holding.add(holding);
        if let Some(standby) = to.placement.standby {
            *self.copies.entry(standby).or_default() += holding.context;
        }
        self.unmirrored += holding.context;
        self.add_waiting(request, to.prefill_tokens, holding.context);
        self.unreported += request.prefill_work(to.prefill_tokens);
    }

    /// Takes out one of its streams, which may have shared its whole prompt.
    pub(super) fn release(&mut self, stream: &Running, holding: Holding) {
        self.holding.remove(holding);
        self.shared = self.shared.saturating_sub(stream.request.prompt_tokens());
        self.resuming = self.resuming.saturating_sub(resuming_tokens(stream));
    }

    pub(super) fn backlog(&self) -> u64 {
        u64::from(self.report.prefill_backlog_tokens) + self.unreported
    }

    /// The tokens of prefill that are lengthening this anchor's passes at present.
    pub(super) fn recent_prefill(&self) -> f64 {
        self.fresh.max(self.backlog() as f64)
    }

    /// The anchor's unreserved KV cache. Negative if its streams have reserved more than it has.
    pub(super) fn free_tokens(&self) -> i128 {
        i128::from(self.cache_tokens) + i128::from(discount(self.shared))
            - i128::from(self.holding.reserved)
    }

    pub(super) fn has_room(&self, tokens: u64) -> bool {
        self.available && self.free_tokens() >= tokens.into()
    }
}

impl Holding {
    pub(super) fn of(sum: Sum, is_private: bool) -> Self {
        let Sum { streams, context, reserved } = sum;
        let (private_streams, private_context) =
            if is_private { (streams, context) } else { (0, 0) };
        let (streams, private_streams) = (streams as u32, private_streams as u32);
        Self { streams, context, reserved, private_streams, private_context }
    }

    /// The part that belongs to private streams. Reservations are left out.
    pub(super) fn private(self) -> Self {
        Self { streams: self.private_streams, context: self.private_context, reserved: 0, ..self }
    }

    pub(super) fn with(mut self, other: Self) -> Self {
        self.add(other);
        self
    }

    pub(super) fn add(&mut self, other: Self) {
        self.streams += other.streams;
        self.context += other.context;
        self.reserved += other.reserved;
        self.private_streams += other.private_streams;
        self.private_context += other.private_context;
    }

    fn remove(&mut self, other: Self) {
        self.streams -= other.streams;
        self.context -= other.context;
        self.reserved -= other.reserved;
        self.private_streams -= other.private_streams;
        self.private_context -= other.private_context;
    }
}

impl Speeds {
    pub(super) fn of(state: &State) -> Self {
        let median = |measure: fn(&LoadReport) -> f32, unmeasured| {
            let reports = state.anchors().iter().map(|anchor| measure(&anchor.load.report));
            let mut known: Vec<f32> = reports.filter(|it| it.is_normal() && *it > 0.0).collect();
            known.sort_by(f32::total_cmp);
            known.get(known.len() / 2).map_or(unmeasured, |&median| f64::from(median))
        };
        Self {
            prefill_per_s: median(|it| it.prefill_tokens_per_s, UNMEASURED.prefill_per_s),
            import_per_s: median(|it| it.import_tokens_per_s, UNMEASURED.import_per_s),
            token_s: median(|it| it.token_s, UNMEASURED.token_s),
            pass_cost: median(|it| it.pass_cost, UNMEASURED.pass_cost),
            bend: slowness::bend(state.anchors().iter().map(|anchor| &anchor.load.report)),
            context_cost: median(|it| it.context_token_cost, UNMEASURED.context_cost),
        }
    }
}

/// How much the reservations are reduced when `shared` tokens are shared between streams: by half
/// of them. Shared tokens take no extra memory, but each stream that attends to them still
/// lengthens every pass. Discounting only half keeps the total context within twice the size of the
/// cache.
pub(super) fn discount(shared: u64) -> u64 {
    shared / 2
}

/// The prefill that a migrated stream still needs before its next token.
pub(super) fn resuming_tokens(stream: &Running) -> u64 {
    stream.wait.filter(|_| stream.epoch.0 > 0).map_or(0, |wait| wait.prefill_tokens)
}

/// The KV cache that would be left if the largest anchors failed, as many as the cluster is meant
/// to survive, or if the largest site did. Anchors that are already dead count among those failures.
fn capacity(state: &State) -> u64 {
    let anchors = || state.anchors().iter().filter(|anchor| !anchor.member.draining);
    let mut caches: Vec<u64> = anchors().map(|anchor| anchor.cache_tokens).collect();
    let sum = |caches: &[u64]| caches.iter().copied().fold(0, u64::saturating_add);
    let without_a_site = sum(&caches) - largest_site(anchors(), |anchor| anchor.cache_tokens);
    caches.sort_unstable();
    caches.truncate(caches.len() - unrelated_failures(caches.len()));
    let working = anchors().filter(|it| it.member.is_available()).map(|it| it.cache_tokens);
    sum(&caches).min(without_a_site).min(working.fold(0, u64::saturating_add))
}

/// How many anchors the cluster is meant to survive losing at once.
pub(super) fn failures_to_survive(state: &State) -> usize {
    let anchors = || state.anchors().iter();
    unrelated_failures(anchors().count()).max(largest_site(anchors(), |_| 1) as usize)
}

/// The same, wherever those anchors are: as many as the voters can lose, or a tenth of a large cluster.
fn unrelated_failures(anchors: usize) -> usize {
    match anchors {
        0 | 1 => 0,
        2..=4 => 1,
        _ => (anchors / 10).max(2),
    }
}
