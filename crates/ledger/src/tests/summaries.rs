//! What the ledger keeps of how a reply was made.

use protocol::serving::Summary;

use super::*;

impl Cluster {
    /// Sends an append as an anchor does under `version`, through the log's encoding.
    pub(super) fn append_at(&mut self, version: u32, time: u64, append: Append) {
        let owner = self.owner(append.stream.0);
        let heartbeat = Heartbeat { appends: vec![append], ..self.heartbeat(owner) };
        let logged = protocol::encode(&Command::heartbeat(heartbeat, time, version));
        self.apply(protocol::decode(&logged).unwrap());
    }

    fn summary(&self, stream: u128, key: Option<SealKey>) -> Option<Summary> {
        let read = Committed::read(&self.state, StreamId(stream), key, Position(0), usize::MAX);
        read.unwrap().summary().map(|(_, summary)| summary)
    }
}

#[test]
fn a_reply_keeps_the_cached_tokens_of_its_first_owner_through_a_failover() {
    for seal in [None, Some(SealKey([1; 32]))] {
        let mut cluster = Cluster::new();
        cluster.open(&OpenStream { seal, ..opening(1) }).unwrap();
        cluster.append_at(22, 5, Append { cached_tokens: 16, ..append(1, 0, 0..2) });
        assert_eq!(cluster.summary(1, seal), None);
        cluster.crash(cluster.owner(1));
        let rest = Append { cached_tokens: 32, ..append(1, cluster.running(1).epoch.0, 0..4) };
        cluster.append_at(22, 9, ending(Finish::Stop, rest));
        let summary = Summary { cached_tokens: 16, max_tokens: MAX_TOKENS, completed: 9 };
        assert_eq!(cluster.summary(1, seal), Some(summary));
    }
}

#[test]
fn a_reply_that_ends_under_the_earlier_version_has_no_summary() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    let whole = Append { cached_tokens: 16, ..append(1, 0, 0..2) };
    cluster.append_at(21, 5, ending(Finish::Stop, whole));
    assert_eq!(cluster.progress(1), Some((2, finished(Finish::Stop))));
    assert_eq!(cluster.summary(1, None), None);
}

#[test]
fn a_control_token_that_a_stop_string_spells_is_delivered_as_that_spelling() {
    let mut cluster = Cluster::new();
    let mut request = request(&opening(1));
    std::sync::Arc::make_mut(&mut request.generation).spell(vec![(Token(1), "<|a b|>".into())]);
    cluster.submit(request).unwrap();
    let spelling = |cluster: &Cluster| cluster.read(1, None).unwrap().pieces[1].bytes.clone();
    cluster.append_at(22, 0, append(1, 0, 0..2));
    assert_eq!(spelling(&cluster), b"<|a b|>");
    cluster.act(1, StreamAction::Cancel).unwrap();
    assert_eq!(spelling(&cluster), b"<|a b|>");
}
