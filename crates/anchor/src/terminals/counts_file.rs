//! The file in which terminals' counts of tokens outlive a crash, until the ledger has them.
//!
//! It holds the anchor's latest batch, and as the following batch all the tokens that have not been sent.
//! The next process sends both under their own ids. A ledger applies no batch unless its number is higher
//! than any that it has had from that sender, so even a very old file counts no token twice.
//!
//! The file has no times, and each version replaces the last. So it does not show when a terminal was in use.

use std::path::{Path, PathBuf};
use std::{fs, io};

use protocol::integrity::checksum;
use protocol::terminals::TokenBatch;

pub(super) struct CountsFile {
    path: PathBuf,
    /// What earlier processes left. Those batches stay in the file until the ledger has been offered them.
    pub(super) inherited: Vec<TokenBatch>,
    written: Vec<TokenBatch>,
    is_failing: bool,
}

impl CountsFile {
    pub(super) fn open(path: PathBuf) -> Self {
        let inherited = read(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                let path = path.display();
                tracing::warn!("cannot read {path}, so terminals' counts may be too low: {error}");
            }
            Vec::new()
        });
        Self { path, written: inherited.clone(), inherited, is_failing: false }
    }

    /// Replaces the batches of this process, and waits for the disk.
    pub(super) fn write(&mut self, own: Vec<TokenBatch>) {
        let batches = [self.inherited.clone(), own].concat();
        if batches == self.written {
            return;
        }
        let text =
            serde_json::to_string(&(checksum(&batches), &batches)).expect("it is plain data");
        match secrets::write_private(&self.path, &text) {
            Ok(()) => (self.written, self.is_failing) = (batches, false),
            Err(_) if self.is_failing => {}
            Err(error) => {
                self.is_failing = true;
                tracing::warn!("a crash would lose some of the terminals' counts: {error}");
            }
        }
    }
}

fn read(path: &Path) -> io::Result<Vec<TokenBatch>> {
    let (sum, batches): (u64, Vec<TokenBatch>) = serde_json::from_slice(&fs::read(path)?)?;
    (sum == checksum(&batches)).then_some(batches).ok_or_else(|| io::Error::other("it is damaged"))
}
