//! `draftmesh predict`, on the small real model. Its times vary, so only its other findings are checked.

use std::process::Command;

#[test]
fn small_model_always_agrees_with_itself_and_every_load_gets_four_predictions() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    let model = String::from_utf8(Command::new(script).output().unwrap().stdout).unwrap();
    let questions = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&questions, "How do I renew a book?\n").unwrap();

    let output = Command::new(env!("CARGO_BIN_EXE_draftmesh"))
        .args(["predict", "--model", model.trim(), "--draft-model", model.trim()])
        .args(["--threads=1", "--peer-threads=1", "--peer-tokens-per-s=60", "--streams=1,2"])
        .args(["--prompt-tokens=32", "--reply-tokens=16", "--questions"])
        .arg(questions.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(
        report.contains("right 100% of the time") && report.contains("draft 60 tokens"),
        "{report}"
    );
    let rows = report.lines().filter(|line| line.matches(" ms (").count() == 4);
    assert_eq!(rows.count(), 2, "{report}");
}
