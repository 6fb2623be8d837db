# Bug 2028: no server can join a witness that alone survives (open)

**Found by** an independent check of the operator's commands.

**How it shows.** After all three servers are lost, `anchors recover` succeeds on the witness. But `invite` refuses to run there, and `restore` on a new server says to run `invite` on the witness.

**Cause.** `invite` passes on its own machine's model, and has no `--model` for a machine that has none. `restore` gives its advice without asking whether the survivor is a witness.

**The cure to try.** Give `invite` the `--model` that `cells invite` has, and name that flag in both refusals.

**Test.** `a_server_can_be_replaced_when_only_the_witness_survives`, which is expected to fail.
