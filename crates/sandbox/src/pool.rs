//! Where workers come from, and where they wait to be used again.

use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use crate::budget::Budget;
use crate::silence::Priority;
use crate::system::Connection;
use crate::worker::{self, Instance, Worker};
use crate::{Limits, SERVICE_VARIABLE, Service, Stopped};

/// The most workers that are kept for later use.
const IDLE_WORKERS: usize = 32;
/// The account to which those are charged.
const IDLE_ACCOUNT: u64 = u64::MAX;

/// Workers for one service. No caller waits for another's worker: the pool starts as many as are
/// wanted at once, and keeps them within a budget of memory. Each is charged to an *account*, and
/// when memory is full, the account that holds the most loses a worker.
pub struct Pool<S: Service> {
    setup: S::Setup,
    setup_limits: Limits,
    budget: Arc<Budget>,
    idle: Mutex<Vec<Worker<S>>>,
    /// The process that forks workers.
    #[cfg(unix)]
    template: Mutex<Option<Connection>>,
    /// What workers are cloned from when the sandbox is not enabled.
    in_this_process: OnceLock<S>,
}

impl<S: Service> Pool<S> {
    /// `setup_limits` apply to [`Service::new`]. The workers may hold `budget_bytes` between them,
    /// besides the memory that the setup takes.
    pub fn new(setup: S::Setup, setup_limits: Limits, budget_bytes: usize) -> Self {
        Self {
            setup,
            setup_limits,
            budget: Budget::new(budget_bytes),
            idle: Mutex::default(),
            #[cfg(unix)]
            template: Mutex::default(),
            in_this_process: OnceLock::new(),
        }
    }

    /// Makes a call that does not depend on earlier ones. This blocks until the service has answered
    /// or has been stopped.
    pub fn call(
        &self,
        account: u64,
        request: S::Request,
        limits: Limits,
    ) -> Result<S::Response, Stopped> {
        let mut worker = self.take(account)?;
        let (response, _) = worker.call(request, limits)?;
        self.put_back(worker);
        Ok(response)
    }

    /// An idle worker, or else a new one.
    pub fn take(&self, account: u64) -> Result<Worker<S>, Stopped> {
        let idle = std::iter::from_fn(|| self.idle().pop()).find(Worker::is_reusable);
        idle.map_or_else(|| self.start(account, 0), |worker| Ok(worker.charged_to(account)))
    }

    /// A worker that has made no call, so that what a call costs depends on nothing earlier.
    pub fn take_new(&self, account: u64) -> Result<Worker<S>, Stopped> {
        self.start(account, 0)
    }

    /// A new worker with `bytes` of the budget set aside for it, or [`Stopped::Evicted`] if
    /// that is more than the account's fair share just now. This is for work that has been evicted once, which
    /// would otherwise only be evicted again, or evict others like it.
    pub fn take_with_room(&self, account: u64, bytes: usize) -> Result<Worker<S>, Stopped> {
        if self.budget.has_room_for(account, bytes) {
            self.start(account, bytes)
        } else {
            Err(Stopped::Evicted)
        }
    }

    /// Offers a worker for use by any later caller. It is ended instead if it has been costly, or if
    /// memory is short, since its next user would be charged for all that it has held.
    pub fn put_back(&self, worker: Worker<S>) {
        let mut idle = self.idle();
        if idle.len() < IDLE_WORKERS && worker.is_reusable() && !self.budget.is_half_used() {
            idle.push(worker.charged_to(IDLE_ACCOUNT));
        }
    }

    fn start(&self, account: u64, bytes: usize) -> Result<Worker<S>, Stopped> {
        if !crate::is_enabled() {
            let service = self.in_this_process.get_or_init(|| S::new(&self.setup));
            return Ok(Worker::new(Instance::InThisProcess(service.clone())));
        }
        #[cfg(unix)]
        let process = self.fork();
        #[cfg(windows)]
        let process = self.spawn();
        // The idle workers may hold the descriptors that the next attempt needs.
        let process = Arc::new(process.inspect_err(|_| self.idle().clear())?);
        let share = self.budget.admit(process.clone(), account, bytes);
        Ok(Worker::new(Instance::Process(process, share)))
    }

    /// Forks a worker, after starting the template if there is none, or it has died or may have hung.
    #[cfg(unix)]
    fn fork(&self) -> Result<Connection, Stopped> {
        let mut template = self.template.lock().expect("no holder panics");
        match template.as_ref().filter(|it| !it.is_retired()).map(Connection::fork) {
            Some(Ok(worker)) => Ok(worker),
            None | Some(Err(_)) => Ok(template.insert(self.spawn()?).fork()?),
        }
    }

    /// Starts a second copy of this program, and has it set the service up.
    fn spawn(&self) -> Result<Connection, Stopped> {
        let mut command = Command::new(crate::this_program()?);
        // Clear the environment, which may hold keys.
        command.env_clear().env(SERVICE_VARIABLE, S::NAME).stderr(Stdio::null());
        let process = Connection::spawn(command, S::NAME)?;
        worker::call::<()>(
            &process,
            &self.setup,
            self.setup_limits,
            Priority::Starting,
            None,
            |_| {},
        )?;
        Ok(process)
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Worker<S>>> {
        self.idle.lock().expect("no holder panics")
    }
}
