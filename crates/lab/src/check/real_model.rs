//! What the limits on time allow for a real model on a CPU, which may need many seconds to prefill a
//! prompt that the stand-in prefills in one pass. None of this applies to the stand-in.

use std::ops::RangeInclusive;

use protocol::LoadReport;

use super::{Report, Rule};
use crate::history::{Attempt, Behaviour, Chat, Event, FIRST_PROBE, Harm, History, Millis};

/// The longest gap that the loss of an anchor may cause. Any other gap has the usual limit.
const FAILOVER: Millis = 2_000;
/// A request is refused if it could not start within this time.
const LONGEST_QUEUE: Millis = 5_000;
/// A history has no token counts. English has about four bytes a token, and a template adds some.
const BYTES_PER_TOKEN: f64 = 3.0;
/// The stand-in's limit on a whole reply that is not streamed.
const UNSTREAMED_REPLY: Millis = 90_000;
/// When nothing fails, the stand-in's longest reply ends at least this long before that limit, under the
/// quiet load and at the peak. A real model's reply may be late by no more than this.
const TIME_FOR_FAULTS: Millis = 45_000;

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

/// The longest that a reply of `tokens` may take if it is not streamed, for a model that takes `tpot` a
/// token when nothing fails. On a CPU, a long reply can pass the stand-in's limit with no fault at all.
pub(crate) fn longest_unstreamed_reply(tokens: u64, tpot: Millis) -> Millis {
    UNSTREAMED_REPLY.max(tokens * tpot + TIME_FOR_FAULTS)
}

/// Holds each reply that was not streamed to the limit for the tokens that it really has.
///
/// Its client waited for as long as `max_tokens` would take at the TPOT that was given before the run.
/// If the history shows that the model is faster than that, the faster figure counts here.
pub(super) fn check_unstreamed_replies(history: &History, report: &mut Report) {
    let Some(given) = history.setup.tpot_ms.map(|it| Millis::from(it.get())) else { return };
    let measured = tpot_with_no_fault(history);
    report.count("ms a token with no fault, as given", given as usize);
    report.count("ms a token with no fault, as measured", measured as usize);
    for chat in &history.chats {
        for (attempt, reply) in chat.accepted().filter_map(|it| Some((it, it.whole.as_ref()?))) {
            let (tokens, took) = (reply.token_ids.len() as u64, attempt.ended - attempt.sent);
            report
                .count("unstreamed replies that took over 90 s", (took > UNSTREAMED_REPLY).into());
            if took > longest_unstreamed_reply(tokens, given.min(measured)) {
                let seen = format!("chat {}: {tokens} tokens took {took} ms", chat.number);
                report.broken(Rule::Finishes, attempt.ended, seen);
            }
        }
    }
}

/// The median TPOT of the stock clients' streamed replies, leaving out every gap that a fault touches.
/// It is zero if there is no such reply.
fn tpot_with_no_fault(history: &History) -> Millis {
    let tpot = |events: &[Event]| {
        let gaps = events.array_windows().map(|[one, next]| one.at..=next.at);
        let calm = gaps.filter(|gap| !history.faults.iter().any(|fault| fault.touches(gap)));
        let lengths: Vec<Millis> = calm.map(|gap| gap.end().saturating_sub(*gap.start())).collect();
        lengths.iter().sum::<Millis>().checked_div(lengths.len() as u64)
    };
    let is_stock = |chat: &&Chat| chat.behaviour == Behaviour::Stock && chat.number < FIRST_PROBE;
    let attempts = history.chats.iter().filter(is_stock).flat_map(Chat::accepted);
    let mut tpots: Vec<Millis> = attempts.filter_map(|attempt| tpot(&attempt.events)).collect();
    tpots.sort_unstable();
    tpots.get(tpots.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}
