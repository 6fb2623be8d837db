//! Proof that a gateway's process has ended.
//!
//! Nothing on the network can prove it, since a firewall can close a link and refuse a port just as the
//! kernel does for a dead process. So each gateway holds a lock that its kernel frees when it exits,
//! and any other node on that machine can look at the lock.

use std::any::Any;
use std::num::NonZeroU32;

use protocol::GatewayId;

use crate::Network;

/// One machine's locks.
pub trait Locks: Send + Sync {
    /// Processes that get the same number see the same locks.
    fn machine(&self) -> NonZeroU32;

    /// Takes a gateway's lock, until the result is dropped or the process ends.
    fn take(&self, gateway: GatewayId) -> Option<Box<dyn Any + Send + Sync>>;

    /// Whether it is certain that no process holds a gateway's lock.
    fn is_free(&self, gateway: GatewayId) -> bool;
}

/// A gateway's id. It must be kept for as long as that gateway can have a client.
pub struct GatewayLock {
    /// It names no machine unless the lock was taken.
    pub gateway: GatewayId,
    _held: Option<Box<dyn Any + Send + Sync>>,
}

impl GatewayLock {
    /// `run` must be random.
    pub fn take(network: &dyn Network, run: u32) -> Self {
        let locked = network.locks().and_then(|locks| {
            let gateway = GatewayId::new(Some(locks.machine()), run);
            Some(Self { gateway, _held: Some(locks.take(gateway)?) })
        });
        locked.unwrap_or(Self { gateway: GatewayId::new(None, run), _held: None })
    }
}

#[cfg(target_os = "linux")]
pub(crate) use self::linux::of_this_machine;

#[cfg(not(target_os = "linux"))]
pub(crate) fn of_this_machine() -> Option<&'static dyn Locks> {
    None
}

/// A lock is the name of an abstract Unix socket, which needs no folder and passes no firewall.
#[cfg(target_os = "linux")]
mod linux {
    use std::any::Any;
    use std::fs::{read, read_link};
    use std::hash::{DefaultHasher, Hash, Hasher};
    use std::io::{self, ErrorKind};
    use std::num::NonZeroU32;
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::net::{SocketAddr, UnixDatagram};
    use std::sync::OnceLock;

    use protocol::GatewayId;

    use super::Locks;

    struct AbstractSockets(NonZeroU32);

    pub(crate) fn of_this_machine() -> Option<&'static dyn Locks> {
        static LOCKS: OnceLock<AbstractSockets> = OnceLock::new();
        identify(&LOCKS, machine)
    }

    /// A failure is not remembered, since it may only be for lack of a file descriptor.
    fn identify(
        locks: &OnceLock<AbstractSockets>,
        machine: fn() -> Option<NonZeroU32>,
    ) -> Option<&dyn Locks> {
        let machine = locks.get().map(Locks::machine).or_else(machine)?;
        Some(locks.get_or_init(|| AbstractSockets(machine)))
    }

    /// Each network namespace has sockets of its own. The host's name tells apart copies of a running
    /// virtual machine, which have one boot id.
    fn machine() -> Option<NonZeroU32> {
        let mut hasher = DefaultHasher::new();
        read("/proc/sys/kernel/random/boot_id").ok()?.hash(&mut hasher);
        read("/proc/sys/kernel/hostname").ok()?.hash(&mut hasher);
        read_link("/proc/self/ns/net").ok()?.hash(&mut hasher);
        NonZeroU32::new(hasher.finish() as u32)
    }

    fn address(gateway: GatewayId) -> io::Result<SocketAddr> {
        SocketAddr::from_abstract_name(format!("draftmesh-gateway-{gateway}"))
    }

    impl Locks for AbstractSockets {
        fn machine(&self) -> NonZeroU32 {
            self.0
        }

        fn take(&self, gateway: GatewayId) -> Option<Box<dyn Any + Send + Sync>> {
            Some(Box::new(UnixDatagram::bind_addr(&address(gateway).ok()?).ok()?))
        }

        /// Connecting a datagram socket sends nothing, so a stopped process has no queue to fill.
        fn is_free(&self, gateway: GatewayId) -> bool {
            let connect = || UnixDatagram::unbound()?.connect_addr(&address(gateway)?);
            connect().is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
        }
    }

    #[test]
    fn a_machine_that_could_not_be_identified_is_identified_later_and_for_good() {
        let locks = OnceLock::new();
        assert!(identify(&locks, || None).is_none());
        assert!(identify(&locks, machine).is_some());
        assert!(identify(&locks, || None).is_some());
    }

    #[test]
    fn a_lock_is_held_by_one_gateway_until_that_drops_it() {
        let take = || super::GatewayLock::take(&crate::Tcp, std::process::id());
        let (locks, first) = (of_this_machine().unwrap(), take());
        let gateway = first.gateway;
        assert_eq!((gateway.machine(), take().gateway.machine()), (Some(locks.machine()), None));
        assert!(!locks.is_free(gateway));
        drop(first);
        assert!(locks.is_free(gateway));
    }
}
