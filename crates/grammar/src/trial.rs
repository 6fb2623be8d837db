//! Writing a new grammar and trying it, so that a request that cannot be served is refused at once.
//!
//! Both happen in one call to a worker, under one set of limits. This side never parses a schema.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use model::{Chat, ReplyFormat, TrialError};
use sandbox::{Pool, Stopped};

use super::json_schema::COSTLY_KINDS;
use super::limits::GrammarLimits;
use super::service::{GrammarService, Request, Response};
use super::source::{self, Relaxation, Schema};
use super::specification::Specification;
use super::verdicts::{Key, Verdict, Verdicts};

/// This many trials at once keep their priority however costly they prove, so that even a busy
/// machine refuses a costly schema quickly. More than this could crowd out running replies' masks.
/// An anchor runs two at most for one account, so one account cannot take them all.
const TRIALS_WITH_PRIORITY: usize = 4;

/// How often a request's schemas may be relaxed: for faults that compiling shows, for those that following
/// the grammar shows, and for each kind of costly keyword.
const RELAXATIONS: usize = 2 + COSTLY_KINDS.len();

/// One vocabulary's trials.
pub(super) struct Trials {
    pool: Arc<Pool<GrammarService>>,
    limits: GrammarLimits,
    verdicts: Verdicts,
    with_priority: AtomicUsize,
}

impl Trials {
    pub(super) fn new(pool: Arc<Pool<GrammarService>>, limits: GrammarLimits) -> Self {
        Self { pool, limits, verdicts: Verdicts::default(), with_priority: AtomicUsize::new(0) }
    }

    pub(super) fn known(&self, chat: &Chat, format: &ReplyFormat, scope: u128) -> Option<String> {
        self.verdicts.get(&Key::new(&Specification::new(chat, format), scope))?.ok()
    }

    /// The cached result for this chat's schemas, or else that of a new trial.
    pub(super) fn write_and_try(
        &self,
        chat: &Chat,
        format: &ReplyFormat,
        account: u64,
        scope: u128,
    ) -> Result<String, TrialError> {
        let specification = Specification::new(chat, format);
        let key = Key::new(&specification, scope);
        let verdict = match self.verdicts.get(&key) {
            Some(verdict) => verdict,
            None => {
                let schemas = Schema::all(chat.json_schema.as_deref(), &chat.tools);
                let verdict = self.judge(&specification, &schemas, account)?;
                self.verdicts.insert(&key, &verdict);
                verdict
            }
        };
        verdict.map_err(|refusal| TrialError::Refused(refusal.into()))
    }

    /// Whether a grammar that holds nothing of a caller's passes a trial.
    pub(super) fn passes(&self, source: &str) -> bool {
        matches!(self.call(0, Request::Try { source: source.into() }), Ok(Response::Done))
    }

    /// Fails if the machine had no room for the trial, which says nothing about the schemas.
    fn judge(
        &self,
        specification: &Specification,
        schemas: &[Schema],
        account: u64,
    ) -> Result<Verdict, TrialError> {
        let (mut relaxations, mut costly_kinds) = (Vec::new(), COSTLY_KINDS.len());
        while relaxations.len() <= RELAXATIONS {
            let specification = Box::new(specification.clone());
            let request = Request::Write { specification, relaxations: relaxations.clone() };
            relaxations.push(match self.call(account, request) {
                Ok(Response::Verdict(verdict)) => return Ok(verdict),
                Ok(Response::Relax(relaxation)) => relaxation,
                Ok(Response::Done | Response::Answers(_)) => unreachable!("it answers a `Write`"),
                Err(Stopped::OutOfMemory) if costly_kinds > 0 => {
                    costly_kinds -= 1;
                    Relaxation::CostlyKind
                }
                Err(it @ (Stopped::Evicted | Stopped::TimedOut)) => {
                    return Err(TrialError::Busy(source::refuse_all(schemas, it).into()));
                }
                Err(it @ Stopped::Unavailable(_)) => {
                    return Err(TrialError::Unavailable(source::refuse_all(schemas, it).into()));
                }
                Err(it) => return Ok(Err(source::refuse_all(schemas, it))),
            });
        }
        Ok(Err(source::refuse_all(schemas, "leaving out keywords did not make it compile")))
    }

    fn call(&self, account: u64, request: Request) -> Result<Response, Stopped> {
        let join = |count| (count < TRIALS_WITH_PRIORITY).then_some(count + 1);
        let has_priority =
            self.with_priority.fetch_update(Ordering::Relaxed, Ordering::Relaxed, join).is_ok();
        let limits =
            if has_priority { self.limits.trial() } else { self.limits.background_trial() };
        let response = self.pool.call(account, request, limits);
        self.with_priority.fetch_sub(usize::from(has_priority), Ordering::Relaxed);
        response
    }
}
