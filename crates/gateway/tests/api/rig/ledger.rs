//! Anchors that keep streams as a ledger would, for tests that take many requests and gateways.

use std::collections::BTreeMap;
use std::pin::pin;

use bytes::Bytes;
use model::ReplyFormat;
use protocol::serving::{
    End, FromGateway, OpenStream, Opened, PieceLogprobs, Refusal, SealKey, StreamAction, ToGateway,
    Traces,
};
use protocol::{Position, Privacy, StreamId};
use serde_json::Value;

use super::client::Response;
use super::scripted::{Rig, delivery, opened};

/// The streams of all scripted anchors. It outlives any one gateway.
pub(crate) struct Ledger {
    /// The tokens that every stream commits as soon as it opens.
    pub(crate) texts: Vec<Vec<u8>>,
    /// How every stream then ends. If `None`, it keeps running.
    pub(crate) end: Option<End>,
    /// How many tokens go in one delivery.
    pub(crate) batch: usize,
    /// If set, the answer to everything.
    pub(crate) refusal: Option<Refusal>,
    /// Each stream's label and end.
    pub(crate) streams: BTreeMap<StreamId, (Bytes, Option<End>)>,
    pub(crate) format: ReplyFormat,
    /// The latest request that started a stream.
    pub(crate) latest: Option<OpenStream>,
    /// The privacy level that was applied to each stream. It outlasts an erasure, as a tombstone does.
    pub(crate) applied: BTreeMap<StreamId, Privacy>,
    /// The key of each stream that is not stored.
    pub(crate) seals: BTreeMap<StreamId, SealKey>,
    followers: BTreeMap<StreamId, usize>,
}

impl Ledger {
    pub(crate) fn new(texts: &[impl AsRef<[u8]>], end: Option<End>) -> Self {
        let texts = texts.iter().map(|text| text.as_ref().to_vec()).collect();
        let (streams, format, latest, applied, seals, followers) = Default::default();
        Self {
            texts,
            end,
            batch: 2,
            refusal: None,
            streams,
            format,
            latest,
            applied,
            seals,
            followers,
        }
    }

    /// Sends a request, and plays the anchors until the gateway has nothing more to do.
    pub(crate) async fn call(
        &mut self,
        rig: &mut Rig,
        method_and_path: &str,
        headers: &[(&'static str, &str)],
        body: &Value,
    ) -> Response {
        let body = if body.is_null() { Vec::new() } else { body.to_string().into_bytes() };
        let mut response = pin!(rig.send(method_and_path, headers, body));
        let response = loop {
            tokio::select! {
                response = &mut response => break response.unwrap(),
                (anchor, message) = rig.hear() => self.handle(rig, anchor, message),
            }
        };
        self.settle(rig).await;
        response
    }

    /// Takes the digest of the rest of the request, and its mark, off each label.
    pub(crate) fn store_responses_as_release_0_4(&mut self) {
        self.streams.values_mut().for_each(|(label, _)| label.truncate(label.len() - 9));
    }

    pub(crate) async fn settle(&mut self, rig: &mut Rig) {
        while let heard = rig.all_heard().await
            && !heard.is_empty()
        {
            heard.into_iter().for_each(|(anchor, message)| self.handle(rig, anchor, message));
        }
    }

    pub(crate) fn handle(&mut self, rig: &Rig, anchor: usize, message: FromGateway) {
        match message {
            FromGateway::RecordEmbeddingModel { .. } => panic!("no embedding model is here"),
            FromGateway::Grounding(_) => {}
            FromGateway::ChangeDocument { .. } | FromGateway::ReadDocument { .. } => {
                panic!("there are no documents")
            }
            FromGateway::Terminals { .. } => panic!("there are no terminals"),
            FromGateway::OpenKeyed { .. } => panic!("the rig hears it as an `Open`"),
            FromGateway::Route { .. } => panic!("there are no cells"),
            FromGateway::Search { request_id, stream, .. } => {
                let has_stream = stream.is_some_and(|it| self.applied.contains_key(&it));
                let outcome = Ok(Traces { has_stream, has_privacy: false });
                rig.say(anchor, ToGateway::Searched { request_id, outcome });
            }
            FromGateway::SearchStored { request_id, stream } => {
                let stream = Some(stream).filter(|it| !self.seals.contains_key(it));
                let search = FromGateway::Search { request_id, stream, turn: None, is_exact: true };
                self.handle(rig, anchor, search);
            }
            FromGateway::CatchUp { .. } => {}
            FromGateway::Backup { .. } | FromGateway::EndBackup(_) => {}
            FromGateway::Acknowledge { .. } | FromGateway::Revocations(_) => {}
            FromGateway::Open { request_id, opening } => {
                let streams = opening.stream.choices().take(opening.choices.into());
                let outcome = streams.map(|stream| self.open(stream, &opening)).collect();
                rig.say(anchor, ToGateway::Opened { request_id, outcome });
            }
            FromGateway::Act { request_id, stream, action, seal, .. } => {
                self.run(rig, stream, action);
                let outcome = self.describe(stream, seal);
                rig.say(anchor, ToGateway::Answer { request_id, outcome });
            }
            FromGateway::Cancel(stream) => self.run(rig, stream, StreamAction::Cancel),
            FromGateway::Follow { stream, key, .. } if key.as_ref() != self.seals.get(&stream) => {
                rig.say(anchor, ToGateway::Gone(stream));
            }
            FromGateway::Follow { stream, .. } => {
                self.followers.insert(stream, anchor);
                self.deliver(rig, stream);
            }
            FromGateway::Unfollow(stream) => _ = self.followers.remove(&stream),
            FromGateway::Tokenize { request_id, .. } => {
                rig.say(
                    anchor,
                    ToGateway::Tokenized { request_id, outcome: Ok(Default::default()) },
                );
            }
            FromGateway::Details(_) | FromGateway::RestDigest(_) | FromGateway::Level { .. } => {}
            FromGateway::HistoryPrivacy(_) | FromGateway::HistoryNews(_) => {
                panic!("the rig does not pass these on")
            }
            FromGateway::ChangeKeys { .. }
            | FromGateway::ChangePage { .. }
            | FromGateway::GetReport { .. }
            | FromGateway::Usage { .. }
            | FromGateway::Process(_)
            | FromGateway::Publish(_) => {
                panic!("no operator is here")
            }
        }
    }

    fn open(&mut self, stream: StreamId, opening: &OpenStream) -> Result<Opened, Refusal> {
        let starts = !opening.resuming && !self.streams.contains_key(&stream);
        if starts {
            self.latest = Some(opening.clone());
            self.applied.insert(stream, opening.privacy.max(opening.history_privacy));
            self.seals.extend(opening.seal.map(|seal| (stream, seal)));
            self.streams.insert(stream, (opening.label.clone(), self.end));
        }
        if self.refusal.is_none() && !self.streams.contains_key(&stream) {
            return Err(Refusal::Unknown);
        }
        match self.describe(stream, opening.seal)? {
            opened if opened.label != opening.label => Err(Refusal::Conflict),
            opened if starts => Ok(Opened { committed: Position(0), ..opened }),
            opened => Ok(opened),
        }
    }

    fn run(&mut self, rig: &Rig, stream: StreamId, action: StreamAction) {
        match (action, self.streams.get_mut(&stream)) {
            (StreamAction::Cancel, Some((_, end @ None))) => *end = Some(End::Cancelled),
            (StreamAction::Erase, _) => {
                self.streams.retain(|id, _| id.completion() != stream.completion())
            }
            _ => return,
        }
        self.deliver(rig, stream);
    }

    fn describe(&self, stream: StreamId, seal: Option<SealKey>) -> Result<Opened, Refusal> {
        let committed = Position::after(&self.texts);
        let sealed = self.seals.contains_key(&stream);
        let key = seal.filter(|seal| self.seals.get(&stream) == Some(seal));
        match (&self.refusal, self.streams.get(&stream)) {
            (Some(refusal), _) => Err(refusal.clone()),
            (None, None) => Err(Refusal::Erased),
            (None, Some((label, end))) => Ok(Opened {
                committed,
                ended: end.is_some(),
                label: if sealed && key.is_none() { Bytes::new() } else { label.clone() },
                sealed,
                key,
                privacy: self.applied.get(&stream).copied().unwrap_or_default().into(),
                format: self.format.clone(),
                ..opened()
            }),
        }
    }

    fn deliver(&self, rig: &Rig, stream: StreamId) {
        let Some(&anchor) = self.followers.get(&stream) else { return };
        let Some(&(_, end)) = self.streams.get(&stream) else {
            return rig.say(anchor, ToGateway::Gone(stream));
        };
        let mut from = 0;
        for texts in self.texts.chunks(self.batch) {
            let end = end.filter(|_| from + texts.len() == self.texts.len());
            let mut delivery = delivery(stream, from as u32, texts, end);
            if self.latest.as_ref().is_some_and(|it| it.chat.logprobs.is_some()) {
                let logprobs = Box::new(PieceLogprobs { logprob: -1.0, top: Vec::new() });
                delivery.pieces.iter_mut().for_each(|it| it.logprobs = Some(logprobs.clone()));
            }
            rig.say(anchor, ToGateway::Deliveries(vec![delivery]));
            from += texts.len();
        }
    }
}
