//! A short run of `draftmesh chaos`, held to every rule that does not depend on the machine's speed.

use lab::chaos::faults::Kind;
use lab::chaos::history::Load;
use lab::{chaos, cluster};

#[tokio::test(flavor = "multi_thread")]
async fn no_promise_breaks_while_nodes_links_and_disks_fail() -> anyhow::Result<()> {
    let program = env!("CARGO_BIN_EXE_draftmesh");
    let mut data = tempfile::tempdir()?;
    let settings = chaos::Settings {
        cluster: cluster::Settings {
            seed: 1,
            anchor_flags: vec!["--pacing=sleep".into()],
            ..cluster::Settings::new(program, data.path())
        },
        load: Load::Quiet,
        faults: vec![Kind::Pause, Kind::CorruptDisk, Kind::Ambush, Kind::Amnesia, Kind::Blackout],
        erasure_wait: None,
    };
    let history = [chaos::run(settings).await?];
    let verdict = chaos::judge_files(program.as_ref(), &history).await?;

    let safe = verdict.violations.iter().all(|violation| violation.rule.is_timed());
    data.disable_cleanup(!safe);
    assert!(safe, "{verdict}\nsee {}", data.path().display());
    for evidence in ["streams finished", "resumes", "streams watched with no quorum"] {
        assert!(verdict.evidence[evidence] > 0, "no {evidence}:\n{verdict}");
    }
    Ok(())
}
