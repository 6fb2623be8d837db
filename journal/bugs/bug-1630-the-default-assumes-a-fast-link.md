# Bug 1630: the default assumes a link of 25 Gbit/s

This bug is open. It was found by an independent check of the network.

## How it shows
On links of 100 Mbit/s with the default `--link-gbit`, a kill paused replies for about 2 s. With the true rate given, the pause was 0.6 s. `doctor` warns only below 500 Mbit/s, whatever the setting.

## Cause
A standby prefills ahead only if the link cannot carry the copies, and `anchor/src/main_loop.rs` judges that by the setting alone.

## The cure to try
Judge the link by the rate at which copies arrive. Have `doctor` compare the rate that it measures with the setting.

## Test
`on_a_link_that_is_slower_than_its_setting_a_crash_pauses_replies_for_under_a_second` is expected to fail. The simulated network has no limit, so the owner paces its copies to Gigabit Ethernet while its standbys keep the default.
