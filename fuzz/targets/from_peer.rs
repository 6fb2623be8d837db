//! Fuzzes an anchor's engine with peers that mix honest drafts with arbitrary messages.
//!
//! Nothing may panic, and every token must be the oracle's. The checks that an anchor's peer server
//! makes on each message are left out, so the engine is tested on more than a real peer could get
//! through to it.

#![no_main]

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use cost::Cost;
use model::{Chat, Clock, Message, Model, Request, Role, Token};
use protocol::drafting::{Draft, DrafterId, Ready, Slot, FromPeer, Job};
use protocol::{OwnedStream, AccountId, CacheScope, Epoch, JobId, Position, Privacy, StreamId};
use speculation::{Credentials, Engine, KvCache, PeerId, PassPlan, Policy, ProbeText, Slots};
use stand_in::{StandInDraft, Target, Weights};

const STREAMS: usize = 3;
const PEERS: usize = 3;

static PROBE_TEXT: LazyLock<ProbeText> = LazyLock::new(|| ProbeText::new(&mut target(), 0));
/// Each stream's request, and its true reply.
static TRUTHS: LazyLock<[(Arc<Request>, Vec<Token>); STREAMS]> =
    LazyLock::new(|| std::array::from_fn(truth));

#[derive(Arbitrary, Debug)]
enum Event {
    /// Ends the running pass and begins the next.
    Pass,
    Wait {
        milliseconds: u16,
    },
    Take {
        stream: u8,
    },
    Release {
        stream: u8,
    },
    Reconnect {
        peer: u8,
    },
    Honest {
        peer: u8,
        steps: u8,
    },
    /// An arbitrary message. If `aimed`, it is given the peer's job and version, which random bytes
    /// would seldom name.
    Bytes {
        peer: u8,
        bytes: Vec<u8>,
        aimed: bool,
    },
    /// An honest draft, with bytes overwritten on the way.
    Damaged {
        peer: u8,
        damage: Vec<(u8, u8)>,
    },
    /// A peer names other drafters, though it goes on using the same model.
    Ready {
        peer: u8,
        drafters: Vec<u8>,
        jobs: u8,
    },
}

struct Peer {
    id: PeerId,
    drafting: Slots,
    job: JobId,
    version: Position,
}

struct Anchor {
    engine: Engine,
    model: Target,
    running: Option<PassPlan>,
    replies: [Vec<Token>; STREAMS],
    peers: BTreeMap<usize, Peer>,
    joined: u64,
    now: Instant,
}

libfuzzer_sys::fuzz_target!(|events: Vec<Event>| {
    let mut anchor = Anchor::with_a_trusted_peer();
    events.into_iter().take(200).for_each(|event| anchor.handle(event));
});

impl Anchor {
    fn with_a_trusted_peer() -> Self {
        let model = target();
        let mut anchor = Self {
            engine: Engine::new(
                Policy::default(),
                model.tokenizer(),
                KvCache::new(model.weights_fingerprint(), model.block_tokens(), 10_000),
                PROBE_TEXT.clone(),
            ),
            model,
            running: None,
            replies: Default::default(),
            peers: BTreeMap::new(),
            joined: 0,
            now: Instant::now(),
        };
        anchor.handle(Event::Reconnect { peer: 0 });
        (0..24).for_each(|_| anchor.handle(Event::Honest { peer: 0, steps: 4 }));
        for event in [Event::Take { stream: 0 }, Event::Pass, Event::Pass] {
            anchor.handle(event);
        }
        anchor
    }

    fn handle(&mut self, event: Event) {
        self.now += Duration::from_millis(1);
        match event {
            Event::Pass => self.pass(),
            Event::Wait { milliseconds } => self.now += Duration::from_millis(milliseconds.into()),
            Event::Take { stream } => self.take(usize::from(stream) % STREAMS),
            Event::Release { stream } => {
                self.engine.release(StreamId(u128::from(stream) % STREAMS as u128), self.now)
            }
            Event::Reconnect { peer } => self.reconnect(usize::from(peer) % PEERS),
            Event::Ready { peer, drafters, jobs } => {
                let drafters = drafters.into_iter().map(|id| DrafterId((id % 8).into())).collect();
                if let Some(peer) = self.peers.get(&(usize::from(peer) % PEERS)) {
                    self.engine.peer_ready(peer.id, Ready { drafters, jobs: jobs % 4 }, self.now);
                }
            }
            Event::Honest { peer, steps } => {
                self.send(peer, |peer, now| peer.draft(steps % 8, now))
            }
            Event::Bytes { peer, bytes, aimed } => self.send(peer, |peer, _| {
                let draft = decode(&bytes)?;
                let version = Position(peer.version.0.wrapping_sub(draft.version.0));
                Some(if aimed { Draft { job: peer.job, version, ..draft } } else { draft })
            }),
            Event::Damaged { peer, damage } => self.send(peer, |peer, now| {
                let mut bytes = protocol::encode(&FromPeer::Draft(peer.draft(4, now)?));
                let length = bytes.len();
                damage.into_iter().for_each(|(at, byte)| bytes[usize::from(at) % length] = byte);
                decode(&bytes)
            }),
        }
        self.engine.tidy(self.now);
        while let Some((id, slot, job)) = self.engine.poll_job() {
            if let Some(peer) = self.peers.values_mut().find(|peer| peer.id == id) {
                peer.hear(slot, job, self.now);
            }
        }
    }

    fn pass(&mut self) {
        if let Some(plan) = self.running.take() {
            let elapsed =
                Cost::named("reference").unwrap().pass(plan.tokens(), plan.context_tokens());
            self.now += elapsed;
            let output = plan.run(&mut self.model, &Clock::stopped());
            for verified in self.engine.advance(output, elapsed, self.now).verified {
                let stream = verified.stream.0 as usize;
                let (reply, truth) = (&mut self.replies[stream], &TRUTHS[stream].1);
                assert_eq!(verified.from, Position::after(reply));
                reply.extend(verified.tokens);
                assert!(truth.starts_with(reply));
                assert_eq!(verified.finish.is_some(), reply == truth);
                if reply == truth {
                    reply.clear();
                }
            }
        }
        self.running = self.engine.plan(self.now);
        self.engine.dispatch(self.now);
    }

    fn take(&mut self, stream: usize) {
        let owned = OwnedStream {
            is_level_pending: false,
            choice: protocol::ChoiceRank::ONLY,
            stream: StreamId(stream as u128),
            epoch: Epoch(0),
            account: AccountId(0),
            cache_scope: CacheScope::default(),
            privacy: Privacy::Open,
            request: TRUTHS[stream].0.clone(),
            reply: self.replies[stream].clone(),
            pause: Duration::ZERO,
            lost_a_pass: false,
            ticket_key: Default::default(),
        };
        self.engine.take(owned, self.now);
    }

    fn reconnect(&mut self, place: usize) {
        self.joined += 1;
        let id = PeerId(self.joined);
        let drafting = Slots::new(Box::new(StandInDraft::new(Weights::built_in(), 0.9)));
        let ready = drafting.ready();
        let peer = Peer { id, drafting, job: JobId(0), version: Position(0) };
        if let Some(old) = self.peers.insert(place, peer) {
            self.engine.peer_left(old.id);
        }
        self.engine.peer_joined(id, Credentials::default(), ready, None, self.now);
    }

    fn send(&mut self, place: u8, write: impl FnOnce(&mut Peer, Instant) -> Option<Draft>) {
        if let Some(peer) = self.peers.get_mut(&(usize::from(place) % PEERS))
            && let Some(draft) = write(peer, self.now)
        {
            self.engine.peer_drafted(peer.id, &draft, self.now);
        }
    }
}

impl Peer {
    fn hear(&mut self, slot: Slot, job: Job, now: Instant) {
        match &job {
            Job::Start { id, text, .. } => (self.job, self.version) = (*id, Position::after(text)),
            Job::Renew { version, .. } => self.version = *version,
            Job::Stop => {}
        }
        self.drafting.handle(Slot { lane: slot.lane, ..Slot::default() }, job, now);
    }

    fn draft(&mut self, steps: u8, now: Instant) -> Option<Draft> {
        for _ in 0..steps {
            self.drafting.begin_step(now);
            self.drafting.end_step(now);
        }
        self.drafting.poll_draft(self.drafting.due().unwrap_or(now))
    }
}

fn decode(bytes: &[u8]) -> Option<Draft> {
    match protocol::decode(bytes).ok()? {
        FromPeer::Draft(draft) => Some(draft),
        FromPeer::Hello(_) | FromPeer::Ready(_) => None,
    }
}

fn target() -> Target {
    Target::new(Weights::built_in())
}

fn truth(stream: usize) -> (Arc<Request>, Vec<Token>) {
    let chat = Chat {
        temperature: 0.7,
        seed: Some(stream as i64),
        max_tokens: Some([60, 12, 200][stream]),
        stop: vec![".".into(); stream / 2],
        ignore_eos: stream == 0,
        ..Chat::new(vec![Message::new(Role::User, "May I renew a book?")])
    };
    let mut model = target();
    let request = chat.prepare(&*model.tokenizer(), model.context_tokens(), 0).unwrap();
    let reply = model::generate(&mut model, &request).tokens;
    (Arc::new(request), reply)
}
