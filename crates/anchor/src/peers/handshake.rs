//! A new peer's handshake: TLS, the WebSocket upgrade and `Hello`. It ends with the peer either
//! admitted or told why not.

use std::sync::Arc;

use futures::{SinkExt, StreamExt};
use link::Io;
use model::Fingerprint;
use protocol::drafting::{
    FromPeer, Hello, MAX_MESSAGE_BYTES, OLDEST_VERSION, Ready, Ticket, ToPeer, VERSION,
};
use secrets::{Grant, Kind};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_tungstenite::accept_hdr_async_with_config;
use tokio_tungstenite::tungstenite::handshake::server::Request;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Bytes, Message};

use super::download::Download;
use super::throttle::{Throttled, UnparsedBytes};
use super::{CloseReason, JoinRules, Socket, WRONG_TOKEN};

/// The size of a WebSocket's buffers. The library's default is 128 KiB, which would add up over
/// thousands of peers.
const BUFFER_BYTES: usize = 2 * 1024;
/// The most bytes that may wait to be written to a peer. It has room for the longest text that a
/// job can start with.
const MAX_UNSENT_BYTES: usize = 1024 * 1024;
const MAX_NAME_CHARACTERS: usize = 64;
/// The largest ticket that a peer may present. It is several times the size of a real one.
const MAX_TICKET_BYTES: usize = 512;

/// What a connection is for.
pub(super) enum Accepted {
    Peer(Admitted),
    /// It asks for the draft models, with this first message.
    Download(Download, Bytes),
}

pub(super) struct Admitted {
    pub(super) socket: Socket,
    pub(super) unparsed: UnparsedBytes,
    pub(super) name: String,
    pub(super) ticket: Option<Ticket>,
    pub(super) ready: Ready,
    pub(super) grant: Arc<Grant>,
    pub(super) slot: OwnedSemaphorePermit,
}

pub(super) async fn admit(
    io: Throttled<Box<dyn Io>>,
    rules: &JoinRules,
    slots: &Arc<Semaphore>,
) -> Result<Accepted, CloseReason> {
    let limits = WebSocketConfig::default()
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_write_buffer_size(MAX_UNSENT_BYTES)
        .max_frame_size(Some(MAX_MESSAGE_BYTES))
        .max_message_size(Some(MAX_MESSAGE_BYTES));
    let unparsed = io.unparsed.clone();
    let io = rules.tls.accept(io).await.map_err(tungstenite::Error::Io)?;
    let mut is_download = false;
    let read_path = |request: &Request, response| {
        is_download = request.uri().path() == protocol::download::PATH;
        Ok(response)
    };
    let mut socket = accept_hdr_async_with_config(io, read_path, Some(limits)).await?;
    let Message::Binary(first) = socket.next().await.ok_or(CloseReason::Closed)?? else {
        return Err(CloseReason::Malformed);
    };
    if is_download {
        return Ok(Accepted::Download(Download { socket, unparsed }, first));
    }
    let answer = match judge(&first, rules)? {
        Ok((Hello { name, ticket, ready, vocabulary, .. }, grant)) => {
            match find_slot(vocabulary, ticket.is_some(), rules, slots) {
                Ok(slot) => {
                    let admitted = Admitted { socket, unparsed, name, ticket, ready, grant, slot };
                    return Ok(Accepted::Peer(admitted));
                }
                Err(answer) => *answer,
            }
        }
        Err(refusal) => refusal,
    };
    refuse(&mut socket, &answer).await?;
    let is_referral = matches!(answer, ToPeer::Welcome { .. });
    Err(if is_referral { CloseReason::Referred } else { CloseReason::Refused })
}

/// Fails with the last message for a peer that cannot stay: the anchors that it should try, or a refusal.
fn find_slot(
    vocabulary: Fingerprint,
    was_sent: bool,
    rules: &JoinRules,
    slots: &Arc<Semaphore>,
) -> Result<OwnedSemaphorePermit, Box<ToPeer>> {
    let (slot, fits) = (slots.clone().try_acquire_owned(), vocabulary == rules.vocabulary);
    if !(was_sent && fits && slot.is_ok()) {
        let anchors = rules.other_cells.referral(vocabulary, rules.in_use(slots), slot.is_err());
        if !anchors.is_empty() {
            return Err(ToPeer::Welcome { anchors }.into());
        }
    }
    let reason = match (fits, slot) {
        (true, Ok(slot)) => return Ok(slot),
        (true, Err(_)) => format!("this anchor is full: it takes {} peers", rules.max_peers),
        (false, _) => format!(
            "the peer's vocabulary is not the anchor's, which is {:032x}; \
             check the anchors' --model, that their --draft-model is of its family, and that \
             both sides have the same --corpus",
            u128::from_be_bytes(rules.vocabulary.0)
        ),
    };
    // It may be this anchor that has the wrong model, so the peer should keep asking.
    Err(ToPeer::Refused { reason, lasting: false }.into())
}

pub(super) async fn refuse(socket: &mut Socket, refusal: &ToPeer) -> tungstenite::Result<()> {
    socket.feed(Message::binary(protocol::encode(refusal))).await?;
    socket.close(None).await
}

/// Checks a peer's first message. Returns its `Hello`, with the name made safe to display, and its
/// token's grant, or else the refusal to send.
fn judge(
    first: &[u8],
    rules: &JoinRules,
) -> Result<Result<(Hello, Arc<Grant>), ToPeer>, CloseReason> {
    // Decode only the tag and the version first. They are the only parts of a Hello that are sure
    // to be the same in every release.
    let Ok((0, version)) = protocol::decode::<(u32, u32)>(first) else {
        return Err(CloseReason::Malformed);
    };
    if !(OLDEST_VERSION..=VERSION).contains(&version) {
        let reason = format!(
            "this anchor speaks protocol version {VERSION} and the peer speaks {version}; \
             install the same release on both"
        );
        return Ok(Err(ToPeer::Refused { reason, lasting: true }));
    }
    // The oldest version's Hello ends before its last field.
    let missing =
        if version == OLDEST_VERSION { protocol::encode(&Ready::default()) } else { vec![] };
    let hello = match protocol::decode(&[first, &missing].concat()) {
        Ok(FromPeer::Hello(hello)) if hello.ready.is_valid() => hello,
        _ => return Err(CloseReason::Malformed),
    };
    let name = hello.name.chars().filter(|c| !c.is_control()).take(MAX_NAME_CHARACTERS).collect();
    let ticket = hello.ticket.filter(|ticket| ticket.body.len() <= MAX_TICKET_BYTES);
    Ok(match rules.keyring.find(Kind::JoinToken, &hello.join_token) {
        None => Err(ToPeer::Refused { reason: WRONG_TOKEN.into(), lasting: true }),
        Some(grant) => Ok((Hello { name, ticket, ..hello }, grant)),
    })
}
