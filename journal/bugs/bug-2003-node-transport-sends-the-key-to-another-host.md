# Bug 2003: the Node transport sent the key to another host

**Found by** an independent check of the clients.

**How it showed.** A gateway's address ended in a slash, so the base URL was `https://gateway-1:8080//v1`. The request, with its API key and its chat, went to a host named `v1`.

**Cause.** The transport moved a request to a gateway by parsing its path against that gateway's address. A path that begins with `//` is then read as a host. The check of other gateways' health did the same.

**Rule.** A request's host comes only from the list of gateways.

**Fix.** One function copies the gateway's address and sets the path on the copy. The Python transport already worked so, and the same test covers it. The path is not tidied, so the gateway answers as it would to any other client.

**Cost.** None.

**Test.** The case "a path that begins with two slashes goes only to gateways" in `scripted_gateways.json`.
