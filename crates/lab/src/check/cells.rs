//! The rules about a service of several cells, and what the loss of a cell or of the directory excuses.

use protocol::Privacy;

use super::{Report, Rule};
use crate::history::{Attempt, Behaviour, Chat, Fault, Harm, History, Millis, Observation};

/// After a cell has been lost for this long, no gateway may send it a new request.
const NOTICING: Millis = 2_000;

impl History {
    /// Every number that the cluster of `cell` has had. The rules are about clusters, whatever their numbers.
    pub(super) fn numbers_of(&self, cell: u32) -> Vec<u32> {
        let renumbered = self.observations.iter().find_map(|it| match it {
            Observation::Renumbered { cells } if cells.contains(&cell) => Some(cells.clone()),
            _ => None,
        });
        renumbered.unwrap_or_else(|| vec![cell])
    }
}

pub(super) fn check(history: &History, chat: &Chat, report: &mut Report) {
    let Some(cell) = chat.cell() else { return };
    let due = chat.named_cell.unwrap_or(cell);
    let numbers = history.numbers_of(due);
    if let Some(other) = chat.accepted().find(|attempt| !numbers.contains(&attempt.cell())) {
        let seen =
            format!("chat {} is of cell {due}, and cell {} answered", chat.number, other.cell());
        report.broken(Rule::OneStream, other.sent, seen);
    }
    let level = chat.accepted().filter_map(|attempt| attempt.head?.privacy).min();
    if let Some((first, level)) = chat.private_in.zip(level) {
        report.count("private chats continued in another cell", (!numbers.contains(&first)).into());
        if level < Privacy::Private {
            let seen = format!("chat {} continues a private chat, and was {level}", chat.number);
            report.broken(Rule::StaysPrivate, chat.sent(), seen);
        }
    }
    let asked = chat.body["model"].as_str().filter(|&name| name != "default");
    if let Some((asked, got)) = asked.zip(chat.model()).filter(|(asked, got)| asked != got) {
        let seen = format!("chat {} asked for {asked}, and {got} answered", chat.number);
        report.broken(Rule::Exact, chat.sent(), seen);
    }
    for fault in &history.faults {
        let missing = match fault.harm {
            Harm::Directory => "the directory",
            Harm::Cell(lost) if !numbers.contains(&lost) => "another cell",
            _ => continue,
        };
        let is_during =
            |it: &&Attempt| fault.from + fault.onset < it.sent && it.ended < fault.until;
        for attempt in chat.accepted().filter(is_during) {
            let what = match (&chat.key, chat.named_cell) {
                _ if attempt.sent > chat.sent() => "resumes",
                (None, _) => "stock clients' requests",
                (_, Some(_)) => "keys that name a cell",
                _ => "other keys",
            };
            report.count(&format!("{what} served without {missing}"), 1);
        }
    }
}

/// The harms to cells and to the directory that may hold a chat up, from the moment `since` on.
///
/// A reply that has been accepted needs only its own cell. Until then a request needs the directory for a
/// claim, or to record that it is private. It also needs any cell that it can have been sent to.
pub(super) fn needs_of(history: &History, chat: &Chat, since: Millis) -> Vec<Harm> {
    if let Some(attempt) = chat.accepted().find(|it| it.head.is_some_and(|head| head.at <= since)) {
        return history.numbers_of(attempt.cell()).into_iter().map(Harm::Cell).collect();
    }
    let is_needed = |fault: &&Fault| match (fault.harm, chat.named_cell) {
        (Harm::Cell(cell), Some(named)) => history.numbers_of(named).contains(&cell),
        (Harm::Cell(_), None) => {
            !(fault.from + fault.onset + NOTICING..fault.until).contains(&chat.sent())
        }
        // Another gateway may be the first to claim the key.
        (Harm::CellLink, None) => matches!(chat.behaviour, Behaviour::Racing | Behaviour::Erasing),
        (Harm::Directory, named) => {
            chat.body["private"] == true || chat.key.is_some() && named.is_none()
        }
        _ => false,
    };
    history.faults.iter().filter(is_needed).map(|fault| fault.harm).collect()
}

/// Whether a new request named a cell that may be draining, and was told which cell to name instead.
pub(super) fn is_sent_elsewhere(history: &History, chat: &Chat, attempt: &Attempt) -> bool {
    chat.named_cell.is_some()
        && chat.accepted().all(|it| it.sent > attempt.sent)
        && attempt.head.is_some_and(|head| head.suggested_cell.is_some())
        && history.harmed(&[Harm::Layout], attempt.sent..=attempt.ended)
}
