//! What each reply should have been, according to `draftmesh generate`.

use std::num::NonZero;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::client::{Exchange, Outcome};
use crate::history::Reply;

/// The most oracles that run side by side.
pub(crate) const MOST_AT_ONCE: usize = 8;

/// How to run `draftmesh generate`.
#[derive(Clone, Copy)]
pub struct Oracle<'a> {
    /// The path of `draftmesh`.
    pub program: &'a Path,
    /// The flags that choose its model.
    pub flags: &'a [&'a str],
    /// The most processes that run side by side.
    pub at_once: usize,
}

impl<'a> Oracle<'a> {
    /// The oracle for the built-in stand-in model.
    pub fn new(program: &'a (impl AsRef<Path> + ?Sized)) -> Self {
        Self { program: program.as_ref(), flags: &[], at_once: MOST_AT_ONCE }
    }

    /// Describes each exchange that differs from the oracle's reply.
    ///
    /// A finished reply must be equal to the oracle's; any other must be a prefix of it.
    pub async fn mismatches(self, exchanges: &[Exchange]) -> Result<Vec<String>> {
        let bodies: Vec<Value> = exchanges.iter().map(|exchange| exchange.request.body()).collect();
        let pairs = exchanges.iter().zip(self.replies(&bodies).await?);
        Ok(pairs.filter_map(|(exchange, truth)| mismatch(exchange, &truth)).collect())
    }

    /// Its reply to each request.
    pub async fn replies(self, bodies: &[Value]) -> Result<Vec<Reply>> {
        let Self { program, flags, at_once } = self;
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get).min(at_once);
        let shares = bodies.chunks(bodies.len().div_ceil(cores).max(1));
        let replies = try_join_all(shares.map(|share| generate(program, flags, share))).await?;
        Ok(replies.into_iter().flatten().collect())
    }
}

async fn generate(program: &Path, flags: &[&str], bodies: &[Value]) -> Result<Vec<Reply>> {
    let mut oracle = Command::new(program)
        .arg("generate")
        .args(flags)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("cannot run the oracle")?;
    let lines: String = bodies.iter().map(|body| format!("{body}\n")).collect();
    let mut input = oracle.stdin.take().expect("it was piped");
    let write = async move { input.write_all(lines.as_bytes()).await };
    let (_, output) = tokio::try_join!(write, oracle.wait_with_output()).context("the oracle")?;
    ensure!(output.status.success(), "the oracle failed ({})", output.status);
    let replies = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let replies: Vec<Reply> = replies.collect::<Result<_, _>>().context("the oracle's output")?;
    ensure!(replies.len() == bodies.len(), "the oracle skipped a request");
    Ok(replies)
}

fn mismatch(exchange: &Exchange, truth: &Reply) -> Option<String> {
    let agreed = exchange.tokens.iter().zip(&truth.token_ids).take_while(|(a, b)| a == b).count();
    let finish = match &exchange.outcome {
        Outcome::Finished(reason) => Some(reason),
        _ => None,
    };
    let fault = if agreed < exchange.tokens.len() {
        format!("token {agreed} is wrong")
    } else if finish.is_some() && agreed < truth.token_ids.len() {
        format!("it finished after {agreed} of {} tokens", truth.token_ids.len())
    } else if !truth.text.starts_with(&exchange.text)
        || finish.is_some() && exchange.text != truth.text
    {
        "its text is wrong".into()
    } else if finish.is_some_and(|reason| *reason != truth.finish_reason) {
        "its finish reason is wrong".into()
    } else {
        return None;
    };
    Some(format!("chat {}, turn {}: {fault}", exchange.request.number, exchange.request.turn))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::tests::timed;
    use crate::history::Extras;

    fn passes(tokens: &[u32], text: &str, outcome: Outcome) -> bool {
        let truth = Reply {
            token_ids: vec![1, 2],
            text: "ab".into(),
            finish_reason: "length".into(),
            extras: Extras::default(),
        };
        let exchange =
            Exchange { tokens: tokens.into(), text: text.into(), outcome, ..timed(0, []) };
        mismatch(&exchange, &truth).is_none()
    }

    #[test]
    fn a_finished_reply_must_be_equal_in_every_way() {
        let finished = || Outcome::Finished("length".into());
        assert!(passes(&[1, 2], "ab", finished()));
        assert!(!passes(&[1, 3], "ab", finished()));
        assert!(!passes(&[1], "ab", finished()));
        assert!(!passes(&[1, 2, 2], "ab", finished()));
        assert!(!passes(&[1, 2], "a", finished()));
        assert!(!passes(&[1, 2], "ab", Outcome::Finished("stop".into())));
    }

    #[test]
    fn an_unfinished_reply_must_be_a_prefix() {
        assert!(passes(&[1], "a", Outcome::Cut));
        assert!(!passes(&[2], "a", Outcome::Cut));
        assert!(!passes(&[1], "b", Outcome::Cut));
    }
}
