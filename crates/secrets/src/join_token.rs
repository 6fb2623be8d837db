//! A join token is a secret, a dot, and the certificate of the cluster's authority.
//!
//! With the whole certificate, rather than its fingerprint, any TLS library's ordinary checks tell
//! an anchor from an impostor, and they do so before the token is sent.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;

pub(crate) fn compose(secret: &str, authority: &[u8]) -> String {
    format!("{secret}.{}", BASE64_URL_SAFE_NO_PAD.encode(authority))
}

/// The certificate that a join token carries, in DER.
pub fn authority_in(join_token: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(join_token.split_once('.')?.1).ok()
}
