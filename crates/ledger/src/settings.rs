//! How an anchor's ledger is set up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use model::{Fingerprint, RequestSettings, SettingValues};
use protocol::cells::Layout;
use protocol::cluster::MembershipId;
use protocol::export::{EmbeddingDigests, Export};
use protocol::usage::Today;
use protocol::{Address, AnchorId, ClusterId, PeerAccess, SavedAccess, Site};
use replication::OldFormats;

use crate::command::founding_command;
use crate::{Policy, TokenTable};

/// Erased text leaves the disks within this time, or within the retention if that is shorter.
const LONGEST_STAY_ON_DISK: Duration = Duration::from_secs(15 * 60);

/// What a node does beside keeping a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It has a model, and runs streams.
    Anchor,
    /// It votes beside anchors, but has no model, and neither runs nor places streams.
    Witness,
    /// It is a node of a directory, whose ledger has no anchors and no streams.
    Directory,
}

/// What an anchor's ledger is told when it starts.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This anchor.
    pub id: AnchorId,
    /// The site that it is on.
    pub site: Site,
    /// Every anchor of a new cluster, and where the others reach it. It must include this one.
    pub anchors: BTreeMap<AnchorId, Address>,
    /// Anchors of a running cluster. If there are any, this one joins them.
    pub join: Vec<Address>,
    /// The cluster that this anchor belongs to, if it has been told.
    pub cluster: Option<ClusterId>,
    /// See [`replication::Settings::last_membership`].
    pub last_membership: Option<MembershipId>,
    /// See [`replication::Settings::found`].
    pub found: bool,
    /// What the secrets folder held at the start. An anchor that founds a ledger by itself imports it.
    /// One whose ledger lacks some of it has an old copy of that ledger, and waits for a recovery.
    pub export: Export,
    /// Whether that export comes from a backup.
    pub is_restored: bool,
    /// The layout that the secrets folder held at the start. With one, the cluster never serves on its own.
    pub recorded_layout: Option<Layout>,
    /// The keys that an earlier release left in the secrets folder, which this anchor commits before it joins.
    pub old_keys: Option<Export>,
    /// See [`replication::Settings::old_formats`].
    pub old_formats: Option<Arc<dyn OldFormats>>,
    /// See [`replication::Settings::trust_disk`].
    pub trust_disk: bool,
    /// What this node does beside keeping the ledger.
    pub role: Role,
    /// The operator can change the model while the cluster runs. Replicas with different models
    /// must then share the ledger for a moment, so it is the ledger that says which may join.
    pub changeable_model: bool,
    /// The models whose files this anchor had when it started, and to which it could change.
    pub tried_models: Vec<Fingerprint>,
    /// This anchor has loaded the cluster's previous model again, since the new one would not start.
    pub gave_up_new_model: bool,
    /// The operator has said that this model is gone, so its unfinished streams need not be kept for it.
    pub cancel_replies_of: Option<Fingerprint>,
    /// The fingerprint of this anchor's model, and the settings with which it was loaded.
    pub model_record: Option<crate::ModelRecord>,
    /// The settings that this anchor prefers for new requests. It follows those that the cluster has agreed.
    pub preferred_settings: SettingValues,
    /// What clients call this anchor's model.
    pub model_name: String,
    /// The fingerprint of that model's vocabulary. An anchor takes it from its model.
    pub vocabulary: Fingerprint,
    /// The fingerprint by which peers know that vocabulary, if it may differ.
    pub drafters_vocabulary: Option<Fingerprint>,
    /// The bytes of that vocabulary's tokens. An anchor takes them from its model too.
    pub token_table: TokenTable,
    /// Where peers reach this anchor.
    pub peer_address: Address,
    /// The most that this anchor's settings let peers have, at any anchor of the service.
    pub peer_access: PeerAccess,
    /// What its secrets folder says was kept from them when it started.
    pub saved_access: SavedAccess,
    /// A backup's record of the embedding models, which outranks what any gateway has.
    pub restored_embedding_models: EmbeddingDigests,
    /// The most tokens that this anchor can cache.
    pub cache_tokens: u64,
    /// The size of its KV blocks. A stream reserves whole ones. An anchor takes it from its model.
    pub block_tokens: u64,
    /// Whether this anchor started with the copies of KV blocks that it had when it crashed.
    pub kept_copies: bool,
    /// How long a stream is kept after it ends. The leader's setting is the one that counts.
    pub retention: Duration,
    /// How long after a private chat's last turn the ledger still makes its further turns private.
    pub privacy_memory: Duration,
    /// The most memory that running and finished streams may take in each replica. Only the
    /// leader's setting counts.
    pub storage_bytes: u64,
    /// The room for tombstones, of which one key can fill half. It limits how many streams can be
    /// begun in the retention and half an hour.
    pub tombstone_bytes: u64,
    /// How streams are placed while this anchor leads.
    pub placement: Policy,
    /// Reads the machine's date, which may be corrected at any time. A simulation has none.
    pub clock: Option<fn() -> SystemTime>,
    /// With no `clock`, the date at start-up.
    pub started: SystemTime,
    /// Gives the local date, by which the daily totals are kept while this anchor leads.
    pub today: fn() -> Today,
    /// The source of all randomness. Outside a simulation it must differ at every start.
    pub seed: u64,
    /// The source of the keys that sign peers' tickets. Outside a simulation it must be random.
    /// The seed would not do, since peers are shown things that are made from it.
    pub secret: [u8; 32],
}

impl Settings {
    /// The default room for tombstones, in which one key can begin 145 streams a second.
    pub const TOMBSTONE_BYTES: u64 = 240 << 20;

    /// The date, once the anchor has run for `uptime`.
    pub(crate) fn date(&self, uptime: Duration) -> SystemTime {
        self.clock.map_or(self.started + uptime, |read| read())
    }

    /// The usual settings, with no address for peers, the date 1970 and a seed of zero.
    pub fn new(id: AnchorId, anchors: BTreeMap<AnchorId, Address>, cache_tokens: u64) -> Self {
        Self {
            id,
            site: Site::default(),
            anchors,
            join: Vec::new(),
            cluster: None,
            last_membership: None,
            found: false,
            export: Export::default(),
            is_restored: false,
            recorded_layout: None,
            old_keys: None,
            old_formats: None,
            trust_disk: false,
            role: Role::Anchor,
            changeable_model: false,
            tried_models: Vec::new(),
            gave_up_new_model: false,
            cancel_replies_of: None,
            model_record: None,
            preferred_settings: RequestSettings::default().values(),
            model_name: String::new(),
            vocabulary: Fingerprint([0; 16]),
            drafters_vocabulary: None,
            token_table: TokenTable::default(),
            peer_address: Address::new(),
            peer_access: PeerAccess::FULL,
            saved_access: SavedAccess::default(),
            restored_embedding_models: EmbeddingDigests::new(),
            cache_tokens,
            block_tokens: 0,
            kept_copies: false,
            retention: Duration::from_secs(15 * 60),
            privacy_memory: Duration::from_secs(24 * 60 * 60),
            storage_bytes: 256 << 20,
            tombstone_bytes: Self::TOMBSTONE_BYTES,
            placement: Policy::default(),
            clock: None,
            started: SystemTime::UNIX_EPOCH,
            today: Today::default,
            seed: 0,
            secret: [0; 32],
        }
    }

    pub(crate) fn replication(&self, model: Fingerprint) -> replication::Settings {
        let model = if self.changeable_model { Fingerprint([0; 16]) } else { model };
        replication::Settings {
            // Erased text is gone from the disk after two compactions at most. A third of the time
            // is left over for writing them.
            compact_every: self.retention.min(LONGEST_STAY_ON_DISK) / 3,
            site: self.site.clone(),
            join: self.join.clone(),
            cluster: self.cluster,
            last_membership: self.last_membership.clone(),
            is_in_service: self.recorded_layout.is_some(),
            found: self.found,
            founding_command: Some(founding_command(self.export.clone())),
            trust_disk: self.trust_disk,
            old_formats: self.old_formats.clone(),
            model: (self.role != Role::Witness).then_some(model),
            seed: self.seed,
            ..replication::Settings::new(self.id, self.anchors.clone(), model)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_date_follows_a_clock_that_was_corrected_after_the_start() {
        let corrected = || SystemTime::UNIX_EPOCH + Duration::from_secs(3 * 86_400);
        let settings =
            Settings { clock: Some(corrected), ..Settings::new(AnchorId(0), BTreeMap::new(), 1) };
        assert_eq!(settings.date(Duration::from_secs(5)), corrected());
    }
}
