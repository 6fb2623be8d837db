//! Adds up the counters of requests and tokens, for the whole service and for each key and join
//! token.

use protocol::CallerId;
use protocol::report::{Count, Counts, Report};
use secrets::{Grant, KeyLimits, Kind};
use serde::{Deserialize, Serialize};

/// Requests through all gateways, over some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// How many.
    pub requests: u64,
    /// Those answered with 429.
    pub refusals: u64,
    /// Those answered with a 5xx status or cut short, and the chat page's that were turned down.
    pub errors: u64,
    /// The median TTFT, if any reply began.
    pub ttft_p50_ms: Option<f64>,
    /// The 99th percentile of the same.
    pub ttft_p99_ms: Option<f64>,
}

/// A key, a join token or all the patrons, with its use in the last day.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Key {
    /// It differs between keys that have had the same name. `None` for the patrons.
    #[serde(default)]
    pub id: Option<String>,
    /// What the operator calls it.
    pub name: String,
    /// `None` for the patrons.
    pub kind: Option<Kind>,
    /// Its limits.
    pub limits: KeyLimits,
    /// Requests that it made.
    pub requests: u64,
    /// Those answered with 429.
    pub refusals: u64,
    /// Those that failed, as in [`Traffic::errors`].
    #[serde(default)]
    pub errors: u64,
    /// Tokens in its prompts.
    pub prompt_tokens: u64,
    /// Tokens in its replies.
    pub reply_tokens: u64,
    /// A join token's terminals that are connected now.
    pub terminals: u32,
    /// How many times one of them was sent a chat.
    pub chats_read: u64,
    /// Their draft tokens that were accepted.
    pub accepted_tokens: u64,
}

impl Traffic {
    pub(super) fn of(counts: &Counts) -> Self {
        Self {
            requests: counts.sum(|count| matches!(count, Count::Requests(_))),
            refusals: counts.sum(|count| matches!(count, Count::Refusals(_))),
            errors: counts.sum(|count| matches!(count, Count::Errors(_))),
            ttft_p50_ms: counts.ttft_ms(0.5),
            ttft_p99_ms: counts.ttft_ms(0.99),
        }
    }
}

/// The rows of the dashboard's table: first the patrons, and then every key and join token by name.
pub(super) fn list(grants: &[Grant], day: &Counts, reports: &[&Report]) -> Vec<Key> {
    let of_caller = |caller| Key {
        requests: day.get(Count::Requests(caller)),
        refusals: day.get(Count::Refusals(caller)),
        errors: day.get(Count::Errors(caller)),
        prompt_tokens: day.get(Count::PromptTokens(caller)),
        reply_tokens: day.get(Count::ReplyTokens(caller)),
        ..Key::default()
    };
    let of_grant = |grant: &Grant| {
        let token = grant.token_id();
        let connected = reports.iter().filter_map(|report| report.work.join_tokens.get(&token));
        Key {
            id: Some(grant.caller().to_string()),
            name: grant.name.clone(),
            kind: Some(grant.kind),
            limits: grant.limits,
            terminals: connected.map(|used| used.peers).sum(),
            chats_read: day.get(Count::ChatsRead(token)),
            accepted_tokens: day.get(Count::AcceptedTokens(token)),
            ..of_caller(grant.caller())
        }
    };
    let mut keys: Vec<_> = grants.iter().map(of_grant).collect();
    keys.sort_by(|a, b| a.name.cmp(&b.name));
    keys.insert(0, Key { name: "all patrons".into(), ..of_caller(CallerId::of_patron(0)) });
    keys
}
