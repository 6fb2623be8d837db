//! The fields of other servers' requests that would change the reply, and that draftmesh does not
//! honour. Any other unknown field is ignored, unless it [asks for privacy](super::privacy_requests).
//! A test walks the types of OpenAI's and Anthropic's SDKs,
//! and fails for a field that is neither read, nor refused, nor listed in docs/api.md as ignored.

use model::{Chat, LastTurn};
use serde_json::Value;

use crate::http::error::ApiError;

/// Fields' names, and the JSON values at which those fields change nothing and are accepted. A name
/// such as `tools.async` is a path, which goes through every item of an array.
pub(crate) type Fields = &'static [(&'static str, &'static [&'static str])];

const NEVER: &[&str] = &[];
pub(crate) const EMPTY: &[&str] = &[r#""""#, "[]", "{}"];
const FALSE: &[&str] = &["false"];
const TRUE: &[&str] = &["true"];
const ZERO: &[&str] = &["0"];
const ONE: &[&str] = &["1"];
const NO_LIMIT: &[&str] = &["0", "-1"];

/// They come from OpenAI, vLLM, llama.cpp, SGLang, TGI, Ollama, OpenRouter, KoboldCpp, NIM, TabbyAPI,
/// Mistral, text-generation-webui and `transformers`. A setting that only tunes one of these, as
/// `mirostat_tau` does, changes nothing by itself and is left out.
pub(crate) const IN_ANY_REQUEST: Fields = &[
    // Constraints on the reply.
    ("grammar ebnf regex json_schema structural_tag structured_outputs format", EMPTY),
    ("guided_json guided_regex guided_choice guided_grammar guided_whitespace_pattern", EMPTY),
    ("grammar_string regex_pattern response_schema guided_decoding nvext", EMPTY),
    ("bad_words_ids force_words_ids suppress_tokens", EMPTY),
    ("allowed_token_ids bad_words banned_tokens banned_strings custom_token_bans", EMPTY),
    // Sampling.
    ("num_beams length_penalty guidance_scale n_cmpl num_return_sequences", ONE),
    ("random_seed", NEVER),
    ("sampler_seed", &["-1"]),
    ("typical_p typical tfs_z tfs encoder_repetition_penalty", ONE),
    ("mirostat mirostat_mode dynatemp_range dry_multiplier xtc_probability", ZERO),
    ("top_a smoothing_factor no_repeat_ngram_size epsilon_cutoff eta_cutoff penalty_alpha", ZERO),
    ("min_keep", &["0", "1"]),
    ("top_n_sigma nsigma adaptive_target", NO_LIMIT),
    ("use_beam_search dynamic_temperature watermark ban_eos_token", FALSE),
    ("do_sample", TRUE),
    ("samplers sampler_order logits_processors custom_logit_processor", EMPTY),
    ("options sampling_params parameters vllm_xargs lora lora_path", EMPTY),
    ("generation_config negative_prompt", EMPTY),
    // The reply's length and end.
    ("min_tokens min_new_tokens min_length n_indent", ZERO),
    ("t_max_predict_ms", NO_LIMIT),
    ("max_length max_gen_len", NEVER),
    ("stop_token_ids stop_sequences stop_sequence stopping_strings stop_strings stop_regex", EMPTY),
    ("stop_words eos_token_id", EMPTY),
    ("include_stop_str_in_output no_stop_trim", FALSE),
    // The prompt.
    ("chat_template template system system_prompt documents", EMPTY),
    ("template_vars template_kwargs instruction_template response_prefix memory", EMPTY),
    ("continue_ raw safe_prompt token_healing", FALSE),
    ("truncate_prompt_tokens truncate prompt_embeds conversation", NEVER),
    ("suffix input_prefix input_suffix images image_data", EMPTY),
    // Reasoning.
    (
        "think thinking enable_thinking thinking_budget thinking_token_budget reasoning_budget",
        NEVER,
    ),
    // What the reply holds.
    ("return_full_text return_tokens_as_token_ids post_sampling_probs", FALSE),
    ("skip_special_tokens", TRUE),
    ("prompt_logprobs", NEVER),
    ("n_probs", ZERO),
    ("modalities", &[r#"["text"]"#, "[]"]),
    ("audio web_search_options moderation", NEVER),
    ("functions plugins", EMPTY),
    ("function_call", &[r#""none""#, r#""auto""#]),
];

/// These refuse only a request that would start a stream. An earlier release ignored them, so a repeat
/// that has one may belong to a stream that exists.
pub(crate) const IN_A_NEW_REQUEST: Fields = &[
    // Python's SDKs merge this into the body. Sent as it is, it would hide a field such as `private`.
    ("extra_body extraBody", EMPTY),
    // The reply.
    ("verbosity text.verbosity", &[r#""medium""#]),
    ("num_ctx output_config.task_budget resumption.token", NEVER),
    ("prompt_cache_options.prewarm", FALSE),
    // Reasoning.
    ("include_reasoning separate_reasoning", TRUE),
    ("reasoning_format", &[r#""auto""#, r#""deepseek""#, r#""parsed""#]),
    ("reasoning.context", &[r#""auto""#, r#""current_turn""#]),
    ("reasoning.mode", &[r#""standard""#]),
    ("reasoning.experimental", EMPTY),
    ("reasoning.max_tokens", NEVER),
    ("reasoning.enabled", TRUE),
    ("reasoning.exclude", FALSE),
    // The conversation.
    ("context_management.type context_management.compact_threshold", NEVER),
    ("messages.clear_at", &[r#""never""#]),
    ("messages.output_config", EMPTY),
    // Tools, and earlier calls.
    ("tools.allowed_callers tools.function.allowed_callers", &[r#"["direct"]"#]),
    ("tools.defer_loading tools.function.defer_loading tools.async input.async", FALSE),
    ("tools.output_schema input.namespace messages.content.toolset_name", EMPTY),
    ("input.caller.type messages.content.caller.type", &[r#""direct""#]),
    ("messages.content.status", &[r#""completed""#, r#""failed""#]),
];

/// The same for what only a completion's choices can hold.
pub(crate) const WITHOUT_CHOICES: Fields = &[("return_token_ids return_token_origins", FALSE)];

/// The same for what only the reply of Chat Completions reports.
pub(crate) const WITHOUT_SOURCES: Fields = &[("reuse_sources", NEVER)];

/// The same for what only the Messages API has.
pub(crate) const OUTSIDE_MESSAGES: Fields = &[("output_config output_format", EMPTY)];

/// The same for an API that has no log probabilities.
pub(crate) const WITHOUT_LOGPROBS: Fields = &[("top_logprobs", ZERO)];

/// The same for what only a chat template can do.
pub(crate) const WITHOUT_A_TEMPLATE: Fields =
    &[("reasoning_effort", NEVER), ("tool_choice", &[r#""none""#, r#""auto""#])];

/// What only a prompt that the caller has written whole can have.
pub(super) const WITH_MESSAGES: Fields = &[("echo", FALSE)];

/// How Chat Completions alone is told whether to continue the last message.
pub(crate) const OUTSIDE_CHAT_COMPLETIONS: Fields =
    &[("add_generation_prompt", TRUE), ("continue_final_message", FALSE)];

/// What only the Responses API has.
pub(crate) const IN_COMPLETIONS: Fields =
    &[("previous_response_id instructions input text reasoning", EMPTY)];

/// What only the other two APIs have, and OpenAI's stored prompts.
pub(crate) const IN_RESPONSES: Fields = &[
    ("messages prompt reasoning_effort", NEVER),
    ("response_format", &[r#"{"type": "text"}"#]),
    ("logprobs", FALSE),
    ("n", ONE),
];

/// What Anthropic's own servers would run or keep, and what only Chat Completions and Completions have.
pub(crate) const IN_MESSAGES: Fields = &[
    ("mcp_servers container", EMPTY),
    ("compaction thread prompt reasoning_effort response_format", NEVER),
    ("parallel_tool_calls", TRUE),
    ("logprobs", FALSE),
    ("n", ONE),
];

/// What would change a vector in vLLM, llama.cpp, SGLang, Text Embeddings Inference, Infinity, Ollama,
/// NIM, Mistral, Voyage, Jina or Cohere.
pub(crate) const IN_EMBEDDINGS: Fields = &[
    // The text that the model reads.
    ("messages prompt_name input_type task task_type max_tokens", NEVER),
    ("instruction prompt chat_template options lora lora_path extra_body extraBody", EMPTY),
    ("modality", &[r#""text""#]),
    ("truncate_prompt_tokens", &["-1"]),
    ("add_special_tokens truncate truncation", TRUE),
    ("truncation_side truncation_direction", &[r#""right""#, r#""Right""#]),
    // The vector.
    ("normalize normalized embd_normalize use_activation activation pooling", NEVER),
    ("output_dimension output_dimensionality truncate_dim", NEVER),
    ("late_chunking return_multivector", FALSE),
    // How its numbers are written.
    ("embed_dtype output_dtype embedding_type precision", &[r#""float32""#, r#""float""#]),
    ("embedding_types", &[r#"["float"]"#]),
    ("endianness", &[r#""little""#, r#""native""#]),
];

/// What would change a score in Cohere, Jina, vLLM, Text Embeddings Inference, Infinity or Voyage, or the
/// number of results.
pub(crate) const IN_RERANKING: Fields = &[
    ("rank_fields", &[r#"["text"]"#]),
    ("max_chunks_per_doc", ONE),
    ("max_tokens_per_doc max_tokens_per_query max_doc_length top_k documents.image", NEVER),
    ("instruction chat_template_kwargs extra_body extraBody", EMPTY),
    ("truncate_prompt_tokens", &["-1"]),
    ("truncate truncation use_activation activation", TRUE),
    ("truncation_side truncation_direction", &[r#""right""#, r#""Right""#]),
    ("raw_scores return_embeddings", FALSE),
];

/// What would change the tokens of a prompt that the caller has written whole.
pub(crate) const WITH_A_TEXT: Fields =
    &[("add_special_tokens add_special add_bos_token parse_special", TRUE)];

/// What asks `/tokenize` for each token's text.
pub(crate) const IN_TOKENIZING: Fields = &[("with_pieces return_token_strs", FALSE)];

/// The window of a penalty. Here it is always the whole text.
pub(crate) const WITH_A_PENALTY: Fields =
    &[("repeat_last_n", &["-1"]), ("repetition_penalty_range rep_pen_range", ZERO)];

/// Refuses the first of `fields` that `body` gives a value that is not harmless.
pub(crate) fn refuse(body: &Value, fields: Fields) -> Result<(), ApiError> {
    for (paths, harmless) in fields {
        if let Some(field) = paths.split(' ').find_map(|path| first_harmful(body, path, harmless)) {
            return Err(ApiError::unsupported(field.trim_start_matches('.')));
        }
    }
    Ok(())
}

/// Where `path` first leads from `value` to a value that is not `harmless`, such as `.tools[2].async`.
fn first_harmful(value: &Value, path: &str, harmless: &[&str]) -> Option<String> {
    if path.is_empty() {
        let mut harmless = harmless.iter().map(|it| it.parse::<Value>().expect("it is JSON"));
        let is_same = |it: Value| it == *value || it.is_number() && it.as_f64() == value.as_f64();
        return (!value.is_null() && !harmless.any(is_same)).then(String::new);
    }
    if let Value::Array(items) = value {
        let within =
            |(index, item)| Some(format!("[{index}]{}", first_harmful(item, path, harmless)?));
        return items.iter().enumerate().find_map(within);
    }
    let (name, rest) = path.split_once('.').unwrap_or((path, ""));
    Some(format!(".{name}{}", first_harmful(value.get(name)?, rest, harmless)?))
}

/// The values that [`OUTSIDE_CHAT_COMPLETIONS`] accepts ask for a new turn, so they are harmless only if `chat` begins one.
pub(crate) fn refuse_new_turn(body: &Value, chat: &Chat) -> Result<(), ApiError> {
    match chat.last_turn {
        LastTurn::Closed => Ok(()),
        _ => refuse(body, &[("add_generation_prompt continue_final_message", NEVER)]),
    }
}

/// `best_of` changes nothing if every one of those replies is returned.
pub(crate) fn refuse_best_of(body: &Value) -> Result<(), ApiError> {
    let choices = body.get("n").map_or(Some(1.0), Value::as_f64);
    match body.get("best_of").map(Value::as_f64) == Some(choices) {
        true => Ok(()),
        false => refuse(body, &[("best_of", ONE)]),
    }
}
