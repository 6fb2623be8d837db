# Bug 781: an `Idempotency-Key` lifted the quota for tokenizing

An independent check of the gateway's guards found it. A key with `--per-minute 5` had 200 requests served.

## Cause
A request with that header was charged to the allowance for repeats, on every path but one that was listed as an exception. Only the paths that open streams then check that the request really is a repeat.

## Fix
The list now names the four paths on which a key names a stream (`gateway/src/limits/request_kind.rs`). On any other, no header changes the allowance. It costs nothing.

## Test
`no_header_lifts_the_quota_of_a_path_that_has_no_streams`.
