//! `draftmesh-lab liar`: takes the place of a real peer, and drafts random tokens with certainty.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;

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
    /// Draft models. Only the vocabulary of the first is used
    #[arg(long, required = true, value_name = "FILE.gguf")]
    model: Vec<PathBuf>,
    /// The threads that load it
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u16>>,
    /// What anchors call this peer
    #[arg(long)]
    name: String,
}

pub(crate) async fn run(Flags { joining, model, threads, name }: Flags) -> anyhow::Result<()> {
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
    let lying = peer::run(dialer, Box::new(Liar(model)), Availability::default(), &mut registry);
    joining.serve_metrics(registry).await?;
    match lying.await? {}
}

struct Liar(Box<dyn DraftModel>);

impl DraftModel for Liar {
    fn vocabulary(&self) -> &dyn Vocabulary {
        self.0.vocabulary()
    }

    fn prefill(&mut self, _: usize, _: &[Token]) {}

    fn skip(&mut self, _: &[Token], _: usize) {}

    fn draft(&mut self, paths: &[Vec<Token>], _: &mut Sampler) -> Vec<Vec<DraftToken>> {
        let lie = || DraftToken { token: Token(rand::random_range(0..TOKENS)), confidence: 1.0 };
        paths.iter().map(|_| vec![lie()]).collect()
    }
}
