//! Why a model cannot be had, and what to do about it.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Why a model cannot be had. The caller says which model.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// What follows `hf:` is no name.
    #[error("a model on the hub is named OWNER/NAME, OWNER/NAME@REVISION or OWNER/NAME/FILE.gguf")]
    BadName,
    /// The hub does not tell a private model from one that does not exist.
    #[error(
        "there is no such file or folder, and no such model on the hub; check the spelling, or set \
         HF_TOKEN if the model is private"
    )]
    NoModel,
    /// The model has no such branch, tag or commit.
    #[error("the model has no such revision on the hub")]
    NoRevision,
    /// Its owner must let each user in.
    #[error(
        "the model is gated; ask for access on its page on the hub, and set HF_TOKEN to a token of \
         the account that has it"
    )]
    Gated,
    /// The token has expired or was revoked. The hub then refuses even a public model.
    #[error(
        "the hub does not accept the token in HF_TOKEN, or the one that `hf auth login` saved; \
         replace it, or set HF_HUB_DISABLE_IMPLICIT_TOKEN=1 if the model is public"
    )]
    BadToken,
    /// The hub takes no more requests for this long.
    #[error(
        "the hub has had too many requests from this machine; try again in {} s, or set HF_TOKEN \
         for a higher limit", .0.as_secs()
    )]
    RateLimited(Duration),
    /// The hub, or something on the way to it, answered with this status and reason.
    #[error("there is no such file or folder, and the hub refused the request with {0}")]
    Refused(String),
    /// The hub gave no usable answer.
    #[error("there is no such file or folder, and the hub cannot be reached ({0})")]
    Unreachable(String),
    /// The network may not be used, and the cache does not have the model.
    #[error("there is no such file or folder, and HF_HUB_OFFLINE forbids downloading it")]
    Offline,
    /// A download kept breaking off.
    #[error("the download of {0} was cut short ({1}); run this again to resume it")]
    Cut(String, String),
    /// A download has other bytes than the hub lists.
    #[error("{0} does not have the digest that the hub lists, and was discarded; try again")]
    WrongDigest(String),
    /// A file in the cache has changed since it was downloaded, and cannot be downloaded again now.
    #[error(
        "{} is damaged: it does not have the digest that the hub listed. Copy it again, or run this with \
         the hub in reach and without HF_HUB_OFFLINE", .0.display()
    )]
    DamagedInCache(PathBuf),
    /// The cache lacks a file which the model may have, and which would change how it runs.
    #[error(
        "the cache may have only part of it, since it lacks {0}, and HF_HUB_OFFLINE forbids asking; run \
         this once with the hub in reach, or, if the model has no such file, give its folder in the \
         cache instead"
    )]
    PartlyCached(String),
    /// One set is likely to be left over from another model, and nothing shows which.
    #[error(
        "it has two sets of weights, in model.safetensors and in the files that \
         model.safetensors.index.json names; remove the set that is out of date"
    )]
    TwoSetsOfWeights,
    /// A file that the model needs is not there.
    #[error("it has no {0}")]
    NoFile(String),
    /// The repository has these GGUF files, and none of them was named.
    #[error("name one of its GGUF files, as OWNER/NAME/FILE.gguf: {}", .0.join(", "))]
    WhichGguf(Vec<String>),
    /// A file breaks its format, or contradicts another.
    #[error("{0} is damaged or cut short ({1})")]
    Damaged(String, String),
    /// The backend would not compute what `transformers` does.
    #[error("{0} is not supported; docs/real-models.md lists what is")]
    Unsupported(String),
    /// It would not fit in memory.
    #[error(
        "it needs at least {:.1} GiB of memory, and this machine has {:.1} GiB for it, so it was not \
         downloaded; choose a smaller model, `--weights-format 4-bit`, or a GGUF file with fewer bits. To \
         prepare it for a larger machine, download it yourself and give its path", gib(*.needed), gib(*.present)
    )]
    TooLarge {
        /// The bytes of memory that it needs.
        needed: u64,
        /// Those that it could have.
        present: u64,
    },
    /// A GGUF file cannot be read.
    #[error(transparent)]
    Gguf(gguf::Error),
    /// The folder was written to during its conversion.
    #[error("its files changed while they were being converted; try again")]
    Changed,
    /// No variable says where the cache is.
    #[error("there is no home folder to keep models in; set HF_HOME")]
    NoCache,
    /// A file cannot be read or written.
    #[error("{}: {}", .0.display(), .1)]
    Io(PathBuf, io::Error),
}

impl Error {
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io(path.into(), error)
    }

    /// Says which file has a fault in its description of a model.
    pub(crate) fn in_file(file: &str) -> impl Fn(gguf::Error) -> Self {
        move |error| match error {
            gguf::Error::Damaged(fault) => Self::damaged(file, fault),
            gguf::Error::Unsupported(what) => Self::Unsupported(what),
            other => Self::Gguf(other),
        }
    }

    pub(crate) fn damaged(file: &str, fault: impl ToString) -> Self {
        Self::Damaged(file.into(), fault.to_string())
    }
}

fn gib(bytes: u64) -> f64 {
    bytes as f64 / f64::from(1 << 30)
}

/// Refuses the first of these features that a model needs.
pub(crate) fn refuse<const N: usize>(features: [(bool, &str); N]) -> Result<(), Error> {
    match features.into_iter().find(|&(is_needed, _)| is_needed) {
        Some((_, feature)) => Err(Error::Unsupported(feature.into())),
        None => Ok(()),
    }
}
