# The chat page and the dashboard

All runs were on one busy machine, at the reference cost with `--pacing sleep`, and each was made once.

## Patrons with no key

Gateways keep nothing, so they cannot hand out sessions without sharing a signing secret. Signing would buy nothing:
whoever can ask for one session can ask for a million. So the browser makes up its own secret, and the protection lies
in admission, where every patron's id counts against one account. Of 1,000 made-up sessions that each asked for 8,000
tokens, 88 were admitted and took 88% of the room; a key holder's 100 streams then all finished. The price is that one
patron can crowd out the others. (This was before gateways also limited each address.)

## Resuming

A stream with no reader is given up after 30 s, which a phone in a pocket easily exceeds. Rather than lengthen that for
everyone, the page chooses each reply's seed. If the stream has gone it starts another, and skips the tokens that it has.

Nine tabs, three of them private, each began a reply of 900 tokens beside 300 other streams and 600 peers. They were
reloaded; then an anchor, the gateway and a second anchor were killed, and all three restarted. Every tab ended with
exactly the oracle's text, from one stream, resumed twice.

## Is the gain true?

The planner already estimates each pass's time per token without peers. The dashboard sums that over five seconds. The
same load was run against a cluster with no peers, to see how near it comes (ms a token, means over 25 s):

| streams | peers | clients saw | shown | shown for no peers | gain shown | gain that clients saw |
|---|---|---|---|---|---|---|
| 12 | none | 22.7 | 22.4 | 22.4 | 1.00 | |
| 12 | 600 | 9.4 | 9.1 | 22.5 | 2.48 | 2.42 |
| 300 | none | 41.2 | 40.2 | 40.2 | 1.00 | |
| 300 | 600 | 28.9 | 28.0 | 40.6 | 1.45 | 1.43 |
| 300 | 2,400 | 26.7 | 25.8 | 40.3 | 1.57 | 1.54 |

The time shown is 1-4% short, most likely because it leaves out the moments between passes. The JSON was 76 KB at most
with 600 peers, and 84 KB with 2,400; the slowest answer took 117 ms, nearly all of it waiting for the anchors' chores.

## What was wrong at first

- An anchor answered one question in each 100 ms and queued eight, so a ninth dashboard would have shown it as
  unreachable. It now answers eight and queues 96.
- `status` showed peers making 686,342 guesses a second. Their audition steps had arrived in a bunch, and the anchor times
  a step by their spacing. Such a speed is now shown as unknown. The anchor still believes it when it ranks peers.
- The list of anchors came from the settings, and so missed any that joined later. It now comes from the ledger.
- The browser tests found the dashboard's header running 16 pixels off a narrow phone.

## Markdown, from libraries that are not in the repository

| option | why, or why not |
|---|---|
| render on the gateway, with Rust crates | The page would need a second protocol beside the API's, and a resume would have to repeat it. |
| commit the libraries | 330 KB of other people's code to review at each update. |
| fetch them in `build.rs`, by a lock file (chosen) | A build needs npm, or it warns and the page shows plain text. |

Two things keep a reply harmless, and either would do: marked is made to escape HTML and to drop images, and DOMPurify allows
20 tags and three attributes. The test checks every state that a hostile reply passes through while it streams, since half a
construct can parse differently from the whole.

## Where the day of history lives

In the browser it would have gaps whenever no tab was open, which is when failovers go unseen. In the ledger it would put 17,000
entries a day into the log that tokens wait on. So each gateway keeps it in memory, and loses it on a restart.

Gateways do not know of each other, yet TTFT and refusals are theirs alone to measure. Each sends its counters to the anchors
every five seconds, and the anchors pass them on in their reports. They are totals and not increments, so a lost or repeated
report changes nothing.

A screenshot showed the first version marking two anchors as recovered at every start of a gateway, which had sampled before
its links were up.
