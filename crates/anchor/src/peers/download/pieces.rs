//! Carries the [messages](protocol::pieces) between one terminal and the plan for its [branch](crate::branches).

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{SplitSink, SplitStream};
use futures::{SinkExt, StreamExt};
use protocol::Address;
use protocol::pieces::{
    FromTerminal, HEARTBEAT, Order, Purpose, REPLY_TAG, Reply, Request, ToTerminal,
};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, sleep_until, timeout};
use tokio_tungstenite::tungstenite::Message;

use super::pacer::Pacer;
use super::{Download, IO_TIMEOUT};
use crate::branches::{BranchId, SessionId};
use crate::draft_models::{DraftModels, OpenFile};
use crate::now;
use crate::peers::throttle::UnparsedBytes;
use crate::peers::{CloseReason, PeerServer, Socket};

/// How often a session checks that its file may still be shared, and that its branch has not moved.
const CHECK_EVERY: Duration = Duration::from_secs(1);

impl Download {
    /// Chooses one of `files` for the terminal, and directs it until it hangs up.
    pub(super) async fn direct(
        mut self,
        server: &PeerServer,
        models: &DraftModels,
        files: &[Arc<OpenFile>],
        mut request: Request,
        from: IpAddr,
    ) -> Result<(), CloseReason> {
        let branch = BranchId::new(self.grant.token_id(), from);
        let home = home_of(branch, server);
        if let Some(home) = home.clone().filter(|_| request.may_be_referred && home != request.home)
        {
            return self.reply(Reply::Referred(home)).await;
        }
        // However many other peers there are, none of them may draft for the chats that this one may.
        if self.grant.limits.trusted && request.purpose == Purpose::First {
            request.purpose = Purpose::Regardless;
        }
        let offered = files.iter().map(|open| open.offer.file).collect();
        let begun = models.branches().begin(branch, offered, &request, now());
        let Some((id, file, orders)) = begun else { return self.reply(Reply::Unneeded).await };
        let _ending = Ending { models, id };
        models.branches().review(now());
        let open = files.iter().find(|it| it.offer.file == file).expect("it was offered");
        let is_fetching = request.purpose != Purpose::Serve;
        let digests = if is_fetching { open.piece_digests.clone() } else { Vec::new() };
        self.reply(Reply::Chosen { file, digests }).await?;

        let (sink, stream) = self.socket.split();
        let (sink, wanted, pacer) =
            (sink.into(), watch::Sender::new(file.bytes), watch::Sender::new(Pacer::new(now())));
        let session = Session { server, models, id, open, orders, sink, wanted, pacer };
        let until_outdated = async {
            while open.is_allowed(server.rules.ledger.shared_weights())
                && home_of(branch, server) == home
            {
                sleep(CHECK_EVERY).await;
            }
        };
        let Err(reason) = tokio::select! {
            biased;
            () = until_outdated => Err(CloseReason::Dismissed),
            ended = session.listen(stream, self.unparsed) => ended,
            ended = session.pass_on_orders() => ended,
            ended = session.send_in_turns() => ended,
        };
        if reason == CloseReason::Closed { Ok(()) } else { Err(reason) }
    }

    async fn reply(&mut self, reply: Reply) -> Result<(), CloseReason> {
        self.write(Message::binary(protocol::encode(&(REPLY_TAG, reply)))).await
    }
}

/// The anchor that directs a branch, if there are several to choose from.
fn home_of(branch: BranchId, server: &PeerServer) -> Option<Address> {
    let mut anchors = server.rules.other_cells.with_own_model();
    if anchors.is_empty() {
        anchors = server.rules.ledger.available_addresses();
    }
    branch.home(&anchors).filter(|_| anchors.len() > 1).cloned()
}

/// Ends a session, however its connection does.
struct Ending<'a> {
    models: &'a DraftModels,
    id: SessionId,
}

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        let mut branches = self.models.branches();
        branches.end(self.id, now());
        branches.review(now());
    }
}

struct Session<'a> {
    server: &'a PeerServer,
    models: &'a DraftModels,
    id: SessionId,
    open: &'a Arc<OpenFile>,
    orders: watch::Receiver<Order>,
    sink: Mutex<SplitSink<Socket, Message>>,
    /// The offset of the next chunk to send. It is the file's end if none is wanted.
    wanted: watch::Sender<u64>,
    pacer: watch::Sender<Pacer>,
}

impl Session<'_> {
    async fn listen(
        &self,
        mut stream: SplitStream<Socket>,
        unparsed: UnparsedBytes,
    ) -> Result<Infallible, CloseReason> {
        loop {
            let next = timeout(IO_TIMEOUT, stream.next()).await;
            let message =
                next.map_err(|_| CloseReason::Unresponsive)?.ok_or(CloseReason::Closed)??;
            unparsed.parsed(message.len());
            match message {
                Message::Pong(number) => {
                    let number = protocol::decode(&number).unwrap_or(0);
                    self.pacer.send_modify(|pacer| pacer.note_answer(number, now()));
                }
                Message::Binary(bytes) => match protocol::decode(&bytes) {
                    Ok(FromTerminal::Progress(progress)) => {
                        let mut branches = self.models.branches();
                        branches.note_progress(self.id, progress, now());
                        branches.review(now());
                    }
                    Ok(FromTerminal::Send(offset)) => _ = self.wanted.send_replace(offset),
                    Err(_) => return Err(CloseReason::Malformed),
                },
                _ => {}
            }
        }
    }

    async fn pass_on_orders(&self) -> Result<Infallible, CloseReason> {
        let mut orders = self.orders.clone();
        loop {
            let order = ToTerminal::Order(orders.borrow_and_update().clone());
            self.write([Message::binary(protocol::encode(&order))]).await?;
            _ = timeout(HEARTBEAT, orders.changed()).await;
        }
    }

    /// Sends what the terminal has asked for, while it has its branch's turn. The rest of a turn that has ended is
    /// never sent.
    async fn send_in_turns(&self) -> Result<Infallible, CloseReason> {
        let (mut wanted, end) = (self.wanted.subscribe(), self.open.offer.file.bytes);
        loop {
            let offset =
                *wanted.wait_for(|&offset| offset < end).await.expect("this has the sender");
            let has_turn = matches!(*self.orders.borrow(), Order::Download(_));
            let next = if has_turn { offset + self.send_chunk(offset).await? } else { end };
            // The terminal may have asked for another offset meanwhile.
            if *self.wanted.borrow() == offset {
                self.wanted.send_replace(next);
            }
        }
    }

    /// Returns how many bytes it has sent.
    async fn send_chunk(&self, offset: u64) -> Result<u64, CloseReason> {
        let mut pacer = self.pacer.subscribe();
        let next = pacer.wait_for(|it| it.next().is_some()).await.ok().and_then(|it| it.next());
        let (due, length) = next.expect("this has the sender");
        self.server.until_admitting().await;
        let read = self.open.clone().read(offset, length as u64).await;
        let bytes = read.map_err(|_| CloseReason::Dismissed)?;
        let length = bytes.len();
        let chunk = protocol::encode(&ToTerminal::Chunk { offset, bytes: bytes.into() });
        sleep_until(due.into()).await;
        self.models.pace(length).await;
        let mut number = 0;
        self.pacer.send_modify(|pacer| number = pacer.note_sent(length, now()));
        self.write([Message::binary(chunk), Message::Ping(protocol::encode(&number).into())])
            .await?;
        self.models.branches().note_sent(self.id, length, now());
        Ok(length as u64)
    }

    async fn write<const N: usize>(&self, messages: [Message; N]) -> Result<(), CloseReason> {
        let mut messages = futures::stream::iter(messages.map(Ok));
        let writing = async { self.sink.lock().await.send_all(&mut messages).await };
        Ok(timeout(IO_TIMEOUT, writing).await.map_err(|_| CloseReason::Unresponsive)??)
    }
}
