//! What a new server takes from its inviter's environment, which overrides the file of settings.
//!
//! A variable may describe only the machine that has it, so most are left behind, and the operator is
//! told. The privacy level is passed on, since one anchor without it would show chats to peers.

use std::collections::BTreeMap;
use std::{env, fs, io};

use anyhow::{Context, Result, anyhow};
use protocol::Privacy;
use toml::{Table, Value};

use super::installation::Installation;

/// The file from which the package's units take their environment.
pub(super) const FILE: &str = "environment";
const PRIVACY: &str = "DRAFTMESH_ANCHOR_PRIVACY";

/// This server's `settings`, with the strictest privacy level that it has been given in any way.
pub(super) fn settings_to_pass_on(here: &Installation, settings: &Table) -> Result<Table> {
    let path = here.file(FILE);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let mut variables = variables_in(&text);
    // In a container, this command has the same environment as the services.
    let own = env::var(PRIVACY).ok();
    let mut levels = Vec::from_iter(variables.remove(PRIVACY).into_iter().chain(own.as_deref()));
    if !variables.is_empty() {
        let names = Vec::from_iter(variables.into_keys()).join(", ");
        println!("Warning: other servers do not get {names} from {}.\n", path.display());
    }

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
fn variables_in(text: &str) -> BTreeMap<&str, &str> {
    let pairs = text.lines().filter_map(|line| line.split_once('='));
    let pairs = pairs.map(|(name, value)| (name.trim(), value.trim().trim_matches(['"', '\''])));
    pairs.filter(|(name, _)| name.starts_with("DRAFTMESH_")).collect()
}
