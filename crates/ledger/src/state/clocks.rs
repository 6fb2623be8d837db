//! The ledger's two clocks. Only the leader's rounds move them, so both stop without a quorum.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const TENTH: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Clocks {
    /// The clock by which failures are detected. A slow round moves it only a little, so that slow
    /// commits make no anchor look dead.
    now: Duration,
    /// The clock by which records expire. It also counts the rest of each slow round, its *overrun*, so
    /// that text is erased on time.
    expiry: Duration,
    /// How many rounds have been applied.
    rounds: u64,
    /// Overruns, in tenths of a second, each with the expiry clock's reading after it. One is forgotten
    /// when a later one is as long.
    overruns: BTreeMap<u32, Duration>,
}

impl Clocks {
    pub(crate) fn now(&self) -> Duration {
        self.now
    }

    /// The time to put on a record that is written now.
    pub(crate) fn expiry(&self) -> Duration {
        self.expiry
    }

    pub(crate) fn rounds(&self) -> u64 {
        self.rounds
    }

    /// The time against which the age of a record is measured. A round is timed only by the next one, so
    /// a record's time can be up to two rounds too early. Allowing for that, for as long as such a record
    /// may be kept, keeps it from expiring before it is due.
    pub(crate) fn expiry_at_least(&self, retention: Duration) -> Duration {
        let overruns = self.overruns.iter().map(|(&tenths, &end)| (tenths * TENTH, end));
        let recent = overruns
            .filter(|&(overrun, end)| self.expiry <= retention.saturating_add(end + overrun));
        self.expiry.saturating_sub(2 * recent.map(|(overrun, _)| overrun).max().unwrap_or_default())
    }

    pub(crate) fn advance(&mut self, elapsed: Duration, overrun: Duration) {
        self.now += elapsed;
        self.expiry += elapsed + overrun;
        self.rounds += 1;
        if !overrun.is_zero() {
            let tenths = overrun.as_nanos().div_ceil(TENTH.as_nanos()) as u32;
            self.overruns.retain(|&earlier, _| earlier > tenths);
            self.overruns.insert(tenths, self.expiry);
        }
    }

    /// Lets a test change the two clocks, as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage(&mut self) -> (&mut Duration, &mut Duration) {
        (&mut self.now, &mut self.expiry)
    }
}
