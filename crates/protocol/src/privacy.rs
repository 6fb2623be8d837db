//! Which peers may see a text.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Which peers may see a text. Stricter is greater, so several demands combine by `max`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Privacy {
    /// Any that has passed its probe.
    #[default]
    Open,
    /// Only those of them whose join token the operator has marked as trusted.
    Trusted,
    /// None.
    Private,
}

impl Privacy {
    fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Trusted => "trusted",
            Self::Private => "private",
        }
    }
}

impl FromStr for Privacy {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut levels = [Self::Open, Self::Trusted, Self::Private].into_iter();
        levels.find(|level| level.name() == name).ok_or("choose open, trusted or private")
    }
}

impl fmt::Display for Privacy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}
