//! Which streams are responses that a client has been told are stored.

/// Whether a stream with this `label` is a stored response. The label of any response begins with the settings that it
/// repeats, as the text of a JSON object, and no other label does. A response that is not stored `is_sealed`.
pub fn is_stored_response(label: &[u8], is_sealed: bool) -> bool {
    let is_object = |text: &str| text.starts_with('{') && text.ends_with('}');
    !is_sealed && postcard::from_bytes(label).is_ok_and(is_object)
}
