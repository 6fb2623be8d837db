//! The reference way to generate a reply, one token at a time. Every faster way must give the same
//! tokens.

use crate::{
    Chat, Ending, Fingerprint, Finish, LogitProcessors, Logits, Logprobs, Message, Model,
    ReplyParts, ReplyReader, Request, Role, Segment, Token, Tokenizer, ToolCall, Unservable,
    block_table,
};

/// The rule for the answer in a fingerprint's constrained reply. It is spelt out so that a change in how
/// schemas become grammars does not change the fingerprint, to which a ledger is tied. Such a change cannot
/// make anchors disagree, since the ledger stores each reply's grammar.
const FIXED_ANSWER: &str = concat!(
    r#"%json {"type": "object", "required": ["a"], "properties": {"a": {"type": "string"}}, "#,
    r#""additionalProperties": false, "x-guidance": "#,
    r#"{"whitespace_flexible": false, "item_separator": ", ", "key_separator": ": "}}"#,
);

/// A complete reply.
#[derive(Clone, Debug, PartialEq)]
pub struct Reply {
    /// Every token drawn, including the one that ended it.
    pub tokens: Vec<Token>,
    /// The answer, without the stop string.
    pub text: String,
    /// What a thinking model thought first.
    pub reasoning: String,
    /// The calls that it completed.
    pub tool_calls: Vec<ToolCall>,
    /// One for each token, if the request asked for them.
    pub logprobs: Vec<Logprobs>,
    /// Why there are no more.
    pub finish: Finish,
}

/// Answers one token at a time, with no batch and no drafts. It uses the first blocks of the
/// model's KV cache, and frees them afterwards.
pub fn generate(model: &mut dyn Model, request: &Request) -> Reply {
    generate_watching(model, request, |_| {})
}

/// A digest of the model's weights, and of its logits and tokens on fixed inputs.
///
/// It covers what is computed rather than how, so two releases that compute alike may serve
/// together. It uses the first blocks of the model's KV cache, and frees them afterwards.
pub fn fingerprint(model: &mut dyn Model) -> Fingerprint {
    let tokenizer = model.tokenizer();
    let mut digest = blake3::Hasher::new();
    digest.update(&model.weights_fingerprint().0).update(&tokenizer.fingerprint().0);
    let context_tokens = model.context_tokens();
    let prepare = |chat: &Chat| chat.prepare(&*tokenizer, context_tokens, 1);
    let chats = fixed_chats();
    let plain = chats.iter().map(|chat| prepare(chat).expect("`check_fixed_chats` has passed"));
    // This also starts the first grammar workers, before any stream has to wait for them.
    // A busy machine can fail a grammar's trial, which must not change the fingerprint.
    let constrained = (0..5).find_map(|_| constrained(&chats[1], &*tokenizer, context_tokens));
    for request in plain.chain(constrained) {
        let reply = generate_watching(model, &request, |logits| digest_logits(&mut digest, logits));
        for token in request.prompt.iter().chain(&reply.tokens) {
            digest.update(&token.0.to_le_bytes());
        }
    }
    digest.finalize().into()
}

/// Fails if the model's template and context leave no room for the chats that [`fingerprint`] runs.
pub fn check_fixed_chats(model: &dyn Model) -> Result<(), Unservable> {
    let prepare = |chat: &Chat| chat.prepare(&*model.tokenizer(), model.context_tokens(), 1);
    fixed_chats().iter().try_for_each(|chat| prepare(chat).map(drop))
}

/// Adds every bit of `logits` to a digest, in whatever order they were listed.
fn digest_logits(digest: &mut blake3::Hasher, logits: &Logits) {
    for (token, logit) in logits.by_token() {
        digest.update(&token.0.to_le_bytes()).update(&logit.to_le_bytes());
    }
}

/// The chats whose replies go into the fingerprint. Between them, they take every path through the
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
        is_sample: true,
        ..Chat::new(messages.to_vec())
    })
}

/// The request for the same chat with a grammar and other logit processors. A model whose vocabulary
/// cannot spell JSON has none.
fn constrained(chat: &Chat, tokenizer: &dyn Tokenizer, context_tokens: usize) -> Option<Request> {
    let processors = LogitProcessors {
        logit_bias: vec![(Token(0), 1.0)],
        repetition_penalty: 1.5,
        frequency_penalty: 1.0,
        presence_penalty: 1.0,
        min_p: 0.1,
        grammar: None,
    };
    let chat =
        Chat { json_schema: Some("{}".into()), processors, max_tokens: Some(16), ..chat.clone() };
    let mut request = chat.prepare_untried(tokenizer, context_tokens, 1).ok()?;
    request.processors.grammar =
        Some(tokenizer.grammars().for_answer(FIXED_ANSWER, &request.format));
    request.try_grammar(&chat, 0, 0, tokenizer).ok()?;
    Some(request)
}

fn generate_watching(
    model: &mut dyn Model,
    request: &Request,
    mut watch: impl FnMut(&Logits),
) -> Reply {
    let tokenizer = model.tokenizer();
    let mut ending = Ending::new(request, tokenizer.clone());
    let mut sampler = request.sampler(&*tokenizer, &[]);
    let (mut tokens, mut logprobs) = (Vec::new(), Vec::new());
    let table = block_table(model, 0, request.prompt.len() + request.max_tokens as usize);
    let mut input = request.prompt.clone();
    let finish = loop {
        if !sampler.can_sample() {
            break Finish::GrammarLimit;
        }
        let index = request.prompt.len() + tokens.len();
        let (blocks, cached) = (table.clone(), index - input.len());
        model.forward(&[Segment { blocks, cached, tokens: input, drafts: vec![], samples: true }]);
        let logits = &model.logits(0, None);
        watch(logits);
        let token = sampler.sample(logits, index);
        tokens.push(token);
        logprobs.extend(request.logprobs.map(|top| Logprobs::new(logits, token, top)));
        if let Some(finish) = ending.push(token) {
            break sampler.finish(token, finish);
        }
        input = vec![token];
    };
    table.into_iter().for_each(|block| model.free(block));

    let bytes: Vec<u8> = tokens.iter().flat_map(|&token| tokenizer.bytes(token)).copied().collect();
    let mut reader = ReplyReader::of(request);
    let mut parts = reader.push(&bytes);
    parts.extend(&reader.finish());
    let ReplyParts { reasoning, content: text, calls: tool_calls } = parts;
    Reply { tokens, text, reasoning, tool_calls, logprobs, finish }
}
