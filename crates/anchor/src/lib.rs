//! The trusted server that decides every token.

pub mod passes;
pub mod peers;
