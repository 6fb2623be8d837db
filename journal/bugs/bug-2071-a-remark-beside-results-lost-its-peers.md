# Bug 2071: a remark beside tools' results made a chat private

**Found by** an independent check of the API.

**How it showed.** In the Messages API, a message that held `tool_result` blocks and then text ran as private, and so did the rest of its chat.

**Cause.** The gateway divides that message into results and a message of the user's. The rule on [histories](../known-histories.md) took those for two questions.

**Fix.** What the client sent as one message is one question, if it has no more results than the reply had calls.
Allowing any message of the user's after results was rejected: private results that were refused would reach peers when the user wrote again. That form stays private, and the manual says so.

**Test.** `a_remark_beside_a_tools_result_is_open_only_if_they_are_one_message`.
