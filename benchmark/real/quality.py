#!/usr/bin/env python3
# The linters do not install the large libraries that this imports.
# mypy: disable-error-code="import-not-found"
"""Measures how far a rounded model's predictions are from the float model's, as KL divergence.

    quality.py texts FOLDER                    has draftmesh answer the benchmark's questions
    quality.py reference FOLDER                runs the float model over those chats
    quality.py score FOLDER -- COMMAND...      compares a program's logits with the float model's

COMMAND reads one chat a line, as token ids. After each token it writes the logits of the whole
vocabulary, as little-endian float32. The example `logits` in crates/runtime does so for draftmesh, and
`openvino_server.py --logits` for OpenVINO. Only the positions of the replies are scored.
"""

import argparse
import itertools
import json
import random
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import numpy as np

MODEL = "HuggingFaceTB/SmolLM2-1.7B-Instruct"
CHATS = 80
REPLY_TOKENS = 384
# The reference keeps this many tokens of each distribution, and treats the rest as one. That makes
# it a thirtieth of the size, and can only lower a divergence, by the little that the rest adds.
KEPT_TOKENS = 1024


def first_turn(prompts: dict[str, list[str]], number: int) -> list[dict[str, str]]:
    pick = random.Random(number).choice
    parts = [prompts["questions"][number % len(prompts["questions"])], pick(prompts["wishes"])]
    if number % 10 == 9:
        parts = [pick(prompts["documents"]), pick(prompts["document_questions"])]
    return [
        {"role": "system", "content": pick(prompts["systems"])},
        {"role": "user", "content": "\n\n".join([pick(prompts["patrons"]), *parts])},
    ]


def write_texts(flags: argparse.Namespace) -> None:
    from transformers import AutoTokenizer

    tokenizer = AutoTokenizer.from_pretrained(flags.model)
    prompts = tomllib.loads(Path(__file__).with_name("prompts.toml").read_text())
    questions = [first_turn(prompts, number) for number in range(flags.chats)]
    settings = {"model": "any", "temperature": 0.7, "max_tokens": REPLY_TOKENS}
    bodies = (settings | {"messages": it, "seed": seed} for seed, it in enumerate(questions))
    replies = subprocess.check_output(
        [flags.draftmesh, "generate", "--model", flags.model, "--threads", "8"],
        input="\n".join(map(json.dumps, bodies)),
        text=True,
    )
    chats = []
    for messages, reply in zip(questions, replies.split("\n")[:-1], strict=True):
        text = tokenizer.apply_chat_template(messages, add_generation_prompt=True, tokenize=False)
        prompt = tokenizer.encode(text, add_special_tokens=False)
        chats.append({"prompt": prompt, "reply": json.loads(reply)["token_ids"]})
    flags.folder.mkdir(parents=True, exist_ok=True)
    (flags.folder / "chats.json").write_text(json.dumps(chats))


def read_chats(folder: Path) -> list[tuple[list[int], int]]:
    """Each chat's tokens, less the last, and the first position whose logits are scored."""
    chats = json.loads((folder / "chats.json").read_text())
    return [(it["prompt"] + it["reply"][:-1], len(it["prompt"]) - 1) for it in chats]


def write_reference(flags: argparse.Namespace) -> None:
    import torch
    from transformers import AutoModelForCausalLM

    model = AutoModelForCausalLM.from_pretrained(flags.model, dtype=torch.float32)
    for number, (tokens, first) in enumerate(read_chats(flags.folder)):
        with torch.inference_mode():
            logits = model(torch.tensor([tokens]), use_cache=False).logits[0, first:]
        kept = logits.double().log_softmax(-1).topk(KEPT_TOKENS)
        ids, logprobs = kept.indices.int().numpy(), kept.values.float().numpy()
        np.savez(flags.folder / f"{number}.npz", ids=ids, logprobs=logprobs)


def with_rest(logprobs: Any) -> Any:
    """Probabilities, with one more column for all the tokens that were not kept."""
    kept = np.exp(logprobs.astype(np.float64))
    return np.column_stack([kept, 1 - kept.sum(1)]).clip(1e-9)


def divergences(logits: Any, reference: Any) -> Any:
    logits = logits - logits.max(1, keepdims=True)
    total = np.log(np.exp(logits).sum(1, keepdims=True, dtype=np.float64))
    ours = np.take_along_axis(logits, reference["ids"], 1) - total
    # draftmesh gives no logit to a second token that ends a reply, so that one joins the rest.
    p, q = with_rest(np.where(np.isinf(ours), ours, reference["logprobs"])), with_rest(ours)
    return (p * np.log(p / q)).sum(1)


def score(flags: argparse.Namespace) -> None:
    chats = read_chats(flags.folder)[: flags.chats]
    by_chat, same_first = [], 0
    with tempfile.TemporaryFile("w+") as lines:
        lines.writelines(" ".join(map(str, tokens)) + "\n" for tokens, _ in chats)
        lines.seek(0)
        with subprocess.Popen(flags.command, stdin=lines, stdout=subprocess.PIPE) as program:
            assert program.stdout
            for number, (tokens, first) in enumerate(chats):
                size = 4 * len(tokens) * flags.vocabulary
                if len(written := program.stdout.read(size)) < size:
                    raise SystemExit(f"{flags.command[0]} wrote too few logits for chat {number}")
                logits = np.frombuffer(written, "<f4").reshape(len(tokens), -1)[first:]
                reference = dict(np.load(flags.folder / f"{number}.npz"))
                by_chat.append(divergences(logits, reference))
                same_first += int((logits.argmax(1) == reference["ids"][:, 0]).sum())
    each = np.fromiter(itertools.chain(*by_chat), float)
    # The positions of one chat are alike, so the standard error is taken over whole chats.
    error = np.linalg.norm([(it - each.mean()).sum() for it in by_chat]) / len(each)
    print(
        f"kl={each.mean():.5f} standard_error={error:.5f} p99={np.quantile(each, 0.99):.4f} "
        f"same_first_choice={same_first / len(each):.4f} tokens={len(each)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    verbs = parser.add_subparsers(required=True)
    texts, reference, scoring = map(verbs.add_parser, ["texts", "reference", "score"])
    texts.add_argument("--draftmesh", default="target/release/draftmesh")
    texts.add_argument("--chats", type=int, default=CHATS, help="how many to write")
    for verb, run in [(texts, write_texts), (reference, write_reference), (scoring, score)]:
        verb.add_argument("folder", type=Path)
        verb.set_defaults(run=run)
    for verb in texts, reference:
        verb.add_argument("--model", default=MODEL, help="its name on Hugging Face")
    scoring.add_argument("--chats", type=int, help="score only the first so many")
    scoring.add_argument("--vocabulary", type=int, default=49152, help="the model's size of it")
    scoring.add_argument("command", nargs="+")
    flags = parser.parse_args()
    flags.run(flags)


if __name__ == "__main__":
    main()
