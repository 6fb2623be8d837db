//! One connection on which an anchor [directs](protocol::pieces) this terminal's dealings over one file.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::time::Duration;

use futures::stream::{SplitSink, SplitStream};
use futures::{SinkExt, StreamExt};
use protocol::pieces::{FromTerminal, HEARTBEAT, Offer, Order, Progress, ToTerminal};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_tungstenite::tungstenite::{Bytes, Message};

use super::neighbours::{self, Failures};
use super::part::{Part, Piece};
use super::{SILENCE_TIMEOUT, Sharing};
use crate::connection::Socket;

/// The shortest time between two reports of progress.
const REPORT_GAP: Duration = Duration::from_millis(400);
/// How often a terminal that serves makes a new grant, even if it has no new piece.
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// No grant is made once the anchor has been silent for this long, since a revocation could have been missed.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);
/// How often a terminal that waits looks for its next piece in the shared folder.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// The chunks that may wait while a piece is written. The anchor sends about a hundred in a second.
const WAITING_CHUNKS: usize = 64;

/// How a session ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Whole,
    /// The anchor has said to leave.
    Unneeded,
    /// A piece from the anchor itself had the wrong digest.
    Damaged,
    /// The connection has ended.
    Broken,
}

pub(super) struct Session<'a> {
    sharing: &'a Sharing,
    /// Where the file is, or will be.
    path: &'a Path,
    sink: Mutex<SplitSink<Socket, Message>>,
    order: watch::Sender<Order>,
    /// When the anchor was last heard from.
    heard_at: watch::Sender<Instant>,
    progress: watch::Sender<Progress>,
}

type Chunks = mpsc::Receiver<(u64, Bytes)>;

/// Adds to `part` for as long as the anchor directs it.
pub(super) async fn fetch(
    socket: Socket,
    sharing: &Sharing,
    path: &Path,
    part: &mut Part,
    failures: &mut Failures,
) -> io::Result<Outcome> {
    let (session, stream) = Session::new(socket, sharing, path);
    let (arrivals, chunks) = mpsc::channel(WAITING_CHUNKS);
    session.note_progress(part, failures);
    let outcome = tokio::select! {
        biased;
        outcome = session.obey(part, failures, chunks) => outcome?,
        () = session.converse(stream, arrivals) => Outcome::Broken,
    };
    if outcome == Outcome::Whole {
        // Neighbours need an offer that covers the last pieces.
        session.report().await;
    }
    Ok(outcome)
}

/// Serves a whole file of so many `pieces`, for as long as the anchor wants that.
pub(super) async fn serve(socket: Socket, sharing: &Sharing, path: &Path, pieces: u32) -> Outcome {
    let (session, stream) = Session::new(socket, sharing, path);
    let mut order = session.order.subscribe();
    let until_dismissed = async {
        // A terminal that is not needed opens no port, so it waits for its first order.
        order.changed().await.ok();
        session.progress.send_modify(|progress| progress.pieces = pieces);
        order.wait_for(|order| *order == Order::Leave).await.ok();
    };
    tokio::select! {
        biased;
        () = until_dismissed => Outcome::Unneeded,
        () = session.converse(stream, mpsc::channel(1).0) => Outcome::Broken,
    }
}

impl<'a> Session<'a> {
    fn new(socket: Socket, sharing: &'a Sharing, path: &'a Path) -> (Self, SplitStream<Socket>) {
        let ((sink, stream), (order, progress)) = (socket.split(), Default::default());
        let heard_at = watch::Sender::new(Instant::now());
        (Self { sharing, path, sink: sink.into(), order, heard_at, progress }, stream)
    }

    /// Takes in the anchor's messages, and reports to it, until the connection ends.
    async fn converse(&self, mut stream: SplitStream<Socket>, chunks: mpsc::Sender<(u64, Bytes)>) {
        let listening = async {
            while let Ok(Some(Ok(message))) = timeout(SILENCE_TIMEOUT, stream.next()).await {
                let Message::Binary(bytes) = message else { continue };
                self.heard_at.send_replace(Instant::now());
                match protocol::decode(&bytes) {
                    Ok(ToTerminal::Order(order)) => _ = self.order.send_replace(order),
                    // A chunk that finds no room is missed, and then asked for again.
                    Ok(ToTerminal::Chunk { offset, bytes }) => _ = chunks.try_send((offset, bytes)),
                    Err(_) => break,
                }
            }
        };
        tokio::select! { () = listening => {}, never = self.keep_reporting() => match never {} }
    }

    async fn keep_reporting(&self) -> Infallible {
        let mut progress = self.progress.subscribe();
        loop {
            progress.mark_unchanged();
            let longest = if self.report().await { RENEW_EVERY } else { HEARTBEAT };
            sleep(REPORT_GAP).await;
            _ = timeout(longest - REPORT_GAP, progress.changed()).await;
        }
    }

    /// Returns whether the report had an offer.
    async fn report(&self) -> bool {
        let mut progress = self.progress.borrow().clone();
        let is_heard = self.heard_at.borrow().elapsed() < LONGEST_SILENCE;
        if let Some(serving) =
            self.sharing.serving.as_ref().filter(|_| is_heard && progress.pieces > 0)
        {
            progress.offer = serving.offer(self.path.into(), progress.pieces).await;
        }
        let has_offer = progress.offer.is_some();
        self.send(FromTerminal::Progress(progress)).await;
        has_offer
    }

    /// A failure shows as the end of the anchor's messages.
    async fn send(&self, message: FromTerminal) {
        let sending = async {
            self.sink.lock().await.send(Message::binary(protocol::encode(&message))).await
        };
        _ = timeout(SILENCE_TIMEOUT, sending).await;
    }

    fn note_progress(&self, part: &Part, failures: &Failures) {
        let progress = Progress {
            pieces: part.pieces,
            offer: None,
            takes_from_neighbours: self.sharing.serving.is_some() && !failures.are_too_many(),
            shunned: failures.shunned.iter().copied().collect(),
        };
        self.progress.send_if_modified(|it| std::mem::replace(it, progress.clone()) != progress);
    }

    /// Gets one piece after another: from the shared folder if it is there, and otherwise as the anchor orders.
    async fn obey(
        &self,
        part: &mut Part,
        failures: &mut Failures,
        mut chunks: Chunks,
    ) -> io::Result<Outcome> {
        let mut orders = self.order.subscribe();
        // The turn in which the anchor is sending the file, and the offset that it was last asked for.
        let mut asked = None;
        // A damaged piece in the folder is not read again. Whoever downloads that piece replaces it.
        let mut damaged = None;
        loop {
            self.note_progress(part, failures);
            if part.next_digest().is_none() {
                return Ok(Outcome::Whole);
            }
            let order = orders.borrow_and_update().clone();
            if damaged != Some((part.pieces, order.clone())) {
                match self.take_from_folder(part).await? {
                    Some(true) => continue,
                    Some(false) => damaged = Some((part.pieces, order.clone())),
                    None => {}
                }
            }
            let has_next = |offer: &&Offer| {
                offer.pieces > part.pieces && !failures.shunned.contains(&offer.address)
            };
            match order {
                Order::Leave => return Ok(Outcome::Unneeded),
                Order::Copy(offers) if let Some(&offer) = offers.iter().find(has_next) => {
                    self.take_from_neighbour(part, offer, failures).await?;
                }
                Order::Download(turn) => {
                    if asked != Some((turn, part.offset())) {
                        self.send(FromTerminal::Send(part.offset())).await;
                    }
                    let is_intact = self.take_from_anchor(part, turn, &mut chunks).await?;
                    if is_intact == Some(false) {
                        return Ok(Outcome::Damaged);
                    }
                    asked = is_intact.map(|_| (turn, part.offset()));
                }
                _ => {
                    let longest =
                        if self.sharing.folder.is_some() { LOOK_EVERY } else { HEARTBEAT };
                    _ = timeout(longest, orders.changed()).await;
                }
            }
        }
    }

    /// Whether the next piece was intact, if the folder has it.
    async fn take_from_folder(&self, part: &mut Part) -> io::Result<Option<bool>> {
        let (Some(folder), began) = (&self.sharing.folder, Instant::now()) else { return Ok(None) };
        let Some(sealed) = folder.read(part.file, part.pieces).await else { return Ok(None) };
        part.tally.times.receiving += began.elapsed();
        let piece = part.add(Piece::Sealed(sealed)).await?;
        part.tally.from_folder += piece.as_ref().map_or(0, Vec::len);
        Ok(Some(piece.is_some()))
    }

    async fn take_from_neighbour(
        &self,
        part: &mut Part,
        offer: Offer,
        failures: &mut Failures,
    ) -> io::Result<()> {
        let began = Instant::now();
        let answer = neighbours::ask(offer, part.pieces, part.file.piece_bytes(part.pieces)).await;
        part.tally.times.receiving += began.elapsed();
        let failure = match answer {
            Ok(sealed) => match part.add(Piece::Sealed(sealed)).await? {
                Some(piece) => {
                    part.tally.from_neighbours += piece.len();
                    return Ok(());
                }
                None => "it has the wrong digest".into(),
            },
            Err(error) => error.to_string(),
        };
        tracing::info!(neighbour = %offer.address, "cannot use a neighbour's piece: {failure}");
        failures.add(offer.address, began.elapsed());
        Ok(())
    }

    /// Whether the next piece was intact. `None` if the turn has ended, or the anchor must be asked again.
    async fn take_from_anchor(
        &self,
        part: &mut Part,
        turn: u64,
        chunks: &mut Chunks,
    ) -> io::Result<Option<bool>> {
        let (index, began, mut order) = (part.pieces, Instant::now(), self.order.subscribe());
        let length = part.file.piece_bytes(index);
        while part.tail.len() < length {
            let chunk = tokio::select! {
                Some(chunk) = chunks.recv() => Some(chunk),
                _ = order.wait_for(|order| *order != Order::Download(turn)) => None,
                // No later chunk shows that the last was missed.
                () = sleep(ASK_AGAIN_AFTER) => None,
            };
            // Chunks that were on their way when the anchor was last asked may begin anywhere.
            let Some((skipped, bytes)) =
                chunk.and_then(|(offset, bytes)| Some((part.offset().checked_sub(offset)?, bytes)))
            else {
                part.tally.times.receiving += began.elapsed();
                while chunks.try_recv().is_ok() {}
                return Ok(None);
            };
            part.tally.from_anchors += bytes.len();
            part.tail.extend(bytes.get(skipped as usize..).unwrap_or_default());
        }
        part.tally.times.receiving += began.elapsed();
        let (rest, digest) = (part.tail.split_off(length), part.next_digest());
        let piece = std::mem::take(&mut part.tail);
        let Some((piece, digest)) = part.add(Piece::Plain(piece)).await?.zip(digest) else {
            return Ok(Some(false));
        };
        part.tail = rest;
        if let Some(folder) = &self.sharing.folder {
            part.tally.times += folder.write(part.file, index, digest, piece).await;
        }
        Ok(Some(true))
    }
}
