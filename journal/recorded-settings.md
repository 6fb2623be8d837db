# The fingerprint, and the cluster's recorded settings

**Problem.** Release 0.3.0's fingerprint covered the weights, the context, the template and the rendering of some chats. A ledger is tied to it, so no prompt could be corrected without
stranding a cluster, and nothing recorded which rules a cluster followed.

**Design.**

- `model::fingerprint` now covers the weights, the vocabulary, and the logits and the sampler's choices on fixed token ids.
- The earlier digest is `model::model_id`, and is frozen. It is the name under which a ledger first knows a model.
- The migration is one command of ledger version 22. The first anchor that has the ledger's id records the fingerprint beside it, with the settings with which the model was loaded: its context,
  its template and its weights' format. From then on the ledger takes an anchor whose record is equal under the ledger's id, whatever its own, and an anchor whose record differs stops.
- The version of prompts and the default limit of a reply apply only as a request is tokenized, and the ledger stores the result. So they can change while replies run. Each anchor tells the ledger
  what it prefers, and a setting changes when all members prefer the same value. They are no part of a request's digest, so a repeat finds its reply across the change.
- The ledger keeps settings as names and texts, and only compares them. An absent one means 0.3.0's. An anchor that cannot read the record tokenizes nothing, and the gateway asks another.

**To add a setting,** put it in `RequestSettings` if it applies to each request, and otherwise in `Choice::recorded_settings`, leaving out 0.3.0's value. A setting of the second kind must
also change the model's id, as another file or another context does, since `draftmesh model` goes by the id. Its default may change only where `init` and `draftmesh model` write it into the settings file,
which `invite` and a backup carry.

**Options that lost.**

- *Replacing the id by the fingerprint everywhere.* Anchors that are started by hand, witnesses and directories compare the id with no ledger to consult, and any of them may be of 0.3.0. The id also names
  KV blocks and the folders of tried models. Each would need a migration of its own, and the id must still be computed to open a stored ledger.
- *Tying the version of prompts to the ledger's version.* It needs no command, but every later correction would need a ledger version.

**Cost, and what is left.** An anchor runs 138 more tokens through its model as it starts. The id's fixed chats are still rendered by 0.2.0's rules, as version 0 of prompts, and the places named above still compare the id.
