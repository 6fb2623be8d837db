//! A state machine kept alike on every anchor, by openraft over redb.

mod disk;
mod error;
mod machine;
mod replica;
mod settings;

pub use disk::{Disk, Folder, Pace};
pub use error::{Error, Unavailable};
pub use machine::{Machine, Portable};
pub use replica::{Replica, Standing};
pub use settings::Settings;
