//! `draftmesh predict`: whether drafts will help a real model on this machine.

use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cli::drafters::{self, Share};
use cli::models::Choice;
use model::{BatchDraftModel, Chat, Fingerprint, Message, Role};

use crate::bench::Arm;
use crate::fleet::RecordedDrafter;
use crate::prediction::{self, Evening, FEWEST_STREAMS_WITH_PEERS, Measurements, Shape};
use crate::questions::Questions;

const ARMS: [(Arm, &str); 4] = [
    (Arm::NoPeers, "no drafts"),
    (Arm::SelfDraft, "anchor's own"),
    (Arm::Mesh, "peers alone"),
    (Arm::Both, "both"),
];
/// A smaller gain than this is within the prediction's error.
const CLEAR_GAIN: f64 = 1.15;
/// This many replies give a drafter's agreement to within about 0.02.
const USUAL_QUESTIONS: u64 = 16;
/// More would add time, and little precision.
const MOST_QUESTIONS: usize = 32;
const MOST_RECORDED_TOKENS: u16 = 256;

#[derive(clap::Args)]
#[command(mut_arg("model", |model| model.required_unless_present("from").help("The target model")))]
#[command(mut_arg("corpus", |corpus| corpus.hide(true)))]
pub(crate) struct Flags {
    #[command(flatten)]
    choice: Choice,
    /// A much smaller model. Give this once for each
    #[arg(long, value_name = "MODEL", required_unless_present = "from")]
    draft_model: Vec<PathBuf>,
    /// Whether peers may also draft with the target's own weights
    #[arg(long, value_name = "WHAT", default_value_t)]
    share_model: Share,
    /// The loads to predict, as streams that are running on each anchor
    #[arg(long, value_delimiter = ',', default_value = "1,4,16,32", value_name = "N,..")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=256))]
    streams: Vec<u16>,
    /// The mean length of a prompt
    #[arg(long, default_value_t = 200, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(Shape::PROMPT_TOKENS))]
    prompt_tokens: u16,
    /// The mean length of a reply
    #[arg(long, default_value_t = 320, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(Shape::REPLY_TOKENS))]
    reply_tokens: u16,
    /// Measure the agreement on these questions, one on each line [default: built-in ones]
    #[arg(long, value_name = "FILE")]
    questions: Option<PathBuf>,
    /// The peers that each anchor has [default: one for each stream]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    peers: Option<u16>,
    /// How many tokens a second a peer drafts with the smallest model [default: as many as
    /// --peer-threads do here, with AVX2]
    #[arg(long, value_name = "N")]
    peer_tokens_per_s: Option<NonZero<u16>>,
    /// The threads of a peer
    #[arg(long, default_value = "2", value_name = "N")]
    peer_threads: NonZero<u16>,
    /// The round trip between a peer and its anchor
    #[arg(long, default_value_t = 2, value_name = "MS")]
    round_trip_ms: u16,
    /// Write the measured times and the recorded drafts to this file
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Load no model, and predict from a file that --save wrote
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["model", "draft_model", "share_model", "questions", "threads"])]
    #[arg(conflicts_with_all = ["prompt_tokens", "reply_tokens", "peer_threads"])]
    from: Option<PathBuf>,
}

pub(crate) fn run(mut flags: Flags) -> Result<()> {
    let mut measured = match &flags.from {
        Some(path) => {
            read(path).with_context(|| format!("--from: cannot use {}", path.display()))?
        }
        None => flags.measure()?,
    };
    if let Some(path) = &flags.save {
        std::fs::write(path, serde_json::to_string(&measured)?)
            .with_context(|| format!("--save: cannot write {}", path.display()))?;
    }
    if let Some(speed) = flags.peer_tokens_per_s {
        // Such a peer is taken to be as much faster or slower than this machine at all its work.
        let factor = measured.summary(&measured.drafters[0]).tokens_per_s / f64::from(speed.get());
        measured.drafters.iter_mut().for_each(|drafter| drafter.passes.stretch(factor));
    }
    describe(&measured, flags.round_trip_ms);
    flags.predict(&measured);
    Ok(())
}

fn read(path: &Path) -> Result<Measurements> {
    let measured: Measurements = serde_json::from_str(&text_file::read(path)?)?;
    ensure!(measured.are_complete(), "some of its measurements are missing or impossible");
    Ok(measured)
}

impl Flags {
    fn measure(&mut self) -> Result<Measurements> {
        let shape = Shape {
            prompt_tokens: self.prompt_tokens.into(),
            reply_tokens: self.reply_tokens.into(),
            streams: self.streams.iter().max().map_or(1, |&most| most.into()),
        };
        let (chats, files) = (self.chats()?, self.resolve_drafters()?);
        eprintln!("Loading the models. Keep this machine otherwise idle for a few minutes.");
        let mut target = self.choice.load(None)?.model;
        let vocabulary = target.tokenizer().fingerprint();
        ensure!(
            shape.prompt_tokens + shape.reply_tokens + 2 * target.block_tokens()
                <= target.context_tokens(),
            "--prompt-tokens and --reply-tokens do not fit in this model's context"
        );
        let time = |hardware, file, shape| {
            anyhow::Ok(prediction::time_draft_model(&mut *load(hardware, file, vocabulary)?, shape))
        };
        let own_drafter = time(&self.choice, &files[0], shape)?;
        eprintln!("Answering the questions, and timing the target...");
        let tokens = self.reply_tokens.min(MOST_RECORDED_TOKENS);
        let answers = prediction::answer(&mut *target, &chats, tokens.into())?;
        let texts = Vec::from_iter(answers.iter().map(|answer| answer.text()));
        let passes = prediction::time_target(&mut *target, shape, &texts);
        drop(target);

        let peer = Choice {
            threads: Some(self.peer_threads),
            instructions: cli::models::desktop_instructions(),
            ..self.choice.clone()
        };
        let mut drafters = Vec::new();
        for file in &files {
            let name = model::name(Some(file));
            eprintln!("Recording and timing the drafts of {name}...");
            let recording =
                prediction::record(&mut *load(&self.choice, file, vocabulary)?, &answers);
            let passes = time(&peer, file, Shape { streams: 1, ..shape })?;
            drafters.push(RecordedDrafter { name, recording: recording.into(), passes });
        }
        Ok(Measurements { shape, target: passes, own_drafter, drafters })
    }

    /// Fetches the models. Returns the files that peers would be offered, smallest first.
    fn resolve_drafters(&mut self) -> Result<Vec<PathBuf>> {
        self.choice.resolve()?;
        drafters::resolve("--draft-model", &mut self.draft_model, self.choice.model.as_deref())?;
        let target = self.choice.model.as_deref().context("give --model")?;
        Ok(drafters::offered(target, &self.draft_model, self.share_model))
    }

    fn chats(&self) -> Result<Vec<Chat>> {
        let Some(path) = &self.questions else {
            let questions = Questions::new(0, MOST_RECORDED_TOKENS.into());
            return Ok((0..USUAL_QUESTIONS).map(|number| questions.request(number).chat).collect());
        };
        let text = text_file::read(path).context("cannot read --questions")?;
        let lines = text.lines().filter(|line| !line.trim().is_empty()).take(MOST_QUESTIONS);
        let chats: Vec<_> = lines.map(|it| Chat::new(vec![Message::new(Role::User, it)])).collect();
        ensure!(!chats.is_empty(), "--questions is empty");
        Ok(chats)
    }

    fn predict(&self, measured: &Measurements) {
        println!("\nExpected time per output token, as the median over replies:\n");
        let headings = ARMS.map(|(_, heading)| format!("{heading:>20}")).concat();
        println!("streams  peers{headings}  ceiling");
        let (mut helped, mut unhelped, mut unpredicted) = (Vec::new(), Vec::new(), Vec::new());
        for &streams in &self.streams {
            let (streams, peers) = (streams.into(), self.peers.unwrap_or(streams).into());
            let evening = Evening { streams, peers, round_trip_ms: self.round_trip_ms.into() };
            let times = std::thread::scope(|scope| {
                let running = ARMS
                    .map(|(arm, _)| scope.spawn(move || measured.predicted_tpot_ms(evening, arm)));
                running.map(|arm| arm.join().expect("a rehearsal does not panic"))
            });
            let alone = times[0].expect("every load is predicted with no drafts");
            let cells = times.map(|ms| {
                let cell = ms.map_or("-".into(), |ms| format!("{ms:.1} ms ({:.2}x)", alone / ms));
                format!("{cell:>20}")
            });
            println!("{streams:>7}{peers:>7}{}{:>8.2}x", cells.concat(), measured.ceiling(streams));
            match times {
                [_, Some(own), _, Some(both)] if own / both >= CLEAR_GAIN => helped.push(streams),
                [.., Some(_)] => unhelped.push(streams),
                [.., None] => unpredicted.push(streams),
            }
        }
        println!(
            "\nStreams and peers are for each anchor. An anchor needs no peers for its own drafts.\n\
             The ceiling is the speed-up from drafts that cost nothing to make and are always ready."
        );
        let too_few = format!(
            "What peers gain is predicted only from {FEWEST_STREAMS_WITH_PEERS} streams up, and so not"
        );
        for (loads, verdict) in [
            (helped, "Peers would clearly help"),
            (unhelped, "Peers would make no clear difference"),
            (unpredicted, &too_few),
        ] {
            if !loads.is_empty() {
                let loads = Vec::from_iter(loads.iter().map(usize::to_string)).join(", ");
                println!("{verdict} with this many streams: {loads}.");
            }
        }
        println!("`draftmesh bench-real` measures what real peers gain.");
    }
}

fn load(hardware: &Choice, file: &Path, wanted: Fingerprint) -> Result<Box<dyn BatchDraftModel>> {
    let name = file.display();
    let (model, vocabulary) = hardware
        .load_draft_model(Some(file))
        .with_context(|| format!("cannot use --draft-model {name}"))?;
    ensure!(
        vocabulary == wanted,
        "--draft-model {name} was translated for another model than --model; give the original"
    );
    Ok(model)
}

fn describe(measured: &Measurements, round_trip_ms: u16) {
    let Shape { prompt_tokens, reply_tokens, .. } = measured.shape;
    println!();
    for drafter in &measured.drafters {
        let figures = measured.summary(drafter);
        println!(
            "{} is right {:.0}% of the time, or {:.0}% from a window of 64 tokens. Peers draft {:.0} \
             tokens a second with it, and prefill {:.0}.",
            drafter.name,
            100.0 * figures.agreement,
            100.0 * drafter.recording.agreement(Some(64)),
            figures.tokens_per_s,
            figures.prefill_tokens_per_s,
        );
    }
    for (name, curve) in [("target", &measured.target), ("smallest", &measured.own_drafter)] {
        let ms = |streams, prompt| 1e3 * curve.pass(streams, 0, prompt).as_secs_f64();
        println!(
            "An anchor's pass of the {name} takes {:.1} ms for 1 stream, {:.1} for 4 and {:.1} for 16. \
             A prompt takes {:.0} ms.",
            ms(1, 0),
            ms(4, 0),
            ms(16, 0),
            ms(0, prompt_tokens)
        );
    }
    println!(
        "In a large pass, an accepted draft token costs {:.2} of what a decoded token does.\n\
         Assumed: anchors like this machine; prompts of about {prompt_tokens} tokens and replies of \
         {reply_tokens}; honest peers that are {round_trip_ms} ms away.",
        measured.target.draft_weight()
    );
}
