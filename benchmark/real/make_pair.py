#!/usr/bin/env python3
"""Makes a dear target and a fallible drafter out of one small GGUF model.

    make_pair.py SMALL.gguf FOLDER [LAYERS]        (needs `pip install gguf`)

target.gguf is the small model followed by Q4_0 copies of its layers, up to LAYERS in all. Each
copy does all its work, and then multiplies the result by weights of zero. So the target says what
the small model says, at the cost of a large one. drafter-N.gguf is the small model with every Nth
layer rounded again to Q4_0. The example `agreement`, in crates/llama, says how often each is right.
"""

import sys
from pathlib import Path

import numpy as np
from gguf import GGMLQuantizationType, GGUFReader, GGUFValueType, GGUFWriter, quants

Q4_0 = GGMLQuantizationType.Q4_0
LAST_OF_A_BLOCK = ("attn_output.weight", "ffn_down.weight")


def as_it_is(tensor):
    return tensor.data, tensor.tensor_type


def coarsened(tensor, scale=1.0):
    if tensor.tensor_type != GGMLQuantizationType.Q4_1:
        return as_it_is(tensor)
    weights = quants.dequantize(tensor.data, tensor.tensor_type)
    return quants.quantize(weights * np.float32(scale), Q4_0), Q4_0


def write(path, small, layers, tensors):
    writer = GGUFWriter(path, "llama")
    for name, field in small.fields.items():
        if not name.startswith("GGUF.") and name != "general.architecture":
            value = layers if name == "llama.block_count" else field.contents()
            element = field.types[-1] if field.types[0] == GGUFValueType.ARRAY else None
            writer.add_key_value(name, value, field.types[0], element)
    for name, (data, kind) in tensors.items():
        writer.add_tensor(name, data, raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def main(source, folder, layers="280"):
    small, folder, layers = GGUFReader(source), Path(folder), int(layers)
    own = small.fields["llama.block_count"].contents()
    folder.mkdir(parents=True, exist_ok=True)
    tensors = {it.name: as_it_is(it) for it in small.tensors}
    blocks = [it for it in small.tensors if it.name.startswith("blk.")]
    coarse = {it.name: coarsened(it) for it in blocks}
    for nth in (1, 2):
        chosen = {name: it for name, it in coarse.items() if int(name.split(".")[1]) % nth == 0}
        write(folder / f"drafter-{nth}.gguf", small, own, tensors | chosen)

    for tensor in blocks:
        _, layer, part = tensor.name.split(".", 2)
        copy = coarsened(tensor, 0.0 if part in LAST_OF_A_BLOCK else 1.0)
        for later in range(int(layer) + own, layers, own):
            tensors[f"blk.{later}.{part}"] = copy
    write(folder / "target.gguf", small, layers, tensors)


if __name__ == "__main__":
    main(*sys.argv[1:])
