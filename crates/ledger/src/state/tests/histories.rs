use proptest::prelude::*;

use super::*;
use crate::command::Tenure;

const STREAMS: u128 = 8;

fn any_beat() -> impl Strategy<Value = Beat> {
    let finish = prop::option::weighted(0.1, Just((Finish::Stop, DraftCounts::default())));
    let append = (0..STREAMS, 0..3u32, 0..4u32, prop::collection::vec(0..2u32, 0..4), finish)
        .prop_map(|(stream, epoch, from, tokens, finish)| Append {
            tokens: tokens.into_iter().map(Token).collect(),
            finish,
            ..append(stream, epoch, from..from)
        });
    let tick = prop::option::of((1..3u64).prop_map(|term| Tick {
        term,
        elapsed: LONGEST_TICK,
        retention: Duration::from_secs(1),
        grace: Duration::from_secs(2),
    }));
    let intent = prop_oneof![18 => Just(Intent::Stay), 1 => Just(Intent::HandOver), 1 => Just(Intent::Leave)];
    (0..4u32, 1..4u64, prop::collection::vec(append, 0..4), tick, intent).prop_map(
        |(anchor, tenure, appends, tick, intent)| {
            let (anchor, tenure) = (AnchorId(anchor), Tenure(tenure));
            Beat { anchor, tenure, appends, tick, intent, ..Beat::default() }
        },
    )
}

fn any_command() -> impl Strategy<Value = Command> {
    let large = |(stream, max_tokens)| {
        let mut opening = opening(stream);
        opening.chat.max_tokens = Some(max_tokens);
        open(&opening)
    };
    prop_oneof![
        1 => (0..3u32).prop_map(join),
        2 => (0..STREAMS, 1..300_000u32).prop_map(large),
        8 => any_beat().prop_map(Command::Beat),
    ]
}

fn assert_only_grew(before: &State, after: &State) {
    for stream in (0..STREAMS).map(StreamId) {
        match (before.reply(stream), after.reply(stream)) {
            (Some((old, None)), new) => assert!(new.unwrap().0.starts_with(old)),
            (old @ Some(_), new @ Some(_)) => assert_eq!(old, new),
            (Some(_), None) => assert!(after.tombstones.contains(stream)),
            (None, _) => {}
        }
    }
}

fn assert_everything_fits(state: &State) {
    let mut total = 0;
    for member in state.seats.members() {
        let owned = || state.running.values().filter(|stream| stream.owner == member.id);
        let reserved: u64 = owned().map(|stream| stream.application.reservation()).sum();
        assert_eq!(owned().count(), member.streams as usize);
        assert!(reserved <= CACHE_TOKENS);
        total += reserved;
    }
    assert_eq!(state.room.reserved(), total);
    assert!(total <= 2 * CACHE_TOKENS);
}

proptest! {
    #[test]
    fn under_any_commands_replies_only_grow_and_a_restored_replica_agrees(
        commands in prop::collection::vec(any_command(), 0..200),
    ) {
        let mut cluster = Cluster::new();
        for command in commands {
            let before = cluster.state.clone();
            let mut restored: State = protocol::decode(&protocol::encode(&before)).unwrap();
            let outcome = restored.apply(command.clone(), &mut Vec::new());
            assert_eq!((&cluster.apply(command), &cluster.state), (&outcome, &restored));
            assert_only_grew(&before, &cluster.state);
            assert_everything_fits(&cluster.state);
        }
    }
}
