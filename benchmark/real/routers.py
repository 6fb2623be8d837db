#!/usr/bin/env python3
# The linters do not install the large libraries that this imports.
# mypy: disable-error-code="import-not-found"
"""Fits the routers of the enlarged mixture, so that they choose as unevenly as a trained mixture's.

    routers.py FOLDER OUTPUT.gguf       FOLDER is one that `quality.py texts` has filled

A plain random router sends most tokens to a few experts, because a layer's inputs all point in much
the same direction. So each router here scores the inputs' deviations from their mean, and gives each
expert a random preference on top. The preferences are scaled until the experts' loads vary as much as
they do at the same depth of a trained Granite, on the same text. The figures that this prints are from
chats that were not used in the fit.
"""

import argparse
from pathlib import Path
from typing import Any

import gguf
import torch
from quality import read_chats
from transformers import AutoModelForCausalLM, AutoTokenizer

SMALL = "HuggingFaceTB/SmolLM2-360M-Instruct"
TRAINED = "ibm-granite/granite-3.1-1b-a400m-instruct"
EXPERTS, ACTIVE = 128, 8
CHATS = 40


def read_texts(folder: Path) -> list[str]:
    tokenizer = AutoTokenizer.from_pretrained(SMALL)
    chats = read_chats(folder)[:CHATS]
    return [tokenizer.decode(tokens, skip_special_tokens=True) for tokens, _ in chats]


def router_inputs(name: str, chats: list[str]) -> tuple[Any, list[list[Any]]]:
    """The model, and what each layer's feed-forward step reads for each chat."""
    tokenizer = AutoTokenizer.from_pretrained(name)
    model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.bfloat16)
    inputs: list[list[Any]] = [[] for _ in model.model.layers]
    for layer, seen in zip(model.model.layers, inputs, strict=True):
        # A text's first token is unlike all others, and is a tiny part of a real load.
        layer.post_attention_layernorm.register_forward_hook(
            lambda _module, _input, output, seen=seen: seen.append(output[0, 1:])
        )
    for chat in chats:
        model.model(**tokenizer(chat, return_tensors="pt"))
    return model, inputs


def choose(router: Any, inputs: list[Any]) -> Any:
    """For each token, 1 for each expert that it uses and 0 for the others."""
    scores = torch.cat(inputs).float() @ router.float().T
    return torch.zeros_like(scores).scatter(1, scores.topk(ACTIVE).indices, 1)


def unevenness(chosen: Any) -> float:
    """The coefficient of variation of the experts' loads."""
    loads = chosen.mean(0)
    return float(loads.std() / loads.mean())


def shared_with_neighbour(chosen: Any) -> float:
    """The share of a token's experts that the token before it used, beyond what the loads explain."""
    by_chance = float((chosen.mean(0) ** 2).sum()) / ACTIVE
    shared = float((chosen[1:] * chosen[:-1]).sum(1).mean()) / ACTIVE
    return (shared - by_chance) / (1 - by_chance)


def fit(inputs: list[Any], wanted: float) -> Any:
    rows = torch.cat(inputs).float()
    mean, deviation = rows.mean(0), rows.std(0)
    # A few inputs hardly vary. Their weights would magnify rounding errors, or overflow.
    deviation = deviation.clamp(min=float(deviation.median()) / 4)
    # A router has no bias, so it reads a preference from the direction in which the inputs vary least
    # in proportion to their mean.
    covariance = rows.T.cov() + torch.diag(0.01 * deviation**2)
    constant = torch.linalg.solve(covariance, mean)
    constant /= constant @ mean
    even = torch.randn(EXPERTS, len(mean)) / deviation
    even -= torch.outer(even @ mean, constant)
    even /= (rows @ even.T).std(0)[:, None]
    preferences = torch.outer(torch.randn(EXPERTS), constant)
    low, high = 0.0, 2.0
    for _ in range(12):
        middle = (low + high) / 2
        is_too_even = unevenness(choose(even + middle * preferences, [rows])) < wanted
        low, high = (middle, high) if is_too_even else (low, middle)
    return even + low * preferences


def describe(name: str, layers: list[Any]) -> None:
    def mean(measure: Any) -> float:
        return sum(map(measure, layers)) / len(layers)

    print(
        f"{name}: loads vary by {mean(unevenness):.2f} of their mean, "
        f"and neighbours share {mean(shared_with_neighbour):.2f} more than by chance"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("output", type=Path)
    flags = parser.parse_args()
    torch.manual_seed(0)
    torch.set_grad_enabled(False)
    chats = read_texts(flags.folder)
    fitted, held_out = slice(CHATS // 2), slice(CHATS // 2, None)

    model, inputs = router_inputs(TRAINED, chats)
    weights = [it for name, it in model.named_parameters() if "router" in name]
    trained = list(zip(weights, inputs, strict=True))
    wanted = [unevenness(choose(router, seen[fitted])) for router, seen in trained]
    describe(TRAINED, [choose(router, seen[held_out]) for router, seen in trained])

    del model, inputs, trained
    _, inputs = router_inputs(SMALL, chats)
    writer, chosen = gguf.GGUFWriter(flags.output, "routers"), []
    for index, seen in enumerate(inputs):
        router = fit(seen[fitted], wanted[index * len(wanted) // len(inputs)])
        writer.add_tensor(f"blk.{index}.ffn_gate_inp.weight", router.half().numpy())
        chosen.append(choose(router, seen[held_out]))
    describe("the enlarged mixture", chosen)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    main()
