//! Abandoning a stream that no gateway follows, and reviving it if its client had never left.
//!
//! Its client may have gone, or its gateway may be paused or cut off. So an abandoned stream gives up
//! its anchor, but keeps its request until its [holders](super::holders) have said which it is. A
//! gateway that returns with the client still connected asks for it to be revived. If that gateway
//! [exits](super::exits) instead, the client may ask through another.

use std::sync::Arc;

use protocol::serving::{End, Opened};
use protocol::{Epoch, StreamId};

use super::stream::{Abandoned, Ended};
use super::{Entry, Running, State};
use crate::StreamRequest;
use crate::decision::Destination;

impl State {
    /// Whether a gateway has asked for this abandoned stream, and it has not been given an owner yet.
    pub(crate) fn awaits_revival(&self, stream: StreamId) -> bool {
        self.revivals.contains(&stream)
    }

    /// The request of each stream that awaits revival, and the length of its reply so far.
    pub(crate) fn revivals(&self) -> impl Iterator<Item = (&StreamRequest, u64)> {
        self.revivals.iter().filter_map(|&stream| {
            let ended = self.ended.get(stream)?;
            Some((&*ended.abandoned.as_ref()?.request, ended.reply.len() as u64))
        })
    }

    pub(super) fn ask_for_revival(&mut self, stream: StreamId) {
        if self.abandoned(stream).is_some() {
            self.revivals.insert(stream);
            self.restart_retention(stream);
        }
    }

    /// What a client is told of an ended stream. One that awaits revival is only waiting for room.
    pub(super) fn describe_ended(&self, stream: StreamId, ended: &Ended) -> Opened {
        match ended.opened.abandoned && self.awaits_revival(stream) {
            true => Opened { abandoned: false, ..ended.opened.clone() },
            false => ended.opened.clone(),
        }
    }

    /// Runs an abandoned stream again, from where it stopped. Returns `None` if it does not await
    /// that.
    pub(super) fn revive(&mut self, id: StreamId, to: Destination) -> Option<()> {
        self.revivals.take(&id)?;
        let Abandoned { request, epoch } = self.abandoned(id)?.clone();
        if request.model != self.target.model || self.check_key(request.account).is_err() {
            self.cancel(id);
            return None;
        }
        let ended = self.ended.remove(id)?.value;
        let revision = self.anchors.assign(to.placement.owner, id);
        self.running_charges.add(request.account, request.most_bytes);
        self.running.insert(Running {
            // Appends that its last owner made before it was abandoned may still be on their way.
            epoch: Epoch(epoch.0 + 1),
            reply: ended.reply.to_vec(),
            logprobs: ended.logprobs.clone(),
            origins: ended.origins.to_vec(),
            checksums: ended.checksums.clone(),
            ..Running::new(request, to, revision, self.now)
        });
        self.restart_retention(id);
        Some(())
    }

    /// Ends a stream for good, whether it is pending, running or abandoned.
    pub(super) fn cancel(&mut self, id: StreamId) {
        self.end(id, End::Cancelled);
        if self.abandoned(id).is_some()
            && let Some(entry) = self.ended.remove(id)
        {
            let ended = Arc::unwrap_or_clone(entry.value);
            let opened = Opened { ended: true, abandoned: false, ..ended.opened };
            let (end, checksums) = (End::Cancelled, ended.checksums.ended(End::Cancelled, &opened));
            let value = Arc::new(Ended { opened, end, checksums, abandoned: None, ..ended });
            self.ended.insert(id, Entry { bytes: value.bytes(), value, ..entry });
            self.holders.remove(&id);
            self.spare_choices(id);
        }
    }

    /// Stops awaiting the revival of streams that have been cancelled or erased, or have expired,
    /// or whose request has been refused again.
    pub(super) fn forget_moot_revivals(&mut self) {
        let wanted = self.revivals().filter(|(request, _)| !self.is_refused_again(request));
        self.revivals = wanted.map(|(request, _)| request.stream).collect();
    }

    pub(super) fn abandoned(&self, stream: StreamId) -> Option<&Abandoned> {
        self.ended.get(stream)?.abandoned.as_deref()
    }
}
