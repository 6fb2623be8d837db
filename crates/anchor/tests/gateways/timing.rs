//! A caller's TTFT shows whether its prefix was cached. It must show nothing of other callers.

use std::time::Duration;

use model::{Message, Role};
use protocol::serving::OpenStream;
use protocol::{AnchorId, CallerId};
use stand_in::Weights;
use tokio::time::Instant;

use crate::cluster::{Cluster, opening};

/// The largest difference in TTFT that counts as noise. Time is simulated, so only the network's
/// jitter and the ledger's rounds disturb it.
const NOISE: Duration = Duration::from_millis(15);
/// A TTFT that is shorter by this much shows a cache hit. Prefilling one of the texts takes twice
/// as long.
const HIT: Duration = Duration::from_millis(60);

/// Who asks, with which salt, and whether the first message is the operator's.
type Asker = (CallerId, Option<&'static str>, bool);

/// A chat with two long texts.
fn chat(stream: u128, (caller, salt, operator_prompt): Asker, texts: [u64; 2]) -> OpenStream {
    let cache_salt = salt.map(Into::into);
    let mut chat = OpenStream { caller, cache_salt, operator_prompt, ..opening(stream) };
    let message = |(role, text)| Message::new(role, Weights::built_in().prose(text, 2000));
    chat.chat.messages = [Role::System, Role::User].into_iter().zip(texts).map(message).collect();
    chat.chat.max_tokens = Some(8);
    chat
}

/// Has `first` send a chat of `texts`. Then has `second` send a chat of texts 0 and 1, and returns
/// that chat's owner and TTFT.
fn observe(first: Asker, texts: [u64; 2], second: Asker) -> (AnchorId, Duration) {
    Cluster::start().with_gateway(0, async move |gateway| {
        gateway.open(chat(0, first, texts)).await.unwrap();
        gateway.follow(0).await;
        gateway.until_all_end().await;
        let sent = Instant::now();
        let owner = gateway.open(chat(1, second, [0, 1])).await.unwrap().owner;
        gateway.follow(1).await;
        gateway.until(|gateway| !gateway.replies[&1].tokens.is_empty()).await;
        (owner, sent.elapsed())
    })
}

/// Whether `second` can tell the case in which `first` sent the same texts from the case in which
/// it sent `others`.
fn can_tell(first: Asker, second: Asker, others: [u64; 2]) -> bool {
    let (same, different) = (observe(first, [0, 1], second), observe(first, others, second));
    let is_faster = same.1 + HIT < different.1;
    let is_alike = same.0 == different.0 && same.1.abs_diff(different.1) < NOISE;
    assert!(is_faster || is_alike, "{same:?} against {different:?}");
    is_faster
}

#[test]
fn timing_tells_a_key_nothing_of_another_keys_or_another_salts_prompts() {
    let key = |key, salt| (CallerId::of_key(key), salt, false);
    assert!(can_tell(key(1, None), key(1, None), [2, 3]));
    assert!(can_tell(key(1, Some("a")), key(1, Some("a")), [2, 3]));
    assert!(!can_tell(key(1, None), key(2, None), [2, 3]));
    assert!(!can_tell(key(1, Some("a")), key(2, Some("a")), [2, 3]));
    assert!(!can_tell(key(1, Some("a")), key(1, Some("b")), [2, 3]));
    assert!(!can_tell(key(1, Some("a")), key(1, None), [2, 3]));
}

#[test]
fn timing_tells_a_patron_only_of_the_operators_system_prompt() {
    let patron = |session, operator_prompt| (CallerId::of_patron(session), None, operator_prompt);
    assert!(can_tell(patron(1, true), patron(2, true), [2, 3]));
    assert!(!can_tell(patron(1, true), patron(2, true), [0, 3]));
    assert!(!can_tell(patron(1, false), patron(2, false), [2, 3]));
    assert!(can_tell(patron(1, true), patron(1, true), [0, 3]));
}
