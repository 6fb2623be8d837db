//! How many of a chat's messages were dropped to make it fit.
//!
//! The anchor that tokenizes the chat adds the count to the end of the stream's label. The ledger then
//! keeps it as it does the rest, and every reading of the reply gets the same count.

use bytes::Bytes;

use super::Opened;

/// Ends a label that has a count. It is not UTF-8, so no caller's text can spell it.
const SUFFIX: &[u8] = b"\xffdropped\xff";

/// A stream's `label`, with the count of its dropped `messages` if there were any.
pub fn label_after_dropping(label: Bytes, messages: u32) -> Bytes {
    if messages == 0 {
        label
    } else {
        [&label, &messages.to_le_bytes()[..], SUFFIX].concat().into()
    }
}

impl Opened {
    /// How many messages were left out of the prompt, after the system prompt.
    pub fn dropped_messages(&self) -> u32 {
        self.split_label().1
    }

    /// The label as the gateway gave it.
    pub fn gateways_label(&self) -> &[u8] {
        self.split_label().0
    }

    fn split_label(&self) -> (&[u8], u32) {
        let parts = self.label.strip_suffix(SUFFIX).and_then(<[u8]>::split_last_chunk);
        parts.map_or((&self.label, 0), |(label, count)| (label, u32::from_le_bytes(*count)))
    }
}
