//! The desktop that guesses ahead.
//!
//! A peer dials out, so it needs no open port, and it has no identity to keep and writes no file.
//! A [`Dialler`] finds it an anchor, a [`Connection`] carries jobs in and drafts out, and [`run`]
//! puts a draft model behind them.

mod connection;
mod dialler;
mod work;

pub use connection::{Connection, Lost};
pub use dialler::{Dialler, Refused};
pub use work::run;
