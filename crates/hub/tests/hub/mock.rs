//! A hub with one model, `owner/tiny`. Like the real one, it has another host serve the large files.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use draftmesh_hub::Settings;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, SHA256, digest};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::checkpoints::Files;

const FILES_A_PAGE: usize = 3;

pub(crate) struct Mock {
    pub(crate) settings: Settings,
    state: Arc<Mutex<State>>,
    _cache: TempDir,
}

#[derive(Default)]
pub(crate) struct State {
    pub(crate) files: Files,
    pub(crate) commit: String,
    /// Whether files are served only for the token `secret`.
    pub(crate) is_gated: bool,
    /// The status that every request gets instead of its answer.
    pub(crate) refusal: Option<u16>,
    /// The header that comes with that status.
    pub(crate) refusal_header: &'static str,
    /// When the refusals end.
    pub(crate) refuses_until: Option<Instant>,
    /// The size that is listed for each large file in place of its own.
    pub(crate) listed_size: Option<u64>,
    /// The range in each request for a large file.
    pub(crate) ranges: Vec<Option<String>>,
    /// A large file's answer breaks off after this many bytes.
    pub(crate) cut_after: Option<usize>,
    /// No answer gets past this byte of a large file.
    pub(crate) stuck_at: Option<usize>,
    pub(crate) ignores_ranges: bool,
    /// The file that is served with a flipped bit.
    pub(crate) corrupt: Option<&'static str>,
    pub(crate) requests: usize,
    /// The bytes of large files that have been sent.
    pub(crate) sent: usize,
    pub(crate) has_leaked_token: bool,
}

impl Mock {
    pub(crate) fn start(files: Files) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        let state =
            Arc::new(Mutex::new(State { files, commit: "a".repeat(40), ..State::default() }));
        let shared = state.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                serve(stream, port, &shared);
            }
        });
        let cache = tempfile::tempdir().unwrap();
        let endpoint = format!("http://127.0.0.1:{port}");
        let settings = Settings { endpoint, is_offline: false, ..crate::offline(cache.path()) };
        Self { settings, state, _cache: cache }
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub(crate) fn resolve(&self, name: &str) -> Result<PathBuf, String> {
        draftmesh_hub::resolve(name.as_ref(), &self.settings).map_err(|error| error.to_string())
    }
}

fn serve(mut stream: TcpStream, port: u16, state: &Mutex<State>) {
    let lines = BufReader::new(&stream).lines().map_while(Result::ok);
    let lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let Some(path) = lines.first().and_then(|line| line.split(' ').nth(1)) else { return };
    let header = |prefix| lines.iter().find_map(|line| line.strip_prefix(prefix));
    let (token, range) = (header("authorization: Bearer "), header("range: bytes="));
    let answer = state.lock().unwrap().answer(path, token, range, port);
    stream.write_all(&answer).ok();
}

impl State {
    fn answer(
        &mut self,
        path: &str,
        token: Option<&str>,
        range: Option<&str>,
        port: u16,
    ) -> Vec<u8> {
        self.requests += 1;
        if let Some(status) = self.refusal
            && self.refuses_until.is_none_or(|end| Instant::now() < end)
        {
            let header =
                String::from_iter(self.refusal_header.lines().map(|it| format!("{it}\r\n")));
            return response(status, &header, b"");
        }
        let error = |status, code| response(status, &format!("x-error-code: {code}\r\n"), b"");
        let api = path.strip_prefix("/api/models/owner/tiny/");
        if let Some(revision) = api.and_then(|api| api.strip_prefix("revision/")) {
            return match revision {
                "main" | "release%2Fautumn" => {
                    response(200, "", json!({"sha": self.commit}).to_string().as_bytes())
                }
                _ => error(404, "RevisionNotFound"),
            };
        }
        if let Some(query) = api.and_then(|api| api.strip_prefix(&format!("tree/{}?", self.commit)))
        {
            return self.page(query.split_once("cursor=").map_or(0, |it| it.1.parse().unwrap()));
        }
        if let Some(file) = path.strip_prefix("/storage/") {
            self.has_leaked_token |= token.is_some();
            self.ranges.push(range.map(String::from));
            return self.large_file(file, range.filter(|_| !self.ignores_ranges));
        }
        match path.strip_prefix(&format!("/owner/tiny/resolve/{}/", self.commit)) {
            None => error(401, "RepoNotFound"),
            Some(_) if self.is_gated && token != Some("secret") => error(401, "GatedRepo"),
            Some(file) if is_large(file) => {
                response(302, &format!("location: http://localhost:{port}/storage/{file}\r\n"), b"")
            }
            Some(file) => response(200, "", &self.bytes(file)),
        }
    }

    fn page(&self, first: usize) -> Vec<u8> {
        let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        let entry = |(path, bytes): (&String, &Vec<u8>)| {
            let object = [format!("blob {}\0", bytes.len()).as_bytes(), bytes].concat();
            let oid = hex(digest(&SHA1_FOR_LEGACY_USE_ONLY, &object).as_ref());
            let lfs = is_large(path).then(|| json!({"oid": hex(digest(&SHA256, bytes).as_ref())}));
            let size = self.listed_size.filter(|_| is_large(path)).unwrap_or(bytes.len() as u64);
            json!({"type": "file", "path": path, "size": size, "oid": oid, "lfs": lfs})
        };
        let page: Value = self.files.iter().skip(first).take(FILES_A_PAGE).map(entry).collect();
        let next = first + FILES_A_PAGE;
        let link = format!("link: </tree?recursive=true&cursor={next}>; rel=\"next\"\r\n");
        response(200, if next < self.files.len() { &link } else { "" }, page.to_string().as_bytes())
    }

    fn large_file(&mut self, file: &str, range: Option<&str>) -> Vec<u8> {
        let bytes = self.bytes(file);
        let (first, last) = range.unwrap_or("0-").split_once('-').unwrap();
        let first: usize = first.parse().unwrap();
        let body =
            &bytes[first..last.parse().map_or(bytes.len(), |it: usize| bytes.len().min(it + 1))];
        let limits = [self.cut_after, self.stuck_at.map(|at| at.saturating_sub(first))];
        let sent = limits.into_iter().flatten().fold(body.len(), usize::min);
        self.sent += sent;
        let mut answer = response(if range.is_some() { 206 } else { 200 }, "", body);
        answer.truncate(answer.len() - body.len() + sent);
        answer
    }

    fn bytes(&self, file: &str) -> Vec<u8> {
        let mut bytes = self.files[file].clone();
        *bytes.last_mut().unwrap() ^= u8::from(self.corrupt == Some(file));
        bytes
    }
}

pub(crate) fn is_large(file: &str) -> bool {
    file.ends_with(".safetensors") || file.ends_with(".gguf")
}

fn response(status: u16, headers: &str, body: &[u8]) -> Vec<u8> {
    let length = body.len();
    let head = format!(
        "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {length}\r\n{headers}\r\n"
    );
    [head.as_bytes(), body].concat()
}
