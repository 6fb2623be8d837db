//! Carries out the steps of a fault in the simulation, and undoes them.

use std::time::Duration;

use super::cluster::{Cluster, Stopped, USUAL_LATENCY};
use crate::faults::{DiskLoss, Host, Step};
use crate::history::Behaviour;

const USUAL_DISK_DELAY: Duration = Duration::from_millis(2);

impl Cluster {
    pub(super) fn apply(&mut self, step: Step) -> Result<(), Stopped> {
        let millis = Duration::from_millis;
        match step {
            Step::Begin(_) | Step::AwaitExit(_) | Step::Reset => {}
            Step::Wait(time) => {
                self.run(time)?;
                self.disks.audit();
            }
            Step::Kill(Host::Peers) => self.peers_leave.notify_one(),
            Step::Pause(Host::Peers) => {
                self.links(Host::Peers, |a, b| self.network.partition(a, b))
            }
            Step::Kill(host) => self.kill(host),
            Step::Terminate(host) => self.terminate(host),
            Step::Pause(host) => self.set_paused(host, true),
            Step::PowerLoss(id) => self.cut_power(id),
            Step::Start(host) => self.start(host),
            Step::Cut(from, to) => self.network.partition_oneway(from.to_string(), to.to_string()),
            Step::HoldTraffic(host) => self.links(host, |a, b| self.network.hold(a, b)),
            Step::Delay(host, most) => self.links(host, |a, b| {
                self.network.set_link_max_message_latency(a, b, millis(most));
            }),
            Step::Heal => self.heal(),
            Step::SlowDisk(id, delay) => self.disks.all[id as usize].set_delay(millis(delay)),
            Step::FullDisk(id, changes) => self.disks.all[id as usize].fail_after(changes),
            Step::CopyDisk(id) => {
                self.disks.copies[id as usize] = self.disks.all[id as usize].copy()
            }
            Step::LoseDisk(id, loss) => {
                self.disks.lost = Some(id);
                let disk = &self.disks.all[id as usize];
                match loss {
                    DiskLoss::Empty => disk.wipe(),
                    DiskLoss::Old => disk.roll_back(&self.disks.copies[id as usize]),
                    DiskLoss::Corrupt(choice) => disk.corrupt(choice),
                }
            }
            Step::Surge(clients) => {
                for users in vec![self.users.clone(); clients] {
                    self.spawn(async move { users.ask(Some(Behaviour::Stock)).await });
                }
            }
        }
        Ok(())
    }

    /// Ends every fault.
    pub(super) fn repair(&mut self) {
        self.heal();
        for disk in &self.disks.all {
            disk.repair();
            disk.set_delay(USUAL_DISK_DELAY);
        }
        self.revive();
    }

    /// Whatever was down or paused runs again.
    pub(super) fn revive(&mut self) {
        for host in self.nodes() {
            self.set_paused(host, false);
            self.start(host);
        }
    }

    pub(super) fn heal(&self) {
        for host in self.nodes() {
            self.links(host, |a, b| {
                self.network.release(a, b);
                self.network.set_link_max_message_latency(a, b, USUAL_LATENCY);
            });
        }
    }

    /// Visits a host's links, but for those to clients: turmoil never sends a lost segment again,
    /// so a stock client would wait for ever where a real one would not.
    fn links(&self, host: Host, visit: impl Fn(&str, &str)) {
        for other in self.nodes().chain([Host::Peers]).filter(|other| *other != host) {
            visit(&host.to_string(), &other.to_string());
        }
    }
}
