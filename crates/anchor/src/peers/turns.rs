//! The order in which new connections' handshakes begin: the newest first.
//!
//! The order matters only when peers dial faster than the anchor can shake hands. If it then took
//! them in order of arrival, each would wait so long that its peer had given up, and the anchor would
//! spend all its time on handshakes that no one finishes. Accepting a connection costs far less than
//! its handshake. So the anchor keeps accepting, and serves the newest, whose peers are still there.
//! The older ones are served when the rush is over, unless they have been pushed out by then.

use tokio::sync::oneshot;

use super::MAX_HANDSHAKES;

/// The most connections that are accepted for each handshake that begins. Without a limit, an anchor
/// that is very short of CPU time would do nothing but accept.
const ACCEPTS_PER_HANDSHAKE: usize = 4;

#[derive(Default)]
pub(super) struct Turns {
    /// The connections whose handshakes have not begun, oldest first.
    waiting: Vec<oneshot::Sender<()>>,
    /// How many connections have been accepted since a handshake last began.
    accepted: usize,
}

impl Turns {
    pub(super) fn may_accept(&self) -> bool {
        self.accepted < ACCEPTS_PER_HANDSHAKE
    }

    pub(super) fn is_anyone_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Adds a connection that has just been accepted. The future resolves when its turn comes.
    pub(super) fn wait(&mut self) -> impl Future + use<> {
        if self.waiting.len() >= 2 * MAX_HANDSHAKES {
            self.waiting.retain(|pushed_out| !pushed_out.is_closed());
        }
        let (begin, turn) = oneshot::channel();
        self.waiting.push(begin);
        self.accepted += 1;
        turn
    }

    /// Begins the handshake of the newest connection that has not been pushed out.
    pub(super) fn begin_newest(&mut self) {
        while self.waiting.pop().is_some_and(|begin| begin.send(()).is_err()) {}
        self.accepted = 0;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_newest_open_connection_goes_first_and_accepting_cannot_starve_handshakes() {
        let mut turns = Turns::default();
        let [oldest, older, newer, pushed_out] = [(); ACCEPTS_PER_HANDSHAKE].map(|()| turns.wait());
        assert!(!turns.may_accept());
        drop(pushed_out);
        turns.begin_newest();
        let has_begun = [oldest, older, newer].map(|turn| turn.now_or_never().is_some());
        assert_eq!(has_begun, [false, false, true]);
        assert!(turns.may_accept());
    }
}
