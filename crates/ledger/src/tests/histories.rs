use proptest::prelude::*;
use protocol::export::Export;

use super::*;
use crate::command::Session;

const STREAMS: u128 = 8;

#[derive(Clone, Debug)]
enum Step {
    Apply(Box<Command>),
    /// The leader plans a round, under the usual policy or its rival.
    Plan {
        rival: bool,
    },
    /// The latest round is applied, perhaps late and perhaps again.
    Decide,
}

fn any_heartbeat() -> impl Strategy<Value = Heartbeat> {
    let finish = prop::option::weighted(0.1, Just((Finish::Stop, DraftCounts::default())));
    let append = (0..STREAMS, 0..3u32, 0..4u32, prop::collection::vec(0..2u32, 0..4), finish)
        .prop_map(|(stream, epoch, from, tokens, finish)| Append {
            logprobs: Vec::new(),
            drafted_by: Vec::new(),
            tokens: tokens.into_iter().map(Token).collect(),
            finish,
            ..append(stream, epoch, from..from)
        });
    let intent = prop_oneof![18 => Just(Intent::Stay), 1 => Just(Intent::HandOver), 1 => Just(Intent::Leave)];
    let mirrored = prop::collection::vec(
        ((0..STREAMS).prop_map(StreamId), (0..3u32).prop_map(AnchorId)),
        0..4,
    );
    (0..4u32, 1..4u64, prop::collection::vec(append, 0..13), mirrored, intent).prop_map(
        |(anchor, session, appends, mirrored, intent)| {
            let (anchor, session) = (AnchorId(anchor), Session(session));
            Heartbeat { anchor, session, appends, mirrored, intent, ..Heartbeat::default() }
        },
    )
}

fn any_step() -> impl Strategy<Value = Step> {
    let large = |(stream, max_tokens)| {
        let mut opening = opening(stream);
        opening.chat.max_tokens = Some(max_tokens);
        opening.privacy = if max_tokens % 3 == 0 { Privacy::Private } else { Privacy::Open };
        submit(request(&opening))
    };
    let change =
        prop::sample::select(&[AnchorChange::Drain, AnchorChange::Resume, AnchorChange::Forget]);
    let action = prop::sample::select(&[StreamAction::Cancel, StreamAction::Erase]);
    let grant = |(name, is_revoked): (u8, bool)| {
        let grant = super::changes::operator(&name.to_string());
        Command::Import(Export::of([if is_revoked { grant.revoked() } else { grant }]))
    };
    let command = prop_oneof![
        1 => (0..STREAMS, action).prop_map(|(stream, action)| Command::Act(StreamId(stream), action, AccountId(0), None)),
        1 => (0..4u8, any::<bool>()).prop_map(grant),
        2 => (0..3u32).prop_map(|anchor| Command::Join(join(anchor))),
        1 => (0..3u32, change).prop_map(|(anchor, change)| Command::ChangeAnchor(AnchorId(anchor), change)),
        4 => (0..STREAMS, 1..300_000u32).prop_map(large),
        16 => any_heartbeat().prop_map(Command::Heartbeat),
    ];
    prop_oneof![
        4 => command.prop_map(|command| Step::Apply(Box::new(command))),
        1 => any::<bool>().prop_map(|rival| Step::Plan { rival }),
        1 => Just(Step::Decide),
    ]
}

fn reply(state: &State, stream: StreamId) -> Option<(&[Token], Option<End>)> {
    let stream = state.streams().get(stream)?;
    Some((stream.reply()?, stream.progress()?.1))
}

/// The stream that has just been `erased` must instead be gone.
fn assert_only_grew(before: &State, after: &State, erased: Option<StreamId>) {
    for stream in (0..STREAMS).map(StreamId) {
        match (reply(before, stream), reply(after, stream)) {
            _ if erased == Some(stream) => {
                assert_eq!(after.find(request(&opening(stream.0)).lookup()), Err(Refusal::Erased))
            }
            (Some((old, None)), new) => assert!(new.unwrap().0.starts_with(old)),
            (old @ Some(_), new @ Some(_)) => assert_eq!(old, new),
            (Some(_), None) => {
                assert_eq!(after.find(request(&opening(stream.0)).lookup()), Err(Refusal::Erased))
            }
            (None, _) => {}
        }
    }
}

fn assert_everything_fits(state: &State) {
    let mut total = 0;
    for member in state.anchors().members() {
        let owned =
            || state.streams().running().values().filter(|it| it.placement.owner == member.id);
        assert_eq!(owned().count(), member.streams as usize);
        assert!(member.alive || owned().all(|stream| stream.orphaned));
        assert!(owned().all(|stream| stream.placement.standby != Some(member.id)));
        let reserved = |stream: &Running| stream.request.reservation(0);
        assert!(owned().filter(|it| !it.orphaned).map(reserved).sum::<u64>() <= CACHE_TOKENS);
        total += owned().map(reserved).sum::<u64>();
    }
    assert!(total <= 2 * CACHE_TOKENS);
}

fn assert_is_sound_and_charged(state: &State) {
    let held = Vec::from_iter((0..STREAMS).map(StreamId).filter(|&it| reply(state, it).is_some()));
    for &stream in &held {
        let read = Committed::read(state, stream, None, Position(0), usize::MAX);
        assert!(
            read.is_some() && state.streams().describe(stream, None).is_ok(),
            "a checksum raised a false alarm"
        );
    }
    for stream in (0..STREAMS).map(StreamId) {
        let found = state.find(request(&opening(stream.0)).lookup());
        assert_ne!(found, Err(Refusal::Unavailable), "a checksum raised a false alarm");
    }
    assert_eq!(
        state.streams().tombstones_to_come().total(),
        held.len() as u64 * crate::state::BYTES_PER_TOMBSTONE
    );
}

proptest! {
    #[test]
    fn under_any_commands_replies_only_grow_and_a_restored_replica_agrees(
        steps in prop::collection::vec(any_step(), 0..300),
    ) {
        let mut cluster = Cluster::with(|cluster| cluster.settings.retention = SECOND);
        let mut rival = Planner::new(&Settings { placement: Policy::rival(), ..cluster.settings.clone() });
        let mut round = cluster.plan(TICK);
        for step in steps {
            let command = match step {
                Step::Apply(command) => *command,
                Step::Decide => round.clone(),
                Step::Plan { rival: swap } => {
                    if swap {
                        std::mem::swap(&mut cluster.planner, &mut rival);
                    }
                    round = cluster.plan(2 * TICK);
                    continue;
                }
            };
            let before = cluster.state.clone();
            let erased = match command {
                Command::Act(stream, StreamAction::Erase, ..) => Some(stream),
                _ => None,
            };
            let mut restored: State = protocol::decode(&protocol::encode(&before)).unwrap();
            let outcome = restored.apply(command.clone(), &mut Vec::new());
            assert_eq!(cluster.apply(command), outcome);
            assert_eq!(protocol::encode(&cluster.state), protocol::encode(&restored));
            assert_eq!(cluster.state.streams().totals(), cluster.state.clone().counted_in_blocks(0).streams().totals());
            assert_only_grew(&before, &cluster.state, erased);
            assert_everything_fits(&cluster.state);
            // Encoding the states has verified every request and every entry of their maps.
            [&cluster.state, &restored].into_iter().for_each(assert_is_sound_and_charged);
        }
    }
}
