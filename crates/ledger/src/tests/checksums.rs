//! A replica tells clients nothing of a stream that has gone bad in its memory.

use bytes::Bytes;
use imbl::Vector;
use model::Logprobs;

use super::*;
use crate::local::Local;
use crate::metrics::Metrics;
use crate::{OwnershipChange, OwnershipChanges};

type Harm = fn(&mut [Token], &mut Vector<Logprobs>, &mut Bytes);

const STREAM: StreamId = StreamId(1);

/// What may become of a stream, one step after another. Each leaves it in another form.
const LIFE: [fn(&mut Cluster); 4] = [
    |_| {},
    |cluster| cluster.append(detailed(60..100)),
    |cluster| cluster.crash(cluster.owner(1)),
    |cluster| _ = cluster.act(1, StreamAction::Cancel),
];

pub(super) fn detailed(positions: Range<u32>) -> Append {
    let logprobs = |at| Logprobs { logprob: -1.0, top: [(Token(at), -1.0)].into() };
    Append { logprobs: positions.clone().map(logprobs).collect(), ..append(1, 0, positions) }
}

/// Whether the stream's owner would begin to run it.
pub(super) fn is_taken(cluster: &Cluster) -> bool {
    taken(cluster).is_some()
}

/// The stream as its owner would be given it.
pub(super) fn taken(cluster: &Cluster) -> Option<protocol::OwnedStream> {
    taken_by(cluster, AnchorId(cluster.owner(1))).next()
}

/// The streams that an anchor would be given.
pub(super) fn taken_by(
    cluster: &Cluster,
    id: AnchorId,
) -> impl Iterator<Item = protocol::OwnedStream> + use<> {
    let settings = Settings { id, ..cluster.settings.clone() };
    let metrics = Metrics::new(&mut Default::default());
    let local = std::sync::Arc::new(Local::new(&settings, model::Fingerprint([0; 16]), metrics));
    let mut changes = OwnershipChanges::new(local.clone());
    *local.state() = cluster.state.clone();
    local.begin_session(cluster.state.anchors().session(id).unwrap());
    std::iter::from_fn(move || changes.try_recv()).map(|change| match change {
        OwnershipChange::Take { owned, .. } => owned,
        _ => panic!("it held nothing before"),
    })
}

/// Harms a stream at each step of its life, in turn. `is_read` must be true before the harm, and false
/// for ever after it.
fn assert_is_withheld(harm: Harm, is_read: impl Fn(&State) -> bool) {
    for harmed_at in 0..LIFE.len() {
        let mut cluster = Cluster::new();
        cluster.open(&opening(1)).unwrap();
        cluster.append(detailed(0..70));
        for (step, live) in LIFE.iter().enumerate() {
            live(&mut cluster);
            if step == harmed_at {
                assert!(is_read(&cluster.state), "a sound stream was withheld at step {step}");
                cluster.state.damage_streams().damage(STREAM, harm);
            }
            assert_eq!(is_read(&cluster.state), step < harmed_at, "{harmed_at}, then {step}");
        }
    }
}

#[test]
fn a_token_or_a_log_probability_that_has_gone_bad_is_never_delivered() {
    let harms: [Harm; 4] = [
        |reply, _, _| reply[40].0 ^= 1,
        |reply, _, _| reply.swap(33, 34),
        |_, logprobs, _| logprobs[0].logprob = -2.0,
        |_, logprobs, _| logprobs[59].top[0].0 = Token(7),
    ];
    for harm in harms {
        assert_is_withheld(harm, |state| {
            Committed::read(state, STREAM, None, Position(0), usize::MAX).is_some()
        });
    }
}

#[test]
fn a_description_that_has_gone_bad_is_given_to_no_lookup_and_no_repeat() {
    let harm: Harm = |_, _, label| *label = Bytes::from_static(b"altered");
    assert_is_withheld(harm, |state| {
        state.streams().describe(STREAM, None) != Err(Refusal::Unavailable)
    });
    assert_is_withheld(harm, |state| {
        state.find(request(&opening(1)).lookup()) != Err(Refusal::Unavailable)
    });
}

#[test]
fn an_anchor_does_not_go_on_from_a_reply_that_has_gone_bad_in_its_memory() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.append(detailed(0..70));
    cluster.crash(cluster.owner(1));
    assert!(is_taken(&cluster));
    cluster.state.damage_streams().damage(STREAM, |reply, _, _| reply[3].0 ^= 1);
    assert!(!is_taken(&cluster), "its next tokens would follow a wrong one");
}
