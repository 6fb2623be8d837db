//! A real peer, against anchors and proxies that the tests play by hand.

mod availability;
mod joining;
mod proxy;
mod returning;
mod rig;
