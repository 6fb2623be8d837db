//! Sites: groups of servers that are near one another, and may all be lost at once.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const MAX_NAME_BYTES: usize = 32;

/// A site, as the operator named it. The default is the site of every server that was given none.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Site(String);

/// Text that cannot be a site's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a site's name has 1 to {MAX_NAME_BYTES} lower-case letters, digits or hyphens")]
pub struct BadSiteName;

impl Site {
    /// Whether the operator named this site.
    pub fn is_named(&self) -> bool {
        !self.0.is_empty()
    }

    /// Whether the two are known to be different sites. A server with no site counts as near to all, so
    /// that a cluster on one site keeps its room and its standbys while its servers are given the name.
    pub fn is_apart_from(&self, other: &Self) -> bool {
        self.is_named() && other.is_named() && self != other
    }

    /// Its name, which is empty if it has none.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Site {
    type Err = BadSiteName;

    /// Capitals are refused, so that one site cannot pass for two by being spelled in two ways.
    fn from_str(name: &str) -> Result<Self, BadSiteName> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed);
        is_valid.then(|| Self(name.into())).ok_or(BadSiteName)
    }
}

impl fmt::Display for Site {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(if self.is_named() { &self.0 } else { "(unnamed)" })
    }
}

/// The sites whose loss would leave no quorum, given the site of each voter. If all voters are on one
/// site, that is the one. If they are on two, there is at least one.
pub fn vital_sites<'a>(voters: impl IntoIterator<Item = &'a Site>) -> Vec<&'a Site> {
    let mut votes = BTreeMap::<_, usize>::new();
    for site in voters {
        *votes.entry(site).or_default() += 1;
    }
    let total = votes.values().sum();
    votes.into_iter().filter(|(_, votes)| 2 * votes >= total).map(|(site, _)| site).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_short_and_has_one_spelling() {
        assert_eq!("us-west-2".parse::<Site>().unwrap().as_str(), "us-west-2");
        for name in ["", "West", "a b", "<b>", "é", &"a".repeat(33)] {
            assert_eq!(name.parse::<Site>(), Err(BadSiteName), "{name}");
        }
    }

    #[test]
    fn a_site_is_vital_if_it_has_half_the_votes() {
        let vital = |voters: &str| {
            let sites = Vec::from_iter(voters.chars().map(|name| Site(name.into())));
            String::from_iter(vital_sites(&sites).into_iter().map(Site::as_str))
        };
        for (voters, expected) in [
            ("aaa", "a"),
            ("abc", ""),
            ("aabc", "a"),
            ("aabb", "ab"),
            ("aabbc", ""),
            ("abccc", "c"),
        ] {
            assert_eq!(vital(voters), expected, "{voters}");
        }
    }
}
