//! A host's sockets, closed in the order in which they were opened when it crashes.
//!
//! tokio drops a crashed host's tasks in the order of their ids, which it shares with every other
//! test in the process. Each close draws a latency, so without this a seed would not replay.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use async_trait::async_trait;
use link::{Io, Listener, Network, Simulated};
use protocol::Address;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

#[derive(Clone, Default)]
pub(crate) struct Sockets(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    open: BTreeMap<u64, Box<dyn Io>>,
    opened: u64,
    crashing: bool,
}

impl Sockets {
    /// The next socket to be dropped takes all the others with it.
    pub(crate) fn expect_crash(&self) {
        self.0.lock().unwrap().crashing = true;
    }

    fn adopt(&self, io: Box<dyn Io>) -> Box<dyn Io> {
        let table = &mut *self.0.lock().unwrap();
        table.opened += 1;
        table.open.insert(table.opened, io);
        Box::new(Socket(self.clone(), table.opened))
    }
}

#[async_trait]
impl Network for Sockets {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(TrackedListener(self.clone(), Simulated.listen(address).await?)))
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        Ok(self.adopt(Simulated.connect(address).await?))
    }
}

struct TrackedListener(Sockets, Box<dyn Listener>);

#[async_trait]
impl Listener for TrackedListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Io>> {
        let io = self.1.accept().await?;
        Ok(self.0.adopt(io))
    }

    fn address(&self) -> io::Result<Address> {
        self.1.address()
    }
}

struct Socket(Sockets, u64);

type Polled<T> = Poll<io::Result<T>>;

impl Socket {
    fn with<T>(&self, poll: impl FnOnce(Pin<&mut Box<dyn Io>>) -> Polled<T>) -> Polled<T> {
        poll(Pin::new(self.0.0.lock().unwrap().open.get_mut(&self.1).expect("the host is alive")))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let table = &mut *self.0.0.lock().unwrap();
        table.open.retain(|number, _| !table.crashing && *number != self.1);
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        self.with(|io| io.poll_read(context, into))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.with(|io| io.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Polled<()> {
        self.with(|io| io.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Polled<()> {
        self.with(|io| io.poll_shutdown(context))
    }
}
