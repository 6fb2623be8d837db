//! The chat page's documents, and what a stream records of the passages that it was given.

use protocol::documents::{Document, DocumentChange, Grounding, MAX_BYTES};
use protocol::export::Export;
use protocol::page::{Page, PageChange, PageRefusal};

use super::changes::operator;
use super::*;

const DONE: Outcome = Outcome::PageChanged(Ok(()));

impl Cluster {
    /// A change that the operator of this name asks for now.
    pub(super) fn document_change(&self, asker: &str, name: &str, text: Option<&str>) -> Command {
        let (id, document) = (self.change_id(asker), text.map(Document::new));
        Command::ChangeDocument(DocumentChange { id, name: name.into(), document })
    }

    fn set_document(&mut self, name: &str, text: Option<&str>) -> Outcome {
        self.apply(self.document_change("ann", name, text))
    }

    fn documents(&self) -> Vec<String> {
        self.state.settings().page().documents.iter().map(|(name, _)| name.clone()).collect()
    }
}

fn cluster() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.apply(Command::Import(Export::of([operator("ann")])));
    cluster
}

#[test]
fn a_late_copy_of_an_addition_does_not_bring_back_a_document_and_only_an_operator_adds_one() {
    let mut cluster = cluster();
    let addition = cluster.document_change("ann", "a.txt", Some("Open."));
    assert_eq!([cluster.apply(addition.clone()), cluster.set_document("a.txt", None)], [DONE; 2]);
    assert_eq!(cluster.apply(addition), DONE);
    let refused = cluster.apply(cluster.document_change("eve", "b.txt", Some("Closed.")));
    assert_eq!(refused, Outcome::PageChanged(Err(PageRefusal::NotAnOperator)));
    assert_eq!(cluster.documents(), [""; 0]);
}

#[test]
fn saving_the_pages_other_settings_keeps_its_documents() {
    let mut cluster = cluster();
    cluster.set_document("a.txt", Some("Open."));
    let page = Page { system_prompt: "Be kind.".into(), ..Page::default() };
    let change = PageChange { id: cluster.change_id("ann"), replaces: None, page };
    assert_eq!(cluster.apply(Command::ChangePage(change)), DONE);
    assert_eq!(cluster.documents(), ["a.txt"]);
}

#[test]
fn a_document_beyond_the_limit_is_refused_but_one_that_replaces_another_has_its_room() {
    let mut cluster = cluster();
    assert_eq!(cluster.set_document("a.txt", Some(&"a".repeat(MAX_BYTES))), DONE);
    let full = Outcome::PageChanged(Err(PageRefusal::Full));
    assert_eq!(cluster.set_document("b.txt", Some("b")), full);
    assert_eq!(cluster.set_document("a.txt", Some(&"b".repeat(MAX_BYTES))), DONE);
    assert_eq!(cluster.documents(), ["a.txt"]);
}

#[test]
fn a_copy_of_changes_has_only_the_new_texts_and_is_no_use_to_a_ledger_that_lacks_the_others() {
    let mut cluster = cluster();
    let mut with = |name, text| {
        cluster.set_document(name, Some(text));
        Export { page: cluster.state.settings().page().verified().clone(), ..Export::default() }
    };
    let (earlier, later) = (with("a.txt", &"a".repeat(10_000)), with("b.txt", "b"));
    let changes = later.since(&earlier);
    assert!(protocol::encoded_len(&changes) < 100);
    assert!(protocol::encoded_len(&later.page.announced()) < 100);
    assert_eq!(changes.clone().completed_from(&earlier.page), Some(later));
    assert_eq!(changes.completed_from(&Page::default()), None);
}

#[test]
fn a_repeat_that_was_given_other_passages_is_the_same_request_in_the_same_chat() {
    let given = |text: &'static str| {
        let grounding = Grounding { preamble: text.into(), label: text.into() };
        let opening = OpenStream { grounding: Some(grounding.into()), ..opening(1) };
        request_with(&opening, vec![Token(7); 4])
    };
    let (first, plain) = (given("Open."), request_with(&opening(1), vec![Token(7); 4]));
    for other in [given("Closed."), plain] {
        assert_eq!((first.body, first.turn()), (other.body, other.turn()));
    }
    assert_eq!(first.label, "Open.");
}
