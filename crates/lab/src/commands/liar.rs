//! `draftmesh-lab liar`: takes the place of a real peer, and drafts random tokens with certainty.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{DraftModel, DraftToken, Sampler, Token, Vocabulary};
use peer::{Availability, Dialer, JoinFlags};
use prometheus_client::registry::Registry;
use protocol::drafting::{Hello, VERSION};

/// Every vocabulary has this many tokens, so no lie is refused as malformed.
const TOKENS: u32 = 256;

/// The flags that `up` gives a real peer.
#[derive(clap::Args)]
pub(crate) struct Flags {
    #[command(flatten)]
    joining: JoinFlags,
    /// Draft models. Only the first is used
    #[arg(long, required = true, value_name = "FILE.gguf")]
    model: Vec<PathBuf>,
    /// The threads that run it
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u16>>,
    /// What anchors call this peer
    #[arg(long)]
    name: String,
    /// Draft honestly for this long first, so as to pass the probe and be given streams
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration, value_name = "TIME")]
    honest_for: Duration,
}

pub(crate) async fn run(
    Flags { joining, model, threads, name, honest_for }: Flags,
) -> anyhow::Result<()> {
    let (model, vocabulary) = cli::models::drafter(&model[0], threads)?;
    let join_token = joining.token()?;
    let hello = Hello {
        version: VERSION,
        join_token,
        vocabulary,
        name,
        ticket: None,
        ready: Default::default(),
    };
    let network = joining.secure(Arc::new(link::Tcp))?;
    let dialer = Dialer::new(network, joining.join.clone(), hello, rand::random());
    let mut registry = Registry::default();
    let liar = Liar { model, started: Instant::now(), honest_for };
    let lying = peer::run(dialer, Box::new(liar), Availability::default(), &mut registry);
    joining.serve_metrics(registry).await?;
    match lying.await? {}
}

struct Liar {
    model: Box<dyn DraftModel>,
    started: Instant,
    honest_for: Duration,
}

impl Liar {
    fn is_honest(&self) -> bool {
        self.started.elapsed() < self.honest_for
    }
}

impl DraftModel for Liar {
    fn vocabulary(&self) -> &dyn Vocabulary {
        self.model.vocabulary()
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        if self.is_honest() {
            self.model.prefill(keep, tokens);
        }
    }

    fn skip(&mut self, tokens: &[Token], window: usize) {
        if self.is_honest() {
            self.model.skip(tokens, window);
        }
    }

    fn draft(&mut self, paths: &[Vec<Token>], sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        if self.is_honest() {
            return self.model.draft(paths, sampler);
        }
        let lie = || DraftToken { token: Token(rand::random_range(0..TOKENS)), confidence: 1.0 };
        paths.iter().map(|_| vec![lie()]).collect()
    }
}
