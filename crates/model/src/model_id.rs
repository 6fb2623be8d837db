//! The id by which a ledger first knows a model. It is what release 0.3.0 called the fingerprint, and
//! stored ledgers hold it, so nothing here may change.

use crate::fingerprint::{digest_replies, processors};
use crate::{
    Chat, Fingerprint, Message, Model, PromptVersion, Request, RequestSettings, Role, Tokenizer,
    Unservable,
};

/// The rule for the answer in the constrained reply. It is spelt out so that a change in how
/// schemas become grammars does not change the id, to which a ledger is tied. Such a change cannot
/// make anchors disagree, since the ledger stores each reply's grammar.
const FIXED_ANSWER: &str = concat!(
    r#"%json {"type": "object", "required": ["a"], "properties": {"a": {"type": "string"}}, "#,
    r#""additionalProperties": false, "x-guidance": "#,
    r#"{"whitespace_flexible": false, "item_separator": ", ", "key_separator": ": "}}"#,
);

/// A digest of the model as it was loaded, and of its logits and tokens on fixed chats. It uses the first
/// blocks of the model's KV cache, and frees them afterwards.
pub fn model_id(model: &mut dyn Model) -> Fingerprint {
    let tokenizer = model.tokenizer();
    let mut digest = blake3::Hasher::new();
    digest.update(&model.weights_and_settings().0).update(&tokenizer.fingerprint().0);
    let context_tokens = model.context_tokens();
    let prepare = |chat: &Chat| chat.prepare(&*tokenizer, context_tokens, 1);
    let chats = fixed_chats();
    let plain = chats.iter().map(|chat| prepare(chat).expect("`check_fixed_chats` has passed"));
    // This also starts the first grammar workers, before any stream has to wait for them.
    // A busy machine can fail a grammar's trial, which must not change the id.
    let constrained = (0..5).find_map(|_| constrained(&chats[1], &*tokenizer, context_tokens));
    digest_replies(&mut digest, model, &Vec::from_iter(plain.chain(constrained)));
    digest.finalize().into()
}

/// Fails if the model's template and context leave no room for the chats that [`model_id`] runs.
pub fn check_fixed_chats(model: &dyn Model) -> Result<(), Unservable> {
    let prepare = |chat: &Chat| chat.prepare(&*model.tokenizer(), model.context_tokens(), 1);
    fixed_chats().iter().try_for_each(|chat| prepare(chat).map(drop))
}

/// The chats whose replies go into the id. Between them, they take every path through the
/// template and the sampler.
fn fixed_chats() -> [Chat; 3] {
    let messages = [
        (Role::System, "You work at a library's help desk."),
        (Role::User, "Is the café open at 9:30? 📚"),
        (Role::Assistant, "Yes."),
        (Role::User, "How do I renew a book?"),
    ]
    .map(|(role, content)| Message::new(role, content));
    [(0.0, 0, 1.0), (0.7, 0, 1.0), (1.5, 8, 0.9)].map(|(temperature, top_k, top_p)| Chat {
        temperature,
        top_k,
        top_p,
        max_tokens: Some(32),
        ignore_eos: true,
        settings: RequestSettings { prompt_version: PromptVersion::V0, ..Default::default() },
        ..Chat::new(messages.to_vec())
    })
}

/// The request for the same chat with a grammar and other logit processors. A model whose vocabulary
/// cannot spell JSON has none.
fn constrained(chat: &Chat, tokenizer: &dyn Tokenizer, context_tokens: usize) -> Option<Request> {
    let processors = processors();
    let chat =
        Chat { json_schema: Some("{}".into()), processors, max_tokens: Some(16), ..chat.clone() };
    let (mut request, _) = chat.prepare_untried(tokenizer, context_tokens, 1).ok()?;
    request.processors.grammar =
        Some(tokenizer.grammars().for_answer(FIXED_ANSWER, &request.format, tokenizer)?);
    Some(request)
}
