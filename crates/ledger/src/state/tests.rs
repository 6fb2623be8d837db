//! The machine's behaviour, as short scenarios on three anchors.

mod admission;
mod appends;
mod histories;
mod liveness;
mod memory;
mod reseating;

use std::ops::Range;

use model::{Chat, Finish, Message, Request, Role, Sampling};
use protocol::serving::{DraftCounts, Opening};
use protocol::{CallerId, Position, Privacy};

use super::*;

const CACHE_TOKENS: u64 = 400_000;
const RETENTION: Duration = Duration::from_secs(60);
const GRACE: Duration = Duration::from_secs(30);
const TICK: Duration = Duration::from_millis(50);
/// With [`MAX_TOKENS`], about the benchmark's mean.
const PROMPT_TOKENS: usize = 320;
const MAX_TOKENS: u32 = 380;

struct Cluster {
    state: State,
    events: Vec<Event>,
    term: u64,
}

impl Cluster {
    fn new() -> Self {
        let mut cluster = Self { state: State::default(), events: Vec::new(), term: 1 };
        (0..3).for_each(|anchor| cluster.join(anchor));
        cluster
    }

    fn apply(&mut self, command: Command) -> Outcome {
        self.state.apply(command, &mut self.events)
    }

    fn join(&mut self, anchor: u32) {
        self.apply(join(anchor));
    }

    fn beat(&self, anchor: u32) -> Beat {
        let anchor = AnchorId(anchor);
        Beat {
            anchor,
            tenure: self.state.seats.tenure(anchor).unwrap_or_default(),
            ..Beat::default()
        }
    }

    fn tick(&mut self, leader: u32, elapsed: Duration) {
        let tick = Some(Tick { term: self.term, elapsed, retention: RETENTION, grace: GRACE });
        self.apply(Command::Beat(Beat { tick, ..self.beat(leader) }));
    }

    /// Lets time pass, with only these anchors beating. The first leads.
    fn run(&mut self, time: Duration, anchors: &[u32]) {
        for _ in 0..time.as_millis() / TICK.as_millis() {
            for &anchor in &anchors[1..] {
                self.apply(Command::Beat(self.beat(anchor)));
            }
            self.tick(anchors[0], TICK);
        }
    }

    fn open(&mut self, opening: &Opening) -> Result<Opened, Refusal> {
        match self.apply(open(opening)) {
            Outcome::Answer(answer) => answer,
            other => panic!("{other:?}"),
        }
    }

    fn errand(&mut self, stream: u128, errand: Errand) -> Result<Opened, Refusal> {
        self.state.errand(StreamId(stream), errand)
    }

    /// Opens streams for one caller, and counts those that were admitted.
    fn open_many(&mut self, caller: u64, streams: Range<u128>) -> usize {
        let opening = |stream| Opening { caller: CallerId(caller), ..opening(stream) };
        streams.filter(|&stream| self.open(&opening(stream)).is_ok()).count()
    }

    fn append(&mut self, append: Append) {
        self.apply(Command::Beat(Beat { appends: vec![append], ..self.beat(0) }));
    }

    fn finish(&mut self, stream: u128) {
        let epoch = self.running(stream).epoch.0;
        self.append(ending(Finish::Stop, append(stream, epoch, 0..1)));
    }

    fn running(&self, stream: u128) -> &Running {
        &self.state.running[&StreamId(stream)]
    }

    /// How many tokens are committed, and the end.
    fn progress(&self, stream: u128) -> Option<(usize, Option<End>)> {
        self.state.reply(StreamId(stream)).map(|(reply, end)| (reply.len(), end))
    }

    fn loads(&self) -> Vec<u32> {
        self.state.seats.members().map(|member| member.streams).collect()
    }

    fn alive(&self) -> Vec<u32> {
        let living = self.state.seats.members().filter(|member| member.alive);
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

fn join(anchor: u32) -> Command {
    let (anchor, peer_address) = (AnchorId(anchor), String::new());
    Command::Join(Join { anchor, peer_address, cache_tokens: CACHE_TOKENS })
}

fn open(opening: &Opening) -> Command {
    let request = Request {
        prompt: vec![Token(1); PROMPT_TOKENS],
        seed: crate::fallback_seed(opening.stream),
        sampling: Sampling { key: 0, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None },
        max_tokens: opening.chat.max_tokens.unwrap_or(MAX_TOKENS),
        stop: Vec::new(),
    };
    let application = Application::new(opening, request);
    Command::Open(Open { application, created: 0 })
}

fn opening(stream: u128) -> Opening {
    let chat = Chat {
        temperature: 0.7,
        ..Chat::new(vec![Message { role: Role::User, content: format!("question {stream}") }])
    };
    Opening {
        stream: StreamId(stream),
        caller: CallerId(0),
        at_once: None,
        chat,
        privacy: Privacy::Open,
        resuming: false,
        background: false,
        label: Vec::new(),
    }
}

/// The next turn of the chat that `first` began.
fn next_turn(first: u128, stream: u128) -> Opening {
    let mut next = Opening { stream: StreamId(stream), ..opening(first) };
    let message = |role| Message { role, content: "more".into() };
    next.chat.messages.extend([message(Role::Assistant), message(Role::User)]);
    next
}

/// The true token at each position is that position.
fn append(stream: u128, epoch: u32, positions: Range<u32>) -> Append {
    let (stream, epoch, from) = (StreamId(stream), Epoch(epoch), Position(positions.start));
    Append { stream, epoch, from, tokens: positions.map(Token).collect(), finish: None }
}

fn ending(finish: Finish, append: Append) -> Append {
    Append { finish: Some((finish, DraftCounts::default())), ..append }
}

fn finished(finish: Finish) -> Option<End> {
    Some(End::Finished(finish, DraftCounts::default()))
}
