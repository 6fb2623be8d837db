//! Proof that a gateway's process has ended.
//!
//! Nothing on the network can prove it, since a firewall can close a link and refuse a port just as the
//! kernel does for a dead process. So each gateway holds a lock that its kernel frees when it exits,
//! and any other node on that machine can look at the lock.

use std::num::NonZeroU32;

use protocol::GatewayId;

use crate::Network;

/// One machine's locks.
pub trait Locks: Send + Sync {
    /// Processes that get the same number see the same locks.
    fn machine(&self) -> NonZeroU32;

    /// Takes a gateway's lock, until the result is dropped or the process ends.
    fn take(&self, gateway: GatewayId) -> Option<Box<dyn Lock>>;

    /// Remembers that a gateway's lock was taken on this machine, if it is held here now. The gateway
    /// does that too, but its record may be out of reach, as it is between containers.
    fn witness(&self, _gateway: GatewayId) {}

    /// Whether it is certain that a gateway's lock was taken on this machine, and is no longer held.
    fn is_free(&self, gateway: GatewayId) -> bool;

    /// What a gateway last [noted](Lock::note_linked), or `false` if that cannot be read here.
    fn was_linked(&self, gateway: GatewayId) -> bool;

    /// The count that a gateway last [noted](Lock::note_ticks), if that can be read here.
    fn ticks(&self, gateway: GatewayId) -> Option<u64>;
}

/// A lock that is held.
pub trait Lock: Send + Sync {
    /// Leaves word, which outlasts the process, of whether it has a link to a serving anchor.
    fn note_linked(&self, is_linked: bool);

    /// Leaves word, in the same way, of its count of ticks.
    fn note_ticks(&self, ticks: u64);
}

/// A gateway's id. It must be kept for as long as that gateway can have a client.
pub struct GatewayLock {
    /// It names no machine unless the lock was taken.
    pub gateway: GatewayId,
    held: Option<Box<dyn Lock>>,
}

impl GatewayLock {
    /// `run` must be random.
    pub fn take(network: &dyn Network, run: u32) -> Self {
        let locked = network.locks().and_then(|locks| {
            let gateway = GatewayId::new(Some(locks.machine()), run);
            Some(Self { gateway, held: Some(locks.take(gateway)?) })
        });
        locked.unwrap_or(Self { gateway: GatewayId::new(None, run), held: None })
    }

    /// Lets whoever sees this gateway's exit tell whether it had been cut off before.
    pub fn note_linked(&self, is_linked: bool) {
        self.held.iter().for_each(|lock| lock.note_linked(is_linked));
    }

    /// Lets whoever sees this gateway's exit tell whether another process with its id has got further.
    /// Call it before any anchor is told the count.
    pub fn note_ticks(&self, ticks: u64) {
        self.held.iter().for_each(|lock| lock.note_ticks(ticks));
    }
}

#[cfg(target_os = "linux")]
pub(crate) use self::linux::of_this_machine;

#[cfg(not(target_os = "linux"))]
pub(crate) fn of_this_machine() -> Option<&'static dyn Locks> {
    None
}

/// A lock is the name of an abstract Unix socket, which passes no firewall. A file in shared memory
/// stays behind to show that it was taken here, and not on a copy of this running virtual machine. Its
/// length holds its gateway's notes, since a length can be set even when shared memory is full.
#[cfg(target_os = "linux")]
mod linux {
    use std::fs::{DirEntry, File, Permissions, read, read_dir, read_link, remove_file};
    use std::hash::{DefaultHasher, Hash, Hasher};
    use std::io::{self, ErrorKind};
    use std::num::NonZeroU32;
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::fs::PermissionsExt;
    use std::os::unix::net::{SocketAddr, UnixDatagram};
    use std::path::Path;
    use std::sync::OnceLock;
    use std::sync::atomic::{AtomicU64, Ordering};

    use protocol::GatewayId;
    use rustix::process::{Resource, getrlimit};

    use super::{Lock, Locks};

    const MARKERS: &str = "/dev/shm";
    const MARKER_SUFFIX: &str = ".draftmesh-gateway";
    /// How many markers of gateways that have exited are kept.
    const MARKERS_KEPT: usize = 1024;
    /// Whatever the umask, no other user can change a marker. The gateway does so only through the
    /// descriptor with which it made the file.
    const MARKER_MODE: u32 = 0o444;
    /// The lowest bit of a marker's length. The others hold one more than the count, or 0 if there is none.
    const LINKED: u64 = 1;

    struct AbstractSockets(NonZeroU32);

    struct BoundSocket {
        _socket: UnixDatagram,
        marker: Option<File>,
        length: AtomicU64,
    }

    impl BoundSocket {
        fn note(&self, change: impl FnOnce(u64) -> u64) {
            let length = change(self.length.load(Ordering::Relaxed));
            self.length.store(length, Ordering::Relaxed);
            // Passing a limit on the size of files would end the process.
            if getrlimit(Resource::Fsize).current.is_none_or(|limit| length <= limit) {
                self.marker.iter().for_each(|marker| _ = marker.set_len(length));
            }
        }
    }

    impl Lock for BoundSocket {
        fn note_linked(&self, is_linked: bool) {
            self.note(|length| length & !LINKED | u64::from(is_linked));
        }

        fn note_ticks(&self, ticks: u64) {
            self.note(|length| (ticks + 1) << 1 | length & LINKED);
        }
    }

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

    /// Each network namespace has sockets of its own.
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

    /// Connecting a datagram socket sends nothing, so a stopped process has no queue to fill.
    fn connect(gateway: GatewayId) -> io::Result<()> {
        UnixDatagram::unbound()?.connect_addr(&address(gateway)?)
    }

    fn is_unbound(gateway: GatewayId) -> bool {
        connect(gateway).is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    }

    fn marker(gateway: GatewayId) -> String {
        format!("{}{MARKER_SUFFIX}", gateway.0)
    }

    /// Another user could have left a link here, to a file system that never answers.
    fn marker_length(gateway: GatewayId) -> Option<u64> {
        let metadata = Path::new(MARKERS).join(marker(gateway)).symlink_metadata().ok()?;
        metadata.is_file().then_some(metadata.len())
    }

    /// Deletes the markers of this machine's gateways that have exited, except for the latest to start.
    fn prune_markers(folder: &Path, machine: NonZeroU32, kept: usize) {
        let of_exited = |entry: DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let gateway = GatewayId(name.strip_suffix(MARKER_SUFFIX)?.parse().ok()?);
            let started = entry.metadata().ok()?.modified().ok()?;
            (gateway.machine() == Some(machine) && is_unbound(gateway)).then_some((started, name))
        };
        let entries = read_dir(folder).into_iter().flatten().flatten();
        let mut exited = Vec::from_iter(entries.filter_map(of_exited));
        exited.sort();
        exited.iter().rev().skip(kept).for_each(|(_, name)| _ = remove_file(folder.join(name)));
    }

    /// If this fails, the gateway is never taken for dead.
    fn create_marker(gateway: GatewayId, machine: NonZeroU32) -> Option<File> {
        let folder = Path::new(MARKERS);
        let marker = File::create_new(folder.join(marker(gateway))).ok()?;
        _ = marker.set_permissions(Permissions::from_mode(MARKER_MODE));
        prune_markers(folder, machine, MARKERS_KEPT);
        Some(marker)
    }

    impl Locks for AbstractSockets {
        fn machine(&self) -> NonZeroU32 {
            self.0
        }

        fn take(&self, gateway: GatewayId) -> Option<Box<dyn Lock>> {
            let socket = UnixDatagram::bind_addr(&address(gateway).ok()?).ok()?;
            let marker = create_marker(gateway, self.0);
            Some(Box::new(BoundSocket { _socket: socket, marker, length: AtomicU64::new(0) }))
        }

        fn witness(&self, gateway: GatewayId) {
            if connect(gateway).is_ok() {
                create_marker(gateway, self.0);
            }
        }

        fn is_free(&self, gateway: GatewayId) -> bool {
            marker_length(gateway).is_some() && is_unbound(gateway)
        }

        fn was_linked(&self, gateway: GatewayId) -> bool {
            marker_length(gateway).is_some_and(|length| length & LINKED != 0)
        }

        fn ticks(&self, gateway: GatewayId) -> Option<u64> {
            (marker_length(gateway)? >> 1).checked_sub(1)
        }
    }

    /// A child has copies of every test's sockets until it has started, and so holds their locks too.
    /// A test that starts one must therefore not run beside a test that expects a lock to become free.
    #[cfg(test)]
    static CHILDREN: std::sync::Mutex<()> = std::sync::Mutex::new(());

    #[test]
    fn what_a_gateway_last_noted_of_its_links_outlasts_its_lock() {
        for is_linked in [false, true] {
            let run = (2 + u32::from(is_linked)) << 29 | std::process::id();
            let lock = super::GatewayLock::take(&crate::Tcp, run);
            let gateway = lock.gateway;
            lock.note_linked(!is_linked);
            assert_eq!(of_this_machine().unwrap().ticks(gateway), None);
            lock.note_ticks(0);
            lock.note_linked(is_linked);
            drop(lock);
            assert_eq!(of_this_machine().unwrap().ticks(gateway), Some(0));
            assert_eq!(of_this_machine().unwrap().was_linked(gateway), is_linked);
            remove_file(Path::new(MARKERS).join(marker(gateway))).unwrap();
        }
    }

    /// Bug 442. No usable umask gives this mode, so it cannot have come from that of the test.
    #[test]
    fn every_user_can_read_a_gateways_count_whatever_its_umask() {
        let lock = super::GatewayLock::take(&crate::Tcp, 1 << 29 | std::process::id());
        let path = Path::new(MARKERS).join(marker(lock.gateway));
        let mode = path.metadata().unwrap().permissions().mode();
        remove_file(path).unwrap();
        assert_eq!(mode & 0o777, 0o444);
    }

    /// Bug 449.
    #[test]
    fn a_link_or_a_pipe_in_the_place_of_a_marker_has_no_count() {
        let locks = of_this_machine().unwrap();
        let gateway = GatewayId::new(Some(locks.machine()), 5 << 29 | std::process::id());
        let path = Path::new(MARKERS).join(marker(gateway));
        std::os::unix::fs::symlink("/proc/self/exe", &path).unwrap();
        let through_a_link = locks.ticks(gateway);
        remove_file(&path).unwrap();
        assert_eq!(through_a_link, None);

        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RUSR).unwrap();
        let from_a_pipe = locks.ticks(gateway);
        remove_file(&path).unwrap();
        assert_eq!(from_a_pipe, None);
    }

    /// Bug 500.
    #[test]
    fn a_gateways_notes_take_no_room_in_shared_memory() {
        use std::os::unix::fs::MetadataExt;

        let lock = super::GatewayLock::take(&crate::Tcp, 6 << 29 | std::process::id());
        let (locks, gateway) = (of_this_machine().unwrap(), lock.gateway);
        let path = Path::new(MARKERS).join(marker(gateway));
        let blocks_when_empty = path.metadata().unwrap().blocks();
        lock.note_linked(true);
        lock.note_ticks(1 << 20);
        let (notes, blocks) =
            ((locks.was_linked(gateway), locks.ticks(gateway)), path.metadata().unwrap().blocks());
        remove_file(path).unwrap();
        assert_eq!((notes, blocks), ((true, Some(1 << 20)), blocks_when_empty));
    }

    /// Bug 510. The limit would apply to every test in a process, so this one runs in its own.
    #[test]
    fn a_count_that_outgrows_the_limit_on_files_does_not_stop_its_gateway() {
        let _alone = CHILDREN.lock();
        if getrlimit(Resource::Fsize).current.is_none() {
            let mut test = std::process::Command::new("sh");
            test.args(["-c", r#"ulimit -c 0; ulimit -f 1; exec "$0" outgrows_the_limit_on_files"#]);
            let output = test.arg(std::env::current_exe().unwrap()).output().unwrap();
            return assert!(output.status.success(), "{output:?}");
        }
        let lock = super::GatewayLock::take(&crate::Tcp, 7 << 29 | std::process::id());
        lock.note_ticks(1);
        lock.note_ticks(1 << 50);
        let ticks = of_this_machine().unwrap().ticks(lock.gateway);
        remove_file(Path::new(MARKERS).join(marker(lock.gateway))).unwrap();
        assert_eq!(ticks, Some(1));
    }

    #[test]
    fn a_lock_that_was_taken_on_a_copy_of_this_machine_is_not_free() {
        let locks = of_this_machine().unwrap();
        let twin = GatewayId::new(Some(locks.machine()), 1 << 28 | std::process::id());
        locks.witness(twin);
        assert!(!locks.is_free(twin));
    }

    #[test]
    fn a_lock_that_was_seen_held_becomes_free_although_its_gateway_left_no_marker() {
        let _alone = CHILDREN.lock();
        let locks = of_this_machine().unwrap();
        let gateway = GatewayId::new(Some(locks.machine()), 1 << 31 | std::process::id());
        let socket = UnixDatagram::bind_addr(&address(gateway).unwrap()).unwrap();
        locks.witness(gateway);
        assert!(!locks.is_free(gateway));
        drop(socket);
        assert!(locks.is_free(gateway));
    }

    #[test]
    fn only_the_oldest_markers_of_this_machines_exited_gateways_are_deleted() {
        use std::time::{Duration, UNIX_EPOCH};

        let (folder, machine) = (tempfile::tempdir().unwrap(), NonZeroU32::MIN);
        let here = |run: u32| GatewayId::new(Some(machine), 4 * std::process::id() + run);
        let gateways = [GatewayId::new(Some(NonZeroU32::MAX), 0), here(0), here(2), here(1)];
        let paths = gateways.map(|gateway| folder.path().join(marker(gateway)));
        for (second, path) in (0..).zip(&paths) {
            let started = UNIX_EPOCH + Duration::from_secs(second);
            File::create_new(path).unwrap().set_modified(started).unwrap();
        }
        let _running = UnixDatagram::bind_addr(&address(here(0)).unwrap()).unwrap();
        prune_markers(folder.path(), machine, 1);
        assert_eq!(paths.map(|path| path.exists()), [true, true, false, true]);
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
        let _alone = CHILDREN.lock();
        let take = || super::GatewayLock::take(&crate::Tcp, std::process::id());
        let (locks, first) = (of_this_machine().unwrap(), take());
        let gateway = first.gateway;
        assert_eq!((gateway.machine(), take().gateway.machine()), (Some(locks.machine()), None));
        assert!(!locks.is_free(gateway));
        drop(first);
        assert!(locks.is_free(gateway));
    }
}
