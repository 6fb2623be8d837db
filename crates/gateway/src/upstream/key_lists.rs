//! Puts an anchor's keys together from the messages on its link.
//!
//! A list may have many thousands of keys. So this works outside the router's lock, and takes frequent breaks
//! in which the links deliver tokens and send keep-alives.

use protocol::keys::{Grant, Grants};
use tokio::sync::Mutex;
use tokio::task::yield_now;

/// Taking in this many keys lasts about a millisecond.
const GRANTS_BETWEEN_BREAKS: usize = 256;

/// The keys that the anchor on one link has told of.
#[derive(Default)]
pub(super) struct KeyList {
    keys: Option<Grants>,
    /// The first parts of a list that is still arriving.
    parts: Vec<Grant>,
}

impl KeyList {
    pub(super) fn add_part(&mut self, part: Vec<Grant>) {
        self.parts.extend(part);
    }

    /// Takes the end of a whole list.
    ///
    /// Anchors have nearly the same keys. So new links take turns, and each begins from the list of the one
    /// before it, which is in `last_new`. That saves most of the time and the memory.
    pub(super) async fn finish(&mut self, end: Vec<Grant>, last_new: &Mutex<Grants>) -> Grants {
        self.add_part(end);
        let list = std::mem::take(&mut self.parts);
        let keys = match &self.keys {
            Some(own) => build(list, own).await,
            None => {
                let mut last = last_new.lock().await;
                *last = build(list, &last).await;
                last.clone()
            }
        };
        self.keys.insert(keys).clone()
    }

    pub(super) fn change(&mut self, changes: Vec<Grant>) -> Grants {
        let keys = self.keys.get_or_insert_default();
        keys.merge(changes);
        keys.clone()
    }
}

/// The grants in `list`. They share their memory with `earlier`, if that has no others.
async fn build(list: Vec<Grant>, earlier: &Grants) -> Grants {
    let (mut keys, new) = match changes_since(earlier, &list).await {
        Some(changes) => (earlier.clone(), changes),
        None => (Grants::default(), list),
    };
    for (index, grant) in new.into_iter().enumerate() {
        take_break(index).await;
        keys.merge([grant]);
    }
    keys
}

/// What `list` adds to `earlier`, unless it lacks something. Anchors list their keys in the order of `Grants`.
async fn changes_since(earlier: &Grants, list: &[Grant]) -> Option<Vec<Grant>> {
    let (mut known, mut changes) = (earlier.iter().peekable(), Vec::new());
    for (index, grant) in list.iter().enumerate() {
        take_break(index).await;
        if known.next_if_eq(&grant).is_none() {
            known.next_if(|it| it.revoked() == *grant);
            changes.push(grant.clone());
        }
    }
    known.peek().is_none().then_some(changes)
}

async fn take_break(index: usize) {
    if (index + 1).is_multiple_of(GRANTS_BETWEEN_BREAKS) {
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;
    use protocol::integrity::entries_used;
    use protocol::keys::{KeyLimits, Kind};

    use super::*;

    fn key(number: usize) -> Grant {
        Grant::new(&number.to_string(), Kind::ApiKey, KeyLimits::default(), &number.to_string())
    }

    #[tokio::test]
    async fn a_list_gives_exactly_its_own_keys_whichever_came_before() {
        let lists = [
            vec![],
            vec![key(1)],
            vec![key(1).revoked(), key(2)],
            vec![key(1), key(2)],
            vec![key(2)],
        ];
        let copies = lists.map(Grants::from);
        for (earlier, now) in copies.iter().flat_map(|it| copies.iter().map(move |now| (it, now))) {
            assert_eq!(build(now.clone().into(), earlier).await, *now);
        }
    }

    #[tokio::test]
    async fn a_long_list_is_taken_in_by_short_steps() {
        let keys = Grants::from(Vec::from_iter((0..20_000).map(key)));
        for earlier in [Grants::default(), keys.clone()] {
            let mut building = pin!(build(keys.clone().into(), &earlier));
            loop {
                let (before, outcome) = (entries_used(), poll!(&mut building));
                assert!(entries_used() - before < 2000);
                if outcome.is_ready() {
                    break;
                }
            }
        }
    }
}
