//! The parent's side of one worker: calling it, and learning why it stopped.

use std::io::{self, BufReader, Write};
use std::sync::{Arc, Weak};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::budget::Share;
use crate::frame::{self, tag};
use crate::silence::{Priority, Silence};
use crate::system::{Connection, REUSED_BYTES};
use crate::{Limits, Service, Stopped, Usage};

/// One instance of a service, from a [`Pool`](crate::Pool). It is of no further use once a call has
/// been stopped. Dropping it ends its process.
pub struct Worker<S: Service> {
    instance: Instance<S>,
    /// A call has been stopped, or has lost the process its priority, which it cannot regain.
    is_spent: bool,
}

/// Lets another thread end a worker's process, even in the middle of a call.
#[derive(Default)]
pub struct Canceller(Weak<Connection>);

impl Canceller {
    /// Makes the worker's running call, or else its next, return [`Stopped::Unavailable`].
    pub fn cancel(&self) {
        self.0.upgrade().inspect(|process| process.hang_up());
    }
}

pub(crate) enum Instance<S> {
    Process(Arc<Connection>, Share),
    InThisProcess(S),
}

impl<S: Service> Worker<S> {
    pub(crate) fn new(instance: Instance<S>) -> Self {
        Self { instance, is_spent: false }
    }

    /// Blocks until the service has answered or has been stopped.
    pub fn call(
        &mut self,
        request: S::Request,
        limits: Limits,
    ) -> Result<(S::Response, Usage), Stopped> {
        self.call_in_slices(request, limits, None)
    }

    /// Like [`call`](Self::call), but on Unix the process stops after each 5 ms of CPU time, and goes on
    /// when `between_slices` has returned. So the caller can share a few processors among many calls.
    pub fn call_in_slices(
        &mut self,
        request: S::Request,
        limits: Limits,
        between_slices: Option<&mut dyn FnMut()>,
    ) -> Result<(S::Response, Usage), Stopped> {
        let answer = match &mut self.instance {
            Instance::InThisProcess(service) => Ok((service.handle(request), Usage::default())),
            Instance::Process(process, share) => {
                let priority = if self.is_spent { Priority::Lowered } else { Priority::Usual };
                call(process, &request, limits, priority, between_slices, |bytes| share.grow(bytes))
                    .map_err(|stopped| if share.is_evicted() { Stopped::Evicted } else { stopped })
            }
        };
        self.is_spent |= !answer.as_ref().is_ok_and(|it| it.1.cpu_time <= limits.priority_time);
        answer
    }

    /// Where the sandbox is not enabled, a call cannot be cancelled, and the result does nothing.
    pub fn canceller(&self) -> Canceller {
        match &self.instance {
            Instance::Process(process, _) => Canceller(Arc::downgrade(process)),
            Instance::InThisProcess(_) => Canceller::default(),
        }
    }

    /// The memory that this worker is charged for, which is about the most that it has held.
    pub fn charged_bytes(&self) -> usize {
        match &self.instance {
            Instance::Process(_, share) => share.bytes(),
            Instance::InThisProcess(_) => 0,
        }
    }

    pub(crate) fn charged_to(mut self, account: u64) -> Self {
        if let Instance::Process(_, share) = &mut self.instance {
            share.transfer(account);
        }
        self
    }

    pub(crate) fn is_reusable(&self) -> bool {
        let is_lost = match &self.instance {
            Instance::Process(process, share) => process.is_retired() || share.is_evicted(),
            Instance::InThisProcess(_) => false,
        };
        !self.is_spent && !is_lost && self.charged_bytes() <= REUSED_BYTES
    }
}

/// Makes one call. Whenever the process asks for more memory, `make_room` is told how much.
pub(crate) fn call<Response: DeserializeOwned>(
    process: &Connection,
    request: &impl Serialize,
    limits: Limits,
    priority: Priority,
    mut between_slices: Option<&mut dyn FnMut()>,
    mut make_room: impl FnMut(usize),
) -> Result<(Response, Usage), Stopped> {
    let silence = Silence::new(process, limits, priority);
    let mut exchange = || -> io::Result<_> {
        let mut input = silence.watch(process.input());
        let mut output = BufReader::new(silence.watch(process.output()));
        input
            .write_all(&frame::append(Vec::new(), &(limits, between_slices.is_some(), request))?)?;
        loop {
            let message = frame::read_bytes(&mut output)?;
            process.note_start();
            return Ok(match message {
                [tag::HEARTBEAT] => {
                    silence.note_heartbeat();
                    if let Some(wait) = &mut between_slices {
                        wait();
                        input.write_all(&[0])?;
                    }
                    continue;
                }
                [tag::NEEDS_MEMORY] => {
                    make_room(u64::from_le_bytes(frame::read_bytes(&mut output)?) as usize);
                    input.write_all(&[0])?;
                    continue;
                }
                [tag::ANSWER] => Ok((frame::read(&mut output)?, frame::read(&mut output)?)),
                [tag::OUT_OF_TIME] => Err(Stopped::OutOfTime),
                [tag::OUT_OF_MEMORY] => Err(Stopped::OutOfMemory),
                [tag::OUT_OF_WORK] => Err(Stopped::OutOfWork),
                [tag::TIMED_OUT] => Err(Stopped::TimedOut),
                [tag::CRASHED] => Err(Stopped::Crashed),
                [tag::UNKNOWN_SERVICE] => panic!("a service is missing from `sandbox::init`"),
                _ => Err(Stopped::Unavailable("it could not continue".into())),
            });
        }
    };
    exchange().unwrap_or_else(|error| {
        Err(if process.has_crashed() { Stopped::Crashed } else { error.into() })
    })
}
