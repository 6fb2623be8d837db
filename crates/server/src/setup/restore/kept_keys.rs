//! Which keys a restore puts back in force.
//!
//! Neither a backup nor a surviving folder can show that a key was not revoked after it was written. So no key
//! works again unless the operator has said that it should.

use anyhow::{Result, ensure};
use protocol::keys::KeyAction;
use secrets::Grants;

use crate::confirmation::{ask, confirm, is_at_terminal};
use crate::secrets::keys::describe;

const ANSWERS: &str = "`all`, `none`, or their names, with commas";

/// The flags by which an operator says which keys are to work.
#[derive(clap::Args)]
pub(super) struct KeptKeys {
    /// The keys and tokens that are to work again: `all`, `none`, or their names, with commas. The rest are
    /// revoked [default: it asks, unless --revoke is given]
    #[arg(long, value_name = "NAME,..")]
    pub keep: Vec<String>,
    /// Revoke this key or token, and keep the others. Repeat this for each that was revoked after the backup
    /// was made
    #[arg(long, value_name = "NAME")]
    pub revoke: Vec<String>,
}

impl KeptKeys {
    pub(super) fn check_names(&self, keys: &Grants) -> Result<()> {
        for name in &self.revoke {
            let is_known = has_name(keys, name);
            ensure!(is_known, "--revoke: no key or token is named {name:?}; nothing was changed");
        }
        Ok(())
    }

    /// Revokes the keys that `--revoke` names.
    pub(super) fn revoke_named(&self, keys: &mut Grants) {
        for name in &self.revoke {
            // This fails only if no key of that name is in force.
            keys.apply(&KeyAction::Revoke(name.clone())).ok();
        }
    }

    /// Lists the keys, and revokes those that are not to be kept. Fails unless the operator agrees, or has
    /// `agreed` already.
    pub(super) fn settle(&self, keys: &mut Grants, agreed: bool) -> Result<()> {
        self.revoke_named(keys);
        if self.keep.is_empty() && self.revoke.is_empty() && !keys.in_force().is_empty() {
            list("Any of these may have been revoked since the backup was made.", keys);
            ensure!(
                !agreed || is_at_terminal(),
                "nothing was changed, since a key that was revoked after the backup would work again. \
                 Say which are to work, with --keep {ANSWERS}"
            );
            let answer = ask(&format!("To restore, say which are to work. Type {ANSWERS}"))?;
            ensure!(!answer.is_empty(), "nothing was changed; answer, or give --keep");
            return keep_only(&[answer], keys);
        }
        if !self.keep.is_empty() {
            keep_only(&self.keep, keys)?;
        }
        list("These will work, even if they have been revoked since.", keys);
        confirm("restore", agreed)
    }
}

fn has_name(keys: &Grants, name: &str) -> bool {
    keys.iter().any(|grant| grant.name == name)
}

fn list(heading: &str, keys: &Grants) {
    println!("\n{heading}");
    keys.in_force().iter().for_each(|grant| println!("  {}", describe(grant)));
    println!("Any that were added since will not work. No chat or stored response comes back.\n");
}

/// Revokes every key that `answers` do not name.
fn keep_only(answers: &[String], keys: &mut Grants) -> Result<()> {
    // A name may itself have a comma.
    let mut names = Vec::from_iter(answers.iter().flat_map(|it| match has_name(keys, it) {
        true => vec![it.as_str()],
        false => it.split(',').map(str::trim).collect(),
    }));
    match names[..] {
        ["all"] => return Ok(()),
        ["none"] => names.clear(),
        _ => {}
    }
    for name in &names {
        ensure!(has_name(keys, name), "no key or token is named {name:?}; nothing was changed");
        ensure!(
            keys.iter().any(|grant| grant.name == *name && grant.is_in_force()),
            "{name:?} has been revoked, so it cannot be kept; leave it out, and add a new key afterwards"
        );
    }
    for grant in keys.in_force().iter().filter(|grant| !names.contains(&&*grant.name)) {
        println!("This is not kept, and will be revoked: {}", describe(grant));
        keys.merge([grant.revoked()]);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use secrets::{Grant, KeyLimits, Kind};

    use super::*;

    #[test]
    fn only_the_keys_that_are_named_are_kept_and_none_that_is_known_to_be_revoked() {
        let key = |name| Grant::new(name, Kind::ApiKey, KeyLimits::default(), name);
        let all = vec![key("ann"), key("east, west"), key("shop"), key("leaked").revoked()];
        for (answer, expected) in [
            ("all", Some("ann; east, west; shop")),
            ("none", Some("")),
            ("shop, ann", Some("ann; shop")),
            ("east, west", Some("east, west")),
            ("leaked", None),
            ("yes", None),
            ("all,shop", None),
        ] {
            let mut keys = Grants::from(all.clone());
            let kept = keep_only(&[answer.into()], &mut keys)
                .map(|()| Vec::from_iter(keys.in_force().into_iter().map(|it| it.name)).join("; "));
            assert_eq!(kept.ok().as_deref(), expected, "{answer}");
        }
    }
}
