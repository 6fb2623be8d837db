# Independent checks of the first fixes since 0.4

Three checks ran on a development build of eca9277a with uncommitted changes, on a machine with about four busy threads for each core. None of their authors had written the fixes.
That build lacked the guard on late repeats of a revocation, and the fixes for what these checks found. Those have only their own tests.

## The ledger and upgrades
Real clients were recorded under faults, and the record was checked against the promises. A control run, in which promises were broken on purpose, failed as it should.

| run | faults | cases | breaches |
|---|---|---|---|
| a rolling upgrade from 0.4.0 | 45 | 290,849 | 0 |
| the same with a witness | 44 | 425,721 | 0 |
| overlapping faults | 32 | 356,430 | 0 |
| the same in cells | 42 | 291,639 | 0 |
| a storm, with a witness | 149 | 252,506 | 0 |
| cells, with lost and recovered directories | 22 | 244,606 | 0 |

It found bugs 2084 to 2086. It did not try a real failing disk, or a later disk in a cluster of mixed releases.

## The API
Thirty-three kinds of private or trusted chat reached no peer, and no text was lost in 170 chats under each of 18 templates. It found bugs 2070 to 2074, 2080 and 2081. It did not try Node's SDKs, or what peers see while releases are mixed.

## The operator's tools and the pages
It found bugs 2060 to 2064, 2082 and 2083. No erased reply or revoked key came back in twelve runs of `anchors choose`.

## Leads that no one has followed
Each was seen once or twice.

- A tool that is not strict and has 600 properties got 400 for its time, where 0.4.0's release build served it two times in three.
- After a restore, replacing a document makes `backup` refuse the very file that was restored, with a message about revoked keys.
- On a paused ledger, `recover` says that an anchor is serving while clients get 503.
- `restore` with another model keeps the old `context-tokens`.
- A file from pdflatex with `°` and `§` is refused, although 0.4.0 read it rightly.
- In a PDF, a text's shadow doubles its words, tight small text loses double letters, and a drop cap lands in another line.
- Markdown with `<title>` in its prose and `</title>` in a code span loses the rest of the file, with no note.
- A patron's PDF from LibreOffice Calc merges close columns, so a value stands under the wrong heading.
