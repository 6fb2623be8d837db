//! Random sequences of an operator's real commands, with lost servers, old folders and interruptions.
//!
//! After each step the cluster is compared with a model, in which every copy of the secrets simply knows
//! what the cluster knew when that copy was made. A seed fixes the steps. For a long run, or to repeat one:
//!
//! ```sh
//! SEQUENCE_SEED=7 SEQUENCE_ROUNDS=20 cargo test -p draftmesh --test end_to_end sequences -- --nocapture
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{env, fs};

use rand::prelude::*;
use tempfile::TempDir;
use tokio::time::sleep;

use super::restored_pilots::serving;
use super::rig::{Server, cluster, copy, until};
use super::setting_up::{SettingUp, listed_keys};
use super::stolen::revoke_for;

/// There are few, so that a name is often given to a second key.
const NAMES: [&str; 3] = ["catalogue", "kiosk", "staff"];

#[derive(Clone, Copy, Debug)]
enum Step {
    AddOrRevokeKey,
    AddHost,
    RevokeCertificates,
    TakeImage,
    BackUp,
    BackUpFromImage,
    ReplaceServer,
    Recover,
    Choose,
    Restore,
}

/// A round is these, in a random order.
const ROUND: [(Step, usize); 10] = [
    (Step::AddOrRevokeKey, 7),
    (Step::AddHost, 1),
    (Step::RevokeCertificates, 1),
    (Step::TakeImage, 2),
    (Step::BackUp, 2),
    (Step::BackUpFromImage, 1),
    (Step::ReplaceServer, 1),
    (Step::Recover, 1),
    (Step::Choose, 1),
    (Step::Restore, 1),
];

/// What the cluster, a folder or a backup knows.
#[derive(Clone, Debug, Default)]
struct Knowledge {
    /// The name of each key, by its secret.
    keys: BTreeMap<String, &'static str>,
    revoked: BTreeSet<String>,
    hosts: BTreeSet<String>,
    /// The indices of the thieves whose certificates are revoked.
    shut_out: BTreeSet<usize>,
}

impl Knowledge {
    fn learn(&mut self, other: &Self) {
        let Self { keys, revoked, hosts, shut_out } = other.clone();
        self.keys.extend(keys);
        self.revoked.extend(revoked);
        self.hosts.extend(hosts);
        self.shut_out.extend(shut_out);
    }

    fn revoke(&mut self, name: &str) {
        self.revoked.extend(self.keys.iter().filter(|it| *it.1 == name).map(|it| it.0.clone()));
    }

    fn names_in_force(&self) -> Vec<&'static str> {
        let in_force = self.keys.iter().filter(|it| !self.revoked.contains(it.0));
        let mut names = Vec::from_iter(in_force.map(|it| *it.1));
        names.sort();
        names
    }

    fn has_certificates_of(&self, other: &Self) -> bool {
        self.hosts.is_superset(&other.hosts) && self.shut_out.is_superset(&other.shut_out)
    }
}

struct World {
    random: StdRng,
    servers: [Server; 3],
    /// An old copy of each server's `/etc`, on a machine that runs nothing.
    images: Vec<(Server, Knowledge)>,
    thieves: Vec<Server>,
    /// Holds the backup, and the authority's key as `init` made it.
    safe: TempDir,
    in_backup: Knowledge,
    in_cluster: Knowledge,
}

impl World {
    async fn new(seed: u64) -> Self {
        let (servers, safe) = (cluster("--stand-in").await, tempfile::tempdir().unwrap());
        fs::rename(servers[0].secrets().authority_path(), safe.path().join("key")).unwrap();
        let (images, thieves, in_backup, in_cluster) = Default::default();
        let random = StdRng::seed_from_u64(seed);
        let mut world = Self { random, servers, images, thieves, safe, in_backup, in_cluster };
        world.take(Step::AddOrRevokeKey).await;
        world.take(Step::BackUp).await;
        world
    }

    async fn take(&mut self, step: Step) {
        let at = self.random.random_range(0..3);
        println!("{step:?} on server {at}");
        match step {
            Step::AddOrRevokeKey => self.add_or_revoke_key(at).await,
            Step::AddHost => {
                let host = format!("chat{}.example", self.random.random::<u32>());
                self.rotate(at, &format!("secrets rotate DIR --host {host}")).await;
                self.in_cluster.hosts.insert(host);
            }
            Step::RevokeCertificates => {
                self.in_cluster.shut_out.insert(self.thieves.len());
                self.thieves.push(self.servers[at].copy_of_secrets());
                self.rotate(at, &revoke_for(&self.servers.each_ref()).await).await;
            }
            Step::TakeImage => self.images[at] = self.image_of(at),
            Step::BackUp => {
                self.servers[at].run(&format!("backup {}", self.backup())).await;
                self.in_backup = self.in_cluster.clone();
            }
            Step::BackUpFromImage => self.back_up_from_image(at).await,
            Step::ReplaceServer => self.replace_server(at).await,
            Step::Recover => self.recover(at).await,
            Step::Choose => self.split_and_choose(at).await,
            Step::Restore => self.restore(at).await,
        }
        self.check().await;
        if self.images.is_empty() {
            self.images = (0..3).map(|at| self.image_of(at)).collect();
        }
    }

    /// Every server serves, and its gateway, its anchor and its folder all agree with the model.
    async fn check(&self) {
        let Knowledge { keys, revoked, hosts, shut_out } = &self.in_cluster;
        for server in &self.servers {
            until(async || serving(server).await == Some(3)).await;
        }
        let listed = format!("These will work\n{}", self.servers[0].run("secrets list DIR").await);
        assert_eq!(listed_keys(&listed.replace('\n', "\n  ")), self.in_cluster.names_in_force());
        for server in &self.servers {
            for key in keys.keys() {
                let works = !revoked.contains(key);
                until(async || {
                    server.secrets().export().unwrap().keys.find(key).is_some() == works
                })
                .await;
                until(async || server.accepts(key).await == works).await;
            }
            assert!(server.secrets().hosts().unwrap().is_superset(hosts), "a name was dropped");
            let oldest_valid = server.secrets().generation().unwrap().oldest_valid;
            for thief in shut_out.iter().map(|&index| &self.thieves[index]) {
                assert!(thief.secrets().generation().unwrap().number < oldest_valid);
                until(async || !thief.is_accepted_by(server).await).await;
            }
        }
        until(async || !self.servers[0].run("anchors list").await.contains("learner")).await;
    }

    fn backup(&self) -> String {
        self.safe.path().join("backup").display().to_string()
    }

    fn image_of(&self, at: usize) -> (Server, Knowledge) {
        let (server, settings) = (&self.servers[at], "/etc/draftmesh/draftmesh.toml");
        let image = server.copy_of_secrets();
        fs::copy(server.path(settings), image.path(settings)).unwrap();
        (image, self.in_cluster.clone())
    }

    async fn add_or_revoke_key(&mut self, at: usize) {
        let (server, name) = (&self.servers[at], *NAMES.choose(&mut self.random).unwrap());
        if self.in_cluster.names_in_force().contains(&name) {
            server.run(&format!("secrets revoke DIR {name}")).await;
            self.in_cluster.revoke(name);
        } else {
            let key = server.run(&format!("secrets add DIR api-key {name}")).await;
            self.in_cluster.keys.insert(key, name);
        }
    }

    /// Kills `command` at a random moment, and runs it again. Each time it gets a new copy of the key.
    async fn rotate(&mut self, at: usize, command: &str) {
        let (server, key) = (&self.servers[at], self.servers[at].path("/key"));
        let command = format!("{command} --authority-key {}", key.display());
        fs::copy(self.safe.path().join("key"), &key).unwrap();
        let mut interrupted = server.command(&command).spawn().unwrap();
        sleep(Duration::from_millis(self.random.random_range(0..200))).await;
        interrupted.kill().await.unwrap();
        fs::copy(self.safe.path().join("key"), &key).unwrap();
        server.run(&command).await;
    }

    /// An image reads the keys from the ledger, unless its certificate has been revoked.
    async fn back_up_from_image(&mut self, at: usize) {
        let (image, old) = &self.images[at];
        let new = match old.shut_out == self.in_cluster.shut_out {
            true => Knowledge { hosts: old.hosts.clone(), ..self.in_cluster.clone() },
            false => old.clone(),
        };
        let has_all = new.has_certificates_of(&self.in_backup)
            && new.keys.len() >= self.in_backup.keys.len()
            && new.revoked.is_superset(&self.in_backup.revoked);
        let before = fs::read(self.backup()).unwrap();
        let output = image.try_run(&format!("backup {} --secrets DIR", self.backup())).await;
        assert_eq!(output.status.success(), has_all, "{output:?}");
        if has_all {
            self.in_backup = new;
        } else {
            assert!(fs::read(self.backup()).unwrap() == before);
        }
    }

    /// The server loses its ledger, and keeps its folder, an old one or none. Returns what it still knows.
    async fn lose(&mut self, at: usize) -> Knowledge {
        let (server, (image, old)) = (&mut self.servers[at], &self.images[at]);
        let left = *["its folder", "an old folder", "nothing"].choose(&mut self.random).unwrap();
        println!("  server {at} is left with {left}");
        server.lose_data().await;
        match left {
            "its folder" => self.in_cluster.clone(),
            "an old folder" => {
                copy(&["etc"], image.root.path(), server.root.path());
                old.clone()
            }
            _ => {
                server.erase().await;
                Knowledge::default()
            }
        }
    }

    fn begin_restore(&self, at: usize, flags: &str) -> SettingUp {
        let names = [0, 1, 2].map(|next| &*self.servers[(at + next) % 3].name).join(" ");
        let restore = format!("restore {} {names} --stand-in --yes {flags}", self.backup());
        SettingUp::begin(&self.servers[at], &restore)
    }

    /// The operator first tries a restore, which is a mistake, and interrupts the first invitation.
    async fn replace_server(&mut self, at: usize) {
        self.lose(at).await;
        let before = self.servers[at].secrets().files().ok();
        self.begin_restore(at, "").refusal().await;
        assert!(self.servers[at].secrets().files().ok() == before);
        let (inviter, invite) = ((at + 1) % 3, format!("invite {}", self.servers[at].name));
        self.add_or_revoke_key(inviter).await;
        let mut unused = SettingUp::begin(&self.servers[inviter], &invite);
        unused.next_join().await.unwrap();
        unused.kill().await;
        let mut inviting = SettingUp::begin(&self.servers[inviter], &invite);
        self.servers[at].join(&inviting.next_join().await.unwrap()).await.unwrap();
        inviting.outcome().await.unwrap();
    }

    /// After a power cut only these servers return, and the operator has them go on.
    async fn go_on_with(&mut self, survivors: &[usize]) {
        futures::future::join_all(self.servers.iter_mut().map(Server::stop)).await;
        survivors.iter().for_each(|&index| self.servers[index].start());
        let server = &self.servers[survivors[0]];
        for &index in survivors {
            until(async || server.is_accepted_by(&self.servers[index]).await).await;
        }
        until(async || {
            serving(server).await == Some(survivors.len() as u64)
                || server.try_run("anchors recover --yes --never-a-cell").await.status.success()
        })
        .await;
    }

    /// The keys change before the third server returns.
    async fn recover(&mut self, at: usize) {
        self.go_on_with(&[at, (at + 1) % 3]).await;
        self.add_or_revoke_key(at).await;
        self.servers[(at + 2) % 3].start();
    }

    /// One server goes on alone and revokes a key. The operator then keeps the other two's ledger.
    async fn split_and_choose(&mut self, alone: usize) {
        let kept = (alone + 1) % 3;
        self.go_on_with(&[alone]).await;
        if let Some(&name) = self.in_cluster.names_in_force().choose(&mut self.random) {
            self.servers[alone].run(&format!("secrets revoke DIR {name}")).await;
            self.in_cluster.revoke(name);
        }
        self.go_on_with(&[kept, (alone + 2) % 3]).await;
        self.servers[alone].start();
        let (server, settings) = (&self.servers[kept], self.servers[kept].read("draftmesh.toml"));
        let id = settings.lines().find_map(|line| line.strip_prefix("id = ")).unwrap();
        // The order reaches only the anchors that answer, and those restart when they meet.
        until(async || {
            server.try_run(&format!("anchors choose {id} --yes --repeat all --wait 10s")).await;
            serving(server).await == Some(3)
        })
        .await;
    }

    /// Every ledger is lost. The new cluster must know all that the backup or any folder does.
    async fn restore(&mut self, at: usize) {
        let left = [self.lose(0).await, self.lose(1).await, self.lose(2).await];
        self.restore_with(at, left).await;
    }

    /// The same, once the servers are `left` with this knowledge.
    async fn restore_with(&mut self, mut at: usize, mut left: [Knowledge; 3]) {
        let mut expected = self.in_backup.clone();
        left.iter().for_each(|folder| expected.learn(folder));
        let name = *NAMES.choose(&mut self.random).unwrap();
        let mut flags = String::new();
        if self.in_backup.keys.values().any(|known| *known == name) {
            flags = format!("--revoke {name}");
            expected.revoke(name);
        }
        let mut joins_until_interrupted = Some(self.random.random_range(0..4));
        let said = 'attempt: loop {
            left[at].learn(&self.in_backup);
            let mut restoring = self.begin_restore(at, &flags);
            for (joined, other) in [(at + 1) % 3, (at + 2) % 3].into_iter().enumerate() {
                let Some(join) = restoring.next_join().await else {
                    panic!("{:?}", restoring.outcome().await)
                };
                if joined == 0 {
                    self.servers[at].restart().await;
                }
                if joins_until_interrupted.take_if(|joins| *joins == joined).is_some() {
                    restoring.kill().await;
                    continue 'attempt;
                }
                let outcome = self.servers[other].join(&join).await;
                assert_eq!(
                    outcome.is_ok(),
                    left[at].has_certificates_of(&left[other]),
                    "{outcome:?}"
                );
                if let Err(refusal) = outcome {
                    assert!(
                        refusal.contains("run `draftmesh restore` on this server"),
                        "{refusal}"
                    );
                    restoring.kill().await;
                    if refusal.contains("First stop the services") {
                        futures::future::join_all(self.servers.iter_mut().map(Server::stop)).await;
                    }
                    at = other;
                    continue 'attempt;
                }
            }
            break restoring.outcome().await.unwrap();
        };
        assert_eq!(listed_keys(&said), expected.names_in_force(), "{said}");
        self.in_cluster = expected;
        // The images may know what has just been lost for good.
        self.images.clear();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_began_with_revoked_certificates_can_be_moved_as_its_advice_says() {
    let mut world = World::new(0).await;
    world.take(Step::RevokeCertificates).await;
    futures::future::join_all(world.servers[..2].iter_mut().map(Server::erase)).await;
    world.servers[2].lose_data().await;
    world
        .restore_with(0, [Knowledge::default(), Knowledge::default(), world.in_cluster.clone()])
        .await;
    world.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_sequence_of_commands_revives_a_secret_or_drops_what_some_copy_had() {
    let number = |name, usual| env::var(name).map_or(usual, |text| text.parse().unwrap());
    let mut world = World::new(number("SEQUENCE_SEED", 1)).await;
    for _ in 0..number("SEQUENCE_ROUNDS", 2) {
        let mut steps =
            Vec::from_iter(ROUND.into_iter().flat_map(|(step, times)| vec![step; times]));
        steps.shuffle(&mut world.random);
        for step in steps {
            world.take(step).await;
        }
    }
}
