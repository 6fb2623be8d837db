//! The flags of `draftmesh anchor`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anchor::ModelFolder;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use cli::models::{CacheSize, Choice};
use cli::shared_memory;
use cost::Pacing;
use model::Fingerprint;
use protocol::{Address, AnchorId, Privacy, Site};

use crate::offer;

/// The flags of `draftmesh anchor`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// This anchor's number, which no other has
    #[arg(long, value_name = "N")]
    pub id: u32,
    /// The cluster's first anchors, this one included, and where each one's --listen is reached.
    /// They serve once `draftmesh anchors found` has been run
    #[arg(
        long,
        required_unless_present = "join",
        value_delimiter = ',',
        value_name = "N=HOST:PORT,.."
    )]
    #[arg(value_parser = numbered_address)]
    pub anchors: Vec<(AnchorId, Address)>,
    /// Instead of --anchors: join the running cluster that has an anchor at one of these
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    #[arg(conflicts_with_all = ["anchors", "no_standby"], requires = "address")]
    pub join: Vec<Address>,
    /// With --join: where the others reach this anchor's --listen
    #[arg(long, value_name = "HOST:PORT", requires = "join")]
    pub address: Option<Address>,
    /// The site that this server is on. Give it to every server of a cluster that spans several, which
    /// then survives the loss of any one of three or more
    #[arg(long, value_name = "NAME")]
    pub site: Option<Site>,
    /// Where to listen for gateways and other anchors
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// Where to listen for peers
    #[arg(long, value_name = "ADDR", required_unless_present_any = ["witness", "directory"])]
    pub peer_listen: Option<SocketAddr>,
    /// Where peers reach --peer-listen [default: that port on this anchor's host in --anchors]
    #[arg(long, value_name = "HOST:PORT")]
    pub(super) peer_address: Option<Address>,
    /// Where to serve Prometheus metrics
    #[arg(long, value_name = "ADDR")]
    pub metrics_listen: SocketAddr,
    /// The folder for this anchor's replica of the ledger
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// A copy of the folder that `draftmesh secrets init` made
    #[arg(long, value_name = "DIR")]
    pub secrets: PathBuf,
    // Beside three anchors, this lets any three of the four machines serve with no operator. It is off
    // because an anchor with it runs no stream. Turn it on for a small fourth machine. See
    // journal/witness.md.
    /// Only keep the ledger and vote, with no model. The settings for models, streams and peers are ignored
    #[arg(long, conflicts_with = "no_standby")]
    pub witness: bool,
    // A directory lets a service grow beyond about ten anchors, and serve several models. It is off
    // because one cell needs none. Turn it on for three small nodes of their own. See
    // journal/directory.md.
    /// Be a node of a directory, which joins several cells into one service. Like a witness, it has no model
    #[arg(long, conflicts_with = "witness")]
    pub directory: bool,
    /// What a pass is charged: reference, fast, compute-bound, free, or a JSON file
    /// [default: reference; with --model, nothing beyond what it takes]
    #[arg(long, value_name = "NAME|FILE")]
    pub(super) cost: Option<String>,
    /// Whether the model's thread spins or sleeps for that time
    #[arg(long, default_value = "spin", value_parser = pacing())]
    pub(super) pacing: Pacing,
    #[command(flatten)]
    pub choice: Choice,
    /// The name by which clients ask for a stand-in that --corpus builds [default: stand-in]
    #[arg(long, value_name = "NAME", requires = "corpus")]
    pub(super) model_name: Option<String>,
    #[command(flatten)]
    pub(super) cache: CacheSize,
    /// The most Gbit/s that copies of the KV cache take, in each direction. 0 turns mirroring off
    #[arg(long, value_name = "RATE", default_value_t = 25.0)]
    pub link_gbit: f64,
    /// The most tokens of KV cache kept in host memory, for failovers [default: 2.5 times the model's cache]
    #[arg(long, value_name = "N")]
    pub(super) host_cache_tokens: Option<usize>,
    /// A folder that is held in memory, in which those copies outlive a crash of this anchor
    #[arg(long, default_value = shared_memory::USUAL_FOLDER, value_name = "DIR")]
    pub(super) shared_memory: PathBuf,
    /// How long a finished stream can be resumed before it is erased
    #[arg(long, default_value = "15m", value_parser = humantime::parse_duration, value_name = "TIME")]
    pub(super) retention: Duration,
    /// The most memory that the ledger may use for running and finished streams. A directory has 2048 by default, of
    /// which claims may take half and private chats a quarter
    #[arg(long, default_value_t = 256, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..=2048))]
    #[arg(default_value_if("directory", "true", "2048"))]
    pub(super) storage_mib: u32,
    /// The most peers that may be joined to this anchor
    #[arg(long, default_value_t = 4096, value_name = "N")]
    pub(super) max_peers: usize,
    #[command(flatten)]
    pub offer: offer::Flags,
    // One server is enough with this. It is off because no token then has a second copy. Turn it on
    // for a pilot. Its effect on speed was not measured. See journal/cluster-settings.md and
    // journal/bugs/bug-06-restored-pilot.md.
    /// Start as the only anchor. Until others join, if its disk is lost, so are tokens that clients have seen
    #[arg(long)]
    pub(super) no_standby: bool,
    // Two of three anchors then serve after a power cut, within a second or two, where they would
    // wait for the third. It is off because a disk that is restored from a copy can then lose
    // committed tokens. Each commit is also synced twice, which was not timed. Turn it on where no
    // data folder is ever restored or rolled back. See journal/dead-voters.md and
    // journal/bugs/bug-07-flipped-bit.md.
    /// Promise that --data is never restored from a copy. After a restart any majority of the voters
    /// then resumes service, without waiting for the rest or for `anchors recover`
    #[arg(long)]
    pub trust_disk: bool,
    // This lets an anchor start with a new model while replies of the old one are unfinished. It is
    // off because those replies are lost. Give it only if the old model cannot be run again. There
    // is no gain to measure. See journal/bugs/bug-139-restart-with-another-file-cuts-replies.md.
    /// Cancel the unfinished replies of the model that --model replaces. The error that counts them
    /// gives its fingerprint
    #[arg(long, value_name = "FINGERPRINT")]
    pub(super) cancel_replies_of: Option<Fingerprint>,
    // This keeps every reply through an upgrade that changes how the model's chat template renders. It
    // is off because stored replies would be misread if the model were really another. Give it only if
    // the model's files and settings have not changed. There is no gain to measure. See
    // journal/upgrades.md.
    /// In an upgrade, promise that --model is the one to which the earlier release gave this fingerprint.
    /// The error that refuses the upgrade gives it
    #[arg(long, value_name = "FINGERPRINT")]
    pub(super) same_model_as: Option<Fingerprint>,
    // A stricter level keeps chats from some peers or from all. It is off because those peers then
    // cannot draft: at the peak the speed-up at p99 was 1.27 with the anchors' own drafts, and 1.39
    // with peers too. `trusted` was not measured. Turn it on if chats must not be read on the
    // desktops. See journal/own-drafts.md, and docs/results.md for the figures.
    /// Which peers may see any stream: open (any), trusted, or private (none). The strictest anchor's
    /// level binds all [default: open]
    #[arg(long, value_name = "LEVEL")]
    pub(super) privacy: Option<Privacy>,
    /// Overrides of the speculation policy
    #[arg(long, value_name = "JSON")]
    pub(super) policy: Option<String>,
    /// Read the model's end tokens as release 0.3.0 did. An anchor gives itself this if its cluster does so
    #[arg(long, hide = true)]
    pub(super) guess_end_tokens: bool,
    /// Only load the model in this folder, and print its fingerprints
    #[arg(long, hide = true)]
    pub(super) try_model: Option<PathBuf>,
    /// What --model named, if that was a folder.
    #[arg(skip)]
    pub(super) model_folder: Option<ModelFolder>,
    /// See [`ModelFolder::count_start`].
    #[arg(skip)]
    pub(super) gave_up_new_model: bool,
}

impl Flags {
    pub(crate) fn has_model(&self) -> bool {
        !self.witness && !self.directory
    }
}

fn numbered_address(text: &str) -> Result<(AnchorId, Address), &'static str> {
    let parse = || {
        let (id, address) = text.split_once('=')?;
        address.rsplit_once(':')?.1.parse::<u16>().ok()?;
        Some((AnchorId(id.parse().ok()?), address.to_owned()))
    };
    parse().ok_or("write each anchor as N=HOST:PORT")
}

fn pacing() -> impl TypedValueParser<Value = Pacing> {
    PossibleValuesParser::new(["spin", "sleep"])
        .map(|name| if name == "spin" { Pacing::Spin } else { Pacing::Sleep })
}
