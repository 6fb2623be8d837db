//! What operators and callers have chosen: the keys, the chat page, the private chats and the model.

mod changes;
mod private_chats;
mod recorded;
mod target;

use std::sync::Arc;

use protocol::cells::Routing;
use protocol::changes::{ChangeCount, ChangeId};
use protocol::documents::{Document, DocumentChange};
use protocol::export::{Export, ServerChange};
use protocol::holdings::LOST_CHATS;
use protocol::integrity::{Checked, checksum};
use protocol::keys::{Grants, KeyChange, KeyRefusal};
use protocol::page::{EraMark, Page, PageChange, PageRefusal, next_revision};
use protocol::serving::Refusal;
use protocol::{AccountId, ChatTurn, Privacy};
use serde::{Deserialize, Serialize};

use self::changes::ChangeHistory;
pub(crate) use self::private_chats::PrivateChats;
pub use self::recorded::ModelRecord;
pub(crate) use self::target::Target;
use super::checksums::Checksummed;
use crate::StreamRequest;
use crate::command::Outcome;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Settings {
    grants: Arc<Grants>,
    page: Arc<Checked<Page>>,
    changes: ChangeHistory,
    /// Chats that were never stricter than their key's own level are left out.
    private_chats: PrivateChats,
    target: Target,
}

impl Settings {
    pub(crate) fn grants(&self) -> &Arc<Grants> {
        &self.grants
    }

    pub(crate) fn page(&self) -> &Arc<Checked<Page>> {
        &self.page
    }

    pub(crate) fn change_count(&self) -> ChangeCount {
        self.changes.count()
    }

    pub(crate) fn private_chats(&self) -> &PrivateChats {
        &self.private_chats
    }

    pub(super) fn private_chats_mut(&mut self) -> &mut PrivateChats {
        &mut self.private_chats
    }

    pub(crate) fn target(&self) -> &Target {
        &self.target
    }

    pub(super) fn target_mut(&mut self) -> &mut Target {
        &mut self.target
    }

    /// Refuses an account whose key has been revoked. The gateway that accepted its request may not
    /// have heard of the revocation.
    pub(crate) fn check_key(&self, account: AccountId) -> Result<(), Refusal> {
        if self.grants.is_revoked(account) { Err(Refusal::Revoked) } else { Ok(()) }
    }

    /// A turn's privacy. A chat stays as private as it has ever been, since later turns repeat it.
    pub(crate) fn level_of(&self, turn: ChatTurn) -> Privacy {
        let ids = [turn.chat, turn.former_chat].into_iter().filter(|id| *id != LOST_CHATS);
        ids.filter_map(|id| self.private_chats.get(id)).fold(turn.privacy, Ord::max)
    }

    /// Gives a request the level that an earlier release recorded under a third id. No such record is written
    /// any more, so it can be looked up before the request is logged.
    pub(crate) fn allow_for_third_id(&self, request: &mut StreamRequest) {
        if let Some(former_chat) = request.third_chat.take() {
            request.privacy = self.level_of(ChatTurn { former_chat, ..request.turn() });
        }
    }

    /// Marks a request whose history is unknown, so that it runs as private and adds no record of a private chat.
    /// The mark takes the place of its chat's former id, whose level is therefore looked up now.
    pub(crate) fn allow_for_unknown_history(&self, request: &mut StreamRequest) {
        if !std::mem::take(&mut request.has_unknown_history) {
            return;
        }
        match &mut request.routing {
            // It is private already, and no later answer from the directory may open it.
            Some(routing) if routing.is_pending() => *routing = Routing::default(),
            Some(Routing { chat_privacy: None, .. }) => {}
            _ => {
                request.privacy = self.level_of(request.turn());
                request.former_chat = LOST_CHATS;
            }
        }
    }

    /// A request's privacy. If the directory could not be asked, the chat may have been private in another cell.
    pub(crate) fn privacy_of(&self, request: &StreamRequest) -> Privacy {
        let is_unknown = request.routing.is_some_and(|it| it.chat_privacy.is_none());
        match is_unknown || request.former_chat == LOST_CHATS {
            true => Privacy::Private,
            false => self.level_of(request.turn()),
        }
    }

    /// Whether a turn's privacy must be remembered for its chat's later turns. A key's own level
    /// need not be, since it never changes and the gateway applies it to every turn.
    pub(crate) fn is_stricter_than_its_key(&self, turn: ChatTurn, account: AccountId) -> bool {
        let of_key = self.grants.of(account).map(|key| key.limits.privacy);
        self.level_of(turn) > of_key.unwrap_or_default()
    }

    /// Whether admitting a turn would add a record of a private chat.
    pub(crate) fn begins_private_chat(&self, turn: ChatTurn, account: AccountId) -> bool {
        self.is_stricter_than_its_key(turn, account) && self.private_chats.get(turn.chat).is_none()
    }

    pub(super) fn import(&mut self, Export { keys, page, .. }: Export) {
        Arc::make_mut(&mut self.grants).absorb(&keys);
        if page.revision > self.page.verified().revision {
            self.page = Arc::new(Checked::new(page));
        }
    }

    pub(super) fn change_keys_as_server(&mut self, change: ServerChange) -> Outcome {
        let ServerChange { after, nonce, action } = change;
        let change = || Outcome::KeysChanged(Arc::make_mut(&mut self.grants).apply(&action));
        self.changes.apply_once(after, nonce, None, change)
    }

    pub(super) fn change_keys(&mut self, KeyChange { id, action }: KeyChange) -> Outcome {
        let refusal = Outcome::KeysChanged(Err(KeyRefusal::NotAnOperator));
        let refusal = (!self.grants.is_operator(id.operator)).then_some(refusal);
        self.changes.apply_once(id.after, id.nonce, refusal, || {
            let grants = Arc::make_mut(&mut self.grants);
            Outcome::KeysChanged(grants.apply_for(id.operator, &action))
        })
    }

    pub(super) fn change_page(
        &mut self,
        PageChange { id, replaces, page }: PageChange,
        mark: Option<EraMark>,
    ) -> Outcome {
        self.edit_page(id, |current| replace_page(current, replaces, page, mark))
    }

    pub(super) fn change_document(
        &mut self,
        change: DocumentChange,
        mark: Option<EraMark>,
    ) -> Outcome {
        self.edit_page(change.id, |current| {
            set_document(current, change.name, change.document, mark)
        })
    }

    fn edit_page(
        &mut self,
        id: ChangeId,
        edit: impl FnOnce(&mut Arc<Checked<Page>>) -> Result<(), PageRefusal>,
    ) -> Outcome {
        let refusal = Outcome::PageChanged(Err(PageRefusal::NotAnOperator));
        let refusal = (!self.grants.is_operator(id.operator)).then_some(refusal);
        let change = || Outcome::PageChanged(edit(&mut self.page));
        self.changes.apply_once(id.after, id.nonce, refusal, change)
    }

    /// Lets a test change the page, as faulty memory would.
    #[cfg(test)]
    pub(crate) fn damage_page(&mut self) -> &mut Page {
        Arc::make_mut(&mut self.page).damage()
    }

    #[cfg(test)]
    pub(crate) fn damage_privacy(&mut self, chat: protocol::ChatId) {
        self.private_chats.damage(chat);
    }
}

fn replace_page(
    current: &mut Arc<Checked<Page>>,
    replaces: Option<u64>,
    page: Page,
    mark: Option<EraMark>,
) -> Result<(), PageRefusal> {
    let revision = current.verified().revision;
    let replaces = replaces.unwrap_or(revision);
    let documents = current.documents.clone();
    let page = Page { revision: next_revision(replaces, mark), documents, ..page };
    // A client that heard no answer may send the latest change again, as a new request.
    if page != ***current {
        if replaces != revision {
            return Err(PageRefusal::Stale);
        }
        page.check().or(Err(PageRefusal::Invalid))?;
        *current = Arc::new(Checked::new(page));
    }
    Ok(())
}

fn set_document(
    current: &mut Arc<Checked<Page>>,
    name: String,
    document: Option<Document>,
    mark: Option<EraMark>,
) -> Result<(), PageRefusal> {
    let mut page = current.verified().clone();
    if page.documents.get(&name) != document.as_ref() {
        page.documents.set(name, document);
        if !page.documents.are_valid() {
            return Err(PageRefusal::Full);
        }
        *current =
            Arc::new(Checked::new(Page { revision: next_revision(page.revision, mark), ..page }));
    }
    Ok(())
}

impl Checksummed for Settings {
    fn checksum(&self) -> u64 {
        let Self { target, grants: _, page: _, changes: _, private_chats: _ } = self;
        checksum(target)
    }
}
