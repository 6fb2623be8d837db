//! `draftmesh-peer`: drafts tokens on a terminal while it is free.
//!
//! A peer dials out, so it needs no open port, and it has no identity to keep and writes no file.
//! A [`Dialer`] finds it an anchor, a [`Connection`] carries jobs in and drafts out, and [`run`]
//! puts a draft model behind them for as long as its [`Availability`] allows.

mod availability;
mod connection;
mod dialer;
mod hours;
mod program;
mod proxy;
mod work;

pub use availability::{Availability, lower_priority};
pub use connection::{Connection, Disconnect};
pub use dialer::{Dialer, Refused};
pub use hours::Hours;
pub use program::{JoinFlags, main};
pub use proxy::{Proxy, UnusableProxy};
pub use work::run;
