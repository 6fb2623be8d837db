# Bug 588 (open): a change of vocabulary can wait for a gateway that is owed nothing

Nothing is lost. The fix of bug 580 caused it, and was kept because that bug lost replies.

## How it shows
An independent tester of the fixes of bugs [580](bug-580-gateway-falls-silent-while-fetching.md) and [581](bug-581-reads-hold-a-change-up.md) found it. Under load, a gateway stays awaited for a minute after its last reply. If it stops in that minute and no node sees it exit, `draftmesh model` waits for `--retention`, while the old model serves.
That happened in six runs of six. A change by hand was refused for the same reason, in three of three.

## Cause
An anchor reports which finished replies are being fetched, but not by which gateway. So any fetch keeps every gateway awaited.

## What was considered
The report could name the gateway. That has not been tried.

## Test
`one_gateways_fetches_do_not_keep_another_awaited` is expected to fail.
