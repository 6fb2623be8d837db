"""Asks llama.cpp a question about a model, for `backend/reference.rs` to record.

    ask.py MODEL.gguf < question.json > answer

A question is one of these:
- {"passes": [[token, ...], ...]} continues one text pass by pass. The answer is the logits after
  each pass, in half precision.
- {"texts": [text, ...], "chats": [messages, ...]}. The answer is a BLAKE3 digest of the vocabulary,
  and then one of the tokens of each text and of each chat.
"""

import ctypes
import json
import sys

import numpy as np
from blake3 import blake3
from jinja2 import Template
from llama_cpp import Llama, llama_cpp


def logits(model, passes):
    for tokens in passes:
        model.eval(tokens)
        yield model.scores[model.n_tokens - 1].astype("<f2").tobytes()


def digests(model, texts, chats):
    vocabulary = llama_cpp.llama_model_get_vocab(model.model)

    def piece(token, with_controls=False):
        buffer = ctypes.create_string_buffer(1024)
        size = llama_cpp.llama_token_to_piece(vocabulary, token, buffer, 1024, 0, with_controls)
        return buffer.raw[:size]

    def tokens(text):
        # A text has at least one token, even for a model that does not open each with BOS.
        found = model.tokenize(text.encode(), special=True) or [model.token_bos()]
        return np.array(found, "<u4").tobytes()

    pieces = (piece(token) for token in range(model.n_vocab()))
    yield blake3(b"".join(len(it).to_bytes(4, "little") + it for it in pieces)).digest()
    for text in texts:
        yield blake3(tokens(text)).digest()
    template = Template(model.metadata["tokenizer.chat_template"])
    eos = piece(model.token_eos(), with_controls=True).decode()
    for messages in chats:
        text = template.render(messages=messages, eos_token=eos, add_generation_prompt=True)
        yield blake3(tokens(text)).digest()


def main():
    question = json.load(sys.stdin)
    model = Llama(
        sys.argv[1], n_ctx=512, n_threads=1, n_threads_batch=1, logits_all=True, verbose=False
    )
    answer = logits if "passes" in question else digests
    sys.stdout.buffer.write(b"".join(answer(model, **question)))


if __name__ == "__main__":
    main()
