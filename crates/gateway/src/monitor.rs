//! What this gateway has seen of the service, as the operator's API and the pages show it. `overview` is the
//! present state, and `history` the last day. Nothing here knows of HTTP.

mod events;
pub(crate) mod history;
pub mod overview;
pub(crate) mod samples;
pub(crate) mod survey;
pub(crate) mod terminals;
pub(crate) mod use_by_key;
