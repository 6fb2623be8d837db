//! Trying a new grammar in the sandbox, so that a request that cannot be served is refused at once.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};

use sandbox::Stopped;

use super::service::{self, Response, Unsupported};
use super::source::{self, Schema};
use super::workers::{GrammarWorkers, Workers};
use crate::{Chat, Request, Unservable, Vocabulary};

/// How many grammars' trial results are cached. Applications send the same few schemas again and
/// again.
const REMEMBERED_GRAMMARS: usize = 4096;
/// This many trials at once keep their priority however costly they prove, so that even a busy
/// machine refuses a costly schema quickly. More than this could crowd out running replies' masks.
/// An anchor runs two at most for one account, so one account cannot take them all.
const TRIALS_WITH_PRIORITY: usize = 4;

/// What a worker answered, or why it was stopped.
type Verdict = Result<Option<Unsupported>, Stopped>;

/// One vocabulary's trials.
#[derive(Default)]
pub(super) struct Trials {
    /// The results of earlier trials, by [`digest`].
    verdicts: Mutex<BTreeMap<[u8; 32], Verdict>>,
    with_priority: AtomicUsize,
}

/// Why a grammar has not passed its trial.
#[derive(Debug)]
pub enum TrialError {
    /// It is unsupported or too costly.
    Refused(Unservable),
    /// It needs more time or memory than ordinary grammars, and other costly ones left it too little.
    Busy(Unservable),
    /// There was no worker process to try it. This says nothing about the grammar.
    Unavailable(Unservable),
}

impl From<TrialError> for Unservable {
    fn from(error: TrialError) -> Self {
        let (TrialError::Refused(it) | TrialError::Busy(it) | TrialError::Unavailable(it)) = error;
        it
    }
}

impl Request {
    /// False if the request has no grammar, or one that has passed a trial in this cache `scope`.
    pub fn needs_trial(&self, scope: u128, vocabulary: &dyn Vocabulary) -> bool {
        self.processors.grammar.as_ref().is_some_and(|source| {
            let digest = digest(source, scope);
            let verdicts = GrammarWorkers::of(vocabulary).trials.verdicts();
            !matches!(verdicts.get(&digest), Some(Ok(None)))
        })
    }

    /// Tries the grammar, if there is one, of a request that was made from `chat`. This blocks, and
    /// each trial that runs at the same time takes a process, whose memory is charged to `account`.
    pub fn try_grammar(
        &self,
        chat: &Chat,
        account: u64,
        scope: u128,
        vocabulary: &dyn Vocabulary,
    ) -> Result<(), TrialError> {
        let Some(source) = &self.processors.grammar else { return Ok(()) };
        let schemas = Schema::all(chat.json_schema.as_deref(), &chat.tools);
        let of_all = |reason: &dyn Display| source::refuse_all(&schemas, reason);
        Err(match verdict(source, &schemas, account, scope, GrammarWorkers::of(vocabulary)) {
            Ok(None) => return Ok(()),
            Ok(Some(Unsupported { part, reason })) => match part.and_then(|at| schemas.get(at)) {
                Some(schema) => TrialError::Refused(schema.refuse(reason)),
                None => TrialError::Refused(of_all(&reason)),
            },
            Err(stopped @ (Stopped::Evicted | Stopped::TimedOut)) => {
                TrialError::Busy(of_all(&stopped))
            }
            Err(stopped @ Stopped::Unavailable(_)) => TrialError::Unavailable(of_all(&stopped)),
            Err(stopped) => TrialError::Refused(of_all(&stopped)),
        })
    }
}

impl Trials {
    fn verdicts(&self) -> MutexGuard<'_, BTreeMap<[u8; 32], Verdict>> {
        self.verdicts.lock().expect("no holder panics")
    }
}

/// Names a verdict. It includes the cache scope, since a caller can tell from the time that its request
/// takes whether a verdict was cached.
fn digest(source: &str, scope: u128) -> [u8; 32] {
    blake3::Hasher::new().update(&scope.to_le_bytes()).update(source.as_bytes()).finalize().into()
}

/// The cached result for this grammar, or else that of a new trial.
fn verdict(
    source: &str,
    schemas: &[Schema],
    account: u64,
    scope: u128,
    workers: &Workers,
) -> Verdict {
    let digest = digest(source, scope);
    if let Some(verdict) = workers.trials.verdicts().get(&digest) {
        return verdict.clone();
    }
    let verdict = run(source, schemas, account, workers);
    let is_remembered = match &verdict {
        // The reason why a grammar is unsupported may quote the caller's text, so it is not kept.
        Ok(Some(_)) | Err(Stopped::Evicted | Stopped::TimedOut | Stopped::Unavailable(_)) => false,
        Ok(None) => true,
        Err(Stopped::OutOfTime | Stopped::OutOfMemory | Stopped::OutOfWork | Stopped::Crashed) => {
            true
        }
    };
    if is_remembered {
        let mut verdicts = workers.trials.verdicts();
        if verdicts.len() == REMEMBERED_GRAMMARS {
            verdicts.clear();
        }
        verdicts.insert(digest, verdict.clone());
    }
    verdict
}

fn run(source: &str, schemas: &[Schema], account: u64, workers: &Workers) -> Verdict {
    let (with_priority, limits) = (&workers.trials.with_priority, workers.limits);
    let join = |count| (count < TRIALS_WITH_PRIORITY).then_some(count + 1);
    let has_priority =
        with_priority.fetch_update(Ordering::Relaxed, Ordering::Relaxed, join).is_ok();
    let limits = if has_priority { limits.trial() } else { limits.background_trial() };
    let parts = schemas.iter().map(Schema::grammar).collect();
    let response =
        workers.pool.call(account, service::Request::Try { source: source.into(), parts }, limits);
    with_priority.fetch_sub(usize::from(has_priority), Ordering::Relaxed);
    response.map(|it| if let Response::Unsupported(it) = it { Some(it) } else { None })
}
