//! How much of its accuracy a drafter keeps with each window, as this anchor's peers have shown.
//!
//! That depends on the models and on what patrons ask, so it is learnt. Each estimate starts from the
//! most that any real model was measured to keep, so every window gets tried. Peers can lower an
//! estimate only by drafting worse themselves, and only to a floor. They cannot raise it above its start.

use super::constants::windows::{ACCURACY_BANDS, LEAST_KEPT, MEMORY, WINDOWS};
use crate::window::Window;

/// For each band of accuracy and each window, the share of its accuracy that a drafter keeps.
pub(super) struct WindowCosts([[f32; WINDOWS.len()]; ACCURACY_BANDS.len() + 1]);

impl Default for WindowCosts {
    fn default() -> Self {
        Self([WINDOWS.map(|(_, kept)| kept); _])
    }
}

impl WindowCosts {
    /// The share that a drafter keeps, if it has this `accuracy` on whole texts.
    pub(super) fn accuracy_kept(&self, window: Window, accuracy: f32) -> f32 {
        let learnt = window.index().map_or(1.0, |index| self.0[band(accuracy)][index]);
        learnt.clamp(LEAST_KEPT, window.accuracy_kept())
    }

    /// Learns from one first choice of such a drafter.
    pub(super) fn learn(&mut self, window: Window, accuracy: f32, right: bool) {
        // A drafter that is seldom right says little about windows, and says it with much noise.
        if let Some(index) = window.index().filter(|_| accuracy >= 0.5) {
            let kept = &mut self.0[band(accuracy)][index];
            *kept += (f32::from(right) / accuracy - *kept) / MEMORY;
        }
    }
}

fn band(accuracy: f32) -> usize {
    ACCURACY_BANDS.partition_point(|&end| end < accuracy)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDE: Window = Window(Some(512));

    /// Drafters of accuracy 0.9 are right so many times in a hundred with a wide window.
    fn after(right_in_100: usize) -> WindowCosts {
        let mut costs = WindowCosts::default();
        (0..20_000).for_each(|token| costs.learn(WIDE, 0.9, token * 37 % 100 < right_in_100));
        costs
    }

    #[test]
    fn a_windows_cost_is_learnt_for_that_window_and_for_drafters_of_like_accuracy() {
        let costs = after(63);
        assert!((costs.accuracy_kept(WIDE, 0.92) - 0.7).abs() < 0.01);
        assert_eq!(costs.accuracy_kept(WIDE, 0.7), WIDE.accuracy_kept());
        assert_eq!(costs.accuracy_kept(Window::NARROWEST, 0.9), Window::NARROWEST.accuracy_kept());
        assert_eq!(costs.accuracy_kept(Window::WHOLE, 0.9), 1.0);
    }

    #[test]
    fn peers_can_make_a_window_look_neither_free_nor_useless() {
        let kept = [100, 0].map(|right| after(right).accuracy_kept(WIDE, 0.9));
        assert_eq!(kept, [WIDE.accuracy_kept(), LEAST_KEPT]);
    }
}
