#!/usr/bin/env python3
"""Makes an expensive target and a fallible drafter out of SmolLM2-135M.

    make_pair.py SMALL.gguf FOLDER [TIMES]        (needs `pip install gguf`)

target.gguf is the small model in Q4_0, with its feed-forward layers TIMES as wide: the rows of gate
and up are repeated, and down is padded with zeros. So it says what the small model says, and at the
default of 96 it has the 7.6B weights, and the matrix products, of a large one. Its attention stays
small. drafter.gguf is the small model with two layers in three rounded as the target's are. The
example `agreement`, in crates/cpu, says how often it is right.
"""

import sys
from pathlib import Path

import numpy as np
from gguf import GGMLQuantizationType, GGUFReader, GGUFValueType, GGUFWriter, quants

Q4_0 = GGMLQuantizationType.Q4_0


def rounded(tensor):
    if tensor.tensor_type != GGMLQuantizationType.Q4_1:
        return tensor.data, tensor.tensor_type
    return quants.quantize(quants.dequantize(tensor.data, tensor.tensor_type), Q4_0), Q4_0


def widened(name, data, times):
    if name.endswith(("ffn_gate.weight", "ffn_up.weight")):
        return np.tile(data, (times, 1))
    if name.endswith("ffn_down.weight"):
        return np.pad(data, ((0, 0), (0, (times - 1) * data.shape[1])))
    return data


def write(path, small, tensors, times=1):
    writer = GGUFWriter(path, "llama")
    for name, field in small.fields.items():
        if not name.startswith("GGUF.") and name != "general.architecture":
            value = field.contents()
            value = value * times if name == "llama.feed_forward_length" else value
            element = field.types[-1] if field.types[0] == GGUFValueType.ARRAY else None
            writer.add_key_value(name, value, field.types[0], element)
    for name, (data, kind) in tensors.items():
        writer.add_tensor(name, widened(name, data, times), raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def main(source, folder, times="96"):
    small, folder = GGUFReader(source), Path(folder)
    folder.mkdir(parents=True, exist_ok=True)
    original = {it.name: (it.data, it.tensor_type) for it in small.tensors}
    target = {it.name: rounded(it) for it in small.tensors}
    in_layers = (name for name in target if name.startswith("blk."))
    shared = {name: target[name] for name in in_layers if int(name.split(".")[1]) % 3 != 0}
    write(folder / "drafter.gguf", small, original | shared)
    write(folder / "target.gguf", small, target, int(times))


if __name__ == "__main__":
    main(*sys.argv[1:])
