//! The trusted server that decides every token.
