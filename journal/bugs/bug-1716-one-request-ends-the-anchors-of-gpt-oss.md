# Bug 1716: one request could end every anchor that served gpt-oss

**Found by** an independent check of the guards against bad input.

**How it showed.** A patron, who needs no key, sent a chat of 455 KB. One earlier reply in it had a `name` of 200 KB and 5,000 calls. Each anchor that tokenized it asked for about 4 GB, and died if it could not have them. `/tokenize` took the same path.

**Cause.** gpt-oss's template writes one call for each message, so each call is given a message of its own. Every such message copied the name and the `tool_call_id`. Only the template runs in the sandbox, and the copies were made before it.

**Rule.** Whatever is done to a chat outside the sandbox takes time and memory in proportion to the chat's size.

**Fix.** The copies are counted before any is made, and a chat gets 400 if they would pass 256 KiB. Prompts that are served do not change, so this applies to every version of prompts.

The other steps were read against the same rule. One more broke it: each call searched all the results for its own, which took time in proportion to calls times results. Results are now found by their ids. The rest copy each text a fixed number of times, or have a limit already.

**Options that lost.** Leaving the name out of the later messages would change a released version's prompts, for a template that shows names. Moving the reshaping into the sandbox would charge it to the template's 32 MiB, and so refuse long chats that release 0.4.0 serves.

**Cost.** None for a real chat. A name of 64 bytes can still have 4,000 calls.

**Test.** `a_chat_that_harmonys_shape_would_multiply_is_refused_before_it_is_reshaped`.
