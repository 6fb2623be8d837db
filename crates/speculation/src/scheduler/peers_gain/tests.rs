//! A pass here costs 20 ms, and 0.5 ms for each token. The anchor has no draft model, unless a test gives it one.

use super::*;
use crate::fixtures::ms;
use crate::scheduler::cost::CostModel;
use crate::scheduler::tests::costs;

/// An anchor that rests its peers whenever its meter says so, and the truth about those peers.
struct Anchor {
    meter: GainMeter,
    cost: CostModel,
    /// Its cost and its accuracy.
    draft_model: Option<(CostModel, f32)>,
    /// What the anchor's own drafts really gain.
    own_gain: f32,
    effect: Effect,
    streams: usize,
    prospect: Prospect,
    /// What their drafts really gain, and how many times as long their work makes a pass.
    gain: f32,
    slowdown: f32,
    /// How many times as long passes take for any other reason.
    drift: f32,
}

impl Anchor {
    /// It has run some passes alone. Its peers promise a token a pass.
    fn new(gain: f32, slowdown: f32) -> Self {
        let supply = Supply { share: 1.0, tokens: 1.0, accuracy: 0.7 };
        let mut anchor = Self {
            meter: GainMeter::default(),
            cost: costs(ms(20.0), ms(0.5), ms(0.0)),
            draft_model: None,
            own_gain: 1.0,
            effect: Effect::TooLittle,
            streams: 1,
            prospect: Prospect { supply, oldest: PeerId(0), newest: PeerId(0) },
            gain,
            slowdown,
            drift: 1.0,
        };
        (0..32).for_each(|number| anchor.pass(number));
        anchor
    }

    /// Its own drafts and its peers gain just what they promise.
    fn with_draft_model(accuracy: f32, streams: usize) -> Self {
        let draft_model = Some((costs(ms(0.5), ms(0.01), ms(0.0)), accuracy));
        let meter = GainMeter::default();
        let anchor = Self { meter, draft_model, streams, ..Self::new(1.0, 1.0) };
        let outlook = outlook(&anchor.cost, &anchor.draft_model, anchor.shape());
        let supplies = [Supply::default(), anchor.prospect.supply];
        let [own_gain, gain] = supplies.map(|it| outlook.speed_up(it));
        Self { own_gain, gain, ..anchor }
    }

    fn shape(&self) -> PassShape {
        PassShape::plain(self.streams, 0)
    }

    fn pass(&mut self, number: usize) {
        let has_jobs = self.effect == Effect::Gain;
        let (gain, slowdown) =
            if has_jobs { (self.gain, self.slowdown) } else { (self.own_gain, 1.0) };
        let noise = 0.9 + 0.02 * (number * 7 % 11) as f32;
        let (shape, factor) = (self.shape(), slowdown * self.drift * noise);
        let elapsed = self.cost.time(shape) * factor;
        let (waited, waited_without_drafts) = (elapsed.0, elapsed.0 * gain);
        self.meter.add_pass(MeteredPass {
            shape,
            elapsed,
            waited,
            waited_without_drafts,
            has_jobs,
        });
    }

    /// In how many of so many passes the peers work.
    fn run(&mut self, passes: usize) -> usize {
        let worked = (0..passes).filter(|&number| {
            let (shape, served) = (self.shape(), f32::from(self.effect == Effect::Gain));
            let outlook = outlook(&self.cost, &self.draft_model, shape);
            self.effect = self.meter.review(outlook, served, Some(self.prospect));
            self.pass(number);
            self.effect == Effect::Gain
        });
        worked.count()
    }
}

fn outlook<'a>(
    cost: &'a CostModel,
    draft_model: &'a Option<(CostModel, f32)>,
    shape: PassShape,
) -> Outlook<'a> {
    let draft_model = draft_model.as_ref().map(|(cost, accuracy)| (cost, *accuracy));
    Outlook { cost, draft_model, shape, prefill: ms(0.0) }
}

#[test]
fn peers_that_gain_are_kept_and_the_report_says_how_much() {
    let mut anchor = Anchor::new(1.6, 1.25);
    assert_eq!(anchor.run(3_000), 3_000);
    let PeersGain { speed_up, margin, .. } = anchor.meter.report().unwrap();
    assert!((speed_up - 1.6 / 1.25).abs() < 0.1 && (0.0..0.1).contains(&margin), "{speed_up}");
}

#[test]
fn peers_that_lengthen_passes_by_more_than_they_save_are_soon_rested_until_others_replace_them() {
    let mut anchor = Anchor::new(1.7, 2.2);
    assert!(anchor.run(3_000) < 30);
    assert_eq!(anchor.meter.verdict, PeersVerdict::SlowTheAnchor);
    anchor.prospect = Prospect { oldest: PeerId(1), newest: PeerId(1), ..anchor.prospect };
    anchor.slowdown = 1.0;
    assert_eq!(anchor.run(500), 500);
}

#[test]
fn peers_are_rested_only_briefly_when_the_machine_slows_for_another_reason() {
    let mut anchor = Anchor::new(1.7, 1.0);
    anchor.run(100);
    anchor.drift = 2.2;
    assert!((950..1_000).contains(&anchor.run(1_000)));
}

#[test]
fn peers_keep_their_jobs_while_the_cost_model_is_briefly_wrong_but_not_for_longer() {
    let mut anchor = Anchor::new(1.1, 1.0);
    assert_eq!(anchor.run(320), 320);
    anchor.cost = costs(ms(0.1), ms(20.4), ms(0.0));
    assert!((32..64).contains(&anchor.run(64)));
}

#[test]
fn peers_that_promise_much_and_gain_nothing_are_rested_until_the_load_changes() {
    let mut anchor = Anchor::new(0.95, 1.0);
    anchor.prospect.supply.tokens = 0.3;
    assert!((32..1_000).contains(&anchor.run(3_000)));
    (anchor.streams, anchor.gain) = (4, 1.3);
    assert_eq!(anchor.run(500), 500);
}

#[test]
fn peers_get_no_work_while_draft_tokens_are_dear_and_get_it_soon_after_they_are_cheap() {
    let mut anchor = Anchor::new(1.5, 1.0);
    let cheap = std::mem::replace(&mut anchor.cost, costs(ms(0.1), ms(20.0), ms(0.0)));
    assert_eq!(anchor.run(500), 0);
    assert_eq!(anchor.meter.verdict, PeersVerdict::DraftsTooDear);
    anchor.cost = cheap;
    assert!(anchor.run(100) > 95);
}

#[test]
fn peers_are_soon_rested_while_they_add_nothing_to_the_anchors_own_drafts() {
    for streams in [1, 20] {
        let [needed, needless] = [0.2, 0.8].map(|accuracy| {
            let mut anchor = Anchor::with_draft_model(accuracy, streams);
            (anchor.run(3_000), anchor.meter.verdict)
        });
        assert_eq!(needed, (3_000, PeersVerdict::Useful));
        assert!(needless.0 < 300 && needless.1 == PeersVerdict::OwnDraftsSuffice, "{needless:?}");
    }
}
