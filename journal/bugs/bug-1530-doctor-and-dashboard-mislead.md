# Bugs 1530 and 1531: `doctor`'s requests counted as failures, and small faults of the dashboard

**1530.** On a healthy server, `status` showed two failed requests after each run of `doctor`. It sends empty requests for embeddings and a reranking, whose refusals show whether those models are ready.
Every request of `doctor` had the chat page's header, and a gateway counts any refusal of the page as a failure. Now only its chat has that header.
The test is `none_of_the_doctors_requests_counts_as_failed_on_a_healthy_server`.

**1531.** The sentence about the terminals had no margin. A chart left 12 px to the right of its plot, so a time that was centred on its last tick lost up to 14 px. It now leaves 32 px.
The test is "the sentence about the terminals is clear of the tiles, and a chart's last time is whole", in `operator.test.js`.

**The peers' share was called their gain.** The dashboard could say "89% of the gain is from peers" just under "no clear gain". That figure is the peers' share of the accepted draft tokens, most of which the anchors could have drafted themselves.
The dashboard and `status` now say what it is.
