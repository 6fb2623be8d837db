//! The stand-in draft models are as good as real ones were measured to be, and no better.
//!
//! Run with `--nocapture` to see the figures.

use std::sync::LazyLock;

use draftmesh_stand_in::{StandInDraft, Target, Weights};
use model::{Chat, DraftModel, DraftToken, Message, Request, Role, Sampling, Token, generate};

/// How far a figure may be from the real one.
const TOLERANCE: f64 = 0.04;

/// SmolLM2-135M-Instruct, drafted by coarser quantisations of itself at temperature 0.7.
struct Measured {
    agreement: f32,
    without_shared_noise: f64,
    top_2: f64,
    top_4: f64,
    by_fifths: [f64; 5],
}

#[rustfmt::skip]
const MEASURED: [Measured; 3] = [
    Measured { agreement: 0.81, without_shared_noise: 0.57, top_2: 0.93, top_4: 0.98, by_fifths: [0.49, 0.70, 0.87, 0.98, 1.00] },
    Measured { agreement: 0.73, without_shared_noise: 0.53, top_2: 0.87, top_4: 0.95, by_fifths: [0.40, 0.57, 0.76, 0.91, 1.00] },
    Measured { agreement: 0.64, without_shared_noise: 0.48, top_2: 0.79, top_4: 0.89, by_fifths: [0.34, 0.47, 0.62, 0.81, 0.97] },
];

/// Streams like the benchmark's, from its shortest prompts and replies to its longest.
static STREAMS: LazyLock<Vec<(Request, Vec<Token>)>> = LazyLock::new(|| {
    // The midpoints of the eighths of the benchmark's distributions.
    const PROMPTS: [usize; 8] = [50, 90, 129, 174, 230, 310, 444, 795];
    const REPLIES: [u32; 8] = [109, 172, 227, 287, 357, 451, 595, 800];
    let weights = Weights::built_in();
    let mut target = Target::new(weights.clone());
    let stream = |seed: usize| {
        let content = weights.prose(seed as u64, PROMPTS[seed % 8]);
        let chat = Chat {
            temperature: 0.7,
            max_tokens: Some(REPLIES[seed / 8 % 8]),
            ignore_eos: true,
            ..Chat::new(vec![Message::new(Role::User, content)])
        };
        let request = chat.prepare(&*weights.tokenizer(), 8192, seed as i64).unwrap();
        let reply = generate(&mut target, &request).tokens;
        (request, reply)
    };
    (0..128).map(stream).collect()
});

/// What a draft model said at one position, and what the target then chose.
#[derive(Clone)]
struct Trial {
    drafts: Vec<DraftToken>,
    answer: Token,
}

impl Trial {
    fn right_within(&self, choices: usize) -> bool {
        self.drafts.iter().take(choices).any(|draft| draft.token == self.answer)
    }

    fn right_at(&self, rank: usize) -> bool {
        self.drafts.get(rank).is_some_and(|draft| draft.token == self.answer)
    }

    fn confidence(&self, rank: usize) -> f64 {
        self.drafts.get(rank).map_or(0.0, |draft| draft.confidence.into())
    }

    /// Ranks as the gap between the two best noisy scores does.
    fn margin(&self) -> f64 {
        self.confidence(0) / self.confidence(1)
    }
}

fn trials(agreement: f32) -> Vec<Trial> {
    trials_with(agreement, |sampling| sampling)
}

fn trials_with(agreement: f32, told: impl Fn(Sampling) -> Sampling) -> Vec<Trial> {
    let mut draft_model = StandInDraft::new(Weights::built_in(), agreement);
    let mut trials = Vec::new();
    for (request, reply) in STREAMS.iter() {
        draft_model.prefill(0, &request.prompt);
        for (position, &answer) in reply.iter().enumerate() {
            let drafts = draft_model.draft(&[vec![]], &mut told(request.sampling).into()).remove(0);
            trials.push(Trial { drafts, answer });
            draft_model.prefill(request.prompt.len() + position, &[answer]);
        }
    }
    trials
}

fn mean<T>(items: &[T], value: impl Fn(&T) -> f64) -> f64 {
    items.iter().map(value).sum::<f64>() / items.len() as f64
}

fn share<T>(items: &[T], holds: impl Fn(&T) -> bool) -> f64 {
    mean(items, |item| holds(item).into())
}

/// The mean of `value` in each fifth of the trials, from the lowest `key` to the highest.
fn by_fifths(
    trials: &[Trial],
    key: impl Fn(&Trial) -> f64,
    value: impl Fn(&Trial) -> f64,
) -> Vec<f64> {
    let mut sorted: Vec<&Trial> = trials.iter().collect();
    sorted.sort_by(|left, right| key(left).total_cmp(&key(right)));
    let fifths = sorted.chunks(trials.len().div_ceil(5));
    fifths.map(|fifth| mean(fifth, |trial| value(trial))).collect()
}

fn right_by_fifths(trials: &[Trial], key: impl Fn(&Trial) -> f64) -> Vec<f64> {
    by_fifths(trials, key, |trial| trial.right_at(0).into())
}

/// Between the misses of paired trials.
fn correlation(left: &[Trial], right: &[Trial]) -> f64 {
    let pairs: Vec<_> =
        left.iter().zip(right).map(|(a, b)| (a.right_at(0), b.right_at(0))).collect();
    let (p, q) = (share(&pairs, |pair| pair.0), share(&pairs, |pair| pair.1));
    (share(&pairs, |pair| pair.0 && pair.1) - p * q) / (p * (1.0 - p) * q * (1.0 - q)).sqrt()
}

#[track_caller]
fn assert_near(what: &str, found: &[f64], wanted: &[f64], tolerance: f64) {
    println!("{what}: {found:.3?}, against {wanted:.2?}");
    let near = found.iter().zip(wanted).all(|(found, wanted)| (found - wanted).abs() <= tolerance);
    assert!(near, "{what}: {found:.3?} is not within {tolerance} of {wanted:.2?}");
}

#[test]
fn the_first_choice_is_right_as_often_as_was_asked() {
    for agreement in [0.0, 0.15, 0.25, 0.5, 0.64, 0.73, 0.8, 0.9] {
        let right = share(&trials(agreement), |trial| trial.right_at(0));
        assert_near("first choice", &[right], &[agreement.into()], 0.015);
    }
    assert!(trials(1.0).iter().all(|trial| trial.right_at(0)));
}

#[test]
fn later_choices_are_right_as_often_as_a_real_drafters() {
    for real in MEASURED {
        let trials = trials(real.agreement);
        let found = [2, 4].map(|choices| share(&trials, |trial| trial.right_within(choices)));
        assert_near("top 2, top 4", &found, &[real.top_2, real.top_4], TOLERANCE);
    }
}

#[test]
fn margin_and_confidence_tell_as_much_as_a_real_drafters_margin() {
    for real in MEASURED {
        let trials = trials(real.agreement);
        let by_margin = right_by_fifths(&trials, Trial::margin);
        assert_near("by margin", &by_margin, &real.by_fifths, TOLERANCE);
        let by_confidence = right_by_fifths(&trials, |trial| trial.confidence(0));
        assert_near("by confidence", &by_confidence, &real.by_fifths, TOLERANCE);
    }
}

#[test]
fn without_the_noise_key_it_does_as_badly_as_a_real_drafter() {
    for real in MEASURED {
        let trials = trials_with(real.agreement, |told| Sampling { key: !told.key, ..told });
        let right = share(&trials, |trial| trial.right_at(0));
        assert_near("without shared noise", &[right], &[real.without_shared_noise], TOLERANCE);
    }
}

#[test]
fn every_draft_is_right_about_as_often_as_it_claims() {
    for agreement in [0.64, 0.73, 0.8] {
        let trials = trials(agreement);
        for rank in 0..4 {
            let confidence = |trial: &Trial| trial.confidence(rank);
            let right = by_fifths(&trials, confidence, |trial| trial.right_at(rank).into());
            let claimed = by_fifths(&trials, confidence, confidence);
            assert_near(&format!("draft {rank} at {agreement}"), &right, &claimed, 0.06);
        }
    }
}

/// If they did, some third or fourth guess would be a better bet than the one above it.
#[test]
fn later_drafts_and_their_confidences_do_not_give_the_answer_away() {
    for agreement in [0.25, 0.64, 0.8] {
        let trials = trials(agreement);
        for rank in 1..4 {
            let advantage = |trial: &Trial| {
                f64::from(trial.right_at(rank)) - f64::from(trial.right_at(rank - 1))
            };
            for clue in 0..4 {
                let fifths = by_fifths(&trials, |trial| trial.confidence(clue), advantage);
                assert!(fifths.iter().all(|&gain| gain < 0.005), "{agreement} {rank}: {fifths:?}");
            }
        }
    }
}

/// The only weak draft model measured is prompt lookup, which gains 0.03 and 0.06 from its later choices.
#[test]
fn a_weak_drafters_later_choices_and_confidence_are_weak_too() {
    let [least_sure, .., surest] = MEASURED[2].by_fifths;
    for agreement in [0.15, 0.25] {
        let trials = trials(agreement);
        let [top_1, top_2, top_4] =
            [1, 2, 4].map(|n| share(&trials, |trial| trial.right_within(n)));
        let fifths = right_by_fifths(&trials, |trial| trial.confidence(0));
        println!("{top_1:.3} {top_2:.3} {top_4:.3}, by confidence {fifths:.3?}");
        assert!(top_2 - top_1 <= 0.03 + TOLERANCE && top_4 - top_1 <= 0.06 + TOLERANCE);
        assert!(fifths[4] - fifths[0] <= surest - least_sure + TOLERANCE);
    }
}

#[test]
fn misses_of_different_draft_models_go_together() {
    let agreements = [0.15, 0.25, 0.64, 0.73, 0.8];
    let models = agreements.map(|agreement| (f64::from(agreement), trials(agreement)));
    for (index, (p, weaker)) in models.iter().enumerate() {
        for (q, stronger) in &models[index + 1..] {
            // Models far apart cannot reach 0.3, even if the weaker is right only where the stronger is.
            let ceiling = (p * (1.0 - q) / (q * (1.0 - p))).sqrt();
            let found = correlation(weaker, stronger);
            println!("{p:.2} with {q:.2}: {found:.3}, of a possible {ceiling:.3}");
            assert!(found >= f64::min(0.3, ceiling - 0.02));
        }
    }
}

#[test]
fn a_miss_says_little_about_the_next_position() {
    for real in MEASURED {
        let trials = trials(real.agreement);
        assert_near("neighbouring misses", &[correlation(&trials, &trials[1..])], &[0.0], 0.1);
    }
}

#[test]
fn voting_conjures_no_accuracy() {
    let models = [0.8, 0.73, 0.64, 0.25, 0.15].map(trials);
    let positions: Vec<usize> = (0..models[0].len()).collect();
    let best = share(&models[0], |trial| trial.right_at(0));

    let by_majority = share(&positions, |&at| {
        let votes =
            |token| models.iter().filter(|model| model[at].drafts[0].token == token).count();
        // The last of equals wins, so ties go to the best model.
        let choices = models.iter().rev().map(|model| model[at].drafts[0].token);
        choices.max_by_key(|&token| votes(token)) == Some(models[0][at].answer)
    });
    let by_confidence = share(&positions, |&at| {
        let drafts = || models[..3].iter().flat_map(|model| &model[at].drafts);
        let support = |token| -> f32 {
            drafts().filter(|draft| draft.token == token).map(|draft| draft.confidence).sum()
        };
        let winner = drafts().max_by(|a, b| support(a.token).total_cmp(&support(b.token)));
        winner.is_some_and(|draft| draft.token == models[0][at].answer)
    });
    let two_opinions =
        share(&positions, |&at| models[..2].iter().any(|model| model[at].right_at(0)));
    let two_choices = share(&models[0], |trial| trial.right_within(2));

    println!("best {best:.3}, by majority {by_majority:.3}, by confidence {by_confidence:.3}");
    println!("two opinions {two_opinions:.3}, two choices {two_choices:.3}");
    assert!(by_majority.max(by_confidence) <= best + 0.005);
    assert!(two_opinions <= 0.90 && two_opinions < two_choices);
}

#[test]
fn drafts_depend_on_the_text_and_not_on_who_read_it_or_how() {
    let (request, reply) = &STREAMS[0];
    let paths: Vec<Vec<Token>> = (0..40).map(|length| reply[..length].to_vec()).collect();
    for agreement in [0.25, 0.8] {
        let mut other = StandInDraft::new(Weights::built_in(), agreement);
        other.prefill(0, &[&request.prompt[..5], reply].concat());
        other.prefill(5, &request.prompt[5..]);
        let one_by_one = trials(agreement).into_iter().take(40).map(|trial| trial.drafts);
        assert_eq!(
            other.draft(&paths, &mut request.sampling.into()),
            one_by_one.collect::<Vec<_>>()
        );
    }
}

#[test]
fn nonsense_from_an_anchor_still_gets_a_draft() {
    let mut draft_model = StandInDraft::new(Weights::built_in(), 0.25);
    draft_model.prefill(9, &[Token(u32::MAX)]);
    for number in [f32::NAN, f32::INFINITY, -1.0, 0.0] {
        let sampling =
            Sampling { key: 0, temperature: number, top_k: 1, top_p: number, banned: None };
        assert_eq!(draft_model.draft(&[vec![Token(u32::MAX)]], &mut sampling.into())[0].len(), 1);
    }
}

#[test]
fn prompt_lookup_finds_the_text_no_easier_than_real_text() {
    /// What followed the latest earlier occurrence of the longest suffix, of up to four tokens.
    fn look_up(text: &[Token]) -> Option<Token> {
        (1..=4).rev().find_map(|length| {
            let suffix = &text[text.len() - length..];
            text.windows(length + 1).rfind(|run| run.starts_with(suffix)).map(|run| run[length])
        })
    }
    let mut hits = Vec::new();
    for (request, reply) in STREAMS.iter() {
        let text = [&request.prompt[..], reply].concat();
        hits.extend(
            (request.prompt.len()..text.len()).map(|at| look_up(&text[..at]) == Some(text[at])),
        );
    }
    let right = share(&hits, |&hit| hit);
    println!("prompt lookup: {right:.3} of {} positions", hits.len());
    assert!(right <= 0.22);
}
