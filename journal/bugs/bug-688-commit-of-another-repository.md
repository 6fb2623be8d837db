# Bug 688: `--version` named another repository's commit

**Found** before 0.2, and listed as a known issue.

**How it showed.** A source archive that was built inside another Git repository gave that repository's commit as its own.

**Cause.** Git looks for a repository in every folder above the source.

**Fix.** The commit is named only if the repository tracks `commit.rs`, and has it at the same path from its root. Otherwise the programs say "not built from git".

**Cost.** Two more calls of Git for each program that is built, of about 0.1 s each.

**Test.** `an_archive_that_is_built_inside_another_repository_names_no_commit` builds that file as vendored, as untracked, and in its own repository.
