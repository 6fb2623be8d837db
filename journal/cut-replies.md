# A cut reply must not look complete behind nginx

## The problem
A gateway was killed in mid-reply, behind nginx with its defaults. The stock Python SDK ended its loop with no exception, so the application took half a
reply for all of it. nginx speaks HTTP/1.0 to the gateway, where a body of unknown length ends when the connection closes. The kernel closes a dead
process's connections in the ordinary way, so nginx saw a proper end, and sent its own client the last chunk. The SDKs do not check for `[DONE]`.

## What was tried
A dying process runs no code, so whatever marks the cut must be set up beforehand. With `SO_LINGER` at zero, the kernel resets the connection instead of closing it.
A small test server was put behind nginx 1.22.1 (OpenSSL 3.0), and ended its stream after one event. curl's exit code 18 means that it saw a cut.

| nginx to the server | the server | curl's exit code |
|---|---|---|
| plain | closes | 0 |
| plain | resets | 18 |
| TLS | closes, with no `close_notify` | 0 |
| TLS | resets | 0 |

So a reset works in plain HTTP, and nothing at the level of TCP or TLS works beneath TLS. The hope had been that one mechanism would serve both.

## The options
- **Set the option on every connection as it is accepted.** A reset discards what is still in the send buffer. HTTP/1.1 connections stay open after a reply, and are dropped when they
  are idle or evicted, so a slow reader could lose the end of a finished reply. They need no reset anyway, since their last chunk marks the end.
- **Set it only for a body that ends by closing, and clear it at the shutdown.** hyper shuts a connection down only after the whole body, and every other way out drops it.
  Clearing the option there, beneath TLS, needs no knowledge of why a reply ended. This was chosen (`link/src/resets.rs`).
- **Send chunks to an HTTP/1.0 client.** The standard forbids it, and a client that really speaks only HTTP/1.0 would show the chunks' sizes as text. It was not tried.
- **Refuse every stream over HTTP/1.0.** That is the simplest rule, but it would break the plain set-up, which can be made right with no change by the operator.

A stream over HTTP/1.0 and TLS is refused before it starts, with an error that names `proxy_http_version 1.1`. A reply that is not streamed has a length, and is served.

## What is left
A relay between nginx and the gateway may turn a reset into a close. The gateway cannot know that one is there, so the API's page tells such operators to use HTTP/1.1.
