//! A local cluster's secrets: made once, and kept across restarts.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::workload::CALLERS;

/// Writes whichever secrets the folder lacks, and returns the API keys.
pub(super) fn ensure(folder: &Path) -> Result<Vec<String>> {
    fs::create_dir_all(folder)?;
    for (name, prefix, lines) in [
        ("cluster-secret", "cluster", 1),
        ("join-token", "join", 1),
        ("operator-key", "operator", 1),
        ("api-keys", "sk", CALLERS),
    ] {
        if !folder.join(name).exists() {
            let line = |_| format!("{prefix}-{:032x}\n", rand::random::<u128>());
            write_private(&folder.join(name), &(0..lines).map(line).collect::<String>())?;
        }
    }
    let path = folder.join("api-keys");
    let keys: Vec<String> = fs::read_to_string(&path)?
        .lines()
        .map(|line| line.trim().to_owned())
        .filter(|line| !line.is_empty() && !line.starts_with('#'))
        .collect();
    ensure!(!keys.is_empty(), "{} holds no key; delete it to have new ones made", path.display());
    Ok(keys)
}

/// Writes a file that only its owner can read.
pub(super) fn write_private(path: &Path, text: &str) -> Result<()> {
    let file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_survive_a_restart_and_differ_between_clusters() {
        let (here, there) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let keys = ensure(here.path()).unwrap();
        assert_eq!(keys.len(), CALLERS);
        assert_eq!(ensure(here.path()).unwrap(), keys);
        assert_ne!(ensure(there.path()).unwrap(), keys);
    }
}
