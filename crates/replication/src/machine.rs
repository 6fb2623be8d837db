//! What is replicated.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A value that can be stored, and sent to another replica.
pub trait Portable: Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Portable for T {}

/// A deterministic state machine. Every replica applies the same commands in the same order.
pub trait Machine: Send + 'static {
    /// A change to the state.
    type Command: Portable + Clone;
    /// What a command's proposer is told.
    type Outcome: Portable;
    /// The whole state at one moment.
    type Image: Portable;

    /// Applies a committed command.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;

    /// The present state. Commands wait for this, so it must be cheap; it is encoded elsewhere.
    fn image(&self) -> Self::Image;

    /// Replaces the whole state with a later one.
    fn restore(&mut self, image: Self::Image);
}
