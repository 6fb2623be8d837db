//! A host's sockets, with a firewall in front of them.
//!
//! When the host crashes, its sockets are closed in the order in which they were opened. tokio
//! drops a crashed host's tasks in the order of their ids, which it shares with every other test in
//! the process. Each close draws a latency, so without this a seed would not replay.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use link::{Io, Listener, Network, Simulated};
use protocol::Address;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

/// TCP sends a lost packet again after this long, and doubles the wait whenever that is lost too.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
pub(crate) struct Sockets(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    open: BTreeMap<u64, Box<dyn Io>>,
    opened: u64,
    crashing: bool,
    firewall: Firewall,
    /// The addresses to which connections carry nothing.
    blocked: BTreeSet<Address>,
}

/// Which packets are dropped. TCP delivers nothing behind a packet that never arrives.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Firewall {
    #[default]
    Open,
    /// Those of connections that others dial.
    InboundPort,
    /// Those of connections that this host dials.
    OutboundPort,
    /// All but those that make a connection, as if the process were stopped.
    AllData,
    SentOver(usize),
    ReceivedOver(usize),
    /// None, but each connection that others dial delivers only this many bytes in a second.
    InboundRate(u32),
    /// As `InboundRate`, and this percentage of the packets is lost and sent again.
    InboundLoss(u32, u32),
    /// None, but a bit of this text is flipped whenever it is received, as in a faulty buffer.
    Garbling(&'static str),
}

impl Sockets {
    /// The next socket to be dropped takes all the others with it.
    pub(crate) fn expect_crash(&self) {
        self.0.lock().unwrap().crashing = true;
    }

    pub(crate) fn set_firewall(&self, firewall: Firewall) {
        self.0.lock().unwrap().firewall = firewall;
    }

    pub(crate) fn block(&self, address: Address) {
        self.0.lock().unwrap().blocked.insert(address);
    }

    pub(crate) fn unblock(&self) {
        self.0.lock().unwrap().blocked.clear();
    }

    /// The sockets of the host's next process, for which the same addresses are blocked.
    pub(crate) fn after_restart(&self) -> Self {
        let blocked = self.0.lock().unwrap().blocked.clone();
        Self(Arc::new(Mutex::new(Table { blocked, ..Table::default() })))
    }

    fn adopt(&self, io: Box<dyn Io>, dialled: Option<Address>) -> Box<dyn Io> {
        let table = &mut *self.0.lock().unwrap();
        table.opened += 1;
        table.open.insert(table.opened, io);
        let (sockets, number) = (self.clone(), table.opened);
        Box::new(Socket {
            sockets,
            number,
            dialled,
            reads_stuck: false,
            writes_stuck: false,
            next_read: None,
            losses: SmallRng::seed_from_u64(number),
        })
    }
}

#[async_trait]
impl Network for Sockets {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(TrackedListener(self.clone(), Simulated.listen(address).await?)))
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        Ok(self.adopt(Simulated.connect(address).await?, Some(address.clone())))
    }
}

struct TrackedListener(Sockets, Box<dyn Listener>);

#[async_trait]
impl Listener for TrackedListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Io>> {
        let io = self.1.accept().await?;
        Ok(self.0.adopt(io, None))
    }

    fn address(&self) -> io::Result<Address> {
        self.1.address()
    }
}

struct Socket {
    sockets: Sockets,
    number: u64,
    /// `None` if the other end dialled.
    dialled: Option<Address>,
    reads_stuck: bool,
    writes_stuck: bool,
    next_read: Option<Pin<Box<Sleep>>>,
    losses: SmallRng,
}

type Polled<T> = Poll<io::Result<T>>;

impl Socket {
    fn with<T>(&self, poll: impl FnOnce(Pin<&mut Box<dyn Io>>) -> Polled<T>) -> Polled<T> {
        let open = &mut self.sockets.0.lock().unwrap().open;
        poll(Pin::new(open.get_mut(&self.number).expect("the host is alive")))
    }

    fn drops(&self, sent: usize, received: usize) -> bool {
        let table = self.sockets.0.lock().unwrap();
        match table.firewall {
            _ if self.dialled.as_ref().is_some_and(|it| table.blocked.contains(it)) => true,
            Firewall::Open
            | Firewall::InboundRate(_)
            | Firewall::InboundLoss(..)
            | Firewall::Garbling(_) => false,
            Firewall::InboundPort => self.dialled.is_none(),
            Firewall::OutboundPort => self.dialled.is_some(),
            Firewall::AllData => true,
            Firewall::SentOver(bytes) => sent > bytes,
            Firewall::ReceivedOver(bytes) => received > bytes,
        }
    }

    /// Reads a little, once the bytes before it have had their time.
    fn trickle(
        &mut self,
        context: &mut Context,
        into: &mut ReadBuf,
        rate: u32,
        percent_lost: u32,
    ) -> Polled<()> {
        if let Some(wait) = &mut self.next_read {
            ready!(wait.as_mut().poll(context));
        }
        let mut packet = [0; 1_000];
        let mut packet = ReadBuf::new(&mut packet[..into.remaining().min(1_000)]);
        ready!(self.with(|io| io.poll_read(context, &mut packet)))?;
        into.put_slice(packet.filled());
        let mut time = Duration::from_secs(packet.filled().len() as u64) / rate;
        let mut wait = RETRANSMIT_AFTER;
        while self.losses.random_ratio(percent_lost, 100) {
            time += wait;
            wait *= 2;
        }
        self.next_read = Some(Box::pin(sleep(time)));
        Poll::Ready(Ok(()))
    }

    fn garble(&self, received: &mut [u8]) {
        if let Firewall::Garbling(text) = self.sockets.0.lock().unwrap().firewall
            && let Some(at) = received.windows(text.len()).position(|it| it == text.as_bytes())
        {
            received[at] ^= 1;
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let table = &mut *self.sockets.0.lock().unwrap();
        table.open.retain(|number, _| !table.crashing && *number != self.number);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Polled<()> {
        let firewall = self.sockets.0.lock().unwrap().firewall;
        match (firewall, &self.dialled) {
            (Firewall::InboundRate(rate), None) => return self.trickle(context, into, rate, 0),
            (Firewall::InboundLoss(rate, lost), None) => {
                return self.trickle(context, into, rate, lost);
            }
            _ => {}
        }
        let before = into.filled().len();
        if !self.reads_stuck {
            ready!(self.with(|io| io.poll_read(context, into)))?;
            self.reads_stuck = self.drops(0, into.filled().len() - before);
            self.garble(&mut into.filled_mut()[before..]);
        }
        if self.reads_stuck {
            into.set_filled(before);
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.writes_stuck |= self.drops(bytes.len(), 0);
        if self.writes_stuck {
            return Poll::Ready(Ok(bytes.len()));
        }
        self.with(|io| io.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Polled<()> {
        self.with(|io| io.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Polled<()> {
        self.with(|io| io.poll_shutdown(context))
    }
}
