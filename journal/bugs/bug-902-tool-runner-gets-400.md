# 902: Anthropic's tool runner got 400

**Found by** an independent check of the clients.

**How it showed.** With its defaults, in Python and Node, its first request got "`thread` is not supported".

**Cause.** The SDK adds `thread` itself, and goes on without one only if the error has a certain code.

**Fix.** The refusal has `details.error_code: "thread_unsupported_request"`. Ignoring `thread` would be worse, since later turns would come without their history.

**Cost.** One refused request for each run.

**Test.** `anthropics_tool_runner_goes_on_without_a_thread_and_sends_the_whole_conversation`
