//! The OpenAI-compatible HTTP server.
//!
//! A gateway keeps nothing that a stream needs. It holds the client's socket while anchors come
//! and go behind it, so that a stock client sees a failover only as a pause.
//!
//! Each module imports only those below it in this table.
//!
//! | module | what it does |
//! |---|---|
//! | `server`, `routes` | accept connections, and send each request to its handler |
//! | `cors` | which other origins' pages may call |
//! | `openapi`, `health` | the description of the API; whether a request would be served |
//! | `pages` | the dashboard and the chat page |
//! | `admin` | the operator's API: the overview, a day of history, the daily totals, terminals, keys, the chat page's settings |
//! | `openai` | OpenAI's wire formats; knows nothing of anchors |
//! | `anthropic` | Anthropic's wire format for the same streams |
//! | `models` | lists the models, in either format |
//! | `opening` | takes a request of any API to its stream, and charges its caller |
//! | `erasing`, `tokenizing` | the other work that several APIs share |
//! | `keep_alive` | shows a client that asks for it that its unstreamed reply is still coming |
//! | `auth` | API keys, the operator's key, and patrons |
//! | `request` | reads what a request for a reply asks, whichever API it came through |
//! | `state`, `settings` | what every handler can reach; how the gateway is set up |
//! | `shutdown` | waits for a load balancer and for running replies before the gateway stops |
//! | `monitor` | collects the reports of all anchors and gateways, and keeps a day of history |
//! | `documents` | finds the passages of the library's documents that fit a question, and words them for the model |
//! | `embedding_queue` | shares the workers of the embedding model, or of the reranker, between keys |
//! | `embedding_model` | whether that model has loaded, and has the files that the ledger records |
//! | `limits` | quotas, rate limits, and bounds on connections and memory |
//! | `http` | the errors, headers and server-sent events that all the APIs share |
//! | `service` | sends each request to its cell, or to the one cluster, and finds out how private its chat is; knows nothing of HTTP |
//! | `routing` | decides which cell that is; does no I/O |
//! | `upstream` | opens and follows one cluster's streams across failovers; knows nothing of HTTP |
//! | `history` | the digests by which a chat's history is recognised; does no I/O |
//! | `metrics`, `spreadsheet` | what the gateway counts; writes CSV |

mod admin;
mod anthropic;
mod auth;
mod cors;
mod documents;
mod embedding_model;
mod embedding_queue;
mod erasing;
mod health;
mod history;
mod http;
mod keep_alive;
mod limits;
mod metrics;
mod models;
mod monitor;
mod openai;
mod openapi;
mod opening;
mod pages;
mod request;
mod routes;
mod routing;
mod server;
mod service;
mod settings;
mod shutdown;
pub mod spreadsheet;
mod state;
mod tokenizing;
mod upstream;

use std::io;
use std::sync::Arc;

use link::{Identity, Links, Network};
use prometheus_client::registry::Registry;
use protocol::usage::LAST_REPORT_TIMEOUT;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub use admin::daily_totals::report as usage;
pub use admin::documents as document_list;
pub use auth::Operator;
pub use embedding_model::{EmbeddingModel, EncoderSummary};
pub use embedding_queue::{EmbeddingJob, EmbeddingQueue, RerankQueue};
pub use http::error::{ApiError, ErrorBody};
pub use limits::proxies::TrustedProxy;
pub use monitor::overview;
pub use monitor::terminals::list as terminal_list;
pub use openai::oracle::{describe_reply, parse_chat};
pub use request::FieldNames;
pub use settings::{PageOptions, Settings};
pub use upstream::{Histories, REDIAL_AFTER};

use crate::embedding_model::follow_ledger;
use crate::metrics::Metrics;
use crate::service::Service;
use crate::state::Gateway;
use crate::upstream::{Contacts, Shared};

/// Serves clients until `stop` resolves and their replies have finished. Fails if it cannot listen.
///
/// The metrics are registered before this returns, so that the registry can be served while the
/// gateway runs.
pub fn run<Stop: Future<Output = ()>>(
    settings: Settings,
    network: Arc<dyn Network>,
    identity: Identity,
    registry: &mut Registry,
    stop: Stop,
) -> impl Future<Output = io::Result<()>> + use<Stop> {
    let metrics = Arc::new(Metrics::new(registry));
    async move {
        let listener = network.listen(&settings.listen).await?;
        tracing::info!(address = listener.address()?, "the gateway is listening");
        let tls = settings.certificate.clone().unwrap_or_else(|| identity.clients_acceptor());
        let links = Links::new(network, identity.clone());
        let (service, _connections) = connect(&settings, links, metrics.clone());
        let (gateway, mut tasks) = (Gateway::new(service, &settings, identity), JoinSet::new());
        tasks.spawn(documents::keep_current(gateway.documents.clone()));
        if let Some(name) = settings.name.clone() {
            tasks.spawn(gateway.service.clone().keep_reporting_usage());
            if let Some(queue) = settings.embeddings.clone() {
                let service = gateway.service.clone();
                tasks.spawn(async move { follow_ledger(&queue.model, &service).await });
            }
            tasks.spawn(admin::sample(gateway.clone(), name));
        }
        let router = routes::router(gateway.clone(), metrics, &settings);
        server::serve(listener, tls, router, &settings, gateway.clone(), stop).await;
        if settings.name.is_some() {
            timeout(LAST_REPORT_TIMEOUT, gateway.service.report_usage()).await.ok();
        }
        Ok(())
    }
}

fn connect(
    settings: &Settings,
    links: Links,
    metrics: Arc<Metrics>,
) -> (Arc<Service>, JoinSet<()>) {
    let Settings { anchors, anchor_list, other_addresses, cluster, last_membership, .. } =
        settings.clone();
    let contacts = Contacts { anchors, anchor_list, other_addresses, cluster, last_membership };
    let Settings { layout, histories, keys, max_connections, .. } = settings.clone();
    let shared =
        Shared::new(layout, histories, keys, max_connections, links.delays().clone(), metrics);
    let runtime = settings.links_runtime.clone().unwrap_or_else(Handle::current);
    Service::connect(contacts, shared, links, runtime, settings.seed)
}
