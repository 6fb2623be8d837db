//! Where a server keeps its settings, secrets and models, as the package's units expect them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use anchor::ModelFolder;
use anyhow::{Context, Result, ensure};
use protocol::{Address, AnchorId};
use secrets::{Folder, create_folder, write_public};
use toml::{Table, Value, toml};

use super::machine::Machine;

pub(crate) const LINK_PORT: u16 = 7400;
pub(super) const PEER_PORT: u16 = 7401;
pub(crate) const ANCHOR_METRICS_PORT: u16 = 7402;
pub(crate) const GATEWAY_METRICS_PORT: u16 = 7403;
pub(crate) const GATEWAY_PORT: u16 = 8443;
pub(super) const OPERATOR_KEY: &str = "operator-key";
pub(super) const JOIN_TOKEN: &str = "join-token";
pub(super) const SETTINGS: &str = "draftmesh.toml";
/// The file that describes a restore, from its first change until the cluster serves.
pub(super) const UNFINISHED_RESTORE: &str = "unfinished-restore";
pub(super) const CONFIG: &str = "/etc/draftmesh";
const MODELS: &str = "/var/lib/draftmesh-models";
const DATA: &str = "/var/lib/draftmesh";
/// A machine with no model runs only the first.
const SERVICES: [&str; 2] = ["draftmesh-anchor", "draftmesh-gateway"];
/// The settings that describe one server's place in its cluster.
pub(super) const OF_PLACE: [&str; 10] = [
    "id",
    "anchors",
    "join",
    "address",
    "peer-address",
    "site",
    "no-standby",
    "model",
    "witness",
    "directory",
];

#[derive(clap::Args)]
pub(super) struct Installation {
    /// Write every file beneath this folder, and leave their owner as it is
    #[arg(long, value_name = "DIR", hide = true)]
    root: Option<PathBuf>,
    // `init` and `join` then work without systemd. It is off because nothing would start the
    // services on a usual server. Turn it on in a container, or under another supervisor. There is
    // no gain to measure. See journal/operating.md.
    /// Only write the files, because something else starts the services. The container image sets this
    #[arg(long, env = "DRAFTMESH_NO_SYSTEMD")]
    no_systemd: bool,
}

impl Installation {
    pub(super) fn path(&self, absolute: &str) -> PathBuf {
        self.root
            .as_ref()
            .map_or(absolute.into(), |root| root.join(absolute.trim_start_matches('/')))
    }

    pub(super) fn file(&self, name: &str) -> PathBuf {
        self.path(CONFIG).join(name)
    }

    pub(super) fn secrets_path(&self) -> PathBuf {
        self.file("secrets")
    }

    pub(super) fn secrets(&self) -> Folder {
        Folder::at(self.secrets_path())
    }

    pub(super) fn models(&self) -> ModelFolder {
        ModelFolder(self.path(MODELS))
    }

    /// The usual data folder, whatever the settings name. They come from an inviter, which must not
    /// choose where root writes.
    pub(super) fn data(&self) -> PathBuf {
        self.path(DATA)
    }

    /// Makes the folders, and checks that the services can be started. A server that failed only
    /// after its files were written would count as set up, and could not simply try again.
    pub(super) fn prepare(&self) -> Result<()> {
        for folder in [self.path(CONFIG), self.path(MODELS)] {
            let made = create_folder(&folder).and_then(|()| tempfile::tempfile_in(&folder));
            made.with_context(|| {
                format!("cannot write in {}; run this as root", folder.display())
            })?;
        }
        ensure!(
            self.no_systemd || run(Command::new("systemctl").arg("daemon-reload")).is_ok(),
            "systemd is not running here, so nothing was set up. If something else will start the \
             services, give --no-systemd"
        );
        Ok(())
    }

    /// Makes the secrets folder, and lets its group write in it. The gateway runs as a user of its
    /// own in that group, and records revoked keys there. The folder is sticky, since a gateway that
    /// could replace `authority.pem` could have the anchor take it for another anchor.
    pub(super) fn prepare_secrets(&self) -> Result<()> {
        let path = self.secrets_path();
        let shared = Permissions::from_mode(0o1775);
        let made = create_folder(&path).and_then(|()| fs::set_permissions(&path, shared));
        made.with_context(|| format!("cannot make {}", path.display()))
    }

    /// Copies files, each under the name beside it, to where the services can read them.
    pub(super) fn add_models(&self, files: &[(PathBuf, String)]) -> Result<()> {
        let staged = self.models().stage()?;
        for (file, name) in files {
            let copy = staged.path().join(name);
            let copied = fs::copy(file, &copy).and_then(|_| fs::File::open(&copy)?.sync_all());
            copied.with_context(|| format!("cannot copy {} to {MODELS}", file.display()))?;
        }
        Ok(self.models().switch_to(&staged.keep())?)
    }

    /// Whether `init` or `join` has got as far as writing the settings, which it does last.
    pub(super) fn has_settings(&self) -> bool {
        self.file(SETTINGS).metadata().is_ok_and(|file| file.len() > 0)
    }

    pub(super) fn read_settings(&self) -> Result<Table> {
        let text = text_file::read(self.file(SETTINGS));
        Ok(text.context("this server is not set up; `draftmesh init` founds a cluster")?.parse()?)
    }

    pub(super) fn write_settings(&self, settings: &Table) -> Result<()> {
        let header =
            "# A table is a command, and a key is one of its flags: see `draftmesh anchor --help`.";
        Ok(write_public(&self.file(SETTINGS), &format!("{header}\n\n{settings}"))?)
    }

    /// Lets both services read a private file, and still no one else.
    pub(super) fn share_with_services(&self, name: &str) -> Result<()> {
        fs::set_permissions(self.file(name), Permissions::from_mode(0o640))?;
        if self.no_systemd || self.root.is_some() {
            return Ok(());
        }
        run(Command::new("chgrp").arg("draftmesh").arg(self.file(name)))
    }

    /// The commands that give the anchor's user all that root has written for it.
    fn give_to_anchor(&self) -> Result<[Command; 2]> {
        let [mut folder, mut trees] = ["chown"; 2].map(Command::new);
        folder.arg("draftmesh:").arg(self.secrets_path());
        trees.args(["-R", "draftmesh:"]).args([self.path(MODELS), self.data()]);
        trees.args(self.secrets().anchors_paths()?);
        Ok([folder, trees])
    }

    /// Where an operator reads what an anchor is doing, as the subject of a sentence.
    pub(super) fn log(&self) -> &'static str {
        if self.no_systemd { "The anchor's log" } else { "`journalctl -u draftmesh-anchor`" }
    }

    /// Starts the services, now and at every boot, or else says how to.
    pub(super) fn start(&self) -> Result<()> {
        let services = if has_model(&self.read_settings()?) { &SERVICES } else { &SERVICES[..1] };
        if self.no_systemd {
            println!(
                "This command starts no service. Unless a supervisor does, start or restart these here:"
            );
            for command in services.iter().map(|service| service.replace('-', " ")) {
                println!("    {command} --config {}", self.file(SETTINGS).display());
            }
            println!();
            return Ok(());
        }
        if self.root.is_none() {
            self.give_to_anchor()?.iter_mut().try_for_each(run)?;
            // The services must be able to read these files, whatever root's umask was.
            run(Command::new("chmod").arg("a+rX").args([self.path(CONFIG), self.file(SETTINGS)]))?;
        }
        run(Command::new("systemctl").args(["enable", "--quiet"]).args(services))?;
        if self.root.is_none() {
            // None of those programs syncs what it changes.
            run(Command::new("sync").args([
                "--file-system",
                CONFIG,
                MODELS,
                DATA,
                "/etc/systemd",
            ]))?;
        }
        run(Command::new("systemctl").arg("restart").args(services))?;
        println!("This server's services have started.\n");
        Ok(())
    }
}

fn run(command: &mut Command) -> Result<()> {
    let succeeded = command.status().is_ok_and(|status| status.success());
    ensure!(succeeded, "{command:?} failed; this needs the draftmesh package, systemd and root");
    Ok(())
}

pub(super) fn addresses(servers: &[Machine], port: u16) -> Vec<Address> {
    servers.iter().map(|server| format!("{}:{port}", server.name)).collect()
}

/// The settings of the first of `servers`. `hosts` are the names that patrons use.
pub(super) fn first_settings(servers: &[Machine], hosts: &[String], patrons: bool) -> Table {
    let anchors = addresses(servers, LINK_PORT);
    let numbered: Vec<_> =
        anchors.iter().enumerate().map(|(id, at)| format!("{id}={at}")).collect();
    let secrets = format!("{CONFIG}/secrets");
    let everywhere = |port: u16| format!("0.0.0.0:{port}");
    let mut settings = toml! {
        [anchor]
        anchors = numbered
        listen = (everywhere(LINK_PORT))
        peer-listen = (everywhere(PEER_PORT))
        metrics-listen = (everywhere(ANCHOR_METRICS_PORT))
        model = MODELS
        data = DATA
        secrets = (secrets.clone())

        [gateway]
        listen = (everywhere(GATEWAY_PORT))
        metrics-listen = (everywhere(GATEWAY_METRICS_PORT))
        secrets = (secrets.clone())
        patrons = patrons

        [doctor]
        host = (hosts.to_vec())

        [status]
        authority = (format!("{secrets}/authority.pem"))
        operator-key-file = (format!("{CONFIG}/{OPERATOR_KEY}"))
        url = (format!("https://localhost:{GATEWAY_PORT}"))

        [anchors]
        secrets = (secrets.clone())
    };
    if let ([_], Some(Value::Table(anchor))) = (servers, settings.get_mut("anchor")) {
        anchor.insert("no-standby".into(), true.into());
    }
    settings_for(&settings, &servers[0], AnchorId(0), &anchors)
}

/// The settings of the first of `servers`, with all that `saved` says about anything but its own server's
/// place in the cluster.
pub(super) fn inherited_settings(saved: &Table, servers: &[Machine]) -> Table {
    let mut of_place = OF_PLACE.to_vec();
    // A machine with no model has no gateway, so its `status` asks another's.
    of_place.extend((!has_model(saved)).then_some("url"));
    let mut settings = first_settings(servers, &[], false);
    for (command, flags) in saved {
        let table = settings.entry(command).or_insert(Table::new().into());
        if let (Value::Table(table), Value::Table(flags)) = (table, flags.clone()) {
            table.extend(flags.into_iter().filter(|(flag, _)| !of_place.contains(&flag.as_str())));
        }
    }
    settings
}

/// The address of every anchor that `settings` name.
pub(super) fn anchors_in(settings: &Table) -> Vec<Address> {
    let Some(anchor) = settings.get("anchor").and_then(Value::as_table) else { return Vec::new() };
    let joined = anchor.get("join").and_then(Value::as_array).into_iter().flatten();
    let others = joined.chain(anchor.get("address")).filter_map(Value::as_str);
    founders(anchor)
        .filter_map(|it| Some(it.split_once('=')?.1))
        .chain(others)
        .map(Into::into)
        .collect()
}

/// The absolute paths that `settings` give to the two services.
pub(super) fn paths_for_services(settings: &Table) -> Vec<&str> {
    let tables = ["anchor", "gateway"].into_iter().filter_map(|it| settings.get(it)?.as_table());
    let values = tables.flat_map(Table::values);
    let items = values.flat_map(|it| it.as_array().map_or(std::slice::from_ref(it), Vec::as_slice));
    items.filter_map(Value::as_str).filter(|text| text.starts_with('/')).collect()
}

/// Another server's `settings`, changed to be those of `server`. The cluster now has `anchors`.
pub(super) fn settings_for(
    settings: &Table,
    server: &Machine,
    id: AnchorId,
    anchors: &[Address],
) -> Table {
    let (mut settings, address) = (settings.clone(), format!("{}:{LINK_PORT}", server.name));
    let Some(Value::Table(anchor)) = settings.get_mut("anchor") else { return settings };
    anchor.insert("id".into(), id.0.into());
    anchor.remove("peer-address");
    anchor.extend(server.site.as_ref().map(|site| ("site".into(), site.as_str().into())));
    if !founders(anchor).any(|founder| founder == format!("{}={address}", id.0)) {
        anchor.remove("anchors");
        anchor.remove("no-standby");
        anchor.insert("join".into(), anchors.to_vec().into());
        anchor.insert("address".into(), address.into());
    }
    settings
}

/// The same `settings` for a machine whose `role` is "witness" or "directory", and whose `status` asks the
/// gateway of its `inviter`. They keep what only other servers use, so that its backup has that.
pub(super) fn with_no_model(role: &str, mut settings: Table, inviter: &str) -> Table {
    if let Some(Value::Table(status)) = settings.get_mut("status") {
        status.insert("url".into(), format!("https://{inviter}:{GATEWAY_PORT}").into());
    }
    if let Some(Value::Table(anchor)) = settings.get_mut("anchor") {
        anchor.insert(role.into(), true.into());
    }
    settings
}

pub(super) fn has_role(settings: &Table, role: &str) -> bool {
    settings.get("anchor").and_then(|anchor| anchor.get(role)?.as_bool()) == Some(true)
}

pub(super) fn has_model(settings: &Table) -> bool {
    !has_role(settings, "witness") && !has_role(settings, "directory")
}

/// Leaves out the settings that suit only the model for which they were written.
pub(super) fn forget_model_settings(settings: &mut Table) {
    let Some(Value::Table(anchor)) = settings.get_mut("anchor") else { return };
    for name in ["chat-template", "context-tokens", "context-mib"] {
        if anchor.remove(name).is_some() {
            println!(
                "Warning: the new servers do not get `{name}`, which is for this server's model.\n"
            );
        }
    }
}

/// The name of the server whose `settings` these are.
pub(super) fn own_name(settings: &Table) -> Option<String> {
    let anchor = settings.get("anchor")?.as_table()?;
    let number = format!("{}=", anchor.get("id")?);
    let listed = founders(anchor).find_map(|founder| founder.strip_prefix(&number));
    Some(listed.or_else(|| anchor.get("address")?.as_str())?.rsplit_once(':')?.0.into())
}

/// Whether `init` was given --host. If not, patrons use the servers' own names.
pub(super) fn has_patrons_names(settings: &Table) -> bool {
    let hosts = settings.get("doctor").and_then(|doctor| doctor.get("host")?.as_array());
    hosts.is_some_and(|hosts| !hosts.is_empty())
}

/// The numbers of the cluster's first anchors, if these `settings` name them.
pub(super) fn founder_ids(settings: &Table) -> Vec<AnchorId> {
    let founders = settings.get("anchor").and_then(Value::as_table).into_iter().flat_map(founders);
    founders.filter_map(|founder| founder.split_once('=')?.0.parse().ok()).map(AnchorId).collect()
}

fn founders(anchor: &Table) -> impl Iterator<Item = &str> {
    anchor.get("anchors").and_then(Value::as_array).into_iter().flatten().filter_map(Value::as_str)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn setting_a_server_up_again_gives_the_anchors_user_every_secret_but_the_gateways_records() {
        let root = tempfile::tempdir().unwrap();
        let here = Installation { root: Some(root.path().into()), no_systemd: false };
        here.secrets().create(&["localhost".into()]).unwrap();
        let records = ["gateway-history.json", "gateway-revocations.json", "gateway-keys.new"];
        records.iter().for_each(|it| fs::write(here.secrets_path().join(it), "").unwrap());

        let commands = here.give_to_anchor().unwrap();
        let is_given = |path: &Path| {
            commands.iter().any(|chown| {
                let is_recursive = chown.get_args().any(|it| it == "-R");
                chown.get_args().any(|it| path == it || is_recursive && path.starts_with(it))
            })
        };
        assert!(is_given(&here.secrets_path()) && is_given(&here.data().join("server.pem")));
        for file in here.secrets_path().read_dir().unwrap().map(|it| it.unwrap().path()) {
            let is_record = records.iter().any(|name| file.ends_with(name));
            assert_eq!(is_given(&file), !is_record, "{}", file.display());
        }
    }
}
