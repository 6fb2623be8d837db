//! A simulated process. It can be paused, which a turmoil host cannot.
//!
//! The host plays the kernel: it owns the sockets, and goes on accepting and buffering. The program
//! has a runtime of its own, which stands still during a pause and finds its clock moved afterwards.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use link::{Io, Listener, Network, Simulated};
use protocol::Address;
use tokio::io::{copy, copy_bidirectional};
use tokio::runtime::{Builder, Handle, RngSeed, Runtime};
use tokio::sync::mpsc;
use tokio::time::{advance, timeout};
use tokio_util::sync::CancellationToken;

use crate::faults::{Firewall, Host};

/// The step in which simulated time passes.
pub(super) const TICK: Duration = Duration::from_millis(2);
const SOCKET_BUFFER_BYTES: usize = 64 << 10;
const BACKLOG: usize = 128;

pub(super) type Program<Exit> = LocalBoxFuture<'static, Exit>;

/// A running program. Dropping it kills it.
pub(super) struct Process<Exit> {
    program: Option<Program<Exit>>,
    runtime: Runtime,
    sockets: Sockets,
    pub(super) paused: bool,
    slept: Duration,
}

impl<Exit> Process<Exit> {
    /// `kernel` is the host's runtime.
    pub(super) fn start(
        host: Host,
        kernel: Handle,
        firewall: Firewall,
        seed: u64,
        program: impl FnOnce(Arc<dyn Network>) -> Program<Exit>,
    ) -> Self {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .build()
            .expect("a runtime with no I/O needs nothing of the system");
        let (ended, power_lost) = Default::default();
        let sockets = Sockets { host, kernel, firewall, ended, power_lost };
        let program = Some(program(Arc::new(sockets.clone())));
        Self { program, runtime, sockets, paused: false, slept: Duration::ZERO }
    }

    /// Lets one tick pass, and says if the program ended in it.
    pub(super) fn step(&mut self) -> Option<Exit> {
        if self.paused {
            self.slept += TICK;
            return None;
        }
        let (program, slept) = (self.program.as_mut()?, std::mem::take(&mut self.slept));
        self.runtime.block_on(async {
            if !slept.is_zero() {
                advance(slept).await;
            }
            timeout(TICK, program).await.ok()
        })
    }

    /// Its connections fall silent, and are never closed.
    pub(super) fn lose_power(&self) {
        self.sockets.power_lost.cancel();
    }
}

impl<Exit> Drop for Process<Exit> {
    fn drop(&mut self) {
        // A runtime drops its tasks in an order that depends on other threads, so a seed would not
        // replay if those tasks closed the sockets. The host is told first, and closes them in a
        // fixed order.
        self.sockets.ended.cancel();
        let _inside = self.runtime.enter();
        self.program = None;
    }
}

#[derive(Clone)]
struct Sockets {
    host: Host,
    kernel: Handle,
    firewall: Firewall,
    ended: CancellationToken,
    power_lost: CancellationToken,
}

impl Sockets {
    /// Returns the program's end of a socket. The firewall acts at the end that `dialled`.
    fn hand_over(&self, mut socket: Box<dyn Io>, dialled: Option<Host>) -> Box<dyn Io> {
        let (programs, mut kernels) = tokio::io::duplex(SOCKET_BUFFER_BYTES);
        let Self { host, firewall, ended, power_lost, .. } = self.clone();
        self.kernel.spawn(async move {
            let carry = async {
                match dialled {
                    Some(other) => {
                        _ = firewall.carry((host, &mut kernels), (other, &mut socket)).await
                    }
                    None => _ = copy_bidirectional(&mut socket, &mut kernels).await,
                }
            };
            tokio::select! {
                biased;
                () = ended.cancelled() => {}
                () = carry => return,
            }
            if power_lost.is_cancelled() {
                return std::future::pending().await;
            }
            // What the program wrote before it ended is still sent.
            _ = copy(&mut kernels, &mut socket).await;
        });
        Box::new(programs)
    }

    async fn keep_accepting(self, mut port: Box<dyn Listener>, queue: mpsc::Sender<Box<dyn Io>>) {
        loop {
            tokio::select! {
                biased;
                () = self.ended.cancelled() => return,
                () = queue.closed() => return,
                Ok(socket) = port.accept() => drop(queue.try_send(self.hand_over(socket, None))),
            }
        }
    }
}

#[async_trait]
impl Network for Sockets {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let (sockets, address) = (self.clone(), address.clone());
        let (queue, accepted) = mpsc::channel(BACKLOG);
        let call = self.kernel.spawn(async move {
            let port = Simulated.listen(&address).await?;
            tokio::spawn(sockets.keep_accepting(port, queue));
            Ok(Box::new(Backlog { address, accepted }) as Box<dyn Listener>)
        });
        call.await?
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        let (sockets, address) = (self.clone(), address.clone());
        let call = async move {
            Ok(sockets.hand_over(Simulated.connect(&address).await?, Host::at(&address)))
        };
        self.kernel.spawn(call).await?
    }
}

struct Backlog {
    address: Address,
    accepted: mpsc::Receiver<Box<dyn Io>>,
}

#[async_trait]
impl Listener for Backlog {
    async fn accept(&mut self) -> io::Result<Box<dyn Io>> {
        self.accepted.recv().await.ok_or(io::ErrorKind::BrokenPipe.into())
    }

    fn address(&self) -> io::Result<Address> {
        Ok(self.address.clone())
    }
}
