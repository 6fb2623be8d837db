//! An anchor that has lost touch says that it serves until its timeouts run out. No answer relies on that.

use protocol::StreamId;
use protocol::serving::{Refusal, StreamAction};

use crate::cluster::{Cluster, Gateway, act, host, opening};

#[test]
fn a_cut_off_anchor_that_still_serves_neither_finds_an_erased_stream_nor_denies_a_new_one() {
    Cluster::start().run(async {
        let mut current = Gateway::served_by(0).await;
        current.open(opening(1)).await.unwrap();
        let mut early = Gateway::served_by(2).await;
        early.send(act(StreamId(1), StreamAction::Find)).await;
        early.answer().await.unwrap();

        (0..2).for_each(|other| turmoil::hold(host(other), host(2)));
        current.send(act(StreamId(1), StreamAction::Erase)).await;
        assert_eq!(current.answer().await.unwrap_err(), Refusal::Erased);
        current.open(opening(2)).await.unwrap();

        let mut stale = Gateway::served_by(2).await;
        for stream in [1, 2].map(StreamId) {
            stale.send(act(stream, StreamAction::Find)).await;
        }
        for _ in 0..2 {
            assert_eq!(stale.answer().await.unwrap_err(), Refusal::Unavailable);
        }
    });
}
