//! The replicated record of streams.
