//! Replays a log that was recorded when [`VERSION`] was last raised.
//!
//! Replicas of one version must all make the same state of the same log. So this fails if a command,
//! an outcome or the state has changed its encoding or its meaning, or if there is a new kind of
//! command. It does not run the planner, whose policies are free to change.

use protocol::export::{Export, ServerChange};
use protocol::keys::{Grant, KeyAction, KeyChange, KeyLimits, Kind};
use protocol::page::{Page, PageChange};
use protocol::serving::Exit;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::operator::{NEW, OLD, loaded};
use protocol::serving::Sent;

use super::*;
use crate::command::LoadedModel;
use crate::decision::{Decision, Expired, Records};
use crate::request::digest;
use crate::{LinkEnd, TerminalClaim, VERSION};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/tests/recorded_log.bin");
const ADVICE: &str = "releases with and without this change cannot share a ledger; \
                      if it is intended, run scripts/record-ledger";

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
    fn apply(command: Command, state: &mut State) -> Self {
        let encoded = protocol::encode(&command);
        let outcome = protocol::encode(&state.apply(command, &mut Vec::new()));
        Self { command: encoded, outcome, state: digest("draftmesh recorded state", state) }
    }
}

#[test]
fn the_recorded_log_still_means_what_it_did() {
    let recording: Recording = protocol::decode(&std::fs::read(PATH).unwrap()).unwrap();
    assert_eq!((recording.version, recording.kinds), (VERSION, kinds()), "{ADVICE}");
    let mut state = State::default();
    for (index, recorded) in recording.entries.into_iter().enumerate() {
        let command = protocol::decode(&recorded.command).expect(ADVICE);
        assert!(Entry::apply(command, &mut state) == recorded, "entry {index} differs: {ADVICE}");
    }
}

#[test]
#[ignore = "run by scripts/record-ledger"]
fn record() {
    assert!(!std::fs::exists(PATH).unwrap(), "scripts/record-ledger raises the version first");
    let log = history();
    let shown = format!("{log:?}");
    for kind in kinds() {
        let is_used = shown.contains(&format!("{kind}(")) || shown.contains(&format!("{kind} {{"));
        assert!(is_used, "add a use of `{kind}` to `history`, in {}", file!());
    }
    let mut state = State::default();
    let entries = log.into_iter().map(|command| Entry::apply(command, &mut state)).collect();
    let recording = Recording { version: VERSION, kinds: kinds(), entries };
    std::fs::write(PATH, protocol::encode(&recording)).unwrap();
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
        (cluster.settings.retention, cluster.settings.grace) = (SECOND, 2 * SECOND);
    });
    let [hung, copied] = [2, 3].map(protocol::GatewayId);
    cluster.send(1, |it| (it.linked, it.copied) = (vec![hung, copied], vec![copied]));
    cluster.run(SECOND + TICK, &[0, 1, 2]);
    cluster.send(1, |heartbeat| {
        heartbeat.ticks = vec![((hung, 0), 5), ((copied, 1), 6)];
        heartbeat.unlinked = vec![(hung, LinkEnd::TimedOut), (copied, LinkEnd::Closed)];
        heartbeat.exited =
            [hung, copied].map(|gateway| Exit { gateway, was_linked: true, ticks: Some(5) }).into();
    });
    cluster.run(2 * SECOND + TICK, &[0, 1, 2]);

    let short = |opening: &OpenStream| request_with(opening, vec![Token(7); 4]);
    cluster.submit_all((0..12).map(|stream| short(&opening(stream))));
    for odd in [
        opening(1),
        next_turn(1, 1),
        OpenStream { reader: Some(protocol::ReaderId(2)), ..opening(24) },
        OpenStream { reader: Some(protocol::ReaderId(3)), ..opening(24) },
        OpenStream { resuming: true, ..opening(20) },
        OpenStream { at_once: Some(1.try_into().unwrap()), ..opening(21) },
        OpenStream {
            privacy: Privacy::Private,
            background: true,
            label: vec![1].into(),
            ..opening(22)
        },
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
    for (stream, action) in
        [(4, StreamAction::Find), (6, StreamAction::Cancel), (7, StreamAction::Erase)]
    {
        _ = cluster.act(stream, action);
    }
    let reader = protocol::ReaderId(1);
    for (stream, sent) in [(2, Sent::Part), (5, Sent::Everything)] {
        _ = cluster.act(stream, StreamAction::Attach(reader));
        _ = cluster.act(stream, StreamAction::Detach { reader, sent });
    }
    cluster.apply(Command::Resume(StreamId(10), AccountId(0), holders::OPENER, None));
    cluster.send(1, |it| (it.followed, it.cancelled) = (vec![StreamId(8)], vec![StreamId(9)]));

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
    let change = ServerChange { after: cluster.state.change_count(), nonce: u128::MAX, action };
    cluster.apply(Command::ChangeKeysAsServer(change));
    for asker in ["ann", "bob"] {
        let page = Page { revision: 1, system_prompt: asker.into(), ..Page::default() };
        let change = PageChange { id: cluster.change_id(asker), replaces: Some(0), page };
        cluster.apply(Command::ChangePage(change));
    }
    for anchor in [2, 1] {
        cluster.apply(Command::ClaimTerminals(AnchorId(anchor), vec![claim]));
    }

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
    cluster.apply(Command::ForgetSurvivors(cluster.state.roster.survivors().unwrap()));
    cluster.change(0, AnchorChange::Forget);
    cluster.send(0, |heartbeat| heartbeat.intent = Intent::HandOver);
    cluster.send(0, |heartbeat| heartbeat.intent = Intent::Leave);
    cluster.run(2 * SECOND, &[2, 1]);
    cluster.change(0, AnchorChange::Forget);
    let gateway = protocol::GatewayId::default();
    let released = cluster.state.abandoned_by(gateway).next().unwrap();
    cluster.send(1, |heartbeat| {
        heartbeat.held = vec![(StreamId(22), protocol::GatewayId(1))];
        heartbeat.released = vec![(released.0, released.1, gateway)];
    });
    _ = cluster.act(10, StreamAction::Find);
    cluster.send(1, |heartbeat| heartbeat.to_revive = vec![StreamId(9), StreamId(11)]);
    cluster.run(TICK, &[2, 1]);

    let (stream, epoch) = (StreamId(22), cluster.running(22).epoch);
    let Command::Decide(mut round) = cluster.plan(TICK) else { unreachable!() };
    round.decisions.push(Decision::Park { stream, epoch, at: AnchorId(1) });
    round.decisions.push(Decision::Abort { stream, epoch, end: End::Deadly });
    let expired = Expired::OldestOf { account: AccountId(0), bytes: 1, written_by: Duration::MAX };
    round.decisions.push(Decision::Expire { records: Records::EndedStreams, expired });
    cluster.apply(Command::Decide(round));

    cluster.join_with(2, OLD);
    cluster.join_with(1, NEW);
    cluster.apply(Command::CheckModel(Join { model: Some(loaded(OLD)), ..join(3) }));
    cluster.restart_with(1, loaded(NEW), Some(NEW));
    (1..3).for_each(|anchor| drop(cluster.join_with(anchor, OLD)));
    cluster.order(OLD, NEW, false);
    for stream in Vec::from_iter(cluster.state.running().keys().copied()) {
        _ = cluster.act(stream.0, StreamAction::Cancel);
    }
    cluster.is_voter_away = true;
    cluster.run(7 * SECOND, &[2, 1]);
    cluster.is_voter_away = false;
    cluster.run(3 * SECOND, &[2, 1]);
    cluster.join_loaded(1, LoadedModel { is_changeable: false, ..loaded(OLD) });

    // Apply the whole log a second time, to cover entries that arrive late.
    let log = cluster.log.unwrap();
    let late = log.iter().cloned().flat_map(|command| match command {
        Command::Decide(round) if round.decisions.is_empty() => vec![],
        Command::Decide(round) => {
            let current = crate::decision::Decisions { term: cluster.term, ..round.clone() };
            vec![Command::Decide(round), Command::Decide(current)]
        }
        other => vec![other],
    });
    log.iter().cloned().chain(late).collect()
}
