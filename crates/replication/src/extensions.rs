//! Room in a record for the fields of later releases.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Encoded fields, each under a number that the release which adds it chooses. A release that does not
/// know a number ignores that field, and keeps it when it writes the record again. Adding a field here
/// therefore needs no new disk format, and can be installed one server at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extensions(pub BTreeMap<u32, Vec<u8>>);
