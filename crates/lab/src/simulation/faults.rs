//! What may be done to a cluster, and how it is undone.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use replication::{DiskCopy, MemoryDisk};

use super::cluster::{Cluster, PEERS, USUAL_LATENCY};
use super::terms::{GATEWAYS, Node};

const USUAL_DISK_DELAY: Duration = Duration::from_millis(2);

/// One thing that happens. A bare number is an anchor's.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) enum Fault {
    Kill(Node),
    Stop(Node),
    Pause(Node),
    PowerLoss(u32),
    /// Every anchor loses power, and starts again.
    Blackout,
    /// What it sends to anyone is lost.
    Mute(u32),
    /// What anyone sends to it is lost.
    Deafen(u32),
    Isolate(u32),
    /// It alone is cut off from the other anchors, in place of any earlier cut. Gateways reach it.
    Split(u32),
    /// What the first sends to the second is lost.
    Cut(Node, Node),
    /// What it sends and is sent arrives only when the network heals.
    Hold(u32),
    /// Its messages take up to this long.
    Delay(Node, Duration),
    SlowDisk(u32, Duration),
    SlowDisks(Duration),
    /// Its disk takes this many more changes, which may end in the middle of a commit.
    FullDisk(u32, u64),
    /// It loses power, and starts again with less than it had.
    LoseDisk(u32, Loss),
    /// All peers leave, and as many strangers come.
    ReplacePeers,
    CutOffPeers,
    /// This many more clients ask at once.
    Surge(usize),
    /// The network works again.
    Heal,
    /// Whatever was down or paused runs again.
    Revive,
}

/// What is left of a disk.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) enum Loss {
    Wiped,
    /// What it held a while ago.
    Old,
    /// All but one bit, which this number chooses.
    Corrupt(u64),
}

impl Fault {
    /// How many kinds [`Fault::draw`] knows.
    pub(super) const KINDS: usize = 26;
    /// The kinds below this touch only one anchor, so that the rest must carry on.
    pub(super) const KINDS_FOR_ONE_ANCHOR: usize = 14;

    /// Only `unlucky` may lose its disk, since nothing is promised if two do at once.
    pub(super) fn draw(kind: usize, anchor: u32, unlucky: u32, random: &mut SmallRng) -> Self {
        let (node, gateway) =
            (Node::Anchor(anchor), Node::Gateway(random.random_range(0..GATEWAYS)));
        let delay = Duration::from_millis(random.random_range(10..600));
        match kind {
            0 => Self::Kill(node),
            1 => Self::Stop(node),
            2 => Self::Pause(node),
            3 => Self::PowerLoss(anchor),
            4 => Self::Mute(anchor),
            5 => Self::Deafen(anchor),
            6 => Self::Isolate(anchor),
            7 => Self::Split(anchor),
            8 => Self::Hold(anchor),
            9 => Self::SlowDisk(anchor, delay),
            10 => Self::FullDisk(anchor, random.random_range(0..100)),
            11 => Self::LoseDisk(unlucky, Loss::Wiped),
            12 => Self::LoseDisk(unlucky, Loss::Old),
            13 => Self::LoseDisk(unlucky, Loss::Corrupt(random.random())),
            14 => Self::Blackout,
            15 => Self::SlowDisks(delay / 2),
            16 if anchor == unlucky => Self::Cut(node, gateway),
            16 => Self::Cut(node, Node::Anchor(unlucky)),
            17 => Self::Cut(gateway, node),
            18 => Self::Delay(node, delay),
            19 => Self::Delay(gateway, delay),
            20 => Self::Kill(gateway),
            21 => Self::Stop(gateway),
            22 => Self::Pause(gateway),
            23 => Self::ReplacePeers,
            24 => Self::CutOffPeers,
            _ => Self::Surge(random.random_range(10..30)),
        }
    }

    /// Its name in the evidence.
    pub(super) fn family(self) -> &'static str {
        match self {
            Self::Kill(_) => "faults: kills",
            Self::Stop(_) => "faults: graceful stops",
            Self::Pause(_) => "faults: pauses",
            Self::PowerLoss(_) => "faults: losses of power at one anchor",
            Self::Blackout => "faults: losses of power at all anchors",
            Self::Mute(_) | Self::Deafen(_) | Self::Cut(..) => "faults: partitions one way",
            Self::Isolate(_) | Self::Split(_) => "faults: partitions both ways",
            Self::Hold(_) | Self::Delay(..) => "faults: delays",
            Self::SlowDisk(..) | Self::SlowDisks(_) => "faults: slow disks",
            Self::FullDisk(..) => "faults: full disks",
            Self::LoseDisk(..) => "faults: wiped, old or corrupt disks",
            Self::ReplacePeers | Self::CutOffPeers => "faults: losses of all peers",
            Self::Surge(_) => "faults: surges",
            Self::Heal | Self::Revive => "repairs",
        }
    }
}

impl Cluster {
    /// `old` is what each disk once held. A surge is for whoever has the clients.
    pub(super) fn suffer(&mut self, fault: Fault, old: &[DiskCopy]) {
        let terms = self.terms;
        match fault {
            Fault::Kill(node) => self.kill(node),
            Fault::Stop(node) => self.ask_to_stop(node),
            Fault::Pause(node) => self.set_paused(node, true),
            Fault::PowerLoss(id) => self.cut_power(id),
            Fault::Blackout => (0..terms.anchors).for_each(|id| self.restart_after(id, |_| {})),
            Fault::Mute(id) => self.links(Node::Anchor(id), |own, other| self.cut(own, other)),
            Fault::Deafen(id) => self.links(Node::Anchor(id), |own, other| self.cut(other, own)),
            Fault::Isolate(id) => {
                self.links(Node::Anchor(id), |own, other| self.network.partition(own, other));
            }
            Fault::Split(id) => {
                self.heal();
                let own = Node::Anchor(id);
                for other in terms.anchors().filter(|other| *other != own) {
                    self.network.partition(own.to_string(), other.to_string());
                }
            }
            Fault::Cut(from, to) => self.cut(&from.to_string(), &to.to_string()),
            Fault::Hold(id) => {
                self.links(Node::Anchor(id), |own, other| self.network.hold(own, other));
            }
            Fault::Delay(node, most) => self.links(node, |own, other| {
                self.network.set_link_max_message_latency(own, other, most);
            }),
            Fault::SlowDisk(id, delay) => self.disks.all[id as usize].set_delay(delay),
            Fault::SlowDisks(delay) => self.disks.all.iter().for_each(|disk| disk.set_delay(delay)),
            Fault::FullDisk(id, changes) => self.disks.all[id as usize].fail_after(changes),
            Fault::LoseDisk(id, loss) => {
                self.disks.harmed = Some(id);
                self.restart_after(id, |disk| match loss {
                    Loss::Wiped => disk.wipe(),
                    Loss::Old => disk.roll_back(&old[id as usize]),
                    Loss::Corrupt(choice) => disk.corrupt(choice),
                });
            }
            Fault::ReplacePeers => self.peers_leave.notify_one(),
            Fault::CutOffPeers => {
                terms.anchors().for_each(|node| self.network.partition(PEERS, node.to_string()));
            }
            Fault::Surge(_) => {}
            Fault::Heal => self.heal(),
            Fault::Revive => self.revive(),
        }
    }

    /// Ends every fault.
    pub(super) fn mend(&mut self) {
        self.heal();
        for disk in &self.disks.all {
            disk.repair();
            disk.set_delay(USUAL_DISK_DELAY);
        }
        self.revive();
    }

    pub(super) fn revive(&mut self) {
        for node in self.terms.nodes() {
            self.set_paused(node, false);
            self.start(node);
        }
    }

    fn heal(&self) {
        for node in self.terms.nodes() {
            self.links(node, |own, other| {
                self.network.release(own, other);
                self.network.set_link_max_message_latency(own, other, USUAL_LATENCY);
            });
        }
    }

    fn restart_after(&mut self, anchor: u32, harm: impl FnOnce(&MemoryDisk)) {
        self.cut_power(anchor);
        harm(&self.disks.all[anchor as usize]);
        self.start(Node::Anchor(anchor));
    }

    fn cut(&self, from: &str, to: &str) {
        self.network.partition_oneway(from, to);
    }

    /// Visits a node's links, but for those to clients: turmoil never sends a lost segment again,
    /// so a stock client would wait for ever where a real one would not.
    fn links(&self, node: Node, visit: impl Fn(&str, &str)) {
        let others = self.terms.nodes().filter(|other| *other != node);
        for other in others.map(|other| other.to_string()).chain([PEERS.to_owned()]) {
            visit(&node.to_string(), &other);
        }
    }
}
