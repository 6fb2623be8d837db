use std::sync::Arc;

use protocol::drafting::{Hello, VERSION};
use stand_in::{StandInDraft, Weights};

use super::*;
use crate::Dialer;

/// What a terminal would join with, if anchors of this `vocabulary` offer no draft model.
async fn loaded_when_nothing_is_offered(vocabulary: Fingerprint) -> Option<Loaded> {
    let settings = Settings {
        availability: Availability::default(),
        hardware: DraftHardware { threads: None, instructions: None },
        memory_bytes: u64::MAX,
        disk_bytes: None,
        check_every: RECHECK_AFTER,
        fetches_all: false,
    };
    let (join_token, name, ticket, ready) = Default::default();
    let hello = Hello { version: VERSION, join_token, vocabulary, name, ticket, ready };
    let dialer = Dialer::new(Arc::new(link::Tcp), vec!["never dialled".into()], hello, 1);
    let cache = tempfile::tempdir().unwrap();
    let downloader = Downloader::new(dialer, cache.path().into());
    let stand_in: MakeStandIn<'_> = &|| {
        let model = StandInDraft::new(Weights::built_in(), 1.0);
        Ok((Box::new(model), Weights::built_in().tokenizer().fingerprint()))
    };
    let ((announced, loaded), obstacle) = (watch::channel(None), Cell::new(Notice::Loading));
    let mut supply = Supply::new(&settings, ModelThread::start(), announced, &obstacle);
    let catalog = Catalog { vocabulary, files: Vec::new(), is_complete: true };
    let keeping = supply.keep(&catalog, &downloader, stand_in);
    assert!(tokio::time::timeout(RECHECK_AFTER, keeping).await.is_err(), "the terminal gave up");
    loaded.borrow().clone()
}

/// Bug 1764. The anchors refuse it, and the list of terminals then blames its draft model.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it would join with the stand-in")]
async fn a_terminal_offers_the_stand_in_only_to_anchors_that_have_its_vocabulary() {
    let own = Weights::built_in().tokenizer().fingerprint();
    assert!(loaded_when_nothing_is_offered(own).await.is_some());
    let loaded = loaded_when_nothing_is_offered(Fingerprint([7; 16])).await;
    assert!(
        loaded.is_none(),
        "it would join with the stand-in, although the anchors have another model"
    );
}
