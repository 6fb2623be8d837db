//! Working on JSON as text, where parsing it would change its meaning.

/// serde_json gives a meaning of its own to names that begin like this. For example, it parses the
/// string under one of them as more JSON.
pub const RESERVED_PREFIX: &str = "$serde_json::";
