//! However much work one caller makes, other callers and the links to the anchors still get a thread.
//!
//! These tests use real threads. Work that would take long is played by a call that blocks until
//! the test has ended.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, mpsc};
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use draftmesh_gateway::Settings;
use link::{Identity, Io, Listener, Network};
use prometheus_client::registry::Registry;
use protocol::Address;
use secrets::{Keyring, Kind};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf, duplex};
use tokio::runtime::{Builder, Runtime};

use crate::rig::Memory;

const PATIENCE: Duration = Duration::from_secs(60);
const THREADS: usize = 4;

/// Says when it is first written to, and then blocks that thread for as long as `hold` is locked.
struct Blocking {
    written: mpsc::Sender<()>,
    hold: Arc<Mutex<()>>,
}

impl AsyncWrite for Blocking {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, _: &[u8]) -> Poll<io::Result<usize>> {
        self.written.send(()).ok();
        drop(self.hold.lock());
        Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// A request's bytes, and then silence. It says when the gateway has read all that there is so far.
struct Watched<T>(T, mpsc::Sender<()>);

impl<T: AsyncRead + Unpin> AsyncRead for Watched<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.0).poll_read(context, buffer);
        if read.is_pending() {
            self.1.send(()).ok();
        }
        read
    }
}

/// A network with no anchors, which says when one is dialled.
struct Lonely(Memory, mpsc::Sender<()>);

#[async_trait]
impl Network for Lonely {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.0.listen(address).await
    }

    async fn connect(&self, _: &Address) -> io::Result<Box<dyn Io>> {
        self.1.send(()).ok();
        Err(io::ErrorKind::ConnectionRefused.into())
    }
}

/// Starts a gateway on `clients`. The receiver hears whenever it dials its anchor.
fn start(clients: &Runtime, links: &Runtime) -> (Arc<Lonely>, mpsc::Receiver<()>) {
    let (dialled, dials) = mpsc::channel();
    let network = Arc::new(Lonely(Memory::default(), dialled));
    let keys = Keyring::default().with(Kind::ApiKey, "key");
    let usual = Settings::new("gateway".into(), vec!["anchor".into()], keys, 1);
    let settings = Settings { links_runtime: Some(links.handle().clone()), ..usual };
    let (identity, never) = (Identity::unchecked(), std::future::pending());
    let mut registry = Registry::default();
    clients.spawn(draftmesh_gateway::run(
        settings,
        network.clone(),
        identity,
        &mut registry,
        never,
    ));
    dials.recv_timeout(PATIENCE).unwrap();
    (network, dials)
}

fn runtime(threads: usize) -> Runtime {
    Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap()
}

/// A client whose request lacks its last byte. Sending that makes the gateway answer.
struct Client {
    request: tokio::io::DuplexStream,
    answered: mpsc::Receiver<()>,
}

impl Client {
    fn connect(network: &Lonely, from: &str, key: &str, hold: &Arc<Mutex<()>>) -> Self {
        let ((mut request, far), (written, answered)) = (duplex(1024), mpsc::channel());
        let head = format!("Authorization: Bearer {key}\r\nContent-Length: 1");
        let head = format!("POST /tokenize HTTP/1.1\r\n{head}\r\n\r\n");
        futures::executor::block_on(request.write_all(head.as_bytes())).unwrap();
        let (drained, has_drained) = mpsc::channel();
        let io = tokio::io::join(Watched(far, drained), Blocking { written, hold: hold.clone() });
        network.0.offer("gateway", io, from);
        has_drained.recv_timeout(PATIENCE).expect("no thread was free to read a request");
        Self { request, answered }
    }

    fn finish(&mut self) {
        futures::executor::block_on(self.request.write_all(b"?")).ok();
    }
}

#[test]
fn the_connections_of_one_key_or_one_address_leave_threads_for_others() {
    for (key, addresses) in [("key", 2 * THREADS), ("no key", 1)] {
        let (clients, links, hold) = (runtime(THREADS), runtime(1), Arc::<Mutex<()>>::default());
        let (network, _) = start(&clients, &links);
        let address = |number| format!("127.0.1.{}", number % addresses);
        let connect = |number| Client::connect(&network, &address(number), key, &hold);
        let mut crowd: Vec<_> = (0..2 * THREADS).map(connect).collect();
        let _held = hold.lock();
        crowd.iter_mut().for_each(Client::finish);

        // The crowd has been ready for a thread since before the first of these.
        for _ in 0..20 {
            let mut other = Client::connect(&network, "127.0.0.1", "no key", &Arc::default());
            other.finish();
            other.answered.recv_timeout(PATIENCE).expect("no thread was free to answer");
        }
    }
}

#[test]
fn the_links_to_the_anchors_run_while_every_thread_for_clients_is_busy() {
    let (clients, links, hold) = (runtime(1), runtime(1), Arc::<Mutex<()>>::default());
    let (network, dials) = start(&clients, &links);
    let mut client = Client::connect(&network, "127.0.0.1", "key", &hold);
    let _held = hold.lock();
    client.finish();
    client.answered.recv_timeout(PATIENCE).unwrap();
    dials.try_iter().for_each(drop);
    dials.recv_timeout(PATIENCE).expect("the anchor was not dialled again");
}
