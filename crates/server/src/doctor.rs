//! `draftmesh doctor`: checks this server, and what it can see of the others. Each fault comes with its fix.
//!
//! It takes the anchor's own flags, so it checks the settings that the anchor would run with.

mod cells;
mod disk;
mod documents;
mod findings;
mod links;
mod requests;
mod revocations;
mod sites;

use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use futures::future::join_all;
use model::Fingerprint;
use protocol::maintenance::Inspection;
use protocol::{Address, AnchorId};

use self::findings::Findings;
pub(crate) use self::requests::is_doctors_key;
use crate::anchor;
use crate::maintenance::{self, Session};

/// The flags of `draftmesh doctor`.
#[derive(clap::Args)]
#[group(id = "doctor")]
pub(crate) struct Flags {
    /// The port at which every server's gateway listens
    #[arg(long, default_value_t = crate::setup::GATEWAY_PORT, value_name = "PORT")]
    gateway_port: u16,
    /// The names at which patrons reach the chat page [default: the servers' own]
    #[arg(long, value_delimiter = ',', value_name = "NAME,..")]
    host: Vec<String>,
    #[command(flatten)]
    anchor: anchor::Flags,
}

pub(crate) async fn run(Flags { gateway_port, host, anchor: mut flags }: Flags) -> Result<()> {
    let mut findings = Findings::default();
    if flags.has_model() {
        find_models(&mut flags, &mut findings);
    }
    let mut sessions = reach_anchors(&flags, &mut findings).await?;
    let is_own = |id: &AnchorId, address: &Address| {
        id.0 == flags.id && flags.address.as_ref().is_none_or(|own| own == address)
    };
    let own =
        sessions.iter().find(|it| is_own(&it.found.id, &it.address)).map(|it| it.found.clone());
    let lists_own = |session: &Session| session.found.anchors.iter().any(|(id, at)| is_own(id, at));
    if sessions.iter().any(|session| session.found.serving && !lists_own(session)) {
        let fix =
            "read `journalctl -u draftmesh-anchor`; `draftmesh invite` on another server adds it";
        findings.fail("anchor", "this server's anchor is not in the cluster", fix);
    }
    if own.is_none() {
        check_ports_are_free(&flags, &mut findings);
    }
    for session in &mut sessions {
        let is_own = is_own(&session.found.id, &session.address);
        links::check(session, is_own, gateway_port, &flags, &mut findings).await;
    }
    disk::check(&flags.data, &mut findings);
    disk::check_secrets(&flags.secrets, &mut findings);
    revocations::check(&flags.secrets, &sessions, &mut findings).await?;
    let running = own.map(|own| (own.model, own.vocabulary));
    let best = sessions.iter().map(|it| it.found.clone()).max_by_key(|found| found.serving);
    sessions.retain(|session| !session.found.is_witness);
    if flags.has_model() {
        check_models(&flags, running, &sessions, &mut findings);
    }
    for file in flags.choice.model.iter().filter(|file| file.exists()).chain(flags.offer.files()) {
        check_service_can_read(file, &flags.secrets, &mut findings);
    }
    if let Some(found) = &best {
        check_members(found, &flags, &findings);
        let subject = found.part().map_or("the cluster".into(), |part| part.to_string());
        sites::check(&subject, found, &findings);
    }
    cells::check(&flags.secrets, best.as_ref(), &mut findings).await?;
    documents::check(&flags.secrets, &findings);
    let servers: Vec<_> = sessions.iter().map(Session::host).collect();
    requests::check(&servers, &host, gateway_port, &flags.secrets, &mut findings).await?;
    ensure!(findings.faults == 0, "checks that failed: {}", findings.faults);
    Ok(())
}

fn find_models(flags: &mut anchor::Flags, findings: &mut Findings) {
    if let Err(error) = flags.resolve_models() {
        findings.fail("model", format!("{error:#}"), "see docs/real-models.md");
    }
    if let Err(error) = flags.find_models() {
        findings.fail(
            "model",
            format!("{error:#}"),
            "run `draftmesh invite` for this server on another",
        );
    }
}

/// Advises on the machines that the cluster has, as one anchor has `found` them.
fn check_members(found: &Inspection, flags: &anchor::Flags, findings: &Findings) {
    const ADD_WITNESS: &str =
        "on any small machine, add a witness with `draftmesh invite --witness NAME`";
    match (found.anchors.len(), found.witnesses.len()) {
        (1, _) => {
            let fix = "add two servers with `draftmesh invite`";
            findings.warn_if(true, "anchor", crate::setup::NO_STANDBY, fix);
        }
        (4.., 1..) => sites::check_witness(found, findings),
        (3.., witnesses) if !flags.trust_disk && !flags.directory => {
            let finding =
                "after a power cut, nothing is served until every voter is back or you act";
            let fix =
                if witnesses == 0 { ADD_WITNESS } else { "add a server with `draftmesh invite`" };
            findings.warn_if(true, "voters", finding, fix);
        }
        _ => {}
    }
}

/// Connects to the anchors that the ledger lists, or, if no anchor has a ledger, to those that this
/// server last knew of.
async fn reach_anchors(flags: &anchor::Flags, findings: &mut Findings) -> Result<Vec<Session>> {
    let links = maintenance::links(&flags.secrets)?;
    let open = async |addresses: &[Address]| {
        join_all(addresses.iter().map(|address| Session::open(&links, address))).await
    };
    let founders = flags.anchors.iter().map(|(_, address)| address);
    let mut addresses = secrets::Folder::at(&flags.secrets).anchors();
    if addresses.is_empty() {
        addresses.extend(founders.chain(&flags.address).chain(&flags.join).cloned());
    }
    let answers = open(&addresses).await;
    if let Some(serving) = answers.iter().flatten().find(|session| session.found.serving) {
        addresses = serving.found.anchors.values().cloned().collect();
    }
    let mut sessions = Vec::new();
    for (address, answer) in addresses.iter().zip(open(&addresses).await) {
        match answer {
            Ok(session) => sessions.push(session),
            Err(error) => findings.fail(
                "ports",
                format!("{error:#}"),
                format!(
                    "on that server, `systemctl start draftmesh-anchor` and `draftmesh doctor`; if it \
                     runs, check that the name resolves, and open {address} to the other servers"
                ),
            ),
        }
    }
    Ok(sessions)
}

fn check_ports_are_free(flags: &anchor::Flags, findings: &mut Findings) {
    for (setting, address) in [
        ("listen", Some(flags.listen)),
        ("peer-listen", flags.peer_listen.filter(|_| flags.has_model())),
        ("metrics-listen", Some(flags.metrics_listen)),
    ] {
        let Some(address) = address else { continue };
        match TcpListener::bind(address) {
            Ok(_) => findings.ok("ports", format!("{address} is free for this anchor")),
            Err(error) => findings.fail(
                "ports",
                format!("this anchor cannot listen at {address}: {error}"),
                format!("stop the program that `ss -ltnp` shows there, or change `{setting}`"),
            ),
        }
    }
}

/// `running` has the fingerprints of the model and the vocabulary that this anchor runs, if it does.
fn check_models(
    flags: &anchor::Flags,
    running: Option<(Fingerprint, Fingerprint)>,
    sessions: &[Session],
    findings: &mut Findings,
) {
    const COPY: &str = "copy it again from another server";
    // Do not load the model if this server's anchor is running: the anchor has already tested it,
    // and there may be no memory for a second copy.
    let loaded = match (running, &flags.choice.model) {
        (Some(_), Some(path)) if !path.is_file() => {
            Err(anyhow::anyhow!("{} is gone", path.display()))
        }
        (Some(running), _) => Ok(running),
        (None, _) => flags.choice.load(None).and_then(|mut loaded| {
            crate::models::check_room_for_chats(&*loaded.model)?;
            Ok((model::model_id(&mut *loaded.model), loaded.model.tokenizer().fingerprint()))
        }),
    };
    let (model, vocabulary) = match loaded {
        Ok(fingerprints) => fingerprints,
        Err(error) => {
            return findings.fail(
                "model",
                format!("{error:#}"),
                format!("{COPY}, or change `model`"),
            );
        }
    };
    let name = model::name(flags.choice.model.as_deref());
    let is_stand_in = flags.choice.model.is_none();
    findings.warn_if(is_stand_in, "model", name, "run `draftmesh model MODEL`, for real answers");
    if let Some(hardware) = flags.choice.hardware() {
        findings.warn_if(
            hardware.instructions.is_portable(),
            "model",
            format!("it runs on {hardware}"),
            "unset `instructions`, or let this virtual machine use its host's AVX2 or AVX-512",
        );
        check_call_format(flags, findings);
    }
    for Session { address, found, .. } in sessions {
        if found.model != model {
            let fix = "give every server the same model file and the same settings for it";
            findings.fail(
                "model",
                format!("{address} computes other tokens than this server"),
                fix,
            );
        }
    }
    check_draft_models(flags, vocabulary, sessions, findings);
}

fn check_draft_models(
    flags: &anchor::Flags,
    vocabulary: Fingerprint,
    sessions: &[Session],
    findings: &mut Findings,
) {
    const CHOOSE: &str =
        "run `draftmesh draft-model MODEL`, with a smaller model of the same family";
    for path in flags.offer.files() {
        match cli::models::drafter(path, None) {
            Err(error) => return findings.fail("model", format!("{error:#}"), CHOOSE),
            Ok((_, drafts)) if drafts != vocabulary => {
                return findings.fail("model", "a draft model has another vocabulary", CHOOSE);
            }
            Ok(_) => {}
        }
    }
    let catalogs = sessions.iter().map(|session| &session.found.draft_models);
    let offers = Vec::from_iter(catalogs.filter(|it| it.is_complete).map(|it| &it.files));
    if offers.windows(2).any(|pair| pair[0] != pair[1]) {
        let fix = format!("give every server the same `share-model`, and {CHOOSE}");
        return findings.fail("model", "the anchors offer different draft models", &fix);
    }
    match flags.offer.files().count() {
        0 if flags.choice.model.is_none() => {}
        0 => findings.warn_if(true, "model", "there is no small draft model", CHOOSE),
        1 => findings.ok("model", "the draft model fits it"),
        count => findings.ok("model", format!("the {count} draft models fit it")),
    }
    if let Some(files) = offers.first().filter(|files| !files.is_empty()) {
        let sizes = files.iter().map(|file| file.bytes.div_ceil(1_000_000).to_string());
        let sizes = Vec::from_iter(sizes).join(", ");
        findings.ok("model", format!("terminals are offered models of {sizes} MB"));
    }
}

/// Checks that the anchor's user, who owns `secrets`, can read `file`. This command runs as root
/// and so would not notice otherwise, and a running anchor would fail only at its next start.
fn check_service_can_read(file: &Path, secrets: &Path, findings: &mut Findings) {
    let Ok(owner) = secrets.metadata() else { return };
    let mut test = Command::new("/bin/sh");
    test.args(["-c", "test -r \"$0\""]).arg(file).uid(owner.uid()).gid(owner.gid());
    let is_forbidden = test.status().is_ok_and(|status| !status.success());
    // The package's unit has ProtectHome and PrivateTmp.
    let is_hidden = secrets.starts_with("/etc/draftmesh")
        && ["/home", "/root", "/tmp", "/var/tmp"].iter().any(|folder| file.starts_with(folder));
    if is_forbidden || is_hidden {
        findings.fail(
            "model",
            format!("the service cannot read {}", file.display()),
            "keep it in /var/lib/draftmesh-models, and `chown -R draftmesh:` that folder",
        );
    }
}

fn check_call_format(flags: &anchor::Flags, findings: &mut Findings) {
    match flags.choice.fallback_warning() {
        Ok(None) => findings.ok("model", "tools are offered and called in its own format"),
        Ok(Some(warning)) => {
            let fix = "if applications use tools, choose a model that was trained for them";
            findings.warn_if(true, "model", warning, fix);
        }
        Err(error) => findings.fail("model", format!("{error:#}"), "change `chat-template`"),
    }
}
