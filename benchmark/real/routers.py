"""Random routers that send the small model's tokens to all experts about equally.

A trained router is taught to spread its tokens. A random matrix does not, because a layer's inputs
all point in much the same direction, so a few experts would get most tokens. This runs the model on
some English, and removes from each random matrix what that layer's inputs have in common.
"""

import re
from pathlib import Path

import numpy as np
from gguf import quants

CORPUS = Path(__file__).parents[2] / "crates/stand-in/corpus.txt"
TEXTS, TEXT_TOKENS = 64, 96
HEADS, HEAD_WIDTH, ROPE_BASE = 9, 64, 1e5


def sample_tokens(small):
    """The corpus's words and signs that are single tokens, which most are."""
    spellings = small.fields["tokenizer.ggml.tokens"].contents()
    ids = {spelling.replace("Ġ", " "): index for index, spelling in enumerate(spellings)}
    tokens = [ids[it] for it in re.findall(r" ?\w+|\S", CORPUS.read_text()) if it in ids]
    return np.resize(tokens, (TEXTS, TEXT_TOKENS))


def normalized(values, weights):
    return values / np.sqrt(np.mean(values**2, -1, keepdims=True) + 1e-5) * weights


def attention(queries, keys, values):
    def by_head(rows):
        heads = rows.reshape(TEXTS, TEXT_TOKENS, -1, HEAD_WIDTH).swapaxes(1, 2)
        return heads.repeat(HEADS // heads.shape[1], axis=1)

    angles = np.outer(range(TEXT_TOKENS), ROPE_BASE ** -np.arange(0, 1, 2 / HEAD_WIDTH))
    turns = np.exp(1j * angles).astype(np.complex64)
    queries, keys = (
        (by_head(it).view(np.complex64) * turns).view(np.float32) for it in (queries, keys)
    )
    scores = queries @ keys.swapaxes(2, 3) / HEAD_WIDTH**0.5
    scores[..., ~np.tri(TEXT_TOKENS, dtype=bool)] = -np.inf
    shares = np.exp(scores - scores.max(-1, keepdims=True))
    mixed = shares / shares.sum(-1, keepdims=True) @ by_head(values)
    return mixed.swapaxes(1, 2).reshape(TEXTS, TEXT_TOKENS, -1)


def feed_forward_inputs(small):
    """For each layer, what its router would be given for each token of the sample."""
    weights = {it.name: quants.dequantize(it.data, it.tensor_type) for it in small.tensors}
    residual = weights["token_embd.weight"][sample_tokens(small)]
    for index in range(small.fields["llama.block_count"].contents()):
        prefix = f"blk.{index}."
        layer = {name.split(".")[2]: it.T for name, it in weights.items() if prefix in name}
        inputs = normalized(residual, layer["attn_norm"])
        mixed = attention(*(inputs @ layer[f"attn_{part}"] for part in "qkv"))
        residual = residual + mixed @ layer["attn_output"]
        inputs = normalized(residual, layer["ffn_norm"])
        yield inputs.reshape(TEXTS * TEXT_TOKENS, -1)
        gate, up = inputs @ layer["ffn_gate"], inputs @ layer["ffn_up"]
        residual = residual + (gate * (1 + np.tanh(gate / 2)) / 2 * up) @ layer["ffn_down"]


def even_routers(small, experts, random):
    """For each layer, a matrix whose scores have a mean of zero and are uncorrelated."""
    routers = []
    for inputs in feed_forward_inputs(small):
        rows, mean = random.standard_normal((experts, inputs.shape[1])), inputs.mean(0)
        rows -= np.outer(rows @ mean, mean) / (mean @ mean)
        variances, axes = np.linalg.eigh(np.cov(rows @ inputs.T))
        routers.append(np.float32(axes / np.sqrt(variances) @ axes.T @ rows))
    return routers
