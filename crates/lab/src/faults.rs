//! The faults that both fault tests use. A [`Kind`] and some random choices give a [`Plan`] of
//! primitive [`Step`]s, which the simulation and `chaos` each carry out in their own way.

mod cells;
mod firewall;
mod host;
mod kind;
mod loss;
mod membership;
mod stalls;
mod step;
mod witness;

use std::ops::Range;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

pub use self::cells::CellFault;
pub(crate) use self::cells::Target;
pub(crate) use self::firewall::{Firewall, Packets};
use self::host::Host::{Anchor, Gateway, Peers};
pub(crate) use self::host::{DIRECTORY_NODES, FIRST_DIRECTORY_NODE, Host};
pub use self::kind::Kind;
pub(crate) use self::loss::Loss;
pub(crate) use self::step::{DiskLoss, Part, Step};
pub(crate) use self::witness::WITNESS;
use crate::history::{Fault, Harm, Millis, Record, Recorder};

/// The number of gateways in every fault test.
pub(crate) const GATEWAYS: usize = 2;

/// One fault, with its victims and its lengths chosen.
pub(crate) struct Plan {
    /// In words, for the report.
    pub(crate) what: String,
    /// See [`Fault::is_noticed`].
    is_noticed: bool,
    pub(crate) steps: Vec<Step>,
    /// How long to leave it in force after the last step.
    pub(crate) hold: Millis,
}

impl Plan {
    /// A fault that a scenario inflicts by itself.
    pub(crate) fn without_steps(what: String) -> Self {
        Self { what, is_noticed: false, steps: Vec::new(), hold: 0 }
    }

    /// Chooses a fault's details at random. The first of `anchors` is the victim. A `brief` plan
    /// waits a fifth as long. If the fault drops large packets, its size limit is one of
    /// `large_bytes`.
    pub(crate) fn draw(
        kind: Kind,
        anchors: &[u32],
        brief: bool,
        large_bytes: &[usize],
        rng: &mut StdRng,
    ) -> Self {
        let mut planner =
            Planner { anchors, brief, large_bytes, rng, steps: Vec::new(), detail: None };
        let hold = planner.plan(kind);
        let hold = planner.draw_time(hold);
        let detail = planner.detail.unwrap_or_else(|| Anchor(anchors[0]).to_string());
        let is_noticed = kind.is_noticed();
        Self { what: format!("{kind:?}: {detail}"), is_noticed, steps: planner.steps, hold }
    }
}

/// The faults that are in force now. They are recorded in the history once they are undone.
#[derive(Default)]
pub(crate) struct InForce(pub(crate) Vec<Fault>);

impl InForce {
    /// Notes a step that begins or ends a harm. Call it before each of a plan's steps.
    pub(crate) fn note(&mut self, plan: &Plan, step: Step, now: Millis) {
        match (step, self.0.last_mut()) {
            (Step::Begin(harm), _) => {
                let (what, until) = (plan.what.clone(), Millis::MAX);
                self.0.push(Fault {
                    is_noticed: plan.is_noticed,
                    what,
                    harm,
                    from: now,
                    onset: 0,
                    until,
                    recovered: None,
                    anchors: None,
                });
            }
            (Step::End, Some(last)) => last.until = now,
            _ => {}
        }
    }

    /// Notes that a plan's last step is done, so the faults from index `first` on are certainly in
    /// force.
    pub(crate) fn took_hold(&mut self, first: usize, now: Millis) {
        self.0[first..]
            .iter_mut()
            .for_each(|fault| fault.onset = now.min(fault.until) - fault.from);
    }

    /// Records that all were undone at `until`, and that these `anchors` serve `now`.
    pub(crate) fn record(
        &mut self,
        until: Millis,
        now: Millis,
        anchors: &[u32],
        to: &dyn Recorder,
    ) {
        for fault in self.0.drain(..) {
            let (until, anchors) = (until.min(fault.until), Some(anchors.into()));
            to.record(Record::Fault(Fault { until, recovered: Some(now), anchors, ..fault }));
        }
    }
}

/// The anchors in a random order, with the leader first half of the time.
pub(crate) fn line_up(mut anchors: Vec<u32>, leader: Option<u32>, rng: &mut StdRng) -> Vec<u32> {
    anchors.shuffle(rng);
    let place = if rng.random() { 0 } else { rng.random_range(1..anchors.len()) };
    if let Some(leader) = anchors.iter().position(|&id| Some(id) == leader) {
        anchors.swap(leader, place);
    }
    anchors
}

struct Planner<'a> {
    anchors: &'a [u32],
    brief: bool,
    large_bytes: &'a [usize],
    rng: &'a mut StdRng,
    steps: Vec<Step>,
    detail: Option<String>,
}

impl Planner<'_> {
    /// Returns how long the fault may be held.
    fn plan(&mut self, kind: Kind) -> Range<Millis> {
        match kind {
            _ if kind.is_of_one_anchor() => self.one_anchor(kind),
            _ if kind.is_partial() => return self.partial(kind),
            _ if kind >= Kind::RollingRestart => self.operate(kind),
            Kind::DestroyOwner => return self.destroy_owner(),
            Kind::LoseQuorum => return self.lose_quorum(),
            Kind::StaleMajority => return self.stale_majority(),
            Kind::ForcedRecovery => return self.forced_recovery(),
            Kind::Stalls => return self.stalls(),
            Kind::Blackout => {
                self.begin(Harm::Quorum, "every anchor".into());
                self.blackout();
                return 100..3_000;
            }
            Kind::KillGateway
            | Kind::PauseGateway
            | Kind::TerminateGateway
            | Kind::DelayGateway
            | Kind::CutGateway => self.gateway(kind),
            _ => self.other(kind),
        }
        // A fault is either undone in the middle of the failover, or lasts longer than any gap may.
        if !kind.is_lasting() && self.rng.random_bool(0.3) { 100..1_500 } else { 5_500..7_000 }
    }

    fn one_anchor(&mut self, kind: Kind) {
        let (id, anchors) = (self.anchors[0], self.hosts(self.anchors));
        let (victim, everyone) = (Anchor(id), self.everyone());
        self.steps.push(Step::Begin(Harm::OneAnchor));
        match kind {
            Kind::Kill => self.steps.push(Step::Kill(victim)),
            Kind::Pause => self.steps.push(Step::Pause(victim)),
            Kind::Terminate => {
                self.steps.push(Step::Terminate(victim));
                self.steps.extend((!self.brief).then_some(Step::AwaitExit(victim)));
            }
            Kind::PowerLoss => self.steps.push(Step::PowerLoss(id)),
            Kind::Isolate => self.cut_both_ways(victim, &everyone),
            Kind::CutFromAnchors => self.cut_both_ways(victim, &anchors),
            Kind::DropInbound => self.cut(&everyone, &[victim]),
            Kind::DropOutbound => self.cut(&[victim], &everyone),
            Kind::CutLink => {
                self.cut_both_ways(victim, &anchors[1..2]);
                self.detail = Some(format!("{victim} from {}", anchors[1]));
            }
            Kind::HoldTraffic => self.steps.push(Step::HoldTraffic(victim)),
            Kind::SlowDisk => self.steps.push(Step::SlowDisk(id, self.rng.random_range(10..600))),
            Kind::FullDisk => self.steps.push(Step::FullDisk(id, self.rng.random_range(0..100))),
            Kind::EmptyDisk | Kind::OldDisk | Kind::CorruptDisk => {
                let loss = match kind {
                    Kind::EmptyDisk => DiskLoss::Empty,
                    Kind::OldDisk => self.old_disk(),
                    _ => DiskLoss::Corrupt(self.rng.random()),
                };
                self.steps.extend([Step::PowerLoss(id), Step::LoseDisk(id, loss)]);
                self.steps.extend(self.brief.then_some(Step::Start(victim)));
            }
            _ => unreachable!("{kind:?} is not a fault of one anchor"),
        }
    }

    fn partial(&mut self, kind: Kind) -> Range<Millis> {
        let (anchors, everyone) = (self.hosts(self.anchors), self.everyone());
        let large = Packets::LargerThan(*self.large_bytes.choose(self.rng).expect("some size"));
        // Peers use another port, and may be reached by another route.
        let (victim, nodes) = (&anchors[..1], &everyone[..everyone.len() - 1]);
        let (senders, receivers, packets) = match kind {
            Kind::CutLinkOneWay if self.coin() => (victim, &anchors[1..2], Packets::All),
            Kind::CutLinkOneWay => (&anchors[1..2], victim, Packets::All),
            Kind::DropInboundPort => (nodes, victim, Packets::ToPort),
            Kind::DropOutboundPort => (victim, nodes, Packets::ToPort),
            Kind::DropLargeInbound => (nodes, victim, large),
            _ => (victim, nodes, large),
        };
        self.begin(Harm::Partial, format!("{}, {packets:?}", victim[0]));
        self.cut_some(senders, receivers, packets);
        8_000..12_000
    }

    fn destroy_owner(&mut self) -> Range<Millis> {
        let (id, gateways) = (self.anchors[0], (0..GATEWAYS).map(Gateway));
        self.steps.push(Step::Begin(Harm::OneAnchor));
        self.cut_both_ways(Anchor(id), &self.hosts(self.anchors));
        self.wait(100..250);
        self.steps.extend((0..GATEWAYS).map(Harm::Gateway).map(Step::Begin));
        self.steps.extend(gateways.clone().map(Step::Kill));
        self.steps.extend([Step::PowerLoss(id), Step::Reset, Step::LoseDisk(id, DiskLoss::Empty)]);
        self.steps.extend(gateways.map(Step::Start));
        0..1
    }

    fn lose_quorum(&mut self) -> Range<Millis> {
        let anchors = self.hosts(self.anchors);
        let (first, rest) = (anchors[0], anchors[1..].iter().copied());
        match self.rng.random_range(0..3) {
            0 => {
                self.begin(Harm::Quorum, format!("all but {first} killed"));
                self.steps.extend(rest.map(Step::Kill));
            }
            1 => {
                self.begin(Harm::Quorum, format!("all but {first} paused"));
                self.steps.extend(rest.map(Step::Pause));
            }
            _ => {
                self.begin(Harm::Quorum, "every anchor alone".into());
                self.cut(&anchors, &anchors);
            }
        }
        5_000..8_000
    }

    fn stale_majority(&mut self) -> Range<Millis> {
        let (id, anchors) = (self.anchors[0], self.hosts(self.anchors));
        let [victim, current, behind, ..] = anchors[..] else { unreachable!("there are three") };
        self.begin(Harm::Quorum, format!("{victim} loses its disk, {behind} is behind"));
        let loss = if self.coin() { self.old_disk() } else { DiskLoss::Empty };
        let lose_disk = [Step::PowerLoss(id), Step::LoseDisk(id, loss)];
        self.cut_both_ways(behind, &anchors);
        self.wait(if self.brief { 500..4_000 } else { 2_000..3_000 });
        // This variant may leave a quorum by chance, so the checker could not insist on an outage.
        // It is used only for brief plans, which overlap others and are not checked for that.
        if self.brief && self.rng.random_ratio(3, 4) {
            self.steps.extend(lose_disk.into_iter().chain([Step::Start(victim), Step::Heal]));
            if self.coin() {
                self.blackout();
                self.wait(200..1_000);
            }
            self.cut_both_ways(current, &anchors);
        } else {
            self.steps.extend([Step::Pause(current), lose_disk[0], lose_disk[1], Step::Reset]);
            self.wait(50..100);
            self.steps.extend([Step::Heal, Step::Start(victim)]);
        }
        5_000..8_000
    }

    fn gateway(&mut self, kind: Kind) {
        let number = self.rng.random_range(0..GATEWAYS);
        let (gateway, anchor) = (Gateway(number), Anchor(self.anchors[0]));
        if kind == Kind::CutGateway {
            let ways = [(gateway, anchor), (anchor, gateway)];
            let ways = [&ways[..1], &ways[1..], &ways][self.rng.random_range(0..3)];
            self.begin(Harm::GatewayLink, format!("{ways:?}"));
            return self
                .steps
                .extend(ways.iter().map(|&(from, to)| Step::Cut(from, to, Packets::All)));
        }
        self.begin(Harm::GatewayStall(number), gateway.to_string());
        let kill = [Step::Begin(Harm::Gateway(number)), Step::Kill(gateway)];
        match kind {
            Kind::KillGateway => self.steps.extend(kill),
            Kind::PauseGateway => self.steps.push(Step::Pause(gateway)),
            Kind::DelayGateway => self.delay(gateway),
            _ => {
                self.steps.push(Step::Terminate(gateway));
                if !self.brief {
                    self.wait(2_000..4_000);
                    self.steps.extend(kill);
                }
            }
        }
    }

    fn other(&mut self, kind: Kind) {
        match kind {
            Kind::LosePeers | Kind::PausePeers => self.begin(Harm::Peers, Peers.to_string()),
            _ => self.steps.push(Step::Begin(Harm::Unbounded)),
        }
        match kind {
            Kind::LosePeers => self.steps.push(Step::Kill(Peers)),
            Kind::PausePeers => self.steps.push(Step::Pause(Peers)),
            Kind::Delay => self.delay(Anchor(self.anchors[0])),
            Kind::SlowDisks => {
                let delay = self.rng.random_range(5..300);
                self.steps.extend(self.anchors.iter().map(|&id| Step::SlowDisk(id, delay)));
            }
            Kind::Surge => self.steps.push(Step::Surge(self.rng.random_range(10..30))),
            _ => unreachable!("{kind:?} is planned elsewhere"),
        }
    }

    fn blackout(&mut self) {
        self.steps.extend(self.anchors.iter().copied().map(Step::PowerLoss));
        if self.brief {
            self.steps.extend(self.anchors.iter().map(|&id| Step::Start(Anchor(id))));
        }
    }

    /// Plans a return to an earlier copy of the victim's disk. A full plan makes a copy and lets it
    /// grow old. A brief plan has no time for that, and uses the last copy that was made.
    fn old_disk(&mut self) -> DiskLoss {
        if !self.brief {
            self.steps.push(Step::CopyDisk(self.anchors[0]));
            self.wait(2_000..4_000);
        }
        DiskLoss::Old
    }

    fn delay(&mut self, host: Host) {
        self.steps.push(Step::Delay(host, self.rng.random_range(10..600)));
    }

    fn cut(&mut self, senders: &[Host], receivers: &[Host]) {
        self.cut_some(senders, receivers, Packets::All);
    }

    fn cut_some(&mut self, senders: &[Host], receivers: &[Host], packets: Packets) {
        for &from in senders {
            let others = receivers.iter().filter(|&&to| to != from);
            self.steps.extend(others.map(|&to| Step::Cut(from, to, packets)));
        }
    }

    fn cut_both_ways(&mut self, host: Host, others: &[Host]) {
        self.cut(&[host], others);
        self.cut(others, &[host]);
    }

    fn begin(&mut self, harm: Harm, detail: String) {
        self.steps.push(Step::Begin(harm));
        self.detail = Some(detail);
    }

    fn wait(&mut self, time: Range<Millis>) {
        let time = self.draw_time(time);
        self.steps.push(Step::Wait(time));
    }

    fn draw_time(&mut self, time: Range<Millis>) -> Millis {
        self.rng.random_range(time) / if self.brief { 5 } else { 1 }
    }

    fn coin(&mut self) -> bool {
        self.rng.random()
    }

    fn hosts(&self, anchors: &[u32]) -> Vec<Host> {
        anchors.iter().copied().map(Anchor).collect()
    }

    fn everyone(&self) -> Vec<Host> {
        let gateways = (0..GATEWAYS).map(Gateway);
        self.hosts(self.anchors).into_iter().chain(gateways).chain([Peers]).collect()
    }
}
