//! Carries out the steps of a fault in the simulation, and undoes them.

use std::time::Duration;

use protocol::AnchorId;
use protocol::operating::{AdminRequest, AnchorInfo};

use super::cluster::{Cluster, Done, Stopped, USUAL_LATENCY};
use super::operator::{force_recovery, repeat};
use super::parts::anchor_id;
use crate::faults::{DiskLoss, Host, Packets, Part, Step};
use crate::history::Behaviour;

const USUAL_DISK_DELAY: Duration = Duration::from_millis(2);

impl Cluster {
    pub(super) fn apply(&mut self, step: Step) -> Result<(), Stopped> {
        let millis = Duration::from_millis;
        match step {
            Step::Begin(_) | Step::End | Step::Reset => {}
            Step::AwaitExit(host) => {
                self.wait_for(&format!("{host} to stop"), |it| !it.is_running(host))?
            }
            Step::AwaitServing => self.revive_until("every node to serve", |it| it.serves())?,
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
            Step::Wake(host) => self.set_paused(host, false),
            Step::PowerLoss(id) => self.cut_power(id),
            Step::Start(host) => self.start(host),
            Step::Cut(from, to, Packets::All) => {
                self.network.partition_oneway(from.to_string(), to.to_string())
            }
            Step::Cut(from, to, packets) => self.firewall.drop_packets(from, to, packets),
            Step::HoldTraffic(host) => self.links(host, |a, b| self.network.hold(a, b)),
            Step::Delay(host, most) => self.links(host, |a, b| {
                self.set_latency(a, b, millis(most));
            }),
            Step::Heal => self.heal(),
            Step::SlowDisk(id, delay) => self.disks.all[&id].set_delay(millis(delay)),
            Step::FullDisk(id, changes) => self.disks.all[&id].fail_after(changes),
            Step::CopyDisk(id) => {
                self.disks.copies.insert(id, self.disks.all[&id].copy());
            }
            Step::LoseDisk(id, loss) => {
                self.disks.lost = self.members.contains(&id).then_some(id).or(self.disks.lost);
                let disk = &self.disks.all[&id];
                match loss {
                    DiskLoss::Empty => disk.wipe(),
                    DiskLoss::Old => disk.roll_back(&self.disks.copies[&id]),
                    DiskLoss::Corrupt(choice) => disk.corrupt(choice),
                }
            }
            Step::Add(id) => {
                self.members.push(id);
                self.add_host(Host::Anchor(id));
                self.start(Host::Anchor(id));
            }
            Step::Drain(id) => {
                let done = self.request(id, AdminRequest::Drain);
                self.drained.push((id, done));
            }
            Step::Remove(id) => {
                let is_gone =
                    move |list: &[AnchorInfo]| list.iter().all(|it| it.id != anchor_id(id));
                let request = AdminRequest::Remove(anchor_id(id));
                let done = self.spawn(repeat(request, self.addresses(Part::of(id)), is_gone));
                self.leaving.insert(id, done);
            }
            Step::Recover(wait) => {
                self.was_recovered = true;
                // With more missing the ledger could split, unless their disks are gone.
                let most_missing = if self.disks.lost.map(Part::of) == Some(Part::Directory) {
                    usize::MAX
                } else {
                    1
                };
                self.spawn(force_recovery(self.addresses(self.aim), most_missing, millis(wait)));
            }
            Step::ChangeCell(cell, change) => self.change_cell(cell, change),
            Step::ChangeModel => self.change_model(),
            Step::Destroy(id) => {
                self.cut_power(id);
                self.members.retain(|member| *member != id);
            }
            Step::Surge(clients) => {
                for users in vec![self.users.clone(); clients] {
                    self.spawn(async move { users.ask(Some(Behaviour::Stock)).await });
                }
            }
        }
        Ok(())
    }

    /// Ends every fault, and waits until every member serves.
    pub(super) fn repair(&mut self) -> Result<(), Stopped> {
        self.heal();
        for disk in self.disks.all.values() {
            disk.repair();
            disk.set_delay(USUAL_DISK_DELAY);
        }
        self.revive();
        for (id, drained) in std::mem::take(&mut self.drained) {
            self.revive_until("a drain to begin", |_| drained.get())?;
            let resumed = self.request(id, AdminRequest::Resume);
            self.revive_until("a drain to end", |_| resumed.get())?;
        }
        self.apply(Step::AwaitServing)?;
        self.restore_cells()
    }

    /// Restarts any node that exits meanwhile.
    pub(super) fn revive_until(
        &mut self,
        awaited: &str,
        mut holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Stopped> {
        self.wait_for(awaited, |cluster| {
            cluster.revive();
            holds(cluster)
        })
    }

    /// Whatever was down or paused runs again, as under a service manager, unless it was removed.
    pub(super) fn revive(&mut self) {
        for (id, _) in Vec::from_iter(self.leaving.extract_if(.., |_, done| done.get())) {
            self.members.retain(|member| *member != id);
            self.kill(Host::Anchor(id));
        }
        for host in self.nodes() {
            self.set_paused(host, false);
            self.start(host);
        }
    }

    fn serves(&self) -> bool {
        self.leaving.is_empty()
            && self.nodes().all(|host| self.is_staying(host))
            && self.anchors().all(|host| self.is_ready(host))
    }

    fn request(&mut self, id: u32, request: fn(AnchorId) -> AdminRequest) -> Done {
        self.spawn(repeat(request(anchor_id(id)), self.addresses(Part::of(id)), |_| true))
    }

    pub(super) fn heal(&self) {
        self.firewall.heal();
        for host in self.hosts() {
            self.links(host, |a, b| {
                self.network.release(a, b);
                self.set_latency(a, b, USUAL_LATENCY);
            });
        }
    }

    /// This also ends any distance between sites, which could otherwise exceed `most`.
    fn set_latency(&self, one: &str, other: &str, most: Duration) {
        self.network.set_link_latency(one, other, Duration::ZERO);
        self.network.set_link_max_message_latency(one, other, most);
    }

    /// Visits each of a host's links, except those to clients. turmoil never resends a lost
    /// segment, so on a link that was cut a stock client would wait for ever, where a real one
    /// would recover.
    pub(super) fn links(&self, host: Host, visit: impl Fn(&str, &str)) {
        for other in self.hosts().into_iter().chain([Host::Peers]).filter(|other| *other != host) {
            visit(&host.to_string(), &other.to_string());
        }
    }
}
