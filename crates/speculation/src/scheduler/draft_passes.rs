//! Decides when the anchor runs its own draft model, and for which streams.
//!
//! One pass of the draft model adds one level to the trees of the streams in it. The anchor runs such
//! passes before a pass of the target model for as long as each is expected to gain more weighted
//! tokens than the streams lose by waiting for it. The gain is large where a stream has no drafts, and
//! nothing where a peer has already drafted. So the same rule serves private streams, covers for a peer
//! that is still prefilling, and leaves the draft model idle when peers serve every stream.

use std::iter::successors;

use model::Token;
use protocol::drafting::{MAX_CHOICES, MAX_DEPTH};

use super::cost::{CostModel, PassShape};
use super::offers::Offer;
use crate::own_drafts::{DraftPlan, OwnDrafts};
use crate::seconds::Seconds;
use crate::stream::Stream;
use crate::tree::{NodeId, Tree};
use crate::window::Window;

/// What a draft pass is weighed against.
pub(super) struct Prices<'a> {
    /// The costs of the draft model.
    pub(super) cost: &'a CostModel,
    /// The weighted tokens that the streams lose for each second by which they are delayed.
    pub(super) rate: f32,
    /// What verifying one draft token adds to the target model's pass.
    pub(super) verifying: Seconds,
    /// The tokens that a stream usually gains from a pass of the target model.
    pub(super) tokens_a_pass: f32,
    /// The most that this draft pass may take.
    pub(super) limit: Seconds,
    /// The most that it and the verifying of its tokens may take together.
    pub(super) allowance: Seconds,
    /// Only the first draft pass after a pass of the target model reads new text. Otherwise a long
    /// prompt would be read all at once, in draft pass after draft pass, while every stream waited.
    pub(super) may_read: bool,
}

/// A decoding stream that could be in the pass.
pub(super) struct Need<'a> {
    pub(super) stream: &'a Stream,
    pub(super) offers: Tree<Offer>,
    /// What one more token in the next pass is worth to it.
    pub(super) weight: f32,
    /// For how many passes it is expected to need the draft model. They share the cost of its prefill.
    pub(super) passes: f32,
}

/// What one stream would add to the pass.
struct Bid<'a> {
    stream: &'a Stream,
    window: Window,
    /// The tokens of its text that the draft model has read, and those that it has yet to.
    context: usize,
    unread: usize,
    paths: Vec<Vec<Token>>,
    /// The weighted tokens that it is expected to gain, less all its costs.
    gain: f32,
}

impl Prices<'_> {
    /// The next draft pass, if there is one that pays.
    pub(super) fn plan(&self, needs: Vec<Need>, own: &mut OwnDrafts) -> Option<DraftPlan> {
        let token = self.cost.further_token(needs.len());
        let mut bids: Vec<Bid> =
            needs.iter().filter_map(|need| self.bid(need, token, own)).collect();
        let density = |bid: &Bid| bid.gain / (bid.unread + bid.paths.len()) as f32;
        bids.sort_by(|a, b| density(b).total_cmp(&density(a)));

        let fixed = self.cost.time(PassShape::ONE_TOKEN);
        let (mut time, mut verifying, mut gain, mut room) = (fixed, Seconds::ZERO, 0.0, own.room);
        let mut tokens_left = self.cost.largest_safe_pass();
        let mut chosen = Vec::new();
        for mut bid in bids {
            let drafting =
                token * bid.paths.len() as f32 + self.cost.context_token() * bid.context as f32;
            verifying += self.verifying * bid.paths.len() as f32;
            let time_left = self.limit.min(self.allowance - verifying) - time - drafting;
            let read =
                bid.unread.min((time_left / self.cost.prefill_token()) as usize).min(tokens_left);
            let reservation =
                if own.sequence(bid.stream).is_some() { 0 } else { bid.stream.reservation() };
            if time_left < Seconds::ZERO || (read == 0 && bid.unread > 0) || reservation > room {
                continue;
            }
            if read < bid.unread {
                bid.paths.clear();
            }
            time += drafting + self.cost.prefill_token() * read as f32;
            (gain, room, tokens_left) = (gain + bid.gain, room - reservation, tokens_left - read);
            chosen.push((bid, read));
        }
        (gain > self.price(fixed)).then(|| {
            let mut plan = DraftPlan::default();
            for (bid, read) in chosen {
                own.add(&mut plan, bid.stream, bid.window, read, bid.paths);
            }
            plan
        })
    }

    /// The weighted tokens that a delay costs.
    fn price(&self, time: Seconds) -> f32 {
        self.rate * time.0
    }

    /// What drafting for a stream would gain, with the window that suits it best. `token` is what one
    /// token adds to a draft pass.
    fn bid<'a>(&self, need: &Need<'a>, token: Seconds, own: &OwnDrafts) -> Option<Bid<'a>> {
        let (stream, length) = (need.stream, need.stream.text.len());
        let starts: Vec<(Window, usize, usize)> = match own.sequence(stream) {
            Some(it) => vec![(it.window, it.given - it.skipped, length - it.given)],
            None => Window::choices(length).map(|it| (it, 0, it.tokens(length))).collect(),
        };
        if !self.may_read && starts[0].2 > 0 {
            return None;
        }
        let places = self.places(need, token, own.reputation.accuracy());
        let drafting: f32 = places.iter().map(|&(_, gain)| gain).sum();
        let gains = starts.into_iter().map(|(window, context, unread)| {
            // A window costs a share of the accuracy at each level of the tree.
            let kept =
                window.accuracy_kept().powf(if context == 0 { self.tokens_a_pass } else { 1.0 });
            // The last pass's tokens must be read for every pass, and the rest only once.
            let recurring = self.tokens_a_pass.min(unread as f32);
            let reading =
                self.cost.prefill_token() * (recurring + (unread as f32 - recurring) / need.passes);
            let attending = self.cost.context_token() * (context + unread) as f32;
            (drafting * kept - self.price(reading + attending), window, context, unread)
        });
        let (gain, window, context, unread) = gains.max_by(|a, b| a.0.total_cmp(&b.0))?;
        let paths = places.into_iter().map(|(place, _)| need.offers.path(place));
        (gain > 0.0).then(|| Bid { stream, window, context, unread, paths: paths.collect(), gain })
    }

    /// The places in a stream's tree at which drafting pays, each with what it would gain.
    fn places(&self, need: &Need, token: Seconds, accuracy: f32) -> Vec<(NodeId, f32)> {
        let tree = &need.offers;
        let chances = tree.products(NodeId::ROOT, |offer| offer.chance);
        let open = tree.nodes().filter(|&node| !tree[node].is_extended_by_anchor);
        let gains = open.map(|node| {
            let covered: f32 = tree.children(node).map(|(child, _)| tree[child].chance).sum();
            let value = need.weight * chances[node.index()] * (1.0 - covered);
            // Each choice is right as often as the first, in the cases that the better ones leave.
            let choices = successors(Some(accuracy), |chance| Some(chance * (1.0 - accuracy)));
            let net =
                choices.take(MAX_CHOICES).map(|chance| chance * value - self.price(self.verifying));
            (node, net.take_while(|&net| net > 0.0).sum::<f32>() - self.price(token))
        });
        let room = need.stream.room_for_drafts().min(MAX_DEPTH);
        gains.filter(|&(node, gain)| gain > 0.0 && tree.path(node).len() < room).collect()
    }
}
