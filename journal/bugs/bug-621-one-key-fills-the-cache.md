# Bug 621 (open): one key's long replies have others refused

One key's very long replies, in the background or on open connections, can fill most of the KV cache, so that a few of the others' requests are refused. Give keys that you do not trust a low `--at-once`. It was listed as a known issue of 0.2.

One key may reserve eight ninths of the KV cache, and no reservation is taken back. [Smaller shares were considered](../gateway-without-guesses.md#a-key-that-hangs-up). No fix has been tried since it was listed.

**Test.** `one_keys_very_long_replies_leave_room_for_half_of_the_usual_peak` is expected to fail. It admits 133 of 200 other keys' requests.
