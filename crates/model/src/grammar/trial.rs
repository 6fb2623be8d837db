//! Trying a new grammar in the sandbox, so that a request that cannot be served is refused at once.

use std::fmt::Display;

use sandbox::Stopped;

use super::service::{self, Response, Unsupported};
use super::source::{self, Schema};
use super::trial_workers::{Trials, Verdict};
use super::workers::GrammarWorkers;
use crate::{Chat, Request, Unservable, Vocabulary};

/// How many grammars' trial results are cached. Applications send the same few schemas again and
/// again.
const REMEMBERED_GRAMMARS: usize = 4096;

/// How much time a grammar's trial gets. A server gives every grammar a quick trial first, so that
/// ordinary grammars never queue behind the full trials of costly ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// A few tens of milliseconds with a small vocabulary.
    Quick,
    /// The most time that any grammar is allowed.
    Full,
}

/// Why a grammar has not passed its trial.
#[derive(Debug)]
pub enum TrialError {
    /// It is unsupported, or takes too much memory.
    Refused(Unservable),
    /// It takes more time than this trial had.
    OutOfTime(Unservable),
    /// There was no worker process to try it. This says nothing about the grammar.
    Unavailable(Unservable),
}

impl From<TrialError> for Unservable {
    fn from(error: TrialError) -> Self {
        let (TrialError::Refused(it) | TrialError::OutOfTime(it) | TrialError::Unavailable(it)) =
            error;
        it
    }
}

impl Trial {
    /// False if a request has no grammar, or one that has passed a trial already.
    pub fn is_needed(request: &Request, vocabulary: &dyn Vocabulary) -> bool {
        request.processors.grammar.as_ref().is_some_and(|source| {
            let digest = blake3::hash(source.as_bytes());
            let verdicts = GrammarWorkers::of(vocabulary).trials.verdicts();
            !matches!(verdicts.get(digest.as_bytes()), Some(Ok(None)))
        })
    }

    /// Tries the grammar, if there is one, of a `request` that was made from `chat`. This blocks, and
    /// each trial that runs at the same time takes a process.
    pub fn run(
        self,
        chat: &Chat,
        request: &Request,
        vocabulary: &dyn Vocabulary,
    ) -> Result<(), TrialError> {
        let Some(source) = &request.processors.grammar else { return Ok(()) };
        let schemas = Schema::all(chat.json_schema.as_deref(), &chat.tools);
        let of_all = |reason: &dyn Display| source::refuse_all(&schemas, reason);
        Err(match self.verdict(source, &schemas, vocabulary) {
            Ok(None) => return Ok(()),
            Ok(Some(Unsupported { part, reason })) => match part.and_then(|at| schemas.get(at)) {
                Some(schema) => TrialError::Refused(schema.refuse(reason)),
                None => TrialError::Refused(of_all(&reason)),
            },
            Err(stopped @ Stopped::OutOfTime) => TrialError::OutOfTime(of_all(&stopped)),
            Err(stopped @ Stopped::Unavailable(_)) => TrialError::Unavailable(of_all(&stopped)),
            Err(stopped) => TrialError::Refused(of_all(&stopped)),
        })
    }

    fn verdict(self, source: &str, schemas: &[Schema], vocabulary: &dyn Vocabulary) -> Verdict {
        let trials @ Trials { limits, .. } = &GrammarWorkers::of(vocabulary).trials;
        let digest = blake3::hash(source.as_bytes()).into();
        if let Some(verdict) = trials.verdicts().get::<[u8; 32]>(&digest) {
            return verdict.clone();
        }
        let limits = if self == Self::Quick { limits.quick_trial() } else { limits.full_trial() };
        let parts = schemas.iter().map(Schema::grammar).collect();
        let response =
            trials.workers.call(service::Request::Try { source: source.into(), parts }, limits);
        let verdict =
            response.map(|it| if let Response::Unsupported(it) = it { Some(it) } else { None });
        // The reason why a grammar is unsupported may quote the caller's text, so it is not kept.
        let is_remembered = match &verdict {
            Ok(Some(_)) | Err(Stopped::Unavailable(_)) => false,
            Err(Stopped::OutOfTime) => self == Self::Full,
            Ok(None) | Err(Stopped::OutOfMemory | Stopped::Crashed) => true,
        };
        if is_remembered {
            let mut verdicts = trials.verdicts();
            if verdicts.len() == REMEMBERED_GRAMMARS {
                verdicts.clear();
            }
            verdicts.insert(digest, verdict.clone());
        }
        verdict
    }
}
