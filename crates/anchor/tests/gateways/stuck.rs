//! A gateway that stops reading. This needs real sockets, whose buffers fill.

use std::sync::Arc;

use draftmesh_anchor::gateways::{self, GatewayService, RequestTokenizer, Tokenizing};
use draftmesh_anchor::main_loop::StatusClient;
use ledger::{Ledger, Settings};
use link::{Identity, Links, Purpose, Tcp};
use model::{Fingerprint, Token};
use prometheus_client::registry::Registry;
use protocol::serving::{FromGateway, ToGateway};
use protocol::{AnchorId, Append, Epoch, Position, StreamId};
use replication::MemoryDisk;
use stand_in::Weights;

use crate::cluster::opening;

#[tokio::test]
async fn a_gateway_that_stops_reading_is_hung_up_on_rather_than_queued_for() {
    let (anchor, stream) = (AnchorId(0), StreamId(1));
    let links = Links::new(Arc::new(Tcp), Identity::unchecked());
    let mut incoming = links.listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = incoming.address().unwrap();
    let settings = Settings::new(anchor, [(anchor, address.clone())].into(), 10_000);
    let (disk, registry) = (Arc::new(MemoryDisk::new()), &mut Registry::default());
    let started = Ledger::start(settings, Fingerprint([0; 16]), links.clone(), disk, registry);
    let (ledger, mut ownership) = started.await.unwrap();
    ledger.serving().wait_for(|&serving| serving).await.unwrap();

    let tokenizer = Arc::new(RequestTokenizer::new(
        Weights::built_in().tokenizer(),
        8192,
        Tokenizing::OnThreads,
    ));
    let (status_client, _) = StatusClient::new(Default::default());
    let service = GatewayService {
        default_limit: model::DEFAULT_MAX_TOKENS,
        terminals: Default::default(),
        histories: Default::default(),
        borrower: directory::Borrower::new(ledger.clone(), links.clone(), &mut Default::default())
            .0,
        cache_tokens: 400_000,
        anchor,
        model_name: String::new(),
        instructions: None,
        ledger: ledger.clone(),
        tokenizer,
        status_client,
        context_tokens: 1024,
    };
    let (dialled, (_, accepted)) =
        tokio::join!(links.dial(&address, Purpose::Gateway), incoming.next());
    let served = tokio::spawn(gateways::serve(Arc::new(service), accepted));
    let (mut sender, _unread) = dialled.unwrap().split::<FromGateway, ToGateway>();
    let mut opening = opening(stream.0);
    opening.chat.max_tokens = Some(8000);
    sender.send(&FromGateway::Open { request_id: 0, opening }).await.unwrap();
    ownership.recv().await;

    let (from, tokens) = (Position(0), vec![Token(1000); 7000]);
    ledger.append(vec![Append {
        stream,
        epoch: Epoch(0),
        from,
        tokens,
        logprobs: Vec::new(),
        drafted_by: Vec::new(),
        finish: None,
        cached_tokens: 0,
    }]);
    let follow = FromGateway::Follow { stream, from, key: None };
    // Each follow asks for the whole reply again.
    while sender.send(&follow).await.is_ok() {
        tokio::task::yield_now().await;
    }
    served.await.unwrap();
}
