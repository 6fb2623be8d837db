//! Looking up host names, so that a slow or dead name server holds up no link to a known host.
//!
//! A lookup blocks its thread and cannot be cancelled. So each name has at most one under way, on a
//! thread of its own, and until it ends the name keeps the addresses that it had.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use protocol::Address;
use tokio::sync::watch;

type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

pub(crate) struct Names {
    lookup: Arc<Lookup>,
    known: Mutex<BTreeMap<Address, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    /// The answer to the latest lookup that succeeded.
    addresses: Vec<SocketAddr>,
    /// Why the latest lookup failed, if it did.
    error: Option<(io::ErrorKind, String)>,
    is_being_looked_up: bool,
}

impl Names {
    pub(crate) fn new(
        lookup: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self { lookup: Arc::new(lookup), known: Mutex::default() }
    }

    /// Starts a lookup of `address`, and returns what the last one found. It waits only for a
    /// name's first lookup.
    pub(crate) async fn resolve(&self, address: &Address) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let name = self.known.lock().unwrap().entry(address.clone()).or_default().clone();
        self.look_up(address, &name);
        let mut name = name.subscribe();
        let name = name.wait_for(|it| !it.addresses.is_empty() || it.error.is_some()).await;
        match &*name.expect("every name is kept") {
            Name { addresses, error: Some((kind, error)), .. } if addresses.is_empty() => {
                Err(io::Error::new(*kind, error.clone()))
            }
            Name { addresses, .. } => Ok(addresses.clone()),
        }
    }

    fn look_up(&self, address: &Address, name: &watch::Sender<Name>) {
        if !name.send_if_modified(|it| !std::mem::replace(&mut it.is_being_looked_up, true)) {
            return;
        }
        let (lookup, address, told) = (self.lookup.clone(), address.clone(), name.clone());
        let work = move || {
            let answer = lookup(&address);
            told.send_modify(|it| it.learn(answer));
        };
        if let Err(error) = std::thread::Builder::new().spawn(work) {
            name.send_modify(|it| it.learn(Err(error)));
        }
    }
}

impl Name {
    fn learn(&mut self, answer: io::Result<Vec<SocketAddr>>) {
        self.is_being_looked_up = false;
        match answer {
            Ok(addresses) if addresses.is_empty() => {
                self.learn(Err(io::ErrorKind::AddrNotAvailable.into()));
            }
            Ok(addresses) => (self.addresses, self.error) = (addresses, None),
            Err(error) => self.error = Some((error.kind(), error.to_string())),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::mpsc;

    use futures::FutureExt;
    use tokio::task::coop::unconstrained;

    use super::*;

    type Answers = mpsc::Sender<io::Result<Vec<SocketAddr>>>;

    /// Names whose lookups each wait for an answer from the test, and a count of those begun.
    fn scripted() -> (Names, Answers, Arc<AtomicUsize>) {
        let ((answers, script), begun) = (mpsc::channel(), Arc::new(AtomicUsize::new(0)));
        let (script, count) = (Mutex::new(script), begun.clone());
        let names = Names::new(move |_| {
            count.fetch_add(1, Ordering::SeqCst);
            script.lock().unwrap().recv().unwrap_or(Ok(Vec::new()))
        });
        (names, answers, begun)
    }

    fn host(number: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, number], 7400).into()]
    }

    #[tokio::test]
    async fn a_name_keeps_its_address_while_lookups_hang_or_fail_and_then_follows_a_move() {
        let ((names, answers, _), name) = (scripted(), "mesh0:7400".to_owned());
        answers.send(Ok(host(1))).unwrap();
        assert_eq!(names.resolve(&name).await.unwrap(), host(1));
        // Without `unconstrained`, tokio would have a task that never waits yield now and then.
        let at_once = || unconstrained(names.resolve(&name)).now_or_never().unwrap().unwrap();
        assert_eq!(at_once(), host(1));
        answers.send(Err(io::ErrorKind::TimedOut.into())).unwrap();
        answers.send(Ok(host(2))).unwrap();
        while at_once() == host(1) {
            std::thread::yield_now();
        }
        assert_eq!(at_once(), host(2));
    }

    #[tokio::test]
    async fn any_number_of_dials_share_one_lookup() {
        let ((names, answers, begun), name) = (scripted(), "mesh0:7400".to_owned());
        assert!((0..1000).all(|_| names.resolve(&name).now_or_never().is_none()));
        let mut last = std::pin::pin!(names.resolve(&name));
        assert!(futures::poll!(&mut last).is_pending());
        answers.send(Ok(host(1))).unwrap();
        assert_eq!(last.await.unwrap(), host(1));
        assert_eq!(begun.load(Ordering::SeqCst), 1);
    }
}
