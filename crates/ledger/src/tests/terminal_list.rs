//! The list of terminals. The anchor's tests cover what is written to it, and when.

use protocol::JoinTokenId;
use protocol::export::Export;
use protocol::keys::{Grant, KeyLimits, Kind};
use protocol::terminals::{ListChanges, Retirement, Sighting, Supply, Terminal, TerminalId};
use protocol::usage::BatchId;

use super::*;

fn id_of(name: &str) -> TerminalId {
    TerminalId::new(JoinTokenId(1), name)
}

impl Cluster {
    pub(super) fn list_some_terminals(&mut self) {
        self.sight(1, &["kept", "retired", "seen again", "one too many"], 10);
        self.sight(2, &["seen again"], 30);
        // A repeat, and then news that was held up.
        self.sight(2, &["seen again"], 30);
        self.sight(3, &["seen again"], 20);
        let key = |name| Grant::new(name, Kind::OperatorKey, KeyLimits::default(), name);
        let keys = vec![key("present"), key("former").revoked()].into();
        self.apply(Command::Import(Export { keys, ..Export::default() }));
        for (asker, name) in [("former", "kept"), ("present", "retired"), ("present", "seen again")]
        {
            let retirement = Retirement { id: id_of(name), last_seen_ms: 10 };
            self.apply(Command::ForgetTerminals(key(asker).caller(), vec![retirement]));
        }
    }

    fn sight(&mut self, number: u64, names: &[&str], last_seen_ms: u64) {
        let sighting = |&name: &&str| Sighting {
            id: id_of(name),
            max_names: 3,
            terminal: Terminal {
                name: name.into(),
                tokens: 1,
                last_seen_ms,
                ..Terminal::default()
            },
        };
        let terminals = ListChanges {
            sightings: names.iter().map(sighting).collect(),
            ..ListChanges::default()
        };
        let supply = Supply { terminals, ..Supply::default() };
        self.apply(Command::NoteSupply(BatchId { sender: 9, number }, supply));
    }
}

#[test]
fn a_repeated_or_late_command_neither_counts_twice_nor_undoes_later_news() {
    let mut cluster = Cluster::new();
    cluster.list_some_terminals();
    let rows = cluster.state.terminal_list().after(None);
    let mut rows = Vec::from_iter(rows.map(|(_, it, _)| (&*it.name, it.tokens, it.last_seen_ms)));
    rows.sort();
    assert_eq!(rows, [("kept", 1, 10), ("seen again", 3, 30)]);
}
