# Bug 1715: part of an erased chat's KV cache stayed in shared memory

**Found by** an independent check of the engine with real models. A check of the ledger found the case of a removal.

**How it showed.** With a `/dev/shm` of 2 MiB, 23 kB of an erased chat's block was still in the anchor's file. Once in about 40 removals, an anchor exited in order and left its whole file.

**Cause.** A write that ran out of room left what it had written in a slot that counted as free. A crash while a block was written or erased did the same. The file was deleted by the thread of passes, for which the program does not wait as it exits.

**Rule.** A slot whose header is all zeros holds nothing else, at every moment.

**Fix.** A slot is marked before its bytes are written or erased, and the mark is replaced last. A write that fails erases its slot. At a start, every slot that is neither whole nor empty is erased. The file is now deleted by the anchor's own value, as `run` returns.

**Options that lost.** Zeroing all free slots at each start could write gigabytes, just when an anchor should be back within a second. Joining the thread at the exit could wait for a pass that hangs.

**Cost.** One more write of 160 bytes for each block that is stored, and two for each that is erased.

**Tests.** `a_block_for_which_the_file_has_no_room_leaves_no_part_there` and `a_block_that_a_crash_left_half_written_is_erased_at_the_next_start`. `after_a_crash_each_stream_has_its_blocks_but_for_those_that_were_erased` checks that the file goes while its thread still has it open.
