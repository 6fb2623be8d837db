//! Lets a stream's drafters follow it to another anchor, and keep what they have prefilled.
//!
//! Each is given the address of the stream's standby, and a ticket to show there. The ticket says what
//! the old owner knew of the peer. It is signed with the stream's id, which anchors know and peers do
//! not, and is good once, for a stream that has just moved. Any other peer is probed as usual.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use protocol::drafting::Ticket;
use protocol::{AnchorId, Epoch, JobId, StreamId};
use serde::{Deserialize, Serialize};

use super::job::DraftJob;
use super::yields::{Speed, Window};
use super::{PeerId, Pool};
use crate::stream::Stream;

/// How long a peer that shows a ticket waits for its stream, before a probe replaces its KV cache.
pub(super) const WAIT: Duration = Duration::from_secs(1);
/// How long after a stream has moved its drafters may still come. Some notice only by a timeout.
const GOOD_FOR: Duration = Duration::from_secs(6);
/// The most tickets that wait at once, and that one stream honours.
const MAX_WAITING: usize = 1024;
const MAX_FOLLOWERS: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Referral {
    epoch: Epoch,
    job: JobId,
    pub(super) window: Window,
    /// Where in the text the window begins.
    pub(super) window_start: usize,
    pub(super) speed: Speed,
    pub(super) accuracy: f32,
    pub(super) served: u32,
}

fn sign(stream: StreamId, bytes: &[u8]) -> [u8; 16] {
    let key = blake3::derive_key("draftmesh peer referral", &stream.0.to_le_bytes());
    *blake3::keyed_hash(&key, bytes).as_bytes().first_chunk().expect("a hash is longer")
}

impl Referral {
    /// `None` unless an owner of this stream wrote it. Its client knows the id too, so the figures
    /// are still checked.
    fn read(ticket: &Ticket, stream: StreamId) -> Option<Self> {
        let is_signed =
            blake3::hash(&ticket.signature) == blake3::hash(&sign(stream, &ticket.body));
        let referral: Self = protocol::decode(&ticket.body).ok().filter(|_| is_signed)?;
        let Speed { round_trip, step, prefill } = referral.speed;
        let figures = [round_trip, step, prefill, referral.accuracy];
        (step > 0.0 && figures.iter().all(|figure| (0.0..=1.0).contains(figure)))
            .then_some(referral)
    }
}

impl Stream {
    fn ticket(&self, job: &DraftJob, pool: &Pool) -> Ticket {
        let (reputation, speed) = (&pool.peer(job.peer).reputation, job.speed);
        let body = protocol::encode(&Referral {
            epoch: self.epoch,
            job: job.id,
            window: job.window,
            window_start: job.window_start,
            speed,
            accuracy: reputation.accuracy(),
            served: reputation.served,
        });
        Ticket { stream: sign(self.id, &[]), signature: sign(self.id, &body), body }
    }

    /// Tickets for the proven drafters that have not yet been told of `anchor`.
    pub(crate) fn refer_to(&mut self, anchor: AnchorId, pool: &Pool) -> Vec<(PeerId, Ticket)> {
        let mut tickets = Vec::new();
        for index in 0..self.drafters.jobs.len() {
            let job = &mut self.drafters.jobs[index];
            let is_fit = job.prefill.is_none() && !pool.is_on_trial(job.peer);
            if is_fit && job.referred_to.replace(anchor) != Some(anchor) {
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
    honoured: Vec<(Epoch, JobId)>,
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

    pub(crate) fn stream_came(&mut self, stream: StreamId, now: Instant) {
        self.arrivals.insert(sign(stream, &[]), Arrival { stream, at: now, honoured: Vec::new() });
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
                && let Some(referral) = Referral::read(ticket, stream.id)
                && referral.epoch < stream.epoch
                && referral.window_start < stream.text.len()
                && arrival.honoured.len() < MAX_FOLLOWERS
                && !arrival.honoured.contains(&(referral.epoch, referral.job))
                && pool.accept_referral(*peer, &referral, stream.privacy)
            {
                arrival.honoured.push((referral.epoch, referral.job));
                stream.resume_job(*peer, &referral, pool, now);
            }
            false
        });
    }
}
