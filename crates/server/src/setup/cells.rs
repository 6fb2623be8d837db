//! `draftmesh cells init` and `cells invite`: from bare machines to a directory, or to one more cell.
//!
//! Both run on a server of the service, and set up a cluster of other machines. Each step first looks at
//! what those machines have done already, so a command that was interrupted can simply be run again.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use link::Links;
use protocol::cells::operating::CellsRequest;
use protocol::cells::{Layout, Part};
use protocol::{Address, AnchorId, ClusterId};
use toml::Table;

use super::first_server::{Inviting, check_resolves, record_cluster};
use super::installation::{self, LINK_PORT, addresses};
use super::invitation::{self, Invitation, NewCluster};
use super::machine::{self, Machine};
use super::waiting::{self, await_anchor};
use super::{environment, gateway_names};

use crate::confirmation::confirm;
use crate::maintenance::{Session, links};
use crate::models;
use crate::service::{Changes, Directory, list};

/// The flags of `draftmesh cells init`.
#[derive(clap::Args)]
pub(crate) struct NewDirectory {
    #[command(flatten)]
    founders: Founders,
    // It is off for the same reason as that of `draftmesh anchors recover`.
    /// Do not ask before replacing a directory that is lost
    #[arg(long)]
    yes: bool,
}

/// The flags of `draftmesh cells invite`.
#[derive(clap::Args)]
pub(crate) struct NewCell {
    #[command(flatten)]
    founders: Founders,
    /// The model that it serves [default: this server's, with its draft models]
    #[arg(long, value_name = "MODEL")]
    model: Option<PathBuf>,
    /// The format to which --model's safetensors are converted. A GGUF file keeps its own
    #[arg(long, value_name = "FORMAT", value_enum, default_value_t, requires = "model")]
    weights_format: cli::models::WeightsFormat,
    /// A much smaller model than --model, to draft with. Give up to four
    #[arg(long, value_name = "MODEL", requires = "model")]
    draft_model: Vec<PathBuf>,
    // See the flag of the same name of `draftmesh init`.
    /// Run the stand-in model, whose answers are nonsense
    #[arg(long, conflicts_with = "model")]
    stand_in: bool,
}

#[derive(clap::Args)]
struct Founders {
    /// Three or more new machines, by names that all others can resolve
    #[arg(required = true, num_args = 3.., value_name = "NAME[@SITE]")]
    machines: Vec<Machine>,
    #[command(flatten)]
    inviting: Inviting,
}

/// Sets up a directory, and makes this server's cluster its first cell. If that cluster is a cell whose
/// directory is lost, the new one takes over the whole service.
pub(crate) async fn init(
    NewDirectory { founders, yes }: NewDirectory,
    wait: Duration,
) -> Result<()> {
    let (here, nodes) = (&founders.inviting.installation, founders.addresses());
    let own = founders.check()?;
    ensure!(installation::has_model(&own), "run this on a server that has a model");
    let (links, layout) = (links(&here.secrets_path())?, here.secrets().layout());
    let founded = founders.founded(&links, true).await?;
    if let Some(layout) = layout.filter(|it| founded != Some(it.directory.cluster)) {
        founders.check_unlisted(layout.parts().filter(|(part, _)| *part != Part::Directory))?;
        agree_to_replace(&links, &layout, yes).await?;
    }
    let inviter = installation::own_name(&own).unwrap_or_default();
    let settings =
        |own: &Table| installation::with_no_model("directory", founders.settings(own), &inviter);
    founders.set_up(&links, founded, &settings, Some(Vec::new())).await?;
    let directory = Directory::find(&nodes, &here.secrets_path())?;
    list::print(&Changes { directory, wait }.add(here.secrets().anchors()).await?);
    Ok(())
}

/// Two directories would each send one request to a cell of its own choice.
async fn agree_to_replace(links: &Links, layout: &Layout, yes: bool) -> Result<()> {
    for Session { address, found, .. } in Session::open_some(links, &layout.directory_nodes).await {
        ensure!(
            found.cluster != Some(layout.directory.cluster),
            "the service has a directory, and {address} still holds its ledger. If it does not serve, \
             run `draftmesh anchors recover --directory`. `draftmesh invite` there adds a machine to it"
        );
    }
    println!(
        "No machine of the directory answers with its ledger. A new one would take the service over, and \
         read the keys and the claims from the cells. Make sure that the old one stays stopped: {}",
        layout.directory_nodes.join(", ")
    );
    confirm("replace it", yes)
}

/// Sets up a cluster, and adds it to the service.
pub(crate) async fn invite(mut flags: NewCell, wait: Duration) -> Result<()> {
    let own = flags.founders.check()?;
    let secrets = flags.founders.inviting.installation.secrets_path();
    let (links, directory) = (links(&secrets)?, Directory::find(&[], &secrets)?);
    let service = directory.send(&CellsRequest::List).await.context("nothing was set up")?;
    let models = flags.models(&own)?;
    let (founders, here) = (&flags.founders, &flags.founders.inviting.installation);
    let founded = founders.founded(&links, false).await?;
    if founded.is_none() {
        founders.check_unlisted(service.layout.parts())?;
    } else {
        ensure!(
            flags.is_running(&links).await?,
            "those machines are a cluster already, which has other models, so nothing was changed. If it \
             is a cell, `draftmesh model` changes them. Otherwise stop its services, empty /etc/draftmesh \
             and /var/lib/draftmesh, and run this again"
        );
    }
    let advice = gateway_names::add(here, &own, &machine::names(&founders.machines)).await;
    let has_other_model = models.is_some();
    let settings = |own: &Table| {
        let mut settings = founders.settings(own);
        if has_other_model {
            installation::forget_model_settings(&mut settings);
        }
        settings
    };
    founders.set_up(&links, founded, &settings, models).await?;
    list::print(&Changes { directory, wait }.add(founders.addresses()).await?);
    advice.iter().for_each(|advice| println!("{advice}"));
    Ok(())
}

impl NewCell {
    /// Whether the cluster on the machines has the models that were asked for. An interrupted run may have
    /// founded it, but it may also be a cell that was removed.
    async fn is_running(&self, links: &Links) -> Result<bool> {
        let found =
            await_anchor(links, &self.founders.addresses()[0], |it| it.draft_models.is_complete)
                .await?;
        let wanted = if self.model.is_some() || self.stand_in {
            let choice = cli::models::Choice { model: self.model.clone(), ..Default::default() };
            model::model_id(&mut *choice.load(None)?.model)
        } else {
            let own = self.founders.inviting.installation.secrets().anchors();
            Session::find_serving(links, &own).await?.model
        };
        for file in &self.draft_model {
            let digest = blake3::Hasher::new().update_reader(File::open(file)?)?.finalize();
            if found.draft_models.files.iter().all(|offered| digest != offered.digest) {
                return Ok(false);
            }
        }
        Ok(found.model == wanted)
    }

    /// The files of the models that the flags name, with their names. `None` stands for this server's own.
    fn models(&mut self, own: &Table) -> Result<Option<Vec<(PathBuf, String)>>> {
        if self.model.is_none() && !self.stand_in {
            ensure!(installation::has_model(own), "this machine has no model, so give --model");
            return Ok(None);
        }
        cli::models::resolve_as("--model", &mut self.model, self.weights_format, 1)?;
        cli::drafters::resolve("--draft-model", &mut self.draft_model, self.model.as_deref())?;
        models::check_drafters(self.model.as_deref(), &self.draft_model)?;
        models::files(self.model.as_deref(), &self.draft_model).map(Some)
    }
}

impl Founders {
    fn addresses(&self) -> Vec<Address> {
        addresses(&self.machines, LINK_PORT)
    }

    /// Checks the machines' names, and returns the settings that this server passes on.
    fn check(&self) -> Result<Table> {
        let here = &self.inviting.installation;
        let own = environment::settings_to_pass_on(here, &here.read_settings()?)?;
        machine::check_founders(&self.machines)?;
        self.machines.iter().try_for_each(|machine| check_resolves(&machine.name))?;
        if let Some(address) =
            here.secrets().anchors().iter().find(|it| self.addresses().contains(it))
        {
            bail!("{address} is in this server's cluster; name only new machines");
        }
        Ok(own)
    }

    fn check_unlisted<'a>(&self, parts: impl Iterator<Item = (Part, &'a [Address])>) -> Result<()> {
        let addresses = self.addresses();
        for (part, listed) in parts {
            if let Some(address) = listed.iter().find(|it| addresses.contains(it)) {
                bail!(
                    "{address} belongs to {part}; name only new machines, or first give up a cell \
                     that is lost with `draftmesh cells forget`"
                );
            }
        }
        Ok(())
    }

    /// The first machine's settings, which follow this server's `own`.
    fn settings(&self, own: &Table) -> Table {
        installation::inherited_settings(own, &self.machines)
    }

    /// The cluster that an earlier run has founded on these machines. Fails if one is in any other.
    async fn founded(&self, links: &Links, is_directory: bool) -> Result<Option<ClusterId>> {
        let (addresses, mut cluster) = (self.addresses(), None);
        for Session { address, found, .. } in Session::open_some(links, &addresses).await {
            let is_as_asked = (found.part() == Some(Part::Directory)) == is_directory
                && BTreeSet::from_iter(found.anchors.values()) == BTreeSet::from_iter(&addresses);
            ensure!(
                found.cluster.is_none() || is_as_asked,
                "{address} is in another cluster; name only new machines"
            );
            cluster = cluster.or(found.cluster);
        }
        Ok(cluster)
    }

    /// Invites the machines and founds their cluster, unless that is `founded`. Returns once all serve.
    async fn set_up(
        &self,
        links: &Links,
        founded: Option<ClusterId>,
        settings: &(impl Fn(&Table) -> Table + Sync),
        models: Option<Vec<(PathBuf, String)>>,
    ) -> Result<()> {
        let new = NewCluster { anchors: self.addresses(), models };
        let cluster = match founded {
            Some(cluster) => cluster,
            None => self.found(links, settings, &new).await?,
        };
        for address in &new.anchors {
            record_cluster(links, address, cluster).await?;
            await_anchor(links, address, |it| it.serving || it.peer_address.is_some()).await?;
        }
        Ok(())
    }

    async fn found(
        &self,
        links: &Links,
        settings: &(impl Fn(&Table) -> Table + Sync),
        new: &NewCluster,
    ) -> Result<ClusterId> {
        let Inviting { listen, installation: here } = &self.inviting;
        let inviter = installation::own_name(&here.read_settings()?);
        let inviter = inviter.context("the settings do not name this server")?;
        let invitations = (0..).zip(&self.machines).map(|(id, machine)| {
            Invitation::new(machine.name.clone(), move |own| {
                installation::settings_for(&settings(own), machine, AnchorId(id), &new.anchors)
            })
        });
        let invitations = invitations.collect::<Result<_>>()?;
        invitation::hand_out(here, *listen, &inviter, invitations, Some(new)).await?;
        println!(
            "Waiting for them to start. `journalctl -u draftmesh-anchor` there shows how far they are."
        );
        waiting::found(links, &new.anchors, &here.secrets()).await
    }
}
