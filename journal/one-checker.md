# One client, history, checker and list of faults

In 0.1 the lab had three HTTP clients, and the simulation and `chaos` each had their own users, faults and checker. Every
new fault or rule had to be written twice, and the two checkers had drifted apart: each missed things that the other saw.

## The design
- **Faults are data.** A kind of fault is drawn into a list of primitive steps (kill, cut, lose a disk, wait), and each driver
  carries those out in its own way. A trait with a method for each step would have made the simulation's loop asynchronous for nothing.
- **The history is checked at the end.** The simulation used to judge each event as it came. It now records the same
  history as `chaos`. Only its audits of disks and replicas still run meanwhile, since a lost token is soon made again.
- **Rehearsals** share the workload only. They have no sockets and no faults.

## Where the two checkers differed
The stricter rule now applies to both.

| rule | came from | what the other allowed |
|---|---|---|
| a reply with no seed is compared with the oracle, under the seed in its header | simulation | only agreement between attempts |
| all attempts carry one completion id; each event has text and one choice | simulation | not looked at |
| a body that ends cleanly without `[DONE]` is a false end | simulation | it counted as a broken connection |
| only a gateway's death may break a stream, and only a stream that was open then | simulation | any fault of the gateway, and a second after it |
| no error event but `stream_erased`, and that only when it is due | simulation | any, while the gateway had a fault |
| a resume never gets 400 or 429, however late | simulation | 429 under overload, after half the retention time |
| a DELETE gets 204 or 503, and the next request is repeated until it gets 410 | simulation | any status before the 204; four tries |
| a stock client's first wait is a gap | simulation | only waits between tokens |
| a gap is excused only by a fault that began before it passed the limit | new | by one that touched it at all |
| gaps of clients that resume, and gaps while the anchor comes back | `chaos` | only stock clients, for 1.05 s |
| no 503 while one anchor is lost; no broken connection for a client that resumes | `chaos` | not looked at |
| replies that are not streamed | `chaos` | never asked for |

Two excuses exist only under the harm `unbounded`, which the simulation's bursts of overlapping faults have: no speed is
promised, and a client that was held up for the whole retention time may find its stream erased. Both were the simulation's own.

## What changed in the traffic
Both drivers now vary requests alike: a quarter have stop strings, a fifth are hot, a sixth greedy, and two fifths name no seed. The
simulation gained the tiny request every 200 ms, in place of a client after every other fault. The benchmark opens a connection
for each request, as the others do. Seeds 0 to 99, run just before the merge and just after,
went through about as much:

| | two labs | one |
|---|---|---|
| passes | 83,432 | 79,778 |
| streams moved | 2,092 | 1,892 |
| resumes | 4,243 | 4,336 |
| 429s | 560 | 649 |
| lost disks | 180 | 246 |

## What an independent reader found
A reader who wrote none of it compared the checker with both old ones, rule by rule, and each changed fault test with its form at 4a15a92.

**The checker** keeps every rule of both. `Partial` and `Restart` excuse only faults that 0.1 never inflicted. The simulated operator's two
restrictions are what [anchors.md](../docs/anchors.md) asks or the commands require. Two holes were closed:
- `Synced` took the number of voters from the logs under test, so a log that named one voter would have made one disk enough. It now asks for at least two.
- An anchor that was being removed could exit with any error. A digest that differs is now never excused.

These remain:
- At peak the limit of 1 s applies only to a kill, stop or drain with no other fault in the last 10 s. `chaos` leaves 2 to 4 s between faults,
  so that is at most a run's first. The others get 3 or 5 s, and only `bench failover` shows the goals of 0.25 and 0.3 s.
- A partial failure is held to 5 s for each gap, not for their sum.
- `NoOverbooking` goes by the most anchors there have been, so it is loose after a removal.
- A slow reader's stream may end with any error event.

| changed test | judgement |
|---|---|
| prefill order | **Weaker, and it hid a fault.** The prompts that a moved stream must overtake were no longer older than it. Behind 199 that were, it waited 2.5 s. Moved streams now go first, and the old case is back |
| new prompts during a failover | dropped with cause. They overtook moved streams while those were far from a limit of 5 s, which is now 1 s. Behind 199 with no copies, a new prompt waits 2.6 s |
| the ledger's liveness and draining | two assertions were lost and are back: a restart ends its streams' epochs, and a stopping anchor gets no new streams. Anchors that stop together may now be evicted; their streams wait instead |
| streams given up one by one | the same assertions. Longer prompts are fair, since moves are paced by cost |
| replication | as strict or stricter. No program set the list of voters, and demotion with no spare is the design. The emptied disk has one seed for 15, but now proves that service stays down |
| the browser's, the SDK reader's, floods, the waste cap's, a team against one peer | as strict or stricter. The team's bound is the old ratio times a figure that the test no longer measures |
| useless peers on a fast anchor | weaker, with cause. They cost nothing only while no peer could outrun it, which is still tested at another cost. The bound of 0.99 failed at 0.9857 and became 1/1.02, the waste cap's stake; the promise is 1/1.2 |
| peers resting; pass shapes | resting is now a share of passes, with the same bound. The test of shapes went with the table of shapes, so nothing seeks the batch sizes that llama.cpp favours |

## Checking an hour's history
The checker used to read every event into memory, and ran out of 23 GB on the 4.4 GB history of an hour at `peak`. Only the rules about single chats need the events. So
it now keeps an *outline* of each chat, which has each attempt's status, times and earliest event, and reads the chats again in full, 2,000 at a time, for those rules.
The simulation and the checker's own tests use outlines in the same way, so a rule that needed more of other chats would fail them.

| history | before | after |
|---|---|---|
| 31 MB, from a run at `peak` with two faults | 0.33 GB | 0.34 GB, and the same report |
| three copies of its chats, with tokens and statuses changed at random | 1,621 violations of 10 rules | the same report |
| 142 copies of its chats: 4.4 GB, with 36 million tokens | not run | 1.44 GB |

Memory still grows with the number of requests, by about a quarter of the history's size. `draftmesh chaos` itself still reads its own history whole, to search the disks for its text.
