# Bug 1042: a transport stayed with a stopping gateway that was cut off

An independent check of the clients found it. A gateway got SIGTERM and was then cut off from the anchors. Its reply paused for 59 s, against 6 s with no SIGTERM.

## Cause
A stopping gateway never said that it was cut off. Its clients would have checked its health, and it would have taken them for a load balancer that it must wait for.

## Fix
The transports ask `/health?by=client`, which does not count as a balancer's check. So a gateway now says that it is cut off whether or not it is stopping. Release 0.2.0 ignores the parameter.

## Cost
None.

## Tests
`a_stopping_gateway_says_that_it_is_cut_off_before_and_after_its_port_closes` and `a_clients_health_checks_do_not_delay_a_stop`.
