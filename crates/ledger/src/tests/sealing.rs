//! A reply that is not stored can be read by a repeat of its request, and by nothing else.

use bytes::Bytes;
use protocol::serving::DraftSource;

use super::checksums::detailed;
use super::*;

const STREAM: StreamId = StreamId(1);
const KEY: SealKey = SealKey(*b"only its caller can work it out.");
const OTHER_KEY: SealKey = SealKey([9; 32]);
const LABEL: &[u8] = b"what a patron asked";
/// Enough for several sealed parts, and a short last one.
const TOKENS: u32 = 300;

fn unstored() -> OpenStream {
    OpenStream { seal: Some(KEY), label: LABEL.into(), ..opening(1) }
}

/// A cluster that runs the stream, which has log probabilities and origins.
fn running() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.open(&unstored()).unwrap();
    let drafted_by = vec![Some(DraftSource::Peer); TOKENS as usize];
    cluster.append(Append { drafted_by, ..detailed(0..TOKENS) });
    cluster
}

fn sealed() -> Cluster {
    let mut cluster = running();
    cluster.act(1, StreamAction::Cancel).unwrap();
    cluster
}

/// Each way in which a stream can end and be kept.
const ENDS: [fn(&mut Cluster); 4] = [
    |cluster| cluster.append(ending(Finish::GrammarLimit, append(1, 0, TOKENS..TOKENS))),
    |cluster| _ = cluster.act(1, StreamAction::Cancel),
    |cluster| _ = cluster.send(0, |heartbeat| heartbeat.cancelled = vec![STREAM]),
    |cluster| cluster.run(SHORTEST_TIME_OUT + SECOND, &[0, 1, 2]),
];

/// Bugs 333, 388, 389 and 393. No gateway has to say anything for this to happen.
#[test]
fn once_it_has_ended_in_any_way_a_snapshot_holds_nothing_that_could_reveal_it() {
    let request = request(&unstored());
    let secrets = [
        KEY.0.to_vec(),
        LABEL.to_vec(),
        protocol::encode(&request.body),
        protocol::encode(&request.generation.seed),
        protocol::encode(&request.generation.prompt),
        (20..40).flat_map(|token| protocol::encode(&Token(token))).collect(),
        protocol::encode(&detailed(7..8).logprobs[0]),
    ];
    let revealed = |cluster: &Cluster| {
        let snapshot = protocol::encode(&cluster.state);
        secrets.iter().filter(|&it| snapshot.windows(it.len()).any(|bytes| bytes == it)).count()
    };
    for end in ENDS {
        let mut cluster = running();
        assert_eq!(revealed(&cluster), secrets.len());
        end(&mut cluster);
        assert!(cluster.progress(1).unwrap().1.is_some());
        assert_eq!(revealed(&cluster), 0);
    }
}

/// Bugs 471, 472 and 544. It does not matter who has read the reply before, or how late the repeat is.
#[test]
fn any_number_of_repeats_get_the_whole_reply_until_it_expires() {
    for end in ENDS {
        let mut cluster = running();
        let (opened, before) =
            (cluster.open(&unstored()).unwrap(), cluster.read(1, Some(KEY)).unwrap());
        assert!(before.pieces.iter().all(|it| it.logprobs.is_some() && it.origin.is_some()));
        end(&mut cluster);
        for _ in 0..3 {
            cluster.run(RETENTION / 4, &[0, 1, 2]);
            cluster.state = protocol::decode(&protocol::encode(&cluster.state)).unwrap();
            assert_eq!(cluster.open(&unstored()), Ok(Opened { ended: true, ..opened.clone() }));
            let after = cluster.read(1, Some(KEY)).unwrap();
            assert!(after.pieces == before.pieces && after.end.is_some());
        }
        cluster.run(RETENTION / 4, &[0, 1, 2]);
        assert_eq!(cluster.open(&unstored()), Err(Refusal::Erased));
    }
}

#[test]
fn a_reader_that_is_behind_when_it_is_sealed_gets_the_rest_in_batches_of_any_size() {
    let (whole, cluster) = (running().read(1, Some(KEY)).unwrap().pieces, sealed());
    for (from, room) in
        [0, 1, 127, 128, 299, 300].into_iter().flat_map(|it| [(it, 1), (it, 77), (it, 999)])
    {
        let mut pieces = whole[..from].to_vec();
        loop {
            let next = Position::after(&pieces);
            let batch = Committed::read(&cluster.state, STREAM, Some(KEY), next, room).unwrap();
            assert!(batch.weight() <= room + 1);
            pieces.extend(batch.to_delivery().pieces);
            if batch.to_delivery().end.is_some() {
                break;
            }
        }
        assert!(pieces == whole, "from {from}, {room} at a time");
    }
}

#[test]
fn without_its_key_it_is_a_different_request_and_shows_neither_its_label_nor_a_token() {
    for mut cluster in [running(), sealed()] {
        for key in [None, Some(OTHER_KEY)] {
            assert_eq!(
                cluster.open(&OpenStream { seal: key, ..unstored() }),
                Err(Refusal::Conflict)
            );
            let found = cluster.state.streams().describe(STREAM, key).unwrap();
            assert_eq!((found.sealed, found.label.len(), found.key), (true, 0, None));
            assert!(cluster.state.streams().get(STREAM).unwrap().is_closed_to(key));
            assert_eq!(cluster.read(1, key), None);
        }
        let other_body = OpenStream { chat: opening(2).chat, ..unstored() };
        assert_eq!(cluster.open(&other_body), Err(Refusal::Conflict));
        let found = cluster.state.streams().describe(STREAM, Some(KEY)).unwrap();
        assert_eq!((&*found.label, found.key), (LABEL, Some(KEY)));
    }
}

#[test]
fn a_repeat_that_brings_a_key_still_finds_a_reply_that_was_never_sealed() {
    let mut cluster = Cluster::new();
    cluster.open(&OpenStream { seal: None, ..unstored() }).unwrap();
    cluster.finish(1);
    assert!(!cluster.open(&unstored()).unwrap().sealed);
    assert_eq!(cluster.read(1, Some(KEY)).unwrap().pieces.len(), 1);
}

#[test]
fn text_that_went_bad_before_it_was_sealed_is_never_delivered() {
    let mut cluster = running();
    cluster.state.damage_streams().damage(STREAM, |reply, _, _| reply[200].0 ^= 1);
    _ = cluster.act(1, StreamAction::Cancel);
    assert_eq!(cluster.read(1, Some(KEY)), None);
    assert_eq!(cluster.open(&unstored()), Err(Refusal::Unavailable));
}

#[test]
fn ciphertext_that_has_gone_bad_is_withheld_and_is_not_taken_for_a_wrong_key() {
    for (part, is_described, is_read) in [(0, false, false), (1, false, true), (2, true, false)] {
        let mut cluster = sealed();
        let bytes = &mut cluster.state.damage_streams().damage_sealed(STREAM)[part];
        **bytes = Bytes::from_iter(bytes.iter().map(|byte| byte ^ 1));
        let refusal = cluster.open(&unstored()).err();
        assert_eq!(refusal, (!is_described).then_some(Refusal::Unavailable));
        assert_eq!(cluster.read(1, Some(KEY)).is_some(), is_read);
        assert!(!cluster.state.streams().get(STREAM).unwrap().is_closed_to(Some(KEY)));
    }
}

#[test]
fn its_tombstone_says_that_it_was_sealed_from_version_21_on_however_often_it_is_erased() {
    for (version, opening, expected) in
        [(21, unstored(), true), (21, opening(1), false), (20, unstored(), false)]
    {
        let mut cluster = Cluster::with(|cluster| cluster.settings.retention = SECOND);
        cluster.state.set_version(version);
        cluster.open(&opening).unwrap();
        cluster.finish(1);
        cluster.run(5 * SECOND, &[0, 1, 2]);
        for _ in 0..2 {
            assert_eq!(cluster.act(1, StreamAction::Find), Err(Refusal::Erased));
            assert_eq!(cluster.state.streams().is_sealed(STREAM), expected);
            _ = cluster.act(1, StreamAction::Erase);
        }
    }
}
