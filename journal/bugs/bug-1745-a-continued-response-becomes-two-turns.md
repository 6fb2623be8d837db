# Bug 1745: a continued response became two turns

**Found by** an independent check of the API.

**How it showed.** A response continued the assistant's last message. Each later turn that named it in `previous_response_id` showed the model two messages, divided in mid-sentence.

**Cause.** The stored settings did not say that the output was the rest of the last input.

**Rule and fix.** They end with one more byte if it was, and the output is then joined to that message. Reasoning that the message had begun joins the reply's reasoning. Release 0.4.0 ignores the byte.

**Options that lost.** Joining any output to a last message of the assistant's would also join one that was marked `completed`.

**Cost.** A response that release 0.4.0 stored still becomes two turns, until it expires.

**Tests.** `a_response_that_continued_a_message_is_one_message_with_it_in_later_turns`.
