//! One list of every terminal of the service, missing ones included.

pub mod list;
pub(crate) mod merge;
mod reasons;
#[cfg(test)]
mod tests;
