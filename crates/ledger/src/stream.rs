//! One stream's record, and the rule by which it grows.

use std::time::Duration;

use model::{Finish, Token};
use protocol::serving::{End, Opened};
use protocol::{AnchorId, Epoch, Pause, Position};
use serde::{Deserialize, Serialize};

use crate::application::BodyDigest;
use crate::{Append, Application};

/// A stream that some anchor is to run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Running {
    pub application: Application,
    pub created: u64,
    pub owner: AnchorId,
    pub epoch: Epoch,
    pub reply: Vec<Token>,
    /// Set while an owner must read it again before it can go on.
    pub halt: Option<Halt>,
    /// When someone was last known to want it.
    pub followed: Duration,
}

/// The start of a stream's silence, which further moves do not change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Halt {
    pub since: Duration,
    pub in_outage: bool,
}

/// What a resume needs of a stream that is over. That does not include its prompt.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ended {
    pub body: BodyDigest,
    pub opened: Opened,
    pub reply: Box<[Token]>,
    pub end: End,
}

/// Why an append was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rejection {
    /// It comes from an earlier owner, as is usual around a failover.
    Stale,
    /// It comes from the owner and cannot be right.
    Alarm(Alarm),
}

/// What only a fault in an anchor can cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Alarm {
    /// Tokens are missing before the append.
    Gap,
    /// Another token is committed at one of its positions.
    DifferentToken,
    /// It runs past `max_tokens`, or ends the reply where it cannot end.
    WrongEnd,
}

impl Running {
    pub(crate) fn opened(&self) -> Opened {
        let request = &self.application.request;
        Opened {
            owner: self.owner,
            seed: request.seed,
            prompt_tokens: Position::after(&request.prompt).0,
            created: self.created,
            committed: Position::after(&self.reply),
            ended: false,
            label: self.application.label.clone(),
        }
    }

    /// Shuts out every append that is on its way.
    pub(crate) fn begin_epoch(&mut self, owner: AnchorId, now: Duration) -> &mut Halt {
        self.owner = owner;
        self.epoch = Epoch(self.epoch.0 + 1);
        self.halt.get_or_insert(Halt { since: now, in_outage: false })
    }

    pub(crate) fn pause(&self, now: Duration) -> Pause {
        let pause = |Halt { since, in_outage }| Pause { length: now - since, in_outage };
        self.halt.map(pause).unwrap_or_default()
    }

    pub(crate) fn is_in_outage(&self) -> bool {
        self.halt.is_some_and(|halt| halt.in_outage)
    }

    /// What a new owner must read before it can go on.
    pub(crate) fn text_tokens(&self) -> usize {
        self.application.request.prompt.len() + self.reply.len()
    }

    /// Takes all of an append or none of it.
    pub(crate) fn append(&mut self, append: &Append) -> Result<(), Rejection> {
        if append.epoch != self.epoch {
            return Err(Rejection::Stale);
        }
        let fresh = self.fresh_tokens(append).map_err(Rejection::Alarm)?;
        self.reply.extend_from_slice(fresh);
        self.halt = None;
        Ok(())
    }

    fn fresh_tokens<'a>(&self, append: &'a Append) -> Result<&'a [Token], Alarm> {
        let filled = self.reply.get(append.from.index()..).ok_or(Alarm::Gap)?;
        let (repeated, fresh) = append.tokens.split_at(filled.len().min(append.tokens.len()));
        if !filled.starts_with(repeated) {
            return Err(Alarm::DifferentToken);
        }
        let length = self.reply.len() + fresh.len();
        let longest = self.application.request.max_tokens as usize;
        let ends_rightly = match append.finish {
            None => length < longest,
            Some((Finish::Length, _)) => length == longest,
            // A client is promised the end together with the last token.
            Some((Finish::Stop, _)) => length <= longest && !fresh.is_empty(),
        };
        if ends_rightly { Ok(fresh) } else { Err(Alarm::WrongEnd) }
    }

    pub(crate) fn into_ended(self, end: End) -> Ended {
        // Copied, since a vector that is shrunk in place leaves a hole behind it in the heap.
        let reply = self.reply.as_slice().into();
        let opened = Opened { ended: true, ..self.opened() };
        Ended { body: self.application.body, opened, reply, end }
    }
}
