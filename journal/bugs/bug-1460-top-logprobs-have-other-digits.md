# Bug 1460: a completion printed one log probability in two ways

**How it showed.** lm-evaluation-harness never found an answer to be the greedy one, because it compares a token's number in `token_logprobs` with the greatest in `top_logprobs`.

**Cause.** `top_logprobs` went through a JSON value, which widened each float to a double. So -0.3 was printed there as -0.30000001192092896.

**Fix.** Both lists now have the float's shortest digits. A gateway of release 0.3 still prints the longer form, which reads as the same float.

**Test.** `the_prompt_comes_first_as_it_was_sent_and_is_neither_stopped_nor_counted_twice`, in `gateway`.
