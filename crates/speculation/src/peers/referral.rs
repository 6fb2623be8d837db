//! Lets a stream's drafters follow it to another anchor, and keep what they have prefilled.
//!
//! Each drafter is given the address of the stream's standby, and a ticket to show there. The
//! ticket says what the old owner knew of the peer, and spares the peer its probe and its trial. It
//! is signed with a key that only anchors have. To limit what a stolen or hoarded ticket can do, it
//! works only once, with the same join token, for the stream's next move only, and only if it is
//! recent: a peer that has lost its job or come under suspicion gets no fresh one.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use protocol::drafting::{DrafterId, Slot, Ticket, TicketKey};
use protocol::{AnchorId, Epoch, JobId, JoinTokenId, Privacy, StreamId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::drafters::{Context, Drafters};
use super::id::{Author, PeerId};
use super::job::DraftJob;
use super::models::Model;
use super::peer::{Peer, Stage};
use super::pool::Pool;
use super::yields::Speed;
use crate::peers::constants::trials::HALF_PROVEN_TOKENS;
use crate::reputation::Reputation;
use crate::stream::{Stream, Streams};
use crate::window::Window;

/// How long a peer that shows a ticket waits for its stream to arrive. After that it is probed,
/// which overwrites its KV cache.
pub(super) const WAIT: Duration = Duration::from_secs(1);
/// How long after a stream has moved its drafters may still follow it. Some notice the move only
/// when their old connection times out.
const GOOD_FOR: Duration = Duration::from_secs(6);
/// A drafter gets a fresh ticket whenever its stream has grown by this many tokens. A ticket is void
/// after three times as many, which allows for a renewal that was lost with its anchor.
const RENEW_AFTER_TOKENS: usize = 64;
/// The most tickets that may wait for their streams at once, and the most that are accepted for one
/// stream.
const MAX_WAITING: usize = 1024;
const MAX_FOLLOWERS: usize = 64;

#[derive(Serialize, Deserialize)]
struct Referral {
    epoch: Epoch,
    job: JobId,
    /// The length of the stream's text when the ticket was written.
    text_tokens: usize,
    slot: Slot,
    window: Window,
    /// Where in the text the window begins.
    window_start: usize,
    standing: Standing,
}

/// What an anchor knows of a proven peer, and passes on to another in a ticket.
#[derive(Serialize, Deserialize)]
pub(super) struct Standing {
    join_token: JoinTokenId,
    /// The speed and the accuracy of each drafter that has passed its probe.
    drafters: Vec<(DrafterId, Speed, f32)>,
    served: u32,
}

fn sign(key: TicketKey, bytes: &[u8]) -> [u8; 16] {
    *blake3::keyed_hash(&key.0, bytes).as_bytes().first_chunk().expect("a hash is longer")
}

pub(super) fn seal(body: &impl Serialize, key: TicketKey) -> Ticket {
    let body = protocol::encode(body);
    Ticket { stream: sign(key, &[]), signature: sign(key, &body), body }
}

/// `None` unless the ticket was signed with `key`.
pub(super) fn unseal<T: DeserializeOwned>(ticket: &Ticket, key: TicketKey) -> Option<T> {
    // Compare hashes of the signatures, because BLAKE3 hashes are compared in constant time.
    let is_signed = blake3::hash(&ticket.signature) == blake3::hash(&sign(key, &ticket.body));
    protocol::decode(is_signed.then_some(&ticket.body)?).ok()
}

impl Standing {
    pub(super) fn of(peer: &Peer) -> Self {
        let drafter = |model: &Model| (model.id, model.speed, peer.models.accuracy(model));
        Self {
            join_token: peer.credentials.join_token,
            drafters: peer.models.usable().iter().map(drafter).collect(),
            served: peer.conduct.served,
        }
    }

    /// Treats a peer that awaits its first probe as proven, so that it skips the probe and the
    /// trial. Returns false if the peer is not awaiting its first probe, may not see a stream of
    /// this `privacy`, or no longer has any of those drafters.
    pub(super) fn vouch_for(&self, id: PeerId, privacy: Privacy, pool: &mut Pool) -> bool {
        let is_new = pool.get(id).is_some_and(|peer| {
            matches!(peer.stage, Stage::AwaitingProbe(_))
                && peer.strikes == 0
                && peer.may_see(privacy)
                && peer.credentials.join_token == self.join_token
        });
        if !is_new {
            return false;
        }
        let peer = pool.peer_mut(id);
        for &(drafter, speed, accuracy) in &self.drafters {
            peer.models.admit(Model::new(drafter, speed, Reputation::referred(accuracy)));
        }
        let has_drafter = !peer.models.usable().is_empty();
        if has_drafter {
            peer.conduct.served = self.served.min(HALF_PROVEN_TOKENS as u32);
            pool.move_to(id, Stage::Idle(pool.rank(id)));
        }
        has_drafter
    }
}

impl Referral {
    /// Reads a ticket for this stream. `None` unless the stream's previous owner wrote it, shortly
    /// before the move.
    fn read(ticket: &Ticket, stream: &Stream) -> Option<Self> {
        let referral: Self = unseal(ticket, stream.ticket_key)?;
        let is_recent = stream.text.len() < referral.text_tokens + 3 * RENEW_AFTER_TOKENS;
        (referral.epoch.0 + 1 == stream.epoch.0 && is_recent).then_some(referral)
    }

    /// The peer still holds the text that it knew, and lacks only what this anchor has added.
    /// `None` if it no longer has that slot.
    fn context(&self, stream: &Stream, peer: PeerId, pool: &Pool) -> Option<Context> {
        let Self { slot, window, window_start, .. } = *self;
        let Peer { models, max_jobs, .. } = pool.peer(peer);
        models.get(slot.drafter).filter(|_| slot.lane < *max_jobs)?;
        let (author, unread) = (Author { peer, slot, window }, stream.timing.tokens);
        Some(Context { author, window_start, reuse: stream.text.len(), unread })
    }
}

fn ticket(stream: &Stream, job: &DraftJob, pool: &Pool) -> Ticket {
    let Author { peer, slot, window } = job.author;
    let mut standing = Standing::of(pool.peer(peer));
    let used = standing.drafters.iter_mut().filter(|(drafter, ..)| *drafter == slot.drafter);
    used.for_each(|(_, speed, _)| *speed = job.speed);
    let referral = Referral {
        epoch: stream.epoch,
        job: job.id,
        text_tokens: stream.text.len(),
        slot,
        window,
        window_start: job.window_start,
        standing,
    };
    seal(&referral, stream.ticket_key)
}

/// Tickets to `anchor` for those of a stream's proven drafters that do not have a recent one. A peer
/// can follow only one stream, so it gets a ticket only for its oldest job.
pub(super) fn refer(
    stream: &Stream,
    drafters: &mut Drafters,
    anchor: AnchorId,
    pool: &Pool,
) -> Vec<(PeerId, Ticket)> {
    let tickets = drafters.jobs.iter_mut().filter_map(|job| {
        let peer = pool.peer(job.author.peer);
        let is_fit = peer.conduct.soundness() > 0.5
            && job.prefill.is_none()
            && !peer.is_on_trial()
            && peer.busy[0].slot == job.author.slot;
        let edition = (anchor, stream.text.len() / RENEW_AFTER_TOKENS);
        let is_news = is_fit && job.referred_to.replace(edition) != Some(edition);
        is_news.then(|| (job.author.peer, ticket(stream, job, pool)))
    });
    tickets.collect()
}

/// Peers that have come with tickets, and streams that have come from other anchors.
#[derive(Default)]
pub(super) struct Followers {
    waiting: VecDeque<(Instant, PeerId, Ticket)>,
    /// The streams that have moved here, by the name that their tickets use for them.
    arrivals: BTreeMap<[u8; 16], Arrival>,
}

struct Arrival {
    stream: StreamId,
    at: Instant,
    honoured: Vec<JobId>,
}

impl Followers {
    /// Notes a peer that has come with a ticket. Returns the time until which its probe should be
    /// put off.
    pub(super) fn peer_came(&mut self, peer: PeerId, ticket: Ticket, now: Instant) -> Instant {
        if self.waiting.len() == MAX_WAITING {
            return now;
        }
        self.waiting.push_back((now + WAIT, peer, ticket));
        now + WAIT
    }

    pub(super) fn stream_came(&mut self, stream: &Stream, now: Instant) {
        let arrival = Arrival { stream: stream.id, at: now, honoured: Vec::new() };
        self.arrivals.insert(sign(stream.ticket_key, &[]), arrival);
    }

    /// Gives each peer whose stream is here its job back.
    pub(super) fn reunite(
        &mut self,
        streams: &Streams,
        drafters: &mut BTreeMap<StreamId, Drafters>,
        pool: &mut Pool,
        now: Instant,
    ) {
        self.arrivals.retain(|_, arrival| now < arrival.at + GOOD_FOR);
        self.waiting.retain(|(until, peer, ticket)| {
            let Some(arrival) = self.arrivals.get_mut(&ticket.stream) else { return now < *until };
            if let Some(stream) = streams.get(&arrival.stream)
                && let Some(drafters) = drafters.get_mut(&stream.id)
                && let Some(referral) = Referral::read(ticket, stream)
                && referral.window_start < stream.text.len()
                && arrival.honoured.len() < MAX_FOLLOWERS
                && !arrival.honoured.contains(&referral.job)
                && referral.standing.vouch_for(*peer, *stream.privacy, pool)
            {
                arrival.honoured.push(referral.job);
                if let Some(context) = referral.context(stream, *peer, pool) {
                    drafters.begin_job(stream, context, pool, now);
                }
            }
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use protocol::OwnedStream;

    use super::*;
    use crate::fixtures::owned;
    use crate::peers::scene::{FAST, Scene};

    /// The stream's owner has a drafter, which is returned, and three others that have not earned a ticket.
    fn owner() -> (Scene, PeerId) {
        let mut scene = Scene::new(1);
        let on_trial = scene.add_newcomer(FAST);
        scene.assign(&[1.0]);
        let [good, suspect, _still_prefilling] = [(); 3].map(|()| scene.hire(0));
        [on_trial, good, suspect].iter().for_each(|&peer| scene.draft(peer, &[("", "a")]));
        (0..15).for_each(|_| scene.score(suspect, 0.8, false));
        (scene, good)
    }

    /// Whether a drafter gets its job back, if it and its stream reach the new owner at these times.
    fn is_reunited(peer_comes: Duration, stream_comes: Duration) -> bool {
        let (Scene { mut peers, streams, .. }, _) = owner();
        let (_, ticket) = peers.refer(&streams[&StreamId(0)], AnchorId(1)).remove(0);
        let mut scene = Scene::new(0);
        let (peer, began) = (scene.next_id(), scene.now);
        for time in (0..100).map(|tick| tick * Duration::from_millis(100)) {
            scene.now = began + time;
            if time == stream_comes {
                scene.add_stream(OwnedStream { epoch: Epoch(1), ..owned(0, 20) });
            }
            if time == peer_comes {
                scene.peers.join(
                    peer,
                    Default::default(),
                    Default::default(),
                    Some(ticket.clone()),
                    scene.now,
                );
            }
            scene.peers.reunite_followers(&scene.streams, scene.now);
        }
        scene.drafters(0) == [peer]
    }

    #[test]
    fn only_proven_drafters_that_are_under_no_suspicion_are_sent_after_their_stream() {
        let (mut scene, good) = owner();
        let sent = scene.peers.send_drafters(&scene.streams[&StreamId(0)], AnchorId(1));
        assert_eq!(sent.iter().map(|&(peer, _)| peer).collect::<Vec<_>>(), [good]);
        assert!(scene.peers.pool.get(good).is_none() && scene.drafters(0).len() == 3);
    }

    #[test]
    fn a_drafter_may_come_a_little_before_its_stream_or_some_seconds_after() {
        let after = |delay| is_reunited(delay, Duration::ZERO);
        let before = |delay| is_reunited(Duration::ZERO, delay);
        assert_eq!([GOOD_FOR / 2, GOOD_FOR + WAIT].map(after), [true, false]);
        assert_eq!([WAIT / 2, WAIT * 2].map(before), [true, false]);
    }

    fn tickets(scene: &mut Scene) -> Vec<(PeerId, Ticket)> {
        scene.peers.refer(&scene.streams[&StreamId(0)], AnchorId(1))
    }

    fn grow(scene: &mut Scene, tokens: usize) {
        scene.stream(0).text.extend(vec![model::Token(300); tokens]);
    }

    #[test]
    fn a_ticket_is_renewed_as_the_text_grows_but_not_for_every_token() {
        let (mut scene, _) = owner();
        let renewed = [0, 1, RENEW_AFTER_TOKENS].map(|tokens| {
            grow(&mut scene, tokens);
            tickets(&mut scene).len()
        });
        assert_eq!(renewed, [1, 0, 1]);
    }

    #[test]
    fn a_ticket_outlasts_one_lost_renewal_but_not_two() {
        let (mut scene, _) = owner();
        let (_, ticket) = tickets(&mut scene).remove(0);
        scene.stream(0).epoch = Epoch(1);
        let is_good = [2 * RENEW_AFTER_TOKENS, RENEW_AFTER_TOKENS].map(|tokens| {
            grow(&mut scene, tokens);
            Referral::read(&ticket, scene.stream(0)).is_some()
        });
        assert_eq!(is_good, [true, false]);
    }

    #[test]
    fn a_ticket_carries_the_speed_that_the_peer_had_when_its_job_began() {
        let (mut scene, good) = owner();
        scene.model(good).speed = Speed::default();
        let (_, ticket) = tickets(&mut scene).remove(0);
        let referral: Referral = unseal(&ticket, scene.stream(0).ticket_key).unwrap();
        assert_eq!(referral.standing.drafters[0].1, FAST);
    }
}
