use model::{Sampling, Token};
use protocol::drafting::{Branch, Breadth, MAX_BRANCHES, MAX_DEPTH, Orders, Shape, USUAL_CHOICES};
use protocol::{JobId, Position};
use stand_in::{StandInDraft, Weights};

use super::*;

const SMALL: DrafterId = DrafterId(1);
const PERFECT: DrafterId = DrafterId(2);
const SAMPLING: Sampling =
    Sampling { key: 3, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };

/// The target model, with the doubts that a real one reports whenever its choices are close.
struct Modest(StandInDraft);

impl DraftModel for Modest {
    fn vocabulary(&self) -> &dyn model::Vocabulary {
        self.0.vocabulary()
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        self.0.prefill(keep, tokens);
    }

    fn skip(&mut self, tokens: &[Token], window: usize) {
        self.0.skip(tokens, window);
    }

    fn draft(
        &mut self,
        paths: &[Vec<Token>],
        sampler: &mut model::Sampler,
    ) -> Vec<Vec<model::DraftToken>> {
        let mut steps = self.0.draft(paths, sampler);
        let choices = steps.iter_mut().flat_map(|it| it.iter_mut().zip([0.55, 0.4, 0.0, 0.0]));
        choices.for_each(|(choice, confidence)| choice.confidence = confidence);
        steps
    }
}

fn stand_in(agreement: f32) -> StandInDraft {
    StandInDraft::new(Weights::built_in(), agreement)
}

/// A text that the target model would write, after a first token of this id.
fn true_text(first: u32, length: usize) -> Vec<Token> {
    let (mut target, mut text) = (stand_in(1.0), vec![Token(first)]);
    while text.len() < length {
        target.prefill(text.len() - 1, &text[text.len() - 1..]);
        text.push(target.draft(&[Vec::new()], &mut SAMPLING.into())[0][0].token);
    }
    text
}

fn orders(steps: u16) -> Orders {
    let (branch, due_in, interval) = Default::default();
    Orders { branch, shape: Shape::Tree, steps, due_in, interval }
}

/// Says that the text is now `text`, of which the peer knew all but `new` tokens.
fn renewal(text: &[Token], new: usize, orders: Orders, breadth: Breadth) -> Job {
    let (version, tokens) = (Position::after(text), text[text.len() - new..].to_vec());
    Job::Renew { version, tokens, orders, breadth }
}

/// A peer on which a step takes 1 ms for each token with the small drafter, and 10 with the other.
struct Peer {
    slots: Slots,
    now: Instant,
}

impl Peer {
    fn new() -> Self {
        let mut slots = Slots::default();
        slots.insert(SMALL, Box::new(stand_in(0.7)));
        slots.insert(PERFECT, Box::new(stand_in(1.0)));
        Self { slots, now: Instant::now() }
    }

    /// The job's id is its lane.
    fn start(&mut self, drafter: DrafterId, lane: u8, text: &[Token], window: Option<u32>) {
        let (id, text, orders) = (JobId(lane.into()), text.to_vec(), orders(24));
        let (sampling, reuse) = (SAMPLING, u32::MAX);
        let job = Job::Start { id, sampling, text, reuse, window, orders, processing: None };
        self.slots.handle(Slot { drafter, lane }, job, self.now);
    }

    /// Tells the job in lane 0 that its text is now `text`, of which it knew all but `new` tokens.
    fn renew(&mut self, drafter: DrafterId, text: &[Token], new: usize, steps: u16) {
        let job = renewal(text, new, orders(steps), Breadth::default());
        self.slots.handle(Slot { drafter, lane: 0 }, job, self.now);
    }

    fn step(&mut self) -> Option<(DrafterId, StepWork)> {
        let (drafter, work) = self.slots.begin_step(self.now)?;
        let each = Duration::from_millis(if drafter == SMALL { 1 } else { 10 });
        self.now += each * (work.prefilled + work.extended) as u32;
        self.slots.end_step(self.now);
        Some((drafter, work))
    }

    fn finish(&mut self) -> Vec<(DrafterId, StepWork)> {
        std::iter::from_fn(|| self.step()).collect()
    }

    fn drafts(&mut self) -> Vec<Draft> {
        std::iter::from_fn(|| self.slots.poll_draft(self.now)).collect()
    }
}

#[test]
fn two_jobs_with_one_drafter_share_each_step_and_each_continues_its_own_text() {
    let (mut peer, texts) = (Peer::new(), [300, 400].map(|first| true_text(first, 40)));
    (0..).zip(&texts).for_each(|(lane, text)| peer.start(PERFECT, lane, &text[..5], None));
    assert!((0..8).all(|_| peer.step().unwrap().1.extended == 2));
    let drafts = peer.drafts();
    assert_eq!(drafts.len(), 2);
    for draft in drafts {
        let drafted: Vec<_> = draft.steps.iter().map(|step| step.choices[0].token).collect();
        assert_eq!(drafted, texts[draft.job.0 as usize][5..13]);
    }
}

#[test]
fn a_small_drafter_goes_on_while_a_large_one_prefills_in_short_chunks() {
    let (mut peer, text) = (Peer::new(), true_text(300, 1_000));
    peer.start(SMALL, 0, &text[..200], None);
    peer.finish();
    peer.start(PERFECT, 1, &text[..200], None);
    let mut tokens = [0, 0];
    for length in 201..=text.len() {
        peer.renew(SMALL, &text[..length], 1, 24);
        let (drafter, work) = peer.step().unwrap();
        assert!(work.prefilled <= SHORT_PREFILL_CHUNK);
        tokens[usize::from(drafter == PERFECT)] += work.prefilled + work.extended;
    }
    assert!((8..=11).contains(&(tokens[0] / tokens[1])), "each has half the time: {tokens:?}");
}

#[test]
fn a_drafter_that_reads_a_window_beside_another_job_still_drafts_for_the_whole_text() {
    let (mut peer, text) = (Peer::new(), true_text(300, 400));
    peer.start(SMALL, 1, &text[..5], None);
    peer.start(PERFECT, 0, &text[..300], Some(64));
    let steps = peer.finish().into_iter().filter(|&(drafter, _)| drafter == PERFECT);
    assert_eq!(steps.map(|(_, work)| work.prefilled).sum::<usize>(), 32 + 63);
    let is_right = |&length: &usize| {
        peer.drafts();
        peer.start(PERFECT, 0, &text[..length], Some(64));
        peer.finish();
        peer.drafts()[0].steps[0].choices[0].token == text[length]
    };
    assert!((300..340).filter(is_right).count() >= 25);
}

#[test]
fn a_drafter_that_proves_always_right_drafts_one_long_chain_whatever_its_doubts() {
    let (mut peer, text) = (Peer::new(), true_text(300, 400));
    peer.slots.insert(PERFECT, Box::new(Modest(stand_in(1.0))));
    let depth = |peer: &mut Peer| {
        peer.start(PERFECT, 0, &text[..5], None);
        peer.finish();
        peer.drafts()[0].steps.iter().map(|step| step.path.len()).max().unwrap()
    };
    assert!(depth(&mut peer) <= 6);
    for length in 6..300 {
        peer.renew(PERFECT, &text[..length], 1, 2);
        peer.finish();
    }
    assert!(depth(&mut peer) >= 20);
}

#[test]
fn a_peer_that_has_drafted_all_that_is_likely_still_answers_each_order() {
    let (mut peer, text) = (Peer::new(), true_text(300, 5));
    peer.start(SMALL, 0, &text, None);
    let steps = [(); 20].map(|()| {
        peer.renew(SMALL, &text, 0, 24);
        peer.finish().len()
    });
    assert_eq!(steps[17..], [1; 3]);
}

#[test]
fn a_peer_holds_no_more_texts_than_it_takes_jobs_whatever_it_is_told() {
    let (mut peer, text) = (Peer::new(), true_text(300, 100));
    let prefilled =
        |peer: &mut Peer| -> usize { peer.finish().iter().map(|it| it.1.prefilled).sum() };
    for (drafter, lane) in [(SMALL, 0), (SMALL, 1), (PERFECT, 0), (DrafterId(9), 0)] {
        peer.start(drafter, lane, &text, None);
    }
    assert_eq!(prefilled(&mut peer), 2 * 99);
    let again = [PERFECT, SMALL].map(|drafter| {
        peer.slots.stop_all();
        peer.start(drafter, 0, &text, None);
        prefilled(&mut peer)
    });
    assert_eq!(again, [0, 99], "a new job frees the other idle slots");
}

#[test]
fn a_peer_whose_held_steps_missed_their_pass_holds_none_for_the_next() {
    let (mut peer, text) = (Peer::new(), true_text(300, 10));
    peer.start(PERFECT, 0, &text[..5], None);
    let sends = [6, 7].map(|length| {
        let orders = Orders { due_in: Duration::from_secs(5), ..orders(4) };
        let job = renewal(&text[..length], 1, orders, Breadth::default());
        peer.slots.handle(Slot { drafter: PERFECT, lane: 0 }, job, peer.now);
        peer.finish();
        !peer.drafts().is_empty()
    });
    assert_eq!(sends, [false, true]);
}

#[test]
fn once_its_held_draft_has_gone_a_peer_keeps_deep_steps_for_the_next_one() {
    let (mut peer, text) = (Peer::new(), true_text(300, 5));
    peer.start(PERFECT, 0, &text, None);
    let mut steps_in_each_draft = |steps| {
        let orders = Orders { due_in: Duration::from_millis(1), ..orders(steps) };
        let job = renewal(&text, 0, orders, Breadth::default());
        peer.slots.handle(Slot { drafter: PERFECT, lane: 0 }, job, peer.now);
        let drafts = std::iter::from_fn(|| peer.step().map(|_| peer.drafts()));
        Vec::from_iter(drafts.flatten().map(|draft| draft.steps.len()))
    };
    assert_eq!(steps_in_each_draft(20), [1; 8]);
    assert_eq!(steps_in_each_draft(4), [13]);
}

/// A model that has room for 100 tokens, and drafts nothing if it is given more.
struct Cramped(StandInDraft, usize);

impl DraftModel for Cramped {
    fn vocabulary(&self) -> &dyn model::Vocabulary {
        self.0.vocabulary()
    }

    fn context_tokens(&self) -> usize {
        100
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        self.1 = keep + tokens.len();
        self.0.prefill(keep, tokens);
    }

    fn skip(&mut self, tokens: &[Token], window: usize) {
        self.0.skip(tokens, window);
    }

    fn draft(
        &mut self,
        paths: &[Vec<Token>],
        sampler: &mut model::Sampler,
    ) -> Vec<Vec<model::DraftToken>> {
        match self.1 <= DraftModel::context_tokens(self) {
            true => self.0.draft(paths, sampler),
            false => vec![Vec::new(); paths.len()],
        }
    }
}

#[test]
fn a_text_that_is_too_long_for_a_peers_memory_is_drafted_from_a_window() {
    let text = true_text(5, 400);
    for first_length in [20, 100, 101, 300] {
        let mut peer = Peer::new();
        peer.slots.insert(SMALL, Box::new(Cramped(stand_in(1.0), 0)));
        peer.start(SMALL, 0, &text[..first_length], None);
        for length in (first_length..390).step_by(7) {
            peer.finish();
            let draft = peer.slots.poll_draft(peer.now).unwrap();
            assert!(draft.steps.iter().all(|step| !step.choices.is_empty()), "at {length} tokens");
            peer.renew(SMALL, &text[..length + 7], 7, 4);
        }
    }
}

/// A model that always offers eight choices, of which the first is a little the likeliest.
struct Unsure(StandInDraft);

impl DraftModel for Unsure {
    fn vocabulary(&self) -> &dyn model::Vocabulary {
        self.0.vocabulary()
    }

    fn prefill(&mut self, _: usize, _: &[Token]) {}

    fn skip(&mut self, _: &[Token], _: usize) {}

    fn draft(
        &mut self,
        paths: &[Vec<Token>],
        _: &mut model::Sampler,
    ) -> Vec<Vec<model::DraftToken>> {
        let choice = |id| model::DraftToken { token: Token(id), confidence: 0.3 / (1 + id) as f32 };
        vec![(0..8).map(choice).collect(); paths.len()]
    }
}

/// The steps that a member of a team makes, if it may hold them for `due_in` and is given this `breadth`.
fn members_steps(due_in: Duration, breadth: Breadth) -> Vec<protocol::drafting::Step> {
    let (mut peer, text) = (Peer::new(), true_text(300, 5));
    peer.slots.insert(SMALL, Box::new(Unsure(stand_in(0.7))));
    peer.start(SMALL, 0, &text, None);
    let orders = Orders { branch: vec![Token(50)], shape: Shape::Chain, due_in, ..orders(24) };
    peer.slots.handle(
        Slot { drafter: SMALL, lane: 0 },
        renewal(&text, 0, orders, breadth),
        peer.now,
    );
    peer.finish();
    peer.now += due_in;
    peer.drafts().into_iter().flat_map(|draft| draft.steps).collect()
}

fn branches(chances: &[f32]) -> Breadth {
    let branch = |(id, &chance)| Branch { path: vec![Token(id)], chance };
    Breadth { choices: 0, branches: (50..).zip(chances).map(branch).collect() }
}

#[test]
fn a_member_drafts_all_its_branches_and_goes_furthest_along_the_likeliest() {
    let steps = members_steps(Duration::from_secs(1), branches(&[0.2, 0.1, 0.05]));
    let on = |id| steps.iter().filter(|step| step.path[0] == Token(id)).count();
    assert!(on(50) > on(51) && on(51) > on(52) && on(52) > 0, "{steps:?}");
    assert_eq!(on(50) + on(51) + on(52), steps.len());
}

#[test]
fn a_member_follows_later_choices_only_while_it_holds_its_steps() {
    let takes_a_second_choice = |due_in| {
        members_steps(due_in, Breadth::default()).iter().any(|it| it.path.contains(&Token(1)))
    };
    assert_eq!([0, 1].map(Duration::from_secs).map(takes_a_second_choice), [false, true]);
}

#[test]
fn a_peer_sends_no_more_choices_than_its_anchor_has_said_that_it_takes() {
    let sent = |choices| {
        members_steps(Duration::ZERO, Breadth { choices, branches: Vec::new() })[0].choices.len()
    };
    assert_eq!([0, 6, u8::MAX].map(sent), [USUAL_CHOICES, 6, 8]);
}

#[test]
fn branches_that_make_no_sense_or_are_too_many_are_ignored() {
    let mut senseless = branches(&[f32::NAN, -1.0, f32::INFINITY, 0.5]);
    senseless.branches[3].path = vec![Token(1); MAX_DEPTH + 1];
    assert_eq!(members_steps(Duration::from_secs(1), senseless), []);
    let steps = members_steps(Duration::from_secs(1), branches(&[0.01; 100]));
    assert_eq!(steps.iter().filter(|step| step.path.len() == 1).count(), MAX_BRANCHES);
}

#[test]
fn a_member_ends_its_last_step_by_its_deadline_and_sends_one_draft() {
    let (mut peer, text) = (Peer::new(), true_text(300, 5));
    peer.start(PERFECT, 0, &text, None);
    peer.finish();
    peer.drafts();
    let (branch, due_in) = (vec![Token(50)], Duration::from_millis(45));
    let orders = Orders { branch, shape: Shape::Chain, due_in, ..orders(24) };
    let job = renewal(&text, 0, orders, Breadth::default());
    peer.slots.handle(Slot { drafter: PERFECT, lane: 0 }, job, peer.now);
    let drafts = std::iter::from_fn(|| peer.step().map(|_| peer.drafts().len()));
    assert_eq!(Vec::from_iter(drafts), [0, 0, 0, 1], "each step takes 10 ms");
}
