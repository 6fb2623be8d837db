//! What a client may take of a gateway: connections, requests at once and per minute, and bytes.

pub(crate) mod body;
pub(crate) mod connections;
pub(crate) mod memory;
pub(crate) mod quotas;
pub(crate) mod request_kind;
pub(crate) mod response_body;
mod unmetered;
mod usage;
