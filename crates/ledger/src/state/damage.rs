//! The ways in which tests change one replica's state, as faulty memory would.

use std::time::Duration;

use protocol::AnchorId;

use super::{Settings, State, Streams};

impl State {
    pub(crate) fn damage_streams(&mut self) -> &mut Streams {
        &mut self.0.damage().streams
    }

    pub(crate) fn damage_settings(&mut self) -> &mut Settings {
        &mut self.0.damage().settings
    }

    /// Makes an anchor look dead.
    pub(crate) fn damage_anchor(&mut self, anchor: AnchorId) {
        self.0.damage().anchors.end_session(anchor);
    }

    /// The clock for failures, and the clock for expiry.
    pub(crate) fn damage_clocks(&mut self) -> (&mut Duration, &mut Duration) {
        self.0.damage().clocks.damage()
    }
}
