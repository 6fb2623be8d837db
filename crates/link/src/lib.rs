//! Authenticated, framed connections between anchors and gateways.
