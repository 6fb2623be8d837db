//! The parent's side: starting a worker process, calling it, and learning why it stopped.

use std::io::{self, BufReader, BufWriter, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::exit::Exit;
use crate::{Limits, SERVICE_VARIABLE, Service, Stopped, Usage, frame};

/// One instance of a service. It starts at the first call, and again after a call that was stopped.
/// Dropping it kills its process.
pub struct Worker<S: Service> {
    setup: Arc<S::Setup>,
    setup_limits: Limits,
    instance: Option<Instance<S>>,
}

enum Instance<S> {
    Child(Process),
    InThisProcess(S),
}

impl<S: Service> Worker<S> {
    /// `setup_limits` apply to [`Service::new`].
    pub fn new(setup: Arc<S::Setup>, setup_limits: Limits) -> Self {
        Self { setup, setup_limits, instance: None }
    }

    /// Blocks until the service has answered or has been stopped.
    pub fn call(
        &mut self,
        request: S::Request,
        limits: Limits,
    ) -> Result<(S::Response, Usage), Stopped> {
        let mut instance = self.instance.take().map_or_else(|| self.start(), Ok)?;
        let answer = match &mut instance {
            Instance::Child(process) => process.call(&request, limits)?,
            Instance::InThisProcess(service) => (service.handle(request), Usage::default()),
        };
        self.instance = Some(instance);
        Ok(answer)
    }

    fn start(&self) -> Result<Instance<S>, Stopped> {
        if !crate::is_enabled() {
            return Ok(Instance::InThisProcess(S::new(&self.setup)));
        }
        let mut process =
            Process::spawn(S::NAME).map_err(|error| Stopped::Unavailable(error.to_string()))?;
        process.call::<()>(&*self.setup, self.setup_limits)?;
        Ok(Instance::Child(process))
    }
}

/// Workers for a service whose calls do not depend on one another. No call waits for another: the
/// pool grows to the number of calls made at once, which the caller must therefore bound.
pub struct Pool<S: Service> {
    setup: Arc<S::Setup>,
    setup_limits: Limits,
    idle: Mutex<Vec<Worker<S>>>,
}

impl<S: Service> Pool<S> {
    /// See [`Worker::new`].
    pub fn new(setup: Arc<S::Setup>, setup_limits: Limits) -> Self {
        Self { setup, setup_limits, idle: Mutex::default() }
    }

    /// Blocks until the service has answered or has been stopped.
    pub fn call(&self, request: S::Request, limits: Limits) -> Result<S::Response, Stopped> {
        let idle = self.idle.lock().expect("no holder panics").pop();
        let mut worker = idle.unwrap_or_else(|| Worker::new(self.setup.clone(), self.setup_limits));
        let (response, _) = worker.call(request, limits)?;
        self.idle.lock().expect("no holder panics").push(worker);
        Ok(response)
    }
}

struct Process {
    child: Child,
    input: BufWriter<ChildStdin>,
    output: BufReader<ChildStdout>,
}

impl Process {
    fn spawn(service: &str) -> io::Result<Self> {
        // On Linux this is the running program even after an upgrade has replaced its file.
        let program = match cfg!(target_os = "linux") {
            true => "/proc/self/exe".into(),
            false => std::env::current_exe()?,
        };
        let mut command = Command::new(program);
        // Clear the environment, which may hold keys. Windows needs `SystemRoot`, so that is passed
        // on.
        command.env_clear().envs(std::env::var_os("SystemRoot").map(|it| ("SystemRoot", it)));
        command.env(SERVICE_VARIABLE, service);
        #[cfg(unix)]
        std::os::unix::process::CommandExt::arg0(&mut command, format!("sandbox: {service}"));
        #[cfg(windows)]
        {
            const CREATE_NO_WINDOW: u32 = 0x0800_0000;
            std::os::windows::process::CommandExt::creation_flags(&mut command, CREATE_NO_WINDOW);
        }
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child = command.spawn()?;
        let input = BufWriter::new(child.stdin.take().expect("it is piped"));
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        Ok(Self { child, input, output })
    }

    fn call<Response: DeserializeOwned>(
        &mut self,
        request: &impl Serialize,
        limits: Limits,
    ) -> Result<(Response, Usage), Stopped> {
        let mut exchange = || -> io::Result<_> {
            frame::write(&mut self.input, &(limits, request))?;
            self.input.flush()?;
            Ok((frame::read(&mut self.output)?, frame::read(&mut self.output)?))
        };
        exchange().map_err(|_| {
            self.end().map_or_else(|error| Stopped::Unavailable(error.to_string()), cause)
        })
    }

    /// Kills the process and returns its exit status. If it has closed its pipes it is already
    /// exiting, and its own exit code is returned.
    fn end(&mut self) -> io::Result<ExitStatus> {
        _ = self.child.kill();
        self.child.wait()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.end();
    }
}

fn cause(status: ExitStatus) -> Stopped {
    let is = |exit: Exit| status.code() == Some(exit as i32);
    assert!(!is(Exit::UnknownService), "a service is missing from the call to `sandbox::init`");
    if is(Exit::OutOfTime) {
        Stopped::OutOfTime
    } else if is(Exit::OutOfMemory) {
        Stopped::OutOfMemory
    } else if is(Exit::Panicked) || is_crash(status) {
        Stopped::Crashed
    } else {
        Stopped::Unavailable(status.to_string())
    }
}

#[cfg(unix)]
fn is_crash(status: ExitStatus) -> bool {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::Signal;
    let crashes = [Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::ILL];
    crashes.iter().any(|signal| status.signal() == Some(signal.as_raw()))
}

/// Whether the process crashed. On Windows, the code of an unhandled exception has its highest bit
/// set.
#[cfg(windows)]
fn is_crash(status: ExitStatus) -> bool {
    status.code().is_some_and(i32::is_negative)
}
