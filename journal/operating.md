# Settings, and how a peer yields to patrons

## The file becomes flags
Every flag can also be set in a file or in the environment. Flags were still being added by the dozen, so a separate
struct of settings would soon have disagreed with them. The first plan was to have the file supply clap's defaults. But
a default does not satisfy `required` or `requires`, and takes no part in conflicts. So the file and the environment are
turned into arguments instead, and no command knows of either. Errors already named flags; a note is added for each
named flag that was not typed.

Variables carry the command's name (`DRAFTMESH_ANCHOR_LISTEN`), since an anchor and a gateway on one server both
have `--listen`. No file is read unless one is named, so that a trial on a server cannot pick up its real settings.

## A file says that a patron has sat down
Signals do not exist on Windows, and a control socket is a port on a public machine. Any login script can make a
file, and it still holds if the peer restarts. The peer hangs up rather than idles, which needs nothing of the
protocol and leaves the anchor no way to send it more text. The price is a new audition.

## The lowest priority can be too low
Time from making the file to the connection's closing, on a core shared with two busy loops, on a loaded host:

| | ms |
|---|---|
| nice 19 | 67, 90, 92, 152 |
| nice 19 and `SCHED_IDLE` | 1,369, 1,793, 1,886, 1,896 |

The unit first asked for `SCHED_IDLE`. It no longer does: the peer was too starved to notice that it should go.

## What the Python peer found
It shares no code with the Rust peer, but was not written blind to it. The protocol's document lacked three things:

- How to come by the vocabulary's fingerprint without this code. A refusal now names it, to a peer with a good token.
- That an audition waits for every step that it ordered. The document said that the anchor never waits.
- Whether `steps` counts from the job's start or from the last message.

Its model is a count of token triples in 2,000 replies from `generate`, with the anchor's noise added. That passes
the audition and gets guesses accepted, which `crates/draftmesh/tests/terminals.rs` requires.

## What running it found
With TLS, a peer that was pointed at the wrong port said only "received corrupt message of type
InvalidContentType". It now says which port to check. Following the guide showed that `anchors resume` returns
while a restarted anchor is still down, which invites restarting the next too soon; it now says to wait.
[rollout.md](rollout.md#what-was-tried) lists the rest of what was tried.
