//! What each peer is expected to deliver, and the scoring from which that is known.

use protocol::drafting::Slot;

use super::Pool;
use crate::peers::constants::assignment::{RANKING_PASS, RANKING_REPLY_PASSES, RANKING_STRETCH};
use crate::peers::draft_tree::Outcome;
use crate::peers::id::{Author, PeerId};
use crate::peers::peer::Stage;
use crate::peers::yields::{Ability, Conditions, Speed, Yield, time_saved};
use crate::reputation::Forecast;
use crate::seconds::Seconds;
use crate::window::Window;

impl Pool {
    /// The speed and accuracy of a job. `slowdown` is what the peer's other job, if it has one, does
    /// to this one's steps.
    pub(in crate::peers) fn ability(&self, author: Author, slowdown: Option<f32>) -> Ability {
        let peer = self.peer(author.peer);
        let model = peer.model(author.slot);
        let speed = Speed { step: model.speed.step * slowdown.unwrap_or(1.0), ..model.speed };
        let accuracy = peer.models.accuracy(model);
        Ability { speed, accuracy: accuracy * self.windows.accuracy_kept(author.window, accuracy) }
    }

    /// What a job should deliver, unless its peer fails. A peer with two jobs is of no use to a team,
    /// which must hear every step at once.
    pub(in crate::peers) fn predict(
        &self,
        author: Author,
        slowdown: Option<f32>,
        conditions: Conditions,
    ) -> Yield {
        let peer = self.peer(author.peer);
        let delivery = peer.models.delivery(peer.model(author.slot));
        let ability = self.ability(author, slowdown);
        match slowdown {
            Some(_) => Yield { team: 0.0, ..ability.predict(delivery, conditions) },
            None if self.messages_interrupt => ability.predict_held(delivery, conditions),
            None => ability.predict(delivery, conditions),
        }
    }

    /// What a job is expected to deliver, allowing for the chance that its peer has failed or soon will.
    pub(in crate::peers) fn worth(
        &self,
        author: Author,
        slowdown: Option<f32>,
        conditions: Conditions,
    ) -> Yield {
        let conduct = &self.peer(author.peer).conduct;
        let trust = self.newcomers.trust(conduct.served) * conduct.soundness();
        self.predict(author, slowdown, conditions).times(trust)
    }

    /// How good a peer is, for ordering the idle ones: the accepted tokens that its best drafter would
    /// add to each pass, in hundredths. A drafter that is slow to start counts for less. The passes
    /// are of a fixed length, so that ranks do not change with the load.
    pub(in crate::peers) fn rank(&self, id: PeerId) -> u32 {
        let pass = RANKING_PASS.max(self.small_batch * RANKING_STRETCH);
        let reply = pass * RANKING_REPLY_PASSES;
        let ranks = self.peer(id).models.usable().iter().map(|model| {
            let slot = Slot { drafter: model.id, lane: 0 };
            let author = Author { peer: id, slot, window: Window::WHOLE };
            let start = Seconds::from(model.speed.latency(Window::NARROWEST.tokens(usize::MAX)));
            let worth = self.worth(author, None, Conditions { pass, break_even: 0.05 });
            let saved = reply / (reply + start) * time_saved(worth.best());
            (100.0 * saved / (1.0 - saved)) as u32
        });
        ranks.max().unwrap_or(0)
    }
}

/// Keeping score.
impl Pool {
    /// Credits or blames a peer for what verified tokens have shown, and ends its trial once it has
    /// proved itself.
    pub(in crate::peers) fn score(
        &mut self,
        author: Author,
        outcome: Outcome,
        conditions: Conditions,
    ) {
        // A draft token can outlast its author's job, so the author may have left or been quarantined.
        let Some(peer) = self.peers.get_mut(&author.peer) else { return };
        let Some(model) = peer.models.get(author.slot.drafter) else { return };
        match outcome {
            Outcome::Token { claim, right, in_time, depth } => {
                let kept = self.windows.accuracy_kept(author.window, peer.models.accuracy(model));
                let model = peer.models.get_mut(author.slot.drafter).expect("it was just found");
                peer.conduct
                    .add(author.slot.lane, model.reputation.score(claim, right, in_time, kept));
                if claim.first_choice {
                    model.scored = model.scored.saturating_add(1);
                    if let Some(accuracy) = model.reputation.accuracy_on_whole_texts() {
                        self.windows.learn(author.window, accuracy, right);
                    }
                }
                if right && (in_time || depth > 0) {
                    peer.conduct.serve(in_time);
                    (peer.next_trial, peer.has_read_for_nothing) = Default::default();
                    self.newcomers.served(peer.conduct.served);
                }
                if peer.is_on_trial()
                    && !peer.has_read_for_nothing
                    && self.newcomers.is_proven(peer.conduct.served)
                {
                    self.move_to(author.peer, Stage::Drafting(self.rank(author.peer)));
                }
            }
            // A member that holds its steps is judged by how far it overran the time that it was given.
            Outcome::Held { time, delivered } if self.messages_interrupt => {
                let ability = self.ability(author, None);
                let overrun = Seconds::from(time.saturating_sub(ability.speed.latency(0)));
                let usual =
                    ability.coverage() * (1.0 + (overrun / conditions.pass.nonzero()).min(1.0));
                self.deliver(author, delivered.into(), true, Forecast::usual(usual));
            }
            Outcome::Held { time, delivered } => {
                // If none of its choices was right, the stream needed a whole pass for that token.
                let time = Seconds::from(time).min(conditions.pass).max(model.speed.step)
                    + if delivered { Seconds::ZERO } else { conditions.pass };
                let predicted = time / self.ability(author, None).time_in_team(conditions);
                self.deliver(author, delivered.into(), true, Forecast::usual(predicted));
            }
        }
    }

    /// Judges the job that a stream depends on by the `tokens` that it delivered to one pass. It has
    /// had `time` to draft them.
    pub(in crate::peers) fn score_pass(
        &mut self,
        author: Author,
        slowdown: Option<f32>,
        (tokens, has_ended): (usize, bool),
        time: Seconds,
        conditions: Conditions,
    ) {
        let ability = self.ability(author, slowdown);
        let forecast = Forecast {
            usual: ability.alone(conditions),
            due: ability.alone(Conditions { pass: conditions.pass.min(time), ..conditions }),
            accuracy_kept: author.window.accuracy_kept(),
        };
        self.deliver(author, tokens, has_ended, forecast);
    }

    fn deliver(&mut self, author: Author, tokens: usize, has_ended: bool, forecast: Forecast) {
        let peer = self.peer_mut(author.peer);
        let model = peer.models.get_mut(author.slot.drafter).expect("its ability is known");
        peer.conduct.add(author.slot.lane, model.reputation.deliver(tokens, has_ended, forecast));
    }
}
