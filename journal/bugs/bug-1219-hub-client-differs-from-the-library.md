# Bugs 1219 to 1223: the hub client differed from `huggingface_hub`

Each was found with a mock hub. The behaviour to match was read from release 2.10 of that library.

| bug | fault | cure | test |
|---|---|---|---|
| 1219 | No ref named a download, so `hf cache prune` deleted it. | The first use writes `refs/REVISION`. If another program moves that on, or the name gives a commit, `refs/draftmesh/COMMIT` keeps our snapshot. | `a_ref_names_every_download_and_another_programs_later_ref_stays` |
| 1220 | A 429 was retried for 3 s, and then reported as an unreachable hub. An expired token was reported as a missing model. | The wait in `RateLimit` or `Retry-After` is kept, up to ten minutes. Other refusals give the hub's own reason. | `the_wait_that_a_rate_limit_asks_for_is_kept_unless_it_is_too_long`, `a_refusal_is_reported_with_its_cause` |
| 1221 | A revision with a slash was taken for a path. | It is accepted, also as `%2F`. | `a_branch_with_a_slash_is_fetched_and_found_again_offline` |
| 1222 | A file of over 50 GB was asked for whole. | Every file is asked for in pieces of at most 10 GB. | `a_file_of_over_50_gb_is_asked_for_in_pieces` |
| 1223 | Several variables were ignored. | They are read, and `$NAME` in a path is expanded. | the tests in `settings.rs` |

The question whether a model is public never waits for a rate limit, since a start waits for its answer. No real file of over 50 GB has been fetched.
`HF_OIDC_RESOURCE` and the renewal of a profile's token are not implemented.
