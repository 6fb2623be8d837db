//! Reads who a peer says that it is, for the list of terminals. Only a valid join token gets it listed.

use model::Fingerprint;
use protocol::terminals::{AGENT_PREFIX, Absence, CheckIn, TerminalId, max_names};
use secrets::Grant;
use tokio_tungstenite::tungstenite::handshake::server::Request;
use tokio_tungstenite::tungstenite::http::header::USER_AGENT;

use super::{CloseReason, JoinRules};
use crate::terminals::Introduction;

const MAX_NAME_CHARACTERS: usize = 64;
const MAX_RELEASE_CHARACTERS: usize = 40;

/// The release that a peer's request for a WebSocket names, if it does.
#[derive(Default)]
pub(super) struct Release {
    named: Option<String>,
    protocol: Option<u32>,
}

impl Release {
    pub(super) fn of(request: &Request) -> Self {
        let agent = request.headers().get(USER_AGENT).and_then(|agent| agent.to_str().ok());
        let release = agent.and_then(|agent| agent.strip_prefix(AGENT_PREFIX));
        Self { named: release.map(|it| shortened(it, MAX_RELEASE_CHARACTERS)), protocol: None }
    }

    /// Falls back on the peer's version of the protocol.
    pub(super) fn or_protocol(self, version: u32) -> Self {
        Self { protocol: Some(version), ..self }
    }

    pub(super) fn introduce(self, name: &str, grant: &Grant) -> Introduction {
        let (name, gives_notice) = (shortened(name, MAX_NAME_CHARACTERS), self.named.is_some());
        let protocol = self.protocol.map(|version| format!("protocol {version}"));
        let version = self.named.or(protocol).unwrap_or_default();
        let id = TerminalId::new(grant.token_id(), &name);
        Introduction { id, max_names: max_names(grant.limits), name, version, gives_notice }
    }
}

/// Takes the one message of a connection on which a peer checks in.
pub(super) fn check_in(
    message: &[u8],
    release: Release,
    grant: &Grant,
    rules: &JoinRules,
) -> Result<(), CloseReason> {
    let CheckIn { name, notice, .. } = protocol::decode(message).or(Err(CloseReason::Malformed))?;
    rules.terminals.hear(release.introduce(&name, grant), Absence::Said(notice));
    Ok(())
}

/// Lists a peer whose version is refused, if its `Hello` begins as those of this version do.
pub(super) async fn note_wrong_version(hello: &[u8], release: Release, rules: &JoinRules) {
    if let Ok((_, _, join_token, _, name)) =
        protocol::decode::<(u32, u32, String, Fingerprint, String)>(hello)
        && let Ok(grant) = rules.check_token(&join_token).await
    {
        rules.terminals.hear(release.introduce(&name, &grant), Absence::WrongVersion);
    }
}

fn shortened(text: &str, characters: usize) -> String {
    text.chars().filter(|c| !c.is_control()).take(characters).collect()
}
