//! The last check: a real request through each gateway, by the names that patrons use.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::{Request, StatusCode, header};
use protocol::keys::KeyAction;
use rustls::ClientConfig;
use secrets::{KeyLimits, Kind};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::findings::Findings;
use crate::https;
use crate::secrets::keys::Keys;

/// How long to wait for a reply. A large model on a busy server may take this long to prefill the
/// system prompt.
const REPLY_TIMEOUT: Duration = Duration::from_secs(120);
/// A new key reaches every gateway well within this time.
const KEY_TIMEOUT: Duration = Duration::from_secs(5);
const DEFAULT_MODEL: &str = "default";
const CHAT: &str = "chat/completions";
const KEY_PREFIX: &str = "doctor-";

/// Whether `name` is that of a key which this check makes for itself, and revokes when it is done.
pub(crate) fn is_doctors_key(name: &str) -> bool {
    name.strip_prefix(KEY_PREFIX)
        .is_some_and(|it| it.len() == 4 && u16::from_str_radix(it, 16).is_ok())
}

/// Asks the gateway on each of `servers` by each of `names`, and then asks wherever the names lead.
/// With no names, patrons use the servers' own. In a service of several models, it then asks each by name.
pub(super) async fn check(
    servers: &[&str],
    names: &[String],
    port: u16,
    secrets: &Path,
    findings: &mut Findings,
) -> Result<()> {
    let trust = https::trust(Some(&secrets.join("authority.pem")))?;
    let keys = Keys::at(secrets, Vec::new())?;
    let mut caller = Caller { trust, port, secrets, keys, key: None };
    let names = || names.iter().map(String::as_str);
    for &server in servers {
        for name in names().chain(names().next().is_none().then_some(server)) {
            caller.check(server, name, DEFAULT_MODEL, findings).await;
        }
    }
    for name in names().filter(|name| !servers.contains(name)) {
        caller.check(name, name, DEFAULT_MODEL, findings).await;
    }
    let layout = crate::service::layout(secrets).await?.unwrap_or_default();
    let models = BTreeSet::from_iter(layout.serving().map(|(_, cell)| &cell.description.model));
    if let Some(server) = servers.first().filter(|_| models.len() > 1) {
        for model in models {
            caller.check(server, names().next().unwrap_or(server), model, findings).await;
        }
    }
    if let Some((name, _)) = caller.key {
        let revoked = caller.keys.change(KeyAction::Revoke(name.clone())).await;
        revoked.with_context(|| format!("cannot revoke `{name}`, the key of this check"))?;
    }
    Ok(())
}

struct Caller<'a> {
    trust: ClientConfig,
    port: u16,
    secrets: &'a Path,
    keys: Keys,
    /// The name and the secret of a key that was made for this check, if a gateway takes no patrons.
    key: Option<(String, String)>,
}

impl Caller<'_> {
    async fn check(&mut self, host: &str, name: &str, model: &str, findings: &mut Findings) {
        let (url, began) = (format!("https://{name}:{}", self.port), Instant::now());
        let way = if host == name { url } else { format!("{url} on {host}") };
        let way = if model == DEFAULT_MODEL { way } else { format!("the model {model} at {way}") };
        let messages = [json!({"role": "user", "content": "Hello."})];
        let chat = json!({"model": model, "messages": messages, "max_tokens": 4});
        match self.ask_with_credential(host, name, CHAT, &chat).await {
            Ok((StatusCode::OK, _)) => {
                findings.ok("reply", format!("{way} answers, in {:.1?}", began.elapsed()));
                if model == DEFAULT_MODEL {
                    for api in ["embeddings", "rerank"] {
                        self.check_own_model(api, host, name, &way, findings).await;
                    }
                }
            }
            Ok((status, body)) => findings.fail(
                "reply",
                format!(
                    "{way} answers {status}: {}",
                    body["error"]["message"].as_str().unwrap_or("")
                ),
                "mend any fault above; then read `journalctl -u draftmesh-gateway` on that server",
            ),
            Err(error) => {
                let reason = error.root_cause().to_string();
                let fix = match reason.contains("certificate") {
                    true => format!(
                        "`draftmesh secrets rotate {} --host {name}`; or if the gateway has its own \
                         `certificate`, use one for that name, from an authority that this server trusts",
                        self.secrets.display()
                    ),
                    false => format!("check that {host} resolves, and that a gateway runs there"),
                };
                findings.fail("reply", format!("{way} does not answer: {reason}"), fix);
            }
        }
    }

    /// A gateway looks at its embedding model or reranker before it reads a request. So an empty one shows whether
    /// the model is served, with no need to know its name.
    async fn check_own_model(
        &mut self,
        api: &'static str,
        host: &str,
        name: &str,
        way: &str,
        findings: &mut Findings,
    ) {
        let reason = match self.ask_with_credential(host, name, api, &json!({})).await {
            Ok((StatusCode::NOT_FOUND, _)) => return,
            Ok((StatusCode::BAD_REQUEST, _)) => {
                return findings.ok(api, format!("{way} has its model ready"));
            }
            Ok((_, body)) => body["error"]["message"].as_str().unwrap_or("").to_owned(),
            Err(error) => error.root_cause().to_string(),
        };
        findings.fail(
            api,
            format!("{way} serves none: {reason}"),
            "read `journalctl -u draftmesh-gateway` on that server",
        );
    }

    /// Asks as a patron, and if that is refused, with an API key.
    async fn ask_with_credential(
        &mut self,
        host: &str,
        name: &str,
        path: &str,
        body: &Value,
    ) -> Result<(StatusCode, Value)> {
        let mut credential = format!("patron-{:032x}", rand::random::<u128>());
        let deadline = Instant::now() + KEY_TIMEOUT;
        loop {
            let answer = self.ask(host, name, path, body, &credential).await?;
            if answer.0 != StatusCode::UNAUTHORIZED || Instant::now() > deadline {
                return Ok(answer);
            }
            credential = self.key().await?;
            sleep(Duration::from_millis(200)).await;
        }
    }

    async fn key(&mut self) -> Result<String> {
        let (_, secret) = match &mut self.key {
            Some(key) => key,
            none => {
                let name = format!("{KEY_PREFIX}{:04x}", rand::random::<u16>());
                let (secret, _) = self.keys.add(&name, Kind::ApiKey, KeyLimits::default()).await?;
                none.insert((name, secret))
            }
        };
        Ok(secret.clone())
    }

    async fn ask(
        &self,
        host: &str,
        name: &str,
        path: &str,
        body: &Value,
        credential: &str,
    ) -> Result<(StatusCode, Value)> {
        let mut request = Request::post(format!("https://{host}:{}/v1/{path}", self.port))
            .header(header::HOST, format!("{name}:{}", self.port))
            .header(header::AUTHORIZATION, format!("Bearer {credential}"));
        // Only the chat poses as the page's, since a gateway counts any refusal of the page as a failure.
        if path == CHAT {
            request = request.header("x-draftmesh-assistant", "1");
        }
        let request = request.body(body.to_string())?;
        let (head, body) =
            https::exchange(request, self.trust.clone(), Some(name), REPLY_TIMEOUT).await?;
        Ok((head.status, serde_json::from_slice(&body).unwrap_or_default()))
    }
}
