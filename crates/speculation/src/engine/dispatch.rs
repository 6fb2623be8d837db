//! The engine's dealings with peers: their coming and going, their jobs and their drafts.

use std::time::{Duration, Instant};

use model::Token;
use protocol::Privacy;
use protocol::drafting::{Draft, Job};

use super::Engine;
use crate::draft_tree::Author;
use crate::peers::{self, Matching, PeerId, Pool, Post, Supply, Task};
use crate::stream::Stream;
use crate::tree::NodeId;

impl Engine {
    /// A peer has connected, which may see streams no more private than its `clearance`.
    pub fn peer_joined(&mut self, peer: PeerId, clearance: Privacy, now: Instant) {
        self.pool.join(peer, clearance, now);
        self.pool.hold_probes(now);
    }

    /// A peer has gone. Its guesses stay, and are as good as they were.
    pub fn peer_left(&mut self, peer: PeerId) {
        if let Some(Post::Seated(stream)) = self.pool.leave(peer) {
            let stream = self.streams.get_mut(&stream).expect("a seat ends with its stream");
            stream.crew.retain(|seat| seat.peer != peer);
        }
    }

    /// A peer has sent a draft, which may hold anything at all.
    pub fn peer_drafted(&mut self, peer: PeerId, draft: &Draft, now: Instant) {
        let Some(sender) = self.pool.get(peer) else { return };
        let Some(Post::Seated(stream)) = sender.post else {
            return self.pool.hear_probe(peer, draft, now);
        };
        let stream = self.streams.get_mut(&stream).expect("a seat ends with its stream");
        let seat = stream.crew.iter_mut().find(|seat| seat.peer == peer && seat.job == draft.job);
        let Some(seat) = seat.filter(|seat| seat.allowance > 0) else {
            self.fate.unwanted += draft.steps.len() as u64;
            return;
        };
        let vocabulary_size = self.tokenizer.vocabulary_size();
        let author = Author {
            peer,
            record: &sender.record,
            allowance: &mut seat.allowance,
            vocabulary_size,
        };
        let merged_before = self.fate.merged;
        seat.shadow.as_mut().unwrap_or(&mut stream.drafts).merge(
            &stream.text,
            draft,
            author,
            &mut self.fate,
        );
        let useful = self.fate.merged > merged_before;
        seat.heard(useful, now);

        // A crew is steered as its tree grows, and not only from pass to pass.
        if useful && !matches!(seat.task, Task::Cover(_)) {
            for index in peers::steer(&mut stream.crew, &stream.drafts, now) {
                let seat = &mut stream.crew[index];
                let job = seat.renew(&stream.text, stream.request.sampling, Some(Duration::ZERO));
                self.pool.outbox.push_back((seat.peer, job));
            }
        }
    }

    /// Tells every seated peer what the last pass verified, and what to draft for the next. Call it
    /// once a pass has begun, so that the model need not wait for it.
    pub fn dispatch(&mut self, now: Instant) {
        self.dispatch_to(|_| true, now);
    }

    pub(super) fn dispatch_to(&mut self, chosen: impl Fn(&Stream) -> bool, now: Instant) {
        let is_open = |stream: &&mut Stream| !stream.is_private() && stream.table.is_some();
        let open = self.streams.values_mut().filter(is_open).collect();
        let crew_size = Matching::new(&mut self.pool, self.planner.usual_pass(), now)
            .assign(open, &self.policy);

        let pass_left =
            self.pass_ends.map_or(Duration::ZERO, |end| end.saturating_duration_since(now));
        let pass_left = self.planner.is_punctual().then_some(pass_left);
        let saturated = self.planner.is_saturated(self.streams.values());
        for stream in self.streams.values_mut().filter(|stream| chosen(stream)) {
            let proven = stream.crew.iter().filter(|seat| seat.shadow.is_none()).count();
            let as_crew = !saturated && proven.min(crew_size) >= peers::SMALLEST_CREW;
            for seat in stream.crew.iter_mut().filter(|seat| !as_crew || seat.shadow.is_some()) {
                seat.task = if saturated { Task::Wait } else { Task::Cover(self.policy.shape) };
            }
            if as_crew {
                peers::steer(&mut stream.crew, &stream.drafts, now);
            }
            for seat in &mut stream.crew {
                seat.top_up();
                let job = seat.renew(&stream.text, stream.request.sampling, pass_left);
                self.pool.outbox.push_back((seat.peer, job));
            }
        }
    }

    /// The next message for a peer.
    pub fn poll_job(&mut self) -> Option<(PeerId, Job)> {
        self.pool.outbox.pop_front()
    }

    /// What this anchor has, for the others to compare themselves with.
    pub fn supply(&self) -> Supply {
        Supply {
            streams: self.streams.len() as u32,
            drafting_power: self.pool.drafting_power() as u32,
        }
    }

    /// A peer that has proved useless, if there is one.
    pub fn worst_peer(&self) -> Option<PeerId> {
        self.pool.worst()
    }

    /// Gives up an idle peer, if one of the `others` needs it clearly more, and says which.
    pub fn give_peer(&mut self, others: &mut [Supply]) -> Option<(PeerId, usize)> {
        let (peer, power) = self.pool.spare()?;
        let taker = self.supply().neediest(others, power)?;
        others[taker].drafting_power += power as u32;
        self.pool.leave(peer);
        Some((peer, taker))
    }
}

/// Scores a stream's peers against its newest tokens, and benches any that has lied or lapsed.
pub(super) fn judge_crew(stream: &mut Stream, tokens: &[Token], pool: &mut Pool, now: Instant) {
    let Stream { drafts, crew, .. } = stream;
    drafts.reveal(tokens, |peer, claim, right| pool.score(peer, claim, right));
    crew.retain_mut(|seat| {
        seat.advance(tokens, now);
        if let Some(shadow) = &mut seat.shadow {
            shadow.reveal(tokens, |peer, claim, right| pool.score(peer, claim, right));
        }
        let record = &pool.get(seat.peer).expect("a seat ends when its peer leaves").record;
        if record.is_discredited() || seat.has_lapsed(now) {
            drafts.forget(seat.peer);
            pool.send_to_bench(seat.peer, now);
            return false;
        }
        // A peer that comes out of shadow brings its guesses, if the stream has none better.
        if let Some(shadow) = seat.shadow.take_if(|_| !record.in_shadow())
            && !drafts.is_extended(NodeId::ROOT)
        {
            *drafts = shadow;
        }
        true
    });
}
