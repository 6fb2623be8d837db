//! `draftmesh-peer`: drafts tokens on a terminal while it is free.
//!
//! A peer dials out, so it opens no port unless it is asked to serve its neighbours, and it has no identity to keep. A [`Dialer`] finds it
//! an anchor, and a [`Downloader`] fetches the draft models. It writes only those models, the anchors'
//! addresses, and which certificates have been revoked.
//!
//! A [`Connection`] carries jobs in and drafts out, and [`run`] puts a model behind them for as long
//! as its [`Availability`] allows. The program has several models, which `supply.rs` chooses and loads.

mod address_book;
mod availability;
#[cfg(unix)]
mod battery;
mod check_in;
mod connection;
mod dialer;
mod download;
mod hours;
#[cfg(unix)]
mod input_devices;
mod machine_name;
mod main_loop;
mod model_cache;
mod model_thread;
mod program;
mod proxy;
mod revocations;
mod session;
mod small_files;
mod source;
mod supply;
mod user_activity;
#[cfg(windows)]
mod windows;

pub use availability::Availability;
#[cfg(unix)]
pub use availability::lower_priority;
pub use connection::{Connection, Disconnect};
pub use dialer::{Dialer, Refused};
pub use download::{DownloadError, Downloader};
pub use hours::Hours;
pub use main_loop::run;
pub use program::{JoinFlags, main};
pub use proxy::{Proxy, UnusableProxy};
pub use user_activity::Activity;
#[cfg(windows)]
pub use windows::lower_priority;
