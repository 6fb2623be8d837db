//! `draftmesh restore --only-usage`: adds a backup's daily totals to a running service.
//!
//! A ledger that was rolled back may have gone on counting on a sheet of which the backup has another
//! continuation. That looks like an earlier copy of the backup's sheet, so only the operator may have it replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use protocol::usage::{Day, Sheet, Tally};
use secrets::Folder;

use crate::setup::backup_file::Backup;
use crate::setup::saved_usage;

pub(super) fn parse_day(text: &str) -> Result<Day, jiff::Error> {
    text.parse::<jiff::civil::Date>().map(Day::from)
}

/// `replaced` are the days on which the backup's sheets may take the place of the service's.
pub(super) async fn restore(backup: &Backup, secrets: &Path, replaced: &[Day]) -> Result<()> {
    let authority = Folder::at(secrets).authority().context("cannot use --secrets")?;
    let is_ours = backup.identity()?.has_authority(&authority);
    ensure!(is_ours, "it is a backup of another service, so nothing was changed");
    let (live, _, failures) = saved_usage::read(secrets, &[]).await?;
    if let Some(failure) = failures.into_iter().next() {
        return Err(failure.context(
            "nothing was changed, since the service's totals cannot all be read; run this again when it \
             serves, and any lost cell has been forgotten",
        ));
    }
    let Plan { added, differences, held_back } = Plan::new(&backup.daily_totals.0, &live, replaced);
    differences.iter().for_each(|line| println!("{line}"));
    saved_usage::add(secrets, &added)
        .await
        .context("the totals were not all added; run this again when the cluster serves")?;
    ensure!(
        held_back.is_empty(),
        "the other totals were added, but the service keeps its own version of those above. If the service \
         has added nothing to them since it lost the backup's, run this again with --replace-day {}",
        Vec::from_iter(held_back.iter().map(Day::to_string)).join(",")
    );
    println!("The service has each of the backup's daily totals, or a later version of it.");
    Ok(())
}

#[derive(Default)]
struct Plan {
    added: Vec<Sheet>,
    /// Both figures of each sheet whose two copies disagree, and what becomes of it.
    differences: Vec<String>,
    /// The days on which the backup has a later copy that is not added.
    held_back: BTreeSet<Day>,
}

impl Plan {
    fn new(saved: &[Sheet], live: &[Sheet], replaced: &[Day]) -> Self {
        let (live, mut plan) =
            (BTreeMap::from_iter(live.iter().map(|it| (it.id, it))), Self::default());
        for sheet in saved {
            let Some(own) = live.get(&sheet.id).filter(|own| counts(own) != counts(sheet)) else {
                plan.added.push(sheet.clone());
                continue;
            };
            let (day, pairs) = (sheet.id.day, counts(sheet).into_iter().zip(counts(own)));
            let outcome = if sheet.revision <= own.revision {
                if pairs.clone().all(|(saved, own)| saved <= own) {
                    continue;
                }
                "The two have parted, and cannot be added up. The service's is later, and stays"
            } else if replaced.contains(&day) {
                plan.added.push(sheet.clone());
                "The backup's replaces the service's"
            } else {
                plan.held_back.insert(day);
                "The service's stays"
            };
            let figures =
                pairs.filter(|(saved, own)| saved != own).map(|((name, saved), (_, own))| {
                    format!("{name} {saved} in the backup and {own} in the service")
                });
            let figures = Vec::from_iter(figures).join(", ");
            plan.differences.push(format!("Part of {day} has {figures}. {outcome}."));
        }
        plan
    }
}

/// A sheet's totals, each with its name in `draftmesh usage`.
fn counts(sheet: &Sheet) -> [(&'static str, u64); 8] {
    let mut total = Tally::default();
    sheet.lines().iter().for_each(|(_, _, tally)| total += tally);
    [
        ("chats", total.chats),
        ("prompt_tokens", total.prompt_tokens),
        ("reply_tokens", total.reply_tokens),
        ("embedding_tokens", total.embedding_tokens),
        ("refusals", total.refusals),
        ("errors", total.errors),
        ("chats_read", total.chats_read),
        ("terminal_tokens", total.terminal_tokens),
    ]
}

#[cfg(test)]
mod tests {
    use protocol::usage::{SheetId, Subject};

    use super::*;

    const DAY: Day = Day(20_270_108);

    fn sheet(ledger: u64, revision: u64, chats: u64) -> Sheet {
        let lines = [("m", Subject::Patrons, Tally { chats, ..Tally::default() })];
        Sheet::new(SheetId { day: DAY, ledger }, revision, &lines.into_iter().collect())
    }

    #[test]
    fn a_sheet_that_the_service_has_is_replaced_only_on_a_day_that_the_operator_names() {
        let (saved, live) = ([sheet(1, 102, 102), sheet(2, 5, 5)], [sheet(1, 101, 101)]);
        let plan = Plan::new(&saved, &live, &[Day(DAY.0 + 1)]);
        assert_eq!((&plan.added[..], plan.held_back), (&saved[1..], [DAY].into()));
        assert!(plan.differences[0].contains("chats 102 in the backup and 101 in the service"));
        let plan = Plan::new(&saved, &live, &[DAY]);
        assert_eq!((&plan.added[..], plan.held_back), (&saved[..], [].into()));
    }

    #[test]
    fn a_later_sheet_of_the_service_stays_and_is_mentioned_only_if_it_lacks_some_of_the_backups() {
        for (chats, is_mentioned) in [(60, false), (40, true)] {
            let plan = Plan::new(&[sheet(1, 3, 50)], &[sheet(1, 4, chats)], &[DAY]);
            assert!(plan.added.is_empty() && plan.held_back.is_empty());
            assert_eq!(plan.differences.len(), usize::from(is_mentioned));
        }
    }
}
