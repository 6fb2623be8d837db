//! What these tests run a gateway against: a network in memory, a client, and anchors that follow a script.

pub(crate) mod client;
mod ledger;
mod network;
mod scripted;

pub(crate) use self::client::{Event, Response, tokens};
pub(crate) use self::ledger::Ledger;
pub(crate) use self::network::{Health, Memory};
pub(crate) use self::scripted::*;
