use super::*;
use crate::upstream::fixtures::{stops, transcript};

#[test]
fn a_piece_that_has_gone_bad_is_never_unpacked() {
    let sound = transcript(&["Hello"]).pieces.remove(0);
    for bit in 0..8 * sound.0.len() {
        let mut bytes = sound.0.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(stops(|| PackedPiece(bytes.into()).unpack()), "{bit}");
    }
}

#[test]
fn an_end_that_has_gone_bad_is_never_told() {
    let mut transcript = transcript(&["Hello"]);
    *transcript.end.damage() = Some(Err(StreamError::Cancelled));
    assert!(stops(|| transcript.end()));
}
