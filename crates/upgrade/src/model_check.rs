//! Finds out whether an old ledger was written with the model that is loaded now. That must be known
//! before the upgrade, since afterwards the operator could not go back to the old program.
//!
//! Format 5 recorded neither the model's name nor its vocabulary, and recorded its fingerprint only if
//! `init` had made a model folder. But a reply's tokens follow from its request. So a model that gives
//! a running reply's first tokens again is the one that began it.
//!
//! A fingerprint also covers some prompts, so it changes if this release renders a model's chat template
//! otherwise than the old one did. Only the operator can tell that from a change of the weights.

use std::cmp::Reverse;
use std::time::Duration;

use model::{Fingerprint, Model, Request};

use crate::convert;
use crate::error::Error;
use crate::old::expiring::Expired;
use crate::old::records::Running;
use crate::old::state::{Records, State};

/// All of a ledger's running replies have one model, so the few longest can speak for the rest.
const CHECKED_REPLIES: usize = 4;
const CHECKED_TOKENS: usize = 64;

/// The model that the upgraded anchor has loaded.
pub struct LoadedModel<'a> {
    /// The model itself, which is run if an old ledger does not say which model it had.
    pub model: &'a mut dyn Model,
    /// What clients call it.
    pub name: String,
    /// See [`ledger::Settings::cancel_replies_of`].
    pub cancel_replies_of: Option<Fingerprint>,
    /// The fingerprint that the earlier release gave to this same model, by the operator's word.
    pub same_as: Option<Fingerprint>,
}

/// Makes `loaded` the state's model, and cancels the unfinished replies of any other. Fails if the ledger
/// served another, unless the operator has given that one up.
pub(crate) fn bind_to_model(state: &mut State, loaded: LoadedModel<'_>) -> Result<(), Error> {
    let own = model::model_id(loaded.model).0;
    let vocabulary = loaded.model.tokenizer().text_fingerprint().0;
    let mut running = Vec::from_iter(state.running.values());
    running.sort_by_key(|stream| Reverse(stream.text.tokens.len()));
    let old = Fingerprint(state.target.model.unwrap_or_default());
    let is_same = match state.target.model {
        Some(recorded) if recorded == own => true,
        Some(_) if loaded.same_as != Some(old) => false,
        _ => {
            state.target.vocabulary.is_none_or(|recorded| recorded == vocabulary)
                && running.iter().take(CHECKED_REPLIES).all(|it| repeats(loaded.model, it))
        }
    };
    if !is_same && loaded.cancel_replies_of != Some(old) {
        return Err(Error::OtherModel(old));
    }

    let abandoned = state.ended.entries.values().filter_map(|it| it.value.abandoned.as_ref());
    let unfinished = state.running.values().map(|it| &it.request).chain(abandoned.map(|it| &it.0));
    let foreign = unfinished.filter(|it| !is_same || it.model.is_some_and(|model| model != old.0));
    Vec::from_iter(foreign.map(|it| it.stream)).into_iter().for_each(|it| state.cancel(it));
    if !is_same {
        state.target.names.clear();
        if state.target.vocabulary != Some(vocabulary) {
            state.expire(Records::EndedStreams, Expired::WrittenBy(Duration::MAX));
        }
    }
    (state.target.model, state.target.vocabulary) = (Some(own), Some(vocabulary));
    state.target.names.insert(loaded.name);
    Ok(())
}

/// Whether `model` begins this reply as it was begun.
fn repeats(model: &mut dyn Model, stream: &Running) -> bool {
    let request = convert::generation(stream.request.generation.clone());
    let begun = &stream.text.tokens[..stream.text.tokens.len().min(CHECKED_TOKENS)];
    let vocabulary_size = model.tokenizer().vocabulary_size();
    let fits = request.prompt.len() + request.max_tokens as usize <= model.context_tokens()
        && request.prompt.iter().all(|token| token.0 < vocabulary_size);
    let request = Request { max_tokens: begun.len() as u32, ..request };
    let mut again = || model::generate(model, &request).tokens.into_iter().map(|token| token.0);
    fits && (begun.is_empty() || again().eq(begun.iter().copied()))
}
