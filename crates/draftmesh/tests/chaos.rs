//! A short run of `draftmesh chaos`, checked against every rule that does not depend on the
//! machine's speed.

use lab::faults::Kind;
use lab::history::Load;
use lab::{chaos, cluster};

#[tokio::test(flavor = "multi_thread")]
async fn no_promise_breaks_while_nodes_links_and_disks_fail() -> anyhow::Result<()> {
    assert_no_promise_breaks(
        false,
        vec![
            Kind::Pause,
            Kind::CorruptDisk,
            Kind::DestroyOwner,
            Kind::StaleMajority,
            Kind::Blackout,
        ],
    )
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_break_with_a_witness() -> anyhow::Result<()> {
    assert_no_promise_breaks(true, vec![Kind::DestroyOwner, Kind::LoseQuorum]).await
}

async fn assert_no_promise_breaks(witness: bool, faults: Vec<Kind>) -> anyhow::Result<()> {
    let program = env!("CARGO_BIN_EXE_draftmesh");
    let mut data = tempfile::tempdir()?;
    let settings = chaos::Settings {
        cluster: cluster::Settings {
            seed: 1,
            witness,
            ..cluster::Settings::new(program, data.path())
        },
        other_program: None,
        load: Load::Quiet,
        faults,
        erasure_wait: None,
    };
    let history = [chaos::run(settings).await?];
    let report = chaos::check_files(program.as_ref(), None, &history).await?;

    let safe = report.violations.iter().all(|violation| violation.rule.is_timed());
    data.disable_cleanup(!safe);
    assert!(safe, "{report}\nsee {}", data.path().display());
    for evidence in ["streams finished", "resumes", "streams watched with no quorum"] {
        assert!(report.evidence[evidence] > 0, "no {evidence}:\n{report}");
    }
    Ok(())
}
