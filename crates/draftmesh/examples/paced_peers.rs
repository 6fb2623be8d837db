//! Real peers that are held to a desktop's speed, for benchmarks whose draft model is much smaller
//! than the one that a desktop would run.
//!
//! `paced_peers --join HOST:PORT --join-token TOKEN --model DRAFTER.gguf --peers 8`

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use cpu::{CpuDraft, Hardware};
use futures::future::try_join_all;
use model::{DraftModel, DraftToken, Sampler, Token};
use peer::{Availability, Dialer, JoinFlags};
use protocol::drafting::{Hello, VERSION};

/// What each further tree node adds to a step, as a share of the first. Simulated peers pay the same.
const FURTHER_NODE: f64 = 0.55;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    joining: JoinFlags,
    /// The draft model, which each peer runs on one thread
    #[arg(long, value_name = "FILE.gguf")]
    model: PathBuf,
    /// How many peers to run
    #[arg(long, default_value_t = 1)]
    peers: usize,
    /// The most tokens that each drafts in a second
    #[arg(long, default_value_t = 60.0)]
    tokens_per_s: f64,
    /// The most tokens that each prefills in a second
    #[arg(long, default_value_t = 400.0)]
    prefill_tokens_per_s: f64,
}

/// A draft model that sleeps after any work that it finished too soon.
struct Paced {
    model: CpuDraft,
    step: Duration,
    prefill_token: Duration,
}

fn taking_at_least<T>(time: Duration, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    std::thread::sleep(time.saturating_sub(began.elapsed()));
    result
}

impl DraftModel for Paced {
    fn vocabulary(&self) -> &dyn model::Vocabulary {
        self.model.vocabulary()
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        let time = self.prefill_token * tokens.len() as u32;
        taking_at_least(time, || self.model.prefill(keep, tokens));
    }

    fn skip(&mut self, tokens: &[Token], window: usize) {
        self.model.skip(tokens, window);
    }

    fn draft(&mut self, paths: &[Vec<Token>], sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        let time = self.step.mul_f64(1.0 + FURTHER_NODE * paths.len().saturating_sub(1) as f64);
        taking_at_least(time, || self.model.draft(paths, sampler))
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let flags = Flags::parse();
    let network = flags.joining.secure(Arc::new(link::Tcp))?;
    let mut peers = Vec::new();
    for number in 0..flags.peers {
        let model = CpuDraft::load(&flags.model, Hardware::new(NonZero::<u16>::MIN))?;
        let hello = Hello {
            version: VERSION,
            join_token: flags.joining.token()?,
            vocabulary: model.vocabulary_fingerprint(),
            name: format!("paced-{number}"),
            ticket: None,
            ready: Default::default(),
        };
        let dialer =
            Dialer::new(network.clone(), flags.joining.join.clone(), hello, rand::random());
        let [step, prefill_token] = [flags.tokens_per_s, flags.prefill_tokens_per_s]
            .map(|rate| Duration::from_secs_f64(rate.recip()));
        let model = Box::new(Paced { model, step, prefill_token });
        peers.push(peer::run(dialer, model, Availability::default(), &mut Default::default()));
    }
    try_join_all(peers).await?;
    Ok(())
}
