use std::time::{Duration, Instant};

use model::{Chat, Clock, Message, Model, Request, Role, Token};
use protocol::{OwnedStream, StreamId};
use stand_in::{Target, Weights};

use super::*;
use crate::fixtures::{cache, decoding, ms, owned, queued};
use crate::{Engine, KvCache, Policy, ProbeText};

const ORDINARY: Seconds = ms(0.2);
const COSTLY: Seconds = ms(7.0);
const PASSES: usize = 300;

fn request(seed: usize, model: &Target) -> Request {
    let messages = vec![Message::new(Role::User, "Hello")];
    let chat = Chat { ignore_eos: true, max_tokens: Some(1_000), ..Chat::new(messages) };
    chat.prepare(&*model.tokenizer(), 8192, seed as i64).unwrap()
}

/// Runs an anchor whose passes take 12 ms and then the time for sampling. Each stream is given as its
/// account and the time that one of its tokens takes to sample. Returns each stream's tokens, and the
/// longest of the passes in the second half of the run.
fn serve(streams: &[(u64, Seconds)]) -> (Vec<Vec<Token>>, Seconds) {
    serve_with_latecomers(streams, &[], 1)
}

/// The same, with `latecomers` that arrive halfway through the run, and each want only one token. The model
/// samples on so many `threads`.
fn serve_with_latecomers(
    first: &[(u64, Seconds)],
    latecomers: &[(u64, Seconds)],
    threads: u32,
) -> (Vec<Vec<Token>>, Seconds) {
    let streams = [first, latecomers].concat();
    let mut model = Target::new(Weights::built_in());
    let probe_text = ProbeText::new(&mut model, 0);
    let cache = KvCache::new(model.weights_fingerprint(), model.block_tokens(), 200_000);
    let mut engine = Engine::new(Policy::default(), model.tokenizer(), cache, probe_text);
    let mut now = Instant::now();
    let (mut replies, mut longest) = (vec![Vec::new(); streams.len()], Duration::ZERO);
    for pass in 0..PASSES {
        for (id, &(account, _)) in streams.iter().enumerate() {
            let (arrival, max_tokens) = if id < first.len() { (0, 1_000) } else { (PASSES / 2, 1) };
            if pass == arrival {
                let request = Request { max_tokens, ..request(id, &model) };
                let owned = OwnedStream::new(StreamId(id as u128), request);
                engine.take(OwnedStream { account: AccountId(account), ..owned }, now);
            }
        }
        let mut output = engine.plan(now).unwrap().run(&mut model, &Clock::stopped());
        for (part, outcome) in output.plan.parts.iter().zip(&mut output.outcomes) {
            let token = streams[part.stream.0 as usize].1;
            outcome.time = (token * outcome.tokens.len() as f32).duration();
        }
        let times = output.outcomes.iter().map(|outcome| outcome.time);
        output.sampling = (times.clone().sum::<Duration>() / threads).max(times.max().unwrap());
        let elapsed = ms(12.0).duration() + output.sampling;
        now += elapsed;
        longest = if pass < PASSES / 2 { Duration::ZERO } else { longest.max(elapsed) };
        for verified in engine.advance(output, elapsed, now).verified {
            replies[verified.stream.0 as usize].extend(verified.tokens);
        }
    }
    (replies, longest.into())
}

#[test]
fn costly_streams_take_turns_and_hardly_slow_an_ordinary_one_however_many_accounts_they_have() {
    for accounts in [1, 40] {
        let costly = (0..40).map(|id| (1 + id % accounts, COSTLY));
        let streams: Vec<_> = [(0, ORDINARY)].into_iter().chain(costly).collect();
        let (replies, longest) = serve(&streams);
        // One costly stream fills the share, and one may overrun it. All forty would take 280 ms.
        assert!(longest < ms(12.5) + COSTLY * 2.0, "a pass took {longest:?}");
        assert!(replies[0].len() > PASSES - 10);
        for (seed, reply) in replies.iter().enumerate().skip(1).step_by(13) {
            let mut model = Target::new(Weights::built_in());
            let request = request(seed, &model);
            assert!(model::generate(&mut model, &request).tokens.starts_with(reply));
        }
        assert!(replies.iter().all(|reply| reply.len() >= 5));
    }
}

#[test]
fn costly_streams_take_no_turns_if_the_models_threads_sample_them_all_within_the_share() {
    let streams = [&[(0, ORDINARY)][..], &[(1, ms(1.5)); 16]].concat();
    let fewest_tokens = |threads| {
        serve_with_latecomers(&streams, &[], threads).0.iter().map(Vec::len).min().unwrap()
    };
    assert!(fewest_tokens(1) < PASSES / 2 && fewest_tokens(8) > PASSES - 30);
}

#[test]
fn an_account_with_one_costly_stream_gets_as_many_turns_as_one_with_forty() {
    let (replies, _) = serve(&[&[(0, ORDINARY), (1, COSTLY)][..], &[(2, COSTLY); 40]].concat());
    assert!(replies[1].len() > PASSES * 4 / 10, "it had {} tokens", replies[1].len());
}

#[test]
fn a_flood_of_costly_first_tokens_is_spread_over_many_passes() {
    let latecomers = [&[(1, COSTLY); 100][..], &[(2, ORDINARY)]].concat();
    let (replies, longest) = serve_with_latecomers(&[(0, ORDINARY)], &latecomers, 1);
    // All hundred would take 700 ms.
    assert!(longest < ms(12.5) + COSTLY * 2.0, "a pass took {longest:?}");
    assert!(replies[1..].iter().all(|reply| reply.len() == 1));
}

#[test]
fn no_stream_is_held_back_if_all_are_equally_costly() {
    let (replies, _) = serve(&[(0, COSTLY), (1, COSTLY), (1, COSTLY), (2, COSTLY)]);
    assert!(replies.iter().all(|reply| reply.len() > PASSES - 10));
}

/// The room for drafts of an ordinary stream, and of a second whose last passes sampled in these times.
fn room_for_drafts(times: &[Seconds], pass: Seconds) -> [usize; 2] {
    let now = Instant::now();
    let [mut ordinary, mut other] = [0, 1].map(|id| decoding(owned(id, 20), now));
    ordinary.sampling.record(1, ORDINARY, now);
    times.iter().for_each(|&time| other.sampling.record(1, time, now));
    let mut streams = Streams::from([(ordinary.id, ordinary), (other.id, other)]);
    SamplingQueue::default().allot(&mut streams, pass);
    [0, 1].map(|id| streams[&StreamId(id)].room_for_drafts())
}

#[test]
fn a_costly_stream_gets_only_the_drafts_whose_sampling_fits_in_the_share() {
    let [unlimited, room] = room_for_drafts(&[COSTLY; 2], COSTLY * 3.0 / SHARE);
    assert!(unlimited > 10);
    assert_eq!((room, room_for_drafts(&[COSTLY; 2], COSTLY)[1]), (2, 0));
}

#[test]
fn a_stream_is_not_taken_for_costly_because_the_machine_once_paused() {
    let [unlimited, room] = room_for_drafts(&[ORDINARY, Seconds(1.0)], ms(12.0));
    assert_eq!(room, unlimited);
}

#[test]
fn costly_streams_do_not_lower_the_limit_on_another_accounts_first_tokens() {
    let (now, mut queue) = (Instant::now(), SamplingQueue::default());
    let pass = ORDINARY * COSTLIEST_SAMPLING * 4.5 / SHARE;
    let prompt = |id| OwnedStream { account: AccountId(1), ..owned(id, 20) };
    let prompts: Vec<_> = (1..10).map(|id| queued(prompt(id), &mut cache(), now)).collect();
    let first_tokens = [ORDINARY, COSTLY].map(|time| {
        let mut stream = decoding(OwnedStream { account: AccountId(2), ..owned(0, 20) }, now);
        stream.sampling.record(1, time, now);
        let mut streams = Streams::from([(stream.id, stream)]);
        queue.allot(&mut streams, pass);
        let mut waiting = prompts.iter().map(|stream| (stream, 20)).collect();
        queue.limit_first_tokens(&mut waiting, &streams, pass);
        waiting.len()
    });
    assert_eq!(first_tokens, [5, 5]);
}
