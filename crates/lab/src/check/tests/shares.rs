//! How new streams must be shared among anchors.

use super::*;

#[test]
fn an_anchor_that_has_returned_must_get_streams() {
    let mut chats = vec![chat(Behaviour::Stock, [whole(5_000)]); 30];
    let loss = [fault(Harm::OneAnchor, 0, 100)];
    chats[1].attempts[0].head.as_mut().unwrap().anchor = Some(1);
    assert_eq!(broken_in(&history(chats.clone(), &loss)), [Rule::Shares]);
    chats[2].attempts[0].head.as_mut().unwrap().anchor = Some(2);
    assert_eq!(broken_in(&history(chats, &loss)), []);
}

#[test]
fn the_emptiest_anchor_must_get_half_an_even_share_of_new_streams() {
    let on = |anchor, mut attempt: Attempt| {
        attempt.head.as_mut().unwrap().anchor = Some(anchor);
        attempt
    };
    let owners = |counts: [usize; 3]| (0..3).flat_map(move |id| vec![id; counts[id as usize]]);
    let judged = |old, new, faults: &[Fault]| {
        let resume = |anchor| on(anchor, read(5_000, 3..=4, Ending::Done));
        let old = owners(old).map(|anchor| chat(Behaviour::Reconnecting, [half(), resume(anchor)]));
        let new = owners(new).map(|anchor| chat(Behaviour::Stock, [on(anchor, whole(5_000))]));
        broken_in(&history(new.chain(old).collect::<Vec<_>>(), faults))
    };
    let faults = [fault(Harm::OneAnchor, 0, 100), fault(Harm::Peers, 6_000, 7_000)];
    assert_eq!(judged([20, 8, 2], [0, 0, 30], &faults[..1]), []);
    assert_eq!(judged([20, 8, 2], [13, 12, 5], &faults[..1]), []);
    assert_eq!(judged([20, 8, 2], [13, 13, 4], &faults[..1]), [Rule::Shares]);
    assert_eq!(judged([20, 10, 0], [13, 12, 5], &faults), []);
    assert_eq!(judged([20, 10, 0], [13, 13, 4], &faults), [Rule::Shares]);
}

#[test]
fn with_few_resumes_earlier_responses_show_which_anchors_must_get_a_new_stream() {
    let on = |anchor, mut attempt: Attempt| {
        attempt.head.as_mut().unwrap().anchor = Some(anchor);
        attempt
    };
    let owners = |counts: [usize; 3]| (0..3).flat_map(move |id| vec![id; counts[id as usize]]);
    let is_broken = |began_at, running, resumed, new| {
        let long = |anchor| on(anchor, Attempt { ended: 6_000, ..whole(began_at) });
        let resume = |anchor| on(anchor, read(5_000, 3..=4, Ending::Done));
        let chats = (owners(running).map(|anchor| chat(Behaviour::Stock, [long(anchor)])))
            .chain(
                owners(resumed)
                    .map(|anchor| chat(Behaviour::Reconnecting, [half(), resume(anchor)])),
            )
            .chain(owners(new).map(|anchor| chat(Behaviour::Stock, [on(anchor, whole(5_000))])));
        let history = history(chats.collect::<Vec<_>>(), &[fault(Harm::OneAnchor, 0, 100)]);
        broken_in(&history).contains(&Rule::Shares)
    };
    assert!(!is_broken(200, [4, 1, 0], [0; 3], [0, 20, 2]), "anchor 0 runs most");
    assert!(is_broken(50, [4, 1, 0], [0; 3], [0, 20, 2]), "those streams may have moved since");
    assert!(is_broken(200, [2, 2, 0], [0; 3], [0, 20, 2]), "no anchor clearly runs most");
    assert!(is_broken(200, [4, 1, 0], [0; 3], [2, 20, 0]), "the emptiest got none");
    assert!(is_broken(200, [4, 4, 0], [0, 0, 1], [2, 20, 0]), "one resume does not hide that");
}

#[test]
fn an_anchor_that_is_still_reading_its_own_streams_is_not_taken_for_empty() {
    let on = |anchor, mut attempt: Attempt| {
        attempt.head.as_mut().unwrap().anchor = Some(anchor);
        attempt
    };
    let judged = |resumed_on_1| {
        let old = |anchor, at| {
            let resume = Attempt { ended: 1_300, ..read(at, 3..=4, Ending::Done) };
            chat(Behaviour::Reconnecting, [half(), on(anchor, resume)])
        };
        let mut chats = vec![chat(Behaviour::Stock, [on(0, whole(5_000))]); 30];
        chats.extend([vec![old(2, 1_200); 20], vec![old(1, 400); resumed_on_1]].concat());
        broken_in(&history(chats, &[fault(Harm::OneAnchor, 0, 100)]))
    };
    assert_eq!(judged(20), []);
    assert_eq!(judged(1), [Rule::Shares], "one early answer excuses nothing");
    assert_eq!(judged(0), [Rule::Shares]);
}
