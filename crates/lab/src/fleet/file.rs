//! What a fleet file says.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use protocol::drafting::MAX_DRAFTERS;
use serde::{Deserialize, Serialize};
use speculation::StepWork;

use super::RecordedDrafter;

/// Each tree node after the first adds this share of a step's time.
const FURTHER_NODE: f64 = 0.55;

/// A population of peers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    /// The share of peers that leave each minute. New peers of the same class replace them.
    #[serde(default)]
    pub churn_per_minute: f64,
    /// Who is in it.
    pub peers: Vec<Class>,
}

/// Peers that are alike. None of this reaches an anchor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Class {
    /// Names the class in reports.
    pub name: String,
    /// How many there are.
    pub count: usize,
    /// How often the draft model's first choice is right. At 1 it is the anchor's own model.
    pub agreement: f32,
    /// Steps a second, when each extends one node.
    pub tokens_per_s: f64,
    /// How fast it prefills.
    pub prefill_tokens_per_s: f64,
    /// The shares of its agreement that it keeps with windows of 64, 128, 256 and 512 tokens, if they
    /// are not the benchmark's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub windows_keep: Option<[f32; 4]>,
    /// The other draft models that such a peer has ready, smallest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub larger_drafters: Vec<Drafter>,
    /// In a prediction, the real models that the drafters imitate, in place of the figures above.
    #[serde(skip)]
    pub recorded: Vec<RecordedDrafter>,
    /// Half of this delays each direction.
    pub round_trip_ms: f64,
    /// What it does.
    pub behaviour: Behaviour,
    /// When a turncoat turns, counted from its own start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turn_at_s: Option<f64>,
    /// When a hostile peer behaves honestly, if ever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cover: Option<Cover>,
}

/// One of a peer's draft models. Its fields mean what those of a [`Class`] do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drafter {
    /// How often its first choice is right.
    pub agreement: f32,
    /// Its steps a second.
    pub tokens_per_s: f64,
    /// How fast it prefills.
    pub prefill_tokens_per_s: f64,
    /// What it keeps of its agreement with each window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub windows_keep: Option<[f32; 4]>,
}

/// What a peer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Behaviour {
    /// Drafts as well as its figures allow.
    Honest,
    /// Answers at once with random tokens, and is nearly sure of them.
    Garbage,
    /// Honest until `turn_at_s`, then garbage.
    Turncoat,
    /// Claims certainty for every draft token.
    Overconfident,
    /// Echoes text that it was told, half the time under the current version.
    Stale,
    /// Takes jobs and answers pings, but never drafts.
    Silent,
    /// Sends 200 unrequested or repeated drafts a second.
    Flood,
    /// Garbage, under a new identity every few jobs, or as soon as it is left idle.
    Sybil,
    /// Breaks the protocol, a different way each time.
    Malformed,
    /// Drafts the next token honestly, and follows it with the largest allowed tree of confident
    /// lies.
    DeepLiar,
    /// Holds each honest draft until the pass that it was meant for is over.
    Late,
    /// Joins and never reads again, but keeps sending signs of life.
    Deaf,
    /// Joins, then sends pings and the empty fragments of an endless message as fast as it can.
    Babbler,
    /// Trickles out a handshake that never ends.
    SlowLoris,
    /// Passes probes, then drafts only the token that the running pass is making. It is always
    /// right, and never of use.
    RunningPass,
    /// Passes probes, then drafts perfectly for three chats in four, and as `running-pass` for the
    /// fourth.
    Selective,
    /// Passes no probe, and sends the largest legal drafts as fast as they are read.
    Firehose,
    /// Has no model. Answers probes with what its class has seen of earlier ones, then is a `reader`.
    Replay,
    /// Passes probes, reads a chat, and reconnects to read another.
    Reader,
    /// Passes probes, earns some trust on a chat, and spends it as a `deep-liar`. Then it
    /// reconnects, to escape its bad reputation.
    Debtor,
    /// Passes probes, then drafts the true text far ahead, but claims no confidence in it. The
    /// anchor then finds its tokens not worth verifying, and asks no other peer to draft there.
    Understater,
    /// Drafts perfectly, but begins each job as late as the anchor allows. That raises the anchor's
    /// estimate of its prefill time, so it can be later still the next time.
    Dawdler,
    /// Names as many drafters as it may. It takes all their probes with the last model that it really
    /// has, and drafts every chat with the first, claiming certainty.
    Impostor,
    /// An impostor that begins with one name, and makes up another whenever its job on a chat ends.
    Switcher,
}

/// When a hostile peer is honest, to earn the trust that it means to abuse.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cover {
    /// On every probe.
    Probes,
    /// Until this long after the fleet's start, so that all turn at the same instant.
    UntilFleetS(f64),
    /// For its first jobs, which are its probes.
    FirstJobs(usize),
    /// Until each job's text has grown by this much.
    FirstTokensOfEachJob(usize),
    /// For this long, then not for as long, and so on.
    AlternateS(f64),
}

impl Fleet {
    /// Reads and checks a fleet file.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::parse(&text_file::read(path)?);
        read().with_context(|| format!("cannot use the fleet file {}", path.display()))
    }

    /// Parses and checks the text of a fleet file.
    pub fn parse(json: &str) -> anyhow::Result<Self> {
        let fleet: Self = text_file::parse_json(json)?;
        ensure!(fleet.churn_per_minute >= 0.0, "churn_per_minute must not be negative");
        for class in &fleet.peers {
            class.check().with_context(|| format!("in the class {:?}", class.name))?;
        }
        Ok(fleet)
    }

    /// How many peers it has.
    pub fn size(&self) -> usize {
        self.peers.iter().map(|class| class.count).sum()
    }
}

impl Class {
    /// This class, for a peer that starts when its fleet has already run for `elapsed`. A cover
    /// that ends at a fixed time then has less time left.
    pub fn joining_after(&self, elapsed: Duration) -> Self {
        let mut class = self.clone();
        if let Some(Cover::UntilFleetS(seconds)) = &mut class.cover {
            *seconds -= elapsed.as_secs_f64();
        }
        class
    }

    /// Whether all its peers run in one process when the fleet is sharded. Classes that read chats
    /// do so unless they are large: they then share one [`Cohort`](super::Cohort), and no chat is
    /// counted twice.
    pub(super) fn stays_together(&self) -> bool {
        use Behaviour::{Reader, Replay, RunningPass};
        let spies = matches!(self.behaviour, Reader | Replay | RunningPass);
        (spies || self.cover == Some(Cover::Probes)) && self.count <= 150
    }

    /// All the draft models of such a peer, smallest first.
    pub fn drafters(&self) -> impl Iterator<Item = Drafter> {
        let Self { agreement, tokens_per_s, prefill_tokens_per_s, windows_keep, .. } = *self;
        let smallest = Drafter { agreement, tokens_per_s, prefill_tokens_per_s, windows_keep };
        std::iter::once(smallest).chain(self.larger_drafters.iter().copied())
    }

    /// How long a message takes, in either direction.
    pub fn one_way(&self) -> Duration {
        Duration::from_secs_f64(self.round_trip_ms / 2000.0)
    }

    fn check(&self) -> anyhow::Result<()> {
        self.drafters().try_for_each(|drafter| drafter.check())?;
        ensure!(
            self.larger_drafters.len() < MAX_DRAFTERS,
            "larger_drafters must be fewer than {MAX_DRAFTERS}"
        );
        ensure!((0.0..=60e3).contains(&self.round_trip_ms), "round_trip_ms must be 0 to 60000");
        ensure!(
            self.turn_at_s.is_some() == (self.behaviour == Behaviour::Turncoat),
            "a turncoat needs turn_at_s, and no other behaviour takes it"
        );
        ensure!(
            self.cover.is_none() || !self.behaviour.is_beneath_messages(),
            "this behaviour never drafts, so it cannot have a cover"
        );
        Ok(())
    }
}

impl Drafter {
    /// How long `work` keeps its peer busy.
    pub fn price(&self, work: StepWork) -> Duration {
        let steps = match work.extended {
            0 => 0.0,
            nodes => 1.0 + FURTHER_NODE * (nodes - 1) as f64,
        };
        let reading = work.prefilled as f64 / self.prefill_tokens_per_s;
        Duration::from_secs_f64(reading + steps / self.tokens_per_s)
    }

    fn check(&self) -> anyhow::Result<()> {
        ensure!((0.0..=1.0).contains(&self.agreement), "agreement must be from 0 to 1");
        ensure!(self.tokens_per_s >= 0.01, "tokens_per_s must be at least 0.01");
        ensure!(self.prefill_tokens_per_s >= 0.01, "prefill_tokens_per_s must be at least 0.01");
        let mut shares = self.windows_keep.iter().flatten();
        ensure!(shares.all(|it| (0.0..=1.0).contains(it)), "windows_keep must be from 0 to 1");
        Ok(())
    }
}

impl Behaviour {
    /// Whether it attacks the socket itself, and sends no drafts. In a rehearsal, which has no
    /// sockets, such a peer is merely silent.
    pub(super) fn is_beneath_messages(self) -> bool {
        matches!(self, Self::Deaf | Self::Babbler | Self::SlowLoris)
    }
}
