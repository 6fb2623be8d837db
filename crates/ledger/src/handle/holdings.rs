//! What gateways and operators ask of a ledger that may have lost something, or is about to be given up.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::future::try_join_all;
use protocol::cells::Routing;
use protocol::export::Export;
use protocol::history::History;
use protocol::holdings::{Fate, Holdings, LOST_CHATS, PrivateChats, Withdrawals, lost_chats};
use protocol::keys::{Grant, Grants};
use protocol::serving::{Refusal, StreamAction};
use protocol::{AccountId, StreamId};
use replication::Preview;
use tokio::task::spawn_blocking;

use super::Ledger;
use crate::command::{Command, Outcome};
use crate::local::Applier;
use crate::lost_chats::NOTE_IN_VERSION_20;
use crate::placement::Tombstones;
use crate::state::State;

/// The most replies in one message, which then takes about 6 MB.
const REPLIES_PER_MESSAGE: usize = 200_000;
/// The same for private chats. It is more than a ledger has room for by default.
const CHATS_PER_MESSAGE: usize = 300_000;

impl Ledger {
    /// The history, as far as this replica has applied it.
    pub fn history(&self) -> History {
        self.local.state().history().clone()
    }

    /// Records that an operator accepts this ledger as it is, so that gateways which have seen more serve from it.
    pub async fn accept_loss(&self) -> Result<(), Refusal> {
        let begin = Command::BeginTimeline { boot_id: self.boot_id(), accepts_loss: true };
        self.try_commit(begin).await.ok_or(Refusal::Unavailable)?;
        // This ends a pause, and the operator is about to be told that clients are served.
        self.replica.is_paused();
        Ok(())
    }

    /// Notes the revocations that a gateway knows of, until the caller drops them.
    pub fn note_revocations(&self, revoked: &Arc<Vec<Grant>>) {
        self.local.reported_revocations.send_modify(|all| {
            all.retain(|it| it.strong_count() > 0);
            all.push(Arc::downgrade(revoked));
        });
    }

    /// All that have been noted. A gateway faces the public, so only an operator may act on them.
    pub fn reported_revocations(&self) -> Grants {
        let all = self.local.reported_revocations.borrow();
        let reported = all.iter().filter_map(Weak::upgrade).flat_map(|it| Vec::clone(&it));
        Vec::from_iter(reported.map(|grant| grant.revoked())).into()
    }

    /// What this replica would hold if all its entries were committed, with the replies from `first` on.
    pub async fn holdings(&self, first: StreamId) -> Result<Holdings, Refusal> {
        let read = move |preview| holdings_of(preview, first);
        if let Some(holdings) = self.replica.preview(read).await {
            return holdings;
        }
        // The log is read first. A command that is applied twice does no harm, but none may be missed.
        let commands = self.replica.lookahead().read();
        let snapshot = self.local.state().clone();
        let reading = spawn_blocking(move || read(Preview { snapshot, commands }));
        reading.await.unwrap_or(Err(Refusal::Unavailable))
    }

    /// Returns once this ledger has committed what it lacked of `export`, which it does in parts.
    pub async fn import(&self, export: Export) -> Result<(), Refusal> {
        let own = self.export();
        if !own.covers(&export) {
            let lacking = || Export { keys: export.keys.not_in(&own.keys).into(), ..export };
            for part in link::without_stalling(true, || lacking().into_parts()) {
                self.try_commit(Command::Import(part)).await.ok_or(Refusal::Unavailable)?;
            }
            self.until_exported().await;
        }
        Ok(())
    }

    /// Returns once this ledger has committed those of `withdrawals` that it lacked.
    pub async fn repeat(
        &self,
        Withdrawals { revoked, erased, private_chats, declined, confirmed }: Withdrawals,
    ) -> Result<(), Refusal> {
        self.catch_up().await?;
        let revocations = Export::of(revoked.iter().map(Grant::revoked));
        let import = Export::combine([revocations, confirmed]);
        let commit = async |command| self.try_commit(command).await.ok_or(Refusal::Unavailable);
        self.import(import).await?;
        if !private_chats.is_empty() {
            commit(Command::KeepPrivate(private_chats)).await?;
        }
        if !declined.is_empty() {
            commit(Command::DeclineRevocations(self.history().new_declines(declined))).await?;
        }
        let erasures = erased.into_iter().map(|(id, account)| self.erase_again(id, account));
        try_join_all(erasures).await.map(drop)
    }

    /// A reply that this ledger never had gets a tombstone only where a client's own erasure would leave one.
    async fn erase_again(&self, stream: StreamId, account: AccountId) -> Result<(), Refusal> {
        // An operator's erasure is meant for this ledger, so in a cell it needs no claim.
        let routing = self.local.state().enrolment().map(|_| Routing::default());
        let asker = {
            let state = self.local.state();
            state.streams().check_whole()?;
            let has_room = Tombstones::of(&state, &self.settings).check_erasure(stream, account);
            match () {
                () if state.streams().tombstones().get(stream).is_some() => return Ok(()),
                // The owner's key may have been revoked since. The tombstone is still charged to it.
                () if state.streams().has_record_of(stream) => AccountId::default(),
                () if has_room.and(state.check_routing(routing)).is_ok() => account,
                () => return Ok(()),
            }
        };
        match self.try_commit(Command::Act(stream, StreamAction::Erase, asker, routing)).await {
            Some(Outcome::Answer(_)) => Ok(()),
            _ => Err(Refusal::Unavailable),
        }
    }
}

fn holdings_of(preview: Preview<Applier>, first: StreamId) -> Result<Holdings, Refusal> {
    let mut state = preview.snapshot.counted_in_blocks(1);
    state.streams().check_whole()?;
    preview.commands.into_iter().for_each(|command| _ = state.apply(command, &mut Vec::new()));
    let (streams, settings) = (state.streams(), state.settings());
    let fate = |(id, account)| {
        (id, streams.tombstones().get(id).map_or(Fate::Kept, |_| Fate::Erased(account)))
    };
    let mut replies =
        BTreeMap::from_iter(streams.completions().filter(|it| it.0 >= first).map(fate));
    replies.remove(&NOTE_IN_VERSION_20);
    let next = replies.keys().nth(REPLIES_PER_MESSAGE).copied();
    replies.retain(|id, _| next.is_none_or(|next| *id < next));
    let (keys, page) = (Grants::clone(settings.grants()), settings.page().verified().clone());
    let private_chats = if first.0 == 0 { private_chats(&state) } else { PrivateChats::new() };
    Ok(Holdings { export: Export { ledger: None, keys, page }, replies, next, private_chats })
}

/// That this ledger has lost records says nothing about another, so only the chats that it knows are listed.
fn private_chats(state: &State) -> PrivateChats {
    let known = state.settings().private_chats().iter().filter(|(chat, ..)| *chat != LOST_CHATS);
    let mut known = known.map(|(chat, privacy, account)| (chat, (privacy, account)));
    let mut listed = PrivateChats::from_iter(known.by_ref().take(CHATS_PER_MESSAGE));
    if known.next().is_some() {
        listed.extend(lost_chats());
    }
    listed
}
