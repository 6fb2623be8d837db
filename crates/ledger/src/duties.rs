//! Which streams this anchor is to run.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use model::{Request, Token};
use protocol::{ChatId, Epoch, Pause, Privacy, StreamId};
use tokio::sync::watch;

use crate::command::Tenure;
use crate::local::Local;
use crate::stream::Running;

/// A change to what this anchor runs.
#[derive(Clone, Debug, PartialEq)]
pub enum Duty {
    /// Run this stream, in place of any earlier run of it.
    Take {
        /// The stream.
        stream: StreamId,
        /// Goes on every append for it.
        epoch: Epoch,
        /// The conversation that it is a turn of.
        chat: ChatId,
        /// Which peers may see it.
        privacy: Privacy,
        /// What fixes its text.
        request: Arc<Request>,
        /// What is committed so far. The next token is this anchor's to find.
        reply: Vec<Token>,
        /// How its client has waited since.
        pause: Pause,
    },
    /// Stop running this stream: it has moved or ended.
    Release(StreamId),
}

/// This anchor's duties, in order. The streams that it holds never reserve more than it can cache.
///
/// They are the difference between the ledger and what was handed out before, rather than a queue of
/// what happened. So none is missed when the replica leaps ahead to a snapshot, and they cannot pile up.
pub struct Duties {
    local: Arc<Local>,
    changes: watch::Receiver<(Option<Tenure>, u64)>,
    held: BTreeMap<StreamId, Epoch>,
    ready: VecDeque<Duty>,
}

impl Duties {
    pub(crate) fn new(local: Arc<Local>) -> Self {
        let changes = local.revision.subscribe();
        Self { changes, local, held: BTreeMap::new(), ready: VecDeque::new() }
    }

    /// Waits for the next duty. Cancelling this loses none.
    pub async fn recv(&mut self) -> Duty {
        loop {
            if let Some(duty) = self.try_recv() {
                return duty;
            }
            self.changes.changed().await.expect("the sender is in `local`");
            self.compare();
        }
    }

    /// The next duty, if there is one.
    pub fn try_recv(&mut self) -> Option<Duty> {
        if self.ready.is_empty() && self.changes.has_changed().unwrap_or(false) {
            self.compare();
        }
        self.ready.pop_front()
    }

    fn compare(&mut self) {
        self.changes.mark_unchanged();
        let tenure = self.local.tenure();
        let (anchor, state) = (self.local.anchor, self.local.state());
        let seated = tenure.is_some() && tenure == state.seats().tenure(anchor);
        let ours = |stream: &Running| seated && stream.owner == anchor;
        self.held.retain(|id, _| {
            let kept = state.running().get(id).is_some_and(ours);
            if !kept {
                self.ready.push_back(Duty::Release(*id));
            }
            kept
        });
        for id in state.seats().streams(anchor).filter(|_| seated) {
            let stream = &state.running()[&id];
            if self.held.insert(id, stream.epoch) != Some(stream.epoch) {
                self.ready.push_back(Duty::Take {
                    stream: id,
                    epoch: stream.epoch,
                    chat: stream.application.chat,
                    privacy: stream.application.privacy,
                    request: stream.application.request.clone(),
                    reply: stream.reply.clone(),
                    pause: stream.pause(state.now()),
                });
            }
        }
    }
}
