//! The hub's HTTP API: a revision's commit, a commit's files, and a file's bytes.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use ureq::config::RedirectAuthHeaders;
use ureq::http::Response;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, Body};

use crate::progress::Progress;
use crate::{Error, Settings};

/// A request is given up after this many tries in a row that brought nothing.
const TRIES: u32 = 4;
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// A page lists 1,000 files.
const MOST_PAGES: usize = 100;
/// The hub's storage refuses a request for over 50 GB, so a large file is asked for in pieces.
const PIECE_BYTES: u64 = 10_000_000_000;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

pub(crate) struct Client<'a> {
    agent: Agent,
    settings: &'a Settings,
    repository: &'a str,
}

/// A file as the hub lists it.
#[derive(Deserialize)]
pub(crate) struct Entry {
    pub(crate) path: String,
    #[serde(default)]
    pub(crate) size: u64,
    /// Git's SHA-1 of the file, or of its pointer if it is large.
    pub(crate) oid: String,
    pub(crate) lfs: Option<LargeFile>,
}

#[derive(Deserialize)]
pub(crate) struct LargeFile {
    /// The SHA-256 of its bytes.
    pub(crate) oid: String,
}

impl<'a> Client<'a> {
    pub(crate) fn new(repository: &'a str, settings: &'a Settings) -> Self {
        let roots = rustls_native_certs::load_native_certs().certs;
        let roots = Vec::from_iter(roots.iter().map(|der| Certificate::from_der(der).to_owned()));
        #[expect(deprecated, reason = "ring is the one provider that needs only a C compiler")]
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::new_with_certs(&roots))
            .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::ring::default_provider()));
        let config = Agent::config_builder()
            .tls_config(tls.build())
            .http_status_as_error(false)
            // Large files are served by other hosts, which must not see the token.
            .redirect_auth_headers(RedirectAuthHeaders::SameHost)
            .user_agent(concat!("draftmesh/", env!("CARGO_PKG_VERSION")));
        Self { agent: config.build().into(), settings, repository }
    }

    pub(crate) fn commit(&self, revision: &str) -> Result<String, Error> {
        #[derive(Deserialize)]
        struct Revision {
            sha: String,
        }
        let revision = revision.replace('/', "%2F");
        Ok(self.json::<Revision>(&self.api(&format!("revision/{revision}")))?.0.sha)
    }

    pub(crate) fn list(&self, commit: &str) -> Result<Vec<Entry>, Error> {
        let (mut entries, mut url) =
            (Vec::new(), self.api(&format!("tree/{commit}?recursive=true")));
        for _ in 0..MOST_PAGES {
            let (page, next): (Vec<Entry>, _) = self.json(&url)?;
            entries.extend(page);
            // Only the query is taken from the link, so that the token goes to no other host.
            let Some((_, query)) = next.as_ref().and_then(|next| next.split_once('?')) else {
                return Ok(entries);
            };
            url = self.api(&format!("tree/{commit}?{query}"));
        }
        Err(Error::Unsupported("a repository of so many files".into()))
    }

    /// A file's first `bytes`, or all of it if it is shorter.
    pub(crate) fn beginning(&self, commit: &str, path: &str, bytes: u64) -> Result<Vec<u8>, Error> {
        self.retry(|| {
            let response = self.get(&self.file(commit, path), Some(format!("0-{}", bytes - 1)))?;
            let mut beginning = Vec::new();
            let mut body = response.into_body().into_reader().take(bytes);
            body.read_to_end(&mut beginning).map_err(unreachable)?;
            Ok(beginning)
        })
    }

    /// Adds to `part` whatever it lacks of the file.
    pub(crate) fn download(&self, commit: &str, entry: &Entry, part: &Path) -> Result<(), Error> {
        let file = File::options().write(true).create(true).truncate(false).open(part);
        let file = file.map_err(Error::at(part))?;
        let length = || Ok(file.metadata().map_err(Error::at(part))?.len());
        let task = format!("downloading {}/{}", self.repository, entry.path);
        let mut progress = Progress::start(task, entry.size);
        while let had = length()?
            && had < entry.size
        {
            let attempt = || match self.append(commit, entry, length()?, part, &mut progress) {
                Err(Error::Unreachable(_)) if length()? > had => Ok(()),
                other => other,
            };
            self.retry(attempt).map_err(|error| match error {
                Error::Unreachable(reason) => Error::Cut(entry.path.clone(), reason),
                other => other,
            })?;
        }
        Ok(())
    }

    /// Makes one request for a piece of a file from `done` on, and appends what arrives.
    fn append(
        &self,
        commit: &str,
        entry: &Entry,
        mut done: u64,
        part: &Path,
        progress: &mut Progress,
    ) -> Result<(), Error> {
        let piece = done..entry.size.min(done + PIECE_BYTES);
        let range = (piece != (0..entry.size)).then(|| format!("{done}-{}", piece.end - 1));
        let response = self.get(&self.file(commit, &entry.path), range)?;
        // A server that ignores the range sends again what is here already.
        let (repeated, end) =
            if response.status() == 206 { (0, piece.end) } else { (done, entry.size) };
        let mut body = response.into_body().into_reader();
        std::io::copy(&mut body.by_ref().take(repeated), &mut std::io::sink())
            .map_err(unreachable)?;
        let mut body = body.take(end - done);
        let mut file = File::options().append(true).open(part).map_err(Error::at(part))?;
        let mut buffer = vec![0; 1 << 20];
        while done < end {
            let bytes = body.read(&mut buffer).map_err(unreachable)?;
            if bytes == 0 {
                return Err(unreachable("the answer ended early"));
            }
            file.write_all(&buffer[..bytes]).map_err(Error::at(part))?;
            done += bytes as u64;
            progress.reach(done);
        }
        Ok(())
    }

    fn api(&self, rest: &str) -> String {
        format!("{}/api/models/{}/{rest}", self.settings.endpoint, self.repository)
    }

    fn file(&self, commit: &str, path: &str) -> String {
        let path = utf8_percent_encode(path, ESCAPED);
        format!("{}/{}/resolve/{commit}/{path}", self.settings.endpoint, self.repository)
    }

    /// Also returns the URL of the next page, if there is one.
    fn json<T: DeserializeOwned>(&self, url: &str) -> Result<(T, Option<String>), Error> {
        self.retry(|| {
            let mut response = self.get(url, None)?;
            let next = (header(&response, "link").split(','))
                .find(|link| link.contains("rel=\"next\""))
                .and_then(|link| Some(link.split_once('>')?.0.to_owned()));
            let body = response.body_mut().read_to_vec().map_err(unreachable)?;
            Ok((serde_json::from_slice(&body).map_err(unreachable)?, next))
        })
    }

    fn get(&self, url: &str, range: Option<String>) -> Result<Response<Body>, Error> {
        if self.settings.is_offline {
            return Err(Error::Offline);
        }
        let mut request = self.agent.get(url);
        if let Some(token) = &self.settings.token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        if let Some(range) = range {
            request = request.header("range", format!("bytes={range}"));
        }
        let is_metadata = url.starts_with(&self.api(""));
        let timeout =
            Some(if is_metadata { self.settings.metadata_timeout } else { self.settings.timeout });
        let request = request.config().timeout_connect(timeout).timeout_per_read(timeout).build();
        let response = request.call().map_err(unreachable)?;
        match response.status().as_u16() {
            200 | 206 => Ok(response),
            _ => Err(refusal(&response, is_metadata)),
        }
    }

    fn retry<T>(&self, mut attempt: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        for failures in 0..TRIES - 1 {
            std::thread::sleep(match attempt() {
                Err(Error::Unreachable(_)) => FIRST_PAUSE * 3u32.pow(failures),
                Err(Error::RateLimited(wait)) if wait <= self.settings.longest_wait => {
                    tracing::info!("the hub limits requests; waiting for {} s", wait.as_secs());
                    wait
                }
                other => return other,
            });
        }
        attempt()
    }
}

fn refusal(response: &Response<Body>, is_metadata: bool) -> Error {
    let (status, message) = (response.status().as_u16(), header(response, "x-error-message"));
    let reason = match message {
        "" => format!("status {status}"),
        _ => format!("status {status}: {message}"),
    };
    match (status, header(response, "x-error-code")) {
        (_, "GatedRepo") => Error::Gated,
        (_, "RevisionNotFound") => Error::NoRevision,
        (401, _) if message.starts_with("Invalid credentials") => Error::BadToken,
        (_, "RepoNotFound") => Error::NoModel,
        // A file is asked for only after the hub has listed it, so then the model exists.
        (401 | 404, "") if is_metadata => Error::NoModel,
        (429, _) if let Some(wait) = wait(response) => Error::RateLimited(wait),
        (408 | 500.., _) | (429, "") => Error::Unreachable(reason),
        _ => Error::Refused(reason),
    }
}

/// How long a refusal asks its client to wait. The seconds are rounded down, so one is added.
fn wait(response: &Response<Body>) -> Option<Duration> {
    let parameters = header(response, "ratelimit").split([';', ',']);
    let until_reset = parameters.filter_map(|it| it.trim().strip_prefix("t="));
    let asked = until_reset.chain([header(response, "retry-after")]);
    let seconds = asked.filter_map(|seconds| seconds.parse::<u32>().ok()).max()?;
    Some(Duration::from_secs(u64::from(seconds) + 1))
}

fn header<'a>(response: &'a Response<Body>, name: &str) -> &'a str {
    response.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or("")
}

fn unreachable(reason: impl ToString) -> Error {
    Error::Unreachable(reason.to_string())
}
