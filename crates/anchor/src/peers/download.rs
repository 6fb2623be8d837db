//! Sends peers the draft models, at a rate that leaves the anchor's network to streams and a
//! branch's link to its patrons.
//!
//! Our terminals ask for [`pieces`]. This file answers their questions about the catalog, and sends whole
//! files to terminals of release 0.3 and earlier.

mod pacer;
mod pieces;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use protocol::download::{Answer, Holding};
use protocol::pieces::Request;
use secrets::Grant;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use super::throttle::UnparsedBytes;
use super::{CloseReason, PeerServer, Socket};
use crate::draft_models::{DraftModels, Listing, OpenFile};
use crate::fair_places::Claim;

/// A file is sent in messages of this size.
const CHUNK_BYTES: u64 = 64 * 1024;
/// A download gives up its turn after this long, so that slow readers block no one.
const TURN: Duration = Duration::from_secs(60);
/// Each chunk lengthens the turn by this much. So a download that keeps up 4 Mbit/s runs to its end,
/// and terminals finish a large model one after another instead of all at the very end.
const TURN_PER_CHUNK: Duration = Duration::from_micros(2 * CHUNK_BYTES);
/// After each chunk, a download rests for this many times as long as the chunk occupied or waited
/// for the slowest link on its way. One download then takes at most a quarter of that link. Many
/// can fill it, but queue only one chunk each, and slow down as soon as other traffic queues there.
const REST_FACTOR: u32 = 3;
/// Any part of a round trip beyond this is taken to be spent in a queue.
const LONGEST_IDLE_ROUND_TRIP: Duration = Duration::from_millis(100);
const KEEPALIVE_EVERY: Duration = Duration::from_secs(2);
const IO_TIMEOUT: Duration = Duration::from_secs(10);

/// A connection on which a peer asks what is offered, and may fetch one file.
pub(super) struct Download {
    pub(super) socket: Socket,
    pub(super) unparsed: UnparsedBytes,
    pub(super) grant: Arc<Grant>,
}

impl Download {
    /// Answers the peer's `first` message, and sends a file if it asks for one.
    pub(super) async fn serve(
        mut self,
        first: &[u8],
        from: IpAddr,
        server: &PeerServer,
    ) -> Result<(), CloseReason> {
        let (rules, (_, version)) = (&server.rules, decode_parts::<String, u32>(first)?);
        let (given, all) = match &rules.draft_models {
            Some(models) => {
                (models.given().await, models.allowed(rules.ledger.shared_weights()).await)
            }
            None => (Listing::EMPTY, Listing::EMPTY),
        };
        let (grant, mut place) =
            (self.grant.clone(), server.downloads.try_take(self.grant.token_id()));
        server.report_sockets();
        if let Ok((.., request)) = protocol::decode::<(String, u32, Holding, Request)>(first)
            && let Some((models, place)) = rules.draft_models.as_ref().zip(place.as_mut())
            && let files @ [_, ..] = &all.among(&request.files)[..]
        {
            return while_allowed(
                server,
                &grant,
                place,
                self.direct(server, models, files, request, from),
            )
            .await;
        }
        // A peer of version 2 has no limit on its memory, so it is never offered the target. Nor can
        // it read a converted model, so the operator chooses its file by naming that first.
        let offer = given.files.first().map(|open| open.offer);
        let mut answer = protocol::encode(&Answer::Ok(offer));
        if version.is_some() {
            answer.extend(protocol::encode(&all.catalog(rules.vocabulary)));
            if let Ok((.., holding)) = protocol::decode::<(String, u32, Holding)>(first) {
                answer.extend(rules.other_cells.source(&holding).iter().flat_map(protocol::encode));
            }
        } else if !given.is_complete {
            return Err(CloseReason::Dismissed);
        }
        // The question is answered even if there is no place for a download, since a terminal that has
        // its models needs only the answer.
        self.write(Message::binary(answer)).await?;

        let Some((models, mut place)) = rules.draft_models.as_ref().zip(place) else {
            return Ok(());
        };
        let sending = async {
            let Ok(Message::Binary(request)) = self.read().await else { return Ok(()) };
            let (offset, digest) = decode_parts::<u64, [u8; 32]>(&request)?;
            let digest = digest.or(offer.map(|offer| offer.file.digest));
            let wanted = all.files.into_iter().find(|open| Some(open.offer.file.digest) == digest);
            self.send_in_turn(server, models, wanted.ok_or(CloseReason::Dismissed)?, offset).await
        };
        while_allowed(server, &grant, &mut place, sending).await
    }

    async fn send_in_turn(
        &mut self,
        server: &PeerServer,
        models: &DraftModels,
        open: Arc<OpenFile>,
        from: u64,
    ) -> Result<(), CloseReason> {
        let mut turn = open.turns.claim(self.grant.token_id());
        while timeout(KEEPALIVE_EVERY, turn.until_granted()).await.is_err() {
            // Keep the waiting connection alive with a pong, which unlike a ping needs no answer.
            self.write(Message::Pong(<_>::default())).await?;
        }
        tokio::select! {
            biased;
            () = turn.until_lost() => Err(CloseReason::Displaced),
            sent = self.send(server, models, &open, from) => sent,
        }
    }

    async fn send(
        &mut self,
        server: &PeerServer,
        models: &DraftModels,
        open: &Arc<OpenFile>,
        from: u64,
    ) -> Result<(), CloseReason> {
        let (bytes, mut turn_ends) = (open.offer.file.bytes, Instant::now() + TURN);
        let idle_round_trip = self.round_trip(None).await?.min(LONGEST_IDLE_ROUND_TRIP);
        for offset in (from..bytes).step_by(CHUNK_BYTES as usize) {
            if Instant::now() > turn_ends || !open.is_allowed(server.rules.ledger.shared_weights())
            {
                break;
            }
            server.until_admitting().await;
            let Ok(chunk) = open.clone().read(offset, CHUNK_BYTES).await else { break };
            models.pace(chunk.len()).await;
            let round_trip = self.round_trip(Some(chunk)).await?;
            sleep(round_trip.saturating_sub(idle_round_trip) * REST_FACTOR).await;
            turn_ends += TURN_PER_CHUNK;
        }
        Ok(())
    }

    /// Sends any `chunk` and then a ping, and returns how long the peer took to answer.
    async fn round_trip(&mut self, chunk: Option<Vec<u8>>) -> Result<Duration, CloseReason> {
        let began = Instant::now();
        if let Some(chunk) = chunk {
            self.write(Message::binary(chunk)).await?;
        }
        self.write(Message::Ping(<_>::default())).await?;
        let answered = async {
            while !self.read().await?.is_pong() {}
            Ok(began.elapsed())
        };
        timeout(IO_TIMEOUT, answered).await.map_err(|_| CloseReason::Unresponsive)?
    }

    async fn read(&mut self) -> Result<Message, CloseReason> {
        let next = timeout(IO_TIMEOUT, self.socket.next()).await;
        let message = next.map_err(|_| CloseReason::Unresponsive)?.ok_or(CloseReason::Closed)??;
        self.unparsed.parsed(message.len());
        Ok(message)
    }

    async fn write(&mut self, message: Message) -> Result<(), CloseReason> {
        let sent = timeout(IO_TIMEOUT, self.socket.send(message)).await;
        Ok(sent.map_err(|_| CloseReason::Unresponsive)??)
    }
}

/// How many terminals are fetching a file from this anchor, or waiting to.
pub(super) fn count(server: &PeerServer) -> usize {
    let serving = server.rules.draft_models.as_ref().map_or(0, |it| it.branches().serving());
    server.downloads.in_use().saturating_sub(serving)
}

/// Does `work` for as long as the join token is good, and the connection keeps its place.
async fn while_allowed(
    server: &PeerServer,
    grant: &Grant,
    place: &mut Claim<'_>,
    work: impl Future<Output = Result<(), CloseReason>>,
) -> Result<(), CloseReason> {
    tokio::select! {
        biased;
        reason = server.rules.until_invalid(grant) => Err(reason),
        () = place.until_lost() => Err(CloseReason::Displaced),
        done = work => done,
    }
}

/// Decodes a message whose second part a peer of version 2 leaves out.
fn decode_parts<First: DeserializeOwned, Second: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(First, Option<Second>), CloseReason> {
    let both = protocol::decode(bytes).map(|(first, second)| (first, Some(second)));
    let parts = both.or_else(|_| protocol::decode(bytes).map(|first| (first, None)));
    parts.map_err(|_| CloseReason::Malformed)
}
