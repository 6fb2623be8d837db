//! The state and the planner together, as short scenarios on three anchors.

mod admission;
mod appends;
mod cells;
mod changes;
mod checksums;
mod choices;
mod crashing_streams;
mod daily_totals;
mod decisions;
mod documents;
mod drafts;
mod draining;
mod echoed_prompts;
mod expiry;
mod failover;
mod failure_detection;
mod fairness;
mod histories;
mod integrity;
#[cfg(target_os = "linux")]
mod memory;
mod model_check;
mod operator;
mod preemption;
mod private_chats;
mod recorded_log;
mod recorded_settings;
mod records;
mod revocation;
mod routing;
mod sealing;
mod sharing;
mod sites;
mod slow_anchors;
mod storage;
mod summaries;
mod terminal_list;
mod tombstones;
mod vocabularies;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use model::{Chat, Finish, Message, Request, Role, Token};
use protocol::serving::{
    Delivery, DraftCounts, End, OpenStream, Opened, Refusal, SealKey, StreamAction,
};
use protocol::{
    AccountId, AnchorId, Append, CallerId, Epoch, LoadReport, MeanPass, PeerSupply, Position,
    Privacy, SpeedUp, StreamId,
};

use crate::command::{AnchorChange, Command, Heartbeat, Intent, Join, Load, Outcome};
use crate::placement::expiry::SHORTEST_TIME_OUT;
use crate::placement::failure_detector::LEASE;
use crate::placement::{Planner, Round, Usage};
use crate::state::{Alarm, Event, Running, State, Stream};
use crate::{Committed, Policy, Settings, StreamRequest};

const CACHE_TOKENS: u64 = 400_000;
const RETENTION: Duration = Duration::from_secs(60);
const TICK: Duration = Duration::from_millis(50);
const SECOND: Duration = Duration::from_secs(1);
/// Together with [`MAX_TOKENS`], this makes a request about as large as the benchmark's average.
const PROMPT_TOKENS: usize = 320;
const MAX_TOKENS: u32 = 380;
/// About what an anchor measures at the reference cost.
const MEASURED: LoadReport = LoadReport {
    prefill_backlog_tokens: 0,
    prefill_tokens_per_s: 10_000.0,
    prefill_burst_tokens: 0.0,
    token_s: 63e-6,
    pass_cost: 350.0,
    context_token_cost: 0.002,
    import_tokens_per_s: 200_000.0,
    speed_up: SpeedUp { without_drafts: 0.0, taken: 0.0 },
    recent_pass: MeanPass { seconds: 0.0, tokens: 0.0, context_tokens: 0.0 },
};

struct Cluster {
    state: State,
    events: Vec<Event>,
    /// Every command so far, if they are being kept.
    log: Option<Vec<Command>>,
    /// The leader's settings.
    settings: Settings,
    planner: Planner,
    term: u64,
    crashed: BTreeSet<AnchorId>,
    is_voter_away: bool,
    /// What the leader adds to its timeouts.
    allowance: Duration,
    /// The anchors that the leader sees store another entry in each round.
    storing: BTreeMap<AnchorId, u64>,
    /// The load that every anchor reports. It includes none of the streams that the test opens.
    report: LoadReport,
    /// For some anchors, a different load report, and the peers that they have.
    drafting: BTreeMap<AnchorId, (LoadReport, PeerSupply)>,
}

impl Cluster {
    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(adjust: impl FnOnce(&mut Self)) -> Self {
        let usual = Settings::new(AnchorId(0), Default::default(), CACHE_TOKENS);
        let settings = Settings { retention: RETENTION, ..usual };
        let (state, events, log, crashed, storing, report, drafting) = Default::default();
        let planner = Planner::new(&settings);
        let mut cluster = Self {
            state,
            events,
            log,
            settings,
            planner,
            term: 1,
            crashed,
            is_voter_away: false,
            allowance: Duration::ZERO,
            storing,
            report,
            drafting,
        };
        adjust(&mut cluster);
        cluster.state = State::default().counted_in_blocks(cluster.settings.block_tokens);
        cluster.planner = Planner::new(&cluster.settings);
        (0..3).for_each(|anchor| cluster.join(anchor));
        cluster.run(TICK, &[0, 1, 2]);
        cluster
    }

    /// A cluster whose anchors have measured their speeds.
    fn measured() -> Self {
        Self::with(|cluster| cluster.report = MEASURED)
    }

    fn apply(&mut self, command: Command) -> Outcome {
        if let Some(log) = &mut self.log {
            log.push(command.clone());
        }
        self.state.apply(command, &mut self.events)
    }

    fn join(&mut self, anchor: u32) {
        self.apply(Command::Join(join(anchor)));
    }

    fn heartbeat(&self, anchor: u32) -> Heartbeat {
        let anchor = AnchorId(anchor);
        let session = self.state.anchors().session(anchor).unwrap_or_default();
        let usual = (self.report, PeerSupply::default());
        let (report, peers) = self.drafting.get(&anchor).copied().unwrap_or(usual);
        Heartbeat {
            anchor,
            session,
            load: Load { report, revision: 0 },
            peers,
            ..Heartbeat::default()
        }
    }

    fn send(&mut self, anchor: u32, fill: impl FnOnce(&mut Heartbeat)) -> Outcome {
        let mut heartbeat = self.heartbeat(anchor);
        fill(&mut heartbeat);
        self.apply(Command::Heartbeat(heartbeat))
    }

    /// The leader's next round, not yet applied.
    fn plan(&mut self, elapsed: Duration) -> Command {
        self.plan_ahead(elapsed, &[])
    }

    /// The same, if these requests have been logged and not yet applied.
    fn plan_ahead(&mut self, elapsed: Duration, logged: &[StreamRequest]) -> Command {
        self.storing.values_mut().for_each(|entries| *entries += 1);
        let (crashed, stored_entries) = (&self.crashed, &self.storing);
        let round = Round {
            allowance: self.allowance,
            term: self.term,
            elapsed,
            crashed,
            stored_entries,
            can_all_restart: !self.is_voter_away,
            logged,
        };
        Command::Decide(self.planner.plan(&self.state, round))
    }

    fn decide(&mut self, elapsed: Duration) {
        let round = self.plan(elapsed);
        self.apply(round);
    }

    /// Lets time pass, with only these anchors sending heartbeats. The first leads.
    fn run(&mut self, time: Duration, anchors: &[u32]) {
        if self.settings.id != AnchorId(anchors[0]) {
            (self.settings.id, self.term) = (AnchorId(anchors[0]), self.term + 1);
            self.planner = Planner::new(&self.settings);
        }
        for _ in 0..time.as_millis() / TICK.as_millis() {
            anchors.iter().for_each(|&anchor| drop(self.send(anchor, |_| {})));
            let alive = self.alive();
            self.decide(TICK);
            if self.alive() != alive {
                self.decide(Duration::ZERO);
            }
        }
    }

    /// Crashes an anchor other than the leader, and has its streams placed.
    fn crash(&mut self, anchor: u32) {
        self.crashed.insert(AnchorId(anchor));
        (0..2).for_each(|_| self.decide(Duration::ZERO));
        self.crashed.clear();
    }

    /// Submits a request, has the leader decide it, and returns all its choices.
    fn submit_choices(&mut self, request: StreamRequest) -> Result<Vec<Opened>, Refusal> {
        let lookup = request.lookup();
        if let Outcome::Found(answer) = self.apply(submit(request)) {
            return answer;
        }
        self.decide(Duration::ZERO);
        match self.state.streams().get(lookup.stream) {
            Some(Stream::Refused(refusal)) => Err(refusal.clone()),
            _ => self.state.find(lookup)?.ok_or(Refusal::Erased),
        }
    }

    fn submit(&mut self, request: StreamRequest) -> Result<Opened, Refusal> {
        self.submit_choices(request).map(|mut choices| choices.remove(0))
    }

    fn open(&mut self, opening: &OpenStream) -> Result<Opened, Refusal> {
        self.submit(request(opening))
    }

    /// Opens streams for one caller, and counts those that were admitted.
    fn open_many(&mut self, caller: u64, streams: Range<u128>) -> usize {
        let opening = |stream| opening_by(CallerId(caller), stream);
        self.submit_all(streams.map(|stream| request(&opening(stream))))
    }

    /// Submits the requests, decides them all in one round, and counts those that were admitted.
    fn submit_all(&mut self, requests: impl Iterator<Item = StreamRequest>) -> usize {
        let before = self.state.streams().running().len();
        requests.for_each(|request| drop(self.apply(submit(request))));
        self.decide(Duration::ZERO);
        self.state.streams().running().len() - before
    }

    fn act(&mut self, stream: u128, action: StreamAction) -> Result<Opened, Refusal> {
        match self.apply(Command::Act(StreamId(stream), action, AccountId::default(), None)) {
            Outcome::Answer(answer) => answer,
            other => panic!("{other:?}"),
        }
    }

    fn change(&mut self, anchor: u32, change: AnchorChange) -> Outcome {
        self.apply(Command::ChangeAnchor(AnchorId(anchor), change))
    }

    /// Sends an append from its stream's owner.
    fn append(&mut self, append: Append) {
        let owner =
            self.state.streams().running().get(&append.stream).map_or(0, |it| it.placement.owner.0);
        self.send(owner, |heartbeat| heartbeat.appends = vec![append]);
    }

    /// Has every owner commit a token of each of its streams, and perhaps mirror them.
    fn advance(&mut self, mirror: bool) {
        for anchor in self.alive() {
            let mut heartbeat = self.heartbeat(anchor);
            for (id, stream) in self.state.streams_of(AnchorId(anchor)).filter(|it| !it.1.orphaned)
            {
                let next = stream.reply.len() as u32;
                heartbeat.appends.push(append(id.0, stream.epoch.0, next..next + 1));
                heartbeat
                    .mirrored
                    .extend(stream.placement.standby.filter(|_| mirror).map(|it| (id, it)));
            }
            self.apply(Command::Heartbeat(heartbeat));
        }
    }

    fn finish(&mut self, stream: u128) {
        let (epoch, next) = (self.running(stream).epoch.0, self.running(stream).reply.len() as u32);
        self.append(ending(Finish::Stop, append(stream, epoch, next..next + 1)));
    }

    fn running(&self, stream: u128) -> &Running {
        &self.state.streams().running()[&StreamId(stream)]
    }

    fn owner(&self, stream: u128) -> u32 {
        self.running(stream).placement.owner.0
    }

    /// How many tokens are committed, and the end.
    fn progress(&self, stream: u128) -> Option<(usize, Option<End>)> {
        let progress = self.state.streams().get(StreamId(stream))?.progress();
        progress.map(|(committed, end)| (committed.index(), end))
    }

    /// All that a gateway would be sent of a stream.
    fn read(&self, stream: u128, key: Option<SealKey>) -> Option<Delivery> {
        let committed =
            Committed::read(&self.state, StreamId(stream), key, Position(0), usize::MAX);
        committed.as_ref().map(Committed::to_delivery)
    }

    fn loads(&self) -> Vec<u32> {
        self.state.anchors().members().map(|member| member.streams).collect()
    }

    fn usage(&mut self) -> Usage {
        self.planner.usage(&self.state)
    }

    fn alive(&self) -> Vec<u32> {
        let living = self.state.anchors().members().filter(|member| member.alive);
        living.map(|member| member.id.0).collect()
    }

    fn alarms(&self) -> Vec<Alarm> {
        let alarm = |event: &Event| match *event {
            Event::Alarm(_, _, alarm) => Some(alarm),
            _ => None,
        };
        self.events.iter().filter_map(alarm).collect()
    }
}

fn join(anchor: u32) -> Join {
    let table = Some(Default::default());
    Join { anchor: AnchorId(anchor), cache_tokens: CACHE_TOKENS, table, ..Join::default() }
}

fn submit(request: StreamRequest) -> Command {
    Command::Submit(request)
}

/// A request whose prompt shares no prefix with any other stream's.
fn request(opening: &OpenStream) -> StreamRequest {
    request_with(opening, vec![Token(opening.stream.0 as u32); PROMPT_TOKENS])
}

fn request_with(opening: &OpenStream, prompt: Vec<Token>) -> StreamRequest {
    static TEMPLATE: std::sync::LazyLock<Request> = std::sync::LazyLock::new(|| {
        let tokenizer = stand_in::Weights::built_in().tokenizer();
        self::opening(0).chat.prepare(&*tokenizer, 1024, 0).unwrap()
    });
    let seed = crate::fallback_seed(opening.stream);
    let max_tokens = opening.chat.max_tokens.unwrap_or(MAX_TOKENS);
    StreamRequest::new(opening, Request { prompt, max_tokens, ..TEMPLATE.with_seed(seed) }, 0)
}

fn opening(stream: u128) -> OpenStream {
    let chat = Chat {
        temperature: 0.7,
        ..Chat::new(vec![Message::new(Role::User, format!("question {stream}"))])
    };
    OpenStream::new(StreamId(stream), CallerId(0), chat)
}

fn opening_by(caller: CallerId, stream: u128) -> OpenStream {
    OpenStream::new(StreamId(stream), caller, opening(stream).chat)
}

/// The next turn of the chat that `first` began.
fn next_turn(first: u128, stream: u128) -> OpenStream {
    let mut next = OpenStream { stream: StreamId(stream), ..opening(first) };
    let message = |role| Message::new(role, "more");
    next.chat.messages.extend([message(Role::Assistant), message(Role::User)]);
    next
}

/// An append for `positions`. In these tests, the token at position n is always n.
fn append(stream: u128, epoch: u32, positions: Range<u32>) -> Append {
    let (stream, epoch, from) = (StreamId(stream), Epoch(epoch), Position(positions.start));
    Append {
        stream,
        epoch,
        from,
        tokens: positions.map(Token).collect(),
        logprobs: Vec::new(),
        drafted_by: Vec::new(),
        finish: None,
        cached_tokens: 0,
    }
}

fn ending(finish: Finish, append: Append) -> Append {
    Append { finish: Some((finish, DraftCounts::default())), ..append }
}

fn finished(finish: Finish) -> Option<End> {
    Some(End::Finished(finish, DraftCounts::default()))
}
