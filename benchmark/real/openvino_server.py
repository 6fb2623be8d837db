#!/usr/bin/env python3
# The linters do not install the large libraries that this imports.
# mypy: disable-error-code="import-not-found"
"""Serves as much of the Chat Completions API as the benchmark needs, with OpenVINO GenAI.

OpenVINO GenAI is a library, so this wraps its continuous batching in a server. One thread takes the
requests that are waiting, runs a step and sends its tokens, so no other competes for the cores.
With --logits it serves nothing, and is a COMMAND for quality.py instead.
"""

import argparse
import itertools
import json
import select
import socket
import sys
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import numpy as np
import openvino
import openvino_genai as genai
from tokenizers import Tokenizer


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="a folder from `optimum-cli export openvino`")
    parser.add_argument("--port", type=int, default=8000, help="on 127.0.0.1")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--cache-mib", type=int, default=4096)
    parser.add_argument("--batch-tokens", type=int, default=512, help="the most in one step")
    parser.add_argument("--top-k", type=int, default=0, help="a limit makes its sampler quicker")
    parser.add_argument("--draft-model", help="another such folder, or `lookup` for prompt lookup")
    parser.add_argument("--draft-tokens", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="PROPERTY=VALUE")
    parser.add_argument("--logits", action="store_true")
    flags = parser.parse_args()
    flags.properties = dict(it.split("=") for it in flags.set)
    flags.properties["INFERENCE_NUM_THREADS"] = str(flags.threads)
    return flags


@dataclass
class Stream:
    handle: Any
    client: socket.socket


class Server(HTTPServer):
    request_queue_size = 1024

    def __init__(self, flags: argparse.Namespace) -> None:
        scheduler = genai.SchedulerConfig()
        scheduler.cache_size = -(-flags.cache_mib // 1024)
        scheduler.max_num_batched_tokens = flags.batch_tokens
        scheduler.enable_prefix_caching = True
        properties = dict(flags.properties)
        if flags.draft_model == "lookup":
            properties["prompt_lookup"] = True
        elif flags.draft_model:
            properties["draft_model"] = genai.draft_model(flags.draft_model, "CPU", **properties)
        self.pipeline = genai.ContinuousBatchingPipeline(flags.model, scheduler, "CPU", properties)
        self.tokenizer = Tokenizer.from_file(f"{flags.model}/tokenizer.json")
        self.flags, self.numbers = flags, itertools.count()
        self.streams: list[Stream] = []
        super().__init__(("127.0.0.1", flags.port), Handler)

    def shutdown_request(self, request: Any) -> None:
        """Closes the handler's socket without ending the connection, which a stream may share."""
        request.close()

    def begin(self, body: dict[str, Any]) -> tuple[Any, int]:
        """Returns the request's handle, and the length of its prompt."""
        prompt = self.pipeline.get_tokenizer().apply_chat_template(body["messages"], True)
        tokens = self.tokenizer.encode(prompt, add_special_tokens=False).ids
        config = self.pipeline.get_config()
        config.do_sample, config.temperature = True, body["temperature"]
        config.max_new_tokens, config.rng_seed = body["max_tokens"], body["seed"]
        if self.flags.top_k:
            config.top_k = self.flags.top_k
        if self.flags.draft_model:
            config.num_assistant_tokens = self.flags.draft_tokens
        if self.flags.draft_model == "lookup":
            config.max_ngram_size = 3
        tensor = openvino.Tensor(np.array([tokens]))
        return self.pipeline.add_request(next(self.numbers), tensor, config), len(tokens)

    def send_tokens(self, stream: Stream) -> bool:
        """Returns whether the stream goes on."""
        choices: list[dict[str, Any]] = []
        while stream.handle.can_read():
            for output in stream.handle.read().values():
                pieces = (self.tokenizer.decode([token]) for token in output.generated_ids)
                choices += [{"delta": {"content": piece}} for piece in pieces]
        events = [json.dumps({"choices": [choice]}) for choice in choices]
        status = stream.handle.get_status()
        if status == genai.GenerationStatus.FINISHED:
            events += [json.dumps({"choices": [{"delta": {}, "finish_reason": "stop"}]}), "[DONE]"]
        try:
            stream.client.sendall("".join(f"data: {event}\n\n" for event in events).encode())
            if status == genai.GenerationStatus.RUNNING:
                return True
        except OSError:
            stream.handle.cancel()
        stream.client.close()
        return False

    def run(self) -> None:
        while True:
            while select.select([self], [], [], 0 if self.streams else None)[0]:
                self.handle_request()
            self.pipeline.step()
            self.streams = [stream for stream in self.streams if self.send_tokens(stream)]


class Handler(BaseHTTPRequestHandler):
    server: Server
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        self.send_response_only(200)
        self.end_headers()

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        handle, prompt_tokens = self.server.begin(body)
        self.send_response_only(200)
        self.end_headers()
        if body["stream"]:
            self.server.streams.append(Stream(handle, self.connection.dup()))
            return
        # Only the requests that time prefill are not streamed, and nothing runs beside them.
        while self.server.pipeline.has_non_finished_requests():
            self.server.pipeline.step()
        self.wfile.write(json.dumps({"usage": {"prompt_tokens": prompt_tokens}}).encode())


def write_logits(flags: argparse.Namespace) -> None:
    core = openvino.Core()
    model = core.compile_model(f"{flags.model}/openvino_model.xml", "CPU", flags.properties)
    request = model.create_infer_request()
    for line in sys.stdin:
        tokens = np.array([line.split()], np.int64)
        request.reset_state()
        # The chat is given in pieces, so that attention reads the rounded KV cache as in decoding.
        for start in range(0, tokens.size, 32):
            end = min(start + 32, tokens.size)
            inputs = {
                "input_ids": tokens[:, start:end],
                "attention_mask": np.ones((1, end), np.int64),
                "position_ids": np.arange(start, end)[None],
                "beam_idx": np.zeros(1, np.int32),
            }
            sys.stdout.buffer.write(request.infer(inputs)["logits"].astype("<f4").tobytes())


if __name__ == "__main__":
    flags = parse_flags()
    if flags.logits:
        write_logits(flags)
    else:
        Server(flags).run()
