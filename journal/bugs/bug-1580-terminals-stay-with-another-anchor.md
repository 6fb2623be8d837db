# Bug 1580: terminals that once missed their branch's anchor keep serving through another

## How it showed
Three of a branch's seven terminals listened for latecomers, as they should. After each anchor had been killed and restarted in turn, five listened, and still did when the run ended 28 s later. A latecomer still got the whole file from its neighbours.

## Cause
One anchor directs each branch, and keeps three of its terminals serving. A terminal that cannot reach that anchor asks any other, which counts three of its own.
That other anchor hangs up only when its own idea of the branch's anchor changes. If it already counted that anchor as available, this never happens, and the terminal does not ask again by itself.

## Options
None has been built. A terminal that serves through another anchor could try its own now and then. Dismissing every serving terminal after a while would be simpler, but a small branch would then have no server at times.

## Test
`only_three_terminals_listen_once_all_can_reach_their_branchs_anchor_again`
