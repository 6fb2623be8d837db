#!/usr/bin/env python3
"""Makes the model files that the real-model benchmarks run. Needs `pip install gguf`.

    make_models.py dense|experts SMALL.gguf OUT.gguf [TIMES]
    make_models.py llama-8b|qwen3-30b-a3b VOCABULARY.gguf OUT.gguf

`dense` and `experts` are SmolLM2-135M in Q4_0, widened until a pass does as many matrix products as
a large model's. They still write English, so a draft model can predict them, but their attention and
vocabulary stay small. The rows of gate and up are repeated, and down is padded with zeros. `dense`
has 7.8B weights. `experts` has 128 equal experts a layer, chosen by a random router: 30.7B weights,
of which 3.4B serve each token, as in Qwen3-30B-A3B. The small model itself, which is rounded
differently, drafts for both. `draftmesh predict` says how often it is right.
With a TIMES of 1 the layers are not widened, which makes a quicker oracle that says the same.

`llama-8b` and `qwen3-30b-a3b` have those models' true shapes and Q4_K_M types, with random weights.
They are for timing passes without drafts. llama.cpp's source has their vocabularies, in `models/`.
"""

import sys

import numpy as np
from gguf import GGML_QUANT_SIZES, GGUFReader, GGUFValueType, GGUFWriter, quants
from gguf import GGMLQuantizationType as Type
from routers import even_routers

EXPERTS = 128
# The real model uses 8, but two fifths of its active weights are in attention and the output matrix.
ACTIVE_EXPERTS = 14
TEMPLATE = "{% for it in messages %}{{ it.role }}: {{ it.content }}\n{% endfor %}assistant:"
RANDOM = np.random.default_rng(0)


def write(path, source, family, metadata, tensors):
    """Each tensor is a name, a type and an array, which may be a view that repeats a smaller one."""
    writer = GGUFWriter(path, family)
    for name, field in source.fields.items():
        if name.startswith(("tokenizer.", f"{family}.")) and name not in metadata:
            element = field.types[-1] if field.types[0] == GGUFValueType.ARRAY else None
            writer.add_key_value(name, field.contents(), field.types[0], element)
    for name, value in metadata.items():
        add = {int: writer.add_uint32, float: writer.add_float32, str: writer.add_string}
        add[type(value)](name, value)
    for name, kind, data in tensors:
        writer.add_tensor_info(name, data.shape, data.dtype, data.nbytes, kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_ti_data_to_file()
    for _, _, data in tensors:
        writer.write_tensor_data(np.ascontiguousarray(data))
    writer.close()


def widened(small, times):
    for tensor in small.tensors:
        name, kind, data = tensor.name, tensor.tensor_type, tensor.data
        if kind == Type.Q4_1:
            kind, data = Type.Q4_0, quants.quantize(quants.dequantize(data, kind), Type.Q4_0)
        if name.endswith(("ffn_gate.weight", "ffn_up.weight")):
            data = np.tile(data, (times, 1))
        elif name.endswith("ffn_down.weight"):
            data = np.pad(data, ((0, 0), (0, (times - 1) * data.shape[1])))
        yield name, kind, data


def dense(small, times=96):
    width = small.fields["llama.feed_forward_length"].contents() * times
    return "llama", {"llama.feed_forward_length": width}, list(widened(small, times))


def experts(small, times=3):
    family, metadata, plain = dense(small, times)
    metadata |= {"llama.expert_count": EXPERTS, "llama.expert_used_count": ACTIVE_EXPERTS}
    tensors, routers = [], even_routers(small, EXPERTS, RANDOM)
    for name, kind, data in plain:
        if name.endswith("ffn_norm.weight"):
            router = routers[int(name.split(".")[1])]
            tensors.append((name.replace("norm", "gate_inp"), Type.F32, router))
        elif ".ffn_" in name:
            name = name.replace(".weight", "_exps.weight")
            data = np.broadcast_to(data, (EXPERTS, *data.shape))
        tensors.append((name, kind, data))
    return family, metadata, tensors


def random_matrix(kind, *shape, deviation=None):
    """Random quants, under scales that give the weights about this deviation and a mean of zero."""
    *outer, rows, columns = shape
    weights, size = GGML_QUANT_SIZES[kind]
    blocks = RANDOM.integers(0, 256, (rows, columns // weights, size), np.uint8)
    deviation = deviation or 0.3 / columns**0.5
    signs = RANDOM.choice([-1, 1], (*blocks.shape[:2], 1))
    if kind == Type.Q4_K:
        blocks[..., :4] = np.float16(signs * [deviation / 260, 7.5 * deviation / 260]).view(
            np.uint8
        )
    else:
        blocks[..., -2:] = np.float16(signs * deviation / 1370).view(np.uint8)
    data = blocks.reshape(rows, -1)
    return kind, np.broadcast_to(data, (*outer, *data.shape))


def true_shape(source, family, layers, width, hidden, kv_heads, metadata):
    """With 32 heads of 128 dimensions. Q4_K_M keeps some matrices of half the layers in Q6_K."""
    tokens = len(source.fields["tokenizer.ggml.tokens"].data)
    each, suffix = ([EXPERTS], "_exps") if family == "qwen3moe" else ([], "")
    norm = Type.F32, np.ones(width, np.float32)
    # The embedding outweighs the layers, so that different tokens choose different experts.
    tensors = {
        "token_embd": random_matrix(Type.Q4_K, tokens, width, deviation=1),
        "output_norm": norm,
        "output": random_matrix(Type.Q6_K, tokens, width),
    }
    for index in range(layers):
        is_middle = layers // 8 <= index < 7 * layers // 8
        finer = Type.Q4_K if is_middle and (index - layers // 8) % 3 != 2 else Type.Q6_K
        layer = {
            "attn_norm": norm,
            "attn_q": random_matrix(Type.Q4_K, 4096, width),
            "attn_k": random_matrix(Type.Q4_K, 128 * kv_heads, width),
            "attn_v": random_matrix(finer, 128 * kv_heads, width),
            "attn_output": random_matrix(Type.Q4_K, width, 4096),
            "ffn_norm": norm,
            f"ffn_gate{suffix}": random_matrix(Type.Q4_K, *each, hidden, width),
            f"ffn_up{suffix}": random_matrix(Type.Q4_K, *each, hidden, width),
            f"ffn_down{suffix}": random_matrix(finer, *each, width, hidden),
        }
        if each:
            layer["ffn_gate_inp"] = Type.F32, RANDOM.standard_normal((EXPERTS, width), np.float32)
            layer["attn_q_norm"] = layer["attn_k_norm"] = Type.F32, np.ones(128, np.float32)
        tensors |= {f"blk.{index}.{name}": tensor for name, tensor in layer.items()}
    metadata = metadata | {
        "block_count": layers,
        "context_length": 32768,
        "embedding_length": width,
        "feed_forward_length": hidden,
        "attention.head_count": 32,
        "attention.head_count_kv": kv_heads,
        "attention.key_length": 128,
        "attention.value_length": 128,
        "attention.layer_norm_rms_epsilon": 1e-6,
    }
    metadata = {f"{family}.{key}": value for key, value in metadata.items()}
    metadata["tokenizer.chat_template"] = TEMPLATE
    return family, metadata, [(f"{name}.weight", *tensor) for name, tensor in tensors.items()]


def llama_8b(source):
    return true_shape(source, "llama", 32, 4096, 14336, 8, {})


def qwen3_30b_a3b(source):
    routing = {"expert_count": EXPERTS, "expert_used_count": 8, "expert_feed_forward_length": 768}
    return true_shape(source, "qwen3moe", 48, 2048, 768, 4, routing)


MODELS = {
    "dense": dense,
    "experts": experts,
    "llama-8b": llama_8b,
    "qwen3-30b-a3b": qwen3_30b_a3b,
}

if __name__ == "__main__":
    model, source, path, *times = sys.argv[1:]
    source = GGUFReader(source)
    write(path, source, *MODELS[model](source, *map(int, times)))
