//! Patrons send the costly schemas to a real cluster, which must keep serving others meanwhile.

use futures::future::{join_all, join3};
use lab::client::{Client, Exchange, Outcome};
use lab::cluster::{Cluster, Settings};
use lab::oracle::Oracle;
use lab::workload::Workload;
use serde_json::{Value, json};
use stand_in::Weights;
use tokio_util::sync::CancellationToken;

use super::{forces_megabytes_after, nested_arrays, wide_object};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");

async fn send(client: &Client, number: u64, schema: Option<Value>) -> Exchange {
    let mut request = Workload::new(Weights::built_in(), 1).request(number);
    request.chat.json_schema = schema.map(|schema| schema.to_string());
    request.chat.max_tokens = Some(600);
    client.send(request, &CancellationToken::new()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn costly_schemas_get_errors_while_other_replies_stay_exact_through_a_failover() {
    let folder = tempfile::tempdir().unwrap();
    let settings = Settings { cost: "fast".into(), ..Settings::new(PROGRAM, folder.path()) };
    let cluster = Cluster::start(&settings).await.unwrap();
    let manifest = cluster.manifest();
    let keys = Client::new(&manifest.urls, &manifest.api_keys);
    let mut patrons = keys.clone();
    patrons.as_patrons = true;

    let ordinary = [None, Some(wide_object()), Some(json!({"type": "object"}))].into_iter().cycle();
    let honest = join_all((0..18).zip(ordinary).map(|(number, it)| send(&keys, number, it)));
    let refused = join_all([10, 7].map(|levels| send(&patrons, 100, Some(nested_arrays(levels)))));
    let ended_then_a_kill = async {
        let late = |number| send(&patrons, number, Some(forces_megabytes_after(number as usize)));
        let ended = join_all((60..66).map(late)).await;
        cluster.kill("anchor-1").await.unwrap();
        ended
    };
    let (honest, refused, ended) = join3(honest, refused, ended_then_a_kill).await;

    for exchange in refused {
        assert_eq!(exchange.outcome, Outcome::Refused(400));
    }
    for exchange in ended {
        assert_eq!(exchange.outcome, Outcome::Broken(r#"Error("schema_too_costly")"#.into()));
    }
    for exchange in &honest {
        assert!(exchange.is_finished(), "{:?}", exchange.outcome);
    }
    assert_eq!(Oracle::new(PROGRAM).mismatches(&honest).await.unwrap(), [""; 0]);
    assert!(cluster.is_running("anchor-0") && cluster.is_running("anchor-2"));
}
