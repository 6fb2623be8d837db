//! The record of one request's attempts in one cluster. It says whether another anchor may be asked, and whether
//! the request could still take effect after a refusal.
//!
//! A request might be one that crashes any anchor that reads it, and a process may stall for a while before it dies.
//! So an anchor that has been sent such a request is a *suspect* until it has answered or has proved to be alive, and
//! there are never more than two suspects. An anchor whose link has broken proves it by linking again without having
//! restarted. One that is still linked proves it by answering probes, while it does not say that it is tokenizing.

use std::time::Duration;

use protocol::Site;
use protocol::serving::{FromGateway, Refusal};
use tokio::time::Instant;

use super::answers::News;
use super::connection::ConnectionId;
use super::router::{AnchorRouter, Asker};

/// The most attempts that may be outstanding at once. If it is the ledger that is slow, more
/// attempts would only slow it further.
pub(crate) const MAX_UNANSWERED: usize = 3;
/// One anchor may fail at any moment, but a second within seconds suggests that the request is the cause.
const MAX_SUSPECTS: usize = 2;
/// The first answer shows that the request has arrived, and the second that the anchor has survived it.
const PROBES_TO_CLEAR: u8 = 2;
/// The pause between those two. An anchor that is tokenizing says so more often than this.
const PROBE_PAUSE: Duration = Duration::from_millis(125);

#[derive(Default)]
pub(super) struct Attempts {
    is_risky: bool,
    sent: usize,
    unanswered: Vec<Unanswered>,
    /// The `boot_id` of each suspect whose link has broken.
    lost: Vec<Option<u64>>,
    /// The sites of the attempts that have had no answer.
    silent: Vec<(ConnectionId, Site)>,
    /// An attempt has ended with no word on whether it took effect.
    has_unknown_outcome: bool,
}

struct Unanswered {
    connection: ConnectionId,
    /// How many probes its anchor has answered since it last said that it was tokenizing.
    probes_answered: u8,
    /// `None` while a probe is on its way.
    next_probe: Option<Instant>,
}

impl Unanswered {
    fn is_suspect(&self) -> bool {
        self.probes_answered < PROBES_TO_CLEAR
    }
}

impl Attempts {
    /// A request `is_risky` if it holds anything from a caller.
    pub(super) fn new(is_risky: bool) -> Self {
        Self { is_risky, ..Self::default() }
    }

    /// Sends another attempt, if one is allowed, to the first anchor from `first` onward that can take it.
    pub(super) fn send(
        &mut self,
        router: &mut AnchorRouter,
        request: impl Fn(u64) -> FromGateway,
        first: usize,
        asker: &Asker,
    ) -> Option<ConnectionId> {
        self.lost.retain(|&boot_id| self.is_risky && !router.is_linked_to(boot_id));
        let suspects = self.lost.len() + self.linked_suspects().count();
        if self.unanswered.len() >= MAX_UNANSWERED || suspects >= MAX_SUSPECTS {
            return None;
        }
        let asked = Vec::from_iter(self.unanswered.iter().map(|it| it.connection));
        let connection = router.ask(request, first, &asked, &mut self.silent, asker)?;
        let next_probe = Some(Instant::now());
        self.unanswered.push(Unanswered { connection, probes_answered: 0, next_probe });
        self.sent += 1;
        Some(connection)
    }

    /// Notes what has become of the attempt on `connection`.
    pub(super) fn note(&mut self, connection: ConnectionId, news: &News) {
        match news {
            News::Working => {
                return self.on(connection).for_each(|it| it.probes_answered = 0);
            }
            News::Lost(boot_id) => self.lost.push(*boot_id),
            News::Answered(_) => self.silent.retain(|it| it.0 != connection),
        }
        self.has_unknown_outcome |=
            matches!(news, News::Lost(_) | News::Answered(Err(Refusal::Unavailable)));
        self.unanswered.retain(|it| it.connection != connection);
    }

    /// When [`Self::probe`] is next due. A request that needs only one attempt never probes.
    pub(super) fn next_probe(&self) -> Option<Instant> {
        self.linked_suspects().filter_map(|it| it.next_probe).min().filter(|_| self.sent > 1)
    }

    /// A probe is a search for nothing, which an anchor answers with no help from the others.
    pub(super) fn probe(&mut self, router: &mut AnchorRouter, prober: &Asker) {
        let probe = |request_id| FromGateway::Search {
            request_id,
            stream: None,
            turn: None,
            is_exact: false,
        };
        for attempt in self.unanswered.iter_mut().filter(|it| it.is_suspect()) {
            if attempt.next_probe.take_if(|due| *due <= Instant::now()).is_some() {
                router.ask_on(attempt.connection, probe, prober);
            }
        }
    }

    pub(super) fn note_probe_answered(&mut self, connection: ConnectionId) {
        for attempt in self.on(connection).filter(|it| it.next_probe.is_none()) {
            attempt.probes_answered += 1;
            attempt.next_probe = Some(Instant::now() + PROBE_PAUSE);
        }
    }

    /// Whether so many anchors seem to have crashed that no other will be asked.
    pub(super) fn is_held_back(&self) -> bool {
        self.lost.len() >= MAX_SUSPECTS
    }

    pub(super) fn are_all_over(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// Whether an attempt that has not been refused may have taken effect, or may yet.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.has_unknown_outcome || !self.are_all_over()
    }

    fn linked_suspects(&self) -> impl Iterator<Item = &Unanswered> {
        self.unanswered.iter().filter(|it| self.is_risky && it.is_suspect())
    }

    fn on(&mut self, connection: ConnectionId) -> impl Iterator<Item = &mut Unanswered> {
        self.unanswered.iter_mut().filter(move |it| it.connection == connection)
    }
}
