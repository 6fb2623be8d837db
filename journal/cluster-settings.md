# Changing the model and the page's settings once for the cluster

## The problem
An operator who followed the guide needed about 20 steps to change the target model, and lost the ledger in doing so. The page's
name and system prompt were flags of each gateway, and the documented example stopped a gateway with "duplicate key". After a server
was added, a list had to be corrected on every other.

## Changing the model
Promise 1 means that one model must make all of a stream's tokens. These designs were weighed on paper, and only the last was built.

| design | why not |
|---|---|
| Run both models until the old streams end | Every part that holds a model, a tokenizer or a KV cache would need two. |
| Change one anchor at a time | Old streams lose their standbys, placement must know each anchor's model, and a pilot on one server cannot do it. |
| Close admission, wait, and restart all | Chosen. No request is taken for the longest reply plus one start-up, but the ledger needs only two fields. |

Replicas used to refuse each other's calls if their models' fingerprints differed. A change cannot keep that rule: if the leader
restarts with the new model before the others hear of the commit, neither side may have a quorum. So for servers that `init` set up, any
replica may vote, and the ledger refuses the `Join` of one that has another model. The refusal names the right fingerprint, and an anchor that has
tried that model switches a symbolic link and restarts. An anchor that crashed in the middle takes that same path when it returns, so there is no
recovery code of its own. Anchors that are given a plain file keep the old rule, since `up` restarts one data folder with different models.

Three things were found only by asking what else could see both models:

- A request that the old tokenizer prepared could be submitted after the change. It now carries its model's fingerprint.
- A finished stream's tokens would be spelt by the new tokenizer. Those streams are erased unless the vocabulary is the same.
- Restarting all anchors just after one has died would leave them waiting for it. The leader now waits until it has lost its vote.

On three 4-core VMs, with a 135M model and four clients, a change took 13 s, and no request was admitted for about 7 s of them. Each of the 966 replies
had the text that its seed gives under one model. Four that had waited through the restart carried the old model's name over the new one's text, so a gateway now
reads the name after the stream has opened.

## The page's settings
They are one value in the ledger, replaced whole, and only from the revision before. Once the system prompt could change at any time, it had to
leave two digests: the one that recognizes a resumed request, and the one that remembers a private chat. SVG logos were dropped rather than sanitized.

## The list of anchors
Each anchor writes it in its secrets folder, as it does the keys. The same file tells a pilot that it has grown, so that an old or empty
disk cannot make it serve alone again.

## Name constraints
The root certificate now lists the gateways' names as its constraints, so adding a name means a new root. Its key stays the same, and nodes and
terminals go by the key, so only browsers need the new file.

The first version kept all names in one gateway certificate. On three VMs, inviting a second server then locked out every client of the first: a
certificate is refused if *any* of its names is outside the root's constraints. Each name now has its own certificate, chosen by SNI. The same trial
showed that two `invite`s in a row gave two servers one number, since the first had not yet loaded its model, and that `doctor` did not notice.
