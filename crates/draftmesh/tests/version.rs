//! `--version` tells builds apart.

use std::process::Command;

fn output_of(program: &str, arguments: &[&str]) -> Option<String> {
    let output = Command::new(program).args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
}

#[test]
fn each_program_names_its_release_and_its_commit() {
    let head = output_of("git", &["rev-parse", "HEAD"]);
    let build = head.map_or("not built from git".into(), |head| format!("commit {}", &head[..10]));
    for (name, program) in [
        ("draftmesh", env!("CARGO_BIN_EXE_draftmesh")),
        ("draftmesh-lab", env!("CARGO_BIN_EXE_draftmesh-lab")),
        ("draftmesh-peer", env!("CARGO_BIN_EXE_draftmesh-peer")),
    ] {
        let printed = output_of(program, &["--version"]).unwrap();
        let expected = format!("{name} {} ({build}", env!("CARGO_PKG_VERSION"));
        assert!(printed.starts_with(&expected), "{printed}");
    }
}

#[test]
fn the_server_also_names_the_versions_that_it_can_run_beside() {
    let printed = output_of(env!("CARGO_BIN_EXE_draftmesh"), &["--version"]).unwrap();
    let link = format!("link versions {} to {}", link::VERSIONS.start(), link::VERSIONS.end());
    for part in [&link, "disk format ", "ledger versions "] {
        assert!(printed.contains(part), "{printed}");
    }
}
