//! Revocations that have not taken full effect.

use std::path::Path;

use anyhow::Result;
use secrets::remote::read_gateways;
use secrets::{Folder, Grant};

use super::findings::Findings;
use crate::maintenance::{self, Session};

pub(super) async fn check(
    secrets: &Path,
    anchors: &[Session],
    findings: &mut Findings,
) -> Result<()> {
    let folder = Folder::at(secrets);
    // Another check reports a file of keys that cannot be read.
    let in_force = folder.export().unwrap_or_default().keys.in_force();
    let names_of = |is_meant: &dyn Fn(&Grant) -> bool| {
        Vec::from_iter(in_force.iter().filter(|it| is_meant(it)).map(|it| it.name.as_str()))
            .join(", ")
    };
    let outdated = folder.revocation()?.outdated_tokens;
    let tokens = names_of(&|it| outdated.contains(&it.caller()));
    if !tokens.is_empty() {
        findings.fail(
            "keys",
            format!("a wiped terminal trusts revoked certificates if it has one of these join tokens: {tokens}"),
            "add a new token, put it on the terminals and in their image, and revoke these",
        );
    }
    let serving =
        Vec::from_iter(anchors.iter().filter(|it| it.found.serving).map(|it| it.address.clone()));
    let reported = read_gateways(&maintenance::links(secrets)?, &serving).await;
    let keys = names_of(&|it| reported.covers(&it.revoked()));
    if !keys.is_empty() {
        findings.fail(
            "keys",
            format!("these work, although a gateway has seen them revoked: {keys}"),
            "revoke them again, or decline with `draftmesh anchors choose 0 --replies keep --repeat none`",
        );
    }
    Ok(())
}
