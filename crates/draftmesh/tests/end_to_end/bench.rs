//! `draftmesh bench` from end to end, on a run far too small to say anything about speed.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// Returns the last line.
fn bench(folder: &Path, arguments: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_draftmesh"));
    let output =
        command.current_dir(folder).arg("bench").args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().lines().last().unwrap().into()
}

#[test]
fn both_arms_of_a_chat_run_measure_as_many_streams_and_account_for_every_token() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = include_str!("../../../../benchmark/fleet-small.json");
    let cost =
        r#"{"pass_ms": 1, "token_ms": 0.001, "context_token_ms": 0, "cache_tokens": 400000}"#;
    fs::write(folder.path().join("fleet.json"), fleet).unwrap();
    fs::write(folder.path().join("cost.json"), cost).unwrap();
    let line = bench(
        folder.path(),
        "chat --clients 4 --streams 16 --seed 1 --fleet fleet.json --cost cost.json \
         --pacing sleep --private 0.5 --json run.json",
    );

    let fields: Vec<_> = line.split(' ').map(|field| field.split_once('=').unwrap()).collect();
    let names: Vec<_> = fields.iter().map(|(name, _)| *name).collect();
    assert_eq!(names, ["p99_ms", "p50_ms", "p99_speedup", "p50_speedup", "mismatches"]);
    assert!(fields[..4].iter().all(|(_, value)| value.parse::<f64>().unwrap() > 0.0));
    assert_eq!(fields[4].1, "0");

    let saved: Value =
        serde_json::from_slice(&fs::read(folder.path().join("run.json")).unwrap()).unwrap();
    let point = &saved["points"][0];
    let streams = |arm: &str, group: &str| point["arms"][arm][group]["streams"].as_u64().unwrap();
    assert_eq!((streams("no-peers", "all"), streams("mesh", "all")), (16, 16));
    assert_eq!(streams("no-peers", "private"), streams("mesh", "private"));
    let rules = point["rules"].as_array().unwrap();
    let charged = rules.iter().filter(|rule| rule["name"].as_str().unwrap().ends_with("charged"));
    assert_eq!(charged.filter(|rule| rule["holds"] == true).count(), 6, "{rules:#?}");
    assert_eq!(point["counts"], false, "sixteen streams are too few");

    assert_eq!(bench(folder.path(), "--from run.json --html run.html"), line);
    assert!(fs::read_to_string(folder.path().join("run.html")).unwrap().contains("<svg"));
}
