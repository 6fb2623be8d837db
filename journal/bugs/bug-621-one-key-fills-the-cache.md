# Bug 621: one key's long replies had others refused

It was listed as a known issue of 0.2. Beside one key's replies of 7,800 tokens, only 133 of 200 ordinary requests were admitted.

## Cause
One key could reserve eight ninths of the KV cache, however few streams it did that with. [Smaller shares were rejected](../gateway-without-guesses.md#a-key-that-hangs-up) because one key must be able to run the 600 promised streams.

## Fix
The share now depends on the number of streams too. A key must leave room for as many ordinary streams, of 720 tokens, as would make its own up to the brief's peak of 400 on three anchors. From about 280 streams of its own, the old limit is the stricter.

Making up 600 was rejected by arithmetic: one key would run only about 345 of the benchmark's 400 chats. The rule does not apply to a cache too small for 600 ordinary streams, where it would take much from a lone key and could not keep the peak anyway.

## Cost
By arithmetic, at the default size one key runs about 137 streams with a `max_tokens` of 4,096, where it ran 160, and about 68 with the longest, where it ran 87. Several keys together can still fill the cache, which is an overload.

## Test
`the_usual_peak_of_streams_is_reached_whatever_one_key_has_asked_for` and `one_keys_very_long_replies_leave_room_for_half_of_the_usual_peak` fail without the fix.
