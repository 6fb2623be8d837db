"""Python libraries at their defaults: each holds a chat of two turns, calls a tool and gets a typed
result. They find the service through OPENAI_BASE_URL and OPENAI_API_KEY, as they would OpenAI's."""

import json
import os
import pathlib
import subprocess
import sys
import tempfile
import traceback

from pydantic import BaseModel

MODEL = os.environ["MODEL"]
QUESTION = "What is the weather in Paris?"
calls = []


class Book(BaseModel):
    title: str
    year: int


def get_weather(city: str) -> str:
    """Says what the weather is in a city."""
    calls.append(city)
    return "Sunny"


FUNCTION = {
    "name": "get_weather",
    "parameters": {
        "type": "object",
        "properties": {"city": {"type": "string"}},
        "required": ["city"],
    },
}
TOOLS = [{"type": "function", "function": FUNCTION}]


def user(text):
    return {"role": "user", "content": text}


def chat_completions(create):
    first = create(messages=[user("Hello")]).choices[0].message
    chunks = create(messages=[user("Hello"), first, user("Go on")], stream=True)
    assert "".join(chunk.choices[0].delta.content or "" for chunk in chunks)
    calling = create(messages=[user(QUESTION)], tools=TOOLS).choices[0].message
    results = [
        {
            "role": "tool",
            "tool_call_id": it.id,
            "content": get_weather(**json.loads(it.function.arguments)),
        }
        for it in calling.tool_calls
    ]
    assert (
        create(messages=[user(QUESTION), calling, *results], tools=TOOLS).choices[0].message.content
    )


def openai_chat():
    import openai

    api = openai.OpenAI().chat.completions
    chat_completions(lambda **request: api.create(model=MODEL, **request))
    with api.stream(model=MODEL, messages=[user("A book")], response_format=Book) as stream:
        return stream.get_final_completion().choices[0].message.parsed


def openai_responses():
    import openai

    api, tools = openai.OpenAI().responses, [{"type": "function", **FUNCTION}]
    first = api.create(model=MODEL, input="Hello", reasoning={"effort": "low"})
    with api.stream(
        model=MODEL, input=QUESTION, previous_response_id=first.id, tools=tools
    ) as stream:
        calling = stream.get_final_response()
    results = [
        {
            "type": "function_call_output",
            "call_id": it.call_id,
            "output": get_weather(**json.loads(it.arguments)),
        }
        for it in calling.output
        if it.type == "function_call"
    ]
    assert api.create(
        model=MODEL, input=results, previous_response_id=calling.id, tools=tools
    ).output_text
    return api.parse(model=MODEL, input="A book", text_format=Book).output_parsed


def langchain():
    from langchain_core.tools import tool
    from langchain_openai import ChatOpenAI

    model, weather = ChatOpenAI(model=MODEL), tool(get_weather)
    assert "".join(it.text for it in model.stream(["Hello", model.invoke("Hello"), "Go on"]))
    calling = model.bind_tools([weather]).invoke(QUESTION)
    assert (
        model.bind_tools([weather])
        .invoke([QUESTION, calling, *map(weather.invoke, calling.tool_calls)])
        .text
    )
    return model.with_structured_output(Book).invoke("A book")


def litellm():
    from litellm import completion

    chat_completions(lambda **request: completion(model=f"openai/{MODEL}", **request))
    typed = completion(model=f"openai/{MODEL}", messages=[user("A book")], response_format=Book)
    return Book.model_validate_json(typed.choices[0].message.content)


def pydantic_ai():
    from pydantic_ai import Agent

    agent = Agent(f"openai:{MODEL}", tools=[get_weather])
    assert agent.run_sync(QUESTION, message_history=agent.run_sync("Hello").all_messages()).output
    return Agent(f"openai:{MODEL}", output_type=Book).run_sync("A book").output


def agents_sdk():
    from agents import Agent, Runner, function_tool

    agent = Agent(name="Helper", model=MODEL, tools=[function_tool(get_weather)])
    history = Runner.run_sync(agent, "Hello").to_input_list()
    assert Runner.run_sync(agent, [*history, user(QUESTION)]).final_output
    return Runner.run_sync(
        Agent(name="Typed", model=MODEL, output_type=Book), "A book"
    ).final_output


def llm():
    with tempfile.TemporaryDirectory() as home:
        entry = {"model_id": "mesh", "model_name": MODEL, "api_base": os.environ["OPENAI_BASE_URL"]}
        entry |= {"api_key_name": "mesh", "supports_tools": True, "supports_schema": True}
        pathlib.Path(home, "extra-openai-models.yaml").write_text(json.dumps([entry]))
        pathlib.Path(home, "keys.json").write_text(
            json.dumps({"mesh": os.environ["OPENAI_API_KEY"]})
        )

        def run(*arguments):
            command = [sys.executable, "-m", "llm", "-m", "mesh", *arguments]
            environment = {**os.environ, "LLM_USER_PATH": home}
            return subprocess.check_output(
                command, env=environment, text=True, stdin=subprocess.DEVNULL
            )

        assert run("Hello").strip() and run("--continue", "Go on").strip()
        log = pathlib.Path(home, "calls")
        code = f"def get_weather(city: str):\n    open({str(log)!r}, 'a').write(city)\n    return 'Sunny'"
        assert run("--functions", code, QUESTION).strip()
        calls.append(log.read_text())
        return Book.model_validate_json(
            run("--schema", json.dumps(Book.model_json_schema()), "A book")
        )


failures = 0
for check in [openai_chat, openai_responses, langchain, litellm, pydantic_ai, agents_sdk, llm]:
    calls.clear()
    try:
        assert isinstance(check(), Book) and calls
        print("ok", check.__name__, flush=True)
    except Exception:
        traceback.print_exc()
        print("FAILED", check.__name__, flush=True)
        failures += 1
sys.exit(failures)
