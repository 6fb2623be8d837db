//! `--version` tells builds apart.

use std::fs;
use std::path::Path;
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

/// Writes a source tree at `root` whose program only prints its commit, and returns its manifest.
fn unpack_source(root: &Path) -> String {
    let package = root.join("crates/draftmesh");
    fs::create_dir_all(package.join("src")).unwrap();
    let manifest = r#"
        workspace = {}
        package = { name = "prints-commit", edition = "2024" }
        dependencies = { git-version = "*" }
    "#;
    for (name, text) in [
        ("Cargo.toml", manifest),
        ("Cargo.lock", include_str!("../../../../Cargo.lock")),
        ("src/commit.rs", include_str!("../../src/commit.rs")),
        ("src/main.rs", r#"mod commit; fn main() { print!("{}", commit::COMMIT) }"#),
    ] {
        fs::write(package.join(name), text).unwrap();
    }
    package.join("Cargo.toml").display().to_string()
}

#[test]
fn an_archive_that_is_built_inside_another_repository_names_no_commit() {
    let repository = tempfile::tempdir().unwrap();
    let root = repository.path().to_str().unwrap();
    let git = |arguments: &[&str]| {
        let settings = ["-C", root, "-c", "user.name=test", "-c", "user.email=test@example.org"];
        output_of("git", &[&settings, arguments].concat()).unwrap()
    };
    let commit_of = |manifest: &str| {
        // In a shared folder, Cargo would take one tree's program for another's.
        let target = tempfile::tempdir().unwrap();
        let target = target.path().to_str().unwrap();
        let flags = ["run", "--offline", "--manifest-path", manifest, "--target-dir", target];
        output_of(env!("CARGO"), &flags).expect("the program could not be built")
    };
    let unpack_and_commit = |folder| {
        let manifest = unpack_source(&repository.path().join(folder));
        git(&["add", "."]);
        git(&["commit", "--no-gpg-sign", "--no-verify", "--message=Add the source"]);
        manifest
    };
    git(&["init"]);
    assert_eq!(commit_of(&unpack_and_commit("vendor")), "not built from git");

    let own = unpack_and_commit(".");
    let untracked = unpack_source(&repository.path().join("downloads"));
    assert_eq!(commit_of(&untracked), "not built from git");
    let (printed, head) = (commit_of(&own), git(&["rev-parse", "HEAD"]));
    assert!(printed.starts_with(&format!("commit {}", &head[..10])), "{printed}");
}
