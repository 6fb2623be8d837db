//! A new peer's handshake: TLS, the WebSocket upgrade and `Hello`. It ends with the peer either
//! admitted or told why not.

use std::sync::Arc;

use futures::{SinkExt, StreamExt};
use link::Io;
use protocol::download::Answer;
use protocol::drafting::{
    ADDRESSES_HEADER, FromPeer, Hello, MAX_MESSAGE_BYTES, OLDEST_VERSION, Ready, SESSION_HEADER,
    Session, ToPeer, VERSION,
};
use protocol::terminals::CHECK_IN_PATH;
use secrets::Grant;
use tokio_tungstenite::accept_hdr_async_with_config;
use tokio_tungstenite::tungstenite::handshake::server::Request;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, WebSocketConfig};
use tokio_tungstenite::tungstenite::{self, Bytes, Message};

use super::download::Download;
use super::introduction::{self, Release};
use super::throttle::{Throttled, UnparsedBytes};
use super::{CloseReason, JoinRules, Socket, TokenError};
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
    pub(super) hello: Box<Hello>,
    pub(super) session: Option<Session>,
    pub(super) grant: Arc<Grant>,
}

pub(super) async fn admit(
    io: Throttled<Box<dyn Io>>,
    rules: &JoinRules,
) -> Result<Accepted, CloseReason> {
    let limits = WebSocketConfig::default()
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_write_buffer_size(MAX_UNSENT_BYTES)
        .max_frame_size(Some(MAX_MESSAGE_BYTES))
        .max_message_size(Some(MAX_MESSAGE_BYTES));
    let unparsed = io.unparsed.clone();
    let io = rules.tls.accept(io).await.map_err(tungstenite::Error::Io)?;
    let (mut path, mut release, mut wants_addresses) = (String::new(), Release::default(), false);
    let mut session = None;
    let read_request = |request: &Request, response| {
        (path, release) = (request.uri().path().into(), Release::of(request));
        wants_addresses = request.headers().contains_key(ADDRESSES_HEADER);
        session = request.headers().get(SESSION_HEADER).map(|it| Session::of(it.as_bytes()));
        Ok(response)
    };
    let mut socket = accept_hdr_async_with_config(io, read_request, Some(limits)).await?;
    let Message::Binary(first) = socket.next().await.ok_or(CloseReason::Closed)?? else {
        return Err(CloseReason::Malformed);
    };
    let check_token = async |socket: &mut Socket, secret: &str| {
        let verdict = rules.check_token(secret).await;
        if wants_addresses && !matches!(verdict, Err(TokenError::Wrong | TokenError::CutOff)) {
            let addresses = [rules.ledger.addresses(), rules.other_cells.fallbacks()].concat();
            socket.feed(Message::text(addresses.join("\n"))).await?;
        }
        Ok::<_, tungstenite::Error>(verdict)
    };
    if path == protocol::download::PATH || path == CHECK_IN_PATH {
        let secret: String = protocol::decode(&first).or(Err(CloseReason::Malformed))?;
        let grant = match check_token(&mut socket, &secret).await? {
            Ok(grant) => grant,
            Err(error) => return Err(turn_away(&mut socket, &path, error).await?),
        };
        if path == protocol::download::PATH {
            return Ok(Accepted::Download(Download { socket, unparsed, grant }, first));
        }
        introduction::check_in(&first, release, &grant, rules)?;
        socket.close(None).await.ok();
        return Ok(Accepted::CheckIn);
    }

    // Decode only the tag and the version first. They are the only parts of a Hello that are sure
    // to be the same in every release.
    let Ok((0, version)) = protocol::decode::<(u32, u32)>(&first) else {
        return Err(CloseReason::Malformed);
    };
    let release = release.or_protocol(version);
    if !(OLDEST_VERSION..=VERSION).contains(&version) {
        introduction::note_wrong_version(&first, release, rules).await;
        let reason = format!(
            "this anchor speaks protocol version {VERSION} and the peer speaks {version}; \
             install the same release on both"
        );
        refuse(&mut socket, &ToPeer::Refused { reason, lasting: true }).await?;
        return Err(CloseReason::Refused);
    }
    let hello = Box::new(decode_hello(&first, version)?);
    match check_token(&mut socket, &hello.join_token).await? {
        Ok(grant) => {
            let terminal = release.introduce(&hello.name, &grant);
            Ok(Accepted::Peer(Admitted { socket, unparsed, terminal, hello, session, grant }))
        }
        Err(error) => Err(turn_away(&mut socket, &path, error).await?),
    }
}

/// Tells a peer that its join token is not accepted, in the form that the WebSocket's `path` calls for.
async fn turn_away(
    socket: &mut Socket,
    path: &str,
    error: TokenError,
) -> tungstenite::Result<CloseReason> {
    let (reason, lasting) = (error.to_string(), error == TokenError::Wrong);
    match path {
        protocol::download::PATH if lasting => {
            socket.send(Message::binary(protocol::encode(&Answer::Err(reason)))).await?;
        }
        // A peer takes any refusal in an `Answer` to be lasting, but asks elsewhere after a hang-up.
        protocol::download::PATH | CHECK_IN_PATH => {
            let code = if lasting { CloseCode::Policy } else { CloseCode::Again };
            socket.close(Some(CloseFrame { code, reason: reason.into() })).await?;
        }
        _ => refuse(socket, &ToPeer::Refused { reason, lasting }).await?,
    }
    Ok(if lasting { CloseReason::Refused } else { CloseReason::NoQuorum })
}

pub(super) async fn refuse(socket: &mut Socket, refusal: &ToPeer) -> tungstenite::Result<()> {
    socket.feed(Message::binary(protocol::encode(refusal))).await?;
    socket.close(None).await
}

fn decode_hello(first: &[u8], version: u32) -> Result<Hello, CloseReason> {
    // The oldest version's Hello ends before its last field.
    let missing =
        if version == OLDEST_VERSION { protocol::encode(&Ready::default()) } else { vec![] };
    let hello = match protocol::decode(&[first, &missing].concat()) {
        Ok(FromPeer::Hello(hello)) if hello.ready.is_valid() => hello,
        _ => return Err(CloseReason::Malformed),
    };
    let ticket = hello.ticket.filter(|ticket| ticket.body.len() <= MAX_TICKET_BYTES);
    Ok(Hello { ticket, ..hello })
}
