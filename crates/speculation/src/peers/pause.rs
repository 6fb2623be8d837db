//! Notices when all the working peers fall silent at once. The cause is then one that they share, such as the
//! network, so none of them is blamed, and no further peer is given a job that it could only fail.

use std::time::Instant;

use super::Peers;
use super::constants::pauses::{
    CATCHING_UP, LEAST_JOBS, LEAST_PASSES, LONGEST, NOTICED_AFTER, SPACING,
};
use crate::stream::Streams;

#[derive(Debug, Default)]
pub(super) struct Pause {
    /// When the first pass after the latest draft began, and how many have begun since that draft.
    silence: Option<(Instant, u32)>,
    /// When the latest pause was noticed.
    began: Option<Instant>,
    /// It is still going on.
    is_on: bool,
    /// Until when lateness is excused, if it still is.
    excused_until: Option<Instant>,
}

impl Pause {
    /// Some peer has sent a draft.
    pub(super) fn heard(&mut self) {
        self.silence = None;
    }

    /// A pass has begun. Proven peers are ready to draft for so many `streams`.
    fn count_pass(&mut self, streams: usize, now: Instant) {
        let (since, passes) = self.silence.get_or_insert((now, 0));
        *passes += 1;
        let is_silent = *passes > LEAST_PASSES && now >= *since + NOTICED_AFTER;
        // Peers that hold every job could fall silent on purpose, so pauses are excused only now and then.
        if is_silent && streams >= LEAST_JOBS && self.began.is_none_or(|it| now > it + SPACING) {
            (self.began, self.is_on) = (Some(now), true);
        }
        self.is_on &= is_silent && streams > 0 && self.began.is_some_and(|it| now < it + LONGEST);
        if streams == 0 {
            self.silence = None;
        }
        let excused_until = self.excused_until.filter(|&until| now < until);
        self.excused_until = if self.is_on { Some(now + CATCHING_UP) } else { excused_until };
    }

    /// Whether no job should begin or end.
    pub(super) fn is_on(&self) -> bool {
        self.is_on
    }

    /// Whether the peers are paused, or may still be catching up with their texts.
    pub(super) fn excuses_lateness(&self) -> bool {
        self.excused_until.is_some()
    }
}

impl Peers {
    /// A pass has begun.
    pub(crate) fn watch_for_pause(&mut self, streams: &Streams, now: Instant) {
        let served = self.served_streams(streams, now);
        self.pool.pause.count_pass(served, now);
    }

    /// Whether they have all been silent so lately that their work says nothing about them.
    pub(crate) fn are_paused(&self) -> bool {
        self.pool.pause.excuses_lateness()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::scene::{FAST, Scene};

    /// Runs 5 s of passes for ten streams, of which only the first few hear from their peers. Returns how many
    /// peers are quarantined, of those ten and of ten idle ones.
    fn quarantines(scene: &mut Scene, heard: u128) -> usize {
        for _ in 0..125 {
            for stream in 0..heard {
                scene.draft(scene.drafters(stream)[0], &[("", "a")]);
            }
            let now = scene.now;
            for stream in 0..10 {
                scene.now = now;
                scene.pass(stream, "ab");
            }
            scene.peers.watch_for_pause(&scene.streams, scene.now);
            scene.assign(&[1e-4; 10]);
        }
        scene.peers.counts().quarantined
    }

    fn scene() -> Scene {
        let mut scene = Scene::new(10);
        (0..10).for_each(|_| _ = scene.add_proven(FAST));
        for stream in 0..10 {
            let peer = scene.hire(stream);
            scene.draft(peer, &[("", "a")]);
        }
        scene
    }

    #[test]
    fn silent_peers_are_blamed_unless_all_are_silent() {
        assert_eq!(quarantines(&mut scene(), 0), 0);
        assert!(quarantines(&mut scene(), 1) >= 9);
    }

    #[test]
    fn a_pause_is_not_excused_for_ever() {
        let mut scene = scene();
        assert_eq!([(); 4].map(|()| quarantines(&mut scene, 0) > 0), [false, false, false, true]);
    }

    #[test]
    fn a_second_pause_soon_after_the_first_is_not_excused() {
        let (mut pause, mut now) = (Pause::default(), Instant::now());
        let are_excused = [SPACING / 4, SPACING, SPACING].map(|gap| {
            pause.heard();
            for _ in 0..5 {
                now += NOTICED_AFTER;
                pause.count_pass(LEAST_JOBS, now);
            }
            now += gap;
            pause.is_on()
        });
        assert_eq!(are_excused, [true, false, true]);
    }
}
