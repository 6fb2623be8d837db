//! A PEM file that has one set of certificates for clients, and another for the cluster.
//!
//! Browsers and API clients never learn of a revocation, so each revocation gives them a new authority. Nodes and
//! terminals keep the one that they have. The cluster's certificates are then in a line at the top of each file, in
//! base64, which other programs skip as they do any text before the first block. Both sets have the file's one key.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

const CLUSTER_LINE: &str = "draftmesh-cluster: ";
const KEY_START: &str = "-----BEGIN PRIVATE KEY-----";

/// The text `for_clients`, with the certificates `for_cluster` above it.
pub fn with_cluster_part(for_clients: &str, for_cluster: &str) -> String {
    format!("{CLUSTER_LINE}{}\n{for_clients}", BASE64_STANDARD.encode(for_cluster))
}

/// The certificates in `pem` that nodes and terminals go by, and any key. A file with one set serves everyone.
pub fn cluster_part(pem: &str) -> Cow<'_, str> {
    let Some(encoded) = pem.lines().find_map(|line| line.strip_prefix(CLUSTER_LINE)) else {
        return pem.into();
    };
    // A damaged line leaves no certificate, which the caller then reports.
    let certificates = BASE64_STANDARD.decode(encoded.trim()).unwrap_or_default();
    let key = pem.find(KEY_START).map_or("", |start| &pem[start..]);
    (String::from_utf8_lossy(&certificates).into_owned() + key).into()
}
