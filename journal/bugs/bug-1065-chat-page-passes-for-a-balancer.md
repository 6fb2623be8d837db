# Bug 1065: a stopping gateway took the chat page for a load balancer

**Found** by reading the page's code after [bug 1042](bug-1042-stopping-gateway-hides-that-it-is-cut-off.md).

**How it would show.** While a patron waited for a first token, the page asked `/health` every 3 s. A gateway with no balancer then put off its stop for up to `--shutdown-delay`.

**Cause.** One of the page's two health checks lacked `by=client`.

**Fix.** The one function that makes both always adds it. There is no cost.

**Test.** "a wait for the first token is Reconnecting only if no anchor serves", in `browser/typing.test.js`, now answers only a check that has the parameter.
