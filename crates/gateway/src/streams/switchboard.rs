//! Which anchor each request and each followed stream goes through. Nothing here waits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::report::Report;
use protocol::serving::{Delivery, FromGateway, Opened, Refusal, Status, ToGateway};
use protocol::{Address, AnchorId, StreamId};
use tokio::sync::{mpsc, watch};

use super::line::{Line, LineId};
use super::transcript::{Broken, Fit, Transcript};
use crate::meters::Meters;

/// What became of one attempt to ask the ledger.
pub(super) type Answer = (LineId, Result<Opened, Refusal>);

pub(super) struct Switchboard {
    lines: Vec<Line>,
    /// Places in `lines` that are not in use.
    vacant: Vec<LineId>,
    /// For each line in the settings, the anchor that last answered on it.
    given: Vec<Option<AnchorId>>,
    /// The cluster's anchors, as one of them last listed them.
    listed: BTreeMap<AnchorId, Address>,
    /// The addresses of those that no line in the settings leads to.
    strangers: watch::Sender<BTreeSet<Address>>,
    /// Only streams that have not ended.
    follows: BTreeMap<StreamId, Follow>,
    /// Each is answered exactly once: by its anchor, or for it when its line goes down.
    tickets: BTreeMap<u64, (LineId, mpsc::Sender<Answer>)>,
    /// Where each awaited report is to go.
    surveys: BTreeMap<u64, (LineId, mpsc::Sender<Report>)>,
    next_ticket: u64,
    model: watch::Sender<Option<String>>,
    meters: Arc<Meters>,
}

/// One stream, followed once for all the clients who read it here.
struct Follow {
    transcript: watch::Sender<Transcript>,
    readers: usize,
    /// Whether a client who has left could come back.
    resumable: bool,
    owner: AnchorId,
    /// The line that was last asked for its tokens, if that is still up.
    via: Option<LineId>,
    /// The last delivery began beyond the end of the transcript.
    gap: bool,
}

impl Switchboard {
    pub(super) fn new(anchors: usize, meters: Arc<Meters>) -> Self {
        Self {
            lines: (0..anchors).map(|_| Line::default()).collect(),
            vacant: Vec::new(),
            given: vec![None; anchors],
            listed: BTreeMap::new(),
            strangers: watch::Sender::default(),
            follows: BTreeMap::new(),
            tickets: BTreeMap::new(),
            surveys: BTreeMap::new(),
            next_ticket: 0,
            model: watch::Sender::new(None),
            meters,
        }
    }

    pub(super) fn model(&self) -> watch::Receiver<Option<String>> {
        self.model.subscribe()
    }

    pub(super) fn anchors_serving(&self) -> usize {
        self.lines.iter().filter_map(Line::serving).collect::<BTreeSet<_>>().len()
    }

    pub(super) fn strangers(&self) -> watch::Receiver<BTreeSet<Address>> {
        let mut strangers = self.strangers.subscribe();
        strangers.mark_changed();
        strangers
    }

    pub(super) fn add_line(&mut self) -> LineId {
        self.vacant.pop().unwrap_or_else(|| {
            self.lines.push(Line::default());
            LineId(self.lines.len() - 1)
        })
    }

    pub(super) fn remove_line(&mut self, line: LineId) {
        self.line_down(line);
        self.vacant.push(line);
    }

    pub(super) fn line_up(&mut self, line: LineId, outbox: mpsc::Sender<FromGateway>) {
        self.lines[line.0].outbox = Some(outbox);
    }

    pub(super) fn line_down(&mut self, line: LineId) {
        self.lines[line.0] = Line::default();
        for (_, (_, answers)) in self.tickets.extract_if(.., |_, (asked, _)| *asked == line) {
            answers.try_send((line, Err(Refusal::Unavailable))).ok();
        }
        self.surveys.retain(|_, (asked, _)| *asked != line);
        for follow in self.follows.values_mut() {
            follow.via.take_if(|via| *via == line);
        }
        self.reroute();
    }

    pub(super) fn handle(&mut self, line: LineId, message: ToGateway) {
        match message {
            ToGateway::Status(status) => self.hear_status(line, status),
            ToGateway::Answer { ticket, outcome } => {
                if let Some((asked, answers)) = self.tickets.remove(&ticket) {
                    answers.try_send((asked, outcome)).ok();
                }
            }
            ToGateway::Report { ticket, report } => {
                if let Some((_, reports)) = self.surveys.remove(&ticket) {
                    reports.try_send(*report).ok();
                }
            }
            ToGateway::Deliveries(deliveries) => {
                deliveries.into_iter().for_each(|delivery| self.deliver(delivery));
            }
            ToGateway::Anchors(listed) => {
                self.listed = listed;
                self.find_strangers();
            }
            ToGateway::Gone(stream) => {
                if self.follows.get(&stream).is_some_and(|follow| follow.via == Some(line)) {
                    self.abort(stream, Broken::Erased);
                }
            }
        }
    }

    /// Sends `question` down the first serving line from `first` onward that is not `busy`.
    pub(super) fn ask(
        &mut self,
        question: impl Fn(u64) -> FromGateway,
        first: usize,
        busy: &[LineId],
        answers: &mpsc::Sender<Answer>,
    ) -> Option<LineId> {
        let line = serving(&self.lines, first).find(|line| !busy.contains(line))?;
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        self.tickets.insert(ticket, (line, answers.clone()));
        self.lines[line.0].send(question(ticket));
        Some(line)
    }

    /// Asks down every line that is up. The channel closes when no more reports can come.
    pub(super) fn survey(&mut self, named: &str) -> mpsc::Receiver<Report> {
        let (reports, answers) = mpsc::channel(self.lines.len().max(1));
        for (index, line) in self.lines.iter_mut().enumerate() {
            if line.outbox.is_some() {
                let ticket = self.next_ticket;
                self.next_ticket += 1;
                self.surveys.insert(ticket, (LineId(index), reports.clone()));
                line.send(FromGateway::Survey { ticket, named: named.to_owned() });
            }
        }
        answers
    }

    /// Forgets the tickets that no one waits for any more.
    pub(super) fn sweep_tickets(&mut self) {
        self.tickets.retain(|_, (_, answers)| !answers.is_closed());
        self.surveys.retain(|_, (_, reports)| !reports.is_closed());
    }

    /// Adds a reader to a stream. It must later [`leave`](Self::leave).
    pub(super) fn follow(
        &mut self,
        stream: StreamId,
        owner: AnchorId,
        resumable: bool,
    ) -> watch::Receiver<Transcript> {
        let follow = self.follows.entry(stream).or_insert_with(|| Follow {
            transcript: watch::Sender::default(),
            readers: 0,
            resumable,
            owner,
            via: None,
            gap: false,
        });
        follow.readers += 1;
        follow.route(stream, &mut self.lines);
        let transcript = follow.transcript.subscribe();
        self.meters.followed.set(self.follows.len() as i64);
        transcript
    }

    pub(super) fn leave(&mut self, stream: StreamId, transcript: &watch::Receiver<Transcript>) {
        // An ended follow is gone already, and any that is here now belongs to later readers.
        if transcript.borrow().end().is_some() {
            return;
        }
        let follow = self.follows.get_mut(&stream).expect("a follow lasts until it ends");
        follow.readers -= 1;
        if follow.readers == 0 {
            let resumable = follow.resumable;
            self.unfollow(stream);
            if !resumable {
                self.cancel(stream);
            }
        }
    }

    /// If this is lost, the ledger ends the stream anyway when its grace period is over.
    pub(super) fn cancel(&mut self, stream: StreamId) {
        let line = serving(&self.lines, stream.0 as usize).next();
        if let Some(line) = line {
            self.lines[line.0].send(FromGateway::Cancel(stream));
        }
    }

    /// Asks again for what is missing. Doing so at each gap would ask once for every delivery that
    /// was already on its way.
    pub(super) fn repair_gaps(&mut self) {
        for (&stream, follow) in &mut self.follows {
            if let (true, Some(line)) = (follow.gap, follow.via) {
                follow.ask(stream, line, &mut self.lines);
            }
        }
    }

    fn hear_status(&mut self, line: LineId, status: Status) {
        if status.serving || self.model.borrow().is_none() {
            self.model.send_replace(Some(status.model.clone()));
        }
        if let Some(given) = self.given.get_mut(line.0) {
            *given = Some(status.anchor);
        }
        self.lines[line.0].status = Some(status);
        self.find_strangers();
        self.reroute();
    }

    /// The operator's way to an anchor is preferred: this gateway may have no other.
    fn find_strangers(&mut self) {
        let strangers = self.listed.iter().filter(|(id, _)| !self.given.contains(&Some(**id)));
        let strangers = strangers.map(|(_, address)| address.clone()).collect();
        self.strangers.send_if_modified(|old| std::mem::replace(old, strangers) != *old);
    }

    fn reroute(&mut self) {
        self.meters.anchors_serving.set(self.anchors_serving() as i64);
        for (&stream, follow) in &mut self.follows {
            if follow.route(stream, &mut self.lines) {
                self.meters.moves.inc();
            }
        }
    }

    /// Takes tokens from any line: what is committed is the same wherever it is read.
    fn deliver(&mut self, delivery: Delivery) {
        let stream = delivery.stream;
        let Some(follow) = self.follows.get_mut(&stream) else { return };
        let mut fit = Fit::Repeat;
        follow.transcript.send_if_modified(|transcript| {
            fit = transcript.add(delivery);
            matches!(fit, Fit::Grew | Fit::Ended)
        });
        match fit {
            Fit::Repeat => {}
            Fit::Grew => follow.gap = false,
            Fit::Gap => follow.gap = true,
            Fit::Ended => self.unfollow(stream),
            Fit::Contradiction => {
                tracing::error!(%stream, "anchors disagree about a stream's committed tokens");
                self.abort(stream, Broken::Contradicted);
            }
        }
    }

    fn abort(&mut self, stream: StreamId, why: Broken) {
        self.follows[&stream].transcript.send_modify(|transcript| transcript.abort(why));
        self.unfollow(stream);
    }

    fn unfollow(&mut self, stream: StreamId) {
        if let Some(line) = self.follows.remove(&stream).and_then(|follow| follow.via) {
            self.lines[line.0].send(FromGateway::Unfollow(stream));
        }
        self.meters.followed.set(self.follows.len() as i64);
    }
}

impl Follow {
    /// Moves to a serving anchor, unless it is on one or there is none. Says whether it moved.
    fn route(&mut self, stream: StreamId, lines: &mut [Line]) -> bool {
        if self.via.is_some_and(|via| lines[via.0].serving().is_some()) {
            return false;
        }
        let owner = lines.iter().position(|line| line.serving() == Some(self.owner)).map(LineId);
        let Some(line) = owner.or_else(|| serving(lines, stream.0 as usize).next()) else {
            return false;
        };
        if let Some(old) = self.via {
            lines[old.0].send(FromGateway::Unfollow(stream));
        }
        self.ask(stream, line, lines);
        true
    }

    fn ask(&mut self, stream: StreamId, line: LineId, lines: &mut [Line]) {
        let from = self.transcript.borrow().length();
        lines[line.0].send(FromGateway::Follow { stream, from });
        self.via = Some(line);
        self.gap = false;
    }
}

/// The lines that serve, in a circle that starts at `first`.
fn serving(lines: &[Line], first: usize) -> impl Iterator<Item = LineId> {
    let circle = (0..lines.len()).map(move |step| (first % lines.len() + step) % lines.len());
    circle.filter(|&index| lines[index].serving().is_some()).map(LineId)
}
