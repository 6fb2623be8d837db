//! How a simulation changes one replica's log in memory, as faulty memory would.

use openraft::EntryPayload;

use super::Log;
use crate::lock;

impl Log {
    /// See [`Replica::damage_command`](crate::Replica::damage_command).
    pub(crate) fn damage_command(&self, text: &[u8]) -> bool {
        for entry in &mut lock(&self.0.memory).entries {
            if let EntryPayload::Normal(command) = &mut entry.payload
                && command.bytes.ends_with(text)
            {
                let mut bytes = command.bytes.to_vec();
                bytes.last_mut().into_iter().for_each(|last| *last ^= 1);
                command.bytes = bytes.into();
                return true;
            }
        }
        false
    }
}
