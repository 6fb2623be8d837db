//! `draftmesh predict` and `bench-real`, on the small real model. Their times vary, so only their other
//! findings are checked.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

fn small_model() -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    String::from_utf8(Command::new(script).output().unwrap().stdout).unwrap().trim().into()
}

/// Runs a command in `folder`, with the small model in place of each `SMALL`. Returns what it printed,
/// or else its error.
fn draftmesh(folder: &Path, words: &str, more: &[&str]) -> Result<String, String> {
    let model = small_model();
    let words = words.split_whitespace().map(|word| word.replace("SMALL", &model));
    let mut command = Command::new(env!("CARGO_BIN_EXE_draftmesh"));
    let output = command.args(words).args(more).current_dir(folder).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn read_json(file: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap()
}

#[test]
fn small_model_always_agrees_with_itself_and_only_a_busy_anchor_gets_predictions_with_peers() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("questions"), "How do I renew a book?\n").unwrap();
    let predict =
        |flags| draftmesh(folder.path(), flags, &["--peer-tokens-per-s=60", "--streams=1,32"]);

    let report = predict(
        "predict --model=SMALL --draft-model=SMALL --threads=1 --peer-threads=1 --prompt-tokens=32
         --reply-tokens=16 --questions=questions --save=saved",
    )
    .unwrap();
    assert!(
        report.contains("right 100% of the time") && report.contains("draft 60 tokens"),
        "{report}"
    );
    let figures = report.lines().map(|line| line.matches(" ms (").count());
    assert_eq!(Vec::from_iter(figures.filter(|&count| count > 0)), [2, 4], "{report}");

    assert_eq!(predict("predict --from=saved"), Ok(report));
    let mut saved = read_json(&folder.path().join("saved"));
    saved["target"]["points"] = Value::Array(Vec::new());
    std::fs::write(folder.path().join("saved"), saved.to_string()).unwrap();
    assert!(predict("predict --from=saved").unwrap_err().contains("missing or impossible"));
}

/// A rival that answers every request with the same three tokens.
const RIVAL: &str = r#"
import http.server, sys
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
    def do_POST(self):
        is_streamed = b'"stream":true' in self.rfile.read(int(self.headers["Content-Length"]))
        self.do_GET()
        token = b'data: {"choices":[{"delta":{"content":"a"},"finish_reason":"stop"}]}\n\n'
        usage = b'{"usage":{"prompt_tokens":9}}'
        self.wfile.write(3 * token + b"data: [DONE]\n\n" if is_streamed else usage)
http.server.HTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
"#;

#[cfg(target_os = "linux")]
#[test]
fn small_model_is_measured_with_a_real_peer_beside_a_rival_and_its_replies_are_checked() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("rival.py"), RIVAL).unwrap();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.lines().find(|line| line.starts_with("Cpus_allowed_list")).unwrap();
    let last_core = cores.rsplit(|it: char| !it.is_ascii_digit()).next().unwrap();

    let report = draftmesh(
        folder.path(),
        "bench-real --model=SMALL --draft-model=SMALL --arm=mesh --clients=2 --rounds=1 --tokens=8
         --max-reply=8 --check=2 --threads=2 --peer-threads=1 --json=run.json",
        &["--peer-cores", last_core, "--rival", "other=python3 rival.py $PORT"],
    )
    .unwrap();
    assert!(report.contains("checked=2 mismatches=0"), "{report}");
    let trials = &read_json(&folder.path().join("run.json"))["trials"];
    assert_eq!(trials[0]["anchors"]["peers"], 1.0);
    assert_eq!(trials[1]["side"]["name"], "other");
    for trial in trials.as_array().unwrap() {
        let figures =
            [&trial["seen"]["replies"], &trial["memory_mib"], &trial["prefill_tokens_per_s"]];
        assert!(figures.iter().all(|it| it.as_f64() > Some(0.0)), "{trial}");
        assert_eq!(trial["seen"]["broken"], Value::Array(Vec::new()));
    }
    assert_eq!(draftmesh(folder.path(), "bench-real --from run.json", &[]), Ok(report));
}

#[test]
fn a_benchmark_that_could_not_be_fair_or_would_spoil_a_folder_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("ledger"), "").unwrap();
    for (flags, reason) in [
        ("", "need peers"),
        ("--cores=0-3 --peer-cores=3-4", "share no core"),
        ("--remote-peers=2", "need --peer-listen"),
        ("--data=. --arm", "holds other files"),
        ("--data=new --rival=dead=false --arm", "did not begin to serve"),
    ] {
        let error = draftmesh(folder.path(), &format!("bench-real {flags}"), &[]).unwrap_err();
        assert!(error.contains(reason), "{flags}: {error}");
    }
}
