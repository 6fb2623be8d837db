//! Trying a new grammar in the sandbox, so that a request that cannot be served is refused at once.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use sandbox::{Pool, Stopped};

use super::json_schema::{COSTLY_KINDS, CostlyKind, JsonSchema};
use super::limits::GrammarLimits;
use super::service::{self, GrammarService, Relaxations, Response, Unsupported};
use super::source::{self, Schema, Source};
use model::{Chat, Request, TrialError};

/// How many grammars' trial results are cached. Applications send the same few schemas again and
/// again.
const REMEMBERED_GRAMMARS: usize = 4096;
/// This many trials at once keep their priority however costly they prove, so that even a busy
/// machine refuses a costly schema quickly. More than this could crowd out running replies' masks.
/// An anchor runs two at most for one account, so one account cannot take them all.
const TRIALS_WITH_PRIORITY: usize = 4;

/// How often a request's schemas may be relaxed: for faults that compiling shows, for those that following
/// the grammar shows, and for each kind of costly keyword.
const RELAXATIONS: usize = 2 + COSTLY_KINDS.len();

/// The outcome of one trial.
#[derive(Clone)]
enum Verdict {
    Passed,
    Relax(Relaxations),
    Unsupported(Unsupported),
    Stopped(Stopped),
}

/// One vocabulary's trials.
pub(super) struct Trials {
    pool: Arc<Pool<GrammarService>>,
    limits: GrammarLimits,
    /// The results of earlier trials, by [`digest`].
    verdicts: Mutex<BTreeMap<[u8; 32], Verdict>>,
    with_priority: AtomicUsize,
}

impl Trials {
    pub(super) fn new(pool: Arc<Pool<GrammarService>>, limits: GrammarLimits) -> Self {
        Self { pool, limits, verdicts: Mutex::default(), with_priority: AtomicUsize::new(0) }
    }

    pub(super) fn has_passed(&self, source: &str, scope: u128) -> bool {
        matches!(self.verdicts().get(&digest(source, &[], scope)), Some(Verdict::Passed))
    }

    pub(super) fn try_grammar(
        &self,
        request: &mut Request,
        chat: &Chat,
        account: u64,
        scope: u128,
    ) -> Result<(), TrialError> {
        let Some(text) = &mut request.processors.grammar else { return Ok(()) };
        let json_schema = chat.json_schema.as_deref();
        let mut source =
            Source::new(json_schema, &chat.tools, &request.format).map_err(TrialError::Refused)?;
        let schemas = Schema::all(json_schema, &chat.tools);
        let of_all = |reason: &dyn Display| source::refuse_all(&schemas, reason);
        for _ in 0..=RELAXATIONS {
            return Err(match verdict(text, &source.values, account, scope, self) {
                Verdict::Passed => return Ok(()),
                Verdict::Relax(relaxations) => {
                    for (index, keywords) in relaxations {
                        source.values[index] = source.values[index].without(&keywords);
                    }
                    *text = source.text();
                    continue;
                }
                Verdict::Stopped(Stopped::OutOfMemory)
                    if COSTLY_KINDS.into_iter().any(|kind| drop_all(&mut source.values, kind)) =>
                {
                    *text = source.text();
                    continue;
                }
                Verdict::Unsupported(Unsupported { part, reason }) => match part {
                    Some(index) => TrialError::Refused(source.origins[index].refuse(reason)),
                    None => TrialError::Refused(of_all(&reason)),
                },
                Verdict::Stopped(it @ (Stopped::Evicted | Stopped::TimedOut)) => {
                    TrialError::Busy(of_all(&it))
                }
                Verdict::Stopped(it @ Stopped::Unavailable(_)) => {
                    TrialError::Unavailable(of_all(&it))
                }
                Verdict::Stopped(it) => TrialError::Refused(of_all(&it)),
            });
        }
        Err(TrialError::Refused(of_all(&"leaving out keywords did not make it compile")))
    }

    fn verdicts(&self) -> MutexGuard<'_, BTreeMap<[u8; 32], Verdict>> {
        self.verdicts.lock().expect("no holder panics")
    }
}

/// Leaves a kind of keyword out of every schema that is not strict, and says whether any had one.
fn drop_all(values: &mut [JsonSchema], kind: CostlyKind) -> bool {
    let mut has_dropped = false;
    values.iter_mut().for_each(|value| has_dropped |= value.drop_all(kind));
    has_dropped
}

/// Names a verdict. It includes the cache scope, since a caller can tell from the time that its request
/// takes whether a verdict was cached.
fn digest(source: &str, parts: &[JsonSchema], scope: u128) -> [u8; 32] {
    let mut digest = blake3::Hasher::new();
    serde_json::to_writer(&mut digest, &(scope, source, parts)).expect("a hasher takes any bytes");
    digest.finalize().into()
}

/// The cached result for this grammar, or else that of a new trial.
fn verdict(
    source: &str,
    parts: &[JsonSchema],
    account: u64,
    scope: u128,
    trials: &Trials,
) -> Verdict {
    // Whether a grammar passes depends on its source alone. Any other verdict depends on its parts too.
    let digests @ [of_source, of_parts] = [&[], parts].map(|parts| digest(source, parts, scope));
    if let Some(verdict) = digests.iter().find_map(|it| trials.verdicts().get(it).cloned()) {
        return verdict;
    }
    let verdict = run(source, parts, account, trials);
    let digest = match &verdict {
        Verdict::Passed => of_source,
        Verdict::Relax(_)
        | Verdict::Stopped(
            Stopped::OutOfTime | Stopped::OutOfMemory | Stopped::OutOfWork | Stopped::Crashed,
        ) => of_parts,
        // The reason why a grammar is unsupported may quote the caller's text, so it is not kept.
        Verdict::Unsupported(_)
        | Verdict::Stopped(Stopped::Evicted | Stopped::TimedOut | Stopped::Unavailable(_)) => {
            return verdict;
        }
    };
    let mut verdicts = trials.verdicts();
    if verdicts.len() == REMEMBERED_GRAMMARS {
        verdicts.clear();
    }
    verdicts.insert(digest, verdict.clone());
    verdict
}

fn run(source: &str, parts: &[JsonSchema], account: u64, trials: &Trials) -> Verdict {
    let (with_priority, limits) = (&trials.with_priority, trials.limits);
    let join = |count| (count < TRIALS_WITH_PRIORITY).then_some(count + 1);
    let has_priority =
        with_priority.fetch_update(Ordering::Relaxed, Ordering::Relaxed, join).is_ok();
    let limits = if has_priority { limits.trial() } else { limits.background_trial() };
    let request = service::Request::Try { source: source.into(), parts: parts.to_vec() };
    let response = trials.pool.call(account, request, limits);
    with_priority.fetch_sub(usize::from(has_priority), Ordering::Relaxed);
    match response {
        Ok(Response::Done | Response::Answers(_)) => Verdict::Passed,
        Ok(Response::Relax(relaxations)) => Verdict::Relax(relaxations),
        Ok(Response::Unsupported(unsupported)) => Verdict::Unsupported(unsupported),
        Err(stopped) => Verdict::Stopped(stopped),
    }
}
