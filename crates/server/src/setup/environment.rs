//! What a new server takes from its inviter's environment, which overrides the file of settings.
//!
//! A variable may describe only the machine that has it, so most are left behind, and the operator is
//! told. The privacy level is passed on, since one anchor without it would show chats to peers.

use std::collections::BTreeMap;
use std::{env, io};

use anyhow::{Context, Result, anyhow};
use protocol::Privacy;
use toml::{Table, Value};

use super::installation::Installation;

/// The file from which the package's units take their environment.
pub(super) const FILE: &str = "environment";
pub(super) const PRIVACY: &str = "DRAFTMESH_ANCHOR_PRIVACY";

/// The text of this server's file, which is empty if it has none.
pub(super) fn read(here: &Installation) -> Result<String> {
    match text_file::read(here.file(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        read => read.with_context(|| format!("cannot read {}", here.file(FILE).display())),
    }
}

/// Names the variables that a new server will not get.
pub(super) fn warn_of_the_rest(here: &Installation) -> Result<()> {
    let text = read(here)?;
    let names = Vec::from_iter(variables_in(&text).into_keys().filter(|name| *name != PRIVACY));
    if !names.is_empty() {
        let path = here.file(FILE);
        println!(
            "Warning: other servers do not get {} from {}.\n",
            names.join(", "),
            path.display()
        );
    }
    Ok(())
}

/// This server's `settings`, with the strictest privacy level that it has been given in any way.
pub(super) fn settings_to_pass_on(here: &Installation, settings: &Table) -> Result<Table> {
    // In a container, this command has the same environment as the services.
    let (text, own) = (read(here)?, env::var(PRIVACY).ok());
    let mut levels =
        Vec::from_iter(variables_in(&text).remove(PRIVACY).into_iter().chain(own.as_deref()));
    let mut passed_on = settings.clone();
    if let Some(Value::Table(anchor)) = passed_on.get_mut("anchor") {
        levels.extend(settings["anchor"].get("privacy").and_then(Value::as_str));
        let parse = |level: &str| {
            level.parse().map_err(|advice| anyhow!("{level:?} is no privacy level; {advice}"))
        };
        let levels: Vec<Privacy> = levels.into_iter().map(parse).collect::<Result<_>>()?;
        if let Some(strictest) = levels.into_iter().max() {
            anchor.insert("privacy".into(), strictest.to_string().into());
        }
    }
    Ok(passed_on)
}

/// The settings in an environment file of systemd's. The last line for a name counts.
pub(super) fn variables_in(text: &str) -> BTreeMap<&str, &str> {
    let pairs = text.lines().filter_map(|line| line.split_once('='));
    let pairs = pairs.map(|(name, value)| (name.trim(), value.trim().trim_matches(['"', '\''])));
    pairs.filter(|(name, _)| name.starts_with("DRAFTMESH_")).collect()
}
