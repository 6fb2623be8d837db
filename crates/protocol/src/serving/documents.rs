//! What the library's [documents](crate::documents) add to a gateway's requests.

use bytes::Bytes;
use model::{Chat, PromptVersion, Role};

use super::{FromGateway, OpenStream, Refusal, ToGateway};
use crate::documents::{Grounding, LINK_VERSION, without_passage_tags};
use crate::page::PageRefusal;

impl OpenStream {
    /// The chat as the model is to read it.
    pub fn grounded_chat(&self) -> Chat {
        let mut chat = self.chat.clone();
        if self.grounding.is_some() && chat.settings.prompt_version >= PromptVersion::V3 {
            for message in chat.messages.iter_mut().filter(|it| it.role != Role::System) {
                let calls =
                    message.tool_calls.iter_mut().flat_map(|it| [&mut it.name, &mut it.arguments]);
                let others = [&mut message.name, &mut message.reasoning].into_iter().flatten();
                for text in others.chain(calls).chain([&mut message.content]) {
                    *text = without_passage_tags(text);
                }
            }
        }
        if let Some((grounding, question)) = self.grounding.as_ref().zip(chat.messages.last_mut()) {
            question.content.insert_str(0, &grounding.preamble);
        }
        chat
    }

    /// The label that the ledger keeps with the stream.
    pub fn recorded_label(&self) -> &Bytes {
        self.grounding
            .as_ref()
            .filter(|_| self.label.is_empty())
            .map_or(&self.label, |it| &it.label)
    }
}

impl FromGateway {
    /// The answer to a request about documents or terms, if a link of this version cannot carry it.
    pub fn refusal_under(&self, link_version: u8) -> Option<ToGateway> {
        match *self {
            _ if link_version >= LINK_VERSION => None,
            Self::ChangePage { ref change, .. } if !change.page.has_additions() => None,
            Self::ChangeDocument { request_id, .. } | Self::ChangePage { request_id, .. } => {
                Some(ToGateway::PageChanged {
                    request_id,
                    outcome: Ok(Err(PageRefusal::NotUpgraded)),
                })
            }
            Self::ReadDocument { request_id, .. } => {
                Some(ToGateway::DocumentPart { request_id, outcome: Err(Refusal::Erased) })
            }
            _ => None,
        }
    }

    /// The grounding of a request that opens a stream.
    pub fn grounding_mut(&mut self) -> Option<&mut Option<Box<Grounding>>> {
        match self {
            Self::Open { opening, .. } | Self::OpenKeyed { opening, .. } => {
                Some(&mut opening.grounding)
            }
            _ => None,
        }
    }
}
