//! Pieces are encrypted wherever others could read them: in a shared folder, and between neighbours.
//!
//! A piece's key is derived from its digest, which is convergent encryption. So all terminals seal a piece alike,
//! no key has to be stored or agreed, and only someone whom an anchor has told the digest can open it.

use protocol::pieces::Digest;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

/// How much longer a piece is once it is sealed.
pub(super) const TAG_BYTES: usize = 16;

pub(super) fn seal(digest: Digest, mut piece: Vec<u8>) -> Vec<u8> {
    let (key, nonce) = key_of(digest);
    key.seal_in_place_append_tag(nonce, Aad::empty(), &mut piece).expect("a piece is short enough");
    piece
}

pub(super) fn open(digest: Digest, mut sealed: Vec<u8>) -> Option<Vec<u8>> {
    let (key, nonce) = key_of(digest);
    let length = key.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?.len();
    sealed.truncate(length);
    Some(sealed)
}

/// A key only ever seals one text, so the nonce can be fixed.
fn key_of(digest: Digest) -> (LessSafeKey, Nonce) {
    let key = blake3::derive_key("draftmesh sealed piece", &digest);
    let key = UnboundKey::new(&CHACHA20_POLY1305, &key).expect("it has the right length");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}
