//! The GGUF keys that begin with a family's name.

use std::collections::BTreeMap;

use gguf::{Error, count};
use gguf_rs_lib::format::{Metadata, MetadataArray, MetadataValue};

use crate::refuse;

/// The keys are named without the family's prefix. A number that is zero is treated as missing.
#[derive(Clone)]
pub(crate) struct Keys {
    family: &'static str,
    values: BTreeMap<String, MetadataValue>,
}

impl Keys {
    pub(crate) fn of(family: &'static str, metadata: &Metadata) -> Self {
        let prefix = prefix(family);
        let own = metadata.iter().filter_map(|(key, value)| {
            Some((key.strip_prefix(&prefix)?.to_owned(), value.clone()))
        });
        Self { family, values: own.collect() }
    }

    /// The keys with their prefix, and the one that names the family.
    pub(crate) fn into_metadata(self) -> Metadata {
        let mut metadata = Metadata::new();
        metadata.insert(gguf::ARCHITECTURE.into(), MetadataValue::String(self.family.into()));
        for (key, value) in self.values {
            metadata.insert(prefix(self.family) + &key, value);
        }
        metadata
    }

    pub(crate) fn count(&self, key: &str) -> Option<usize> {
        self.values.get(key).and_then(count).filter(|&size| size > 0)
    }

    /// A count that the file must have.
    pub(crate) fn size(&self, key: &str) -> Result<usize, Error> {
        self.count(key).ok_or_else(|| Error::malformed(&format!("{}.{key}", self.family)))
    }

    pub(crate) fn float(&self, key: &str) -> Option<f64> {
        self.number(key).filter(|&number| number > 0.0)
    }

    /// A float that counts even if it is zero or negative.
    pub(crate) fn number(&self, key: &str) -> Option<f64> {
        self.values.get(key)?.as_f64()
    }

    pub(crate) fn flag(&self, key: &str) -> Option<bool> {
        self.values.get(key)?.as_bool()
    }

    pub(crate) fn text(&self, key: &str) -> Option<&str> {
        self.values.get(key)?.as_str()
    }

    /// Removes a key that the family handles itself, so that no shared rule refuses it.
    pub(crate) fn take(&mut self, key: &str) -> Option<MetadataValue> {
        self.values.remove(key)
    }

    /// Removes a key that has one value for all the `layers`, or a list with one for each.
    pub(crate) fn take_for_layers<T>(
        &mut self,
        key: &str,
        layers: usize,
        read: impl Fn(&MetadataValue) -> Option<T>,
    ) -> Result<Vec<T>, Error> {
        let values = match self.take(key) {
            Some(MetadataValue::Array(list)) if list.len() == layers => {
                list.iter().map(read).collect()
            }
            single => (0..layers).map(|_| read(single.as_ref()?)).collect::<Option<_>>(),
        };
        values.ok_or_else(|| Error::malformed(&format!("{}.{key}", self.family)))
    }

    /// There must be at least one of the `values`, and all of one type.
    pub(crate) fn set_list(&mut self, key: &str, values: impl Iterator<Item = MetadataValue>) {
        let values = Vec::from_iter(values);
        let list = MetadataArray::new(values[0].value_type(), values).expect("they have one type");
        self.values.insert(key.into(), MetadataValue::Array(list.into()));
    }

    pub(crate) fn set_size(&mut self, key: &str, size: usize) {
        self.values.insert(key.into(), MetadataValue::U32(size as u32));
    }

    pub(crate) fn set_float(&mut self, key: &str, number: f64) {
        self.values.insert(key.into(), MetadataValue::F32(number as f32));
    }

    pub(crate) fn set_flag(&mut self, key: &str, flag: bool) {
        self.values.insert(key.into(), MetadataValue::Bool(flag));
    }

    pub(crate) fn set_text(&mut self, key: &str, text: &str) {
        self.values.insert(key.into(), MetadataValue::String(text.into()));
    }

    /// Refuses the keys that would change the logits, and that the family has not taken.
    pub(crate) fn refuse_features(&self) -> Result<(), Error> {
        let has_pattern = self.values.contains_key("attention.sliding_window_pattern");
        refuse([
            (self.float("expert_weights_scale").is_some_and(|it| it != 1.0), "scaling of experts"),
            (self.float("final_logit_softcapping").is_some(), "soft-capping of logits"),
            (has_pattern, "this sliding-window pattern"),
        ])
    }
}

/// How a family's keys begin, once [read](gguf::Gguf::metadata).
fn prefix(family: &str) -> String {
    family.replace('-', "_") + "."
}
