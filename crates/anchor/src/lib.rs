//! The trusted server that decides every token.

pub mod peers;
