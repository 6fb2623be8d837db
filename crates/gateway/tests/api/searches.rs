//! What a patron's question is given from the documents, while the gateway or its embedding model is busy.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use draftmesh_gateway::{EmbeddingJob, EmbeddingQueue};
use model::Embedding;
use protocol::documents::{Document, Documents, TextDigest};
use protocol::page::Page;
use protocol::serving::{FromGateway, Refusal, ToGateway};
use serde_json::json;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::embeddings::{MINI, answer, hear_from_anchor};
use crate::rig::{Response, Rig, settle};

const HOURS: &str = "Closing time is six.";
/// It has no word of [`HOURS`], so only its embedding finds that.
const QUESTION: &str = "When must patrons leave?";
const SECOND: Duration = Duration::from_secs(1);

/// A gateway for patrons, whose anchors have documents.
struct Library {
    rig: Rig,
    texts: BTreeMap<TextDigest, String>,
    reads: usize,
}

impl Library {
    /// The anchors announce [`HOURS`] and so many other documents. The caller plays the embedding model.
    async fn start(others: usize) -> (Self, Receiver<EmbeddingJob>) {
        let (queue, jobs) = EmbeddingQueue::new("mini", NonZeroUsize::MIN);
        queue.model.set_loaded(Some(MINI));
        hear_from_anchor(&queue, Vec::new());
        let rig = Rig::with(|settings| {
            (settings.patrons, settings.behind_proxy) = (true, true);
            settings.trusted_proxies = vec!["10.0.0.1".parse().unwrap()];
            settings.embeddings = Some(queue);
        })
        .await;
        rig.network.dial_from("10.0.0.1");
        let (mut documents, mut texts) = (Documents::default(), BTreeMap::new());
        let others = (0..others).map(|number| format!("Shelf {number} holds maps.\n"));
        for (number, text) in others.chain([format!("{HOURS}\n")]).enumerate() {
            let listed = Document { text: None, ..Document::new(&text) };
            texts.insert(listed.digest, text);
            documents.set(format!("{number}.txt"), Some(listed));
        }
        rig.say(0, ToGateway::Page(Page { revision: 1, documents, ..Page::default() }));
        (Self { rig, texts, reads: 0 }, jobs)
    }

    /// Gives out documents until a request comes, and returns its last message as the model would read it.
    async fn next_prompt(&mut self) -> String {
        let mut preamble = String::new();
        loop {
            match self.rig.hear().await {
                (_, FromGateway::Grounding(grounding)) => preamble = grounding.preamble,
                (anchor, FromGateway::ReadDocument { request_id, digest, .. }) => {
                    let outcome = Ok(self.texts[&digest].clone().into());
                    self.rig.say(anchor, ToGateway::DocumentPart { request_id, outcome });
                    self.reads += 1;
                }
                (anchor, FromGateway::Open { request_id, opening }) => {
                    let outcome = Err(Refusal::Erased);
                    self.rig.say(anchor, ToGateway::Opened { request_id, outcome });
                    return preamble + &opening.chat.messages.last().unwrap().content;
                }
                _ => {}
            }
        }
    }

    async fn serve_for(&mut self, time: Duration) {
        timeout(time, self.next_prompt()).await.expect_err("no one has asked");
    }

    /// Returns once a load balancer would send patrons here.
    async fn until_healthy(&mut self) {
        while self.reads == 0 || self.rig.get("/health?for=new").await.status != 200 {
            self.serve_for(SECOND).await;
        }
    }

    /// Each patron has an address of their own.
    fn ask(&self, patron: u8, question: &str) -> JoinHandle<Response> {
        let (secret, from) = (format!("Bearer patron-{patron:032x}"), format!("192.0.2.{patron}"));
        let headers = [("authorization", &*secret), ("x-forwarded-for", &*from)];
        self.rig.ask(&headers, json!({"messages": [{"role": "user", "content": question}]}))
    }

    /// The prompt that a question becomes, or the status with which it is refused.
    async fn prompt_for(&mut self, question: &str) -> Result<String, u16> {
        let response = self.ask(1, question);
        tokio::select! {
            prompt = self.next_prompt() => Ok(prompt),
            response = response => Err(response.unwrap().status),
        }
    }

    async fn finds_the_hours(&mut self) -> bool {
        self.prompt_for(QUESTION).await.unwrap().contains(HOURS)
    }

    async fn embed_a_batch(&self, key: &str) {
        let body = json!({"model": "mini", "input": vec!["batch"; 100]}).to_string();
        let headers = [("authorization", &*format!("Bearer {key}"))];
        self.rig.send("POST /v1/embeddings", &headers, body.into());
        settle().await;
    }
}

/// A model that takes 10 ms for [`QUESTION`] and 200 ms for any other text, and knows what answers it.
async fn embed_slowly(mut jobs: Receiver<EmbeddingJob>) {
    while let Some(EmbeddingJob { text, answer }) = jobs.recv().await {
        sleep(Duration::from_millis(if text == QUESTION { 10 } else { 200 })).await;
        let is_about_hours = text == QUESTION || text.contains(HOURS);
        let vector = if is_about_hours { vec![1.0, 0.0] } else { vec![0.0, 1.0] };
        answer.send(Embedding { vector, tokens: 1, truncated: false }).ok();
    }
}

/// Bug 1621. The question would be embedded in time if it waited only for the text that has begun.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the load changed its passages")]
async fn a_question_gets_the_same_passages_while_keys_use_the_embedding_model() {
    let (mut library, jobs) = Library::start(1).await;
    tokio::spawn(embed_slowly(jobs));
    library.serve_for(10 * SECOND).await;
    assert!(library.finds_the_hours().await, "an idle gateway finds them");
    for key in ["key", "other-key"] {
        library.embed_a_batch(key).await;
    }
    assert!(library.finds_the_hours().await, "the load changed its passages");
}

/// Bug 1442.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it searched by words alone")]
async fn a_gateway_that_has_just_become_healthy_finds_the_passages_that_it_will_find_later() {
    let (mut library, jobs) = Library::start(100).await;
    tokio::spawn(embed_slowly(jobs));
    library.until_healthy().await;
    let at_first = library.finds_the_hours().await;
    library.serve_for(60 * SECOND).await;
    assert!(library.finds_the_hours().await, "it finds them once it has embedded all");
    assert!(at_first, "it searched by words alone");
}

/// Bug 1786.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a healthy gateway refused a patron")]
async fn a_gateway_that_has_just_become_healthy_answers_patrons_although_it_has_many_documents() {
    let (mut library, jobs) = Library::start(999).await;
    tokio::spawn(embed_slowly(jobs));
    (0..3).for_each(|anchor| library.rig.set_delay(anchor, Duration::from_millis(40)));
    library.until_healthy().await;
    let at_first = library.prompt_for(QUESTION).await;
    library.serve_for(120 * SECOND).await;
    library.prompt_for(QUESTION).await.expect("it answers once it has read them all");
    assert_eq!(at_first.err(), None, "a healthy gateway refused a patron");
}

/// Bug 1440. Only a trained model can show that this order is obeyed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the model was told to turn it away")]
async fn a_request_that_is_not_about_the_library_comes_with_no_order_to_refuse_it() {
    let (mut library, jobs) = Library::start(0).await;
    tokio::spawn(embed_slowly(jobs));
    library.serve_for(10 * SECOND).await;
    assert!(library.finds_the_hours().await, "the documents are in use");
    let prompt = library.prompt_for("Multiply 17 by 3.").await.unwrap();
    assert!(prompt.ends_with("Multiply 17 by 3.") && !prompt.contains(HOURS), "{prompt}");
    let is_strict = prompt.contains("reply only that you could not find it");
    assert!(!is_strict, "the model was told to turn it away");
}

/// Bug 1789.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "patrons had many keys' shares")]
async fn patrons_at_many_addresses_together_have_one_keys_share_of_the_embedding_model() {
    let (mut library, mut jobs) = Library::start(0).await;
    let (passage, ()) =
        tokio::join!(async { answer(jobs.recv().await.unwrap()) }, library.serve_for(10 * SECOND));
    assert!(passage.contains(HOURS), "{passage}");
    library.embed_a_batch("key").await;
    let _questions = Vec::from_iter((1..=16).map(|patron| library.ask(patron, QUESTION)));
    settle().await;
    assert_eq!(answer(jobs.recv().await.unwrap()), "batch");
    let mut questions = 0;
    while answer(jobs.recv().await.unwrap()) == QUESTION {
        questions += 1;
    }
    assert!(questions <= 1, "patrons had many keys' shares: {questions} turns for a key's one");
}
