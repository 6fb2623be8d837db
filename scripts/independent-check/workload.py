"""What the recording clients ask, and how they behave."""

import math
import random
import uuid

WORDS = (
    "library book renew card branch hours loan fine map child story room printer archive local "
    "history music film reserve shelf return late open closed holiday computer class tax form "
    "café naïve 図書館"
).split()

SCHEMA = {
    "type": "object",
    "required": ["title", "n", "tags"],
    "properties": {
        "title": {"type": "string"},
        "n": {"type": "integer"},
        "tags": {"type": "array", "minItems": 8, "maxItems": 20, "items": {"type": "string"}},
    },
}

# A request gets the first of these whose bound is above a random number from 0 to 1.
EXTRA_FIELDS = [
    (0.12, {"frequency_penalty": 0.4, "presence_penalty": 0.3, "repetition_penalty": 1.15}),
    (
        0.20,
        {
            "response_format": {
                "type": "json_schema",
                "json_schema": {"name": "s", "schema": SCHEMA},
            }
        },
    ),
    (0.26, {"temperature": 1.9, "stop": ["the library is", "ing the b", "zq"]}),
    (0.30, {"top_p": 0.9, "top_k": 30, "min_p": 0.02, "logit_bias": {"567": 3, "513": -5}}),
    (0.32, {"n": 2, "max_tokens": 120}),
    (0.35, {"private": True}),
    (1, {}),
]

COSTLY_SAMPLING = {"temperature": 2, "top_p": 0.99, "logprobs": True, "top_logprobs": 20}

# Each kind of client, and the percentage of requests that it makes.
KINDS = {
    "stock": 35,  # has no Idempotency-Key, and never resumes
    "keyed": 20,  # resumes on the other gateway if its connection fails
    "hopper": 20,  # also hangs up and resumes, every 1 to 150 tokens
    "impatient": 20,  # also hangs up and resumes after any pause of 150 ms
    "eraser": 5,  # hangs up, and erases its stream
}


def text(rng, words):
    return " ".join(rng.choices(WORDS, k=max(1, words)))


def log_normal(rng, median, sigma, least, most):
    return int(min(most, max(least, rng.lognormvariate(math.log(median), sigma))))


SYSTEM_PROMPTS = [text(random.Random(caller), 20 + 25 * (caller % 5)) for caller in range(20)]


def draw_request(rng, callers, history):
    """A request's record, with no attempts yet. A `history` is a caller and its earlier turns."""
    if history:
        caller, messages = history
    else:
        caller = min(int(rng.paretovariate(0.8)) - 1, callers - 1)
        messages = [{"role": "system", "content": SYSTEM_PROMPTS[caller]}]
    seed = rng.getrandbits(60)
    question = text(rng, log_normal(rng, 30 if history else 55, 0.9, 5, 900))
    body = {
        "model": "default",
        "stream": True,
        "return_token_ids": True,
        "temperature": 0.7,
        "ignore_eos": True,
        "seed": seed,
        "messages": [*messages, {"role": "user", "content": question}],
        "max_tokens": log_normal(rng, 320, 0.7, 32, 800),
    }
    draw = rng.random()
    body.update(next(fields for bound, fields in EXTRA_FIELDS if draw < bound))
    if rng.random() < 0.07:
        body.update(logprobs=True, top_logprobs=2)
    (kind,) = rng.choices(list(KINDS), list(KINDS.values()))
    if kind != "stock" and rng.random() < 0.4:
        del body["seed"]
    key = None if kind == "stock" else uuid.uuid4().hex
    return {"kind": kind, "caller": caller, "body": body, "key": key, "attempts": []}


def new_schema(rng):
    """A schema that no anchor has seen, so that it is compiled for this request alone."""
    kinds = [
        {"type": "string", "maxLength": rng.randint(20, 80)},
        {"type": "string", "pattern": f"^[A-Z]{{2}}-[0-9]{{{rng.randint(3, 12)}}}$"},
        {"type": "integer", "minimum": 0, "maximum": rng.randint(10, 10**6)},
        {"type": "array", "minItems": 3, "maxItems": 9, "items": {"enum": rng.sample(WORDS, 5)}},
    ]
    fields = {f"field{rng.getrandbits(24)}": rng.choice(kinds) for _ in range(rng.randint(3, 12))}
    schema = {"type": "object", "required": list(fields), "properties": fields}
    return {"type": "json_schema", "json_schema": {"name": "s", "schema": schema}}


def draw_costly_request(rng, callers, history):
    """A request with a new schema, or with the costliest settings for sampling, or with both."""
    record = draw_request(rng, callers, history)
    body, draw = record["body"], rng.random()
    body["max_tokens"] = min(body["max_tokens"], 300)
    if draw < 0.6:
        body["response_format"] = new_schema(rng)
    if draw > 0.4:
        body.update(COSTLY_SAMPLING)
    return record
