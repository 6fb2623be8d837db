//! Decides which cell a request goes to, and where it goes next if that one refuses.
//!
//! Nothing here waits, sends or reads a clock, and nothing knows of payment or privacy. Each decision is made from
//! a [`View`](view::View) of the cells and the answers so far. `service` carries it out, and brings the next answer.
//!
//! A request leaves a cell only once that cell can no longer start its stream. Its [name](names::Location) says
//! how it is placed:
//!
//! | the request | where it goes |
//! |---|---|
//! | has no idempotency key | to any cell, by `anywhere` |
//! | has an ordinary key | to the cell that the directory's claim names, by `claims` |
//! | has a key that names a cell | only there, although `alternative` may offer its client another |

pub(crate) mod alternative;
pub(crate) mod anywhere;
pub(crate) mod candidates;
pub(crate) mod claims;
pub(crate) mod names;
pub(crate) mod second_attempts;
#[cfg(test)]
mod tests;
pub(crate) mod view;
