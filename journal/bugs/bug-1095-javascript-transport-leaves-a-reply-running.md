# Bug 1095: the JavaScript transport left a reply running when it gave up

**Found by** an independent check of the clients, which read the code.

**How it showed.** When a stream's attempts ran out, the caller got an error, but no cancellation was sent. The reply ran to its end unread, and counted toward its key's quotas. Python's transport cancels it.

**Cause.** The transport cancelled only when its caller closed the stream or aborted the request.

**Fix.** A stream that ends in an error is cancelled too. The error does not wait for that.

**Cost.** If the gateways are silent, a program that would exit at that error first waits for two attempts of 10 s on each.

**Test.** "a stream that is given up is erased", in `scripted_gateways.json`.
