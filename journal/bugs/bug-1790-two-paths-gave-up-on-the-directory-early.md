# Bug 1790: some chats ran as private although the directory answered in time

## How it showed
An independent check of cells made the directory answer in 0.6 s. A keyed chat with a greeting ran as private, and so did a turn that asked for `trusted` and undertook to repeat that. The promise allows the directory 2 s.

## Cause
Only a pending level was awaited for that long. The paths that ask before the stream starts still had the earlier limit of 300 ms.

## Fix
`await_level` alone decides how long a level is awaited. The gateway also works with a `ChatLevel`, which tells a pending level from a lost one, where one value had stood for both.

## Cost
If the directory falls silent, such a turn waits for 0.7 s before it runs as private, as other turns do.

## Test
`a_slow_directory_is_given_as_long_for_every_kind_of_turn`
