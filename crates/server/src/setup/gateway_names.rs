//! Adds the names of new servers to the gateways' certificate, if patrons use the servers' own names.

use std::net::IpAddr;

use toml::Table;

use super::installation::{Installation, has_patrons_names};
use crate::secrets::rotate;

/// Returns what to tell the operator, if the names are needed and were not added. That takes the authority's
/// key. Without it the servers work, but browsers refuse their names.
pub(super) async fn add(here: &Installation, settings: &Table, names: &[String]) -> Option<String> {
    let mut rotation = rotate::Flags::default();
    (rotation.dir, rotation.host) = (here.secrets_path(), names.into());
    let advice = format!(
        "So that browsers accept every server's name, now run: draftmesh secrets rotate {} --host {} \
         --authority-key FILE",
        rotation.dir.display(),
        names.join(",")
    );
    // Adding an IP address would lock out the browsers that use the others, so that is not done unasked.
    let has_address = names.iter().any(|name| name.parse::<IpAddr>().is_ok());
    let are_lacking =
        !has_patrons_names(settings) && (has_address || rotate::run(rotation).await.is_err());
    are_lacking.then_some(advice)
}
