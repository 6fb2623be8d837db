# 669: five spellings that other servers take got 400

**Found by** an earlier independent check, and listed as a known issue.

**How it showed.** They were `tool_choice: "any"`, `logit_bias: []`, `arguments` as an object, a tool's result with null content, and `best_of` equal to `n`.

**Cause.** The gateway read only OpenAI's spellings.

**Fix.** Each is read as the request that it means.

**Cost.** None.

**Test.** `a_request_means_the_same_however_a_client_spells_it`
