# Bug 656: `doctor` did not check embeddings

**Found by** earlier work, which listed it as a known issue.

**How it showed.** `doctor` passed while a gateway answered every request for embeddings with 503.

**Cause.** It sent only a chat.

**Fix.** It also sends each gateway an empty request for embeddings. A 400 means that the model is ready, a 404 that there is none, and anything else fails the check with the gateway's reason.

**Cost, and what is left.** It does not notice that only some gateways have been given a model.

**Test.** `doctor_says_whether_a_gateways_embedding_model_is_ready`, among the tests of servers.
