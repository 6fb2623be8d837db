//! A local cluster's secrets: made once, and kept across restarts.
//!
//! The nodes' secrets folder holds only digests. The lab also acts as this cluster's operator,
//! callers and terminals, so it keeps the secrets themselves beside that folder, in `issued`.

use std::fs;
use std::future::ready;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use link::{Links, Tcp};
use protocol::cells::operating::SecretsOrigin;
use replication::operator;
use secrets::{Folder, KeyLimits, Kind, Role, create_folder, write_private};

use crate::workload::CALLERS;

/// The keys and the token themselves.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Issued {
    pub(super) api_keys: Vec<String>,
    pub(super) operator_key: String,
    pub(super) join_token: String,
}

/// Makes whichever secrets `data` lacks, for gateways that listen at `host`.
pub(super) fn ensure(data: &Path, host: IpAddr) -> Result<Issued> {
    let (folder, issued) = (Folder::at(data.join("secrets")), data.join("issued"));
    if !folder.exists() {
        let _ = fs::remove_dir_all(&issued);
        folder.create_with_authority_key(&[host.to_string()])?;
    }
    forget_cluster(&data.join("secrets"));
    create_folder(&issued)?;
    let issue = |file: &str, kind, names: Vec<String>| -> Result<Vec<String>> {
        let path = issued.join(file);
        if !path.exists() {
            let lines =
                names.iter().map(|name| Ok(folder.add(name, kind, KeyLimits::default())? + "\n"));
            write_private(&path, &lines.collect::<Result<String>>()?)?;
        }
        let secrets: Vec<_> = fs::read_to_string(&path)?.lines().map(String::from).collect();
        ensure!(!secrets.is_empty(), "{} is empty; delete the secrets folder", path.display());
        Ok(secrets)
    };
    let callers = (0..CALLERS).map(|number| format!("caller-{number}")).collect();
    Ok(Issued {
        api_keys: issue("api-keys", Kind::ApiKey, callers)?,
        operator_key: issue("operator-key", Kind::OperatorKey, vec!["operator".into()])?.remove(0),
        join_token: issue("join-token", Kind::JoinToken, vec!["terminals".into()])?.remove(0),
    })
}

/// Makes the secrets folder of one more cell or of the directory, and returns its path. It begins with
/// only the certificates.
pub(super) fn ensure_another(data: &str, name: &str) -> Result<String> {
    let path = format!("{data}/secrets-{name}");
    if !Folder::at(&path).exists() {
        let mut files = Folder::at(format!("{data}/secrets")).files()?;
        files.retain(|(name, _)| name.ends_with(".pem"));
        Folder::at(&path).fill(&files)?;
    }
    Folder::at(&path).set_origin(SecretsOrigin::Unchecked)?;
    forget_cluster(Path::new(&path));
    Ok(path)
}

/// If the ledgers have been deleted since the last run, this one is to found another cluster.
fn forget_cluster(secrets: &Path) {
    let _ = fs::remove_file(secrets.join("cluster-id"));
    let _ = fs::remove_file(secrets.join("anchors"));
}

/// The links of an operator who has this secrets folder.
pub(super) fn links(secrets: &str) -> Result<Links> {
    Ok(Links::new(Arc::new(Tcp), Folder::at(secrets).identity(Role::Anchor)?))
}

/// Founds a ledger unless its nodes have one, and records its id for later restarts.
pub(super) async fn found(secrets: &str, anchor: &str) -> Result<()> {
    let (folder, links) = (Folder::at(secrets), links(secrets)?);
    // All the ledger's nodes share this folder.
    let command = ledger::founding_command(folder.close()?);
    let (anchors, command) = ([anchor.into()], |_| ready(Ok(Some(command.clone()))));
    let cluster = operator::found(&links, &anchors, &[], command, Duration::MAX).await?;
    Ok(folder.set_cluster(cluster)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_survive_a_restart_and_differ_between_clusters() {
        let (here, there) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let host = [127, 0, 0, 1].into();
        let issued = ensure(here.path(), host).unwrap();
        assert_eq!(issued.api_keys.len(), CALLERS);
        assert_eq!(ensure(here.path(), host).unwrap(), issued);
        assert_ne!(ensure(there.path(), host).unwrap().api_keys, issued.api_keys);
    }
}
