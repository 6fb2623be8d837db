//! The config file, the environment and the flags, as seen through its error messages.

use std::fs;
use std::process::Command;

const PEER: &str = "[peer]\njoin = ['a:1', 'b:2']\njoin-token-file = 'from-file'\n";

fn error_from(file: &str, environment: &[(&str, &str)], arguments: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("mesh.toml"), file).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_draftmesh"));
    command.current_dir(folder.path()).args(arguments.split(' '));
    command.env_clear().env("RUST_BACKTRACE", "1").envs(environment.iter().copied());
    let output = command.output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && !error.contains("backtrace"), "{error}");
    error
}

#[track_caller]
fn assert_says(error: &str, phrases: &[&str]) {
    assert!(phrases.iter().all(|phrase| error.contains(phrase)), "{error}");
}

#[test]
fn a_flag_beats_the_environment_which_beats_the_file() {
    let from_file = error_from(PEER, &[], "peer --config mesh.toml");
    assert_says(&from_file, &["from-file", "`join-token-file` under [peer] at mesh.toml:3"]);

    let environment =
        [("DRAFTMESH_CONFIG", "mesh.toml"), ("DRAFTMESH_PEER_JOIN_TOKEN_FILE", "from-environment")];
    let from_environment = error_from(PEER, &environment, "peer");
    assert_says(&from_environment, &["from-environment", "set by DRAFTMESH_PEER_JOIN_TOKEN_FILE"]);

    let from_flag = error_from(PEER, &environment, "peer --join-token-file from-flag");
    assert!(from_flag.contains("from-flag") && !from_flag.contains("set by"), "{from_flag}");
}

#[test]
fn a_flags_own_variable_beats_the_file_too() {
    let file = format!("{PEER}proxy = 'http://fine:3128'");
    let environment = [("HTTPS_PROXY", "socks5://desk:hush@proxy:1080")];
    let error = error_from(&file, &environment, "--config mesh.toml peer");
    assert_says(&error, &["http://HOST:PORT", "--proxy is set by HTTPS_PROXY"]);
    assert!(!error.contains("hush"), "{error}");
}

#[test]
fn a_bad_value_is_named_with_its_line_and_its_fix() {
    for (line, fix) in [("hours = ['9-5']", "mon-fri 09:00-20:00"), ("agreement = 1.5", "0 to 1")] {
        let error = error_from(&format!("{PEER}{line}"), &[], "peer --config mesh.toml");
        assert_says(&error, &[fix, "under [peer] at mesh.toml:4"]);
        assert_eq!(error.matches("note:").count(), 1, "{error}");
    }
    let switch = error_from("[anchor]\nno-standby = 'yes'", &[], "anchor --config mesh.toml");
    assert_says(&switch, &["`no-standby` under [anchor] at mesh.toml:2", "true or false"]);
}

#[test]
fn a_typo_anywhere_in_the_file_stops_every_command() {
    for (file, phrases) in [
        ("[anchor]\npeer_listen = 'x'", ["mesh.toml:2 is not a setting", "mean `peer-listen`?"]),
        ("[gateway]\ncolour = 1", ["`colour` under [gateway]", "`draftmesh gateway --help`"]),
        ("[peers]", ["[peers] in mesh.toml", "mean `peer`?"]),
        ("join = 'a:1'", ["line 1", "in a table"]),
        ("[peer]\njoin = a:1", ["line 2", "mesh.toml must be TOML"]),
    ] {
        assert_says(&error_from(file, &[], "peer --config mesh.toml"), &phrases);
    }
    assert_says(&error_from("", &[], "peer --config absent.toml"), &["absent.toml", "--config"]);
}

#[test]
fn switches_and_tables_reach_the_command() {
    let file = "[up]\nlisten = '127.0.0.1:0'\npolicy = { daring = 1 }";
    assert_says(&error_from(file, &[], "up --config mesh.toml"), &["unknown field `daring`"]);

    let file = "[anchor]\nno-standby = true";
    let arguments = "anchor --config mesh.toml --id 0 --anchors 0=a:1,1=b:1 --data d --secrets s \
        --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --metrics-listen 127.0.0.1:0";
    assert_says(&error_from(file, &[], arguments), &["--no-standby is set by"]);
    let overridden = error_from(file, &[("DRAFTMESH_ANCHOR_NO_STANDBY", "false")], arguments);
    assert!(!overridden.contains("--no-standby"), "{overridden}");
}
