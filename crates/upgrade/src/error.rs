//! Why an upgrade is refused.

use std::io;

use model::Fingerprint;

use crate::old::folder::Unread;

/// Why an earlier release's files cannot be taken over. They are left as they are.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A later release wrote the data folder, or a build between two releases.
    #[error(
        "the ledger has {0}, from a build that this release cannot upgrade. Nothing has been changed. \
         Go back to that build, or see \"Other builds\" in docs/older-upgrades.md"
    )]
    OtherBuild(String),
    /// The data folder is damaged.
    #[error(
        "the earlier release's ledger is damaged: {0}. Nothing has been changed. If other anchors have \
         the ledger, move this folder's files to a safe place, and start again"
    )]
    Damaged(String),
    /// The anchor has not loaded the model that made the stored replies.
    #[error(
        "the earlier release ran another model, or ran it with other settings. Nothing has been changed. \
         Upgrade with that model, and change it afterwards. If the files and settings are the same, this \
         release renders their chat template differently, so give --same-model-as {0}. If the model is \
         gone, give --cancel-replies-of {0}, which gives up the replies that need it"
    )]
    OtherModel(Fingerprint),
    /// The data folder cannot be read.
    #[error("cannot read the ledger: {0}")]
    Disk(#[from] io::Error),
}

impl From<Unread> for Error {
    fn from(unread: Unread) -> Self {
        match unread {
            Unread::Format(format) => Self::OtherBuild(format!("disk format {format}")),
            Unread::Version(version) => Self::OtherBuild(format!("commands of version {version}")),
            Unread::Damaged(reason) => Self::Damaged(reason),
            Unread::Failed(error) => Self::Disk(error),
        }
    }
}
