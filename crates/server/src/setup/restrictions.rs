//! The settings that keep something from terminals.
//!
//! Where two copies of a server's settings meet, nothing shows which is the later. A restriction that is
//! kept by mistake costs some speed, and one that is dropped cannot be made good, so the stricter holds.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use protocol::{AccessChoice, Address, PeerAccess};
use secrets::Folder;
use secrets::remote::read_access_choice;
use toml::{Table, Value};

use super::environment::{self, variables_in};
use super::installation::CONFIG;
use super::old_cluster;
use crate::maintenance::links;

/// Each one's name under `[anchor]`, its variable, and its values from the loosest to the strictest.
const SETTINGS: [(&str, &str, [&str; 3]); 2] = [
    ("privacy", environment::PRIVACY, ["open", "trusted", "private"]),
    ("share-model", "DRAFTMESH_ANCHOR_SHARE_MODEL", ["all", "copy", "none"]),
];

/// The choice that binds the service of the folder `secrets`, whichever server has made it. That folder may be
/// behind, so every member that it lists is asked too, as are `more`.
pub(super) async fn in_force(secrets: &Path, more: &[Address]) -> Result<AccessChoice> {
    let (folder, links) = (Folder::at(secrets), links(secrets)?);
    let mut members = old_cluster::members_in(&folder);
    if folder.membership().is_none() {
        members.clear();
    }
    members.extend(more.iter().cloned());
    let answers = join_all(members.iter().map(|it| read_access_choice(&links, it))).await;
    let saved = folder.saved_access().context("cannot use the secrets folder")?;
    Ok(answers.into_iter().flatten().fold(saved.choice, AccessChoice::and))
}

/// For each of [`SETTINGS`], the index of a server's value.
#[derive(Clone, Copy)]
pub(super) struct Restrictions([usize; SETTINGS.len()]);

impl From<AccessChoice> for Restrictions {
    fn from(choice: AccessChoice) -> Self {
        let PeerAccess { privacy, weights, .. } = choice.into();
        Self([privacy as usize, weights as usize])
    }
}

impl Restrictions {
    /// Those of a server that has these `settings`, and this text in its `environment` file.
    pub(super) fn of(settings: &Table, environment: &str) -> Self {
        let variables = variables_in(environment);
        Self(SETTINGS.map(|(name, variable, values)| {
            let in_file = || settings.get("anchor")?.get(name)?.as_str();
            let value = variables.get(variable).copied().or_else(in_file);
            values.iter().position(|it| Some(*it) == value).unwrap_or_default()
        }))
    }

    pub(super) fn is_setting(name: &str) -> bool {
        SETTINGS.iter().any(|setting| setting.0 == name)
    }

    /// The name and value of each of these that is stricter than in `other`.
    pub(super) fn beyond(self, other: Self) -> Vec<(&'static str, &'static str)> {
        let stricter = (0..SETTINGS.len()).filter(|&at| self.0[at] > other.0[at]);
        stricter.map(|at| (SETTINGS[at].0, SETTINGS[at].2[self.0[at]])).collect()
    }

    /// Adds these, which `source` has, to the `settings` of a server that has this `environment`.
    pub(super) fn impose(
        self,
        settings: &mut Table,
        environment: &str,
        source: &str,
    ) -> Result<()> {
        for (name, value) in self.beyond(Self::of(settings, environment)) {
            if let Value::Table(anchor) = settings.entry("anchor").or_insert(Table::new().into()) {
                anchor.insert(name.into(), value.into());
            }
            ensure!(
                !self.beyond(Self::of(settings, environment)).contains(&(name, value)),
                "{source} has `{name} = \"{value}\"`, which {CONFIG}/{} would override, so nothing \
                 was changed; take that variable out of the file",
                environment::FILE
            );
            println!(
                "Keeping `{name} = \"{value}\"`, which {source} has, since it is the stricter."
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stricter_value_holds_wherever_either_copy_has_it() {
        for (name, variable, values) in SETTINGS {
            let in_file =
                |at: usize| format!("anchor.{name} = '{}'", values[at]).parse::<Table>().unwrap();
            let in_environment = |at: usize| format!("{variable}={}", values[at]);
            for (own, other) in (0..9).map(|pair| (pair / 3, pair % 3)) {
                for others in [
                    Restrictions::of(&in_file(other), ""),
                    Restrictions::of(&in_file(0), &in_environment(other)),
                ] {
                    let mut settings = in_file(own);
                    others.impose(&mut settings, "", "the other").unwrap();
                    assert_eq!(settings, in_file(own.max(other)));
                    let overridden =
                        others.impose(&mut settings, &in_environment(own), "the other");
                    assert_eq!(overridden.is_err(), own < other);
                }
            }
        }
    }
}
