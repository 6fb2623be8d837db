//! Adds the lines of sheets up into the rows of a report.

use std::collections::BTreeMap;

use protocol::usage::{Sheet, Subject, Tally};
use secrets::{Grant, Kind};

use super::report::{Figures, Grouping, Period, Row};

const PATRONS: &str = "all patrons";
const OTHERS: &str = "all others";
const UNKNOWN_KEY: &str = "unknown key";
const UNKNOWN_TOKEN: &str = "unknown token";
const NO_MODEL: &str = "no model";

pub(super) struct Sums {
    per: Period,
    by: Option<Grouping>,
    periods: BTreeMap<String, BTreeMap<Group, Tally>>,
    rows: usize,
}

/// What a row is about. A key that is called `all patrons` is still not one of them.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Service,
    Subject(Subject),
    Named(String),
}

impl Sums {
    pub(super) fn new(per: Period, by: Option<Grouping>) -> Self {
        Self { per, by, periods: BTreeMap::new(), rows: 0 }
    }

    pub(super) fn len(&self) -> usize {
        self.rows
    }

    pub(super) fn add(&mut self, sheet: &Sheet) {
        let groups = self.periods.entry(self.per.of(sheet.id.day)).or_default();
        self.rows -= groups.len();
        for (model, subject, tally) in sheet.lines().iter() {
            let Tally { chats_read, terminal_tokens, .. } = tally;
            let of_terminals = Tally { chats_read, terminal_tokens, ..Tally::default() };
            let of_callers = Tally { chats_read: 0, terminal_tokens: 0, ..tally };
            let (group, tally) = match self.by {
                None => (Group::Service, tally),
                Some(Grouping::Model) => (Group::Named(model.into()), tally),
                Some(Grouping::Key) => (Group::Subject(subject), of_callers),
                Some(Grouping::Branch) => (Group::Subject(subject), of_terminals),
            };
            if tally != Tally::default() {
                *groups.entry(group).or_default() += tally;
            }
        }
        self.rows += groups.len();
    }

    /// The rows and their total. Keys that have had the same name share a row, so a key can be replaced.
    pub(super) fn into_rows<'a>(
        self,
        grants: impl Iterator<Item = &'a Grant>,
    ) -> (Vec<Row>, Figures) {
        let names = BTreeMap::from_iter(grants.map(|grant| {
            let subject = match grant.kind {
                Kind::JoinToken => Subject::Branch(grant.token_id()),
                _ => Subject::Key(grant.caller().into()),
            };
            (Group::Subject(subject), &grant.name)
        }));
        let (mut rows, mut total) = (Vec::new(), Tally::default());
        for (period, groups) in self.periods {
            let mut named = BTreeMap::<_, Tally>::new();
            for (group, tally) in groups {
                let name = names.get(&group).map(|&name| Group::Named(name.clone()));
                *named.entry(name.unwrap_or(group)).or_default() += tally;
                total += tally;
            }
            rows.extend(named.into_iter().map(|(group, tally)| Row {
                period: period.clone(),
                name: group.into_name(),
                figures: tally.into(),
            }));
        }
        (rows, total.into())
    }
}

impl Group {
    fn into_name(self) -> Option<String> {
        Some(match self {
            Self::Service => return None,
            Self::Subject(Subject::Patrons) => PATRONS.into(),
            Self::Subject(Subject::Others) => OTHERS.into(),
            Self::Subject(Subject::Key(id)) => format!("{UNKNOWN_KEY} {id}"),
            Self::Subject(Subject::Branch(id)) => format!("{UNKNOWN_TOKEN} {id}"),
            Self::Named(name) if name.is_empty() => NO_MODEL.into(),
            Self::Named(name) if is_like_a_label(&name) => format!("named \"{name}\""),
            Self::Named(name) => name,
        })
    }
}

/// Whether a name that an operator chose could be taken for one that a report gives its own rows.
fn is_like_a_label(name: &str) -> bool {
    let before_id = name.rsplit_once(' ').map(|(label, _)| label);
    matches!(name, PATRONS | OTHERS | NO_MODEL)
        || matches!(before_id, Some(UNKNOWN_KEY | UNKNOWN_TOKEN))
}

#[cfg(test)]
mod tests {
    use protocol::usage::{Day, Lines, SheetId};
    use secrets::KeyLimits;

    use super::*;

    /// Each row's period, name, chats and terminals' tokens, after the same use on three days.
    fn rows(per: Period, by: Option<Grouping>) -> Vec<String> {
        let grant = |name, kind, secret| Grant::new(name, kind, KeyLimits::default(), secret);
        let old = grant("catalogue", Kind::ApiKey, "old").revoked();
        let new = grant("catalogue", Kind::ApiKey, "new");
        let east = grant("east", Kind::JoinToken, "token");
        let chat = Tally { chats: 1, ..Tally::default() };
        let drafts = Tally { terminal_tokens: 5, ..Tally::default() };
        let lines = Lines::from_iter([
            ("small", Subject::Key(old.caller().into()), chat),
            ("large", Subject::Key(new.caller().into()), chat),
            ("large", Subject::Patrons, chat),
            ("large", Subject::Branch(east.token_id()), drafts),
        ]);
        let mut sums = Sums::new(per, by);
        for day in [20_261_231, 20_270_101, 20_270_102] {
            sums.add(&Sheet::new(SheetId { day: Day(day), ledger: 0 }, 1, &lines));
        }
        let describe = |Row { period, name, figures }| {
            let Figures { chats, terminal_tokens, .. } = figures;
            format!("{period}/{}: {chats} {terminal_tokens}", name.unwrap_or_default())
        };
        sums.into_rows([old, new, east].iter()).0.into_iter().map(describe).collect()
    }

    #[test]
    fn days_add_up_to_months_and_years() {
        assert_eq!(rows(Period::Day, None)[2], "2027-01-02/: 3 5");
        assert_eq!(rows(Period::Month, None), ["2026-12/: 3 5", "2027-01/: 6 10"]);
        assert_eq!(rows(Period::Year, None), ["2026/: 3 5", "2027/: 6 10"]);
    }

    #[test]
    fn no_key_can_be_named_so_that_its_row_looks_like_another() {
        for subject in [Subject::Patrons, Subject::Others, Subject::Key(Default::default())] {
            let key = |name: &str| Grant::new(name, Kind::ApiKey, KeyLimits::default(), "secret");
            let names = |key: Grant| {
                let chat = Tally { chats: 1, ..Tally::default() };
                let lines = [subject, Subject::Key(key.caller().into())].map(|it| ("", it, chat));
                let mut sums = Sums::new(Period::All, Some(Grouping::Key));
                let id = SheetId { day: Day(20_270_101), ledger: 0 };
                sums.add(&Sheet::new(id, 1, &Lines::from_iter(lines)));
                Vec::from_iter(sums.into_rows([key].iter()).0.into_iter().filter_map(|it| it.name))
            };
            let label = names(key("catalogue")).remove(0);
            assert_eq!(names(key(&label)), [label.clone(), format!("named \"{label}\"")]);
        }
    }

    /// Bug 1551. The key has a chat in each of two cells, and comes too late for a line in the second.
    #[test]
    #[should_panic(expected = "its row lacks a chat")]
    fn a_key_that_has_a_row_has_all_its_use_there_however_many_keys_are_busy() {
        let key =
            |number| Grant::new("key", Kind::ApiKey, KeyLimits::default(), &format!("{number}"));
        let chat = Tally { chats: 1, ..Tally::default() };
        let line = |number| ("", Subject::Key(key(number).caller().into()), chat);
        let mut sums = Sums::new(Period::All, Some(Grouping::Key));
        for (ledger, keys) in [(0, 0..1), (1, 0..Lines::MAX + 1)] {
            let id = SheetId { day: Day(20_270_101), ledger };
            sums.add(&Sheet::new(id, 1, &keys.rev().map(line).collect()));
        }
        let (rows, _) = sums.into_rows([key(0)].iter());
        let own = rows.iter().find(|row| row.name.as_deref() == Some("key"));
        assert!(own.is_none_or(|row| row.figures.chats == 2), "its row lacks a chat");
    }

    #[test]
    fn a_revoked_key_keeps_its_history_under_its_name() {
        let by = |grouping| rows(Period::All, Some(grouping));
        assert_eq!(by(Grouping::Key), ["all/all patrons: 3 0", "all/catalogue: 6 0"]);
        assert_eq!(by(Grouping::Branch), ["all/east: 0 15"]);
        assert_eq!(by(Grouping::Model), ["all/large: 6 15", "all/small: 3 0"]);
    }
}
