//! WebSocket frames made by hand, for peers that send what no library would.

/// The first byte of a frame that is a whole binary message.
pub(super) const BINARY: u8 = 0x82;
/// The first byte of a frame that begins a binary message and does not end it.
pub(super) const FIRST_FRAGMENT: u8 = 0x02;
/// The first byte of a frame that continues a message and does not end it.
pub(super) const FURTHER_FRAGMENT: u8 = 0x00;
pub(super) const PING: u8 = 0x89;
pub(super) const PONG: u8 = 0x8a;

const MASKED: u8 = 0x80;

pub(super) fn frame(kind: u8, payload: &[u8]) -> Vec<u8> {
    [&header(kind, payload.len() as u64), payload].concat()
}

/// The start of a frame that claims `length` bytes. Its mask is zero, so they follow as they are.
pub(super) fn header(kind: u8, length: u64) -> Vec<u8> {
    let digits = length.to_be_bytes();
    let (size, digits) = match length {
        ..126 => (digits[7], &[][..]),
        126..65_536 => (126, &digits[6..]),
        _ => (127, &digits[..]),
    };
    [&[kind, MASKED | size], digits, &[0; 4]].concat()
}
