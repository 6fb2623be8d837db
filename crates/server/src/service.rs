//! How commands find, list and change the parts of a service of several cells.

mod changes;
mod directory;
mod layouts;
pub(crate) mod list;
pub(crate) mod targets;

pub(crate) use self::changes::{Changes, silence};
pub(crate) use self::directory::Directory;
pub(crate) use self::layouts::{ON_ITS_OWN, addresses_of, flag_for, layout, layout_held_by};
