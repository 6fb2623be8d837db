//! The rehearsal's clients.

use std::time::{Duration, Instant};

use ledger::StreamRequest;
use model::{DEFAULT_MAX_TOKENS, Finish, Model, Token};
use protocol::serving::OpenStream;
use protocol::{AccountId, Append, CacheScope, CallerId, OwnedStream, Privacy, StreamId};
use stand_in::{Target, Weights};

use super::events::{Event, EventQueue};
use super::{Outcome, Rehearsal, Waits};
use crate::load::{OPEN_WARM_UP_S, PAUSE_AFTER_FAILURE, Traffic};
use crate::workload::{CallerAttack, SampleRequest, Workload};

/// Clients start one by one after this time, by which the first peers have passed their probes.
const OPENING: Duration = Duration::from_secs(3);
const RAMP_UP: Duration = Duration::from_secs(7);
/// From the end of a reply until its client's next request reaches an anchor.
const TURNAROUND: Duration = Duration::from_millis(5);
const WINDOW_SECONDS: usize = 10;

/// How one stream went.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The length of its prompt.
    pub prompt_tokens: usize,
    /// The length of its reply.
    pub reply_tokens: usize,
    /// Whether it was private.
    pub private: bool,
    /// Whether it had a schema or penalties.
    pub constrained: bool,
    /// The wait for its first token.
    pub ttft_ms: f64,
    /// The mean wait for each of the others.
    pub tpot_ms: f64,
    /// What it waited for in that time.
    pub waits: Waits,
}

impl Timing {
    /// (last token - request sent) / tokens, which a late first token cannot improve.
    pub fn from_send_ms(&self) -> f64 {
        let tokens = self.reply_tokens as f64;
        (self.ttft_ms + self.tpot_ms * (tokens - 1.0)) / tokens
    }
}

struct Client {
    request: SampleRequest,
    asked: Instant,
    /// When its first and its latest tokens came.
    heard: Option<(Instant, Instant)>,
    /// What its anchor's passes had taken by its first token.
    earlier_waits: Option<Waits>,
    reply: Vec<Token>,
}

pub(super) struct Clients {
    workload: Workload,
    model: Target,
    turns: usize,
    /// When the next open-loop chats begin, counted from the start. Each takes a new slot.
    arrivals: Option<Box<dyn Iterator<Item = Duration>>>,
    slots: Vec<Option<Client>>,
    hides_lengths: bool,
    start: Instant,
    /// When each chat began, counted from the start.
    chats_begun: Vec<Duration>,
    /// The hostile caller has the first slots.
    hostile_clients: usize,
    hostile_requests: u64,
    requests: u64,
    measured_chats: std::ops::Range<u64>,
    timings: Vec<Timing>,
    /// The measured requests that were refused, and the later turns of their chats.
    refusals: usize,
    /// The milliseconds waited and the tokens received, in each second from the start.
    seconds: Vec<(f64, usize)>,
    longest_gap: Duration,
}

impl Clients {
    /// If there are `recorded` times, chats begin at those, whatever the rehearsal's traffic is.
    pub(super) fn new(
        rehearsal: &Rehearsal,
        workload: Workload,
        recorded: Option<Vec<Duration>>,
        start: Instant,
        events: &mut EventQueue,
    ) -> Self {
        let (turns, streams) = (rehearsal.traffic.turns(), rehearsal.streams);
        let (clients, warm_up, arrivals) = match rehearsal.traffic {
            Traffic::Closed { clients, .. } => (clients, (clients + clients / turns) as u64, None),
            Traffic::Open { per_second, turns } => {
                let times = workload.arrivals(per_second / turns as f64).map(|at| OPENING + at);
                (1, (OPEN_WARM_UP_S * per_second) as u64, Some(Box::new(times) as Box<_>))
            }
        };
        let (clients, arrivals) = recorded.map_or((clients, arrivals), |times| {
            (1, Some(Box::new(times.into_iter().skip(1)) as Box<_>))
        });
        let hostile_clients = rehearsal.requests.attack.map_or(0, CallerAttack::connections);
        (0..hostile_clients)
            .for_each(|slot| events.add(start + OPENING + RAMP_UP, Event::Ask(slot)));
        for client in 0..clients {
            let at = start + OPENING + RAMP_UP * client as u32 / clients as u32;
            events.add(at, Event::Ask(hostile_clients + client));
        }
        Self {
            workload,
            model: Target::new(Weights::built_in()),
            turns,
            arrivals,
            slots: (0..hostile_clients + clients).map(|_| None).collect(),
            hostile_clients,
            hostile_requests: 0,
            requests: 0,
            hides_lengths: rehearsal.requests.hides_lengths,
            start,
            chats_begun: Vec::new(),
            measured_chats: warm_up..warm_up + streams.div_ceil(turns) as u64,
            timings: Vec::new(),
            refusals: 0,
            seconds: Vec::new(),
            longest_gap: Duration::ZERO,
        }
    }

    /// A client's next request, as the ledger takes it and as its owner does.
    pub(super) fn ask(
        &mut self,
        slot: usize,
        events: &mut EventQueue,
        now: Instant,
    ) -> (StreamRequest, OwnedStream) {
        let hostile = slot < self.hostile_clients;
        let begins_a_chat = !hostile && self.slots[slot].is_none();
        if begins_a_chat && let Some(next) = self.arrivals.as_mut().and_then(Iterator::next) {
            events.add(self.start + next, Event::Ask(self.slots.len()));
            self.slots.push(None);
        }
        let tokenizer = self.model.tokenizer();
        let request = match self.slots[slot].take() {
            _ if hostile => {
                self.hostile_requests += 1;
                let request = self.workload.hostile_request(self.hostile_requests);
                request.expect("only an attack has such slots")
            }
            Some(Client { request, reply, .. }) if request.turn + 1 < self.turns => {
                let bytes: Vec<u8> =
                    reply.iter().flat_map(|&token| tokenizer.bytes(token)).copied().collect();
                self.workload.follow_up(&request, &String::from_utf8_lossy(&bytes))
            }
            _ => {
                self.chats_begun.push(now - self.start);
                self.workload.request(self.chats_begun.len() as u64 - 1)
            }
        };
        let mut chat = request.chat.clone();
        if self.hides_lengths {
            chat.max_tokens = chat.max_tokens.max(Some(DEFAULT_MAX_TOKENS));
        }
        let prepared = chat.prepare(&*tokenizer, self.model.context_tokens(), 0);
        let prepared = prepared.expect("the workload fits the context");
        self.requests += 1;
        // The low half of a stream's id is its client's slot.
        let stream = StreamId(u128::from(self.requests) << 64 | slot as u128);
        let privacy = if request.private { Privacy::Private } else { Privacy::Open };
        let opening = OpenStream::new(stream, CallerId(request.caller as u64), chat);
        let submitted = StreamRequest::new(&OpenStream { privacy, ..opening }, prepared.clone(), 0);
        let owned = OwnedStream {
            account: AccountId(request.caller as u64),
            cache_scope: CacheScope::new(request.caller as u128),
            privacy,
            ..OwnedStream::new(stream, prepared)
        };
        self.slots[slot] = Some(Client {
            request,
            asked: now,
            heard: None,
            earlier_waits: None,
            reply: Vec::new(),
        });
        (submitted, owned)
    }

    /// Ends a reply whose length was hidden from its anchor, as the model would, if these tokens bring
    /// it to that length. Returns whether they do.
    pub(super) fn end_at_its_length(&self, verified: &mut Append) -> bool {
        let client = self.slots[slot_of(verified)].as_ref().expect("it has asked");
        let length = client.request.chat.max_tokens.expect("the workload sets every length");
        let left = length as usize - client.reply.len();
        let ends = verified.finish.is_none() && verified.tokens.len() >= left;
        if ends {
            verified.tokens.truncate(left);
            verified.finish = Some((Finish::Stop, Default::default()));
        }
        ends
    }

    /// Ends the chat of a client whose request has been refused.
    pub(super) fn give_up(&mut self, slot: usize, events: &mut EventQueue, now: Instant) {
        let Client { request, .. } = self.slots[slot].take().expect("it has asked");
        if self.measured_chats.contains(&request.number) {
            self.refusals += self.turns - request.turn;
        }
        if self.arrivals.is_none() || slot < self.hostile_clients {
            events.add(now + PAUSE_AFTER_FAILURE, Event::Ask(slot));
        }
    }

    /// Takes in tokens from an anchor whose passes have taken `waits` so far.
    pub(super) fn receive(
        &mut self,
        verified: Append,
        waits: Waits,
        events: &mut EventQueue,
        now: Instant,
    ) {
        let slot = slot_of(&verified);
        let client = self.slots[slot].as_mut().expect("tokens come only to those who asked");
        let (first, latest) = client.heard.unwrap_or((now, now));
        client.heard = Some((first, now));
        let earlier_waits = *client.earlier_waits.get_or_insert(waits);
        client.reply.extend(&verified.tokens);
        if latest < now {
            let second = (now - self.start).as_secs() as usize;
            self.seconds.resize(second + 1, (0.0, 0));
            self.seconds[second].0 += milliseconds(now - latest);
            self.seconds[second].1 += verified.tokens.len();
            self.longest_gap = self.longest_gap.max(now - latest);
        }
        if verified.finish.is_none() {
            return;
        }
        if client.request.turn + 1 < self.turns {
            events.add(
                now + TURNAROUND + self.workload.think_time(&client.request),
                Event::Ask(slot),
            );
        } else if self.arrivals.is_none() || slot < self.hostile_clients {
            events.add(now + TURNAROUND, Event::Ask(slot));
        }
        if self.measured_chats.contains(&client.request.number) {
            self.timings.push(Timing {
                prompt_tokens: client.request.prompt_tokens,
                reply_tokens: client.reply.len(),
                private: client.request.private,
                constrained: crate::workload::constraints::is_constrained(&client.request.chat),
                ttft_ms: milliseconds(first - client.asked),
                tpot_ms: milliseconds(now - first) / (client.reply.len() - 1) as f64,
                waits: waits - earlier_waits,
            });
        }
    }

    pub(super) fn are_done(&self) -> bool {
        self.timings.len() + self.refusals
            == (self.measured_chats.end - self.measured_chats.start) as usize * self.turns
    }

    /// The part of the outcome that the clients have seen.
    pub(super) fn into_outcome(mut self) -> Outcome {
        self.seconds.pop();
        let mean = |seconds: &[(f64, usize)]| {
            let (waited, tokens) = (seconds.iter().map(|it| it.0), seconds.iter().map(|it| it.1));
            waited.sum::<f64>() / tokens.sum::<usize>() as f64
        };
        let steady = self.seconds.get((OPENING + RAMP_UP).as_secs() as usize..).unwrap_or_default();
        Outcome {
            timings: self.timings,
            refusals: self.refusals,
            tokens: self.seconds.iter().map(|it| it.1).collect(),
            chats: self.chats_begun.len() as u64,
            arrivals: self.chats_begun,
            windows: steady.chunks_exact(WINDOW_SECONDS).map(mean).collect(),
            seconds: self.seconds.chunks(1).map(mean).collect(),
            longest_gap: self.longest_gap,
            ..Outcome::default()
        }
    }
}

fn slot_of(verified: &Append) -> usize {
    verified.stream.0 as u64 as usize
}

fn milliseconds(duration: Duration) -> f64 {
    1e3 * duration.as_secs_f64()
}
