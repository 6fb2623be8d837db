# Bug 167: a gateway that is away while all its anchors are replaced never finds the cluster (open)

## How it showed
A seed of the simulation paused a gateway and replaced every anchor meanwhile. The test was then changed to keep one anchor. Such a gateway gives 503
until it is restarted with an address that answers. It gives no wrong answer, and its clients can resume on another gateway.

## Cause
A gateway learns addresses only from anchors, and anchors never dial a gateway. A removed anchor exits.

## What was tried
An anchor keeps the cluster's addresses in its server's secrets folder, and a gateway with no `--anchors` starts from that list. It used to read the list only once. It now reads it again every second while no anchor serves it,
and dials those addresses until an anchor lists the cluster. So a gateway that shares its folder with one of the new anchors finds them by itself. It ignores an anchor on that list that serves under an earlier membership than it knows of.

That leaves a gateway whose server has no anchor any more, or that was given `--anchors`. With every address that it knows switched off, a gateway has no one to ask. A removal could wait until every gateway has heard of
a successor, but a dead gateway would then block it for ever. Anchors could dial gateways, but those have no port for that. A replacement that takes
over the old server's name avoids the bug, since names are looked up again.

## Test
`a_gateway_finds_the_successor_of_all_its_anchors_in_its_servers_folder` covers the part that is fixed. An independent check found that this part had caused [bug 254](bug-254-gateway-follows-an-old-folder.md).
`a_gateway_that_was_away_while_all_its_anchors_were_replaced_finds_the_new_one` is expected to fail. The simulation now keeps one anchor only in
bursts that may pause a gateway.

## The names in its certificate
The gateway had one more lead: the names at which patrons reach the service, which an operator points at the present servers. While no anchor serves, it now dials those too, at the ports of the anchors that it knows.
It does so only once it knows its cluster, since such a name may lead to another cell. It treats an anchor there as it does one from the folder's list, so a retired one is ignored.
`a_gateway_finds_the_successor_of_all_its_anchors_by_a_name_in_its_certificate` shows that.

What is left is a gateway none of whose names leads to an anchor, as when they all lead to a load balancer that passes only HTTPS. It then knows of no address at which any member listens, and no member can dial it.
The other gateways behind that balancer could tell it, though. `a_gateway_finds_the_successor_of_all_its_anchors_through_a_load_balancer` is expected to fail.
