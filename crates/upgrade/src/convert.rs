//! Turns an old state into today's types.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledger::inherited::{Contents, Progress, Record, Reply, Roster};
use model::{
    Arguments, CallFormat, CallId, Fingerprint, Finish, LogitProcessors, Logprobs, ParameterTags,
    Reasoning, ReplyFormat, Request, Sampling, TextParameter, Token,
};
use protocol::drafting::TicketKey;
use protocol::export::Export;
use protocol::keys::{Grant, KeyLimits, Kind};
use protocol::page::{self, Page};
use protocol::serving::{DraftCounts, DraftSource, End, Opened, Origin};
use protocol::{AccountId, AnchorId, CacheScope, ChatId, Position, Privacy, StreamId};

use crate::old::expiring::Expiring;
use crate::old::state::State;
use crate::old::{self, keys, records};

/// What a new ledger takes over from `state`, which must name its model.
///
/// Requests that awaited admission are left out, since no client had been told of them. So is an order
/// to change the model, which the operator can repeat.
pub(crate) fn contents(mut state: State) -> Contents {
    let (now, roster) = (state.retention_now, std::mem::take(&mut state.roster));
    let anchors =
        |list: BTreeMap<_, _>| list.into_iter().map(|(id, at)| (AnchorId(id), at)).collect();
    Contents {
        replies: replies(&mut state),
        export: Export { page: page(state.page), ..export(state.grants) },
        model: state.target.model.map(Fingerprint).zip(state.target.vocabulary.map(Fingerprint)),
        model_names: state.target.names,
        anchors: state.anchors.iter().map(|(&id, it)| (AnchorId(id), it.draining)).collect(),
        roster: Roster {
            next_id: AnchorId(roster.next_id),
            invited: roster.invited.into_iter().map(|(at, id)| (at, AnchorId(id))).collect(),
            removals: roster.removals,
            survivors: roster.survivors.map(anchors),
        },
        tombstones: aged(state.tombstones, now, StreamId, drop),
        private_chats: aged(state.private_chats, now, ChatId, privacy),
    }
}

pub(crate) fn export(grants: keys::Grants) -> Export {
    Export::of(grants.0.into_values().map(grant))
}

fn aged<K: Ord, V, Key, Value>(
    map: Expiring<K, V>,
    now: Duration,
    key: impl Fn(K) -> Key,
    value: impl Fn(V) -> Value,
) -> Vec<Record<Key, Value>> {
    let records = map.entries.into_iter().map(|(id, entry)| Record {
        key: key(id),
        value: value(entry.value),
        account: AccountId(entry.account),
        age: now.saturating_sub(entry.written),
    });
    records.collect()
}

/// Every running or stored reply. One that had been stopped because no gateway followed it runs on.
fn replies(state: &mut State) -> Vec<Record<StreamId, Reply>> {
    let mut streams = std::mem::take(&mut state.ended);
    for (id, stream) in std::mem::take(&mut state.running) {
        let account = stream.request.account;
        streams.insert(id, state.entry(stream.into_ended(records::End::Abandoned), account, 0));
    }
    let mut replies = aged(streams, state.retention_now, StreamId, |it| reply(it, state));
    // The choices of a completion were admitted one by one, and its client was answered only after the last.
    let mut admitted = BTreeMap::<_, u8>::new();
    replies.iter().for_each(|it| *admitted.entry(it.key.completion()).or_default() += 1);
    replies.retain(|it| admitted[&it.key.completion()] >= choices(&it.value.opened.label));
    replies
}

/// The label of a completion with several choices is their number. That of a response is much longer.
fn choices(label: &[u8]) -> u8 {
    if let [choices] = label { *choices } else { 1 }
}

fn reply(ended: records::Ended, state: &State) -> Reply {
    let records::Ended { body, description: mut old, text, .. } = ended;
    if state.is_format_5 {
        old.model = state.target.names.first().cloned().unwrap_or_default();
        // A response's label ended with its privacy, which is now the ledger's to keep.
        if old.label.len() > 1 {
            old.privacy = old
                .privacy
                .max(old::decode(&old.label.split_off(old.label.len() - 1)).unwrap_or_default());
        }
    }
    let progress = match ended.abandoned.map(|it| it.0) {
        Some(request) => Progress::Running {
            generation: Arc::new(generation(request.generation)),
            chat: ChatId(request.chat),
            cache_scope: CacheScope {
                id: request.cache_scope.0,
                common_tokens: request.cache_scope.1,
            },
            ticket_key: TicketKey(request.ticket_key),
            choices: choices(&old.label),
        },
        None => Progress::Ended(end(ended.end)),
    };
    let opened = Opened {
        owner: AnchorId(old.owner),
        model: old.model,
        seed: old.seed,
        prompt_tokens: old.prompt_tokens,
        created: old.created,
        committed: Position::after(&text.tokens),
        ended: matches!(progress, Progress::Ended(_)),
        privacy: privacy(old.privacy).into(),
        format: format(old.format),
        label: old.label.into(),
        sealed: false,
        key: None,
    };
    let logprobs = |(logprob, top)| Logprobs { logprob, top: weighted(top).into() };
    Reply {
        body,
        opened,
        tokens: text.tokens.into_iter().map(Token).collect(),
        logprobs: text.logprobs.into_iter().map(logprobs).collect(),
        origins: text.origins.into_iter().map(origin).collect(),
        progress,
    }
}

pub(crate) fn generation(old: records::Generation) -> Request {
    let records::Generation { key, temperature, top_k, top_p, .. } = old;
    Request {
        prompt: old.prompt.into_iter().map(Token).collect(),
        seed: old.seed,
        sampling: Sampling { key, temperature, top_k, top_p, banned: old.banned.map(Token) },
        processors: LogitProcessors {
            grammar: old.grammar,
            logit_bias: weighted(old.logit_bias),
            repetition_penalty: old.repetition_penalty,
            frequency_penalty: old.frequency_penalty,
            presence_penalty: old.presence_penalty,
            min_p: old.min_p,
        },
        logprobs: old.logprobs,
        extras: model::Extras { origins: old.origins, ..Default::default() },
        format: format(old.format),
        max_tokens: old.max_tokens,
        stop: old.stop,
    }
}

fn weighted(tokens: Vec<(old::Token, f32)>) -> Vec<(Token, f32)> {
    tokens.into_iter().map(|(token, weight)| (Token(token), weight)).collect()
}

fn format(old: records::ReplyFormat) -> ReplyFormat {
    let reasoning = match old.reasoning {
        records::Reasoning::None => Reasoning::None,
        records::Reasoning::Possible => Reasoning::Possible,
        records::Reasoning::Begun => Reasoning::Begun,
    };
    ReplyFormat {
        reasoning,
        calls: old.calls.map(|it| Box::new(call_format(*it))),
        json: old.json.into(),
    }
}

fn call_format(old: records::CallFormat) -> CallFormat {
    let records::CallFormat { open, middle, between, close, id, parameters } = old;
    let id = id.map(|(open, close, follows_name)| CallId { open, close, follows_name });
    let parameters = parameters.map(|records::ParameterTags { open, separator, close, texts }| {
        let text = |(tool, key, is_nullable)| TextParameter { tool, key, is_nullable };
        ParameterTags { open, separator, close, texts: texts.into_iter().map(text).collect() }
    });
    let arguments = parameters.map_or(Arguments::Json, Arguments::Tagged);
    CallFormat { open, middle, between, close, id, arguments }
}

fn origin((anchor, source): (old::AnchorId, Option<records::DraftSource>)) -> Origin {
    let drafted_by = source.map(|source| match source {
        records::DraftSource::Peer => DraftSource::Peer,
        records::DraftSource::Anchor => DraftSource::Anchor,
    });
    Origin { anchor: AnchorId(anchor), drafted_by }
}

fn end(old: records::End) -> End {
    let (finish, counts) = match old {
        records::End::Finished(finish, counts) => (finish, counts),
        records::End::Cancelled | records::End::Abandoned => return End::Cancelled,
        records::End::Deadly => return End::Deadly,
    };
    let finish = match finish {
        records::Finish::Stop => Finish::Stop,
        records::Finish::Length => Finish::Length,
        records::Finish::GrammarLimit => Finish::GrammarLimit,
        records::Finish::InvalidLogits => Finish::InvalidLogits,
    };
    let records::DraftCounts { passes, drafted, accepted, passes_by_accepted } = counts;
    End::Finished(finish, DraftCounts { passes, drafted, accepted, passes_by_accepted })
}

fn privacy(old: records::Privacy) -> Privacy {
    match old {
        records::Privacy::Open => Privacy::Open,
        records::Privacy::Trusted => Privacy::Trusted,
        records::Privacy::Private => Privacy::Private,
    }
}

fn grant(old: keys::Grant) -> Grant {
    let kind = match old.kind {
        keys::Kind::ApiKey => Kind::ApiKey,
        keys::Kind::JoinToken => Kind::JoinToken,
        keys::Kind::OperatorKey => Kind::OperatorKey,
    };
    let (keys::Limits { at_once, per_minute, trusted, terminals, .. }, is_in_force) =
        (old.limits, old.is_in_force());
    let limits =
        KeyLimits { privacy: privacy(old.limits.privacy), at_once, per_minute, trusted, terminals };
    let grant = Grant::with_digest(&old.name, kind, limits, old.digest);
    if is_in_force { grant } else { grant.revoked() }
}

fn page(old: records::Page) -> Page {
    let records::Page {
        revision,
        name,
        greeting,
        logo,
        system_prompt,
        temperature,
        top_p,
        max_tokens,
    } = old;
    let sampling = page::Sampling { temperature, top_p, max_tokens };
    Page { revision, name, greeting, logo: logo.into(), system_prompt, sampling, ..Page::default() }
}
