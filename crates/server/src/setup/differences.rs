//! Compares two servers' settings.

use toml::{Table, Value};

use super::installation::OF_PLACE;
use super::restrictions::Restrictions;

/// The name of a setting that `one` server has, and that the `other` lacks or has another value of. Their
/// places in the cluster and their [`Restrictions`] are not compared.
pub(super) fn first_difference(one: &Table, other: &Table) -> Option<String> {
    one.iter().find_map(|(command, flags)| {
        let differs = |(name, value): &(&String, &Value)| {
            let is_compared = !OF_PLACE.contains(&name.as_str())
                && *name != "url"
                && !Restrictions::is_setting(name);
            is_compared && other.get(command).and_then(|its| its.get(name)) != Some(value)
        };
        Some(flags.as_table()?.iter().find(differs)?.0.clone())
    })
}
