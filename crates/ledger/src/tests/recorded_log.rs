//! Replays a log that was recorded under each version that this release can run.
//!
//! Replicas of one version must all make the same state of the same log. So this fails if a command,
//! an outcome or the state has changed its encoding or its meaning, or if there is a new kind of
//! command. It does not run the planner, whose policies are free to change.

use protocol::digest;
use protocol::export::{Export, ServerChange};
use protocol::keys::{Grant, KeyAction, KeyChange, KeyLimits, Kind};
use protocol::page::{Page, PageChange};
use replication::Machine;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::operator::{NEW, OLD, loaded};
use super::*;
use crate::command::LoadedModel;
use crate::decision::{Decision, Expired, Records};
use crate::local::{Applier, Replay};
use crate::{OLDEST_VERSION, TerminalClaim, VERSION};

const ADVICE: &str = "releases with and without this change cannot run this version together; \
                      make the change only under a new one, with scripts/record-ledger";

fn path(version: u32) -> String {
    let suffix = if version == VERSION { String::new() } else { format!("_{version}") };
    format!("{}/src/tests/recorded_log{suffix}.bin", env!("CARGO_MANIFEST_DIR"))
}

fn machine_of(version: u32) -> Replay {
    let mut machine = Replay(State::default());
    machine.set_version(version);
    machine
}

#[derive(Serialize, Deserialize)]
struct Recording {
    version: u32,
    kinds: Vec<String>,
    entries: Vec<Entry>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    command: Vec<u8>,
    outcome: Vec<u8>,
    state: [u8; 8],
}

impl Entry {
    fn apply(command: Command, machine: &mut Replay, version: u32) -> Self {
        let (encoded, mut state) = (protocol::encode(&command), Vec::new());
        let outcome = protocol::encode(&machine.apply(command));
        Applier::write_snapshot(&machine.0, version, &mut state).unwrap();
        Self { command: encoded, outcome, state: digest("draftmesh recorded state", &state) }
    }
}

#[test]
fn the_recorded_log_still_means_what_it_did() {
    for version in OLDEST_VERSION..=VERSION {
        let recording: Recording =
            protocol::decode(&std::fs::read(path(version)).unwrap()).unwrap();
        assert_eq!(recording.version, version, "{ADVICE}");
        assert!(version < VERSION || recording.kinds == kinds(), "{ADVICE}");
        let mut machine = machine_of(version);
        for (index, recorded) in recording.entries.into_iter().enumerate() {
            let command = protocol::decode(&recorded.command).expect(ADVICE);
            let replayed = Entry::apply(command, &mut machine, version);
            assert!(replayed == recorded, "entry {index} of version {version} differs: {ADVICE}");
        }
    }
}

#[test]
fn erasures_keys_and_the_page_are_salvaged_from_a_log_but_no_request_or_reply_is() {
    let (salvaged, rest): (Vec<_>, Vec<_>) =
        history().into_iter().partition(Applier::is_worth_salvaging);
    let has =
        |commands: &[Command], kind| commands.iter().any(|it| format!("{it:?}").starts_with(kind));
    for kind in ["Act(", "ChangeKeys", "ChangePage("] {
        assert!(has(&salvaged, kind) && !has(&rest, kind), "{kind}");
    }
    for kind in ["Submit", "Heartbeat(", "DetailedHeartbeat"] {
        assert!(!has(&salvaged, kind) && has(&rest, kind), "{kind}");
    }
}

#[test]
#[ignore = "run by scripts/record-ledger"]
fn record() {
    assert!(!std::fs::exists(path(VERSION)).unwrap(), "run scripts/record-ledger instead");
    let log = history();
    let shown = format!("{log:?}");
    for kind in kinds() {
        let is_used = shown.contains(&format!("{kind}(")) || shown.contains(&format!("{kind} {{"));
        assert!(is_used, "add a use of `{kind}` to `history`, in {}", file!());
    }
    let mut machine = machine_of(VERSION);
    let entries =
        log.into_iter().map(|command| Entry::apply(command, &mut machine, VERSION)).collect();
    let recording = Recording { version: VERSION, kinds: kinds(), entries };
    std::fs::write(path(VERSION), protocol::encode(&recording)).unwrap();
}

/// The names of the commands and decisions, as serde lists them when it meets an unknown one.
fn kinds() -> Vec<String> {
    fn variants<T: DeserializeOwned + std::fmt::Debug>() -> Vec<String> {
        let unknown = serde::de::value::StrDeserializer::<serde::de::value::Error>::new("");
        let complaint = T::deserialize(unknown).unwrap_err().to_string();
        complaint.split('`').skip(3).step_by(2).map(String::from).collect()
    }
    [variants::<Command>(), variants::<Decision>()].concat()
}

/// Every kind of command and decision, both taking effect and being turned down.
fn history() -> Vec<Command> {
    let mut cluster = Cluster::with(|cluster| {
        (cluster.log, cluster.report) = (Some(Vec::new()), MEASURED);
        cluster.settings.retention = SECOND;
    });
    cluster.decide(SECOND);

    let short = |opening: &OpenStream| request_with(opening, vec![Token(7); 4]);
    cluster.submit_all((0..12).map(|stream| short(&opening(stream))));
    for odd in [
        opening(1),
        next_turn(1, 1),
        OpenStream { choices: 2, ..opening(24) },
        OpenStream { seal: Some(SealKey([1; 32])), ..opening(25) },
        OpenStream { resuming: true, ..opening(20) },
        OpenStream { at_once: Some(1.try_into().unwrap()), ..opening(21) },
        OpenStream { privacy: Privacy::Private, label: vec![1].into(), ..opening(22) },
        next_turn(22, 23),
    ] {
        _ = cluster.submit(short(&odd));
    }
    cluster.advance(true);
    for (epoch, positions) in [(0, 0..3), (0, 5..6), (0, 3..4), (1, 3..MAX_TOKENS)] {
        cluster.append(append(0, epoch, positions));
    }
    cluster.append(Append { from: Position(0), ..append(1, 0, 5..6) });
    cluster.append(ending(Finish::Length, append(3, 0, 1..MAX_TOKENS)));
    cluster.finish(4);
    let cached = Append { cached_tokens: 2, ..append(11, 0, 1..2) };
    cluster.append_at(VERSION, 1, ending(Finish::Stop, cached));
    for (stream, action) in [
        (4, StreamAction::Find),
        (6, StreamAction::Cancel),
        (7, StreamAction::Erase),
        (8, StreamAction::Supersede),
    ] {
        _ = cluster.act(stream, action);
    }
    [24, 25].into_iter().for_each(|stream| cluster.finish(stream));
    for key in [1, 2] {
        _ = cluster.submit(short(&OpenStream { seal: Some(SealKey([key; 32])), ..opening(25) }));
    }
    cluster.send(1, |heartbeat| heartbeat.cancelled = vec![StreamId(9)]);

    let grant = Grant::new("branch", Kind::JoinToken, KeyLimits::default(), "secret");
    let claim = TerminalClaim { token: grant.token_id(), wanted: 3, limit: 4 };
    for change in [grant.clone(), grant.revoked()] {
        cluster.apply(Command::Import(Export::of([change])));
    }
    let operator = |name| Grant::new(name, Kind::OperatorKey, KeyLimits::default(), name);
    cluster.apply(Command::Import(Export::of([operator("ann")])));
    for (asker, action) in
        [("ann", KeyAction::Add(operator("bob"))), ("bob", KeyAction::Revoke("ann".into()))]
    {
        let change = KeyChange { id: cluster.change_id(asker), action };
        cluster.apply(Command::ChangeKeys(change));
    }
    let action = KeyAction::Add(operator("cy"));
    let change =
        ServerChange { after: cluster.state.settings().change_count(), nonce: u128::MAX, action };
    cluster.apply(Command::ChangeKeysAsServer(change));
    for asker in ["ann", "bob"] {
        let page = Page { revision: 1, system_prompt: asker.into(), ..Page::default() };
        let change = PageChange { id: cluster.change_id(asker), replaces: Some(0), page };
        cluster.apply(Command::ChangePage(change));
    }
    for anchor in [2, 1] {
        cluster.apply(Command::ClaimTerminals(AnchorId(anchor), vec![claim]));
    }

    for accepts_loss in [false, true] {
        cluster.apply(Command::BeginTimeline { boot_id: 7, accepts_loss });
    }
    let chat = (protocol::ChatId(7), (Privacy::Trusted, AccountId(7)));
    cluster.apply(Command::KeepPrivate([chat].into()));
    cluster.apply(Command::DeclineRevocations([protocol::CallerId(7)].into()));
    for digest in [1, 2] {
        cluster.apply(Command::RecordEmbeddingModel("mini".into(), [digest; 32]));
    }
    let chosen = protocol::AccessChoice { privacy: Some(Privacy::Trusted), weights: None };
    let (own, other) = (protocol::RevisedChoice::default().with(chosen), protocol::ClusterId(7));
    let (cells, choices) = ([(other, chosen.into())].into(), [(other, own)].into());
    cluster.apply(Command::MergeAccess(crate::state::AccessNews { own, cells, choices }));
    for access in [chosen.into(), protocol::PeerAccess::FULL] {
        let departed = crate::state::Departed { cells: [other].into(), ..Default::default() };
        cluster.apply(Command::SetAnchorAccess(AnchorId(0), access, departed));
    }

    cluster.log_some_usage();
    cluster.list_some_terminals();

    cluster.send(1, |heartbeat| heartbeat.is_stalled = true);
    cluster.join(1);
    cluster.run(LEASE, &[0, 1]);
    cluster.send(2, |_| {});
    cluster.apply(Command::Join(Join { after_eviction: true, ..join(2) }));
    cluster.change(1, AnchorChange::Drain);
    cluster.advance(true);
    cluster.run(2 * TICK, &[2, 0, 1]);
    cluster.change(1, AnchorChange::Resume);
    cluster.apply(Command::Invite("mesh3".into(), vec![AnchorId(2)]));
    let listed = (0..3).map(|id| (AnchorId(id), format!("mesh{id}")));
    cluster.apply(Command::NoteRemoval(AnchorId(0), listed.collect()));
    cluster.apply(Command::ForgetSurvivors(cluster.state.anchors().roster().survivors().unwrap()));
    cluster.change(0, AnchorChange::Forget);
    cluster.send(0, |heartbeat| heartbeat.intent = Intent::HandOver);
    cluster.send(0, |heartbeat| heartbeat.intent = Intent::Leave);
    cluster.run(2 * SECOND, &[2, 1]);
    cluster.change(0, AnchorChange::Forget);
    cluster.run(TICK, &[2, 1]);

    let (stream, epoch) = (StreamId(22), cluster.running(22).epoch);
    let Command::Decide(mut round) = cluster.plan(TICK) else { unreachable!() };
    round.decisions.push(Decision::Preempt { stream, epoch });
    round.decisions.push(Decision::Park { stream, epoch, at: AnchorId(1) });
    round.decisions.push(Decision::Abort { stream, epoch });
    round.decisions.push(Decision::TimeOut {
        stream: StreamId(10),
        last_token: cluster.running(10).last_token,
    });
    let expired = Expired::OldestOf { account: AccountId(0), bytes: 1, written_by: Duration::MAX };
    round.decisions.push(Decision::Expire { records: Records::EndedStreams, expired });
    cluster.apply(Command::Decide(round));

    for table in [None, Some([&b"a"[..], b"bc"].into_iter().collect())] {
        cluster.apply(Command::Join(Join { model: Some(loaded(OLD)), table, ..join(2) }));
    }
    cluster.record_some_settings();
    cluster.join_with(1, NEW);
    cluster.apply(Command::CheckModel(Join { model: Some(loaded(OLD)), ..join(3) }));
    cluster.restart_with(1, loaded(NEW), Some(NEW));
    (1..3).for_each(|anchor| drop(cluster.join_with(anchor, OLD)));
    cluster.order(OLD, NEW);
    for stream in
        Vec::from_iter(cluster.state.streams().running().iter().map(|(&stream, _)| stream))
    {
        _ = cluster.act(stream.0, StreamAction::Cancel);
    }
    cluster.is_voter_away = true;
    cluster.run(7 * SECOND, &[2, 1]);
    cluster.is_voter_away = false;
    cluster.run(3 * SECOND, &[2, 1]);
    cluster.join_loaded(1, LoadedModel { is_changeable: false, ..loaded(OLD) });

    for erasure in [crate::Erasure::Of([StreamId(11), StreamId(99)].into()), crate::Erasure::All] {
        cluster.apply(Command::ImportAndErase(Export::of([operator("di")]), erasure));
    }

    for (name, text) in [("a.txt", Some("Open.")), ("b.txt", Some("Closed.")), ("a.txt", None)] {
        cluster.apply(cluster.document_change("di", name, text));
    }

    // Apply the whole log a second time, to cover entries that arrive late.
    let log = cluster.log.replace(Vec::new()).unwrap();
    cluster.act_as_cell_and_directory();
    let late = log.iter().cloned().flat_map(|command| match command {
        Command::Decide(round) if round.decisions.is_empty() => vec![],
        Command::Decide(round) => {
            let current = crate::decision::Decisions { term: cluster.term, ..round.clone() };
            vec![Command::Decide(round), Command::Decide(current)]
        }
        other => vec![other],
    });
    log.iter().cloned().chain(late).chain(cluster.log.unwrap()).collect()
}
