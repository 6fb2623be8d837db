//! `draftmesh up`, as a person or an outside tool uses it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use cli::shared_memory;
use lab::cluster::{Cluster, Manifest, Node, Settings};
use lab::scrape::Metrics;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use stand_in::Weights;

/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(120);

/// A process that ends with the test, however that ends.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

struct Up {
    process: Running,
    curl_line: String,
    manifest: Manifest,
}

fn up_command(folder: &Path, flags: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_draftmesh"));
    command.current_dir(folder).env("HF_ASSETS_CACHE", folder.join("assets")).arg("up").args(flags);
    command
}

impl Up {
    fn start(folder: &Path, flags: &[&str]) -> Self {
        let mut command = up_command(folder, flags);
        command.args(["--listen", "127.0.0.1:0", "--pacing", "sleep"]);
        let mut process = Running(command.stdout(Stdio::piped()).spawn().unwrap());
        let printed = BufReader::new(process.0.stdout.as_mut().unwrap()).lines();
        let mut greeting = printed.map(Result::unwrap).take_while(|line| !line.contains("Ctrl-C"));
        let curl_line = greeting.find(|line| line.starts_with("curl ")).expect("up failed");
        let manifest = fs::read(folder.join("draftmesh-data/cluster.json")).unwrap();
        Self { process, curl_line, manifest: serde_json::from_slice(&manifest).unwrap() }
    }

    fn curl_line_works(&self) -> bool {
        let output = Command::new("sh").args(["-c", &self.curl_line]).output().unwrap();
        let events = String::from_utf8(output.stdout).unwrap();
        events.contains(r#""finish_reason":"stop""#) && events.ends_with("data: [DONE]\n\n")
    }
}

fn signal(pid: u32, signal: Signal) {
    kill(Pid::from_raw(pid as i32), signal).unwrap();
}

fn listens(node: &Node) -> bool {
    TcpStream::connect(node.metrics.split('/').nth(2).unwrap()).is_ok()
}

fn serves(node: &Node) -> bool {
    let output = Command::new("curl").args(["-s", &node.metrics]).output().unwrap();
    Metrics::parse(&String::from_utf8_lossy(&output.stdout)).sum("draftmesh_serving") == 1.0
}

#[track_caller]
fn until(condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < TIMEOUT, "the condition never came to hold");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn complaint(flags: &[&str]) -> String {
    let folder = tempfile::tempdir().unwrap();
    let output = up_command(folder.path(), flags).output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn the_printed_curl_line_works_and_so_does_its_key_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let mut up = Up::start(folder.path(), &[]);
    let names: Vec<_> = up.manifest.nodes.iter().map(|node| node.name.as_str()).collect();
    assert_eq!(names, ["anchor-0", "anchor-1", "anchor-2", "gateway-0", "fleet-0"]);
    assert!(up.curl_line_works());

    signal(up.process.0.id(), Signal::SIGTERM);
    assert!(up.process.0.wait().unwrap().success());
    assert!(!up.manifest.nodes.iter().any(listens));

    let again = Up::start(folder.path(), &[]);
    assert_eq!(again.manifest.api_keys, up.manifest.api_keys);
    assert!(again.curl_line_works());
}

#[test]
fn a_cluster_becomes_the_first_of_several_cells_which_survive_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("other.txt"), Weights::built_in().prose(1, 50_000)).unwrap();
    let cells = ["--cells=3", "--cell-model=2=other.txt", "--sites=3", "--round-trip=10ms"];
    let runs = [&[][..], &cells, &cells].map(|flags| {
        let mut up = Up::start(folder.path(), &[flags, &["--cost=free"]].concat());
        assert!(up.curl_line_works());
        up.curl_line = up.curl_line.replace("stand-in", "other");
        assert_eq!(up.curl_line_works(), !flags.is_empty());
        signal(up.process.0.id(), Signal::SIGTERM);
        assert!(up.process.0.wait().unwrap().success());
        up.manifest
    });
    assert_eq!(runs[2].api_keys, runs[0].api_keys);
    let places = runs[2].nodes.iter().map(|node| (node.name.as_str(), node.cell, node.site));
    assert_eq!(
        Vec::from_iter(places.step_by(5).take(3)),
        [
            ("anchor-0", Some(0), Some(0)),
            ("anchor-5", Some(1), Some(2)),
            ("directory-1", None, Some(1))
        ]
    );
    let fewer = up_command(folder.path(), &["--cells=2"]).output().unwrap();
    assert!(String::from_utf8(fewer.stderr).unwrap().contains("--cells 3 or more"));
}

/// Bug 1511.
#[test]
#[should_panic(expected = "the two cells have one id")]
fn each_of_two_cells_may_have_a_single_anchor() {
    let folder = tempfile::tempdir().unwrap();
    let log = folder.path().join("log");
    let flags =
        ["--cells=2", "--anchors=1", "--fleet=none", "--pacing=sleep", "--listen=127.0.0.1:0"];
    let mut command = up_command(folder.path(), &flags);
    command.stdout(Stdio::piped()).stderr(fs::File::create(&log).unwrap());
    let mut up = Running(command.spawn().unwrap());
    let mut printed = BufReader::new(up.0.stdout.as_mut().unwrap()).lines();
    let has_started = printed.any(|line| line.unwrap().starts_with("curl "));
    let log = fs::read_to_string(log).unwrap();
    assert!(!log.contains("cannot be told from"), "the two cells have one id: {log}");
    assert!(has_started, "{log}");
}

/// Bug 1400.
#[test]
fn up_keeps_the_format_of_weights_that_it_was_last_given() {
    let folder = tempfile::tempdir().unwrap();
    crate::servers::weights_format::write_checkpoint(folder.path());
    let runs_four_bits = |format: &[&str]| {
        let flags = [&["--model", ".", "--anchors", "1", "--no-draft-model"], format].concat();
        let mut up = Up::start(folder.path(), &flags);
        signal(up.process.0.id(), Signal::SIGINT);
        assert!(up.process.0.wait().unwrap().success());
        let command = &up.manifest.nodes[0].command;
        command.iter().any(|argument| hub::has_four_bits(Path::new(argument)))
    };
    assert!(!runs_four_bits(&[]));
    assert!(runs_four_bits(&["--weights-format", "4-bit"]));
    assert!(runs_four_bits(&[]));
}

/// Bug 187.
#[test]
fn following_the_advice_in_a_refusal_of_another_model_works() {
    let folder = tempfile::tempdir().unwrap();
    let mut up = Up::start(folder.path(), &["--fleet", "none"]);
    let Manifest { url, api_key, .. } = &up.manifest;
    let long = r#"{"model": "default", "input": "Hello.", "background": true,
        "max_output_tokens": 8000, "ignore_eos": true}"#;
    let mut curl = Command::new("curl");
    curl.args(["-sf", "--data", long, "-H", &format!("Authorization: Bearer {api_key}")]);
    assert!(curl.arg(format!("{url}/v1/responses")).output().unwrap().status.success());
    signal(up.process.0.id(), Signal::SIGINT);
    assert!(up.process.0.wait().unwrap().success());

    fs::write(folder.path().join("other"), Weights::built_in().prose(1, 50_000)).unwrap();
    let other = ["--fleet", "none", "--corpus", "other"];
    let refusal = up_command(folder.path(), &other).args(["--listen", "127.0.0.1:0"]).output();
    let refusal = String::from_utf8(refusal.unwrap().stderr).unwrap();
    let advice = refusal.split_once(", add ").expect(&refusal).1.split_whitespace().take(2);
    Up::start(folder.path(), &Vec::from_iter(other.into_iter().chain(advice)));
}

#[test]
fn a_nodes_command_restarts_it_from_any_folder_even_without_its_data() {
    let folder = tempfile::tempdir().unwrap();
    let up = Up::start(folder.path(), &["--fleet", "none", "--cost", "free"]);
    assert!(up.curl_line_works());
    let restart = |node: &Node| {
        signal(node.pid, Signal::SIGKILL);
        until(|| kill(Pid::from_raw(node.pid as i32), None).is_err());
        node.data.iter().for_each(|data| fs::remove_dir_all(data).unwrap());
        let mut command = Command::new(&node.command[0]);
        Running(command.args(&node.command[1..]).current_dir("/").spawn().unwrap())
    };

    let _anchor = restart(&up.manifest.nodes[0]);
    until(|| serves(&up.manifest.nodes[0]));
    let _gateway = restart(&up.manifest.nodes[3]);
    until(|| up.curl_line_works());
}

#[test]
fn no_node_outlives_a_killed_up_even_if_paused() {
    let folder = tempfile::tempdir().unwrap();
    let up = Up::start(folder.path(), &["--anchors", "1", "--gateways", "2"]);
    assert_eq!(up.manifest.urls.len(), 2);
    assert!(up.manifest.nodes.iter().all(listens));
    let data = up.manifest.nodes[0].data.as_ref().unwrap();
    let kv_copies = shared_memory::host_file(Path::new(shared_memory::USUAL_FOLDER), data).unwrap();
    assert!(kv_copies.exists());
    signal(up.manifest.nodes[0].pid, Signal::SIGSTOP);
    signal(up.process.0.id(), Signal::SIGKILL);
    until(|| !up.manifest.nodes.iter().any(listens));
    assert!(!kv_copies.exists());
}

#[test]
fn a_node_that_dies_at_the_start_is_quoted() {
    let complaint = complaint(&["--listen", "127.0.0.1:0", "--policy", r#"{"daring": 1}"#]);
    assert!(complaint.contains("anchor-") && complaint.contains("daring"), "{complaint}");
}

#[test]
fn what_a_node_logged_in_an_earlier_run_is_not_quoted() {
    let folder = tempfile::tempdir().unwrap();
    let complain_of = |policy| {
        let flags = ["--listen", "127.0.0.1:0", "--anchors", "1", "--policy", policy];
        String::from_utf8(up_command(folder.path(), &flags).output().unwrap().stderr).unwrap()
    };
    assert!(complain_of(r#"{"daring": 1}"#).contains("daring"));
    let second = complain_of(r#"{"caution": 1}"#);
    assert!(second.contains("caution") && !second.contains("daring"), "{second}");
}

/// This is why no accepted stream is too large for an anchor (bug 193).
#[test]
fn an_anchor_starts_only_with_a_cache_that_holds_the_longest_chat() {
    let folder = tempfile::tempdir().unwrap();
    let cost = |tokens: u32| {
        let file = folder.path().join(format!("{tokens}.json"));
        let prices = r#""pass_ms": 0, "token_ms": 0, "context_token_ms": 0"#;
        fs::write(&file, format!(r#"{{{prices}, "cache_tokens": {tokens}}}"#)).unwrap();
        file.display().to_string()
    };
    let complaint = complaint(&["--listen", "127.0.0.1:0", "--cost", &cost(8_191)]);
    assert!(complaint.contains("at least the model's context, 8192"), "{complaint}");

    let up = Up::start(folder.path(), &["--fleet", "none", "--cost", &cost(8_192)]);
    let Manifest { url, api_key, .. } = &up.manifest;
    let longest =
        r#"{"model": "default", "input": "Hello.", "max_output_tokens": 9000, "ignore_eos": true}"#;
    let mut curl = Command::new("curl");
    curl.args(["-s", "--data", longest, "-H", &format!("Authorization: Bearer {api_key}")]);
    let answer = curl.arg(format!("{url}/v1/responses")).output().unwrap().stdout;
    let answer: serde_json::Value = serde_json::from_slice(&answer).unwrap();
    assert_eq!(answer["incomplete_details"]["reason"], "max_output_tokens", "{answer}");
    assert_eq!(answer["usage"]["total_tokens"], 8192);
}

#[test]
fn a_bad_setting_is_named() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap().to_string();
    for flags in [
        ["--listen", &taken],
        ["--model", "a.gguf"],
        ["--cost", "dear"],
        ["--fleet", "?"],
        ["--embedding-model", "absent"],
    ] {
        let complaint = complaint(&flags);
        assert!(complaint.contains(flags[0]), "{complaint}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_starts_although_a_port_is_taken_before_its_node_listens_there() {
    for flag in ["--listen", "--peer-listen", "--metrics-listen"] {
        let (folder, mut taken) = (tempfile::tempdir().unwrap(), None);
        let take_one_port = |nodes: &mut [Node]| {
            let address = nodes[2].flag(flag).unwrap();
            taken.get_or_insert_with(|| TcpListener::bind(address).unwrap());
            Ok(())
        };
        let settings = Settings::new(env!("CARGO_BIN_EXE_draftmesh"), folder.path());
        let cluster = Cluster::start_rewired(&settings, take_one_port).await.unwrap();
        assert!(cluster.is_running("anchor-2"), "{flag}");
    }
}
