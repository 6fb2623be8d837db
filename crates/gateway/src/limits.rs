//! What a client may take of a gateway: connections, requests at once and per minute, bytes
//! and threads.

pub(crate) mod connections;
pub(crate) mod json_shape;
pub(crate) mod memory;
pub(crate) mod proxies;
pub(crate) mod quotas;
pub(crate) mod request_kind;
pub(crate) mod response_body;
mod swept_map;
pub(crate) mod turns;
mod unmetered;
mod usage;
