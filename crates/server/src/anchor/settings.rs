//! Checks an anchor's flags, and turns them into its settings and those of its ledger.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anchor::{KvCacheSettings, ModelChanges, ModelFolder, ModelSettings, ModelThread, Settings};
use anyhow::{Context, Result, ensure};
use cli::models::Loaded;
use cli::shared_memory;
use cost::{Cost, Pacing, TransferCost};
use model::Model;
use protocol::{AccessChoice, AnchorId, PeerAccess};
use secrets::Role;

use super::flags::Flags;

/// The services must be stopped first, since a pilot that is restarted with no ledger and no file founds an empty ledger.
const CORRUPT_KEYS: &str = "keys.json in --secrets is corrupt, so this anchor cannot tell whether its \
    ledger is an old copy. First stop this server's services. If another anchor is serving, or if you \
    know that --data holds the latest ledger, delete keys.json and start them. If every ledger is lost, \
    move the data folder away, delete keys.json, and run `draftmesh restore`";

impl Flags {
    /// Loads the model, and checks every setting. A start and a model's trial both do this.
    pub(super) fn load(&self) -> Result<(Settings, Box<dyn Model>, Cost)> {
        let cost = self.cost()?;
        let loaded = self.choice.load(Some(self.cache))?;
        crate::models::check_room_for_chats(&*loaded.model)?;
        if let Some(warning) = self.choice.fallback_warning()? {
            tracing::warn!("{warning}");
        }
        Ok((self.settings(self.kv_cache(&loaded, &cost)?)?, loaded.model, cost))
    }

    fn settings(&self, kv_cache: KvCacheSettings) -> Result<Settings> {
        let policy = self.policy.as_deref().map(serde_json::from_str).transpose();
        let policy: speculation::Policy =
            policy.context("cannot use --policy")?.unwrap_or_default();
        ensure!(
            policy.prefill_tokens > 0 && policy.fairness >= 0.0 && policy.tolerance >= 0.0,
            "--policy: prefill_tokens must be above 0, and fairness and tolerance may not be negative"
        );
        let secrets = crate::secrets::keys::open(&self.secrets).context("cannot use --secrets")?;
        let trial =
            [std::env::current_exe()?.into()].into_iter().chain(std::env::args_os().skip(1));
        let trial = trial.chain(["--try-model".into()]).collect();
        let settings = ModelSettings {
            context_tokens: self.choice.context_tokens,
            chat_template: self.choice.template_text.clone(),
        };
        Ok(Settings {
            model_changes: (self.model_folder.clone()).map(|folder| ModelChanges {
                folder,
                trial,
                settings,
            }),
            ledger: self.ledger(&secrets, kv_cache.tokens as u64)?,
            listen: self.listen.to_string(),
            peer_listen: self.peer_listen.context("an anchor needs --peer-listen")?.to_string(),
            identity: secrets.followed_identity(Role::Anchor).context("cannot use --secrets")?,
            secrets: Some(secrets),
            max_peers: self.max_peers,
            draft_models: Some(self.offer.draft_models(self.choice.model.is_some())),
            model_name: self
                .model_name
                .clone()
                .unwrap_or(model::name(self.choice.model.as_deref())),
            instructions: self.choice.hardware().map(|it| it.instructions.name().into()),
            kv_cache,
            host_file: Some(
                shared_memory::host_file(&self.shared_memory, &self.data)
                    .context("cannot use --data")?,
            ),
            counts_file: Some(self.data.join(anchor::COUNTS_FILE)),
            model_thread: match self.pacing {
                Pacing::Sleep => ModelThread::Shared,
                _ => ModelThread::Dedicated,
            },
            policy: speculation::Policy { privacy: self.privacy.unwrap_or_default(), ..policy },
        })
    }

    fn kv_cache(&self, loaded: &Loaded, cost: &Cost) -> Result<KvCacheSettings> {
        let tokens = loaded.cache_tokens.unwrap_or(cost.cache_tokens);
        let context = loaded.model.context_tokens();
        ensure!(
            tokens >= context,
            "--cost: cache_tokens must be at least the model's context, {context}"
        );
        ensure!(
            self.link_gbit == 0.0 || (0.001..1e6).contains(&self.link_gbit),
            "--link-gbit must be 0, or from 0.001 up"
        );
        let rate =
            TransferCost::beside(cost).link_tokens_per_s(self.link_gbit, loaded.bytes_per_token);
        let usual = KvCacheSettings::new(tokens, rate);
        let host_tokens = self.host_cache_tokens.unwrap_or(usual.host_tokens);
        Ok(KvCacheSettings { host_tokens, ..usual })
    }

    pub(super) fn ledger(
        &self,
        secrets: &secrets::Folder,
        cache_tokens: u64,
    ) -> Result<ledger::Settings> {
        let id = AnchorId(self.id);
        let mut anchors: BTreeMap<_, _> = self.anchors.iter().cloned().collect();
        ensure!(anchors.len() == self.anchors.len(), "--anchors gives two anchors the same number");
        anchors.extend(self.address.clone().map(|address| (id, address)));
        let own =
            anchors.get(&id).with_context(|| format!("add {}=HOST:PORT to --anchors", id.0))?;
        ensure!(
            anchors.len() > 1 || self.no_standby || !self.join.is_empty(),
            "a lone anchor has no standby to record its tokens; list three in --anchors, \
             or pass --no-standby"
        );
        ensure!(anchors.len() == 1 || !self.no_standby, "--no-standby is only for a lone anchor");
        ensure!(self.retention >= Duration::from_secs(1), "--retention must be at least 1s");

        // Also use the anchors that the secrets folder lists. An anchor that began alone must not
        // serve alone, from an old or empty disk, once others have joined it. And one that joined
        // may outlive all those that --join names.
        let mut join = self.join.clone();
        let cluster = secrets.cluster().context("cannot use --secrets")?;
        let recorded = secrets.anchors();
        if anchors.len() == 1 && recorded.len() > 1 {
            join.extend(recorded.into_iter().filter(|address| address != own));
        }
        // A lone anchor may be about to found its ledger from the folder.
        let old_keys = crate::upgrade::old_keys(&self.secrets).context("cannot use --secrets")?;
        let may_found = self.no_standby && old_keys.is_none();
        let export = secrets.unless_corrupt(|it| if may_found { it.close() } else { it.export() });
        let host = own.rsplit_once(':').map_or(own.as_str(), |(host, _)| host);
        let usual_peer_address = self.peer_listen.map(|it| format!("{host}:{}", it.port()));
        let tried = self.model_folder.as_ref().map(ModelFolder::tried_models).transpose();
        let chosen = AccessChoice { privacy: self.privacy, weights: self.offer.chosen_weights() };
        Ok(ledger::Settings {
            site: self.site.clone().unwrap_or_default(),
            join,
            cluster,
            export: export.context("cannot use --secrets")?.context(CORRUPT_KEYS)?,
            is_restored: secrets.is_restored().context("cannot use --secrets")?,
            recorded_layout: secrets.service(),
            old_keys,
            last_membership: secrets.membership(),
            changeable_model: self.model_folder.is_some(),
            tried_models: tried.context("cannot use --model")?.unwrap_or_default(),
            gave_up_new_model: self.gave_up_new_model,
            cancel_replies_of: self.cancel_replies_of,
            trust_disk: self.trust_disk,
            peer_address: self.peer_address.clone().or(usual_peer_address).unwrap_or_default(),
            peer_access: PeerAccess { weights: self.offer.shared_weights(), ..chosen.into() },
            restored_embedding_models: secrets
                .restored_embedding_models()
                .context("cannot use --secrets")?,
            saved_access: secrets.saved_access().context("cannot use --secrets")?,
            retention: self.retention,
            storage_bytes: u64::from(self.storage_mib) << 20,
            tombstone_bytes: (15 * (u64::from(self.storage_mib) << 16))
                .max(ledger::Settings::TOMBSTONE_BYTES),
            clock: Some(SystemTime::now),
            today: || protocol::usage::Today::at(&jiff::ZonedDateTime::now()),
            seed: rand::random(),
            secret: rand::random(),
            ..ledger::Settings::new(id, anchors, cache_tokens)
        })
    }
}
