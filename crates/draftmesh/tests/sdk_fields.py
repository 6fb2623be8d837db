"""Walks the request types of OpenAI's and Anthropic's SDKs, and prints the fields that are dropped.

A field is accounted for if the gateway reads it, as its generated OpenAPI document shows, or refuses it
by name, or if docs/api.md lists it as ignored.

Usage: sdk_fields.py CLUSTER_JSON
"""

import json
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, Literal, Required, get_args, get_origin

import openai
from anthropic.types import message_count_tokens_params, message_create_params
from anthropic.types.beta import message_create_params as beta_create_params
from openai.types import completion_create_params
from openai.types.chat import completion_create_params as chat_create_params
from openai.types.responses import response_create_params
from typing_extensions import get_type_hints, is_typeddict

Schema = dict[str, Any]
# Makes a whole request from the value of one field.
Wrap = Callable[[Any], Any]

QUESTION: dict[str, Any] = {"messages": [{"role": "user", "content": "Hello."}], "max_tokens": 1}
APIS = [
    ("/v1/chat/completions", chat_create_params.CompletionCreateParamsBase, QUESTION),
    ("/v1/completions", completion_create_params.CompletionCreateParamsBase, {"prompt": "Once"}),
    (
        "/v1/responses",
        response_create_params.ResponseCreateParamsBase,
        {"input": "Hello.", "max_output_tokens": 1},
    ),
    ("/v1/messages", message_create_params.MessageCreateParamsBase, QUESTION),
    ("/v1/messages", beta_create_params.MessageCreateParamsBase, QUESTION),
    ("/v1/messages/count_tokens", message_count_tokens_params.MessageCountTokensParams, QUESTION),
]
# Anthropic's SDK sends these as headers.
HEADERS = {"betas", "user_profile_id", "workspace_id"}
# The gateway reads these under a second name, which the document does not show.
ALIASES = {"refusal": "text"}

cluster = json.loads(Path(sys.argv[1]).read_text())
client = openai.OpenAI(base_url=cluster["url"], api_key=cluster["api_key"])
document: Any = client.get("/openapi.json", cast_to=object)
manual = (Path(__file__).parents[3] / "docs/api.md").read_text()
section = manual.split("### Ignored fields\n")[1].split("\n#")[0]
IGNORED = re.findall(r"`([\w.]+)`", " ".join(re.findall(r"^\|(.*?)\|", section, re.MULTILINE)))


def is_ignored(field: str) -> bool:
    path = "." + field.replace("[0]", "")
    return any(path.endswith("." + listed) for listed in IGNORED)


def members(schemas: Iterable[Schema], name: str) -> Iterator[Schema]:
    """The schemas that the document gives a member of this name, within any of `schemas`."""
    for schema in schemas:
        inner = [part for key in ("allOf", "oneOf", "anyOf") for part in schema.get(key, [])]
        if "$ref" in schema:
            inner.append(document["components"]["schemas"][schema["$ref"].split("/")[-1]])
        if "items" in schema:
            inner.append(schema["items"])
        if name in schema.get("properties", {}):
            yield schema["properties"][name]
        yield from members(inner, name)


def forms(hint: Any) -> Iterator[tuple[Any, bool]]:
    """Each alternative of a type, as a TypedDict or a sample value, and whether it is in a list."""
    origin = get_origin(hint)
    if is_typeddict(hint):
        yield hint, False
    elif origin is Literal:
        yield from ((value, False) for value in get_args(hint))
    elif hint is object or origin in (dict, Mapping):
        yield {"a": "b"}, False
    elif origin is not None:
        is_list = hasattr(origin, "__iter__") and isinstance(origin, type)
        for argument in get_args(hint):
            yield from ((form, is_list or is_listed) for form, is_listed in forms(argument))
    elif hint is not type(None):
        yield {bool: True, int: 2, float: 0.5}.get(hint, "word"), False


def sample(form: Any) -> Any:
    """A value of this form. An object has only the members that it needs."""
    if not is_typeddict(form):
        return form
    value = {}
    hints = get_type_hints(form, include_extras=True)
    # The type comes first, so that an unsupported one is the first fault that the gateway meets.
    for name, hint in sorted(hints.items(), key=lambda it: it[0] != "type"):
        if get_origin(hint) is Required or name in ("type", "content", "call_id"):
            inner, is_listed = next(forms(get_type_hints(form)[name]))
            value[name] = [sample(inner)] if is_listed else sample(inner)
    return value


class Walk:
    def __init__(self, route: str) -> None:
        self.route = route
        self.fields: set[str] = set()

    def refused_field(self, body: Any) -> str | None:
        try:
            client.post(self.route, body=body, cast_to=object)
        except (openai.BadRequestError, openai.NotFoundError) as error:
            return error.param
        return None

    def dropped(self, kind: Any, prefix: str, schemas: list[Schema], wrap: Wrap) -> Iterator[str]:
        """The dropped fields of an object, whose members' names begin with `prefix`."""
        needed = sample(kind) if prefix else {}
        for name, hint in get_type_hints(kind).items():
            field = prefix + name
            self.fields.add(field)
            if field not in HEADERS and not is_ignored(field):
                yield from self.dropped_within(
                    hint,
                    field,
                    [*members(schemas, name), *members(schemas, ALIASES.get(name, name))],
                    lambda value, name=name: wrap({**needed, name: value}),
                )

    def dropped_within(
        self, hint: Any, field: str, schemas: list[Schema], wrap: Wrap
    ) -> Iterator[str]:
        # The gateway takes these whole, so the document does not list their members.
        if field.endswith(("tool_choice", "input_schema")) and not list(members(schemas, "type")):
            return
        # A last message of the assistant's would have to be one that can be continued.
        rest = QUESTION["messages"] if field == "messages" else []
        dropped: set[str] = set()
        refused: set[str | None] = set()
        for form, is_listed in forms(hint):
            if schemas and not is_typeddict(form):
                continue
            place = field + "[0]" * is_listed
            put: Wrap = (lambda value: wrap([value, *rest])) if is_listed else wrap
            refusal = self.refused_field(put(sample(form) or {"a": "b"}))
            refused.add(refusal)
            if not is_typeddict(form):
                dropped.add(field)
            elif refusal not in (field, f"{place}.type"):
                dropped.update(self.dropped(form, f"{place}.", schemas, put))
        # A field that is refused in one form may be harmless in another.
        yield from dropped - refused


def main() -> None:
    dropped: set[str] = set()
    count = 0
    for route, kind, plain in APIS:
        body = document["paths"][route]["post"]["requestBody"]["content"]["application/json"]
        walk = Walk(route)
        found = walk.dropped(
            kind, "", [body["schema"]], lambda it, plain=plain: {"model": "default", **plain, **it}
        )
        dropped.update(f"{route}: {field}" for field in found)
        count += len(walk.fields)
    print(json.dumps({"dropped": sorted(dropped), "fields": count}))


main()
