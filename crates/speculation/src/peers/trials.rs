//! Trials. A peer that has passed its probe drafts beside a stream's proven peers, until it has been
//! right often enough to be given streams of its own. [`newcomers`](super::newcomers) decides which
//! streams are open to trials.

use std::time::Instant;

use protocol::drafting::Slot;

use super::drafters::Drafters;
use super::id::{Author, PeerId};
use super::peer::Stage;
use super::pool::Pool;
use super::yields::Conditions;
use crate::peers::constants::assignment::MIN_YIELD;
use crate::peers::constants::trials::{MAX_AT_ONCE, MAX_ON_A_STREAM};
use crate::stream::Stream;
use crate::window::Window;

/// Gives waiting newcomers their trials, each on the open stream that has the fewest jobs.
pub(super) fn begin<'a>(
    streams: impl Iterator<Item = (&'a Stream, &'a mut Drafters)>,
    pool: &mut Pool,
    conditions: Conditions,
    now: Instant,
) {
    let mut hosts: Vec<_> = streams.filter(|(_, drafters)| drafters.open_to_trials).collect();
    for _ in pool.index().on_trial..MAX_AT_ONCE {
        let offers = hosts.iter_mut().filter_map(|(stream, drafters)| {
            let on_trial =
                drafters.jobs.iter().filter(|job| pool.peer(job.author.peer).is_on_trial());
            let peer = pool.index().next_newcomer(*stream.privacy)?;
            (on_trial.count() < MAX_ON_A_STREAM && drafters.may_show(peer))
                .then_some((peer, *stream, drafters))
        });
        let Some((peer, stream, drafters)) = offers.min_by_key(|(.., it)| it.jobs.len()) else {
            return;
        };
        if let Some(slot) = quickest_useful_slot(peer, pool, conditions) {
            let window = Window::choices(stream.text.len()).take(2).last().unwrap_or_default();
            let context = drafters.context(stream, Author { peer, slot, window }, pool);
            drafters.begin_job(stream, context, pool, now);
        } else {
            pool.enqueue(peer, Stage::InReserve);
        }
    }
}

/// Looks at the next few peers in reserve, and queues those for trials that are now fast enough. A
/// peer that is too slow for a quiet anchor's short passes may be of use when the anchor is busy.
/// This is the only way into that queue, so it is where [the limit on reading](super::reading_limit) is kept.
pub(super) fn review_reserve(pool: &mut Pool, conditions: Conditions) {
    for _ in 0..pool.index().in_reserve.len().min(MAX_AT_ONCE) {
        let &(_, peer) = pool.index().in_reserve.first().expect("it was counted");
        let is_fit =
            pool.may_have_trial(peer) && quickest_useful_slot(peer, pool, conditions).is_some();
        pool.enqueue(peer, if is_fit { Stage::AwaitingTrial } else { Stage::InReserve });
    }
}

/// The drafter that would end a peer's trial soonest, of those that are fast enough to help. They are
/// judged by what they would do with a whole text, since on a busy CPU no drafter helps from a window.
fn quickest_useful_slot(peer: PeerId, pool: &Pool, conditions: Conditions) -> Option<Slot> {
    let models = pool.peer(peer).models.usable().iter();
    let useful = models.map(|it| (it.speed.step, Slot { drafter: it.id, lane: 0 })).filter(|it| {
        let author = Author { peer, slot: it.1, window: Window::WHOLE };
        pool.predict(author, None, conditions).net(conditions) >= MIN_YIELD
    });
    useful.min_by(|(a, _), (b, _)| a.0.total_cmp(&b.0)).map(|(_, slot)| slot)
}

#[cfg(test)]
mod tests {
    use protocol::{OwnedStream, Privacy};

    use super::*;
    use crate::fixtures::{ms, owned};
    use crate::peers::constants::trials::{LEAST_SERVED, MAX_PASSES};
    use crate::peers::scene::{FAST, Scene, TOO_SLOW};

    /// How many jobs each stream has, after so many fast newcomers have been offered trials.
    fn trials(streams: u128, newcomers: usize) -> Vec<usize> {
        let mut scene = Scene::new(streams);
        (0..newcomers).for_each(|_| _ = scene.add_newcomer(FAST));
        (0..3).for_each(|_| scene.assign(&vec![0.1; streams as usize]));
        (0..streams).map(|stream| scene.drafters(stream).len()).collect()
    }

    #[test]
    fn trials_are_spread_evenly_and_a_crowd_waits_its_turn() {
        assert_eq!(trials(3, 6), [2, 2, 2]);
        assert_eq!(trials(1, 200), [MAX_ON_A_STREAM]);
        assert_eq!(trials(20, 200).iter().sum::<usize>(), MAX_AT_ONCE);
    }

    #[test]
    fn a_newcomer_that_drafts_enough_right_tokens_is_given_the_stream() {
        let mut scene = Scene::new(1);
        let peer = scene.add_newcomer(FAST);
        scene.assign(&[1.0]);
        for _ in 0..LEAST_SERVED {
            assert!(scene.peer(peer).is_on_trial());
            scene.draft(peer, &[("", "a")]);
            scene.pass(0, "ab");
        }
        assert!(matches!(scene.peer(peer).stage, Stage::Drafting(..)));
    }

    #[test]
    fn a_trial_that_proves_nothing_ends_so_that_others_get_their_turn() {
        let mut scene = Scene::new(1);
        let peer = scene.add_newcomer(FAST);
        scene.assign(&[1.0]);
        let passes = (0..2 * MAX_PASSES).take_while(|_| {
            scene.draft(peer, &[("", "a")]);
            scene.model(peer).reputation = crate::reputation::Reputation::referred(0.8);
            scene.peers.pool.peer_mut(peer).conduct = Default::default();
            scene.pass(0, "ab");
            scene.assign(&[1.0]);
            scene.peer(peer).is_on_trial()
        });
        assert_eq!(passes.count() as u32, MAX_PASSES);
    }

    #[test]
    fn a_newcomer_is_shown_nothing_until_passes_are_long_enough_for_it_to_help() {
        let mut scene = Scene::new(1);
        let peer = scene.add_newcomer(TOO_SLOW);
        scene.assign(&[1.0]);
        assert_eq!(scene.drafters(0), []);
        scene.conditions.pass = ms(400.0);
        scene.assign(&[1.0]);
        assert_eq!(scene.drafters(0), [peer]);
    }

    #[test]
    fn a_newcomer_keeps_its_trial_where_only_the_whole_text_would_make_it_useful() {
        let mut scene = Scene::new(0);
        scene.add_stream(owned(0, 4_000));
        scene.conditions = Conditions { pass: ms(400.0), break_even: 0.8 };
        let peer = scene.add_newcomer(FAST);
        scene.assign(&[1.0]);
        assert_eq!(scene.drafters(0), [peer]);
    }

    #[test]
    fn a_newcomer_is_tried_on_a_narrow_window_and_only_on_streams_that_it_may_see() {
        let mut scene = Scene::new(0);
        scene.add_stream(OwnedStream { privacy: Privacy::Trusted, ..owned(0, 4_000) });
        let (_, trusted) = (scene.add_newcomer(FAST), scene.add_peer(FAST, 0, Privacy::Trusted));
        scene.assign(&[1.0]);
        assert_eq!(scene.drafters(0), [trusted]);
        assert!(scene.job(trusted).author.window.tokens(4_000) < 200);
    }

    #[test]
    fn newcomers_read_their_share_of_the_chats_and_peers_in_reserve_do_not_enlarge_it() {
        let mut scene = Scene::new(0);
        (0..6).for_each(|_| _ = scene.add_proven(FAST));
        (0..2).for_each(|_| _ = scene.add_newcomer(FAST));
        (0..50).for_each(|_| _ = scene.add_newcomer(TOO_SLOW));
        scene.assign(&[]);
        let pool = &mut scene.peers.pool;
        assert_eq!((0..100).filter(|_| pool.opens_to_trials(Privacy::Open)).count(), 25);
        assert!((0..100).all(|_| !pool.opens_to_trials(Privacy::Private)));
    }

    #[test]
    fn a_newcomer_soon_gets_a_trial_although_other_new_peers_have_left_in_the_middle_of_jobs() {
        let chats_until_a_trial = |departures| {
            let mut scene = Scene::new(1);
            for _ in 0..departures {
                let peer = scene.hire(0);
                scene.peers.pool.peer_mut(peer).conduct.served = LEAST_SERVED;
                scene.peers.leave(peer);
            }
            (0..3).for_each(|_| _ = scene.add_peer(FAST, 2_000, Privacy::Open));
            scene.add_newcomer(FAST);
            scene.end_stream(0);
            scene.assign(&[]);
            (1..1_000).find(|_| scene.peers.pool.opens_to_trials(Privacy::Open)).unwrap()
        };
        assert!(chats_until_a_trial(0) <= 4);
        let chats = chats_until_a_trial(12);
        assert!(chats <= 12, "it paid for the peers that left, and waited for {chats} chats");
    }

    #[test]
    fn a_very_short_reply_does_not_use_up_a_trial_but_a_longer_one_does() {
        let gets_another = |reply: &str| {
            let mut scene = Scene::new(0);
            (0..100).for_each(|_| _ = scene.add_newcomer(TOO_SLOW));
            let peer = scene.add_newcomer(FAST);
            for chat in 0..2 {
                scene.add_stream(owned(chat, 20));
                (0..2).for_each(|_| scene.assign(&[0.0]));
                if chat == 0 {
                    assert_eq!(scene.drafters(0), [peer]);
                    scene.pass(0, reply);
                    scene.end_stream(0);
                }
            }
            scene.drafters(1) == [peer]
        };
        assert_eq!(["No.", "It shuts at eight."].map(gets_another), [true, false]);
    }

    /// The share of 3,000 chats that `readers` see, beside `proven` peers and a `crowd` that never ends its
    /// trials. No one delivers anything. The readers may come back on a new connection after each chat.
    fn share_read(readers: usize, proven: usize, crowd: usize, reconnect: bool) -> f32 {
        let mut scene = Scene::new(0);
        (0..proven).for_each(|_| _ = scene.add_proven(FAST));
        (0..crowd).for_each(|_| _ = scene.add_newcomer(FAST));
        let mut readers = Vec::from_iter((0..readers).map(|_| scene.add_newcomer(FAST)));
        let read = (0..3_000).filter(|&chat| {
            scene.add_stream(owned(chat, 20));
            scene.assign(&[0.0]);
            let shown = scene.drafters(chat);
            let is_read = readers.iter().any(|it| shown.contains(it));
            for reader in readers.iter_mut().filter(|it| reconnect && shown.contains(it)) {
                scene.peers.leave(*reader);
                *reader = scene.add_newcomer(FAST);
            }
            scene.end_stream(chat);
            while scene.peers.poll_job().is_some() {}
            is_read
        });
        read.count() as f32 / 3_000.0
    }

    #[test]
    fn peers_that_deliver_nothing_read_under_twice_their_share_beside_any_other_newcomers() {
        for (readers, proven, crowd) in
            [(1, 60, 30), (4, 60, 30), (2, 0, 50), (1, 3, 1), (3, 40, 0)]
        {
            for reconnect in [false, true] {
                let share = readers as f32 / (readers + proven + crowd) as f32;
                let times = share_read(readers, proven, crowd, reconnect) / share;
                assert!((0.1..2.0).contains(&times), "{times} for {readers}, {proven} and {crowd}");
            }
        }
    }

    #[test]
    fn after_a_reader_has_left_a_crowd_with_its_join_token_is_let_in_steadily() {
        let mut scene = Scene::new(1);
        let readers = [(); 10].map(|()| scene.add_newcomer(FAST));
        scene.assign(&[0.0]);
        readers.into_iter().for_each(|reader| scene.peers.leave(reader));
        (0..200).for_each(|_| _ = scene.add_newcomer(FAST));
        for chat in 1..=40 {
            scene.add_stream(owned(chat, 20));
            (0..4).for_each(|_| scene.assign(&[]));
        }
        assert!((10..40).contains(&scene.peers.pool.index().on_trial));
    }

    #[test]
    fn newcomers_are_tried_in_the_order_in_which_they_passed_their_probes() {
        let mut scene = Scene::new(1);
        let [again, first] = [(); 2].map(|()| scene.add_newcomer(FAST));
        scene.peers.pool.make_available(again);
        scene.assign(&[1.0]);
        assert_eq!(scene.drafters(0), [first, again]);
        assert_eq!(scene.peers.pool.index().newcomers(), 2);
    }
}
