# Bugs that were found in working code

Each entry says what was wrong, what found it, and how it was mended.

## A peer guessed from the wrong text when a new job was a prefix of its last
`Drafting` told the draft model to cut its context only when it also had tokens to add. A job that began
with nothing new (the same request again, or the same audition) left the old tail in place, and every guess
was made as if it followed that tail. A test of simulated peers found it: a peer that ran the anchor's own
model was wrong about its second job. The first diagnosis, a lucky garbage token, was wrong, and the
test that had been loosened for it is strict again. The context is now cut before any guess.

## Peers could use an anchor's CPU without any overall bound
Each peer had a rate limit, but their sum had none, and a message of empty fragments never reached the limit on
size. Running 200 `babbler` peers against a real anchor showed it: 1.6 cores. All peers now share a limit, and
one whose bytes make no message is hung up on ([peer-sockets.md](peer-sockets.md)).

## `up` announced a cluster before the anchors showed its peers
`up` waited for the fleets to say that every peer had joined, but the anchors' gauge follows a moment later.
Running `scripts/run` by hand showed it: the greeting said 17 peers of 24. A tool that read the metrics as soon as
`cluster.json` appeared would have seen the same. `up` now also gives the anchors up to a second to count them.

## Streams moved by a failover waited behind new prompts
A survivor read moved streams at the pace and in the order of new prompts: 768 tokens a pass, shortest first,
with their age counted afresh at each move. `draftmesh chaos` showed gaps of 5 to 9 s at `peak` (seeds 2 and 6),
and under overload (seed 3) 18 accepted streams got no token for 90 s while new ones were served.
Passes now read far more while a stream is recovering, and read such streams first. A dead anchor's streams also
all went to the survivor with fewest, so one that had just returned read them alone; they now go where least is
waiting to be read. Gaps just over 5 s remain when faults follow closely ([chaos.md](chaos.md)).

## Resumes of accepted streams were refused with 429
Just after an outage under overload, `draftmesh chaos` (seed 7) saw 47 resumes answered with `service_full`. The ledger
never says that of a stream it holds, but an anchor said it whenever its queue of unanswered requests was full.
That now means "unavailable", so the gateway asks another anchor, and at worst the client gets 503.

## A stopped replica could keep its folder locked
If a replica was dropped while it stored a snapshot, that task waited for ever for the log's writer, which had gone, and held
the folder's lock. Only a restart within one process could see it. The measurement of 150 MB images found it by hanging.
Whatever waits for the writer now fails when the writer stops.

## No leader was elected through a very slow disk
With one voter dead and another taking 2 s to sync, each election was overtaken by the next: pre-votes were held back with
the vote, and released with it. A scenario written to show that a vote counts only once it is synced found it; at 0.7 s the
election had happened to succeed. A replica that is saving a ballot now neither sends nor grants a pre-vote.
- **A peer could seem to guess in no time.** If an audition's steps arrived in a bunch, the time for a step came out near zero,
  and the peer outranked all others for as long as it stayed. Found on the dashboard, which showed 686,342 guesses a second. The
  anchor now goes by a peer's quickest rounds, and never believes a step shorter than a twelfth of a round.

## One long word could kill every anchor that ran a real model
llama.cpp splits the text of many model families, Mistral's among them, with `std::regex`, which recurses at every character
of a word. A prompt with 12,000 letters in a row overflowed a 2 MiB stack, and the gateway would have put the same question to
each anchor in turn. SmolLM2 is split by other code, so no test saw it; reading llama.cpp did, and a copy of that file relabelled
with Mistral's splitter showed it. Text is now tokenized on a stack whose size follows its length.

## A response with `"store": false` could be kept
What erased it was made only after the stream had opened, by a handler that ends when its client leaves. A client that left
during the opening therefore left its reply in the ledger for the whole retention. Found by reading. Erasing is now the duty of
the `Reply`, which exists whether or not the client has stayed.

## The request after an early refusal hit a broken pipe
A gateway answered 401, 404 or 405 without reading the body. If that body had not arrived yet, hyper then closed the
connection without saying so, and the client's next request on it failed. llm-comply found it. An unwanted body is now
read and dropped; if it takes over a second, the answer says `Connection: close`.

## aiperf showed no draft statistics
They came with the last token and again with the usage chunk, and aiperf silently drops statistics that come twice.
Running it found this. They now come once.

## Patrons' text in the most detailed log
With `DRAFTMESH_LOG=trace` the WebSocket library printed every frame, and so every job's text. Our own log lines were clean. The
test that searches the fullest logs for a marked word found it on its first run. Libraries now log nothing below a warning.


## Useless peers piled up on one anchor
With 24,000 peers given one address, that anchor ended with 2,200 against a mean of 800: it gave away the peers that others
could use, and kept the rest. The run on 30 anchors showed it. An anchor with far more peers than the mean now passes on its worst.

## A slow spell made a real model's drafts look cheap
When the machine slowed down, only the shapes of pass in use were timed again, so the others seemed bargains, and the waste cap,
which was charged estimates, saw no loss. One bad wave raised the suspicion, and a rehearsal then took 1.4 to 2.0 times as long as
with no peers. Shapes are now remembered as multiples of a plain pass, and their drafts pay the cap by the clock.

## A leader that restarted at once stalled the others for a second
Seeds 415, 1943 and 3790 of the simulation's 10,000 saw pauses of 1.03 to 1.04 s, against a limit of one. The leader lost
power, was back within 400 ms and won the election. The others still sent their proposals down links to its earlier life, which
were given a second to answer, and were evicted for their silence. Those links now get half a second.

## New requests waited seconds at an anchor that had just returned
Four `failover` runs of five broke the rule on first tokens, with a p90 of 0.9 to 1.2 s. Two earlier fixes had met: moved streams were
read strictly before new prompts, and the ledger kept moving streams to the returned anchor, which was also getting every new
request. New prompts now have a share of each pass to themselves, and count as a backlog that stops further moves.

## `chat` was refused while there was still room
Two runs of three had 1 to 9 refusals among 5,600 requests. Four hundred long chats reserve nearly all that two anchors can cache, and
the rule against greedy callers turned the busiest key away with some 27,000 tokens still free, though it held only 28%. A caller
with under a third of the room is now refused only when that is all but gone.

## An anchor that had outlived a failover took too long to replace
It kept half of all the text, and its longest streams stayed long after the other anchor was back. If it failed next, reading them
again took over 5 s: `draftmesh chaos` at `peak` (seed 2) moved about 240 streams at once. The ledger now moves the longest streams
off an anchor that holds clearly more than its share (001a0c2). In a calm minute at `peak` it moved none.

## An anchor that restarted with its streams read them all alone
After an outage one anchor could have many seconds of reading while another had none, and a further loss then made gaps of 5.3 s.
An independent check found it (`peak`, seed 1108). Anchors with less to read now take the longest of those streams (5a4293f). When all
have restarted there is no one to help, and a gap just over 5 s remains possible ([chaos.md](chaos.md)).

## A local cluster's node could not get its port back
Ports were chosen from 12,000 to 32,000, in the belief that Linux lends only higher ones to outgoing connections. Some hosts lend from
16,384, and on those three `chaos` runs of six failed to start or restart a node. Ports now come from below that.

## A local cluster found a port in use that it had just found free
A test that starts several clusters at once failed in one run of twenty. A port was tried by listening on it, and a process that another
thread was starting at that moment kept a copy of the socket until its `exec`. A port is now tried by binding it without listening.

## One caller could fill the queue for long prompts
An independent check noted it. An anchor tokenizes prompts over 32 KB on one thread, behind a queue of 64 places that went to whoever
came first. A caller may now take only as many places as it leaves free, and callers reach the thread by turns: after 200 long prompts
from one key, another key's is tokenized second. The queue for ordinary prompts has the same rule.

## Erased text stayed in the model's cache
An independent check noted it. A finished turn waited on the shelf for five minutes, whether or not its client or a short retention had
erased it, and the model freed a slot only at its next pass, which on an idle anchor might be the next day. Ten times a second an anchor
now drops whatever its replica of the ledger no longer holds, and with no pass to run it frees slots by themselves. The price is that
a caller who erases each turn, or sends `store: false`, has its history read again at the next.

## One dear pass could break promise 4 for a real model
In a rehearsal in which drafts suddenly cost ten times more, a 96-token reply took 1.44 times as long as with no peers, and a shorter
one twice as long. A pass now risks only what its own streams can cover ([real-model.md](real-model.md#one-dear-pass)).

## An anchor whose model hung kept its streams for ever
Found by reading: beats do not come from the model's thread, so the lease never ran out. The anchor now stops when a pass has taken a
minute plus ten times what the last one suggests. It counts one-second sleeps and not the clock, so being stopped and woken cannot set it off.

## Background responses escaped a key's `--at-once`
An independent check noted it. Only gateways counted, and they count requests: a background response is answered at once and runs on, as
does a stream with an `Idempotency-Key` whose client hangs up. The ledger now counts each key's running streams, so the limit holds
across gateways and through the death of one.

## A key over its quota could not resume, cancel or erase
An independent check noted it. A gateway charged every request alike, before looking at it, so the resume of an accepted stream could get
429, from a key's quota or from a full gateway. Requests that name a stream now have allowances of their own, and get 503 beyond
them ([resuming.md](resuming.md)).

## One key could shut a gateway by asking and hanging up
Found by reading the code for the above, and shown by a test. An opening outlives its client, so openings had a limit of their own, which
was shared by all and charged to no one. While the ledger was slow, a key that hung up on each request could fill it, and every other
key got 429. An opening now holds its request's place in the key's quota, and the shared limit is gone.

## A failover could wait behind an outage's reading
`chaos` at `peak`, seed 1105, had a gap of 5.18 s. Runs with only such faults found four causes, which
[failover.md](failover.md#when-faults-come-close-together) describes.

## The ledger looked at `max_tokens` to choose which stream to move
Found by reading. It spared streams with under 64 tokens to go, which a real reply does not announce, and which the benchmark forbids a
scheduler to use. The rule is gone.
## An anchor that restarted with a smaller cache could run nothing
Found by reading. It kept its streams, and one that was now larger than the whole cache stood at the head of the queue for ever. The
ledger now drains an anchor while it holds more than it can cache, and the queue passes over a stream that could never fit.

## Stopping two anchors left the third with nearly everything
An independent check found it, by then killing the third: gaps of 5.0 to 5.9 s. It took three tries to mend, and the first made one case worse
([failover.md](failover.md#no-orderly-stop-may-heap-streams-on-one-anchor)).

## A power cut could undo a revocation
Found by reading. `secrets` synced the new file but not the folder in which it was renamed. It now does; no test cuts the power there.

## A fresh anchor's first passes can last many seconds with a real model
Found by killing anchors of the small model: a short stream waited 13.9 s on one that had just restarted, and did not yet know what a token
costs. The scheduler now starts from the passes that are timed at start-up, and two later runs paused for 0.8 s at most ([real-model.md](real-model.md#faults)).

## A long pause was blamed on the disk
An independent check stopped all three anchors for 70 s, and one exited on waking: its write had "taken" over a minute. That limit now counts only
seconds in which the process runs, as the model's watchdog already did.

## The chaos checker joined a racer's resume to the wrong connection
It reported a gap of 13.3 s for one of 3.5, and could also have hidden one. Each of the two connections is now measured by itself.

## A leader logged ten lines a second while an anchor was down
Each try at sending a snapshot opened a new channel, with no memory of having complained. An independent check saw it in the logs.
