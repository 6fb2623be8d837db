# One state's libraries, on separate machines

## What only more machines can answer
The target is 30 anchors in five cells on three sites that are 20 ms apart, with 4,000 streams, 20,000 keys and 24,000 terminals. Its cost is `cost-cpu-experts.json`, and its terminals are `fleet-600-sibling.json` forty times over.
Thirty anchors that keep their cost take 30 cores by themselves, and their terminals about 20 more. So one machine cannot tell a slow service from a starved fleet, which is what left [the run at 120 anchors](late-drafts.md) unexplained. The questions are:

- Do these 30 anchors keep 95% of the speed-up at p99 of three, while the fleet keeps its time? Does any reply differ, break or get refused?
- When a site is cut off at the peak, is any accepted reply lost, and how long is the longest pause?
- Do `usage` and `terminals` agree with what the clients and the fleet did, and how long do they take?

## What the miniatures found
The whole run was first rehearsed on one busy machine, with one or two cells and all 20,000 keys. Each site had a network namespace, so that it could be cut off.

**The load's own start was refused (bug 1421).** `chaos load` gave each anchor a new client every 30 ms, and `bench` every 60 ms. At this cost the mean prompt takes 60 ms of an anchor's time, beside 70 ms for each pass.
So more than the 5 s of prefill that may wait had soon arrived, and the anchors refused the rest, as [they should](../docs/placement.md#who-is-admitted). Twelve anchors refused 2,768 of `chaos load`'s requests in its first 10 s, and three refused 17 of `bench`'s.
The tools were wrong, since they sent a burst and called it the peak. Both now space their clients by the time of a pass that prefills a median prompt, against that time at the reference cost. That is 3.2 times as far apart here, and under 2% more for any built-in cost.
No limit of the checker changed.

**Replies paused for 1.1 s with no fault.** Only some of an anchor's streams paused, so no pass had taken that long. They were [resting](rests.md#a-burst-of-prompts), which was the product's fault.

**A lost site paused replies for 10.5 s, where 8 are promised (bug 1550).** [That is the time to prefill them](bugs/bug-1550-a-lost-site-takes-longer-with-a-slow-model.md).

**A key's row in `usage` can be short (bug 1551)**, once [over 1,000 keys](bugs/bug-1551-rows-are-short-beyond-1000-keys.md) are used in a day.
