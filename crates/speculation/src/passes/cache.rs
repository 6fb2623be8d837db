//! Room in the model's cache.

use model::Slot;

use crate::stream::Stream;

/// Hands out slots. A stream reserves all that it may need before it starts, so none is ever
/// thrown out half-way.
pub(crate) struct Cache {
    capacity: usize,
    reserved: usize,
    next_slot: u32,
    released: Vec<Slot>,
}

impl Cache {
    pub(crate) fn new(capacity: usize) -> Self {
        Self { capacity, reserved: 0, next_slot: 0, released: Vec::new() }
    }

    /// Gives the stream a slot, if there is room.
    pub(crate) fn admit(&mut self, stream: &mut Stream) -> bool {
        if self.reserved + stream.reservation() > self.capacity {
            return false;
        }
        self.reserved += stream.reservation();
        self.next_slot = self.next_slot.wrapping_add(1);
        stream.slot = Some(Slot(self.next_slot));
        true
    }

    /// Takes back a stream's room.
    pub(crate) fn vacate(&mut self, stream: &Stream) {
        if let Some(slot) = stream.slot {
            self.reserved -= stream.reservation();
            self.released.push(slot);
        }
    }

    /// The slots for the model to free before its next pass.
    pub(crate) fn take_released(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.released)
    }

    pub(crate) fn usage(&self) -> f64 {
        self.reserved as f64 / self.capacity as f64
    }
}
