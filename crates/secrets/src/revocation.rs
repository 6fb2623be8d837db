//! What a revocation of certificates leaves for every later issue to carry on. The anchors' file holds it, so it goes
//! wherever their certificate does.

use std::collections::BTreeSet;

use protocol::CallerId;

const TOKENS_LINE: &str = "draftmesh-outdated-join-tokens:";

/// The lasting effects of the latest revocation. There are none before the first.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Revocation {
    /// Whether clients have been given an authority of their own, which has signed no revoked certificate.
    pub has_clients_authority: bool,
    /// The join tokens of that time. A terminal that has one forgets the revocation whenever it is wiped.
    pub outdated_tokens: BTreeSet<CallerId>,
}

impl Revocation {
    /// Reads it from the `anchors`' file.
    pub(crate) fn of(anchors: &str) -> Self {
        let ids = anchors.lines().filter_map(|line| line.strip_prefix(TOKENS_LINE));
        let ids = ids.flat_map(str::split_whitespace).flat_map(|id| u64::from_str_radix(id, 16));
        Self {
            has_clients_authority: link::cluster_part(anchors) != anchors,
            outdated_tokens: ids.map(CallerId).collect(),
        }
    }

    /// What goes at the top of that file.
    pub(crate) fn heading(&self) -> String {
        String::from_iter(self.outdated_tokens.iter().map(|id| format!("{TOKENS_LINE} {id}\n")))
    }
}
