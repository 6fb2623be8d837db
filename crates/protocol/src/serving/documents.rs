//! What the library's [documents](crate::documents) add to a gateway's requests.

use bytes::Bytes;
use model::{Chat, PromptVersion, Role};

use super::{FromGateway, OpenStream};
use crate::documents::{Grounding, without_passage_tags};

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
