//! A checkpoint's tokenizer, special tokens and chat templates. The steps that `tokenizer.json` lists
//! must be ones that the backend's tokenizer takes too.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use architecture::Conversion;
use serde::Deserialize;
use serde_json::{Value, json};

use super::folder::Folder;
use super::named_tokens;
use crate::Error;
use crate::error::refuse;

const FILE: &str = "tokenizer.json";
/// How SentencePiece writes a space.
const SPACE_MARK: &str = "\u{2581}";

pub(crate) struct Tokenizer {
    pub(crate) scheme: Scheme,
    /// One for each row of the embeddings.
    pub(crate) tokens: Vec<Token>,
    /// The pairs of tokens that are merged, in the order of their priority.
    pub(crate) merges: Vec<[usize; 2]>,
    /// Whether a word that is a token becomes that token, even if the merges do not lead to it.
    pub(crate) ignores_merges: bool,
    /// The spelling of each token that a chat template knows by a name.
    pub(crate) named: BTreeMap<String, String>,
    pub(crate) bos: Option<usize>,
    /// Whether a text that is no chat gets `bos` put before it.
    pub(crate) adds_bos: bool,
    /// The token that stands for all that end a reply.
    pub(crate) eos: usize,
    pub(crate) end_tokens: BTreeSet<usize>,
    /// The control tokens that no reply may have.
    pub(crate) suppressed: BTreeSet<usize>,
    pub(crate) template: Option<String>,
    pub(crate) template_for_tools: Option<String>,
}

pub(crate) enum Scheme {
    /// `words` is llama.cpp's name for the way in which text is cut into words.
    ByteLevel {
        words: &'static str,
        is_nfc: bool,
    },
    SentencePiece(SpacePrefix),
}

/// Which stretches of text between special tokens get a space put before them.
#[derive(PartialEq)]
pub(crate) enum SpacePrefix {
    None,
    /// The one that begins the text, unless it has a space already.
    First,
    All,
}

#[derive(Clone, Default)]
pub(crate) struct Token {
    pub(crate) spelling: String,
    pub(crate) kind: Kind,
    /// The position of the first merge that makes it.
    pub(crate) rank: Option<usize>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Kind {
    Normal,
    Control,
    /// Text that is always one token.
    Added,
    Byte,
    /// A row that pads the embeddings.
    #[default]
    Unused,
}

#[derive(Deserialize)]
struct Merging {
    vocab: HashMap<String, usize>,
    merges: Vec<Merge>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Merge {
    Pair([String; 2]),
    Spaced(String),
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct AddedToken {
    id: usize,
    content: String,
    special: bool,
    normalized: bool,
    single_word: bool,
    lstrip: bool,
    rstrip: bool,
}

impl Tokenizer {
    pub(super) fn read(folder: &Folder, config: &Conversion) -> Result<Self, Error> {
        let mut file: Value = folder.required(FILE)?;
        let optional = |name| Ok::<Value, Error>(folder.json(name)?.unwrap_or_default());
        let (settings, names) =
            (optional("tokenizer_config.json")?, optional("special_tokens_map.json")?);
        let scheme = scheme(&file)?;
        let generation = optional("generation_config.json")?;
        check_settings(&settings, &generation, &scheme)?;
        let ignores_merges = file["model"]["ignore_merges"] == true;
        let merging = Merging::deserialize(file["model"].take()).map_err(damaged)?;
        let (mut tokens, merges) = merging.tokens(&scheme, config.vocabulary_size)?;
        for (id, added) in added_tokens(&file, &settings)? {
            // Gemma's smallest models have no row for the token that stands for an image.
            if let Some(token) = tokens.get_mut(id) {
                added.replace(token, &scheme)?;
            }
        }

        let id = |spelling: &str| {
            tokens.iter().position(|it| it.kind != Kind::Unused && it.spelling == spelling)
        };
        let names = named_tokens::read(&settings, &names);
        let named = |name: &str| id(names.get(name)?);
        let listed = &generation["eos_token_id"];
        let end_tokens =
            ids(if listed.is_null() { &config.end_tokens } else { listed }, tokens.len())?;
        let suppressed = ids(&generation["suppress_tokens"], tokens.len()).ok();
        let suppressed =
            suppressed.filter(|ids| ids.iter().all(|&id| tokens[id].kind == Kind::Control));
        let what = "suppress_tokens, in generation_config.json, with an ordinary token";
        let suppressed = suppressed.ok_or_else(|| Error::Unsupported(what.into()))?;
        let eos = named("eos_token").or(end_tokens.first().copied());
        let prefix = text_prefix(&file["post_processor"])?.and_then(Value::as_str).and_then(id);
        Ok(Self {
            scheme,
            merges,
            ignores_merges,
            bos: prefix.or(named("bos_token")),
            adds_bos: prefix.is_some(),
            eos: eos.ok_or_else(|| Error::NoFile("token that ends a reply".into()))?,
            end_tokens,
            suppressed,
            template: (folder.text("chat_template.jinja")?)
                .or(template(&settings, "default"))
                .or(template(&optional("chat_template.json")?, "default")),
            template_for_tools: (folder.text("additional_chat_templates/tool_use.jinja")?)
                .or(template(&settings, "tool_use")),
            named: names,
            tokens,
        })
    }
}

/// Refuses the settings that `transformers` applies to every text, and the backend does not. Those for
/// sampling are not among them, since each request has its own.
fn check_settings(tokenizer: &Value, generation: &Value, scheme: &Scheme) -> Result<(), Error> {
    const OF_GENERATION: [&str; 11] = [
        "bad_words_ids",
        "begin_suppress_tokens",
        "exponential_decay_length_penalty",
        "forced_bos_token_id",
        "forced_eos_token_id",
        "min_length",
        "min_new_tokens",
        "no_repeat_ngram_size",
        "sequence_bias",
        "stop_strings",
        "watermarking_config",
    ];
    let is_set = |key: &&str| match &generation[key] {
        Value::Null => false,
        Value::Array(items) => !items.is_empty(),
        other => key.ends_with("_id") || *other != 0,
    };
    if let Some(key) = OF_GENERATION.into_iter().find(is_set) {
        return Err(Error::Unsupported(format!("{key}, in generation_config.json,")));
    }
    let is_byte_level = matches!(scheme, Scheme::ByteLevel { .. });
    refuse([
        (tokenizer["split_special_tokens"] == true, "split_special_tokens"),
        (tokenizer["add_eos_token"] == true, "add_eos_token"),
        (tokenizer["add_prefix_space"] == true && is_byte_level, "add_prefix_space"),
        (!tokenizer["fast_tokenizer_files"].is_null(), "fast_tokenizer_files"),
    ])
}

impl Merging {
    fn tokens(self, scheme: &Scheme, rows: usize) -> Result<(Vec<Token>, Vec<[usize; 2]>), Error> {
        let is_byte_level = matches!(scheme, Scheme::ByteLevel { .. });
        let mut tokens = vec![Token::default(); rows];
        for (spelling, &id) in &self.vocab {
            let free = tokens.get_mut(id).filter(|token| token.kind == Kind::Unused);
            let token = free.ok_or_else(|| damaged("an id is repeated, or beyond vocab_size"))?;
            let is_byte =
                spelling.len() == 6 && spelling.starts_with("<0x") && spelling.ends_with('>');
            token.kind = if is_byte && !is_byte_level { Kind::Byte } else { Kind::Normal };
            token.spelling = spelling.clone();
        }
        let mut merges = Vec::new();
        for merge in self.merges {
            let pair = match merge {
                Merge::Pair(pair) => pair,
                Merge::Spaced(text) => {
                    let (left, right) = text.split_once(' ').unwrap_or((&text, ""));
                    [left.into(), right.into()]
                }
            };
            let made = self.vocab.get(&pair.concat());
            let &id = made.ok_or_else(|| damaged("a merge makes no token"))?;
            let [Some(&left), Some(&right)] = pair.map(|part| self.vocab.get(&part)) else {
                return Err(damaged("a merge joins something that is no token"));
            };
            tokens[id].rank.get_or_insert(merges.len());
            merges.push([left, right]);
        }
        Ok((tokens, merges))
    }
}

impl AddedToken {
    fn replace(self, token: &mut Token, scheme: &Scheme) -> Result<(), Error> {
        let is_prefixed = matches!(scheme, Scheme::SentencePiece(SpacePrefix::All));
        let takes_spaces = self.lstrip || self.rstrip || (self.normalized && is_prefixed);
        if takes_spaces || self.single_word {
            let what =
                format!("the token {:?}, which depends on the spaces around it,", self.content);
            return Err(Error::Unsupported(what));
        }
        // Some models do not mark the tokens that open a turn as special, and a message could forge one.
        let has_bars = [("<|", "|>"), ("<\u{ff5c}", "\u{ff5c}>")]
            .iter()
            .any(|(open, close)| self.content.starts_with(open) && self.content.ends_with(close));
        // Gemma lists its runs of spaces here, but a text reaches them only by merges.
        let is_spaces =
            matches!(scheme, Scheme::SentencePiece(_)) && self.content.contains(SPACE_MARK);
        if self.special || has_bars {
            token.kind = Kind::Control;
        } else if !(is_spaces && token.kind == Kind::Normal) {
            token.kind = Kind::Added;
        }
        token.spelling = self.content;
        Ok(())
    }
}

fn added_tokens(file: &Value, settings: &Value) -> Result<BTreeMap<usize, AddedToken>, Error> {
    let listed = Option::<Vec<AddedToken>>::deserialize(&file["added_tokens"]).map_err(damaged)?;
    let mut tokens = BTreeMap::from_iter(listed.into_iter().flatten().map(|it| (it.id, it)));
    for (id, token) in settings["added_tokens_decoder"].as_object().into_iter().flatten() {
        let parsed = id.parse::<usize>().ok().zip(AddedToken::deserialize(token).ok());
        let fault = || Error::damaged("tokenizer_config.json", "an added token is malformed");
        tokens.extend([parsed.ok_or_else(fault)?]);
    }
    Ok(tokens)
}

fn scheme(file: &Value) -> Result<Scheme, Error> {
    let model = &file["model"];
    let is_given = |key: &&str| !model[key].is_null() && model[key] != "" && model[key] != 0.0;
    let options = ["dropout", "continuing_subword_prefix", "end_of_word_suffix"];
    refuse([(
        model["type"] != "BPE" || options.iter().any(is_given),
        "a tokenizer other than plain BPE",
    )])?;
    let normalizers = steps(&file["normalizer"], "normalizers");
    let splits = steps(&file["pre_tokenizer"], "pretokenizers");
    let found = if model["byte_fallback"] == true {
        space_prefix(&normalizers, &splits).map(Scheme::SentencePiece)
    } else {
        let is_nfc = are(&normalizers, &[json!({"type": "NFC"})]);
        refuse([(!is_nfc && !normalizers.is_empty(), "this tokenizer's normalizer")])?;
        words(&splits).map(|words| Scheme::ByteLevel { words, is_nfc })
    };
    found.ok_or_else(|| Error::Unsupported("this tokenizer's pre-tokenizer".into()))
}

fn space_prefix(normalizers: &[&Value], splits: &[&Value]) -> Option<SpacePrefix> {
    let prepend = json!({"type": "Prepend", "prepend": SPACE_MARK});
    let replace = json!({"type": "Replace", "pattern": {"String": " "}, "content": SPACE_MARK});
    // This finds nothing to cut at, since the spaces have been replaced by then.
    let at_spaces = json!({"type": "Split", "pattern": {"String": " "}, "invert": false});
    let metaspace = |scheme| json!({"type": "Metaspace", "replacement": SPACE_MARK, "prepend_scheme": scheme, "split": false});
    let known = [
        (vec![prepend, replace.clone()], vec![], SpacePrefix::All),
        (vec![replace.clone()], vec![], SpacePrefix::None),
        (vec![replace], vec![at_spaces], SpacePrefix::None),
        (vec![], vec![metaspace("never")], SpacePrefix::None),
        (vec![], vec![metaspace("first")], SpacePrefix::First),
    ];
    known.into_iter().find(|it| are(normalizers, &it.0) && are(splits, &it.1)).map(|it| it.2)
}

fn words(splits: &[&Value]) -> Option<&'static str> {
    const LEAD: &str = r"[^\r\n\p{L}\p{N}]?";
    const UPPER: &str = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]";
    const LOWER: &str = r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]";
    let bytes = |cuts| json!({"type": "ByteLevel", "add_prefix_space": false, "use_regex": cuts});
    let by_regex = |regex: &str| {
        let pattern = json!({"Regex": regex});
        let split =
            json!({"type": "Split", "pattern": pattern, "behavior": "Isolated", "invert": false});
        vec![split, bytes(false)]
    };
    let regex = |letters: &str, digits: &str, breaks: &str| {
        by_regex(&format!(
            r"{letters}|\p{{N}}{digits}| ?[^\s\p{{L}}\p{{N}}]+[{breaks}]*|\s*[\r\n]+|\s+(?!\S)|\s+"
        ))
    };
    // Marks, such as accents, count as letters.
    let with_marks = format!(
        r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|{LEAD}[\p{{L}}\p{{M}}]+|\p{{N}}| ?[^\s\p{{L}}\p{{M}}\p{{N}}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
    );
    let any_case = format!(r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|{LEAD}\p{{L}}+");
    let by_case = format!("{LEAD}{UPPER}*{LOWER}+|{LEAD}{UPPER}+{LOWER}*");
    let with_suffix = by_case.split('|').map(|it| format!("{it}(?i:'s|'t|'re|'ve|'m|'ll|'d)?"));
    let known = [
        ("gpt-2", vec![bytes(true)]),
        ("smollm", vec![json!({"type": "Digits", "individual_digits": true}), bytes(true)]),
        ("llama-bpe", regex(&any_case, "{1,3}", r"\r\n")),
        ("qwen2", regex(&any_case, "", r"\r\n")),
        ("qwen35", by_regex(&with_marks)),
        ("tekken", regex(&by_case, "", r"\r\n/")),
        ("gpt-4o", regex(&Vec::from_iter(with_suffix).join("|"), "{1,3}", r"\r\n/")),
    ];
    known.into_iter().find(|(_, expected)| are(splits, expected)).map(|(name, _)| name)
}

/// The spelling of the token that is put before every text, if there is one.
fn text_prefix(post_processor: &Value) -> Result<Option<&Value>, Error> {
    let mut steps = steps(post_processor, "processors");
    steps.retain(|step| step["type"] != "ByteLevel");
    let parts = steps.first().and_then(|step| step["single"].as_array());
    match (steps.len(), parts.map(Vec::as_slice)) {
        (0, _) | (1, Some([_])) => Ok(None),
        (1, Some([first, _])) if first["SpecialToken"].is_object() => {
            Ok(Some(&first["SpecialToken"]["id"]))
        }
        _ => Err(Error::Unsupported("this tokenizer's post-processor".into())),
    }
}

/// The steps of one stage, which is null, one step, or a sequence that lists them under `key`.
fn steps<'a>(stage: &'a Value, key: &str) -> Vec<&'a Value> {
    match stage[key].as_array() {
        Some(sequence) => sequence.iter().flat_map(|step| steps(step, key)).collect(),
        None => Vec::from_iter(Some(stage).filter(|stage| !stage.is_null())),
    }
}

/// Whether each step has the fields of the one that is expected in its place.
fn are(steps: &[&Value], expected: &[Value]) -> bool {
    let has_fields = |(step, expected): (&&Value, &Value)| {
        expected.as_object().into_iter().flatten().all(|(key, value)| step[key] == *value)
    };
    steps.len() == expected.len() && steps.iter().zip(expected).all(has_fields)
}

/// A file's chat template of this name. A lone template is called `default`.
fn template(file: &Value, name: &str) -> Option<String> {
    let template = match &file["chat_template"] {
        Value::Array(named) => &named.iter().find(|it| it["name"] == name)?["template"],
        lone => Some(lone).filter(|_| name == "default")?,
    };
    template.as_str().map(Into::into)
}

/// Reads null, one id or a list of them.
fn ids(value: &Value, tokens: usize) -> Result<BTreeSet<usize>, Error> {
    let all = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
    let id = |value: &Value| value.as_u64().filter(|&id| id < tokens as u64).map(|id| id as usize);
    let ids: Option<_> = all.iter().filter(|value| !value.is_null()).map(id).collect();
    ids.ok_or_else(|| Error::damaged("eos_token_id", "it names no token"))
}

fn damaged(fault: impl ToString) -> Error {
    Error::damaged(FILE, fault)
}
