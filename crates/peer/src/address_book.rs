//! Every address that a peer has heard of, on any of its connections.
//!
//! Joining, asking for models and checking in all add to one book and choose from it. So a terminal
//! follows the servers as they are replaced, whether it is joined, paused or being refused.

use std::fs;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use protocol::Address;

use crate::small_files;

/// The most addresses that are kept. It is room for a large cell, and some anchors of other cells.
const MAX_ADDRESSES: usize = 24;

#[derive(Default)]
pub(crate) struct AddressBook {
    /// The latest to be heard of come first.
    addresses: Mutex<Vec<Address>>,
    /// Where they outlive this process, if it can be written.
    file: Option<PathBuf>,
}

impl AddressBook {
    pub(crate) fn kept_in(file: PathBuf) -> Self {
        let text = fs::read_to_string(&file).unwrap_or_default();
        let addresses = text.split_whitespace().take(MAX_ADDRESSES).map(Into::into).collect();
        Self { addresses: Mutex::new(addresses), file: Some(file) }
    }

    pub(crate) fn all(&self) -> Vec<Address> {
        self.addresses().clone()
    }

    /// An anchor may name only some of the others, so earlier addresses are kept, after the new ones.
    pub(crate) fn learn<'a>(&self, heard: impl IntoIterator<Item = &'a str>) {
        let (mut earlier, mut all) = (self.addresses(), Vec::new());
        for address in heard.into_iter().map(Address::from).chain(earlier.clone()) {
            if all.len() < MAX_ADDRESSES && !all.contains(&address) {
                all.push(address);
            }
        }
        if let Some(file) = &self.file
            && all.iter().any(|address| !earlier.contains(address))
        {
            small_files::replace(file, &all.join("\n")).ok();
        }
        *earlier = all;
    }

    fn addresses(&self) -> MutexGuard<'_, Vec<Address>> {
        self.addresses.lock().expect("no holder panics")
    }
}
