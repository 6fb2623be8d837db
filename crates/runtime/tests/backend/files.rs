//! GGUF files with random weights, in which every bit of every quant is random.

use std::collections::BTreeMap;
use std::path::Path;

use gguf_rs_lib::builder::GGUFBuilder;
use gguf_rs_lib::format::GGUFTensorType::{self, *};
use gguf_rs_lib::format::{MetadataArray, MetadataValue};
use half::{bf16, f16};
use model::noise;
use tempfile::NamedTempFile;

pub(crate) const FAMILIES: [&str; 5] = ["llama", "qwen2", "qwen3", "gemma3", "qwen3moe"];
pub(crate) const FORMATS: [GGUFTensorType; 13] =
    [Q4_0, Q4_1, Q5_0, Q5_1, Q8_0, Q4_K, Q5_K, Q6_K, Q3_K, IQ4_NL, IQ4_XS, F16, BF16];
/// More than the 32 that the router scores at once.
pub(crate) const EXPERTS: usize = 40;
pub(crate) const ACTIVE_EXPERTS: usize = 4;
/// Not a whole number of strips.
pub(crate) const VOCABULARY: usize = 300;
const WIDTH: usize = 256;
const HEADS: usize = 8;
const KV_HEADS: usize = 2;

/// A model that is yet to be written.
pub(crate) struct Recipe {
    pub(crate) metadata: BTreeMap<String, MetadataValue>,
    /// Each one's shape, with its columns first, and its type.
    pub(crate) tensors: BTreeMap<String, (Vec<usize>, GGUFTensorType)>,
    /// Bytes that replace the first of a tensor's random ones.
    pub(crate) overwrites: BTreeMap<String, Vec<u8>>,
}

impl Recipe {
    /// Its matrices take their types from `formats` in turn.
    pub(crate) fn new(family: &str, formats: &[GGUFTensorType]) -> Self {
        let (layers, head) = match family {
            "gemma3" => (6, 64),
            "qwen3" | "qwen3moe" => (2, 64),
            _ => (2, WIDTH / HEADS),
        };
        let mut this =
            Self { metadata: tokenizer(), tensors: BTreeMap::new(), overwrites: BTreeMap::new() };
        this.metadata.insert("general.architecture".into(), MetadataValue::String(family.into()));
        let mut set = |key: &str, value| this.metadata.insert(format!("{family}.{key}"), value);
        let hidden = match family {
            // Long enough for a product to be cut into slices.
            "qwen2" | "qwen3" => 4352,
            _ => 512,
        };
        for (key, size) in [
            ("block_count", layers),
            ("context_length", 16_384),
            ("embedding_length", WIDTH),
            ("feed_forward_length", hidden),
            ("attention.head_count", HEADS),
            ("attention.head_count_kv", KV_HEADS),
            ("attention.key_length", head),
            ("attention.value_length", head),
        ] {
            set(key, MetadataValue::U32(size as u32));
        }
        set("attention.layer_norm_rms_epsilon", MetadataValue::F32(1e-6));
        set("rope.freq_base", MetadataValue::F32(500_000.0));
        if family == "gemma3" {
            set("attention.sliding_window", MetadataValue::U32(40));
            set("rope.scaling.type", MetadataValue::String("linear".into()));
            set("rope.scaling.factor", MetadataValue::F32(8.0));
        }

        let mut formats = formats.iter().copied().cycle();
        for (name, shape) in shapes(family, layers, head, hidden) {
            let kind = if shape.len() == 1 { F32 } else { formats.next().unwrap() };
            this.tensors.insert(name, (shape, kind));
        }
        if family == "qwen3moe" { this.with_experts(family) } else { this }
    }

    /// Replaces each feed-forward network with a mixture of experts.
    pub(crate) fn with_experts(mut self, family: &str) -> Self {
        // Qwen 3 has a key for the experts' width. Mixtral, whose family is llama, does not.
        let key =
            if family == "llama" { "feed_forward_length" } else { "expert_feed_forward_length" };
        let sizes =
            [(key, WIDTH), ("expert_count", EXPERTS), ("expert_used_count", ACTIVE_EXPERTS)];
        for (key, size) in sizes {
            self.metadata.insert(format!("{family}.{key}"), MetadataValue::U32(size as u32));
        }
        for (name, (_, kind)) in self.tensors.clone() {
            if name.contains("ffn_norm") {
                self.tensors.insert(name.replace("norm", "gate_inp"), (vec![WIDTH, EXPERTS], F32));
            } else if name.contains("ffn_") {
                self.tensors.remove(&name);
                let name = name.replace(".weight", "_exps.weight");
                self.tensors.insert(name, (vec![WIDTH, WIDTH, EXPERTS], kind));
            }
        }
        self
    }

    /// Asks for a KV cache of 8 bits, as a converted model does.
    pub(crate) fn with_int8_cache(mut self) -> Self {
        let (key, value) = architecture::INT8_ARITHMETIC;
        self.metadata.insert(key.into(), MetadataValue::String(value.into()));
        self
    }

    pub(crate) fn write(&self) -> NamedTempFile {
        let file = NamedTempFile::new().unwrap();
        self.write_part(file.path(), 0, 1);
        file
    }

    /// Writes one of several `parts`. The first has the metadata, and the tensors are dealt out in turn.
    pub(crate) fn write_part(&self, path: &Path, part: usize, parts: usize) {
        let mut builder = GGUFBuilder::new();
        for (key, value) in self.metadata.iter().filter(|_| part == 0) {
            builder = builder.add_metadata(key.replace('-', "_"), value.clone());
        }
        if parts > 1 {
            builder = builder.add_metadata("split.count", MetadataValue::U16(parts as u16));
        }
        for (seed, (name, (shape, kind))) in (0..).zip(&self.tensors).skip(part).step_by(parts) {
            let mut data = random_tensor(seed, name, shape, *kind);
            if let Some(bytes) = self.overwrites.get(name) {
                data[..bytes.len()].copy_from_slice(bytes);
            }
            let mut shape: Vec<_> = shape.iter().map(|&size| size as u64).collect();
            if *kind == I8 {
                shape[0] = cpu::rotated_row_bytes(shape[0] as usize) as u64;
            }
            builder = builder.add_tensor(name, shape, *kind, data).unwrap();
        }
        builder.build_to_file(path).unwrap();
        // The builder refuses the hyphens that the keys of gpt-oss have.
        let keys =
            Vec::from_iter(self.metadata.keys().filter(|key| part == 0 && key.contains('-')));
        if !keys.is_empty() {
            let mut bytes = std::fs::read(path).unwrap();
            for key in keys {
                let written = key.replace('-', "_");
                let at = bytes.windows(key.len()).position(|it| it == written.as_bytes()).unwrap();
                bytes[at..][..key.len()].copy_from_slice(key.as_bytes());
            }
            std::fs::write(path, bytes).unwrap();
        }
    }
}

fn shapes(family: &str, layers: usize, head: usize, hidden: usize) -> Vec<(String, Vec<usize>)> {
    let (queries, keys) = (HEADS * head, KV_HEADS * head);
    let mut layer = vec![
        ("attn_norm.weight", vec![WIDTH]),
        ("attn_q.weight", vec![WIDTH, queries]),
        ("attn_k.weight", vec![WIDTH, keys]),
        ("attn_v.weight", vec![WIDTH, keys]),
        ("attn_output.weight", vec![queries, WIDTH]),
        ("ffn_norm.weight", vec![WIDTH]),
        ("ffn_gate.weight", vec![WIDTH, hidden]),
        ("ffn_up.weight", vec![WIDTH, hidden]),
        ("ffn_down.weight", vec![hidden, WIDTH]),
    ];
    let mut others =
        vec![("token_embd.weight", vec![WIDTH, VOCABULARY]), ("output_norm.weight", vec![WIDTH])];
    let head_norms = [("attn_q_norm.weight", vec![head]), ("attn_k_norm.weight", vec![head])];
    match family {
        "llama" => others.push(("rope_freqs.weight", vec![head / 2])),
        "qwen2" => layer.extend([
            ("attn_q.bias", vec![queries]),
            ("attn_k.bias", vec![keys]),
            ("attn_v.bias", vec![keys]),
        ]),
        "qwen3" | "qwen3moe" => layer.extend(head_norms),
        _ => {
            layer.extend(head_norms);
            layer.extend(
                ["post_attention_norm.weight", "post_ffw_norm.weight"].map(|it| (it, vec![WIDTH])),
            );
        }
    }
    if family != "gemma3" {
        others.push(("output.weight", vec![WIDTH, VOCABULARY]));
    }
    let in_layers = (0..layers).flat_map(|index| {
        layer.iter().map(move |(name, shape)| (format!("blk.{index}.{name}"), shape.clone()))
    });
    others.into_iter().map(|(name, shape)| (name.into(), shape)).chain(in_layers).collect()
}

/// A matrix keeps the size of its input, roughly, and a vector's entries are near one.
fn random_tensor(seed: u64, name: &str, shape: &[usize], kind: GGUFTensorType) -> Vec<u8> {
    let bell = |index: usize| noise::bell(noise::hash(seed, index as u64));
    let (count, deviation) = (shape.iter().product::<usize>(), (shape[0] as f32).sqrt().recip());
    let floats = (0..count).map(|index| deviation * bell(index));
    // A block's weights and bytes, where its scale is, the deviation of the integers that this
    // multiplies, and the ratio to it of the minimum that centres them.
    let (weights, bytes, scale_at, spread, minimum) = match kind {
        F32 if shape.len() == 1 => {
            let mean = if name.ends_with("bias") { 0.0 } else { 1.0 };
            return (0..count).flat_map(|it| (mean + 0.25 * bell(it)).to_le_bytes()).collect();
        }
        F32 => return floats.flat_map(f32::to_le_bytes).collect(),
        F16 => return floats.flat_map(|it| f16::from_f32(it).to_le_bytes()).collect(),
        BF16 => return floats.flat_map(|it| bf16::from_f32(it).to_le_bytes()).collect(),
        I8 => return cpu::round_to_rotated(&Vec::from_iter(floats), shape[0]),
        MXFP4 => {
            // Its levels have a deviation of about 3, and an exponent of 127 multiplies them by one.
            let exponent = (127.0 + (deviation / 3.0).log2()) as u8;
            let block = |index: usize| {
                let bits =
                    [0, 1].map(|half| noise::hash(!seed, (2 * index + half) as u64).to_le_bytes());
                [vec![exponent + u8::from(bell(index) > 0.0)], bits.concat()].concat()
            };
            return (0..count / 32).flat_map(block).collect();
        }
        Q4_0 => (32, 18, 0, 4.6, None),
        Q4_1 => (32, 20, 0, 4.6, Some(-7.5)),
        Q5_0 => (32, 22, 0, 9.2, None),
        Q5_1 => (32, 24, 0, 9.2, Some(-15.5)),
        Q8_0 => (32, 34, 0, 74.0, None),
        Q4_K => (256, 144, 0, 260.0, Some(7.5)),
        Q5_K => (256, 176, 0, 520.0, Some(15.5)),
        Q6_K => (256, 210, 208, 1370.0, None),
        Q3_K => (256, 110, 108, 43.0, None),
        IQ4_NL => (32, 18, 0, 68.0, None),
        IQ4_XS => (256, 136, 0, 1260.0, None),
        Q2_K => (256, 84, 80, 1.0, None),
        _ => unimplemented!("{kind:?}"),
    };
    let random = (0..).flat_map(|index| noise::hash(!seed, index).to_le_bytes());
    let mut data: Vec<u8> = random.take(count / weights * bytes).collect();
    for (index, block) in data.chunks_mut(bytes).enumerate() {
        let scale = (deviation / spread * (1.0 + 0.2 * bell(index))).copysign(bell(index + count));
        let halves = [scale].into_iter().chain(minimum.map(|ratio| ratio * scale));
        let halves: Vec<u8> = halves.flat_map(|it| f16::from_f32(it).to_le_bytes()).collect();
        block[scale_at..][..halves.len()].copy_from_slice(&halves);
    }
    data
}

/// SentencePiece, with three control tokens, the 256 bytes, and a few words.
fn tokenizer() -> BTreeMap<String, MetadataValue> {
    let controls = ["<unk>", "<s>", "</s>"].map(|spelling| (spelling.to_owned(), 3));
    let bytes = (0..=255).map(|byte| (format!("<0x{byte:02X}>"), 6));
    let words = ["▁", "e", "h", "t", "he", "th", "▁t", "▁the", "▁▁"].map(String::from);
    let words = words.into_iter().chain((0..).map(|index| format!("x{index}"))).map(|it| (it, 1));
    let (spellings, types): (Vec<_>, Vec<_>) =
        controls.into_iter().chain(bytes).chain(words).take(VOCABULARY).unzip();
    let template = "{% for it in messages %}{{ it.content + eos_token }}{% endfor %}";
    [
        ("ggml.model", MetadataValue::String("llama".into())),
        ("ggml.tokens", array(spellings.into_iter().map(MetadataValue::String).collect())),
        ("ggml.token_type", array(types.into_iter().map(MetadataValue::I32).collect())),
        (
            "ggml.scores",
            array((0..VOCABULARY).map(|id| MetadataValue::F32(-(id as f32))).collect()),
        ),
        ("ggml.bos_token_id", MetadataValue::U32(1)),
        ("ggml.eos_token_id", MetadataValue::U32(2)),
        ("chat_template", MetadataValue::String(template.into())),
    ]
    .map(|(key, value)| (format!("tokenizer.{key}"), value))
    .into()
}

pub(crate) fn array(values: Vec<MetadataValue>) -> MetadataValue {
    MetadataValue::Array(Box::new(MetadataArray::new(values[0].value_type(), values).unwrap()))
}
