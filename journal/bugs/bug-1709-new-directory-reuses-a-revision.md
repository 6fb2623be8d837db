# Bug 1709: a new directory used a revision again

An independent check of a service of cells found that an old form could overwrite confirmed terms of use. [Bug 1707](bug-1707-revisions-of-two-histories.md) has the cause and the fix.
The test is `a_new_directory_gives_no_page_the_revision_of_one_that_was_lost_with_the_old`.
