//! The file that `draftmesh backup` writes and `draftmesh restore` reads.
//!
//! ```text
//! draftmesh backup 1 9f2c...      the version, and the BLAKE3 digest of the rest
//! {"made_at_s": ...}              a `Backup`, as JSON
//! ```
//!
//! A reader ignores the fields that it does not know, so a later release can add some and keep the
//! version. It raises the version only if an earlier reader would restore something wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use link::{Generation, Identity};
use model::SettingValues;
use protocol::export::EmbeddingDigests;
use protocol::{AccessChoice, Address};
use secrets::{Export, SavedUsage};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::histories::Histories;
use super::named_files::SavedFile;
use super::saved_terminals::SavedTerminals;

const MAGIC: &str = "draftmesh backup ";
/// A backup that has neither documents nor terms of use is still of version 1.
const VERSION: u32 = 2;
/// Room for over a hundred thousand keys. It keeps a model's file from being read into memory by mistake.
const MAX_BYTES: u64 = 256 << 20;

/// All that a new cluster needs to take the place of a lost one, apart from the models.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Backup {
    /// Seconds since 1970. It is only shown to the operator, and decides nothing.
    pub made_at_s: i64,
    /// Whether `export` came from the ledger, and not from a secrets folder during an outage.
    pub is_current: bool,
    pub export: Export,
    /// What the service kept from peers, whichever server's settings said so.
    #[serde(default)]
    pub peer_access: AccessChoice,
    #[serde(default)]
    pub daily_totals: SavedUsage,
    #[serde(default)]
    pub terminals: SavedTerminals,
    #[serde(default)]
    pub embedding_models: EmbeddingDigests,
    /// The settings with which the model was loaded, if any anchor could say.
    #[serde(default)]
    pub model_settings: Option<SettingValues>,
    /// Whether those come from an earlier backup, so that a change of model may have replaced them.
    #[serde(default)]
    pub has_old_model_settings: bool,
    #[serde(default)]
    pub histories: Histories,
    /// The fingerprint of the server that made it, which a replacement under the same name does not have.
    #[serde(default)]
    pub server: Option<String>,
    /// Where the anchors were.
    pub anchors: Vec<Address>,
    /// Where the members of any other cells and of the directory were.
    #[serde(default)]
    pub rest_of_service: Vec<Address>,
    /// Where members were according to the backups that this one has replaced, and not according to itself.
    #[serde(default)]
    pub former_members: BTreeSet<Address>,
    pub certificates: Certificates,
    /// The key that signs certificates, if it had not been moved off the server.
    pub authority_key: Option<String>,
    /// The files that were beside the secrets folder, by name.
    pub files: BTreeMap<String, SavedFile>,
}

/// The cluster's certificates and their keys, in PEM. Join tokens and clients trust only that authority.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Certificates {
    pub authority: String,
    pub anchor: String,
    pub gateway: String,
}

impl Backup {
    pub(super) fn encode(&self) -> String {
        let body = serde_json::to_string(self).expect("it is plain data") + "\n";
        let version = if self.export.page.has_additions() { VERSION } else { 1 };
        format!("{MAGIC}{version} {}\n{body}", blake3::hash(body.as_bytes()))
    }

    /// Replaces `path` in one step, with a file that only its owner can read.
    pub(super) fn save(&self, path: &Path) -> Result<()> {
        // If the name is a symbolic link, it is the file behind it that the operator keeps safe.
        let path = path.canonicalize().unwrap_or(path.into());
        let folder = path.with_file_name(".");
        let mut file = NamedTempFile::with_prefix_in(".backup-", &folder)?;
        file.write_all(self.encode().as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(File::open(folder)?.sync_all()?)
    }

    pub(super) fn load(path: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        let mut file = text_file::decode(File::open(path)?)?.take(MAGIC.len() as u64);
        file.read_to_end(&mut bytes)?;
        if bytes == MAGIC.as_bytes() {
            file.set_limit(MAX_BYTES);
            file.read_to_end(&mut bytes)?;
        }
        Self::decode(&bytes)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let damaged = "it has been cut short, edited or damaged; use another copy";
        let Some(rest) = bytes.strip_prefix(MAGIC.as_bytes()) else {
            bail!("it is not a file that `draftmesh backup` made");
        };
        // A copy by way of Windows may have other line ends. JSON has no carriage return of its own.
        let text =
            str::from_utf8(rest).ok().context(damaged)?.replace("\r\n", "\n").replace('\r', "\n");
        let (version, text) = text.split_once(' ').context(damaged)?;
        let version: u32 = version.parse().ok().filter(|&it| it > 0).context(damaged)?;
        ensure!(
            version <= VERSION,
            "it is of version {version}, and this release reads only up to {VERSION}; install a \
             later release"
        );
        let (digest, body) = text.split_once('\n').context(damaged)?;
        ensure!(blake3::hash(body.as_bytes()).to_string() == digest, damaged);
        let backup: Self = serde_json::from_str(body).context(damaged)?;
        backup.check().map(|()| backup)
    }

    /// What an anchor of the cluster showed to the others.
    pub(super) fn identity(&self) -> Result<Identity> {
        let Certificates { authority, anchor, .. } = &self.certificates;
        Identity::new(authority, anchor).context("its certificates cannot be used")
    }

    pub(super) fn generation(&self) -> Result<Generation> {
        Ok(self.identity()?.verify(&self.certificates.anchor)?)
    }

    /// The text of one of its files, which is empty if it has no such file.
    pub(super) fn text_of(&self, name: &str) -> &str {
        self.files.get(name).map_or("", |file| &file.text)
    }

    /// Anyone can compute a checksum, and `restore` runs as root, so the contents are checked too.
    pub(super) fn check(&self) -> Result<()> {
        for name in self.files.keys() {
            let is_plain = Path::new(name).file_name().is_some_and(|plain| plain == name.as_str());
            ensure!(is_plain, "it holds a file named {name:?}, which is no file's name");
        }
        self.export.page.check().map_err(|(_, rule)| anyhow!("its page is invalid: {rule}"))?;
        let gateway = self.identity()?.verify(&self.certificates.gateway);
        gateway.map(drop).context("its gateways' certificate cannot be used")
    }
}

#[cfg(test)]
pub(super) mod tests {
    use protocol::page::Page;
    use protocol::usage::{Day, Sheet, SheetId, Subject, Tally};
    use secrets::{Grant, KeyLimits, Kind};

    use super::*;

    pub(in crate::setup) fn backup() -> Backup {
        let secrets::Certificates { authority, anchor, gateway, .. } =
            secrets::Certificates::new(&[]).unwrap();
        let logo = b"\x89PNG\xff\x00".to_vec().into();
        let page =
            Page { revision: 2, logo, system_prompt: "Sé breve.".into(), ..Page::default() };
        let key = Grant::new("leaked", Kind::ApiKey, KeyLimits::default(), "secret").revoked();
        Backup {
            made_at_s: 1_800_000_000,
            is_current: true,
            export: Export { page, ..Export::of([key]) },
            peer_access: AccessChoice::default(),
            daily_totals: SavedUsage::default(),
            terminals: SavedTerminals::default(),
            embedding_models: EmbeddingDigests::new(),
            model_settings: None,
            has_old_model_settings: false,
            histories: Histories::default(),
            server: None,
            anchors: vec!["mesh0:7400".into()],
            rest_of_service: Vec::new(),
            former_members: BTreeSet::new(),
            certificates: Certificates { authority, anchor, gateway },
            authority_key: None,
            files: BTreeMap::new(),
        }
    }

    fn refusal(bytes: impl AsRef<[u8]>) -> String {
        Backup::decode(bytes.as_ref()).unwrap_err().to_string()
    }

    #[test]
    fn a_backup_that_is_cut_or_changed_anywhere_is_refused() {
        let (backup, mut bytes) = (backup(), Vec::new());
        bytes.extend(backup.encode().bytes());
        assert_eq!(Backup::decode(&bytes).unwrap(), backup);
        for at in 0..bytes.len() {
            let expected = if at < MAGIC.len() { "not a file that" } else { "cut short, edited" };
            assert!(refusal(&bytes[..at]).contains(expected), "cut at {at}");
            bytes[at] ^= 1;
            assert!(refusal(&bytes).contains(expected), "changed at {at}");
            bytes[at] ^= 1;
        }
    }

    #[test]
    fn a_backup_is_read_after_a_copy_has_converted_its_line_ends_or_its_encoding() {
        let (backup, file) = (backup(), NamedTempFile::new().unwrap());
        let text = backup.encode().replace('\n', "\r\n");
        let marked = format!("\u{feff}{text}");
        let wide = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [text.into_bytes(), marked.into_bytes(), wide] {
            std::fs::write(&file, bytes).unwrap();
            assert_eq!(Backup::load(file.path()).unwrap(), backup);
        }
    }

    #[test]
    fn a_later_release_can_add_fields_and_is_named_if_it_has_changed_more() {
        let backup = backup();
        let mut fields = serde_json::to_value(&backup).unwrap();
        fields["usage"] = serde_json::json!({"replies": 7});
        let body = fields.to_string();
        let file = |version| format!("{MAGIC}{version} {}\n{body}", blake3::hash(body.as_bytes()));
        assert_eq!(Backup::decode(file(VERSION).as_bytes()).unwrap(), backup);
        assert!(refusal(file(VERSION + 1)).contains("install a later release"));
    }

    #[test]
    fn a_backup_with_no_daily_totals_is_read_and_so_are_those_of_this_release() {
        let mut fields = serde_json::to_value(backup()).unwrap();
        let read =
            |fields: &_| Backup::deserialize::<&serde_json::Value>(fields).unwrap().daily_totals.0;
        fields.as_object_mut().unwrap().remove("daily_totals").unwrap();
        assert_eq!(read(&fields), []);

        fields["daily_totals"] = "AZyY1QkHAw8BAW0BAAEACQAAAAIAAAA=".into();
        let tally = Tally { chats: 1, reply_tokens: 9, refusals: 2, ..Tally::default() };
        let lines = [("m", Subject::Patrons, tally)].into_iter().collect();
        let id = SheetId { day: Day(20_270_108), ledger: 7 };
        assert_eq!(read(&fields), [Sheet::new(id, 3, &lines)]);
    }

    #[test]
    fn a_backup_may_name_only_plain_files() {
        for name in ["/etc/passwd", "../x", "secrets/anchor.pem", "..", ""] {
            let file = SavedFile { text: String::new(), is_public: true };
            let backup = Backup { files: [(name.into(), file)].into(), ..backup() };
            assert!(refusal(backup.encode()).contains("no file's name"), "{name}");
        }
    }
}
