//! `draftmesh join`: the new server's side of an [invitation](super::invitation).
//!
//! The server may not be bare. Whatever it has that the inviter lacks is kept, or else the command refuses.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use link::{Links, Network, Tcp, ToAnchors};
use protocol::Address;
use protocol::cells::operating::SecretsOrigin;
use secrets::{Contents, Role, is_later, write_private, write_public};
use tokio::fs::File;
use tokio::io::{AsyncBufRead, AsyncReadExt, AsyncWriteExt, BufReader, copy_buf};
use toml::Table;

use super::differences::first_difference;
use super::installation::{CONFIG, Installation, LINK_PORT, OPERATOR_KEY, SETTINGS, own_name};
use super::invitation::{Additions, BUFFER_BYTES, Bundle};
use super::named_files;
use super::restrictions::Restrictions;
use super::{environment, old_cluster};
use crate::maintenance::Session;
use crate::secrets::keys;

/// Where a server's settings are kept if the inviter's differ.
const FORMER_SETTINGS: &str = "draftmesh.toml.former";

/// Becomes the server that `invitation` is for.
pub(super) async fn accept(here: &Installation, inviter: &Address, invitation: &str) -> Result<()> {
    here.prepare()?;
    let damaged = "the invitation is damaged; copy the whole of it, some 700 characters";
    let authority = secrets::authority_in(invitation).context(damaged)?;
    let network = ToAnchors::new(Arc::new(Tcp), authority).context(damaged)?;
    let mut io = network.connect(inviter).await.with_context(|| {
        format!(
            "cannot reach the command that printed this invitation at {inviter}; is it still \
             waiting, and is that port open?"
        )
    })?;
    io.write_all(blake3::hash(invitation.as_bytes()).as_bytes()).await?;
    io.flush().await?;
    let length = io.read_u32().await.ok().context("that invitation is wrong, or has been used, or the command that printed it says why it failed")?;
    let mut message = vec![0; length as usize];
    io.read_exact(&mut message).await?;
    let (bundle, additions): (Bundle, Additions) =
        protocol::decode(&message).context("install the same release on both")?;
    bundle.check_names()?;
    let offered = here
        .secrets()
        .contents_of(&bundle.secrets)
        .context("the inviter's secrets cannot be used")?;
    check_certificates(here, &offered)?;
    let mut settings = bundle.settings.parse()?;
    check_server(here, &settings)?;
    ensure!(
        !bundle.needs_bare_server || here.secrets().membership().is_none(),
        "this server has been in another cluster. If that is removed or forgotten, stop its services, \
         empty /etc/draftmesh and /var/lib/draftmesh, and run this again"
    );
    check_ledger(here, &offered, &settings, bundle.needs_bare_server).await?;
    let Additions { files, restored } = with_named_files(additions, &settings);
    if !offered.awaits_founding() {
        check_keys(here, &offered)?;
    } else if restored.is_some() && !bundle.needs_bare_server {
        // The old cluster may know this server's address, and not the inviter's.
        let name = own_name(&settings).unwrap_or_default();
        let own = old_cluster::listen_address(&name, Ipv4Addr::UNSPECIFIED.into());
        old_cluster::check_no_anchor_calls(
            &offered.identity,
            &own,
            old_cluster::CALLING_TIME,
            true,
        )
        .await?;
    }
    let (present, environment) =
        (here.read_settings().unwrap_or_default(), environment::read(here)?);
    let own = Restrictions::of(&present, &environment);
    let kept = own.impose(&mut settings, &environment, "this server")?;

    let mut io = BufReader::with_capacity(BUFFER_BYTES, io);
    let staged = here.models().stage()?;
    for (name, bytes) in &bundle.models {
        let megabytes = bytes / 1_000_000;
        println!("Fetching {name}, {megabytes} MB.");
        receive(&mut io, &staged.path().join(name), *bytes).await.with_context(|| {
            let folder = here.models().0;
            format!("cannot store {name}, of {megabytes} MB, in {}; nothing was kept, so mend this and run the same command again", folder.display())
        })?;
    }
    here.models().switch_to(&staged.keep())?;
    if let Some(old_settings) = &bundle.old_settings {
        here.models().import_old_settings(old_settings)?;
    }
    here.prepare_secrets()?;
    keys::open(&here.secrets_path())?.fill(&bundle.secrets)?;
    if offered.awaits_founding() {
        here.secrets().forget_cluster();
        // A witness's settings bind no anchor, so a restore takes them from its folder.
        here.secrets().set_founding_access(here.secrets().saved_access()?.choice.and(kept))?;
    }
    if let Some(embedding_models) = &restored {
        here.secrets().set_restored_embedding_models(embedding_models)?;
    }
    if bundle.needs_bare_server {
        here.secrets().set_origin(SecretsOrigin::Unchecked)?;
    }
    named_files::report_differences(here, &files, "the inviter's");
    named_files::write_missing(here, &files, &settings)?;
    if let Some(key) = &bundle.operator_key {
        take_operator_key(here, key)?;
    }
    bundle.server_key.save(&here.data())?;
    replace_settings(here, &settings)?;
    if old_cluster::is_erased(&here.data())? {
        std::fs::remove_file(here.data().join(old_cluster::REMOVED))?;
    }
    here.start()?;
    io.write_u8(0).await?;
    Ok(io.shutdown().await?)
}

/// Writes the inviter's operator key, unless this server has one that works.
fn take_operator_key(here: &Installation, offered: &str) -> Result<()> {
    let (path, keys) = (here.file(OPERATOR_KEY), here.secrets().export()?.keys);
    if let Some(own) = text_file::read(&path).ok().filter(|own| own.trim() != offered.trim()) {
        if keys.find(own.trim()).is_some() {
            println!(
                "This server keeps its own {CONFIG}/{OPERATOR_KEY}, which differs from the inviter's."
            );
            return Ok(());
        }
        // Another machine's folder may yet bring that key to a restore.
        if !keys.knows(own.trim()) {
            write_private(&path.with_added_extension("former"), &own)?;
            println!(
                "This server had another operator key, which is now in {CONFIG}/{OPERATOR_KEY}.former."
            );
        }
    }
    Ok(write_private(&path, offered)?)
}

/// Leaves out the files that `settings` do not name.
fn with_named_files(Additions { mut files, restored }: Additions, settings: &Table) -> Additions {
    files.retain(|name, _| {
        named_files::is_named(settings, name)
            && ![SETTINGS, environment::FILE].contains(&name.as_str())
    });
    Additions { files, restored }
}

/// Refuses to replace the secrets of another cluster, or certificates that are later than the `offered` ones.
fn check_certificates(here: &Installation, offered: &Contents) -> Result<()> {
    let folder = here.secrets();
    let Ok(own) = folder.identity(Role::Anchor) else { return Ok(()) };
    ensure!(
        own.has_authority(offered.identity.authority()),
        "this server is in another cluster; to leave that, delete {} and /var/lib/draftmesh",
        here.secrets_path().display()
    );
    let advice = match offered.awaits_founding() {
        true => {
            "stop that command, and run `draftmesh restore` on this server, with its name first"
        }
        false => "run `invite` on another server",
    };
    let first_step = match offered.awaits_founding() {
        true => {
            "First stop the services that it has started on other servers, since an anchor with a revoked \
             certificate cannot show that it has no ledger"
        }
        false => {
            "If the cluster has been restored from an older backup, first run `draftmesh secrets rotate \
             --revoke-old` there"
        }
    };
    let generation = folder.generation().unwrap_or_default();
    ensure!(
        offered.generation.oldest_valid >= generation.oldest_valid,
        "the inviter has missed a revocation of certificates; {advice}. {first_step}"
    );
    let missing =
        Vec::from_iter(folder.hosts().unwrap_or_default().difference(&offered.hosts).cloned());
    ensure!(
        missing.is_empty() || !is_later(generation, offered.generation),
        "this server has later certificates, which also name {}; {advice}",
        missing.join(", ")
    );
    Ok(())
}

/// A founding imports this server's keys, but a running ledger does not, and would overwrite them. It must
/// not take them unasked, since a revoked operator key may have changed them on a ledger that was given up.
fn check_keys(here: &Installation, offered: &Contents) -> Result<()> {
    let own = keys::open(&here.secrets_path())?.salvaged_export();
    // Within one cluster, a key goes missing only if an operator has agreed to lose it.
    let is_same_cluster = own.ledger.map(|it| it.cluster) == offered.cluster;
    let (mut revived, mut lost) = (Vec::new(), Vec::new());
    for grant in own.keys.iter().filter(|grant| !offered.export.keys.covers(grant)) {
        match offered.export.keys.latest(grant) {
            Some(_) => revived.push(grant.name.as_str()),
            None if grant.is_in_force() && !is_same_cluster => lost.push(grant.name.as_str()),
            None => {}
        }
    }
    let page = &offered.export.page;
    if !(is_same_cluster || page.follows(&own.page) || page.includes(&own.page)) {
        lost.push("the chat page's settings");
    }
    let folder = here.secrets_path();
    ensure!(
        revived.is_empty(),
        "nothing was changed, because these work in the cluster, and this server has them as revoked: {}. \
         Run `draftmesh secrets revoke` for each on the inviter, and then this again. If they are meant \
         to work, move {} away",
        revived.join(", "),
        folder.display()
    );
    ensure!(
        lost.is_empty(),
        "nothing was changed, because this server has what the cluster lacks: {}. Only a `draftmesh \
         restore` that names this server can keep that. To give it up, move {} away, and run this again",
        lost.join(", "),
        folder.display()
    );
    Ok(())
}

/// Refuses if the anchor could not join with the ledger that it has, which may also be the last copy.
async fn check_ledger(
    here: &Installation,
    offered: &Contents,
    settings: &Table,
    is_for_service: bool,
) -> Result<()> {
    let (folder, present) = (here.secrets(), here.read_settings().unwrap_or_default());
    let links = Links::new(Arc::new(Tcp), offered.identity.clone());
    let cluster = folder.export().ok().and_then(|export| Some(export.ledger?.cluster));
    let id = |settings: &Table| settings.get("anchor")?.get("id")?.as_integer();
    let was_removed =
        folder.membership().is_some() && id(&present).is_some_and(|it| Some(it) != id(settings));
    if offered.awaits_founding()
        || was_removed
        || cluster.is_some_and(|it| Some(it) != offered.cluster)
    {
        let runs_with_none = async || {
            let own = Vec::from_iter(own_name(&present).map(|name| format!("{name}:{LINK_PORT}")));
            Session::open_some(&links, &own).await.iter().any(|it| it.found.anchors.is_empty())
        };
        let advice = match offered.awaits_founding() {
            true => {
                "`draftmesh anchors recover` here resumes the old cluster from it, with its stored replies"
            }
            false => "It is from before this server was removed, or the cluster was replaced",
        };
        ensure!(
            old_cluster::is_erased(&here.data())?
                || !old_cluster::holds_ledger(&here.data(), &here.secrets_path())?
                || runs_with_none().await,
            "{} may hold a ledger, so nothing was changed. {advice}. To join, stop the services, move \
             that folder away, and run this again",
            here.data().display()
        );
    }
    // This server may know of members that the inviter's backup does not. Only a new cell or
    // directory is meant to run beside those.
    if offered.awaits_founding() && cluster.is_some() && !is_for_service {
        old_cluster::check_is_lost(&links, &old_cluster::members_in(&folder)).await?;
    }
    Ok(())
}

/// Writes the inviter's `settings`, and keeps a copy of this server's if they say anything else.
fn replace_settings(here: &Installation, settings: &Table) -> Result<()> {
    if let Some(name) = first_difference(&here.read_settings().unwrap_or_default(), settings) {
        write_public(&here.file(FORMER_SETTINGS), &text_file::read(here.file(SETTINGS))?)?;
        println!(
            "This server had other settings, such as `{name}`. They are now in {CONFIG}/{FORMER_SETTINGS}."
        );
    }
    here.write_settings(settings)
}

/// Refuses `settings` that would replace those of another of the cluster's servers, as when the
/// command is pasted into the wrong window. Until the cluster is founded, names can still be corrected.
fn check_server(here: &Installation, settings: &Table) -> Result<()> {
    let present = here.read_settings().ok().and_then(|present| own_name(&present));
    let Some((present, invited)) = present.zip(own_name(settings)) else { return Ok(()) };
    ensure!(
        present == invited || here.secrets().cluster()?.is_none(),
        "that invitation is for {invited}, and this server is {present}; run the command there. To \
         rename this server, stop its services, and empty /etc/draftmesh and /var/lib/draftmesh"
    );
    Ok(())
}

async fn receive(from: impl AsyncBufRead + Unpin, to: &Path, bytes: u64) -> Result<()> {
    let mut file = File::create(to).await?;
    let copied = copy_buf(&mut from.take(bytes), &mut file).await?;
    ensure!(copied == bytes, "the connection broke");
    Ok(file.sync_all().await?)
}
