//! Streams take turns when the KV caches have become too small for them all.

use super::*;

/// A full cluster, whose anchors have been restarted with caches of this size.
fn shrunken(cache_tokens: u64, prompt_tokens: usize) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.submit_all((0..300).map(|number| {
        let mut opening = opening_by(CallerId(number.into()), number.into());
        opening.chat.max_tokens = Some(4_000 + number * 37 % 1_000);
        request_with(&opening, vec![Token(number); prompt_tokens])
    }));
    for anchor in 0..3 {
        cluster.apply(Command::Join(Join { cache_tokens, ..join(anchor) }));
    }
    cluster
}

/// Gives a token to each stream whose owner has had time to prefill it, one stream after another.
fn decode(cluster: &mut Cluster, ready: &mut BTreeMap<(AnchorId, StreamId, Epoch), Duration>) {
    let (now, mut appends) = (cluster.state.now(), Vec::new());
    for (&id, stream) in cluster.state.streams().running().iter().filter(|it| !it.1.orphaned) {
        let owner = stream.placement.owner;
        if !ready.contains_key(&(owner, id, stream.epoch)) {
            let queue = ready.iter().filter(|it| it.0.0 == owner).map(|it| *it.1);
            let prefill = stream.text_tokens() as f32 / MEASURED.prefill_tokens_per_s;
            let at = queue.fold(now, Duration::max) + SECOND.mul_f32(prefill);
            ready.insert((owner, id, stream.epoch), at);
        }
        if ready[&(owner, id, stream.epoch)] <= now {
            let next = stream.reply.len() as u32;
            appends.push(append(id.0, stream.epoch.0, next..next + 1));
        }
    }
    appends.into_iter().for_each(|append| cluster.append(append));
}

#[test]
fn however_far_the_caches_shrink_no_stream_waits_90_s_and_none_is_overfilled() {
    for (cache_tokens, prompt_tokens) in
        [(8_192, 20), (8_192, 3_000), (40_000, 3_000), (200_000, 500)]
    {
        let (mut cluster, mut ready) = (shrunken(cache_tokens, prompt_tokens), BTreeMap::new());
        for _ in 0..200 * SECOND.as_millis() / TICK.as_millis() {
            cluster.run(TICK, &[0, 1, 2]);
            decode(&mut cluster, &mut ready);
            let (state, mut reserved) = (&cluster.state, [0; 3]);
            for stream in state.streams().running().values() {
                assert!(stream.waited(state.now()) < 90 * SECOND, "in caches of {cache_tokens}");
                if !stream.orphaned {
                    reserved[stream.placement.owner.0 as usize] += stream.request.reservation(1);
                }
            }
            assert!(reserved.iter().all(|&tokens| tokens <= cache_tokens), "{reserved:?}");
        }
    }
}
