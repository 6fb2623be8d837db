//! Turns the ledger's keys into messages for one gateway: first the whole list, and then only its changes.

use std::sync::Arc;

use protocol::keys::{Grant, Grants};
use protocol::serving::ToGateway;

/// Few enough that making a message holds up no other link.
const GRANTS_PER_MESSAGE: usize = 1024;

#[derive(Default)]
pub(super) struct KeyNews {
    /// What the gateway has, once it has been sent the rest.
    sent: Option<Arc<Grants>>,
    /// The last grant that was sent, while more of a list follows.
    unfinished: Option<Grant>,
}

impl KeyNews {
    /// The next part of a list that has been begun.
    pub(super) fn rest(&mut self) -> Option<ToGateway> {
        let (keys, last) = (self.sent.clone()?, self.unfinished.take()?);
        Some(self.part(keys.after(&last)))
    }

    /// The first message that brings the gateway to `keys`. No [`rest`](Self::rest) may be left.
    pub(super) fn tell(&mut self, keys: Arc<Grants>) -> ToGateway {
        let is_near = |sent: &Arc<Grants>| {
            keys.revision() <= sent.revision() + GRANTS_PER_MESSAGE as u64 && keys.covers_all(sent)
        };
        match self.sent.replace(keys.clone()).filter(is_near) {
            Some(sent) => ToGateway::ChangedGrants(keys.not_in(&sent)),
            None => self.part(keys.iter()),
        }
    }

    fn part<'a>(&mut self, mut grants: impl Iterator<Item = &'a Grant>) -> ToGateway {
        let part = Vec::from_iter(grants.by_ref().take(GRANTS_PER_MESSAGE).cloned());
        self.unfinished = grants.next().and(part.last().cloned());
        match self.unfinished {
            Some(_) => ToGateway::SomeGrants(part),
            None => ToGateway::Grants(part),
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::integrity::entries_used;
    use protocol::keys::{KeyLimits, Kind};

    use super::*;

    fn key(number: usize) -> Grant {
        Grant::new(&number.to_string(), Kind::ApiKey, KeyLimits::default(), &number.to_string())
    }

    fn keys(count: usize) -> Grants {
        Vec::from_iter((0..count).map(key)).into()
    }

    fn messages(news: &mut KeyNews, keys: &Grants) -> Vec<ToGateway> {
        std::iter::successors(Some(news.tell(keys.clone().into())), |_| news.rest()).collect()
    }

    #[test]
    fn a_new_link_carries_every_key_once_in_short_messages() {
        for count in [0, GRANTS_PER_MESSAGE, GRANTS_PER_MESSAGE + 1, 5000] {
            let (keys, mut heard) = (keys(count), Vec::new());
            let all = messages(&mut KeyNews::default(), &keys);
            assert_eq!(all.len(), count.div_ceil(GRANTS_PER_MESSAGE).max(1));
            for (index, message) in all.iter().enumerate() {
                match (message, index + 1 == all.len()) {
                    (ToGateway::SomeGrants(part), false) | (ToGateway::Grants(part), true) => {
                        heard.extend(part.clone());
                    }
                    _ => panic!("message {index} is of the wrong kind"),
                }
            }
            assert_eq!(heard, Vec::from(keys));
        }
    }

    #[test]
    fn a_change_among_thousands_of_keys_reads_and_sends_only_that_key() {
        let (mut keys, mut news) = (keys(20_000), KeyNews::default());
        messages(&mut news, &keys);
        for change in [key(20_000), key(7).revoked()] {
            keys.merge([change.clone()]);
            let before = entries_used();
            assert_eq!(messages(&mut news, &keys), [ToGateway::ChangedGrants(vec![change])]);
            assert!(entries_used() - before < 10);
        }
    }

    #[test]
    fn the_whole_list_is_sent_again_once_a_key_is_gone() {
        let (mut news, now) = (KeyNews::default(), keys(2));
        messages(&mut news, &keys(3000));
        assert_eq!(messages(&mut news, &now), [ToGateway::Grants(now.into())]);
    }
}
