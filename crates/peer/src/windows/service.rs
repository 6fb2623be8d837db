//! Running under the service control manager.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::Notify;
use windows_service::service::{
    ServiceControl, ServiceControlAccept, ServiceExitCode, ServiceState, ServiceStatus, ServiceType,
};
use windows_service::service_control_handler::{self, ServiceControlHandlerResult};
use windows_service::{define_windows_service, service_dispatcher};

const NAME: &str = "draftmesh-peer";
/// How long the service waits before it runs the peer again. It is long, since a peer ends only for
/// a reason that a person must fix.
const RESTART_AFTER: Duration = Duration::from_secs(300);
/// How long the peer has to tell its anchor that it is stopping.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

type Peer = Box<dyn Fn() -> Result<()> + Send + Sync>;

/// The peer to run. It is a static because Windows gives no way to pass an argument to [`start`].
static PEER: OnceLock<Peer> = OnceLock::new();
static STOP: Notify = Notify::const_new();

define_windows_service!(entry_point, start);

/// Runs `peer`, again and again, until the service is stopped. The log of this run goes to `folder`.
pub(crate) fn run(folder: &Path, peer: Peer) -> Result<()> {
    if let Ok(log) = fs::create_dir_all(folder).and_then(|()| File::create(folder.join("peer.log")))
    {
        super::log_to(log);
    }
    PEER.get_or_init(|| peer);
    service_dispatcher::start(NAME, entry_point).context("--service is only for Windows to pass")
}

/// Resolves when Windows stops the service.
pub(crate) fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    Ok(STOP.notified())
}

fn start(_: Vec<OsString>) {
    if let Err(error) = serve() {
        tracing::error!(%error, "cannot run as a service");
    }
}

fn serve() -> windows_service::Result<()> {
    let (stop, stopped) = mpsc::channel();
    let manager = service_control_handler::register(NAME, move |control| match control {
        ServiceControl::Interrogate => ServiceControlHandlerResult::NoError,
        ServiceControl::Stop | ServiceControl::Shutdown => {
            stop.send(()).ok();
            ServiceControlHandlerResult::NoError
        }
        _ => ServiceControlHandlerResult::NotImplemented,
    })?;
    let report = |current_state| {
        manager.set_service_status(ServiceStatus {
            service_type: ServiceType::OWN_PROCESS,
            current_state,
            controls_accepted: ServiceControlAccept::STOP | ServiceControlAccept::SHUTDOWN,
            exit_code: ServiceExitCode::NO_ERROR,
            checkpoint: 0,
            wait_hint: Duration::ZERO,
            process_id: None,
        })
    };
    report(ServiceState::Running)?;
    let (end, ended) = mpsc::channel();
    thread::spawn(move || {
        while let Some(Err(error)) = PEER.get().map(|peer| peer()) {
            tracing::error!("{error:#}; trying again in five minutes");
            thread::sleep(RESTART_AFTER);
        }
        end.send(()).ok();
    });
    stopped.recv().ok();
    STOP.notify_one();
    ended.recv_timeout(STOP_TIMEOUT).ok();
    report(ServiceState::Stopped)
}
