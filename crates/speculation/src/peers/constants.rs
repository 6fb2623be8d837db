//! Every number that shapes how an anchor uses peers. Each comment begins with where the number comes
//! from, in the terms of [`crate::constants`].

/// Which peer drafts for which stream.
pub(crate) mod assignment {
    use crate::seconds::Seconds;

    /// Chosen. The price that the assignment puts on one message to or from a peer. It decides how
    /// large teams grow. It was picked by comparing rehearsals, and is not a measured cost.
    pub(crate) const MESSAGE_PRICE: Seconds = Seconds(1.5e-6);
    /// Chosen. The price where the model has every core, so that each message holds up its pass.
    pub(crate) const INTERRUPTION_PRICE: Seconds = Seconds(100e-6);
    /// Measured. The messages in each pass of a member of a team that holds its steps. They are its orders
    /// and its draft, and further orders after a token that no member foresaw.
    pub(crate) const HELD_MESSAGES: f32 = 2.5;
    /// Chosen. Estimates are noisy, so a change must promise this many times what it gives up.
    pub(crate) const HYSTERESIS: f32 = 1.25;
    /// Chosen. A peer that would add fewer tokens a pass than this is not shown a patron's text.
    pub(crate) const MIN_YIELD: f32 = 0.1;
    /// Bound. The most changes that one round of assignment considers.
    pub(crate) const MAX_BIDS: usize = 64;
    /// Bound. The most peers that a stream considers taking from other streams.
    pub(crate) const MAX_DONORS: usize = 3;
    /// Chosen. A peer is expected to stay with a stream for this share of the rest of its reply. The
    /// smaller it is, the more a quick start counts against a high yield later.
    pub(crate) const TENURE: f32 = 0.4;
    /// Chosen. A peer changes its drafter or its window only for one that promises this many times as much.
    pub(crate) const WORTH_CHANGING: f32 = 1.1;
    /// Chosen. Idle peers are ranked by what they would add to passes of this length.
    pub(crate) const RANKING_PASS: Seconds = Seconds(0.04);
    /// Chosen. Or to a pass of this many streams with their drafts, if that is longer. A slow model can use
    /// peers that would add nothing to a quick one. Its shortest pass does not show that, since a mixture of
    /// experts takes a single token six times as fast as a small batch.
    pub(crate) const RANKING_STREAMS: usize = 16;
    /// Measured. Drafts make such a pass about this many times as long.
    pub(crate) const RANKING_STRETCH: f32 = 1.5;
    /// Chosen. They are ranked for a reply that lasts this many passes.
    pub(crate) const RANKING_REPLY_PASSES: f32 = 12.5;
}

/// What a peer is expected to yield. `journal/choosing-drafters.md` says how these were fitted.
pub(crate) mod yields {
    /// Measured. The steps that a lone peer spends on wrong branches for each wrong first choice.
    pub(crate) const STEPS_AN_ERROR: f32 = 5.5;
    /// Measured. The most right tokens that a lone peer has ready for a pass, as a share of its mean run
    /// of right first choices.
    pub(crate) const LONGEST_RUN: f32 = 0.65;
    /// Chosen in rehearsals. The same share for the tokens that pay to be verified, from any number of
    /// peers, where a token must be right about a third of the time to pay.
    pub(crate) const CEILING: f32 = 0.6;
    /// Measured in replays of real drafts. An unlimited team whose members hold their steps yields this many
    /// times what one of them would.
    pub(crate) const HELD_TEAM_GAIN: f32 = 1.45;
    /// Measured likewise. The share of its limit that one real drafter yields, if it keeps up.
    pub(crate) const ONE_MEMBER: f32 = 0.8;
    /// Measured likewise. The steps in each pass that it spends on tokens which that pass is already making.
    pub(crate) const STEPS_BEHIND: f32 = 2.1;
}

/// Peers that have two jobs at once.
pub(crate) mod sharing {
    /// Measured. Each of two jobs that share their steps delivers what it would alone with steps this
    /// many times as long. That is if a further leaf adds half a step, and is less if it adds less.
    pub(crate) const IN_ONE_STEP: f32 = 1.65;
    /// Derived. Jobs that cannot share a step take turns, so each takes this many times as long.
    pub(crate) const IN_TURNS: f32 = 2.0;
    /// Chosen. The fewest right tokens that a peer must have drafted before it is given a second job.
    pub(crate) const LEAST_SERVED: u32 = 100;
    /// Bound. The most peers that a stream considers sharing with other streams.
    pub(crate) const MAX_HOSTS: usize = 2;
}

/// What a draft model loses by reading only a window of a text.
pub(crate) mod windows {
    /// Measured on a real draft model. For each window, in tokens, the share of its accuracy that it
    /// keeps at best when it has read only that much of the end of a text.
    pub(crate) const WINDOWS: [(u32, f32); 4] = [(64, 0.84), (128, 0.88), (256, 0.90), (512, 0.94)];
    /// Measured. No real draft model kept less than 0.7 with any window.
    pub(crate) const LEAST_KEPT: f32 = 0.65;
    /// Chosen. A more accurate drafter has more to lose, so the share is learnt separately for bands of
    /// accuracy, which end at these values.
    pub(crate) const ACCURACY_BANDS: [f32; 1] = [0.85];
    /// Chosen. About how many draft tokens each estimate remembers.
    pub(crate) const MEMORY: f32 = 1000.0;
}

/// How good peers are spread over the anchors.
pub(crate) mod balancing {
    /// Chosen. An anchor sends peers to another only if evening them out would move more than this share
    /// of its drafting power. Peers are measured again with every job, so the totals always vary a little.
    pub(crate) const DEAD_BAND: f32 = 0.03;
    /// Chosen. In one round an anchor sends only this share of the power that has to move. It hears that
    /// the peers have arrived only a few rounds later, and other anchors may be sending some too.
    pub(crate) const PACE: f32 = 0.1;
}

/// What a peer is told to do, and how long it is waited for.
pub(crate) mod jobs {
    use std::time::Duration;

    use crate::seconds::Seconds;

    /// Bound. The most steps that one set of orders asks for.
    pub(crate) const STEPS: u16 = 24;
    /// Chosen. A peer holds its steps for this share of the running pass, and sends later ones singly.
    /// A pass that ends sooner than expected then loses a step or two, and not the whole draft.
    pub(crate) const HOLD_SHARE: f32 = 0.8;
    /// Chosen in rehearsals. A member of a team that holds its steps first has this share of each pass.
    pub(crate) const FIRST_DEADLINE: f32 = 0.95;
    /// Chosen in rehearsals. That share is multiplied by this when its draft has missed a pass.
    pub(crate) const DEADLINE_AFTER_A_MISS: f32 = 0.95;
    /// Chosen in rehearsals. And by this when it was in time, so that about one draft in ten is late.
    pub(crate) const DEADLINE_AFTER_A_HIT: f32 = 1.005;
    /// Chosen. The share is never less than this.
    pub(crate) const EARLIEST_DEADLINE: f32 = 0.5;
    /// Chosen in rehearsals. The anchor's own drafts keep this share of their worth beside such a team.
    pub(crate) const BESIDE_A_HOLDING_TEAM: f32 = 0.25;
    /// Chosen in rehearsals. A peer whose round trip is longer than a pass sends at most this many drafts in
    /// each pass. More would gain it little, and would crowd whatever has made it late.
    pub(crate) const DRAFTS_FROM_AFAR: f32 = 2.0;
    /// Chosen. A peer is quarantined when it has been silent for this many passes, and for at least
    /// [`MIN_TIMEOUT`].
    pub(crate) const TIMEOUT_PASSES: f32 = 4.0;
    /// Chosen. It is long enough that a brief stall of the network does not quarantine every peer.
    pub(crate) const MIN_TIMEOUT: Seconds = Seconds(0.25);
    /// Chosen. A peer's silence counts from when its prefill has taken this many times as long as expected.
    pub(crate) const PREFILL_MARGIN: f32 = 1.5;
    /// Chosen. The same for any drafter but its quickest. The text grows during a long prefill, so a slow
    /// drafter that is only a little slower than it was timed to be takes far longer to catch up.
    pub(crate) const SLOW_PREFILL_MARGIN: f32 = 3.0;
    /// Derived. A peer's sandbox stops compiling a grammar after about this long.
    pub(crate) const LONGEST_COMPILE: Duration = Duration::from_millis(1200);
    /// Chosen. No member of a team is sent to a leaf whose chance of being right is less than this.
    pub(crate) const MIN_LEAF_CHANCE: f32 = 0.003;
    /// Chosen. Moving to another leaf costs a member about one step, so the new leaf must be this
    /// many times as likely as its present one.
    pub(crate) const WORTH_MOVING: f32 = 2.0;
    /// Chosen. A member must first compute the path to a leaf that another drafted. So it is dealt that leaf
    /// only if the author has this many times as much to do.
    pub(crate) const OTHERS_PATH: f32 = 1.3;
    /// Chosen. What a step may be delayed by networks and timers without being overdue.
    pub(crate) const JITTER: Duration = Duration::from_millis(3);
    /// Bound. The most draft tokens that an anchor keeps in one tree.
    pub(crate) const MAX_TREE_NODES: usize = 2048;
}

/// How peers gain and lose trust.
pub(crate) mod trust {
    use std::time::Duration;

    /// Chosen. A peer's stated confidence is calibrated in bands, which end at these values.
    pub(crate) const CONFIDENCE_BANDS: [f32; 6] = [0.1, 0.25, 0.45, 0.65, 0.85, 0.95];
    /// Chosen. About how many observations a peer's averages remember.
    pub(crate) const MEMORY: f32 = 300.0;
    /// Chosen. What is assumed of a stranger counts as this many observations.
    pub(crate) const PRIOR_WEIGHT: f32 = 20.0;
    /// Measured. How often a middling draft model's first choice is right. It is assumed of strangers.
    pub(crate) const USUAL_ACCURACY: f32 = 0.65;
    /// Measured. How often a good draft model's first choice is right.
    pub(crate) const GOOD_ACCURACY: f32 = 0.8;
    /// Chosen. No drafter is expected to be right more often than this.
    pub(crate) const MAX_ACCURACY: f32 = 0.95;
    /// Chosen. The tests for failure suppose that a failed peer delivers this share of what it did.
    pub(crate) const AFTER_FAILURE: f32 = 0.1;
    /// Derived. The evidence, in nats, on which a peer is quarantined. An honest peer amasses this
    /// much about once in a hundred thousand tokens.
    pub(crate) const CONCLUSIVE_EVIDENCE: f32 = 11.0;
    /// Chosen. On this much evidence a peer is worth half as much, and its stream looks for another.
    pub(crate) const DOUBTFUL_EVIDENCE: f32 = 6.0;
    /// Chosen. A peer is under suspicion while the chance that it is sound is less than this.
    pub(crate) const SUSPECT_BELOW: f32 = 0.9;
    /// Chosen. Each right token that comes in time lets its peer be late for this long without a quarantine.
    pub(crate) const GRACE_A_TOKEN: Duration = Duration::from_millis(50);
    /// Chosen. This much of that time is never spent, so that a few tokens excuse nothing.
    pub(crate) const LEAST_GRACE: Duration = Duration::from_millis(400);
    /// Chosen. The most of that time that a peer can save up.
    pub(crate) const MAX_GRACE: Duration = Duration::from_secs(10);
    /// Chosen. How much of it a peer spends at once by giving a stream nothing at all.
    pub(crate) const GRACE_FOR_WITHHOLDING: Duration = Duration::from_secs(5);
    /// Chosen. The evidence of lateness, in nats, that an idle peer sheds each time that it is looked at.
    pub(crate) const LATENESS_FADING: f32 = 1.0;
    /// Chosen. The length of a peer's first quarantine. Each further one is four times as long.
    pub(crate) const FIRST_QUARANTINE: Duration = Duration::from_millis(500);
    /// Bound. Quarantines stop growing after this many.
    pub(crate) const MAX_STRIKES: u32 = 5;
    /// Chosen. This many right tokens cancel one earlier quarantine.
    pub(crate) const TOKENS_TO_FORGIVE: u32 = 1000;
}

/// What peers may read while they would not make replies faster.
pub(crate) mod cap {
    /// Chosen. The share of the chats that they are shown all the same, in case the prediction is wrong.
    pub(crate) const CAPPED_SHARE: f32 = 0.02;
    /// Chosen. They keep such chats for this many passes, which is enough for trials and for a few measurements.
    pub(crate) const SAMPLE_PASSES: u32 = 256;
    /// Chosen. While they seem to make replies slower, they keep them only for long enough to measure that.
    pub(crate) const LEAST_SAMPLE_PASSES: u32 = 48;
    /// Bound. No larger team is predicted.
    pub(crate) const LARGEST_TEAM: usize = 8;
    /// Measured in rehearsals. Streams gain at most about this share of the tokens that the best peers are predicted
    /// to yield. Those peers do not serve every stream from its start, and their least likely drafts are not verified.
    pub(crate) const USABLE_SHARE: f32 = 0.7;
}

/// What counts as a pause of all peers.
pub(crate) mod pauses {
    use std::time::Duration;

    /// Chosen. Fewer streams' peers than this could all be silent by chance.
    pub(crate) const LEAST_JOBS: usize = 8;
    /// Chosen. They must all have been silent for this many whole passes.
    pub(crate) const LEAST_PASSES: u32 = 2;
    /// Derived. They must also have been silent for this long, which is too short for any to be quarantined.
    pub(crate) const NOTICED_AFTER: Duration = Duration::from_millis(100);
    /// Chosen. After this long they are taken to have failed.
    pub(crate) const LONGEST: Duration = Duration::from_secs(15);
    /// Chosen. When it ends, they have this long to prefill what they have missed.
    pub(crate) const CATCHING_UP: Duration = Duration::from_millis(1500);
    /// Chosen. No pause is excused so soon after another began.
    pub(crate) const SPACING: Duration = Duration::from_secs(60);
}

/// How newcomers prove themselves on patrons' streams.
pub(crate) mod trials {
    /// Chosen. The fewest right tokens that end a newcomer's trial.
    pub(crate) const LEAST_SERVED: u32 = 8;
    /// Chosen. A peer that has drafted this many right tokens is half as likely to fail soon as a newcomer.
    pub(crate) const HALF_PROVEN_TOKENS: f32 = 100.0;
    /// Chosen. The failure of a peer that has drafted this many right tokens says nothing about newcomers.
    pub(crate) const VETERAN_TOKENS: f32 = 4.0 * HALF_PROVEN_TOKENS;
    /// Chosen. How far one peer's success or failure moves the newcomers' failure rate.
    pub(crate) const LEARNING_RATE: f32 = 0.05;
    /// Bound. The most chats that newcomers can be owed.
    pub(crate) const MAX_BALANCE: f32 = 32.0;
    /// Chosen. For how many rounds of chats an anchor remembers that a peer of some join token read a chat
    /// for nothing and left. A peer that goes from anchor to anchor gains one chat from each in that time.
    pub(crate) const REMEMBERED_ROUNDS: f64 = 32.0;
    /// Chosen. A peer whose trials were on very short replies gets another while it owes a wait of at most
    /// this many rounds.
    pub(crate) const MAX_ROUNDS_OWED: f64 = 3.0;
    /// Bound. The most newcomers on trial on one stream.
    pub(crate) const MAX_ON_A_STREAM: usize = 16;
    /// Bound. The most newcomers on trial on one anchor.
    pub(crate) const MAX_AT_ONCE: usize = 64;
    /// Bound. A trial that has lasted this many passes is ended, so that others get their turn.
    pub(crate) const MAX_PASSES: u32 = 200;
}

/// The probe, which is a new peer's first job.
pub(crate) mod probes {
    use std::time::Duration;

    /// Bound. A probe samples from only this many tokens, so the anchor need keep no other logits.
    pub(crate) const TOP_K: usize = 40;
    /// Chosen. The most questions that a peer is asked.
    pub(crate) const ROUNDS: usize = 24;
    /// Measured. The share of them that it must answer rightly. A small real draft model averages 0.6
    /// on them, and seldom falls below this.
    pub(crate) const PASS_MARK: f32 = 0.4;
    /// Chosen. The first rounds, this many, ask for [`TIMED_STEPS`] each. The spacing of those steps
    /// shows the peer's speed apart from its distance.
    pub(crate) const TIMED_ROUNDS: usize = 4;
    /// Chosen. See [`TIMED_ROUNDS`].
    pub(crate) const TIMED_STEPS: usize = 6;
    /// Chosen. No step is believed to take less, even if the network delivers several together.
    pub(crate) const SHORTEST_STEP: Duration = Duration::from_millis(1);
    /// Chosen. A peer that takes longer than this over one round fails.
    pub(crate) const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
    /// Chosen. A peer that takes longer than this over all rounds fails.
    pub(crate) const TOTAL_TIMEOUT: Duration = Duration::from_secs(10);
    /// Chosen. Those timeouts suit a model whose shortest pass takes this long or less. A slower
    /// model can use slower peers, so the timeouts grow in proportion.
    pub(crate) const QUICK_PASS: Duration = Duration::from_millis(50);
    /// Chosen. A peer's larger drafters have this many times as long as its smallest. They are meant
    /// for a busy anchor, whose passes are far longer than its shortest.
    pub(crate) const LARGER_DRAFTER: u32 = 3;
    /// Chosen. A peer that may have been misjudged is checked again when it has been connected for this
    /// long, then four times as long, and so on.
    pub(crate) const FIRST_RECHECK: Duration = Duration::from_secs(20);
    /// Bound. The most peers that one round looks at for a recheck. None begins beside this many probes.
    pub(crate) const MAX_RECHECKS: usize = 8;
    /// Chosen. A probe counts as busy while its rounds take less than this on average.
    pub(crate) const BUSY_ROUND: Duration = Duration::from_millis(400);
    /// Bound. The most busy probes at once. It limits the messages that probes make.
    pub(crate) const MAX_BUSY: usize = 96;
    /// Bound. The most probes at once, including those that are waiting for a slow peer.
    pub(crate) const MAX_AT_ONCE: usize = 1024;
}
