//! One client's reading of a stream: incremental detokenization, as fast as that client reads.

use std::sync::Arc;

use model::{Chat, Finish, ReplyParts, Token};
use protocol::integrity::{CheckedVec, checksum, verify};
use protocol::report::Count;
use protocol::serving::{DraftCounts, HistoryDigest, HistoryNews, Opened, Origin, Summary};
use protocol::{CallerId, CellId, Position, Privacy, StreamId};
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::Instant;

use super::checked_parser::CheckedParser;
use super::cluster::Upstream;
use super::echo::Echo;
use super::live_chats::LiveTurn;
use super::prefill::PrefillReader;
use super::transcript::{PackedPiece, StreamError, Transcript};
use super::unread::Left;
use crate::history::{Asked, ServedText};

/// The most tokens in one write, so that writes to a client who is far behind stay small.
pub(crate) const MAX_STEPS: usize = 32;

/// What the gateway does if a client hangs up before the end.
pub(super) enum HangUp {
    /// It cancels the stream, since the client, which arrived then, cannot find it again.
    Cancel {
        arrived: Instant,
    },
    /// It counts the stream as [unread](super::unread).
    Count {
        max_tokens: u32,
    },
    Ignore,
}

/// A stream that one client is reading. Dropping this stops following the stream.
pub(crate) struct Reply {
    pub(crate) stream: StreamId,
    pub(crate) opened: Opened,
    /// The most tokens that it may have, if the context has room for them. It is known only to a reader that has
    /// sent the request.
    pub(crate) limit: u32,
    /// The cell that has the stream, unless its cluster is on its own.
    pub(crate) cell: Option<CellId>,
    /// Held for as long as the reply is read.
    pub(crate) turn: Option<LiveTurn>,
    pub(super) on_hang_up: HangUp,
    /// The caller whose usage the reply counts towards. `None` if it is only being read again.
    pub(super) charged_to: Option<CallerId>,
    /// Who reads it.
    pub(super) caller: CallerId,
    upstream: Arc<Upstream>,
    transcript: watch::Receiver<Transcript>,
    parser: CheckedParser,
    /// How many of the transcript's first tokens are the prompt's.
    pub(crate) echoed: Position,
    /// Set until those have been read.
    echo: Option<Box<Echo>>,
    /// Set if later turns may be open to peers.
    served: Option<Box<ServedText>>,
    /// What has been read so far: characters of content, calls, and tokens of reasoning.
    characters: usize,
    calls: usize,
    reasoning_tokens: u32,
    /// How much of the transcript has gone through `parser`.
    read: Position,
    /// The client already has the tokens up to here. They are still decoded, because some of their
    /// text may have been held back for a later token, but they are not sent.
    seen: Position,
    /// When the request arrived. Set only for a first reading, since a replay's TTFT and TPOT say
    /// nothing about the cluster.
    asked: Option<Instant>,
    /// When the first token and the latest were read.
    times: Option<(Instant, Instant)>,
    /// Covers the counts, as the last reading left them.
    checksum: u64,
}

/// One token, and the text that can be sent now that it has come. Both depend only on the reply's
/// tokens and stop strings, never on how the tokens arrived or where a client resumed.
#[derive(Serialize)]
pub(crate) struct Step {
    /// The number of tokens up to and including this one.
    pub(crate) position: Position,
    pub(crate) token: Token,
    pub(crate) origin: Option<Origin>,
    pub(crate) parts: ReplyParts,
    /// Whether it is a token of the prompt.
    pub(crate) is_echo: bool,
    /// Whether the token began within the reasoning.
    pub(crate) is_reasoning: bool,
    /// The token again, if it has log probabilities. It has a checksum of its own.
    #[serde(skip)]
    pub(crate) logprob: Option<PackedPiece>,
    /// How many characters of content, and how many calls, came before.
    pub(crate) text_offset: usize,
    pub(crate) earlier_calls: usize,
}

/// How a whole reply ended.
#[derive(Clone, Copy)]
pub(crate) struct Finished {
    /// They leave out any echoed prompt.
    pub(crate) tokens: Position,
    pub(crate) finish: Finish,
    pub(crate) drafts: DraftCounts,
    pub(crate) reasoning_tokens: u32,
    pub(crate) has_calls: bool,
    /// A reply that finished before ledger version 22 has none.
    pub(crate) summary: Option<Summary>,
}

impl Finished {
    /// How many tokens of its prompt were read from the KV cache, if that was recorded.
    pub(crate) fn cached_tokens(self) -> Option<u32> {
        self.summary.map(|summary| summary.cached_tokens)
    }

    pub(crate) fn reason(self) -> &'static str {
        finish_reason(self.finish, self.has_calls)
    }
}

/// The name of a finish reason in the API and in the metrics.
pub(crate) fn finish_reason(finish: Finish, has_calls: bool) -> &'static str {
    match finish {
        Finish::Stop if has_calls => "tool_calls",
        Finish::Stop => "stop",
        Finish::Length => "length",
        Finish::GrammarLimit | Finish::InvalidLogits => "error",
    }
}

/// The steps of a reply that were ready at the same time.
pub(crate) struct Progress {
    pub(crate) steps: Vec<Step>,
    /// Set if nothing follows. The end of a finished reply comes with its last step, unless the
    /// client had already seen that step.
    pub(crate) end: Option<Result<Finished, StreamError>>,
}

impl Reply {
    pub(super) fn new(
        upstream: Arc<Upstream>,
        stream: StreamId,
        stop: &[String],
        opened: Opened,
        transcript: watch::Receiver<Transcript>,
        seen: Position,
        asked: Option<Instant>,
    ) -> Self {
        let mut reply = Self {
            stream,
            parser: CheckedParser::new(&opened, stop),
            echoed: Position(0),
            echo: None,
            served: None,
            characters: 0,
            calls: 0,
            reasoning_tokens: 0,
            opened,
            limit: u32::MAX,
            cell: None,
            turn: None,
            on_hang_up: HangUp::Ignore,
            charged_to: None,
            caller: CallerId::default(),
            upstream,
            transcript,
            read: Position(0),
            seen,
            asked,
            times: None,
            checksum: 0,
        };
        reply.checksum = reply.compute_checksum();
        reply
    }

    /// Says, before anything is read, that the stream echoes the prompt of this `chat`.
    pub(super) fn begin_with_prompt(&mut self, chat: &Chat) {
        self.echoed = Position(self.opened.prompt_tokens);
        self.echo = Some(Box::new(Echo::new(&self.opened, chat)));
        self.checksum = self.compute_checksum();
    }

    /// Says, before anything is read, what the reply answers. Unless its chat is private, every gateway will then
    /// recognise the two together as the history of a later turn.
    pub(crate) fn add_to_history(&mut self, asked: &Asked) {
        if self.opened.privacy.of_chat() < Privacy::Private
            && let Some(served) = asked.begin_reply()
        {
            self.served = Some(Box::new(served));
            self.share(asked.question_digests());
        }
    }

    /// The same for a reply that is read again. Only the gateway that opened it has weighed its history, so
    /// this does nothing unless the question is known to be as open as the reply.
    pub(crate) fn add_to_history_if_known(&mut self, asked: &Asked) {
        let (known, level) = (&self.upstream.shared.known_histories, self.opened.privacy.of_chat());
        let is_as_open = |digest| known.get(digest).is_some_and(|it| it <= level);
        if asked.question_digests().into_iter().all(is_as_open) {
            self.add_to_history(asked);
        }
    }

    fn share(&self, digests: Vec<HistoryDigest>) {
        let (stream, privacy) = (self.stream, self.opened.privacy.of_chat());
        self.upstream.share(HistoryNews::Served { stream, privacy, digests });
    }

    /// Waits, through any outage, for new tokens or the end. Cancelling this loses nothing.
    pub(crate) async fn next(&mut self) -> Progress {
        let progress = self.read_up_to(MAX_STEPS).await;
        self.measure(&progress);
        progress
    }

    /// Reads one token that the client has had before, and so does not count it as usage again.
    pub(crate) async fn replay(&mut self) -> Progress {
        self.read_up_to(1).await
    }

    async fn read_up_to(&mut self, tokens: usize) -> Progress {
        loop {
            let read = self.read;
            let news =
                |transcript: &Transcript| transcript.length() > read || transcript.end().is_some();
            // A reader that is far behind must not keep its thread until it has caught up.
            if self.transcript.borrow().length() > read + MAX_STEPS {
                yield_now().await;
            }
            drop(self.transcript.wait_for(news).await.expect("a follow lasts until it ends"));
            // A gateway that returns from an absence hears of a revocation just before the tokens that
            // it missed. They are withheld until the client's connection is closed, a moment later.
            if self.upstream.shared.keys.is_revoked(self.caller) {
                return std::future::pending().await;
            }
            let progress = self.decode_new(tokens);
            if let (Some(served), Some(Ok(_))) = (&self.served, &progress.end) {
                self.share(served.whole_digests());
            }
            if !progress.steps.is_empty() || progress.end.is_some() {
                return progress;
            }
        }
    }

    /// Whether it has read every token that was committed when it was opened, and the stream was
    /// still running then.
    pub(crate) fn has_caught_up(&self) -> bool {
        !self.opened.ended && self.read >= self.opened.committed
    }

    pub(crate) fn prefill(&self) -> PrefillReader {
        PrefillReader::new(self.transcript.clone())
    }

    /// The stop string that ended the answer, once that has been read.
    pub(crate) fn stop_string(&self) -> Option<&str> {
        self.parser.stop_string()
    }

    /// Waits for the end, and returns all that had not been read.
    pub(crate) async fn whole(&mut self) -> (CheckedVec<Step>, Result<Finished, StreamError>) {
        let mut all_steps = CheckedVec::default();
        loop {
            let Progress { steps, end } = self.next().await;
            all_steps.extend(steps);
            if let Some(end) = end {
                return (all_steps, end);
            }
        }
    }

    fn compute_checksum(&self) -> u64 {
        checksum(&(
            self.characters,
            self.calls,
            self.reasoning_tokens,
            self.read,
            self.seen,
            self.echoed,
        ))
    }

    fn decode_new(&mut self, most_tokens: usize) -> Progress {
        verify(self.checksum == self.compute_checksum());
        let transcript = self.transcript.borrow();
        let mut steps = Vec::new();
        for packed in transcript.pieces()[self.read.index()..].iter().take(most_tokens) {
            let piece = packed.unpack();
            self.read = self.read + 1;
            let (is_echo, ends_echo) = (self.read <= self.echoed, self.read == self.echoed);
            let (parser, bytes) = match self.echo.as_deref_mut() {
                Some(echo) => echo.next(&piece.bytes, ends_echo),
                None => (&mut self.parser, &*piece.bytes),
            };
            let is_reasoning = parser.is_reasoning();
            self.reasoning_tokens += u32::from(is_reasoning);
            let text_offset = self.characters + parser.held_before(bytes);
            let mut parts = parser.push(bytes);
            if ends_echo
                || self.read == transcript.length() && matches!(transcript.end(), Some(Ok(_)))
            {
                parts.extend(&parser.finish());
                self.echo = None;
            }
            self.served.iter_mut().for_each(|served| served.add(&parts));
            let earlier_calls = self.calls;
            self.characters += parts.content.chars().count();
            self.calls += parts.calls.len();
            if self.read > self.seen {
                let (position, token, logprob) =
                    (self.read, piece.token, piece.logprobs.is_some().then(|| packed.clone()));
                steps.push(Step {
                    position,
                    token,
                    origin: piece.origin,
                    parts,
                    is_echo,
                    is_reasoning,
                    logprob,
                    text_offset,
                    earlier_calls,
                });
            }
        }
        self.checksum = self.compute_checksum();
        let end = transcript.end().filter(|_| self.read == transcript.length());
        let (tokens, reasoning_tokens, has_calls) =
            (self.drawn(), self.reasoning_tokens, self.calls > 0);
        let summary = *transcript.summary.verified();
        let finished = |(finish, drafts)| Finished {
            tokens,
            finish,
            drafts,
            reasoning_tokens,
            has_calls,
            summary,
        };
        Progress { steps, end: end.map(|end| end.map(finished)) }
    }

    /// How many of the tokens that have been read were drawn.
    fn drawn(&self) -> Position {
        Position(self.read.0.saturating_sub(self.echoed.0))
    }

    fn measure(&mut self, progress: &Progress) {
        let metrics = &self.upstream.shared.metrics;
        let drawn = progress.steps.iter().filter(|step| !step.is_echo).count();
        metrics.tokens.inc_by(drawn as u64);
        metrics.other_progress.inc_by((progress.steps.len() - drawn) as u64);
        match progress.end {
            Some(Ok(finished)) => {
                metrics.finished.get_or_create(&[("finished_reason", finished.reason())]).inc();
            }
            Some(Err(_)) => _ = metrics.broken.inc(),
            None => {}
        }
        if let Some(caller) = self.charged_to {
            let begins = progress.steps.first().is_some_and(|step| step.position == Position(1));
            let prompt_tokens = if begins { self.opened.prompt_tokens as usize } else { 0 };
            metrics.usage.add(Count::PromptTokens(caller), prompt_tokens);
            metrics.usage.add(Count::ReplyTokens(caller), drawn);
            metrics.usage.add(
                Count::Errors(caller),
                matches!(
                    progress.end,
                    Some(Err(StreamError::Cancelled
                        | StreamError::Deadly
                        | StreamError::Contradicted
                        | StreamError::GrammarLimit
                        | StreamError::InvalidLogits))
                )
                .into(),
            );
        }
        let Some(asked) = self.asked.filter(|_| drawn > 0) else { return };
        let now = Instant::now();
        let (first, latest) = self.times.unwrap_or((now, now));
        match self.times.replace((first, now)) {
            None => {
                metrics.ttft.observe((now - asked).as_secs_f64());
                metrics.usage.add(Count::ttft(now - asked), 1);
            }
            Some(_) => metrics.inter_token_latency.observe((now - latest).as_secs_f64()),
        }
        if let Some(Ok(Finished { tokens, .. })) = progress.end {
            metrics.e2e_latency.observe((now - asked).as_secs_f64());
            if let Some(mean) = (now - first).checked_div(tokens.0 - 1) {
                metrics.tpot.observe(mean.as_secs_f64());
            }
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        // Even if all was written, the client's user may have stopped it before all was shown.
        if let Some(served) = self.served.take() {
            self.share(served.cut_digests());
        }
        self.upstream.router().leave(self.stream, &self.transcript);
        if self.transcript.borrow().end().is_some() {
            return;
        }
        match self.on_hang_up {
            HangUp::Cancel { arrived } => self.upstream.router().cancel(self.stream, arrived),
            HangUp::Count { max_tokens } => {
                let tokens_to_come = max_tokens.saturating_sub(self.drawn().0);
                let left =
                    Left { stream: self.stream, cluster: self.upstream.cluster(), tokens_to_come };
                self.upstream.shared.unread().add(self.caller, left);
            }
            HangUp::Ignore => {}
        }
    }
}

#[cfg(test)]
mod tests;
