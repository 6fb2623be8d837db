//! What the limits on time allow for a real model on a CPU, which may need many seconds to prefill a
//! prompt that the stand-in prefills in one pass. None of this applies to the stand-in.

use std::ops::RangeInclusive;

use protocol::LoadReport;

use crate::history::{Attempt, Chat, Harm, History, Millis};

/// The longest gap that the loss of an anchor may cause. Any other gap has the usual limit.
const FAILOVER: Millis = 2_000;
/// A request is refused if it could not start within this time.
const LONGEST_QUEUE: Millis = 5_000;
/// A history has no token counts. English has about four bytes a token, and a template adds some.
const BYTES_PER_TOKEN: f64 = 3.0;

/// The limit on a gap, if the loss of an anchor raises it.
pub(super) fn gap_limit(history: &History, gap: &RangeInclusive<Millis>) -> Option<Millis> {
    let is_real = history.setup.prefill_tokens_per_s.is_some();
    (is_real && history.harmed(&[Harm::OneAnchor], gap.clone())).then_some(FAILOVER)
}

/// How long a chat's prompt takes, with the share of an anchor's time that each caller is promised.
pub(super) fn prefill_time(history: &History, chat: &Chat) -> Millis {
    let Some(rate) = history.setup.prefill_tokens_per_s else { return 0 };
    let tokens = chat.body["messages"].to_string().len() as f64 / BYTES_PER_TOKEN;
    (1e3 * tokens / (f64::from(rate.get()) * f64::from(LoadReport::PREFILL_SHARE))) as Millis
}

/// Whether a refused caller's own prompts that were still waiting would have taken all anchors but
/// one longer than a request may queue. Other callers' prompts excuse no refusal.
pub(super) fn had_a_backlog(history: &History, caller: usize, refused: &Attempt) -> bool {
    let is_waiting = |chat: &&Chat| {
        let served = chat.events().map(|event| event.at).min();
        let served = served.or(chat.accepted().map(|attempt| attempt.ended).max());
        chat.caller == caller
            && chat.accepted().any(|attempt| attempt.sent <= refused.ended)
            && served >= Some(refused.sent)
    };
    let waiting = history.chats.iter().filter(is_waiting).map(|chat| prefill_time(history, chat));
    let anchors = Millis::from(history.setup.anchors.max(2) - 1);
    history.setup.prefill_tokens_per_s.is_some()
        && waiting.sum::<Millis>() > anchors * LONGEST_QUEUE
}
