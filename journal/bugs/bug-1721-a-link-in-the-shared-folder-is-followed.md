# Bug 1721: a link in the shared folder made terminals overwrite their own files

**Found by** an independent check of terminals and downloads.

**How it showed.** A model's subfolder was replaced by a link to a terminal's own cache. The terminal wrote all the pieces there, passed its `--disk-mib`, and overwrote a file named `0`.

**Cause.** Pieces were read and written by their paths, and permissions were set by path too.

**Rule.** No link beneath the shared folder is followed, even one that is made while a terminal works.

**Fix.** Every use goes through one type, which opens the subfolder without following a link. On Unix it then names files only relative to that descriptor. On Windows it holds the subfolder open so that it cannot be replaced; that half has not been run. A linked subfolder makes the pieces come from elsewhere, which costs only time.

Each write now also makes the subfolder if it is missing. So a drive that is mounted during a download gets the later pieces.

**Options that lost.** Checking for a link before each use leaves a race. `cap-std` does all this on both systems, but would add its own tree of dependencies to the terminal's program for five calls.

**Cost.** Two more system calls for each piece.

**Tests.** `a_linked_subfolder_is_neither_written_nor_read_nor_emptied`, `a_linked_piece_is_replaced_and_not_followed` and `a_folder_that_appears_during_a_download_gets_the_later_pieces`.
