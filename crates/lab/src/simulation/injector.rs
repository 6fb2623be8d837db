//! Carries out the steps of a fault in the simulation, and undoes them.

use std::time::Duration;

use protocol::operating::{AdminRequest, AnchorInfo};
use protocol::{Address, AnchorId};

use super::cluster::{Cluster, Done, Stopped, USUAL_LATENCY};
use super::operator::{force_recovery, repeat};
use crate::faults::{DiskLoss, Host, Packets, Step};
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
                self.network.set_link_max_message_latency(a, b, millis(most));
            }),
            Step::Heal => self.heal(),
            Step::SlowDisk(id, delay) => self.disks.all[id as usize].set_delay(millis(delay)),
            Step::FullDisk(id, changes) => self.disks.all[id as usize].fail_after(changes),
            Step::CopyDisk(id) => {
                self.disks.copies[id as usize] = self.disks.all[id as usize].copy()
            }
            Step::LoseDisk(id, loss) => {
                self.disks.lost = self.members.contains(&id).then_some(id).or(self.disks.lost);
                let disk = &self.disks.all[id as usize];
                match loss {
                    DiskLoss::Empty => disk.wipe(),
                    DiskLoss::Old => disk.roll_back(&self.disks.copies[id as usize]),
                    DiskLoss::Corrupt(choice) => disk.corrupt(choice),
                }
            }
            Step::Add(id) => {
                self.members.push(id);
                self.add_host(Host::Anchor(id));
                self.start(Host::Anchor(id));
            }
            Step::Drain(id) => {
                let done = self.request(AdminRequest::Drain(AnchorId(id)));
                self.drained.push((id, done));
            }
            Step::Remove(id) => {
                let is_gone = move |list: &[AnchorInfo]| list.iter().all(|it| it.id.0 != id);
                let request = AdminRequest::Remove(AnchorId(id));
                let done = self.spawn(repeat(request, self.addresses(), is_gone));
                self.leaving.insert(id, done);
            }
            Step::Recover(wait) => {
                self.was_recovered = true;
                self.spawn(force_recovery(self.addresses(), millis(wait)));
            }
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
        for disk in &self.disks.all {
            disk.repair();
            disk.set_delay(USUAL_DISK_DELAY);
        }
        self.revive();
        for (id, drained) in std::mem::take(&mut self.drained) {
            self.revive_until("a drain to begin", |_| drained.get())?;
            let resumed = self.request(AdminRequest::Resume(AnchorId(id)));
            self.revive_until("a drain to end", |_| resumed.get())?;
        }
        self.apply(Step::AwaitServing)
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

    fn request(&mut self, request: AdminRequest) -> Done {
        self.spawn(repeat(request, self.addresses(), |_| true))
    }

    fn addresses(&self) -> Vec<Address> {
        self.anchors().map(Host::address).collect()
    }

    pub(super) fn heal(&self) {
        self.firewall.heal();
        for host in self.hosts() {
            self.links(host, |a, b| {
                self.network.release(a, b);
                self.network.set_link_max_message_latency(a, b, USUAL_LATENCY);
            });
        }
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
