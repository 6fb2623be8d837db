# Bug 46: one patron's JSON took a gateway past 2 GiB

## How it showed
An independent check sent bodies of 500 KB whose schema was a quarter of a million nested arrays, three at a time. A gateway
with 16 threads reached 2,107 MiB within 3 s, and kept that memory after the patron had gone.

## Cause
Each body took about 160 MB in small blocks while it was parsed. glibc keeps freed blocks in the arena of the thread that
allocated them, so the gateway grew by that much for each thread. The budget had long since released the charge, and nothing
looked at what the process really held.

## Fix
- A body may have 32,768 arrays and objects. They are counted before anything is built (`gateway/src/limits/json_shape.rs`), and
  each is charged two or three times as much as before.
- Gateways and anchors use at most four arenas. A thread measures the process every 20 ms, and returns freed memory to the system
  whenever the process has grown by 128 MiB (`sandbox/src/resident.rs`). A gateway also does so every second while it is over 256 MiB.
- The gateway's budget counts as free only what is really left of 1,280 MiB. So if an estimate is ever too low again, the account
  that holds most is refused first. An anchor refuses nothing on this ground, since its proper size depends on its model.

The same attack now leaves the gateway at 24 MiB.

## Test
`a_body_of_too_many_arrays_or_objects_is_refused`, `memory_that_many_threads_have_freed_goes_back_to_the_system` and
`as_real_memory_runs_out_the_key_that_holds_most_is_refused_first`.

## Cost
Each body is scanned once more. A body with more than 32,768 arrays and objects now gets 400. Threads share arenas, and
allocation waits while an arena is trimmed. The effect on speed was not measured. Memory is measured only on Linux, and returned only with glibc.

## Independent check
Floods of bodies with 17,000 messages, or with 250,000 numbers in a schema, took the gateway to 279 MiB at most, and no other caller's request failed.
