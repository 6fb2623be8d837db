//! The numbers that shape how an anchor schedules passes. Those for its use of peers are in
//! `peers/constants.rs`, and the cost model keeps its own.
//!
//! Each comment begins with where the number comes from:
//!
//! - **Derived**: it follows from a promise or from another number.
//! - **Measured**: it describes real models or networks.
//! - **Chosen**: someone picked it. `journal/scheduler.md` says how much each choice matters.
//! - **Bound**: it limits time or memory, and ordinary traffic does not depend on its exact value.
//!
//! None of them depends on the model's speed, which the anchor measures as it runs.

/// How the scheduler compares streams, and how much drafts may cost them.
pub(crate) mod passes {
    use crate::seconds::Seconds;

    /// Chosen. The share of the difference by which one pass moves a running average.
    pub(crate) const SMOOTHING: f32 = 0.03;
    /// Chosen. The same for an average of one stream, which must soon show that its peer has stopped.
    pub(crate) const STREAM_SMOOTHING: f32 = 0.2;
    /// Chosen. No one knows when a reply will end, so each is treated as if it had this many tokens
    /// to go.
    pub(crate) const HORIZON_TOKENS: f32 = 64.0;
    /// Chosen in rehearsals. A stream's slowness is judged as if it had only this many to go, since the
    /// slowest replies are mostly short ones, which have no time to make up for a delay.
    pub(crate) const SHORT_REPLY_TOKENS: f32 = 24.0;
    /// Chosen in rehearsals. A stream is behind if its TPOT is more than that of this share of the streams.
    pub(crate) const TAIL_QUANTILE: f32 = 0.9;
    /// Chosen in rehearsals. That TPOT is taken to be at least this many times the typical one.
    pub(crate) const NEAREST_TAIL: f32 = 1.03;
    /// Chosen. It is taken to be at most this many times the typical one.
    pub(crate) const FURTHEST_TAIL: f32 = 1.1;
    /// Bound. A pass scores at most this many tokens of echoed prompts. Each needs a row of logits, which takes up to
    /// 1 MiB.
    pub(crate) const SCORED_TOKENS: usize = 128;
    /// Chosen. A token's usual price covers attention to this many cached tokens, which is more than an ordinary
    /// chat has.
    pub(crate) const NEAR_CONTEXT: usize = 1024;
    /// Chosen. A stream's urgency grows e-fold for every this many tokens that it falls behind.
    pub(crate) const TOKENS_BEHIND: f32 = 10.0;
    /// Chosen. No stream's weight is greater, so that one which cannot catch up does not take every draft.
    pub(crate) const MAX_WEIGHT: f32 = 12.0;
    /// Derived. Promise 4 says that no stream is slowed by more than this share.
    pub(crate) const PROMISED_TOLERANCE: f32 = 0.2;
    /// Chosen. The anchor's draft model may slow a stream by this share. If it took all the slack, none would
    /// be left for verifying the drafts that could earn more.
    pub(crate) const DRAFTING_TOLERANCE: f32 = 0.18;
    /// Chosen. A young stream may borrow the slack of its reply's first tokens, up to this many. The loan
    /// covers wrong estimates, the prefill that drafts bring, and the anchor's own drafts. It never pays for
    /// the expected time of verifying peers' drafts.
    pub(crate) const LENT_TOKENS: usize = 32;
    /// Chosen. The share of a stream's slack that peers' drafts may take in one pass.
    pub(crate) const SLACK_SHARE: f32 = 0.25;
    /// Chosen in rehearsals. The share of what the anchor's own drafts save a stream that peers may not
    /// spend. With no peers, the rest would have gone on drafting for the other streams.
    pub(crate) const OWN_SAVINGS_KEPT: f32 = 0.75;
    /// Chosen. The least share of its weight that a stream's token keeps after paying for prefill.
    pub(crate) const LEAST_NET_SHARE: f32 = 0.05;
    /// Chosen in rehearsals. Where peers give a stream nearly all its tokens, this share of the anchor's own
    /// drafts for it would only repeat theirs.
    pub(crate) const PEERS_OVERLAP: f32 = 0.8;
    /// Chosen in rehearsals. Half of that share applies where peers give it this many tokens a pass. A slower peer
    /// loses little by being overtaken, so the share falls with the square of the tokens.
    pub(crate) const HALF_OVERLAP: f32 = 1.4;
    /// Measured. What each stream that has a peer adds to the time between two passes, in which the model waits.
    pub(crate) const JOB_PRICE: Seconds = Seconds(25e-6);
    /// Chosen. A pass says nothing about the price of a draft token unless it has one for this many streams.
    pub(crate) const STREAMS_TO_A_DRAFT: usize = 20;
    /// Chosen. Each pass of the target model draws the estimate of a draft pass's wait towards one that is
    /// smaller by this share.
    pub(crate) const WAIT_FADING: f32 = 0.1;
    /// Chosen in rehearsals. The anchor's draft model reads a text as if it would use it for this many
    /// passes for each token of the reply's horizon. A window that is too narrow can never be widened.
    pub(crate) const PASSES_OF_USE: f32 = 3.0;
    /// Chosen. The mean length of replies is taken over about this many.
    pub(crate) const REPLIES_REMEMBERED: f32 = 256.0;
    /// Chosen in rehearsals. What it is worth to yield a token of which a peer was sure, if an ordinary
    /// token is worth 1.
    pub(crate) const SURE_WORTH: f32 = 0.4;
    /// Chosen in rehearsals. The most that it is worth to yield a token of which a peer was unsure.
    pub(crate) const DOUBTED_WORTH: f32 = 1.55;
    /// Chosen in rehearsals. Doubts are compared on no finer a scale than this, since among nearly perfect
    /// drafters their ratio is mostly noise.
    pub(crate) const SLIGHT_DOUBT: f32 = 0.1;
    /// Chosen. The most passes in a row that a stream sits out. More would gain little, and lengthen its pauses.
    pub(crate) const MAX_RESTS: u8 = 2;
    /// Bound. A pass is not planned again for fewer resting streams than this share of all.
    pub(crate) const LEAST_RESTING: f32 = 0.1;
    /// Bound. How far down a peer's draft the scheduler looks for such a token.
    pub(crate) const DOUBT_LOOKAHEAD: usize = 6;
    /// Chosen. Drafts may take this many times as long as the cost model expects, and still leave
    /// every stream within promise 4. Any longer delay is blamed on the machine and not on them.
    pub(crate) const MAX_COST_ERROR: f32 = 10.0;
    /// Chosen. The cost of a batch is known once this many passes of its size have been timed. Their mean has a
    /// quarter of one pass's noise.
    pub(crate) const PASSES_TO_TIME_A_BATCH: usize = 16;
    /// Derived. The cost model is believed for batches up to this many times as large, so that drafts go on when
    /// two anchors take over the streams of a third.
    pub(crate) const BATCH_GROWTH: f32 = 1.6;
    /// Chosen. The share of a stream's slack that such an error may take. The rest covers small errors of the fit.
    pub(crate) const RISKED_SHARE: f32 = 0.92;
    /// Chosen. The share of a pass's fixed cost that each kind of draft may waste, pass after pass.
    pub(crate) const WASTE_SHARE: f32 = 0.02;
    /// Chosen. The most credit that the waste cap can save up, in passes. This much can be lost at
    /// once if peers that have been right begin to lie.
    pub(crate) const MAX_CREDIT_PASSES: f32 = 5.0;
    /// Derived. An account may prefill this many tokens beyond its share: one prompt of the usual
    /// greatest length.
    pub(crate) const PREFILL_BURST_TOKENS: f32 = 8192.0;
    /// Derived. A failover should take under 2 s on a CPU. Half a second goes to noticing it, and the rest
    /// to two passes of this length: the one that was lost, and one for the moved streams' last tokens.
    pub(crate) const LONGEST_PASS: Seconds = Seconds(0.75);
    /// Derived. The most time that a pass usually spends on prefill. It leaves two thirds of
    /// [`LONGEST_PASS`] for decoding, and for streams whose last tokens need more than one pass.
    pub(crate) const LONGEST_PREFILL: Seconds = Seconds(0.25);
    /// Chosen. A stream's sampling is ordinary if it takes no more than this many times as long as the
    /// cheapest stream's. Streams with the same settings differ by less.
    pub(crate) const ORDINARY_SAMPLING: f32 = 2.0;
    /// Measured. The costliest sampling settings take about this many times as long as the cheapest.
    pub(crate) const COSTLIEST_SAMPLING: f32 = 32.0;
    /// Derived. If moved streams need more than this many usual passes of prefill, they will pause for
    /// over 2 s, so passes of a second make no reply's pause the longest.
    pub(crate) const OUTAGE_PASSES: usize = 8;
    /// Derived. A standby prefills ahead until what it lacks of any one anchor's streams would take no
    /// longer than this. The rest of a failover takes about 0.6 s, of the 1 s that is promised.
    pub(crate) const STANDBY_BACKLOG: Seconds = Seconds(0.2);
    /// Measured. At peak load an anchor fills blocks at a third of the speed at which it can prefill.
    /// A link that is slower than that cannot mirror them all.
    pub(crate) const SLOW_LINK_SHARE: f32 = 1.0 / 3.0;
}

/// How much later than with no drafts first tokens may come. The benchmark allows 75 ms or half as long again
/// at the median, and a fifth longer for the slowest.
pub(crate) mod first_tokens {
    use crate::seconds::Seconds;

    /// Chosen. Prompts are a burst while they would take longer than this by themselves, which is two of the
    /// largest usual chunks.
    pub(crate) const BURST_BACKLOG: Seconds = Seconds(0.5);
    /// Chosen. A backlog that lasts for longer is an overload. Admission lets no request wait for over 5 s.
    pub(crate) const LONGEST_BURST: Seconds = Seconds(8.0);
    /// Chosen in rehearsals. A backlog's last prompts may wait for this share longer. The rest of the fifth
    /// covers what the estimate leaves out.
    pub(crate) const BURST_DELAY: f32 = 0.15;
    /// Chosen. All of that delay is allowed if streams gain this many tokens a pass, and none if they gain one.
    pub(crate) const FULL_DELAY_TOKENS: f32 = 1.5;
    /// Chosen in rehearsals. Outside bursts, passes may take this many times as long as with no drafts.
    pub(crate) const LONGER_TIMES: f32 = 1.35;
    /// Derived. They may also take this much longer, since a prompt waits for about two of them.
    pub(crate) const LONGER_BY: Seconds = Seconds(0.035);
    /// Chosen in rehearsals. Where passes take longer, streams rest in one that has prompts, if it then
    /// yields this share of what it would have.
    pub(crate) const HURRIED_YIELD: f32 = 0.8;
}

/// How the anchor drafts from text that repeats within a chat.
pub(crate) mod lookup {
    /// Chosen. What is claimed of a token that follows a match of at least each length. Each claim lies in a
    /// band of its own, so its true chance is learnt apart from the others.
    pub(crate) const CONFIDENCES: [(usize, f32); 6] =
        [(2, 0.25), (3, 0.4), (4, 0.6), (6, 0.8), (9, 0.9), (16, 0.97)];
    /// Bound. The longest match that is measured, and the most tokens that are drafted from one.
    pub(crate) const MAX_TOKENS: usize = 16;
    /// Bound. Only this much of the end of a text is searched.
    pub(crate) const SEARCHED_TOKENS: usize = 8192;
    /// Bound. Only this many of the latest matches are compared.
    pub(crate) const MAX_MATCHES: usize = 32;
    /// Bound. A token that is less likely than this is not offered.
    pub(crate) const LEAST_CHANCE: f32 = 0.05;
}

/// How the anchor decides whether peers make replies faster.
pub(crate) mod peers_gain {
    /// Chosen. Peers are shown chats freely only while they should make replies this many times as fast.
    pub(crate) const LEAST_GAIN: f32 = 1.03;
    /// Chosen in rehearsals. Once that has failed, they must promise this much.
    pub(crate) const GAIN_TO_LIFT: f32 = 1.06;
    /// Chosen. The share of the difference by which one review moves the prediction. There are about ten a second.
    pub(crate) const REVIEW_SMOOTHING: f32 = 0.1;
    /// Chosen. Speed-ups are measured over blocks of this many passes, which are nearly independent.
    pub(crate) const BLOCK_PASSES: u32 = 32;
    /// Chosen. About how many blocks a mean remembers.
    pub(crate) const MEMORY_BLOCKS: f32 = 24.0;
    /// Chosen in rehearsals. Peers that promise some gain, but too little, keep their chats for this many blocks.
    pub(crate) const PATIENCE_BLOCKS: u32 = 6;
    /// Chosen. The outlook counts as this many blocks.
    pub(crate) const PRIOR_BLOCKS: f32 = 6.0;
    /// Measured in rehearsals. The share by which the outlook is typically wrong before it has been corrected.
    pub(crate) const OUTLOOK_ERROR: f32 = 0.06;
    /// Measured in rehearsals. The outlook leaves out the wait between passes, and so is about this share too
    /// high with peers or without.
    pub(crate) const SHARED_SHORTFALL: f32 = 0.04;
    /// Chosen. A block counts only if its load is within this share of the last one's, or within one stream.
    pub(crate) const STEADY_LOAD: f32 = 0.15;
    /// Chosen. The corrections for one power of two of streams are used until the load is this many powers away.
    pub(crate) const LOAD_REACH: f32 = 0.9;
    /// Bound. Corrections are kept for this many powers of two of streams.
    pub(crate) const LOADS: usize = 10;
}
