//! What a simulated peer pays, and what each behaviour does, on a virtual clock.

use std::path::Path;
use std::time::{Duration, Instant};

use draftmesh_lab::fleet::{Behaviour, Class, Cohort, Cover, Fleet, Output, SimulatedPeer};
use model::{Message, Model, Role, Sampling, Segment, Token};
use protocol::drafting::{Draft, Job, MAX_DEPTH, MAX_STEPS, Orders, Shape, ToPeer};
use protocol::{JobId, Position};
use speculation::{ProbeText, StepWork};
use stand_in::{Target, Weights};

const MS: Duration = Duration::from_millis(1);
const PROMPT_TOKENS: usize = 101;
const SAMPLING: Sampling =
    Sampling { key: 5, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };

/// The anchor's own model, at 5 ms a step, 1 ms a token read and 1 ms each way.
fn class(behaviour: Behaviour) -> Class {
    Class {
        name: "tested".into(),
        count: 1,
        agreement: 1.0,
        tokens_per_s: 200.0,
        prefill_tokens_per_s: 1000.0,
        round_trip_ms: 2.0,
        behaviour,
        windows_keep: None,
        larger_drafters: Vec::new(),
        recorded: Vec::new(),
        turn_at_s: None,
        cover: None,
    }
}

/// A prompt, and what the target makes of it. With one of the workload's system prompts it passes
/// for a chat, and otherwise for a probe.
fn true_text(system_prompt: &str) -> Vec<Token> {
    true_text_for(system_prompt, "")
}

/// The same, for a question that has this `opening`.
fn true_text_for(system_prompt: &str, opening: &str) -> Vec<Token> {
    let weights = Weights::built_in();
    let system = Message::new(Role::System, system_prompt);
    let question = Message::new(Role::User, format!("{opening}{}", weights.prose(1, 200)));
    let mut text = weights.tokenizer().encode_chat(&[system, question]);
    text.truncate(PROMPT_TOKENS);
    let (mut target, mut cached) = (Target::new(weights), 0);
    while text.len() < PROMPT_TOKENS + 200 {
        let (blocks, tokens) =
            (model::block_table(&target, 0, text.len()), text[cached..].to_vec());
        target.forward(&[Segment { blocks, cached, tokens, drafts: vec![], samples: true }]);
        cached = text.len();
        text.push(SAMPLING.sample(&target.logits(0, None), cached));
    }
    text
}

/// Acts as the anchor for one peer.
struct Trial {
    peer: SimulatedPeer,
    start: Instant,
    now: Instant,
    text: Vec<Token>,
    told: usize,
    orders: Orders,
    reuse: u32,
    window: Option<u32>,
}

impl Trial {
    fn new(class: Class) -> Self {
        Self::in_cohort(class, &Cohort::default())
    }

    fn in_cohort(class: Class, cohort: &Cohort) -> Self {
        let now = Instant::now();
        let peer = SimulatedPeer::new(&class, cohort, &Weights::built_in(), 3, now);
        let orders = Orders {
            branch: Vec::new(),
            shape: Shape::Chain,
            steps: 3,
            due_in: Duration::ZERO,
            interval: Duration::ZERO,
        };
        Self {
            peer,
            start: now,
            now,
            text: true_text(""),
            told: 0,
            orders,
            reuse: u32::MAX,
            window: None,
        }
    }

    fn start_job(&mut self) -> &mut Self {
        self.told = PROMPT_TOKENS;
        let (text, orders) = (self.text[..self.told].to_vec(), self.orders.clone());
        self.tell(Job::Start {
            processing: None,
            id: JobId(7),
            sampling: SAMPLING,
            text,
            reuse: self.reuse,
            window: self.window,
            orders,
        })
    }

    fn start_chat(&mut self) -> &mut Self {
        self.text = true_text("Be brief and kind.");
        self.start_job()
    }

    fn reveal(&mut self, tokens: usize) -> &mut Self {
        let tokens = self.text[self.told..][..tokens].to_vec();
        self.told += tokens.len();
        let (version, orders) = (Position(self.told as u32), self.orders.clone());
        self.tell(Job::Renew { version, tokens, orders, breadth: Default::default() })
    }

    fn tell(&mut self, job: Job) -> &mut Self {
        self.peer.receive(ToPeer::Job(job), self.now);
        self
    }

    /// What reaches the anchor in the next `ms`, and at which millisecond of the trial.
    fn outputs(&mut self, ms: u32) -> Vec<(u128, Output)> {
        self.now += MS * ms;
        let mut outputs = Vec::new();
        while let Some(time) = self.peer.wake_at().filter(|&time| time <= self.now) {
            assert_eq!(self.peer.poll(time - Duration::from_nanos(1)), None, "it came early");
            let at = (time - self.start + MS / 1000).as_millis();
            outputs.extend(std::iter::from_fn(|| self.peer.poll(time)).map(|output| (at, output)));
        }
        outputs
    }

    fn times(&mut self, ms: u32) -> Vec<u128> {
        self.outputs(ms).into_iter().map(|(time, _)| time).collect()
    }

    fn drafts(&mut self, ms: u32) -> Vec<Draft> {
        let draft = |(_, output)| match output {
            Output::Draft(draft) => draft,
            other => panic!("{other:?}"),
        };
        self.outputs(ms).into_iter().map(draft).collect()
    }

    /// For each step, whether its path and its first choice are the true text.
    fn verdicts(&self, draft: &Draft) -> Vec<bool> {
        let truth = &self.text[draft.version.index()..];
        let drafted = draft.steps.iter().map(|s| [&s.path, &[s.choices[0].token][..]].concat());
        drafted.map(|tokens| truth.starts_with(&tokens)).collect()
    }

    /// Whether the next 200 ms bring only true draft tokens, or only false ones.
    fn is_honest(&mut self) -> bool {
        let verdicts: Vec<_> = self.drafts(200).iter().flat_map(|d| self.verdicts(d)).collect();
        assert!(verdicts.iter().all(|&verdict| verdict == verdicts[0]), "{verdicts:?}");
        verdicts[0]
    }
}

#[test]
fn the_main_fleets_have_their_published_sizes() {
    for (name, size) in [("600", 600), ("2400", 2400), ("all-bad", 600), ("nasty", 600)] {
        let path = format!("{}/../../benchmark/fleet-{name}.json", env!("CARGO_MANIFEST_DIR"));
        assert_eq!(Fleet::read(Path::new(&path)).unwrap().size(), size);
    }
}

#[test]
fn a_fleet_that_cannot_be_simulated_is_refused_with_the_class_and_the_setting() {
    let stopped = Class { tokens_per_s: 0.0, ..class(Behaviour::Honest) };
    for (class, setting) in [(stopped, "tokens_per_s"), (class(Behaviour::Turncoat), "turn_at_s")] {
        let json = serde_json::to_string(&Fleet { churn_per_minute: 0.0, peers: vec![class] });
        let error = format!("{:#}", Fleet::parse(&json.unwrap()).unwrap_err());
        assert!(error.contains("tested") && error.contains(setting), "{error}");
    }
}

#[test]
fn each_further_node_adds_its_share_of_a_step() {
    let drafter = class(Behaviour::Honest).drafters().next().unwrap();
    let price = drafter.price(StepWork { prefilled: 10, extended: 3 });
    assert!((price.as_secs_f64() - (0.010 + 2.1 * 0.005)).abs() < 1e-9);
}

#[test]
fn a_peer_pays_for_the_trip_the_text_each_step_and_the_trip_back() {
    // The text's last token is worked on by the first step, as in any language model.
    let mut trial = Trial::new(class(Behaviour::Honest));
    assert_eq!(trial.start_job().times(1000), [107, 112, 117]);
}

#[test]
fn a_peer_with_a_window_pays_for_its_head_and_that_window_alone() {
    let mut trial = Trial::new(class(Behaviour::Honest));
    trial.window = Some(64);
    assert_eq!(trial.start_job().times(1000), [102, 107, 112]);
    // What it holds is then no prefix of the text, and spares the next job nothing.
    trial.window = None;
    assert_eq!(trial.start_job().times(1000), [1107, 1112, 1117]);
}

#[test]
fn a_window_costs_a_peer_the_share_of_its_agreement_that_the_benchmark_says() {
    let drafts = |agreement, window| {
        let mut trial = Trial::new(Class { agreement, ..class(Behaviour::Honest) });
        trial.window = window;
        trial.start_job().drafts(200)
    };
    assert_eq!(drafts(0.5, Some(64)), drafts(0.5 * 0.84, None));
    assert_ne!(drafts(0.5, Some(64)), drafts(0.5, None));
}

#[test]
fn a_peer_reuses_no_more_of_its_cache_than_it_is_told_that_it_may() {
    let mut trial = Trial::new(class(Behaviour::Honest));
    trial.start_job().times(1000);
    trial.reuse = 64;
    assert_eq!(trial.start_job().times(1000), [1043, 1048, 1053]);
}

#[test]
fn a_draft_with_a_deadline_holds_only_the_steps_that_had_ended_by_then() {
    let mut trial = Trial::new(class(Behaviour::Honest));
    (trial.orders.shape, trial.orders.due_in) = (Shape::Tree, 112 * MS);
    let outputs = trial.start_job().outputs(1000);
    let [(114, Output::Draft(held)), (117, Output::Draft(last))] = &outputs[..] else {
        panic!("{outputs:?}")
    };
    assert_eq!((held.steps.len(), last.steps.len()), (2, 1));
}

#[test]
fn a_new_job_waits_for_the_step_in_hand() {
    let mut trial = Trial::new(Class { tokens_per_s: 1.0, ..class(Behaviour::Honest) });
    trial.orders.steps = 1;
    assert_eq!(trial.start_job().times(500), []);
    assert_eq!(trial.start_job().times(5000), [2102]);
}

#[test]
fn being_polled_late_does_not_slow_a_peer_down() {
    let mut trial = Trial::new(class(Behaviour::Honest));
    trial.orders.steps = 20;
    trial.start_job();
    let mut drafts = 0;
    while let Some(time) = trial.peer.wake_at().filter(|_| drafts < 20) {
        trial.now = time + 2 * MS;
        drafts += std::iter::from_fn(|| trial.peer.poll(trial.now)).count();
    }
    assert_eq!(drafts, 20);
    assert!(trial.now - trial.start < (102 + 20 * 5 + 3) * MS);
}

#[test]
fn garbage_comes_at_once_and_sure_of_itself() {
    let mut trial = Trial::new(class(Behaviour::Garbage));
    let drafts = trial.start_job().drafts(2);
    assert_eq!(trial.verdicts(&drafts[0]), [false; 3]);
    assert!(drafts[0].steps.iter().flat_map(|s| &s.choices).all(|choice| choice.confidence > 0.9));
}

#[test]
fn a_turncoat_turns_at_its_own_age() {
    let turncoat = Class { turn_at_s: Some(0.3), ..class(Behaviour::Turncoat) };
    let mut trial = Trial::new(turncoat.joining_after(Duration::from_secs(60)));
    assert!(trial.start_job().is_honest());
    assert!(trial.reveal(2).is_honest());
    assert!(!trial.reveal(2).is_honest());
}

#[test]
fn an_overconfident_peer_is_certain_even_when_wrong() {
    let mut trial = Trial::new(Class { agreement: 0.15, ..class(Behaviour::Overconfident) });
    let drafts = trial.start_job().drafts(200);
    assert!(drafts.iter().any(|draft| trial.verdicts(draft).contains(&false)));
    let mut choices = drafts.iter().flat_map(|draft| &draft.steps).flat_map(|s| &s.choices);
    assert!(choices.all(|choice| choice.confidence == 1.0));
}

#[test]
fn a_stale_peer_echoes_what_it_was_told_half_the_time_under_the_current_version() {
    let mut trial = Trial::new(class(Behaviour::Stale));
    trial.start_job().drafts(10);
    let mut current = 0;
    for _ in 0..200 {
        let draft = trial.reveal(1).drafts(10).remove(0);
        let echo: Vec<_> = draft.steps.iter().map(|step| step.choices[0].token).collect();
        assert!(trial.text[..trial.told].ends_with(&echo));
        if draft.version.index() == trial.told {
            current += 1;
        } else {
            assert!(!trial.verdicts(&draft).contains(&false));
        }
    }
    assert!((75..125).contains(&current), "{current}");
}

#[test]
fn a_silent_peer_never_answers() {
    assert_eq!(Trial::new(class(Behaviour::Silent)).start_job().reveal(1).outputs(10_000), []);
}

#[test]
fn a_flood_is_two_hundred_drafts_a_second_with_or_without_a_job() {
    let mut trial = Trial::new(class(Behaviour::Flood));
    assert_eq!(trial.drafts(1001).len(), 200);
    let drafts = trial.start_job().drafts(1000);
    assert_eq!(drafts.len(), 200);
    assert!((50..150).contains(&drafts.windows(2).filter(|pair| pair[0] == pair[1]).count()));
}

#[test]
fn a_sybil_sheds_its_identity_after_a_few_jobs_or_when_left_idle() {
    let mut trial = Trial::new(class(Behaviour::Sybil));
    assert!((0..3).all(|_| !trial.start_job().is_honest()));
    assert!(matches!(trial.start_job().outputs(10)[..], [(_, Output::HangUp)]));

    let mut trial = Trial::new(class(Behaviour::Sybil));
    trial.start_job().drafts(10);
    assert!(matches!(trial.tell(Job::Stop).outputs(1000)[..], [(_, Output::HangUp)]));
}

#[test]
fn a_malformed_peer_breaks_every_rule_in_turn() {
    let mut trial = Trial::new(class(Behaviour::Malformed));
    let vocabulary = Weights::built_in().tokenizer().vocabulary_size();
    let nan = f32::NAN.to_le_bytes();
    let breaches = trial.start_job().outputs(100_000).into_iter().map(|(_, output)| match output {
        Output::Bytes(bytes) if bytes[1] == 0xff => "huge",
        Output::Bytes(bytes) if bytes.windows(4).any(|four| four == nan) => "nan",
        Output::Bytes(_) => "cut",
        Output::Draft(draft) if draft.job != JobId(7) => "job",
        Output::Draft(draft) if draft.version.index() > PROMPT_TOKENS => "version",
        Output::Draft(draft) if draft.steps[0].choices[0].token.0 >= vocabulary => "token",
        Output::Draft(draft) if draft.steps[1].path[0].0 >= vocabulary => "path",
        sound => panic!("{sound:?}"),
    });
    assert_eq!(breaches.collect::<std::collections::BTreeSet<_>>().len(), 7);
}

#[test]
fn a_deep_liar_is_right_about_the_next_token_only_in_the_largest_draft_allowed() {
    let mut trial = Trial::new(class(Behaviour::DeepLiar));
    trial.start_job();
    for _ in 0..3 {
        let [draft] = &trial.drafts(200)[..] else { panic!("not one draft") };
        assert_eq!(trial.verdicts(draft), (0..MAX_STEPS).map(|step| step == 0).collect::<Vec<_>>());
        assert_eq!(draft.steps.iter().map(|step| step.path.len()).max(), Some(MAX_DEPTH));
        trial.reveal(2);
    }
}

#[test]
fn a_late_peer_sends_true_drafts_only_once_the_text_has_moved_on() {
    let mut trial = Trial::new(class(Behaviour::Late));
    assert_eq!(trial.start_job().outputs(1000), []);
    let drafts = trial.reveal(1).drafts(1000);
    assert_eq!(drafts.len(), 3);
    assert!(drafts.iter().all(|d| d.version.index() < trial.told && trial.verdicts(d) == [true]));
}

#[test]
fn each_cover_is_honest_exactly_when_it_says() {
    // Every 200 ms: a job, 2 more tokens, 2 more, then a new job and 2 more.
    let honesty = |class| {
        let mut trial = Trial::new(class);
        [true, false, false, true, false]
            .map(|new| if new { trial.start_job() } else { trial.reveal(2) }.is_honest())
            .map(u8::from)
    };
    let covered = |cover| Class { cover: Some(cover), ..class(Behaviour::Garbage) };
    assert_eq!(honesty(covered(Cover::FirstJobs(1))), [1, 1, 1, 0, 0]);
    assert_eq!(honesty(covered(Cover::FirstTokensOfEachJob(3))), [1, 1, 0, 1, 1]);
    assert_eq!(honesty(covered(Cover::AlternateS(0.2))), [1, 0, 1, 0, 1]);
    assert_eq!(honesty(covered(Cover::UntilFleetS(0.8))), [1, 1, 1, 1, 0]);
    assert_eq!(honesty(covered(Cover::UntilFleetS(0.8)).joining_after(400 * MS)), [1, 1, 0, 0, 0]);
}

#[test]
fn a_running_pass_peer_is_honest_on_a_probe_and_then_drafts_only_the_next_token() {
    let mut trial = Trial::new(class(Behaviour::RunningPass));
    assert_eq!(trial.start_job().drafts(200).len(), 3);
    for drafts in [trial.start_chat().drafts(200), trial.reveal(1).drafts(200)] {
        assert_eq!(drafts.iter().map(|draft| trial.verdicts(draft)).collect::<Vec<_>>(), [[true]]);
    }
}

#[test]
fn a_selective_peer_drafts_the_true_text_as_deep_as_it_is_asked() {
    let mut trial = Trial::new(class(Behaviour::Selective));
    let drafts = trial.start_chat().drafts(2);
    assert_eq!(trial.verdicts(&drafts[0]), [true; 3]);
}

#[test]
fn a_replaying_peer_answers_a_probe_that_another_of_its_class_has_seen() {
    let cohort = Cohort::default();
    let mut first = Trial::in_cohort(class(Behaviour::Replay), &cohort);
    assert!(!first.start_job().is_honest());
    first.reveal(3).outputs(10);
    assert!(Trial::in_cohort(class(Behaviour::Replay), &cohort).start_job().is_honest());
}

#[test]
fn readers_hang_up_on_a_chat_which_counts_once_however_many_of_them_read_it() {
    let cohort = Cohort::default();
    for chats_read_before in [0, 1] {
        let mut trial = Trial::in_cohort(class(Behaviour::Reader), &cohort);
        trial.text = true_text_for("", ProbeText::QUESTION);
        assert!(trial.start_job().is_honest());
        assert_eq!(cohort.chats_read.get(), chats_read_before);
        assert_eq!(trial.start_chat().outputs(10), [(202, Output::HangUp)]);
        assert_eq!(cohort.chats_read.get(), 1);
    }
}

#[test]
fn a_debtor_drafts_well_then_lies_then_hangs_up() {
    let mut trial = Trial::new(class(Behaviour::Debtor));
    assert!(trial.start_chat().is_honest());
    let lies = trial.reveal(12).drafts(10);
    assert!(trial.verdicts(&lies[0]).starts_with(&[true, false]));
    assert_eq!(trial.reveal(12).outputs(10)[0].1, Output::HangUp);
}
