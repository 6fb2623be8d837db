//! A short run of `draftmesh chaos`, checked against every rule that does not depend on the
//! machine's speed.

use std::num::NonZero;

use lab::faults::{CellFault, Kind};
use lab::history::Load;
use lab::{chaos, cluster};

#[tokio::test(flavor = "multi_thread")]
async fn no_promise_breaks_while_nodes_links_and_disks_fail() -> anyhow::Result<()> {
    assert_no_promise_breaks(
        |_| (),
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
    assert_no_promise_breaks(
        |it| it.cluster.witness = true,
        vec![Kind::DestroyOwner, Kind::LoseQuorum],
    )
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_break_when_a_cell_a_site_or_the_directory_is_lost() -> anyhow::Result<()> {
    let with_cells = |it: &mut chaos::Settings| {
        (it.cluster.topology.cells, it.cluster.topology.sites) = (NonZero::new(2), NonZero::new(3));
        it.cell_faults =
            vec![CellFault::LoseCell, CellFault::LoseSite, CellFault::RestoreDirectory];
    };
    assert_no_promise_breaks(with_cells, Vec::new()).await
}

async fn assert_no_promise_breaks(
    change: fn(&mut chaos::Settings),
    faults: Vec<Kind>,
) -> anyhow::Result<()> {
    let program = env!("CARGO_BIN_EXE_draftmesh");
    let mut data = tempfile::tempdir()?;
    let mut settings = chaos::Settings {
        cluster: cluster::Settings { seed: 1, ..cluster::Settings::new(program, data.path()) },
        other_program: None,
        load: Load::Quiet,
        faults,
        cell_faults: Vec::new(),
        erasure_wait: None,
    };
    change(&mut settings);
    let has_cells = settings.cluster.topology.cells.is_some();
    let history = [chaos::run(settings).await?];
    let report = chaos::check_files(program.as_ref(), None, &[], &history).await?;

    let safe = report.violations.iter().all(|violation| violation.rule.is_timed());
    data.disable_cleanup(!safe);
    assert!(safe, "{report}\nsee {}", data.path().display());
    let rarer = if has_cells { "revoked keys refused" } else { "streams watched with no quorum" };
    for evidence in ["streams finished", "resumes", rarer] {
        assert!(report.evidence[evidence] > 0, "no {evidence}:\n{report}");
    }
    Ok(())
}
