//! Adds the lines of sheets up into the rows of a report.

use std::collections::{BTreeMap, BTreeSet};

use protocol::usage::{Lines, Sheet, Subject, Tally};
use secrets::{Grant, Kind};

use super::report::{Figures, Grouping, Period, Row};

const PATRONS: &str = "all patrons";
const OTHERS: &str = "all others";
const UNKNOWN_KEY: &str = "unknown key";
const UNKNOWN_TOKEN: &str = "unknown token";
const NO_MODEL: &str = "no model";
const AT_LEAST: &str = " (at least)";

pub(super) struct Sums {
    per: Period,
    by: Option<Grouping>,
    periods: BTreeMap<String, PeriodSums>,
    rows: usize,
}

#[derive(Default)]
struct PeriodSums {
    groups: BTreeMap<Group, Tally>,
    /// The subjects that have had a line wherever some use was counted under [`Subject::Others`], so that
    /// none of theirs can be there. It is `None` while there has been no such use.
    whole: Option<BTreeSet<Subject>>,
}

impl PeriodSums {
    /// Notes that these `lines` count some use of this `model` under [`Subject::Others`].
    fn note_overflow(&mut self, lines: &Lines, model: &str) {
        let subjects = lines.iter().filter(|line| line.0 == model).map(|line| line.1);
        let still_whole = subjects.filter(|&it| self.is_whole(it)).collect();
        self.whole = Some(still_whole);
    }

    fn is_whole(&self, subject: Subject) -> bool {
        subject == Subject::Others || self.whole.as_ref().is_none_or(|it| it.contains(&subject))
    }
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
        let sums = self.periods.entry(self.per.of(sheet.id.day)).or_default();
        self.rows -= sums.groups.len();
        let lines = sheet.lines();
        for (model, subject, tally) in lines.iter() {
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
                if group == Group::Subject(Subject::Others) {
                    sums.note_overflow(&lines, model);
                }
                *sums.groups.entry(group).or_default() += tally;
            }
        }
        self.rows += sums.groups.len();
    }

    /// The rows and their total. Keys that have had the same name share a row, so a key can be replaced.
    /// A row's name says so if some of its use may be under "all others".
    pub(super) fn into_rows<'a>(
        self,
        grants: impl Iterator<Item = &'a Grant>,
    ) -> (Vec<Row>, Figures) {
        let names = BTreeMap::from_iter(grants.map(|grant| {
            let subject = match grant.kind {
                Kind::JoinToken => Subject::Branch(grant.token_id()),
                _ => Subject::Key(grant.caller().into()),
            };
            (subject, &grant.name)
        }));
        let mut namesakes = BTreeMap::<_, Vec<_>>::new();
        names.iter().for_each(|(&subject, &name)| namesakes.entry(name).or_default().push(subject));
        let (mut rows, mut total) = (Vec::new(), Tally::default());
        for (period, mut sums) in self.periods {
            let mut named = BTreeMap::<_, Tally>::new();
            for (group, tally) in std::mem::take(&mut sums.groups) {
                let name = match &group {
                    Group::Subject(subject) => names.get(subject),
                    _ => None,
                };
                *named.entry(name.map_or(group, |&it| Group::Named(it.clone()))).or_default() +=
                    tally;
                total += tally;
            }
            rows.extend(named.into_iter().map(|(group, tally)| {
                let is_whole = match &group {
                    Group::Service => true,
                    Group::Subject(subject) => sums.is_whole(*subject),
                    Group::Named(name) => {
                        namesakes.get(name).into_iter().flatten().all(|&it| sums.is_whole(it))
                    }
                };
                let name = group.into_name().map(|it| if is_whole { it } else { it + AT_LEAST });
                Row { period: period.clone(), name, figures: tally.into() }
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
        || name.ends_with(AT_LEAST)
        || matches!(before_id, Some(UNKNOWN_KEY | UNKNOWN_TOKEN))
}

#[cfg(test)]
mod tests {
    use protocol::usage::{Day, SheetId};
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

    /// Bug 1551. Each key has a chat in two cells, and two come too late for a line in the second.
    #[test]
    fn a_row_has_all_its_keys_use_or_says_that_it_may_not() {
        let key = |name, secret| Grant::new(name, Kind::ApiKey, KeyLimits::default(), secret);
        let keys = [("early", "1"), ("late", "2"), ("late (at least)", "3"), ("replaced", "4")]
            .map(|(name, secret)| key(name, secret));
        let replacement = key("replaced", "5");
        let subject = |key: &Grant| Subject::Key(key.caller().into());
        let strangers = (0..Lines::MAX).map(|number| {
            subject(&Grant::new("", Kind::ApiKey, KeyLimits::default(), &format!("s{number}")))
        });
        let crowded = [&keys[0], &keys[2], &keys[3]].map(subject).into_iter().chain(strangers);
        let crowded = crowded.chain([&keys[1], &replacement].map(subject));
        let mut sums = Sums::new(Period::All, Some(Grouping::Key));
        for (ledger, subjects) in
            [(0, keys.each_ref().map(subject).into()), (1, Vec::from_iter(crowded))]
        {
            let lines =
                subjects.into_iter().map(|it| ("", it, Tally { chats: 1, ..Tally::default() }));
            sums.add(&Sheet::new(SheetId { day: Day(20_270_101), ledger }, 1, &lines.collect()));
        }
        let rows = sums.into_rows(keys.iter().chain([&replacement])).0.into_iter();
        let rows = rows.map(|row| format!("{}: {}", row.name.unwrap(), row.figures.chats));
        assert_eq!(
            Vec::from_iter(rows.filter(|row| !row.starts_with(UNKNOWN_KEY))),
            [
                "all others: 5",
                "early: 2",
                "late (at least): 1",
                "named \"late (at least)\": 2",
                "replaced (at least): 2",
            ]
        );
    }

    #[test]
    fn a_revoked_key_keeps_its_history_under_its_name() {
        let by = |grouping| rows(Period::All, Some(grouping));
        assert_eq!(by(Grouping::Key), ["all/all patrons: 3 0", "all/catalogue: 6 0"]);
        assert_eq!(by(Grouping::Branch), ["all/east: 0 15"]);
        assert_eq!(by(Grouping::Model), ["all/large: 6 15", "all/small: 3 0"]);
    }
}
