//! Checks the shape of a JSON text before any of it is built in memory.

use std::cell::Cell;
use std::fmt;

use model::json_text::RESERVED_PREFIX;
use serde::Deserializer;
use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};

/// The most arrays and objects in one body. Each takes hundreds of bytes once it is parsed, however
/// short its text. The largest body has room for fewer even if it holds only empty messages.
const MAX_CONTAINERS: usize = 32_768;

/// Fails if `text` is not JSON, or could take more memory than it was charged.
pub(crate) fn check(text: &[u8]) -> serde_json::Result<()> {
    let containers = Cell::new(0);
    Shape { containers: &containers, is_name: false }
        .deserialize(&mut serde_json::Deserializer::from_slice(text))
}

/// Visits one value, or the name of a member, and keeps nothing of it.
#[derive(Clone, Copy)]
struct Shape<'a> {
    containers: &'a Cell<usize>,
    is_name: bool,
}

impl Shape<'_> {
    fn count_container<E: Error>(self) -> Result<(), E> {
        self.containers.set(self.containers.get() + 1);
        if self.containers.get() > MAX_CONTAINERS {
            return Err(E::custom(format!("it has more than {MAX_CONTAINERS} arrays and objects")));
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Shape<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Shape<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("any JSON value")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        self.count_container()?;
        while items.next_element_seed(self)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        self.count_container()?;
        while members.next_entry_seed(Self { is_name: true, ..self }, self)?.is_some() {}
        Ok(())
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        // The body was never charged for the values that serde_json would find under such a name.
        if self.is_name && text.starts_with(RESERVED_PREFIX) {
            return Err(E::custom(format!("no member's name may begin with `{RESERVED_PREFIX}`")));
        }
        Ok(())
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E>(self, _: bool) -> Result<(), E> {
        Ok(())
    }

    fn visit_i64<E>(self, _: i64) -> Result<(), E> {
        Ok(())
    }

    fn visit_u64<E>(self, _: u64) -> Result<(), E> {
        Ok(())
    }

    fn visit_f64<E>(self, _: f64) -> Result<(), E> {
        Ok(())
    }
}
