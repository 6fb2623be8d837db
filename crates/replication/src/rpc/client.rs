//! How Raft's messages reach another replica.

use std::io::{self, Write};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EntryPayload, Membership, RaftNetworkFactory, RaftNetworkV2};
use protocol::AnchorId;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep};

use super::channel::Channel;
use super::connections::{Connection, Connections};
use super::messages::{MAX_CALLS, Reply, Request};
use crate::machine::{CHUNK_BYTES, Digest, FrozenState};
use crate::membership::policy::Member;
use crate::raft::{Entry, LEASE, Snapshot, SnapshotData, Types, Vote};
use crate::{Error, IoMode, Unavailable, lock};

/// A leader stops sending entries to a follower that has answered nothing for this long. A leader
/// that can send but not receive would otherwise keep renewing its lease with that follower, and
/// delay its own replacement.
const DEAF_AFTER: Duration = Duration::from_millis(100);
/// Paces messages to learners. A leader's cost depends mostly on the number of messages and not on
/// their size. So it sends each learner at most one message in this time multiplied by the number
/// of replicas, which bounds the total rate. Entries that come meanwhile go in the next message.
const PAUSE_PER_REPLICA: Duration = Duration::from_micros(300);
const CHUNKS_IN_FLIGHT: usize = 8;

type Called<T> = Result<T, RPCError<Types>>;

impl RaftNetworkFactory<Types> for Connections {
    type Network = Client;

    async fn new_client(&mut self, id: AnchorId, member: &Member) -> Client {
        Client::new(self, id, member)
    }

    async fn new_heartbeat_client(&mut self, id: AnchorId, member: &Member) -> Client {
        Client { heartbeats: true, ..Client::new(self, id, member) }
    }
}

/// Raft's network client for one other replica.
pub(crate) struct Client {
    connection: Connection,
    connections: Connections,
    heartbeats: bool,
}

impl Client {
    fn new(connections: &Connections, id: AnchorId, member: &Member) -> Self {
        let connection = connections.get(id, member);
        Self { connection, connections: connections.clone(), heartbeats: false }
    }

    fn may_speak(&self) -> Called<()> {
        if self.connections.is_muted() { Err(unreachable().into()) } else { Ok(()) }
    }

    /// The pause after a message of entries to this replica. Voters get none, because commits wait
    /// for them.
    fn pause(&self) -> Option<Duration> {
        let members = self.connections.members.borrow();
        let learns = members.non_write_voter_ids().any(|id| id == self.connection.route.to);
        (learns && !self.heartbeats).then(|| PAUSE_PER_REPLICA * members.nodes().count() as u32)
    }

    /// Waits until `entries` are committed, if the receiver is consulted but has no vote. Its log
    /// helps set the floor of voters that restart. If it alone had some entry, no candidate could
    /// reach that floor. A sole voter consults every member.
    async fn withhold_uncommitted(&self, entries: &[Entry]) {
        let to = self.connection.route.to;
        let votes = |members: &Membership<AnchorId, Member>| members.voter_ids().any(|it| it == to);
        let is_in_transition = |members: &Membership<AnchorId, Member>| {
            let has_one_voter = members.voter_ids().count() == 1;
            members.get_node(&to).is_some_and(|it| it.consulted || has_one_voter) && !votes(members)
        };
        let newest = entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(members) => Some(members),
            _ => None,
        });
        let withholds =
            |now: &Membership<_, _>| newest.map_or(is_in_transition(now), is_in_transition);
        let (Some(last), mut members) = (entries.last(), self.connections.members.clone()) else {
            return;
        };
        if withholds(&members.borrow_and_update()) {
            // Also stop waiting if it becomes a voter: committing its promotion may need its own
            // acknowledgement of these entries. The log must agree that it votes, because `members`
            // lags behind the log, and may not yet show a demotion that is among these entries.
            let votes_by_the_log = || votes(self.connections.log.summary().members.membership());
            tokio::select! {
                biased;
                () = self.connections.applier.reaches(last.log_id.index) => {}
                _ = members.wait_for(|now| votes(now) && votes_by_the_log()) => {}
            }
        }
    }

    /// Extends a message of uncommitted entries as far as the receiver's promotion, if that has been
    /// logged since. The receiver may become the only one to have those entries on disk. It must
    /// then know that it votes, because no other candidate could reach the floor.
    ///
    /// If the message has no room for that, waits until this voter has the entries on disk too.
    async fn add_promotion(&self, append: &mut AppendEntriesRequest<Types>) {
        let Connections { applier, log, .. } = &self.connections;
        let last = append.entries.last().map(|entry| entry.log_id.index);
        let Some(last) = last.filter(|last| *last >= applier.count()) else { return };
        match log.up_to_promotion(last + 1, self.connection.route.to, append.vote.leader_id) {
            Some(entries) => append.entries.extend(entries),
            None => tokio::select! {
                biased;
                () = applier.reaches(last) => {}
                () = log.flush() => {}
            },
        }
    }

    /// Resolves once the request is queued, to a future of its result.
    async fn start_append(
        &self,
        mut append: AppendEntriesRequest<Types>,
    ) -> Called<impl Future<Output = Called<AppendResult<Types>>> + use<>> {
        self.may_speak()?;
        let last = append.entries.last().map(|entry| entry.log_id).or(append.prev_log_id);
        let channel = if self.heartbeats {
            &self.connection.control
        } else {
            self.withhold_uncommitted(&append.entries).await;
            let mut heard = self.connection.route.heard.subscribe();
            let delays = self.connections.links.delays();
            let lately =
                |heard: &Option<Instant>| heard.is_some_and(|at| delays.is_within(DEAF_AFTER, at));
            delays.timeout(LEASE, heard.wait_for(lately)).await.ok_or_else(unreachable)?.ok();
            self.add_promotion(&mut append).await;
            &self.connection.bulk
        };
        let reply = channel.call(Request::Append(append));
        Ok(async move {
            let Ok(Reply::Appended(result)) = reply.await else { return Err(unreachable().into()) };
            // Raft must not hear of entries that it did not ask to have sent.
            Ok(result.map(|accepted| accepted.min(last)).map_err(Into::into))
        })
    }

    async fn request_vote(&self, request: Request) -> Called<VoteResponse<Types>> {
        self.may_speak()?;
        // Do not ask for votes once demoted. Raft would let a demoted voter campaign until it knows
        // that its demotion is committed. By then it may no longer be consulted, so a restarted
        // voter would not hear of its ballot.
        let (id, log) = (self.connections.settings.id, &self.connections.log);
        if log.summary().members.voter_ids().all(|voter| voter != id) {
            return Err(unreachable().into());
        }
        log.ballot_durable().await.map_err(|_| unreachable())?;
        match self.connection.control.call(request).await {
            Ok(Reply::Voted(response)) => Ok(response),
            _ => Err(unreachable().into()),
        }
    }

    /// Encodes a snapshot straight onto a link of its own.
    async fn send_snapshot(&self, vote: Vote, snapshot: Snapshot) -> Result<Reply, Unavailable> {
        let Snapshot { meta, snapshot: SnapshotData::Own(state, digest) } = snapshot else {
            unreachable!("Raft sends only what the applier offers");
        };
        if meta.last_log_id.is_some_and(|last| last.leader_id > vote.leader_id) {
            // This replica has lost the leadership meanwhile, and its state includes its
            // successor's entries, so it must not send that state.
            return Err(Unavailable);
        }
        let channel = Channel::open(self.connection.route.clone());
        channel.call(Request::Chunk(Bytes::new())).await?;
        let index = meta.last_log_id.map_or(0, |last| last.index);
        lock(&self.connections.snapshots_sent).insert(self.connection.route.to, index);
        let (encoding, chunks) = in_chunks(&self.connections, state, digest, index);
        let sending = chunks
            .map(|chunk| channel.call(Request::Chunk(chunk)))
            .buffered(CHUNKS_IN_FLIGHT)
            .try_for_each(async |_| Ok(()));
        futures::try_join!(encoding, sending)?;
        channel.call(Request::Install(vote, meta, digest)).await
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        append: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Called<AppendResult<Types>> {
        self.start_append(append).await?.await
    }

    /// Sends entries and news of commits without waiting for the follower's disk.
    fn stream_append<'s, S>(
        &'s mut self,
        appends: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Called<BoxStream<'s, Called<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let client = &*self;
        // Pause before asking Raft for the next message and not after, so that the message includes
        // the entries that came during the pause.
        let paced = stream::unfold((appends, None), move |(mut appends, pause)| async move {
            if let Some(pause) = pause {
                sleep(pause).await;
            }
            Some((appends.next().await?, (appends, client.pause())))
        });
        let started = paced.then(move |append| client.start_append(append));
        Box::pin(std::future::ready(Ok(started.try_buffered(MAX_CALLS / 4).boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Called<VoteResponse<Types>> {
        self.request_vote(Request::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Called<VoteResponse<Types>> {
        if self.connection.route.log.is_saving_ballot() {
            return Err(unreachable().into());
        }
        self.request_vote(Request::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Called<TransferLeaderResponse<Types>> {
        match self.connection.control.call(Request::TransferLeader(request)).await {
            Ok(Reply::LeaderTransferred(response)) => Ok(response),
            _ => Err(unreachable().into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancelled => Err(closed.into()),
            reply = self.send_snapshot(vote, snapshot) => match reply {
                Ok(Reply::Installed(response)) => Ok(response),
                _ => Err(unreachable().into()),
            },
        }
    }
}

fn unreachable() -> Unreachable<Types> {
    Unreachable::from_string("no answer")
}

/// The encoding of the `state` at `index`, and the pieces that it yields. They are the snapshot only if it succeeds.
pub(super) fn in_chunks(
    connections: &Connections,
    state: FrozenState,
    digest: Digest,
    index: u64,
) -> (impl Future<Output = Result<(), Unavailable>>, impl Stream<Item = Bytes>) {
    // If the encoder runs inline, as in a simulation, it cannot wait for room in the queue.
    let room = if connections.io_mode == IoMode::Thread { 1 } else { Semaphore::MAX_PERMITS };
    let (sink, mut chunks) = mpsc::channel(room);
    let encoding = connections.io_mode.run(move || {
        let mut sink = ChunkSink { chunks: sink, hasher: blake3::Hasher::new() };
        state.write(&mut sink).map(|()| sink.hasher.finalize()).map_err(|_| Unavailable)
    });
    let checked = async move {
        if encoding.await? != digest {
            // The state has gone bad in memory since it was confirmed.
            connections.applier.fatal.raise(Error::Damaged { index });
            return Err(Unavailable);
        }
        Ok(())
    };
    (checked, stream::poll_fn(move |context| chunks.poll_recv(context)))
}

struct ChunkSink {
    chunks: mpsc::Sender<Bytes>,
    hasher: blake3::Hasher,
}

impl Write for ChunkSink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = bytes.len().min(CHUNK_BYTES);
        self.hasher.update(&bytes[..length]);
        if let Err(full) = self.chunks.try_send(Bytes::copy_from_slice(&bytes[..length])) {
            let mpsc::error::TrySendError::Full(chunk) = full else {
                return Err(io::ErrorKind::BrokenPipe.into());
            };
            self.chunks.blocking_send(chunk).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
