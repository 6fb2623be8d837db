# Bug 1623: a stop string cut a reply's JSON

**Found by** an independent check of the manual.

**How it showed.** A reply with a `response_format` finished with `stop` and was not JSON, because a stop string such as a line break had matched inside it.

**Cause.** Stop strings applied to any answer, on the anchor and again on the gateway.

**Rule and fix.** The reply's format, which both of them read, now says that stop strings do not apply. It says so in a third value of what was a flag, so stored replies decode as before and keep their text.

**Options that lost.** Refusing such requests would break clients that send the same stop strings with every request.

**Cost.** A caller who relied on a stop string to end JSON early gets the whole of it.

**Tests.** `a_stop_string_does_not_cut_json`.
