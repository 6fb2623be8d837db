//! The gateway from outside: real HTTP on one side, scripted anchors on the other.
//!
//! The network is in memory and the clock is tokio's paused one, so the times here are exact.

mod attachments;
mod backups;
mod cells;
mod chat_details;
mod chat_identity;
mod choices;
mod clients;
mod departures;
mod dialects;
mod embeddings;
mod failover;
mod hostile;
mod inner_fields;
mod keep_alive;
mod keys;
mod limits;
mod losses;
mod many_keys;
mod membership;
mod memory;
mod messages;
mod missed_orders;
mod models;
mod openapi;
mod openings;
mod pages;
mod pauses;
mod real_memory;
mod replies;
mod request_ids;
mod requests;
mod rerank;
mod responses;
mod resume_quotas;
mod resuming;
mod rig;
mod sealing;
mod shutdown;
mod sites;
mod summaries;
mod threads;
mod tools;
mod usage;
mod whole_replies;
