//! An anchor's side: it asks the directory's leader for the places that its cell lacks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledger::{Ledger, NO_LEASE, StreamRequest};
use link::{Links, Purpose, Receiver, Sender};
use metrics::{Labelled, add};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use protocol::cells::leases::{LeaseAnswer, Shortage, ToBorrower};
use protocol::serving::{Opened, Refusal};
use protocol::{AccountId, Address};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// How long a request may wait for places. It is well within the time that a gateway waits.
const LONGEST_WAIT: Duration = Duration::from_millis(2500);
/// After this long without a leader, which is enough for an election, no request waits for one.
const GIVE_UP_AFTER: Duration = Duration::from_millis(1500);
/// A terminal that has just left another cell may be counted there for this long.
const RELEASE_TIME: Duration = Duration::from_millis(300);
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const DIAL_EVERY: Duration = Duration::from_millis(250);
const MOST_WAITING: usize = 4096;

pub(crate) type Question = (Shortage, oneshot::Sender<LeaseAnswer>);
type LeaderLink = (Sender<(u64, Shortage)>, Receiver<ToBorrower>);

/// Gets places for an anchor's streams and terminals.
#[derive(Clone)]
pub struct Borrower {
    ledger: Ledger,
    questions: mpsc::Sender<Question>,
    answers: Labelled<Counter>,
}

impl Borrower {
    /// Also returns the work that must run for as long as the anchor does.
    pub fn new(
        ledger: Ledger,
        links: Links,
        registry: &mut Registry,
    ) -> (Self, impl Future<Output = Infallible> + use<>) {
        let (questions, asked) = mpsc::channel(MOST_WAITING);
        let help = "Times that this anchor asked the directory for places, by outcome";
        let answers = add(registry, "draftmesh_lease_requests", help);
        (Self { ledger: ledger.clone(), questions, answers }, keep_asking(ledger, links, asked))
    }

    /// Does what [`Ledger::open`] does, with places from other cells if need be.
    pub async fn open(&self, request: StreamRequest) -> Result<Vec<Opened>, Refusal> {
        let Some((shortage, at_once)) = self.ledger.cell().and_then(|it| request.shortage_in(it))
        else {
            return self.ledger.open(request).await;
        };
        let (deadline, mut times_at_limit) = (Instant::now() + LONGEST_WAIT, 0);
        let mut times_denied = 0;
        loop {
            match self.ledger.open(request.clone()).await {
                Err(refusal) if refusal == NO_LEASE => {}
                outcome => return outcome,
            }
            // Cells do not count at the same instant, so one count can include both a stream and the one
            // that followed it in another cell.
            if times_at_limit == 2 {
                return Err(self.ledger.count_refusal(Refusal::OverQuota { at_once }));
            }
            let answer = self.ask(shortage, deadline).await;
            times_denied +=
                u32::from(matches!(answer, LeaseAnswer::AtLimit | LeaseAnswer::Contested));
            match answer {
                LeaseAnswer::TryAgain | LeaseAnswer::Contested => times_at_limit = 0,
                LeaseAnswer::AtLimit => times_at_limit += 1,
                // A busy key frees a place in nearly every round, so it is seldom counted as at its limit.
                // This request has lost each to the key's others, and would fare no better in another cell.
                LeaseAnswer::Unavailable if times_denied >= 2 => {
                    return Err(self.ledger.count_refusal(Refusal::OverQuota { at_once }));
                }
                LeaseAnswer::Unavailable => return Err(self.ledger.count_refusal(NO_LEASE)),
            }
        }
    }

    /// Asks for one more place for a join token. A cluster on its own has them all already.
    pub async fn for_terminal(&self, account: AccountId, deadline: Instant) -> LeaseAnswer {
        let Some(cell) = self.ledger.cell() else { return LeaseAnswer::AtLimit };
        let shortage = Shortage { cell, account, places: 1, stream: None };
        match self.ask(shortage, deadline).await {
            LeaseAnswer::AtLimit => sleep(RELEASE_TIME).await,
            answer => return answer,
        }
        self.ask(shortage, deadline).await
    }

    async fn ask(&self, shortage: Shortage, deadline: Instant) -> LeaseAnswer {
        let (asker, answer) = oneshot::channel();
        self.questions.try_send((shortage, asker)).ok();
        let answer = timeout_at(deadline, answer).await.ok().and_then(Result::ok);
        let answer = answer.unwrap_or(LeaseAnswer::Unavailable);
        let outcome = match answer {
            LeaseAnswer::TryAgain => "try_again",
            LeaseAnswer::AtLimit => "at_limit",
            LeaseAnswer::Contested => "contested",
            LeaseAnswer::Unavailable => "unavailable",
        };
        self.answers.get_or_create(&[("outcome", outcome)]).inc();
        answer
    }
}

async fn keep_asking(
    ledger: Ledger,
    links: Links,
    mut questions: mpsc::Receiver<Question>,
) -> Infallible {
    drop(ledger.layout().wait_for(Option::is_some).await);
    loop {
        let refusing = async {
            sleep(GIVE_UP_AFTER).await;
            while questions.recv().await.is_some() {}
            std::future::pending().await
        };
        let link = tokio::select! {
            biased;
            link = find_leader(&ledger, &links) => link,
            never = refusing => return never,
        };
        let mut unanswered = BTreeMap::new();
        let Err(error) = converse(link, &mut questions, &mut unanswered).await;
        tracing::debug!(%error, "lost the directory's leader");
        unanswered.into_values().for_each(|asker| _ = asker.send(LeaseAnswer::TryAgain));
    }
}

/// Attempts overlap, so that a node which does not answer hides no new leader.
async fn find_leader(ledger: &Ledger, links: &Links) -> LeaderLink {
    let greet = |address: Address| async move {
        let mut link: LeaderLink = links.dial(&address, Purpose::Leases).await.ok()?.split();
        (link.1.recv().await.ok()? == ToBorrower::Leading).then_some(link)
    };
    let mut attempts = FuturesUnordered::new();
    loop {
        let nodes = ledger.layout().borrow().as_ref().map(|it| it.directory_nodes.clone());
        attempts.extend(nodes.into_iter().flatten().map(|it| timeout(DIAL_TIMEOUT, greet(it))));
        let next_try = Instant::now() + DIAL_EVERY;
        while let Ok(Some(outcome)) = timeout_at(next_try, attempts.next()).await {
            if let Ok(Some(link)) = outcome {
                return link;
            }
        }
        sleep_until(next_try).await;
    }
}

async fn converse(
    (mut sender, mut answers): LeaderLink,
    questions: &mut mpsc::Receiver<Question>,
    unanswered: &mut BTreeMap<u64, oneshot::Sender<LeaseAnswer>>,
) -> Result<Infallible, link::Error> {
    let mut number = 0;
    loop {
        tokio::select! {
            biased;
            answer = answers.recv() => if let ToBorrower::Answer(number, answer) = answer? {
                unanswered.remove(&number).map(|asker| asker.send(answer));
            },
            Some((shortage, asker)) = questions.recv(), if unanswered.len() < MOST_WAITING => {
                number += 1;
                unanswered.insert(number, asker);
                sender.send(&(number, shortage)).await?;
            }
        }
    }
}
