//! A new peer's handshake: TLS, the WebSocket upgrade and `Hello`. It ends with the peer either
//! admitted or told why not.

use std::sync::Arc;

use futures::{SinkExt, StreamExt};
use link::Io;
use model::Fingerprint;
use protocol::drafting::{
    FromPeer, Hello, MAX_MESSAGE_BYTES, OLDEST_VERSION, Ready, Ticket, ToPeer, VERSION,
};
use protocol::terminals::{Absence, CHECK_IN_PATH};
use secrets::{Grant, Kind};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_tungstenite::accept_hdr_async_with_config;
use tokio_tungstenite::tungstenite::handshake::server::Request;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Bytes, Message};

use super::download::Download;
use super::introduction::{self, Release};
use super::throttle::{Throttled, UnparsedBytes};
use super::{CloseReason, JoinRules, Socket, WRONG_TOKEN};
use crate::terminals::Introduction;

/// The size of a WebSocket's buffers. The library's default is 128 KiB, which would add up over
/// thousands of peers.
const BUFFER_BYTES: usize = 2 * 1024;
/// The most bytes that may wait to be written to a peer. It has room for the longest text that a
/// job can start with.
const MAX_UNSENT_BYTES: usize = 1024 * 1024;
/// The largest ticket that a peer may present. It is several times the size of a real one.
const MAX_TICKET_BYTES: usize = 512;

/// What a connection is for.
pub(super) enum Accepted {
    Peer(Admitted),
    /// It asks for the draft models, with this first message.
    Download(Download, Bytes),
    /// It has said why its peer is not joining, and is over.
    CheckIn,
}

pub(super) struct Admitted {
    pub(super) socket: Socket,
    pub(super) unparsed: UnparsedBytes,
    pub(super) terminal: Introduction,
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
    let (mut path, mut release) = (String::new(), Release::default());
    let read_request = |request: &Request, response| {
        (path, release) = (request.uri().path().into(), Release::of(request));
        Ok(response)
    };
    let mut socket = accept_hdr_async_with_config(io, read_request, Some(limits)).await?;
    let Message::Binary(first) = socket.next().await.ok_or(CloseReason::Closed)?? else {
        return Err(CloseReason::Malformed);
    };
    if path == protocol::download::PATH {
        return Ok(Accepted::Download(Download { socket, unparsed }, first));
    }
    if path == CHECK_IN_PATH {
        return introduction::check_in(&first, release, rules).map(|()| Accepted::CheckIn);
    }
    let answer = match judge(&first, release, rules)? {
        Ok((Hello { ticket, ready, vocabulary, .. }, terminal, grant)) => {
            match find_slot(&terminal, vocabulary, ticket.is_some(), rules, slots) {
                Ok(slot) => {
                    let admitted =
                        Admitted { socket, unparsed, terminal, ticket, ready, grant, slot };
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
    terminal: &Introduction,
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
    let absence = if fits { Absence::AnchorFull } else { Absence::WrongModel };
    rules.terminals.hear(terminal.clone(), absence);
    // It may be this anchor that has the wrong model, so the peer should keep asking.
    Err(ToPeer::Refused { reason, lasting: false }.into())
}

pub(super) async fn refuse(socket: &mut Socket, refusal: &ToPeer) -> tungstenite::Result<()> {
    socket.feed(Message::binary(protocol::encode(refusal))).await?;
    socket.close(None).await
}

/// A peer's `Hello`, who it says that it is, and its token's grant, or else the refusal to send.
type Judgement = Result<(Hello, Introduction, Arc<Grant>), ToPeer>;

/// Checks a peer's first message.
fn judge(first: &[u8], release: Release, rules: &JoinRules) -> Result<Judgement, CloseReason> {
    // Decode only the tag and the version first. They are the only parts of a Hello that are sure
    // to be the same in every release.
    let Ok((0, version)) = protocol::decode::<(u32, u32)>(first) else {
        return Err(CloseReason::Malformed);
    };
    let release = release.or_protocol(version);
    if !(OLDEST_VERSION..=VERSION).contains(&version) {
        introduction::note_wrong_version(first, release, rules);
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
    let ticket = hello.ticket.filter(|ticket| ticket.body.len() <= MAX_TICKET_BYTES);
    Ok(match rules.keyring.find(Kind::JoinToken, &hello.join_token) {
        None => Err(ToPeer::Refused { reason: WRONG_TOKEN.into(), lasting: true }),
        Some(grant) => {
            let terminal = release.introduce(&hello.name, &grant);
            Ok((Hello { ticket, ..hello }, terminal, grant))
        }
    })
}
