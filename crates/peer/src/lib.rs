//! The desktop that guesses ahead.
//!
//! A peer dials out, so it needs no open port, and it has no identity to keep and writes no file.
//! A [`Dialler`] finds it an anchor, a [`Connection`] carries jobs in and drafts out, and [`run`]
//! puts a draft model behind them for as long as its [`Manners`] allow.

mod connection;
mod dialler;
mod hours;
mod manners;
mod program;
mod proxy;
mod work;

pub use connection::{Connection, Lost};
pub use dialler::{Dialler, Refused};
pub use hours::Hours;
pub use manners::{Manners, lower_priority};
pub use program::{Joining, main};
pub use proxy::{Proxy, UnusableProxy};
pub use work::run;
