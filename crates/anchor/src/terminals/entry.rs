//! What an anchor knows of one terminal, and when that is worth a write to the ledger.

use protocol::report::PeerStats;
use protocol::terminals::{Absence, ListRow, Notice, Presence, Terminal, TerminalId};
use speculation::PeerId;

/// How often the ledger is told that a terminal is still there, and of its tokens.
pub(super) const REFRESH_MS: u64 = 600_000;
/// After this many writes of one row in quick succession, the next waits for [`REFRESH_MS`]. So a peer
/// that keeps coming and going, or changing its version, cannot fill the log.
pub(super) const MAX_PROMPT_WRITES: u8 = 6;
/// A peer gives notice on another connection, so that may come this long before or after it hangs up.
const NOTICE_MS: u64 = 2_000;

/// One open connection. Two at once show that two terminals have one name.
pub(super) struct Connection {
    pub(super) id: PeerId,
    pub(super) version: String,
    pub(super) drafter: String,
    /// Its figures, if it is in the pool.
    pub(super) stats: Option<PeerStats>,
}

pub(super) struct Entry {
    /// Its tokens are only those that the ledger has not been sent.
    pub(super) terminal: Terminal,
    pub(super) max_names: u32,
    pub(super) gives_notice: bool,
    /// The open connections that have its name.
    pub(super) connections: Vec<Connection>,
    /// When the ledger was last sent its row, or else when the entry was made.
    pub(super) written_ms: u64,
    prompt_writes: u8,
    /// Its tokens are to be written at once.
    pub(super) is_hastened: bool,
}

impl Entry {
    pub(super) fn new(terminal: Terminal, max_names: u32, now_ms: u64) -> Self {
        Self {
            terminal,
            max_names,
            gives_notice: false,
            connections: Vec::new(),
            written_ms: now_ms,
            prompt_writes: 0,
            is_hastened: false,
        }
    }

    pub(super) fn presence(&self, now_ms: u64) -> Presence {
        let in_pool = self.connections.iter().filter_map(|connection| connection.stats);
        let is_expected = self.silence_ms(now_ms) < patience_ms(self.terminal.absence);
        match in_pool.clone().min_by_key(|stats| stats.status) {
            Some(stats) => Presence::Joined(in_pool.count() as u32, stats),
            None if is_expected || !self.connections.is_empty() => Presence::Waiting,
            None => Presence::Gone,
        }
    }

    /// The rows for a gateway: one for each peer in the pool, and at least one. They have no tokens, since
    /// only a count that the ledger has can never be lost.
    pub(super) fn to_rows(&self, id: TerminalId, now_ms: u64) -> Vec<ListRow> {
        let presence = self.presence(now_ms);
        let mut terminal = Terminal { tokens: 0, ..self.terminal.clone() };
        if presence == Presence::Gone {
            terminal.absence = self.lasting_absence();
        }
        let Presence::Joined(2.., _) = presence else {
            return vec![ListRow { id, terminal, presence }];
        };
        let to_row = |Connection { version, drafter, stats, .. }: &Connection| {
            let presence = Presence::Joined(1, (*stats)?);
            let (version, drafter) = (version.clone(), drafter.clone());
            Some(ListRow {
                id,
                terminal: Terminal { version, drafter, ..terminal.clone() },
                presence,
            })
        };
        self.connections.iter().filter_map(to_row).collect()
    }

    pub(super) fn has_just_given_notice(&self, now_ms: u64) -> bool {
        use Notice::{CannotWatch, InUse, OutsideHours, PauseFile, Stopped};
        let Absence::Said(notice) = self.terminal.absence else { return false };
        matches!(notice, Stopped | InUse | PauseFile | OutsideHours | CannotWatch)
            && self.silence_ms(now_ms) < NOTICE_MS
    }

    /// If so, the time at which it hung up is not kept, and causes no write.
    pub(super) fn may_have_left_for_a_patron(&self) -> bool {
        !self.gives_notice && self.terminal.absence == Absence::HungUp
    }

    /// Whether the ledger, which has the row `saved`, should be sent this one.
    pub(super) fn is_due(&self, saved: Option<&Terminal>, is_stopping: bool, now_ms: u64) -> bool {
        if self.is_hastened {
            return true;
        }
        let (own, is_rested) = (&self.terminal, is_stopping || self.is_rested(now_ms));
        // The peer may be about to say that a patron has sat down, and that time must not be written.
        let awaits_notice = own.absence == Absence::HungUp && self.silence_ms(now_ms) < NOTICE_MS;
        if awaits_notice && !is_stopping || self.prompt_writes >= MAX_PROMPT_WRITES && !is_rested {
            return false;
        }
        let Some(saved) = saved else { return true };
        let has_changed = self.lasting_absence() != saved.absence
            || own.version != saved.version
            || saved.drafter.is_empty() && !own.drafter.is_empty();
        let lag_ms = own.last_seen_ms.abs_diff(saved.last_seen_ms);
        let is_stale = lag_ms >= REFRESH_MS || lag_ms > 0 && is_rested;
        let is_gone = self.presence(now_ms) == Presence::Gone && !self.may_have_left_for_a_patron();
        own.supersedes(saved, now_ms) && (has_changed || is_stale)
            || own.tokens > 0 && (is_rested || is_gone || saved.tokens == 0)
    }

    /// The row for the ledger, which takes over the count of tokens.
    pub(super) fn take_row(&mut self, now_ms: u64) -> Terminal {
        self.prompt_writes =
            if self.is_rested(now_ms) { 1 } else { self.prompt_writes.saturating_add(1) };
        (self.written_ms, self.is_hastened) = (now_ms, false);
        let tokens = std::mem::take(&mut self.terminal.tokens);
        Terminal { tokens, absence: self.lasting_absence(), ..self.terminal.clone() }
    }

    /// Whether the entry can go, if it is not due. It stays until then to limit the writes of its row.
    pub(super) fn is_finished(&self, now_ms: u64) -> bool {
        self.connections.is_empty()
            && self.silence_ms(now_ms) >= REFRESH_MS
            && self.is_rested(now_ms)
    }

    /// The reason that the ledger keeps. It leaves out those that soon pass, or that show a patron's use.
    fn lasting_absence(&self) -> Absence {
        use Notice::{Downloading, InUse, Loading, OutsideHours, PauseFile};
        match self.terminal.absence {
            _ if !self.connections.is_empty() || self.may_have_left_for_a_patron() => {
                Absence::Unknown
            }
            Absence::Said(InUse | PauseFile | OutsideHours | Downloading | Loading)
            | Absence::Connecting => Absence::Unknown,
            lasting => lasting,
        }
    }

    fn is_rested(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.written_ms) >= REFRESH_MS
    }

    fn silence_ms(&self, now_ms: u64) -> u64 {
        now_ms.abs_diff(self.terminal.last_seen_ms)
    }
}

/// How long a terminal may be silent before it counts as gone.
fn patience_ms(absence: Absence) -> u64 {
    use Absence::*;
    match absence {
        Unknown | Said(Notice::Stopped) | HungUp | LostConnection | Malformed => 0,
        Connecting => 10_000,
        // A peer that is refused for its version asks again after five minutes.
        WrongVersion => 360_000,
        // Any other is heard from at least once a minute.
        Said(_) | WrongModel | OverLimit | AnchorFull => 150_000,
    }
}
