"""Copies a GGUF file, with its Q4_1 matrices rounded again to Q4_0: coarsen.py FROM.gguf TO.gguf

The copy usually chooses the same token as the original, so it can serve as its draft model.
"""

import sys

from gguf import GGMLQuantizationType, GGUFReader, GGUFValueType, GGUFWriter, quants

FINE, COARSE = GGMLQuantizationType.Q4_1, GGMLQuantizationType.Q4_0


def main(source, destination):
    original = GGUFReader(source)
    copy = GGUFWriter(destination, original.fields["general.architecture"].contents())
    for name, field in original.fields.items():
        if not name.startswith("GGUF.") and name not in (
            "general.architecture",
            "general.file_type",
        ):
            element = field.types[-1] if field.types[0] == GGUFValueType.ARRAY else None
            copy.add_key_value(name, field.contents(), field.types[0], element)
    for tensor in original.tensors:
        data, kind = tensor.data, tensor.tensor_type
        if kind == FINE:
            data, kind = quants.quantize(quants.dequantize(data, FINE), COARSE), COARSE
        copy.add_tensor(tensor.name, data, raw_dtype=kind)
    copy.write_header_to_file()
    copy.write_kv_data_to_file()
    copy.write_tensors_to_file()
    copy.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
