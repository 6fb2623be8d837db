//! A real peer, against anchors and proxies that the tests play by hand.

mod joining;
mod manners;
mod proxy;
mod rig;
