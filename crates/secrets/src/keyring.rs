//! The keys and tokens that a running node accepts.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use tokio::time::sleep;

use crate::grant::digest;
use crate::{Grant, KeyLimits, Kind};

/// Thousands of connections wait to be revoked, and a timer costs them less than a shared signal.
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// The keys and tokens that a running node accepts. Clones change together.
///
/// It holds them by digest, so the time that a look-up takes says nothing about a secret.
#[derive(Clone, Debug, Default)]
pub struct Keyring(Arc<RwLock<BTreeMap<String, Arc<Grant>>>>);

impl Keyring {
    /// Also accepts `secret`, on no conditions.
    pub fn with(self, kind: Kind, secret: &str) -> Self {
        let grant = Grant::new("unnamed", kind, KeyLimits::default(), secret);
        self.0.write().expect("no holder panics").insert(grant.digest.clone(), grant.into());
        self
    }

    /// Accepts these from now on, and no others.
    pub fn replace(&self, grants: impl IntoIterator<Item = Grant>) {
        let grants = grants.into_iter().map(|grant| (grant.digest.clone(), grant.into())).collect();
        *self.0.write().expect("no holder panics") = grants;
    }

    /// What `secret` is granted, if it is of this `kind`.
    pub fn find(&self, kind: Kind, secret: &str) -> Option<Arc<Grant>> {
        self.get(&digest(secret)).filter(|grant| grant.kind == kind)
    }

    /// Everything that it accepts.
    pub fn grants(&self) -> Vec<Grant> {
        self.0.read().expect("no holder panics").values().map(|grant| (**grant).clone()).collect()
    }

    /// Returns within a second of the grant's being revoked, or given other limits.
    pub async fn until_revoked(&self, grant: &Grant) {
        while self.get(&grant.digest).as_deref() == Some(grant) {
            sleep(CHECK_EVERY).await;
        }
    }

    fn get(&self, digest: &str) -> Option<Arc<Grant>> {
        self.0.read().expect("no holder panics").get(digest).cloned()
    }
}
