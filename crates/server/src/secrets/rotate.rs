//! `draftmesh secrets rotate`: new certificates for running nodes, from the same authority.
//!
//! Terminals know only the authority, so they need no change. Only clients get a new one, and only by a revocation.
//! In a service of several cells, every cell and
//! the directory get the same certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use link::Generation;
use protocol::cells::{Layout, Part};
use protocol::maintenance::Request;
use protocol::{Address, AnchorId, CallerId};
use secrets::remote::{read_folders, read_hosts};
use secrets::{Authority, Certificates, Export, Folder, Kind, Revocation, Role};
use tokio::time::{Instant, sleep};

use super::fingerprints::{Recipient, ensure_not_lone, open_unchanged};
use super::keys::patiently;
use super::{recipients, whole_service};
use crate::maintenance::{
    LONGEST_SILENCE, Session, ensure_not_retired, known_anchors, links, retrying,
};
use crate::service;

/// How long to wait for nodes to notice new certificates. They read their folders five times a
/// second.
const TIME_TO_NOTICE: Duration = Duration::from_secs(1);
/// How far the clocks of two machines on which this command is run may differ.
const CLOCK_MARGIN: Duration = Duration::from_secs(24 * 3600);

/// An anchor with an earlier link would refuse certificates that have an authority for clients.
const FIRST_WITH_CLIENTS_AUTHORITY: u8 = 17;

const NEW_AUTHORITY: &str = "\
authority.pem has been replaced. Browsers, applications and Prometheus refuse the gateways until they have the new
file, and trust the revoked certificates until the old one is removed.";

const SAME_AUTHORITY: &str = "\
Browsers and applications still trust the revoked certificates, since a server runs release 0.4. Upgrade every
server, and run this again.";

#[derive(clap::Args, Default)]
pub(crate) struct Flags {
    /// The secrets folder
    pub dir: PathBuf,
    /// More names and addresses at which clients will reach the gateways
    #[arg(long, value_delimiter = ',', value_name = "NAME,..")]
    pub host: Vec<String>,
    // A stolen certificate then stops working. It is off because it cannot be undone, and shuts out
    // any server that has not got a new one. Turn it on after a theft or a leak. In one trial it
    // took 5 s, and no reply paused for over 0.18 s. See journal/operating.md and
    // journal/bugs/bug-35-revocation-from-an-old-folder.md.
    /// Also revoke every earlier certificate. Remove a stolen server's anchor first
    #[arg(long)]
    revoke_old: bool,
    /// The --listen address of every anchor that is to get the new certificates, with what `secrets
    /// fingerprint` prints on its server. Any other is shut out [default: all of them, as the folder
    /// has pinned them, unless there is only one, or one has joined since a removal]
    #[arg(
        long,
        value_delimiter = ',',
        value_name = "HOST:PORT=FINGERPRINT,..",
        requires = "revoke_old"
    )]
    recipients: Vec<Recipient>,
    // A thief's cell then cannot hold up a revocation. It is off because it would also cut off a cell that the
    // operator has merely forgotten to name. It is hidden, and the refusal names it.
    /// Go on although --recipients has no server of some cell, or of the directory
    #[arg(long, hide = true, requires = "recipients")]
    shut_out_cells: bool,
    /// The --listen address of any anchor [default: those that the folder lists, if it lists any]
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
    /// The file that `init` made beside the folder [default: DIR.authority-key]
    #[arg(long, value_name = "FILE")]
    authority_key: Option<PathBuf>,
}

pub(crate) async fn run(mut flags: Flags) -> Result<()> {
    let folder = Folder::at(&flags.dir);
    let key_file = flags.authority_key.clone().unwrap_or_else(|| folder.authority_path());
    let mut authority = Authority::load(&key_file)?;
    let hosts_in_file = authority.hosts().to_vec();
    authority.add_hosts(&flags.host)?;
    ensure_not_retired(&flags.anchors, &flags.dir).await?;
    let layout = service::layout(&flags.dir).await?;
    flags.choose_recipients(layout.as_ref()).await?;
    let recipients = flags.open_recipients(layout.as_ref()).await?;
    let renewed = flags.next_generation(&recipients)?;
    // The key's file and this folder may both be copies from before a name was added.
    let installed =
        installed_hosts(&flags.dir, &recipients).await.context("nothing was changed")?;
    authority.add_hosts(&Vec::from_iter(installed.iter().cloned()))?;
    // The key's file may be on a read-only medium, which matters only if it must record a new name.
    if authority.hosts() != hosts_in_file {
        let saved = authority.save(&key_file);
        if authority.hosts().iter().any(|it| !hosts_in_file.contains(it) && !installed.contains(it))
        {
            saved.context(
                "nothing was changed; to add a name, give an --authority-key that can be written",
            )?;
        }
    }

    for Session { address, found, .. } in &recipients {
        println!("Sending new certificates to {} at {address}.", found.id);
    }
    let are_upgraded = recipients.iter().all(|it| it.link_version >= FIRST_WITH_CLIENTS_AUTHORITY);
    let mut revocation = folder.revocation()?;
    // This folder may have missed the last step of a revocation.
    revocation.has_clients_authority |=
        are_upgraded && renewed.oldest_valid > folder.generation()?.oldest_valid;
    flags.install(&authority, (renewed, &revocation), &recipients).await?;
    if flags.revoke_old {
        revocation.has_clients_authority |= are_upgraded;
        revocation.outdated_tokens = join_tokens(&flags.dir, &recipients).await?;
        // Revoke the old certificates in a second step, so that no node refuses another that has
        // yet to get the new ones.
        sleep(TIME_TO_NOTICE).await;
        let revoking = Generation { number: renewed.number + 1, oldest_valid: renewed.number };
        flags.install(&authority, (revoking, &revocation), &recipients).await?;
        sleep(TIME_TO_NOTICE).await;
        println!("Every earlier certificate is revoked.");
        println!(
            "A terminal that is wiped forgets this. Put a new join token in its image, and revoke the old token."
        );
        println!(
            "{}",
            if revocation.has_clients_authority { NEW_AUTHORITY } else { SAME_AUTHORITY }
        );
        for cluster in recipients::by_cluster(&recipients) {
            recipients::note_revocation(&links(&flags.dir)?, cluster).await;
        }
    }
    println!("The gateways' certificate names: {}", authority.hosts().join(", "));
    if authority.hosts().iter().any(|host| !installed.contains(host)) {
        println!(
            "Browsers need the new authority.pem to use a new name. If you added an IP address, they \
             need it to use any IP address."
        );
    }
    match recipients.len() {
        0 => println!("Copy the three .pem files to every other node's secrets folder."),
        _ => println!(
            "Copy gateway.pem and authority.pem to any machine that runs a gateway and no anchor. \
             If it runs an earlier release than the anchors, upgrade it first."
        ),
    }
    Ok(())
}

/// Every name that a gateway has now, in the folder `secrets` or in those of `recipients`.
async fn installed_hosts(secrets: &Path, recipients: &[Session]) -> Result<BTreeSet<String>> {
    let (folder, links) = (Folder::at(secrets), links(secrets)?);
    let (mut hosts, identity) =
        (folder.hosts().unwrap_or_default(), folder.identity(Role::Anchor)?);
    for Session { address, .. } in recipients {
        let read = async || Ok(read_hosts(&links, &identity, address).await?);
        hosts.extend(patiently(Instant::now() + LONGEST_SILENCE, read).await?);
    }
    Ok(hosts)
}

/// The join tokens in force, by the folder `secrets` and those of `recipients`. No fault of theirs delays a revocation.
async fn join_tokens(secrets: &Path, recipients: &[Session]) -> Result<BTreeSet<CallerId>> {
    let links = links(secrets)?;
    let read = recipients.iter().map(|it| read_folders(&links, std::slice::from_ref(&it.address)));
    let folders = join_all(read).await.into_iter().flatten().flatten();
    let keys = Export::combine(folders.chain(Folder::at(secrets).export())).keys.in_force();
    Ok(keys.iter().filter(|it| it.kind == Kind::JoinToken).map(|it| it.caller()).collect())
}

/// Anchors' numbers repeat from cell to cell, so advice to remove one must say where.
fn whereabouts(part: Part) -> String {
    format!("in {part}, for which `draftmesh anchors` needs {}", service::flag_for(part))
}

impl Flags {
    /// Chooses the recipients of a revocation, if the operator has named none.
    async fn choose_recipients(&mut self, layout: Option<&Layout>) -> Result<()> {
        if !self.revoke_old || !self.recipients.is_empty() {
            return Ok(());
        }
        let known = known_anchors(&self.anchors, &self.dir).context("nothing was revoked")?;
        let folder = Folder::at(&self.dir);
        let mut listed = self.choose_from(&known, folder.survivors().as_ref()).await?;
        let own = Vec::from_iter(listed.iter().map(|(_, address)| address.clone()));
        for (part, addresses) in whole_service::other_parts(layout, &own) {
            listed.extend(self.choose_from(addresses, None).await.context(whereabouts(part))?);
        }
        recipients::ensure_complete(&listed, &folder)?;
        if layout.is_some() {
            let listed = Vec::from_iter(listed.into_iter().map(|(_, address)| address));
            whole_service::ensure_none_forgotten(&links(&self.dir)?, &listed, &folder).await?;
        }
        ensure_not_lone(&self.recipients)
    }

    /// Adds the members of the cluster that has some at `known` to the recipients, and returns them.
    async fn choose_from(
        &mut self,
        known: &[Address],
        survivors: Option<&BTreeMap<AnchorId, Address>>,
    ) -> Result<BTreeSet<(AnchorId, Address)>> {
        let links = links(&self.dir)?;
        let listed =
            retrying(async || recipients::undoubted(&links, known, survivors).await).await?;
        let pinned = listed.iter().map(|(_, at)| Recipient::pinned_in(&self.dir, at.clone()));
        let pinned = pinned.collect::<Result<Vec<_>>>()?;
        // A recipient that was silent until now may be the only one that knows of a removal.
        let sessions = open_unchanged(&self.dir, &pinned).await?;
        recipients::ensure_undoubted(&listed, &sessions, survivors)?;
        self.recipients.extend(pinned);
        Ok(listed)
    }

    /// A folder that knows of no anchor can be given new certificates, but it can revoke nothing.
    async fn open_recipients(&self, layout: Option<&Layout>) -> Result<Vec<Session>> {
        let links = links(&self.dir)?;
        if self.revoke_old {
            let sessions = recipients::open_each(&self.dir, &self.recipients).await?;
            if !self.shut_out_cells {
                whole_service::ensure_all_parts(layout, &sessions)?;
            }
            recipients::by_cluster(&sessions).for_each(recipients::name_the_rest);
            return Ok(sessions);
        }
        let Ok(known) = known_anchors(&self.anchors, &self.dir) else { return Ok(Vec::new()) };
        let mut sessions = Session::open_all(&links, &known).await?;
        // A copy of the folder may be older than the service.
        let layout = layout.cloned().or(sessions.iter().find_map(|it| it.found.layout.clone()));
        let own = Vec::from_iter(sessions.iter().map(|session| session.address.clone()));
        for (part, addresses) in whole_service::other_parts(layout.as_ref(), &own) {
            sessions.extend(Session::open_all(&links, addresses).await.context(whereabouts(part))?);
        }
        Ok(sessions)
    }

    /// A generation that follows this folder's and every recipient's.
    ///
    /// A rotation that was interrupted may have reached only a server that has since been stolen,
    /// and no recipient knows of its generation. So numbers also keep up with the clock.
    fn next_generation(&self, recipients: &[Session]) -> Result<Generation> {
        let mut latest = Folder::at(&self.dir).generation()?;
        for Session { found, .. } in recipients {
            latest.number = latest.number.max(found.generation);
            latest.oldest_valid = latest.oldest_valid.max(found.oldest_valid_generation);
        }
        ensure!(
            latest.number < u32::MAX - 2,
            "no generation is left; start afresh with new secrets"
        );
        let margin = if self.revoke_old { CLOCK_MARGIN } else { Duration::ZERO };
        let clock = (SystemTime::now() + margin).duration_since(link::earliest_date());
        // A clock that is far ahead must not use up the numbers.
        let seconds = clock.unwrap_or_default().as_secs().min((u32::MAX / 2).into()) as u32;
        Ok(Generation { number: seconds.max(latest.number + 1), ..latest })
    }

    async fn install(
        &self,
        authority: &Authority,
        (generation, revocation): (Generation, &Revocation),
        recipients: &[Session],
    ) -> Result<()> {
        let servers = self.recipients.iter().map(|it| (it.address.clone(), it.fingerprint.clone()));
        let certificates = authority.issue_to(generation, servers.collect(), revocation)?;
        // Write this folder first, so that the anchors still accept it once they have revoked the
        // old certificates.
        Folder::at(&self.dir).install(&certificates)?;
        let Certificates { authority, anchor, gateway, recipients: servers } = certificates;
        let servers = servers.into_iter().map(|(at, server)| (at, server.to_string())).collect();
        let request =
            Request::InstallCertificates { authority, anchor, gateway, recipients: servers };
        // Each goes on a new link, since an anchor that revokes certificates ends the old ones.
        if self.revoke_old {
            for recipient in &self.recipients {
                retrying(async || recipient.open(&self.dir).await?.ask(&request).await).await?;
            }
        } else {
            let links = links(&self.dir)?;
            for Session { address, .. } in recipients {
                retrying(async || Session::open(&links, address).await?.ask(&request).await)
                    .await?;
            }
        }
        Ok(())
    }
}
