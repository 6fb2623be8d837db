#!/usr/bin/env python3
# The linters do not install the large libraries that this imports.
# mypy: disable-error-code="import-not-found"
"""Writes a checkpoint with the true shape of Llama 3.1 8B or Llama 3.2 1B, and random weights.

    random_llama.py 8B|1B FOLDER

Its text is nonsense, but its passes take as long as the real model's. It has SmolLM2's tokenizer,
padded to the size of Llama's vocabulary, since Llama's own files need a licence to be accepted.
"""

import json
import sys
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file
from transformers import AutoConfig, AutoTokenizer

TOKENIZER = "HuggingFaceTB/SmolLM2-135M-Instruct"
VOCABULARY, HEADS, KV_HEADS = 128_256, 32, 8
# The number of layers, the model's width and that of its feed-forward layers.
SHAPES = {"8B": (32, 4096, 14336), "1B": (16, 2048, 8192)}


def main(size: str, folder: Path) -> None:
    layers, width, hidden = SHAPES[size]
    tokenizer = AutoTokenizer.from_pretrained(TOKENIZER)
    tokenizer.add_tokens([f"<unused {number}>" for number in range(len(tokenizer), VOCABULARY)])
    tokenizer.save_pretrained(folder)
    AutoConfig.from_pretrained(
        TOKENIZER,
        vocab_size=VOCABULARY,
        num_hidden_layers=layers,
        hidden_size=width,
        intermediate_size=hidden,
        num_attention_heads=HEADS,
        num_key_value_heads=KV_HEADS,
        head_dim=width // HEADS,
        tie_word_embeddings=size == "1B",
    ).save_pretrained(folder)

    layer = {
        "input_layernorm": [width],
        "self_attn.q_proj": [width, width],
        "self_attn.k_proj": [width * KV_HEADS // HEADS, width],
        "self_attn.v_proj": [width * KV_HEADS // HEADS, width],
        "self_attn.o_proj": [width, width],
        "post_attention_layernorm": [width],
        "mlp.gate_proj": [hidden, width],
        "mlp.up_proj": [hidden, width],
        "mlp.down_proj": [width, hidden],
    }
    ends = {"model.embed_tokens": [VOCABULARY, width], "model.norm": [width]}
    files = [ends if size == "1B" else ends | {"lm_head": [VOCABULARY, width]}]
    files += [{f"model.layers.{at}.{name}": layer[name] for name in layer} for at in range(layers)]
    # Drawing eight billion numbers would take minutes, so a few million are repeated.
    weights = np.random.default_rng(0).normal(0, 0.02, 4_000_037).astype(np.float16)
    index: dict[str, str] = {}
    for number, shapes in enumerate(files):
        tensors = {f"{name}.weight": np.resize(weights, shape) for name, shape in shapes.items()}
        save_file(tensors, folder / f"model-{number}.safetensors")
        index |= dict.fromkeys(tensors, f"model-{number}.safetensors")
    (folder / "model.safetensors.index.json").write_text(json.dumps({"weight_map": index}))


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[1] not in SHAPES:
        raise SystemExit(__doc__)
    main(sys.argv[1], Path(sys.argv[2]))
