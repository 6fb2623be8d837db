//! A machine as the operator names it: `NAME`, or `NAME@SITE`.

use std::str::FromStr;

use anyhow::{Result, ensure};
use protocol::{BadSiteName, Site};
use secrets::check_host;

#[derive(Clone)]
pub(super) struct Machine {
    pub name: String,
    pub site: Option<Site>,
}

impl FromStr for Machine {
    type Err = BadSiteName;

    fn from_str(text: &str) -> Result<Self, BadSiteName> {
        Ok(match text.split_once('@') {
            Some((name, site)) => Self { name: name.into(), site: Some(site.parse()?) },
            None => Self { name: text.into(), site: None },
        })
    }
}

pub(super) fn names(machines: &[Machine]) -> Vec<String> {
    machines.iter().map(|machine| machine.name.clone()).collect()
}

/// Checks that these can be the machines of one new cluster.
pub(super) fn check_founders(machines: &[Machine]) -> Result<()> {
    let mut names = names(machines);
    names.sort();
    names.dedup();
    ensure!(names.len() == machines.len(), "a server is named twice");
    ensure!(
        names.iter().all(|name| !name.contains([':', ','])),
        "name the servers without ports, and with spaces between them"
    );
    ensure!(
        machines.windows(2).all(|pair| pair[0].site.is_some() == pair[1].site.is_some()),
        "give a site to every machine, as NAME@SITE, or to none"
    );
    Ok(names.iter().try_for_each(|name| check_host(name))?)
}
