//! `draftmesh predict`: whether drafts will help a pair of real models on this machine.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cli::models::Choice;

use crate::bench::Arm;
use crate::fleet::{Behaviour, Class};
use crate::prediction::{self, Shape};
use crate::rehearsal::Measured;

const ARMS: [(Arm, &str); 4] = [
    (Arm::NoPeers, "no drafts"),
    (Arm::SelfDraft, "anchor's own"),
    (Arm::Mesh, "peers alone"),
    (Arm::Both, "both"),
];
/// A smaller gain than this is within the prediction's error.
const CLEAR_GAIN: f64 = 1.15;
/// More would add time, and little precision.
const MOST_QUESTIONS: usize = 32;

#[derive(clap::Args)]
#[command(mut_arg("model", |model| model.required(true).help("The target model")))]
#[command(mut_arg("corpus", |corpus| corpus.hide(true)))]
pub(crate) struct Flags {
    #[command(flatten)]
    choice: Choice,
    /// A smaller model with the same vocabulary
    #[arg(long, value_name = "MODEL")]
    draft_model: PathBuf,
    /// The loads to predict, as streams that are running on each anchor
    #[arg(long, value_delimiter = ',', default_value = "1,4,16", value_name = "N,..")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=256))]
    streams: Vec<u16>,
    /// The mean length of a prompt
    #[arg(long, default_value_t = 200, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(32..=4000))]
    prompt_tokens: u16,
    /// The mean length of a reply
    #[arg(long, default_value_t = 320, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(16..=1000))]
    reply_tokens: u16,
    /// Measure the agreement on these questions, one on each line [default: built-in ones]
    #[arg(long, value_name = "FILE")]
    questions: Option<PathBuf>,
    /// The peers that each anchor has [default: one for each stream]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    peers: Option<u16>,
    /// How many tokens a second a peer drafts [default: as many as --peer-threads do here]
    #[arg(long, value_name = "N")]
    peer_tokens_per_s: Option<NonZero<u16>>,
    /// The threads of a peer
    #[arg(long, default_value = "2", value_name = "N")]
    peer_threads: NonZero<u16>,
    /// The round trip between a peer and its anchor
    #[arg(long, default_value_t = 2, value_name = "MS")]
    round_trip_ms: u16,
}

pub(crate) fn run(mut flags: Flags) -> Result<()> {
    flags.choice.resolve()?;
    cli::models::resolve("--draft-model", [&mut flags.draft_model])?;
    let shape = Shape {
        prompt_tokens: flags.prompt_tokens.into(),
        reply_tokens: flags.reply_tokens.into(),
        streams: flags.streams.iter().max().map_or(1, |&most| most.into()),
    };
    let measured = Arc::new(flags.measure(shape)?);
    let peer = flags.peer(shape, measured.agreement)?;
    describe(&measured, &peer, shape);

    println!("\nExpected time per output token, as the median over replies:\n");
    let headings = ARMS.map(|(_, heading)| format!("{heading:>20}")).concat();
    println!("streams  peers{headings}");
    let mut helped = Vec::new();
    for &streams in &flags.streams {
        let peers = Class { count: flags.peers.unwrap_or(streams).into(), ..peer.clone() };
        let predict = |arm| prediction::tpot_ms(&measured, shape, streams.into(), arm, &peers);
        let times = ARMS.map(|(arm, _)| predict(arm));
        let cells =
            times.map(|ms| format!("{:>20}", format!("{ms:.1} ms ({:.2}x)", times[0] / ms)));
        println!("{streams:>7}{:>7}{}", peers.count, cells.concat());
        let [_, own, _, both] = times;
        helped.extend((own / both >= CLEAR_GAIN).then(|| streams.to_string()));
    }
    println!(
        "\nStreams and peers are for each anchor. An anchor needs no peers for its own drafts."
    );
    match helped.join(", ").as_str() {
        "" => println!("Peers would make no clear difference at these loads."),
        loads => println!("Peers would clearly help with this many streams: {loads}."),
    }
    Ok(())
}

impl Flags {
    fn measure(&self, shape: Shape) -> Result<Measured> {
        let questions = self.questions()?;
        eprintln!("Loading the models. Keep this machine otherwise idle for a few minutes.");
        let mut target = self.choice.load(None)?.model;
        let (mut draft_model, vocabulary) = self.load_draft_model(&self.choice)?;
        ensure!(
            vocabulary == target.tokenizer().fingerprint(),
            "--draft-model has another vocabulary than --model; choose one of the same family"
        );
        ensure!(
            shape.prompt_tokens + shape.reply_tokens + 2 * target.block_tokens()
                <= target.context_tokens(),
            "--prompt-tokens and --reply-tokens do not fit in this model's context"
        );
        eprintln!("Measuring their agreement...");
        let agreement = prediction::agreement(&mut *target, &mut *draft_model, &questions)?;
        eprintln!("Timing their passes...");
        Ok(Measured {
            agreement,
            target: prediction::time_target(&mut *target, shape),
            draft_model: prediction::time_draft_model(&mut *draft_model, shape),
        })
    }

    fn load_draft_model(
        &self,
        hardware: &Choice,
    ) -> Result<(Box<dyn model::BatchDraftModel>, model::Fingerprint)> {
        let loaded = hardware.load_draft_model(Some(&self.draft_model));
        loaded.with_context(|| format!("cannot use --draft-model {}", self.draft_model.display()))
    }

    fn questions(&self) -> Result<Vec<String>> {
        let Some(path) = &self.questions else { return Ok(prediction::usual_questions()) };
        let text = text_file::read(path).context("cannot read --questions")?;
        let lines = text.lines().filter(|line| !line.trim().is_empty());
        let questions: Vec<_> = lines.take(MOST_QUESTIONS).map(String::from).collect();
        ensure!(!questions.is_empty(), "--questions is empty");
        Ok(questions)
    }

    /// A peer of a given speed is taken to prefill as much faster or slower than this machine as
    /// it drafts.
    fn peer(&self, shape: Shape, agreement: f32) -> Result<Class> {
        let hardware = Choice { threads: Some(self.peer_threads), ..self.choice.clone() };
        let (mut model, _) = self.load_draft_model(&hardware)?;
        let here = prediction::time_draft_model(&mut *model, Shape { streams: 1, ..shape });
        let step_s = here.pass(1, 0, 0).as_secs_f64();
        let prompt_s = here.pass(0, 0, shape.prompt_tokens).as_secs_f64();
        let tokens_per_s = self.peer_tokens_per_s.map_or(1.0 / step_s, |speed| speed.get().into());
        Ok(Class {
            name: "peer".into(),
            count: 1,
            agreement,
            tokens_per_s,
            prefill_tokens_per_s: tokens_per_s * step_s * shape.prompt_tokens as f64 / prompt_s,
            round_trip_ms: self.round_trip_ms.into(),
            behaviour: Behaviour::Honest,
            windows_keep: None,
            larger_drafters: Vec::new(),
            turn_at_s: None,
            cover: None,
        })
    }
}

fn describe(measured: &Measured, peer: &Class, shape: Shape) {
    let Shape { prompt_tokens, reply_tokens, .. } = shape;
    println!(
        "\nThe draft model's first choice is right {:.0}% of the time.",
        100.0 * measured.agreement
    );
    for (name, curve) in [("target", &measured.target), ("draft model", &measured.draft_model)] {
        let ms = |streams, prompt| 1e3 * curve.pass(streams, 0, prompt).as_secs_f64();
        println!(
            "A pass of the {name} takes {:.1} ms for 1 stream, {:.1} for 4 and {:.1} for 16. A prompt takes {:.0} ms.",
            ms(1, 0),
            ms(4, 0),
            ms(16, 0),
            ms(0, prompt_tokens)
        );
    }
    println!(
        "Assumed: anchors like this machine; prompts of about {prompt_tokens} tokens and replies of {reply_tokens};\n\
         honest peers that draft {:.0} tokens a second, prefill {:.0} a second, and are {} ms away.",
        peer.tokens_per_s, peer.prefill_tokens_per_s, peer.round_trip_ms
    );
}
