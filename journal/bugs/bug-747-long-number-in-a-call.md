# 747: a long number in an earlier call was rounded

**Found by** an independent check of requests against the SDKs' definitions.

**How it showed.** The model saw a 22-digit number in a `tool_use` block as 9.400111899223345e+21.

**Cause.** The body is parsed into doubles, and the arguments were written again from those.

**Fix.** Arguments that hold such a number are taken from the body's text. All others are written as before, so their requests keep their digests. serde_json's `arbitrary_precision` was not used, since it would change every crate's numbers.

**Cost.** One more scan of each body. A reply to such a request cannot be resumed across the upgrade, and gets 422.

**Test.** `a_number_in_an_earlier_call_keeps_its_digits_in_every_api`
