# Why real peers gained nothing under load

## The questions for a cluster
1. **With these changes, do real peers speed up 8, 32 and 128 streams, and are honest ones still quarantined?** One machine of 32 cores holds only 12 peers beside an anchor, and they slow its passes.
   The smallest cluster that answers it has a VM of 8 cores for each load's anchor, and two cores for each peer.
2. **Does a whole evening hold together with a real model?** That is three anchors, 400 streams, real peers of which a fifth lie and a tenth leave each minute, and one anchor killed.
   It takes three such anchors, one VM for the gateway and the clients, and a core for each of 400 peers.
