# 684: a limit above 2^32 - 1 got an unclear message

**Found by** an earlier independent check, and listed as a known issue.

**How it showed.** `POST /operator/keys` said "expected a nonzero u32".

**Cause.** serde's name for the type reached the client.

**Fix.** The message gives the range.

**Cost.** None.

**Test.** `a_limit_that_is_out_of_range_is_told_its_range`
