# Settings, how a peer yields to patrons, and a newcomer's trial of the guides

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
the audition and gets guesses accepted, which `crates/draftmesh/tests/terminals/main.rs` requires.

## What running it found
With TLS, a peer that was pointed at the wrong port said only "received corrupt message of type
InvalidContentType". It now says which port to check. Following the guide showed that `anchors resume` returns
while a restarted anchor is still down, which invites restarting the next too soon; it now says to wait.
[rollout.md](rollout.md#what-was-tried) lists the rest of what was tried.

## Someone new follows the guide, on five VMs
Someone who had not seen the project followed [the guide](../docs/operating.md) with the packages that `scripts/release` builds. Three VMs of
one core were the servers, a fourth was a terminal, and the fifth ran Chromium and OpenAI's Python client. The model was SmolLM2-135M.

**The VMs do not run systemd.** A script took the place of `systemctl`. It ran each unit's own command line as the unit's user (`nobody` on the
terminal), with the disk read-only except where the unit allows writing. So the units' other restrictions were not in force;
[an earlier trial](rollout.md#what-was-tried) had them. Windows, a firewall and a real keyboard were not tried.

The client kept two to four streams going, with four seeds and no retries. Of its 1,375 requests, 6 were refused with 429 during the change
of model, and none failed. Each model and seed gave one text throughout. The client was not connected to the gateway that was destroyed.

| step | how long it took | the longest pause in a reply |
|---|---|---|
| a pilot's `init` | 4 s | |
| `invite` and `join`, twice | 13 s | 0.18 s |
| adding three names, and revoking every certificate | 5 s | 0.18 s |
| `draftmesh model` | 17 s, of which about 4 s with requests refused | under 0.18 s |
| `draftmesh draft-model`, and then `doctor`, on the anchors' one core | 10 s | 1.5 s |
| the first server destroyed, with its disk | | 0.4 s |
| a bare machine invited in its place | under 15 s | 0.22 s |

The terminal fetched its model, drafted, followed the change of draft model, and found another anchor when the only one that it had been
told of was destroyed. The page's settings, edited on the dashboard, reached the replacement. The three-server `init` was tried afterwards.

| where the newcomer was stopped, or had to guess | what changed |
|---|---|
| With no systemd, a pilot's `init` failed after it had recorded its cluster, and then refused to run again. | `init` and `join` check for systemd before they write a file. |
| With a certificate of the operator's own, `draftmesh status` failed, since it asks for `localhost`. Every runbook begins with that command. | A gateway shows the cluster's certificate for any name that the operator's lacks. |
| The gateway could not read that certificate's key, which belonged to root. | The guide gives the `chown`. |
| The guide did not say how an application connects. Python's client said only "Connection error". | It has a section on this. |
| The pilot's commands have no `--host`, so growing it took three more commands and a new root certificate in every browser. Its terminals knew one server. | The guide says to choose one name at the start, for patrons and terminals. |
| `doctor` advised lowering `link-gbit` from 25, a setting that the guide never mentioned. On Gigabit Ethernet `doctor` is silent about it. | It is in the list of things to do before telling patrons. |
| The runbook for a lost server left out installing the package, and did not say when the job is done, or what is lost with the first server. | It lists the steps. |
| Nothing said how to tell that a terminal works. | `terminals.md` does. |

Left as it is: during a change of model, the refusal reads "the service is full".

## Someone new follows the README, on a bare Debian
Each of the README's two commands was run in its own minimal Debian 12, made by `debootstrap`, with only a clone and the Rust toolchain.
So the scripts' installation of Rust itself was not tried.

| where the newcomer was stopped | what changed |
|---|---|
| `scripts/lint` needs `git`, and nothing installed it. | It installs it. |
| npm's `oxlint` does not run on Debian 12's Node.js 18. | It is held at a release that asks only for Node.js 8. |
| The resuming `fetch` in `clients/` used a global that Node.js 18 lacks, so its test failed. | It imports the module where the global is missing. |
| The README's `curl` command needed `jq`. | It uses the key that `scripts/run` prints. |

`scripts/run --real` needed no change, and peers drafted 47 of the 53 drafted tokens in its first race. The stand-in's first race did not show
peers at work: [demo.md](demo.md#the-first-race) says why, and what changed.

The tests ran on six cores at a low priority, on a machine whose load was three to four times its cores, so their time says nothing.
`scripts/test` stopped at the first test program that failed, and the rest were run by hand; it now goes on. Of 1,045 tests, three failed. One
was the Node.js fault above. The other two depend on the machine's speed, and were left as they are:

| test | how it failed |
|---|---|
| `costly_schemas_get_errors_while_other_replies_stay_exact_through_a_failover` | An honest reply did not finish. In six more runs it failed once, with a 429. The likely cause is that an anchor waits only 1.75 s for a grammar's trial, and one account could take the priority of all trials. It no longer can. |
| `the_python_sdks_helpers_read_responses_across_an_anchors_and_a_gateways_death` | It requires every reply to be in progress just after it kills a node, and one was not. It had ended while 24 threads were all building the SDK's types. The script now has them built first. |
