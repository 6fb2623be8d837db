//! Makes one row for each terminal out of what every ledger and every anchor has, and searches those rows.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use protocol::keys::{Grant, Grants};
use protocol::terminals::{
    self, Absence, ListRow, Presence, Retirement, TerminalId, host_name_in, max_names,
};
use protocol::{AnchorId, CellId, JoinTokenId};

use super::list::{Filter, List, State, Terminal};
use super::reasons::explain;
use crate::monitor::overview::printable;
use crate::monitor::samples::unix_seconds;
use crate::upstream::Unread;

/// Collects rows as they arrive, in any order.
#[derive(Default)]
pub(crate) struct Merger {
    news: BTreeMap<TerminalId, News>,
    /// The terminals that a ledger lists, or an anchor has heard from. An anchor that has just started may
    /// also await some that have been forgotten, since its copy of the list can be old.
    known: BTreeSet<TerminalId>,
    /// How many rows each cell's ledger has for each join token.
    saved_names: BTreeMap<JoinTokenId, BTreeMap<Option<CellId>, u32>>,
    /// The cells whose ledgers have been read. One that is leaving may have handed its rows over already.
    read_cells: Vec<CellId>,
    has_unread_ledger: bool,
    warnings: Vec<String>,
}

/// The latest that is known of one terminal.
struct News {
    row: ListRow,
    cell: Option<CellId>,
    /// `None` if it came from a ledger.
    anchor: Option<AnchorId>,
    /// The terminal's ids under earlier join tokens that had the same name.
    other_ids: Vec<TerminalId>,
    /// The other peers that have joined under its name. Their tokens are counted here.
    namesakes: Vec<Self>,
}

/// Every terminal of the service, each with what would take it off the ledgers' lists.
pub(crate) struct WholeList {
    rows: Vec<(Terminal, Vec<Retirement>)>,
    /// Has what does not depend on a filter.
    summary: List,
}

impl Merger {
    pub(crate) fn add(
        &mut self,
        cell: Option<CellId>,
        anchor: Option<AnchorId>,
        rows: Vec<ListRow>,
    ) {
        let now_ms = 1_000 * unix_seconds();
        for row in rows {
            if anchor.is_none() {
                *self.saved_names.entry(row.id.token).or_default().entry(cell).or_default() += 1;
            }
            let (id, news) =
                (row.id, News { row, cell, anchor, other_ids: Vec::new(), namesakes: Vec::new() });
            self.known.extend((!news.is_only_awaited()).then_some(id));
            news.merge_into(self.news.entry(id), now_ms);
        }
    }

    pub(crate) fn note_unread(&mut self, cell: Option<CellId>, unread: Unread) {
        let of_cell = cell.map(|cell| format!(" of {cell}")).unwrap_or_default();
        self.has_unread_ledger |= unread.ledger;
        if unread.ledger {
            let risk = "some terminals may be left out, or have been seen later and supplied more \
                        tokens than is shown";
            return self.warnings.push(format!("The ledger{of_cell} does not answer, so {risk}."));
        }
        self.read_cells.extend(cell);
        for anchor in unread.anchors {
            let risk = "any terminals that it still has are shown as missing";
            self.warnings.push(format!("No answer from {anchor}{of_cell}, so {risk}."));
        }
    }

    pub(crate) fn finish(mut self, grants: &Grants) -> WholeList {
        let grants = BTreeMap::from_iter(grants.iter().map(|grant| (grant.token_id(), grant)));
        self.warn_of_full_branches(&grants);
        self.news.retain(|id, _| self.known.contains(id));
        let names = BTreeMap::from_iter(grants.iter().map(|(id, it)| (id, printable(&it.name))));
        // A branch stays the same when its join token is replaced by one of the same name.
        let (mut by_branch, now_ms) = (BTreeMap::new(), 1_000 * unix_seconds());
        for (id, mut news) in self.news {
            news.row.terminal.inherited_tokens.retain(|cell, _| !self.read_cells.contains(cell));
            let branch = names.get(&id.token).map_or("(unknown)", String::as_str);
            news.merge_into(by_branch.entry((branch, id.name)), now_ms);
        }
        retire_former_names(&mut by_branch);
        let mut branches = Vec::from_iter(by_branch.keys().map(|&(branch, _)| branch));
        branches.dedup();
        let mut rows = Vec::from_iter(by_branch.into_iter().flat_map(|((branch, _), news)| {
            let is_revoked = grants.get(&news.row.id.token).is_some_and(|it| !it.is_in_force());
            news.into_rows(branch, is_revoked)
        }));
        rows.sort_by(|(one, _), (other, _)| sort_key(one).cmp(&sort_key(other)));
        self.warnings.sort();
        let summary = List {
            is_complete: !self.has_unread_ledger,
            warnings: self.warnings,
            branches: branches.into_iter().map(Into::into).collect(),
            ..List::default()
        };
        WholeList { rows, summary }
    }

    fn warn_of_full_branches(&mut self, grants: &BTreeMap<JoinTokenId, &Grant>) {
        for (token, by_cell) in &self.saved_names {
            let Some(grant) = grants.get(token).filter(|it| it.is_in_force()) else { continue };
            let (branch, limit) = (printable(&grant.name), max_names(grant.limits));
            if by_cell.values().any(|&names| names >= limit) {
                self.warnings.push(format!(
                    "The join token {branch} has been used with {limit} names, and no more are \
                     remembered. Forget its retired terminals, or revoke it if the names are not yours."
                ));
            }
        }
    }
}

/// A terminal of release 0.3 or earlier goes by its host name alone, and takes a new name when it is upgraded. Its
/// former row would be listed as missing, so that is added to the first row that has taken its place.
fn retire_former_names(rows: &mut BTreeMap<(&str, [u8; 8]), News>) {
    let renamings = rows.iter().filter_map(|(&key @ (branch, _), news)| {
        let former = TerminalId::new(news.row.id.token, host_name_in(&news.row.terminal.name)?);
        Some((key, (branch, former.name)))
    });
    for (key, former_key) in Vec::from_iter(renamings) {
        let is_retired = rows.get(&key).zip(rows.get(&former_key)).is_some_and(|(new, former)| {
            let terminals::Terminal { version, last_seen_ms, .. } = &former.row.terminal;
            ["protocol ", "0.2.", "0.3."].iter().any(|release| version.starts_with(release))
                && *last_seen_ms <= new.row.terminal.last_seen_ms
                && (former.row.presence == Presence::Gone || former.is_only_awaited())
        });
        if is_retired && let Some(former) = rows.remove(&former_key) {
            rows.entry(key).and_modify(|new| {
                // The two rows' inherited tokens are not copies of each other, so they add up.
                new.row.terminal.tokens += former.tokens_supplied();
                new.other_ids.extend(former.other_ids.into_iter().chain([former.row.id]));
            });
        }
    }
}

/// Puts `desk-9` before `desk-10`.
fn sort_key(Terminal { branch, name, .. }: &Terminal) -> (&str, &str, usize, &str) {
    let host = host_name_in(name).unwrap_or(name);
    (branch, host.trim_end_matches(|c: char| c.is_ascii_digit()), host.len(), name)
}

impl News {
    fn merge_into<Key: Ord>(mut self, entry: Entry<Key, Self>, now_ms: u64) {
        let kept = match entry {
            Entry::Vacant(entry) => {
                entry.insert(self);
                return;
            }
            Entry::Occupied(entry) => entry.into_mut(),
        };
        if self.outranks(kept, now_ms) {
            std::mem::swap(kept, &mut self);
        }
        kept.row.terminal = std::mem::take(&mut kept.row.terminal).following(&self.row.terminal);
        kept.other_ids.append(&mut self.other_ids);
        kept.other_ids.extend(Some(self.row.id).filter(|&id| id != kept.row.id));
        if let (Presence::Joined(peers, _), Presence::Joined(more, _)) =
            (&mut kept.row.presence, self.row.presence)
        {
            *peers += more;
            kept.namesakes.append(&mut self.namesakes);
            kept.namesakes.push(self);
        }
    }

    /// An open connection outranks any other news, whatever the anchors' clocks say. Of two peers with one
    /// name the less trusted comes first.
    fn outranks(&self, other: &Self, now_ms: u64) -> bool {
        let (own, others) = (&self.row.terminal, &other.row.terminal);
        match (self.row.presence, other.row.presence) {
            (Presence::Joined(_, own), Presence::Joined(_, others)) => own.status < others.status,
            (Presence::Joined(..), _) => true,
            (_, Presence::Joined(..)) => false,
            _ if own.last_seen_ms == others.last_seen_ms => self.knowledge() > other.knowledge(),
            _ => own.supersedes(others, now_ms),
        }
    }

    /// An anchor knows more than a ledger, and one that has heard from a terminal more than one that
    /// only awaits it.
    fn knowledge(&self) -> (bool, bool) {
        (self.anchor.is_some(), !self.is_only_awaited())
    }

    fn is_only_awaited(&self) -> bool {
        (self.row.presence, self.row.terminal.absence) == (Presence::Waiting, Absence::Unknown)
    }

    fn tokens_supplied(&self) -> u64 {
        self.row.terminal.tokens + self.row.terminal.inherited_tokens.values().sum::<u64>()
    }

    fn into_rows(mut self, branch: &str, is_revoked: bool) -> Vec<(Terminal, Vec<Retirement>)> {
        let namesakes = std::mem::take(&mut self.namesakes).into_iter().map(|namesake| {
            let (terminal, _) = namesake.into_row(branch, is_revoked);
            let reason =
                terminal.reason + " (its tokens are counted in the first row with its name)";
            (Terminal { reason, tokens_supplied: 0, ..terminal }, Vec::new())
        });
        std::iter::once(self.into_row(branch, is_revoked)).chain(namesakes).collect()
    }

    fn into_row(self, branch: &str, is_revoked: bool) -> (Terminal, Vec<Retirement>) {
        let (tokens_supplied, is_only_awaited) = (self.tokens_supplied(), self.is_only_awaited());
        let ListRow { id, terminal, presence } = self.row;
        let terminals::Terminal { name, version, drafter, last_seen_ms, absence, .. } = terminal;
        let (state, reason) = explain(presence, absence, is_revoked);
        let is_in_touch = state != State::Missing && !is_only_awaited;
        let terminal = Terminal {
            name: printable(&name),
            branch: branch.into(),
            state,
            reason,
            last_seen: last_seen_ms / 1_000,
            version: printable(&version),
            drafter: Some(printable(&drafter)).filter(|drafter| !drafter.is_empty()),
            tokens_supplied,
            cell: self.cell.filter(|_| is_in_touch),
            anchor: self.anchor.filter(|_| is_in_touch),
            measured: if let Presence::Joined(_, stats) = presence { Some(stats) } else { None },
        };
        let ids = self.other_ids.into_iter().chain([id]);
        (terminal, ids.map(|id| Retirement { id, last_seen_ms }).collect())
    }
}

impl WholeList {
    pub(crate) fn select(&self, filter: &Filter) -> List {
        let (mut list, part) =
            (self.summary.clone(), filter.name.as_deref().map(str::to_lowercase));
        for (terminal, _) in self.of_branch_and_time(filter) {
            if part.as_ref().is_some_and(|part| !terminal.name.to_lowercase().contains(part)) {
                continue;
            }
            *list.counts.entry(terminal.state).or_default() += 1;
            if filter.state.is_none_or(|state| state == terminal.state) {
                list.matching += 1;
                if filter.limit.is_none_or(|limit| list.matching <= limit) {
                    list.terminals.push(terminal.clone());
                }
            }
        }
        list
    }

    /// For each missing terminal that matches, what would forget it. `None` if the list is not complete.
    pub(crate) fn retirements(&self, filter: &Filter) -> Option<Vec<&[Retirement]>> {
        let retired = self.of_branch_and_time(filter).filter(|(terminal, _)| {
            terminal.state == State::Missing
                && filter.state.is_none_or(|state| state == State::Missing)
                && filter.name.as_ref().is_none_or(|name| *name == terminal.name)
        });
        self.summary.is_complete.then(|| retired.map(|(_, retirements)| &**retirements).collect())
    }

    fn of_branch_and_time<'a>(
        &'a self,
        filter: &Filter,
    ) -> impl Iterator<Item = &'a (Terminal, Vec<Retirement>)> {
        self.rows.iter().filter(|(Terminal { branch, state, last_seen, .. }, _)| {
            filter.branch.as_ref().is_none_or(|chosen| chosen == branch)
                && filter.unseen_since.is_none_or(|it| *state == State::Missing && *last_seen < it)
        })
    }
}
