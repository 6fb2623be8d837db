//! The cores that a process is confined to.

use std::num::NonZero;
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Result, ensure};

/// Some neighbouring cores, written as `8-31`.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Cores(Range<usize>);

impl Cores {
    /// How many threads a server may use.
    pub(super) fn count_or_all(cores: Option<&Self>) -> usize {
        let all = || std::thread::available_parallelism().map_or(1, NonZero::get);
        cores.map_or_else(all, |cores| cores.0.len())
    }

    pub(super) fn overlap(&self, other: &Self) -> bool {
        self.0.start < other.0.end && other.0.start < self.0.end
    }

    /// As many separate groups of `size` as there is room for.
    pub(super) fn groups(&self, size: usize) -> impl Iterator<Item = Self> {
        let starts = self.0.clone().step_by(size).take(self.0.len() / size);
        starts.map(move |start| Self(start..start + size))
    }

    /// The words to put before a command, so that it runs on these cores.
    pub(super) fn taskset(&self) -> [String; 3] {
        ["taskset".into(), "--cpu-list".into(), format!("{}-{}", self.0.start, self.0.end - 1)]
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        let (first, last): (u16, u16) = (first.parse()?, last.parse()?);
        ensure!(first <= last, "give the lower core first");
        Ok(Self(first.into()..usize::from(last) + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_share_no_core_and_leave_out_the_remainder() {
        let cores = |text: &str| text.parse::<Cores>().unwrap();
        assert!(cores("8-15").groups(3).eq([cores("8-10"), cores("11-13")]));
        assert!(cores("0-8").overlap(&cores("8")) && !cores("0-7").overlap(&cores("8-31")));
        assert!("7-0".parse::<Cores>().is_err());
    }
}
