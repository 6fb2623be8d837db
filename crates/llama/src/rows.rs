//! Which of llama.cpp's sequences holds which slot.
//!
//! Each sequence has a row of the cache to itself, which is what keeps its sums in one order. But
//! llama.cpp goes through all the weights once for every run of consecutive rows in a batch, so the
//! slots of a pass are first gathered into the lowest rows. That takes a copy when a stream ends, and
//! none while the same streams go on.

use std::collections::BTreeMap;

use llama_cpp_2::context::session::SeqState;
use model::Slot;

use crate::session::Session;

pub(crate) struct Rows {
    holders: Vec<Option<Slot>>,
    /// Caches that were moved out to make way.
    parked: BTreeMap<Slot, SeqState>,
}

impl Rows {
    pub(crate) fn new(count: usize) -> Self {
        Self { holders: vec![None; count], parked: BTreeMap::new() }
    }

    /// Brings `slots` into as many lowest rows, and says which each is in.
    pub(crate) fn gather(&mut self, slots: &[Slot], session: &mut Session) -> Vec<usize> {
        assert!(slots.len() <= self.holders.len(), "a pass has more streams than there are slots");
        for row in 0..self.holders.len() {
            let is_misplaced = |slot: &mut Slot| slots.contains(slot) != (row < slots.len());
            if let Some(slot) = self.holders[row].take_if(is_misplaced) {
                self.parked.insert(slot, session.take(row));
            }
        }
        slots
            .iter()
            .map(|&slot| self.row(slot).unwrap_or_else(|| self.place(slot, session)))
            .collect()
    }

    pub(crate) fn release(&mut self, slot: Slot, session: &mut Session) {
        self.parked.remove(&slot);
        if let Some(row) = self.row(slot) {
            self.holders[row] = None;
            session.truncate(row, 0);
        }
    }

    fn row(&self, slot: Slot) -> Option<usize> {
        self.holders.iter().position(|&holder| holder == Some(slot))
    }

    fn place(&mut self, slot: Slot, session: &mut Session) -> usize {
        let row = self.holders.iter().position(Option::is_none).expect("way was made");
        self.holders[row] = Some(slot);
        if let Some(state) = self.parked.remove(&slot) {
            session.put(row, &state);
        }
        row
    }
}
