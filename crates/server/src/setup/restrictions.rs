//! The settings that keep something from terminals.
//!
//! Where two copies of a server's settings meet, nothing shows which is the later. A restriction that is
//! kept by mistake costs some speed, and one that is dropped cannot be made good, so the stricter holds.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use protocol::download::SharedWeights;
use protocol::{AccessChoice, Address, Privacy};
use secrets::Folder;
use secrets::remote::read_access_choice;
use toml::{Table, Value};

use super::environment::{self, variables_in};
use super::installation::CONFIG;
use super::old_cluster;
use crate::maintenance::links;
use crate::service;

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
        // The folder lists only the machines of a founding, which may still run with an earlier attempt's settings.
        members.clear();
    }
    let latest = service::layout(secrets).await?.unwrap_or_default();
    members.extend(latest.parts().flat_map(|(_, addresses)| addresses).cloned());
    members.extend(more.iter().cloned());
    let answers = join_all(members.iter().map(|it| read_access_choice(&links, it))).await;
    let saved = folder.saved_access().context("cannot use the secrets folder")?;
    Ok(answers.into_iter().flatten().fold(saved.choice, AccessChoice::and))
}

/// One server's values of [`SETTINGS`].
#[derive(Clone, Copy)]
pub(super) struct Restrictions {
    /// The index of each value that it has been given.
    given: [Option<usize>; SETTINGS.len()],
    /// The index of the value that applies otherwise.
    usual: [usize; SETTINGS.len()],
}

impl From<AccessChoice> for Restrictions {
    fn from(AccessChoice { privacy, weights }: AccessChoice) -> Self {
        Self {
            given: [privacy.map(|it| it as usize), weights.map(|it| it as usize)],
            usual: [0, 0],
        }
    }
}

impl Restrictions {
    /// Those of a server that has these `settings`, and this text in its `environment` file.
    pub(super) fn of(settings: &Table, environment: &str) -> Self {
        let (variables, anchor) = (variables_in(environment), settings.get("anchor"));
        let given = SETTINGS.map(|(name, variable, values)| {
            let value = variables.get(variable).copied().or_else(|| anchor?.get(name)?.as_str());
            values.iter().position(|it| Some(*it) == value)
        });
        // A server that has been set up shares no weights by default, unless anyone could download them.
        let withholds = anchor.is_some_and(|it| it.get("public-model").is_none());
        Self { given, usual: [0, if withholds { SharedWeights::None as usize } else { 0 }] }
    }

    pub(super) fn is_setting(name: &str) -> bool {
        SETTINGS.iter().any(|setting| setting.0 == name)
    }

    /// The index of each value that is stricter than in `other`. Two defaults differ only because their
    /// models do, so neither counts as the stricter.
    fn stricter_than(self, other: Self) -> [Option<usize>; SETTINGS.len()] {
        std::array::from_fn(|at| {
            let [own, its] = [self, other].map(|it| it.given[at].unwrap_or(it.usual[at]));
            self.given[at].or(other.given[at]).and(Some(own)).filter(|_| own > its)
        })
    }

    /// The name and value of each of these that is stricter than in `other`.
    pub(super) fn beyond(self, other: Self) -> Vec<(&'static str, &'static str)> {
        let stricter = SETTINGS.into_iter().zip(self.stricter_than(other));
        stricter.filter_map(|((name, _, values), at)| Some((name, values[at?]))).collect()
    }

    /// Adds these, which `source` has, to the `settings` of a server that has this `environment`. Returns
    /// what it has added.
    pub(super) fn impose(
        self,
        settings: &mut Table,
        environment: &str,
        source: &str,
    ) -> Result<AccessChoice> {
        let [privacy, weights] = self.stricter_than(Self::of(settings, environment));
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
        Ok(AccessChoice {
            privacy: privacy.map(|at| [Privacy::Open, Privacy::Trusted, Privacy::Private][at]),
            weights: weights
                .map(|at| [SharedWeights::All, SharedWeights::Copy, SharedWeights::None][at]),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_withholds_its_weights_by_default_is_stricter_than_one_that_is_told_to_share() {
        let (unset, public) = ("anchor.id = 0", "anchor.public-model = 'digest'");
        let (all, copy) = ("anchor.share-model = 'all'", "anchor.share-model = 'copy'");
        for (own, offered, expected) in [
            (unset, all, Some("none")),
            (unset, copy, Some("none")),
            (copy, unset, None),
            (copy, public, Some("copy")),
            (public, all, Some("all")),
            (unset, public, None),
            ("", all, Some("all")),
        ] {
            let mut settings = offered.parse().unwrap();
            Restrictions::of(&own.parse().unwrap(), "").impose(&mut settings, "", "it").unwrap();
            let share = settings["anchor"].get("share-model").and_then(Value::as_str);
            assert_eq!(share, expected, "{own} and {offered}");
        }
    }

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
