//! A response's id, and the stream that it stands for.

use std::fmt;

use protocol::{CallerId, CellId, StreamId};

use crate::routing::names::{Location, Spare, StreamName, response_number};
use crate::routing::second_attempts::{first_cell, first_number, second_number};
use crate::service::Service;
use crate::upstream::Reply;

/// An id has this many hexadecimal digits. If it names its cell, four more follow.
const DIGITS: usize = 32;

/// The id by which a caller knows a response. The stream's id is derived from this and the caller
/// together, so no gateway has to remember who owns a response: with any other API key, the id
/// leads to a stream that does not exist.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ResponseId {
    number: u128,
    location: Location,
    /// As in a [`StreamName`]. It is known only if the id was made from the idempotency key.
    twin: Option<StreamId>,
}

impl ResponseId {
    /// Makes a response's id. It is the same for every repeat of an idempotency key, and otherwise
    /// new.
    pub(super) fn new(service: &Service, caller: CallerId, idempotency_key: Option<&[u8]>) -> Self {
        let fresh = || Self {
            number: first_number(service.fresh_id().0),
            location: Location::Any,
            twin: None,
        };
        idempotency_key.map_or_else(fresh, |key| Self::keyed(caller, key))
    }

    pub(super) fn keyed(caller: CallerId, idempotency_key: &[u8]) -> Self {
        let StreamName { id, location, .. } = StreamName::keyed(caller, idempotency_key);
        Self { number: response_number(caller, idempotency_key), location, twin: Some(id) }
    }

    /// The id to give the caller. If nothing else will lead to the response's cell, the id names it.
    pub(super) fn started_as(self, reply: &Reply, caller: CallerId) -> Self {
        let (Location::Any, Some(cell)) = (self.location, reply.cell) else { return self };
        let seconds = (0..=u16::MAX).map(|lost| second_number(self.number, CellId(lost)));
        let mut attempts = std::iter::once(self.number).chain(seconds).map(|number| Self {
            number,
            location: Location::Cell(cell),
            twin: None,
        });
        attempts.find(|it| it.stream(caller).id == reply.stream).expect("one of them was started")
    }

    /// The stream that a lost cell may have begun, if the response was then started again in another.
    pub(super) fn first_attempt(self, caller: CallerId) -> Option<StreamName> {
        let location = Location::Cell(first_cell(self.number)?);
        Some(StreamName::of_response(caller, first_number(self.number), location))
    }

    pub(super) fn parse(id: &str) -> Option<Self> {
        Self::from_digits(id.strip_prefix("resp_")?)
    }

    pub(super) fn stream(self, caller: CallerId) -> StreamName {
        StreamName {
            twin: self.twin,
            spare: (self.location == Location::Any).then_some(Spare::Response(caller, self.number)),
            ..StreamName::of_response(caller, self.number, self.location)
        }
    }

    /// The id of one of the response's output items. It contains the response's id, so that a later
    /// request that refers to the item can find the response.
    pub(super) fn item_id(self, prefix: &str, index: usize) -> String {
        format!("{prefix}_{}_{index}", self.digits())
    }

    pub(super) fn of_item(id: &str) -> Option<Self> {
        Self::from_digits(id.split('_').nth(1)?)
    }

    fn digits(self) -> String {
        match self.location {
            Location::Cell(cell) => format!("{:0DIGITS$x}{:04x}", self.number, cell.0),
            Location::Any | Location::Claimed => format!("{:0DIGITS$x}", self.number),
        }
    }

    fn from_digits(digits: &str) -> Option<Self> {
        let (number, cell) = digits.split_at_checked(DIGITS).unwrap_or((digits, ""));
        let location = match cell.len() {
            0 => Location::Claimed,
            4 => Location::Cell(CellId(u16::from_str_radix(cell, 16).ok()?)),
            _ => return None,
        };
        Some(Self { number: u128::from_str_radix(number, 16).ok()?, location, twin: None })
    }
}

impl fmt::Display for ResponseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "resp_{}", self.digits())
    }
}
