//! Lets a stream's drafters follow it to another anchor, and keep what they have prefilled.
//!
//! Each drafter is given the address of the stream's standby, and a ticket to show there. The ticket
//! says what the old owner knew of the peer, and spares the peer its probe and its trial. It is signed
//! with a key that only anchors have. So that it gives no more than was earned, it is good once, under
//! the same join token, for the stream's next move only, and only if it is recent: a peer that has
//! lost its job or come under suspicion gets no fresh one.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use protocol::drafting::{Ticket, TicketKey};
use protocol::{AnchorId, Epoch, JobId, JoinTokenId, StreamId};
use serde::{Deserialize, Serialize};

use super::job::DraftJob;
use super::yields::{Speed, Window};
use super::{PeerId, Pool};
use crate::stream::Stream;

/// How long a peer that shows a ticket waits for its stream, before a probe replaces its KV cache.
pub(super) const WAIT: Duration = Duration::from_secs(1);
/// How long after a stream has moved its drafters may still come. Some notice only by a timeout.
const GOOD_FOR: Duration = Duration::from_secs(6);
/// A drafter gets a fresh ticket whenever its stream has grown by this many tokens. A ticket is void
/// after three times as many, which allows for a renewal that was lost with its anchor.
const RENEW_AFTER_TOKENS: usize = 64;
/// The most tickets that wait at once, and that one stream honours.
const MAX_WAITING: usize = 1024;
const MAX_FOLLOWERS: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Referral {
    epoch: Epoch,
    job: JobId,
    pub(super) join_token: JoinTokenId,
    /// The length of the text when it was written.
    text_tokens: usize,
    pub(super) window: Window,
    /// Where in the text the window begins.
    pub(super) window_start: usize,
    pub(super) speed: Speed,
    pub(super) accuracy: f32,
    pub(super) served: u32,
}

fn sign(key: TicketKey, bytes: &[u8]) -> [u8; 16] {
    *blake3::keyed_hash(&key.0, bytes).as_bytes().first_chunk().expect("a hash is longer")
}

impl Referral {
    /// `None` unless the stream's previous owner wrote it, and not long before the move.
    fn read(ticket: &Ticket, stream: &Stream) -> Option<Self> {
        // Hashes are compared in constant time.
        let is_signed =
            blake3::hash(&ticket.signature) == blake3::hash(&sign(stream.ticket_key, &ticket.body));
        let referral: Self = protocol::decode(is_signed.then_some(&ticket.body)?).ok()?;
        let is_recent = stream.text.len() < referral.text_tokens + 3 * RENEW_AFTER_TOKENS;
        (referral.epoch.0 + 1 == stream.epoch.0 && is_recent).then_some(referral)
    }
}

impl Stream {
    fn ticket(&self, job: &DraftJob, pool: &Pool) -> Ticket {
        let (reputation, speed) = (&pool.peer(job.peer).reputation, job.speed);
        let body = protocol::encode(&Referral {
            epoch: self.epoch,
            job: job.id,
            join_token: pool.peer(job.peer).credentials.join_token,
            text_tokens: self.text.len(),
            window: job.window,
            window_start: job.window_start,
            speed,
            accuracy: reputation.accuracy(),
            served: reputation.served,
        });
        Ticket { stream: sign(self.ticket_key, &[]), signature: sign(self.ticket_key, &body), body }
    }

    /// Tickets for the proven drafters that have no fresh one for `anchor`.
    pub(crate) fn refer_to(&mut self, anchor: AnchorId, pool: &Pool) -> Vec<(PeerId, Ticket)> {
        let mut tickets = Vec::new();
        for index in 0..self.drafters.jobs.len() {
            let job = &mut self.drafters.jobs[index];
            let is_sound = pool.peer(job.peer).reputation.soundness() > 0.5;
            let is_fit = is_sound && job.prefill.is_none() && !pool.is_on_trial(job.peer);
            let edition = (anchor, self.text.len() / RENEW_AFTER_TOKENS);
            if is_fit && job.referred_to.replace(edition) != Some(edition) {
                let job = &self.drafters.jobs[index];
                tickets.push((job.peer, self.ticket(job, pool)));
            }
        }
        tickets
    }

    /// Ends the jobs of all its proven drafters, which are to follow it to `anchor`.
    pub(crate) fn send_drafters(
        &mut self,
        anchor: AnchorId,
        pool: &mut Pool,
    ) -> Vec<(PeerId, Ticket)> {
        self.drafters.jobs.iter_mut().for_each(|job| job.referred_to = None);
        let tickets = self.refer_to(anchor, pool);
        for &(peer, _) in &tickets {
            self.drafter_left(peer);
            pool.forget(peer);
        }
        tickets
    }
}

/// Peers that have come with tickets, and streams that have come from other anchors.
#[derive(Default)]
pub(crate) struct Followers {
    waiting: VecDeque<(Instant, PeerId, Ticket)>,
    /// By the name that their tickets give them.
    arrivals: BTreeMap<[u8; 16], Arrival>,
}

struct Arrival {
    stream: StreamId,
    at: Instant,
    honoured: Vec<JobId>,
}

impl Followers {
    /// Says until when the peer's probe should be put off.
    pub(crate) fn peer_came(&mut self, peer: PeerId, ticket: Ticket, now: Instant) -> Instant {
        if self.waiting.len() == MAX_WAITING {
            return now;
        }
        self.waiting.push_back((now + WAIT, peer, ticket));
        now + WAIT
    }

    pub(crate) fn stream_came(&mut self, stream: &Stream, now: Instant) {
        let arrival = Arrival { stream: stream.id, at: now, honoured: Vec::new() };
        self.arrivals.insert(sign(stream.ticket_key, &[]), arrival);
    }

    /// Gives each peer whose stream is here its job back.
    pub(crate) fn reunite(
        &mut self,
        streams: &mut BTreeMap<StreamId, Stream>,
        pool: &mut Pool,
        now: Instant,
    ) {
        self.arrivals.retain(|_, arrival| now < arrival.at + GOOD_FOR);
        self.waiting.retain(|(until, peer, ticket)| {
            let Some(arrival) = self.arrivals.get_mut(&ticket.stream) else { return now < *until };
            if let Some(stream) = streams.get_mut(&arrival.stream)
                && let Some(referral) = Referral::read(ticket, stream)
                && referral.window_start < stream.text.len()
                && arrival.honoured.len() < MAX_FOLLOWERS
                && !arrival.honoured.contains(&referral.job)
                && pool.accept_referral(*peer, &referral, stream.privacy)
            {
                arrival.honoured.push(referral.job);
                stream.resume_job(*peer, &referral, pool, now);
            }
            false
        });
    }
}
