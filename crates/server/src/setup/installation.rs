//! Where a server keeps its settings, secrets and models, as the package's units expect them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use protocol::{Address, AnchorId};
use secrets::Folder;
use toml::{Table, Value, toml};

pub(super) const LINK_PORT: u16 = 7400;
pub(super) const PEER_PORT: u16 = 7401;
pub(crate) const GATEWAY_PORT: u16 = 8443;
pub(super) const OPERATOR_KEY: &str = "operator-key";
pub(super) const JOIN_TOKEN: &str = "join-token";
pub(super) const DRAFT_MODEL: &str = "draft.gguf";
const SETTINGS: &str = "draftmesh.toml";
const CONFIG: &str = "/etc/draftmesh";
const MODELS: &str = "/var/lib/draftmesh-models";
const SERVICES: [&str; 2] = ["draftmesh-anchor", "draftmesh-gateway"];

#[derive(clap::Args)]
pub(super) struct Installation {
    /// Write every file beneath this folder, and leave their owner as it is
    #[arg(long, value_name = "DIR", hide = true)]
    root: Option<PathBuf>,
}

impl Installation {
    fn path(&self, absolute: &str) -> PathBuf {
        self.root.as_ref().map_or(absolute.into(), |root| root.join(&absolute[1..]))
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

    /// Where the model called `name` is kept.
    pub(super) fn model(&self, name: &str) -> PathBuf {
        self.path(MODELS).join(name)
    }

    pub(super) fn make_folders(&self) -> Result<()> {
        [self.path(CONFIG), self.path(MODELS)].iter().try_for_each(|folder| {
            let made = fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder));
            made.map(drop)
                .with_context(|| format!("cannot write in {}; run this as root", folder.display()))
        })
    }

    /// Copies a model to where the services can read it, and returns its name there. Clients know a
    /// model by that name.
    pub(super) fn add_model(&self, file: &Path, name: Option<&str>) -> Result<String> {
        let name = name.or(file.file_name().and_then(|name| name.to_str())).context("--model")?;
        // By way of another name, since `file` may be that very file.
        let copy = self.model(name).with_added_extension("new");
        fs::copy(file, &copy)
            .with_context(|| format!("cannot copy {} to {MODELS}", file.display()))?;
        fs::rename(copy, self.model(name))?;
        Ok(name.into())
    }

    /// The names of the models that `settings` use, of those that are here.
    pub(super) fn models(&self, settings: &Table) -> Vec<String> {
        let path = |key| settings.get("anchor")?.get(key)?.as_str();
        let names = ["model", "draft-model"].into_iter().filter_map(path);
        let names = names.filter_map(|path| path.strip_prefix(MODELS)?.strip_prefix('/'));
        names.filter(|name| self.model(name).exists()).map(Into::into).collect()
    }

    pub(super) fn read_settings(&self) -> Result<Table> {
        let text = cli::read_text(&self.file(SETTINGS));
        Ok(text.context("this server is not set up; `draftmesh init` founds a cluster")?.parse()?)
    }

    pub(super) fn write_settings(&self, settings: &Table) -> Result<()> {
        let header =
            "# A table is a command, and a key is one of its flags: see `draftmesh anchor --help`.";
        Ok(fs::write(self.file(SETTINGS), format!("{header}\n\n{settings}"))?)
    }

    /// Starts the services, now and at every boot.
    pub(super) fn start(&self) -> Result<()> {
        if self.root.is_none() {
            let folders = [self.secrets_path(), self.path(MODELS)];
            run(Command::new("chown").args(["-R", "draftmesh:"]).args(folders))?;
            // Whatever root's umask was.
            run(Command::new("chmod").arg("a+rX").args([self.path(CONFIG), self.file(SETTINGS)]))?;
        }
        run(Command::new("systemctl").args(["enable", "--quiet"]).args(SERVICES))?;
        run(Command::new("systemctl").arg("restart").args(SERVICES))
    }
}

fn run(command: &mut Command) -> Result<()> {
    let succeeded = command.status().is_ok_and(|status| status.success());
    ensure!(succeeded, "{command:?} failed; this needs the draftmesh package, systemd and root");
    Ok(())
}

pub(super) fn addresses(servers: &[String], port: u16) -> Vec<Address> {
    servers.iter().map(|server| format!("{server}:{port}")).collect()
}

/// The settings of the first of `servers`.
pub(super) fn first_settings(servers: &[String], model: Option<&str>, patrons: bool) -> Table {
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
        metrics-listen = (everywhere(7402))
        data = "/var/lib/draftmesh"
        secrets = (secrets.clone())

        [gateway]
        anchors = (anchors.clone())
        listen = (everywhere(GATEWAY_PORT))
        metrics-listen = (everywhere(7403))
        secrets = (secrets.clone())
        patrons = patrons

        [status]
        authority = (format!("{secrets}/authority.pem"))
        operator-key-file = (format!("{CONFIG}/{OPERATOR_KEY}"))
        url = (format!("https://localhost:{GATEWAY_PORT}"))

        [anchors]
        anchors = (anchors.clone())
        secrets = (secrets.clone())
    };
    if let (Some(model), Some(Value::Table(anchor))) = (model, settings.get_mut("anchor")) {
        anchor.insert("model".into(), format!("{MODELS}/{model}").into());
        anchor.insert("draft-model".into(), format!("{MODELS}/{DRAFT_MODEL}").into());
    }
    settings_for(&settings, &servers[0], AnchorId(0))
}

/// Another server's `settings`, changed to be those of `server`.
pub(super) fn settings_for(settings: &Table, server: &str, id: AnchorId) -> Table {
    let (mut settings, address) = (settings.clone(), format!("{server}:{LINK_PORT}"));
    let others = settings.get("gateway").and_then(|gateway| gateway.get("anchors")).cloned();
    let Some(Value::Table(anchor)) = settings.get_mut("anchor") else { return settings };
    anchor.insert("id".into(), id.0.into());
    anchor.remove("peer-address");
    if !founders(anchor).any(|founder| founder == format!("{}={address}", id.0)) {
        anchor.remove("anchors");
        anchor.extend(others.map(|others| ("join".into(), others)));
        anchor.insert("address".into(), address.into());
    }
    settings
}

/// The name of the server whose `settings` these are.
pub(super) fn own_name(settings: &Table) -> Option<String> {
    let anchor = settings.get("anchor")?.as_table()?;
    let number = format!("{}=", anchor.get("id")?);
    let listed = founders(anchor).find_map(|founder| founder.strip_prefix(&number));
    Some(listed.or_else(|| anchor.get("address")?.as_str())?.rsplit_once(':')?.0.into())
}

fn founders(anchor: &Table) -> impl Iterator<Item = &str> {
    anchor.get("anchors").and_then(Value::as_array).into_iter().flatten().filter_map(Value::as_str)
}
