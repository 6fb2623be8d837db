//! What peers that have yet to prove themselves may read, and how far they are believed.
//!
//! A peer can always come back as a stranger, and hostile peers may share an address and a join token with
//! honest ones. So newcomers are judged as a group. Together they are shown only a share of the
//! chats equal to their share of the pool, and each is also held to [its own](super::reading_limit).
//! The more newcomers fail, the longer the next must draft well before it is believed. So a peer
//! gains nothing by reconnecting to escape a bad record.

use crate::peers::constants::trials::{
    HALF_PROVEN_TOKENS, LEARNING_RATE, LEAST_SERVED, MAX_BALANCE, VETERAN_TOKENS,
};

#[derive(Debug, Default)]
pub(super) struct Newcomers {
    /// How many more chats may be opened to trials.
    balance: f32,
    /// The share of peers that lately failed soon after their trials.
    failure_rate: f32,
}

impl Newcomers {
    /// Decides whether newcomers may be tried on a new stream, given that they are `share` of the
    /// pool.
    pub(super) fn opens_to_trials(&mut self, share: f32, could_be: bool) -> bool {
        // The next newcomer must not wait to pay for a chat that was opened to earlier ones.
        if share == 0.0 {
            self.balance = self.balance.max(0.0);
        }
        self.balance = (self.balance + share).min(MAX_BALANCE);
        let opens = could_be && share > 0.0 && self.balance > 0.0;
        self.balance -= f32::from(opens);
        opens
    }

    /// The chance that a peer will not fail soon, given that it has drafted `served` right tokens.
    pub(super) fn trust(&self, served: u32) -> f32 {
        1.0 - self.failure_rate * HALF_PROVEN_TOKENS / (HALF_PROVEN_TOKENS + served as f32)
    }

    pub(super) fn is_proven(&self, served: u32) -> bool {
        served >= LEAST_SERVED && self.trust(served) >= 0.5
    }

    /// A peer has served its `nth` right token.
    pub(super) fn served(&mut self, nth: u32) {
        if nth == VETERAN_TOKENS as u32 {
            self.failure_rate -= LEARNING_RATE * self.failure_rate;
        }
    }

    /// A peer has failed, after reading `chats` that were not open to trials.
    pub(super) fn failed(&mut self, served: u32, chats: u32) {
        let youth = 1.0 - served as f32 / VETERAN_TOKENS;
        if youth > 0.0 && chats > 0 {
            self.failure_rate += LEARNING_RATE * youth * (1.0 - self.failure_rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn opened(newcomers: &mut Newcomers, share: f32, streams: usize) -> usize {
        (0..streams).filter(|_| newcomers.opens_to_trials(share, true)).count()
    }

    #[test]
    fn newcomers_are_shown_their_share_of_the_chats_whatever_earlier_ones_did() {
        let mut newcomers = Newcomers::default();
        assert_eq!(opened(&mut newcomers, 0.125, 800), 100);
        (0..20).for_each(|_| newcomers.failed(0, 1));
        assert_eq!(opened(&mut newcomers, 0.125, 800), 100);
        assert_eq!(opened(&mut newcomers, 1.0, 50), 50);
    }

    #[test]
    fn a_lone_newcomer_in_a_large_pool_does_not_wait_for_the_one_before_it() {
        let mut newcomers = Newcomers::default();
        assert_eq!([0.005, 0.0, 0.005].map(|share| opened(&mut newcomers, share, 1)), [1, 0, 1]);
    }

    #[test]
    fn the_more_newcomers_fail_the_longer_the_next_must_serve() {
        let mut newcomers = Newcomers::default();
        assert!(newcomers.is_proven(LEAST_SERVED));
        (0..100).for_each(|_| newcomers.failed(20, 1));
        assert!(!newcomers.is_proven(90) && newcomers.trust(2_000) > 0.95);
    }

    #[test]
    fn a_veterans_failure_is_not_held_against_newcomers() {
        let mut newcomers = Newcomers::default();
        (0..100).for_each(|_| newcomers.failed(1_000, 50));
        assert_eq!((newcomers.trust(0), opened(&mut newcomers, 0.5, 10)), (1.0, 5));
    }

    #[test]
    fn newcomers_regain_trust_only_as_some_of_them_become_veterans() {
        let mut newcomers = Newcomers::default();
        (0..100).for_each(|_| newcomers.failed(0, 1));
        (1..VETERAN_TOKENS as u32).for_each(|nth| newcomers.served(nth));
        assert!((0.0..0.05).contains(&newcomers.trust(0)));
        (0..14).for_each(|_| newcomers.served(VETERAN_TOKENS as u32));
        assert!((0.4..0.6).contains(&newcomers.trust(0)));
    }

    #[test]
    fn a_failure_counts_for_less_the_longer_the_peer_served_and_not_at_all_if_it_read_nothing() {
        let loss = |served, chats| {
            let mut newcomers = Newcomers::default();
            newcomers.failed(served, chats);
            1.0 - newcomers.trust(0)
        };
        let (young, older) = (loss(0, 8), loss(VETERAN_TOKENS as u32 / 2, 8));
        assert!(young > 1.9 * older && older > 0.0);
        assert_eq!(loss(0, 0), 0.0);
    }
}
