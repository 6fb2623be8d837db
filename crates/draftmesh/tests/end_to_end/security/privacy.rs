//! What peers, logs and metrics get to see.

use std::fs;

use futures::future::join_all;
use lab::cluster::{Node, Role};
use model::Token;
use protocol::Privacy::{self, Open, Private, Trusted};
use secrets::Folder;
use serde_json::{Value, json};
use stand_in::Weights;

use super::site::{Site, curl, printed, until};
use super::spy::Spies;

/// One request that was answered.
struct Exchange {
    /// How private it should have been.
    privacy: Privacy,
    /// A word that is in its chat and in no other.
    mark: String,
    /// The prompt, then the reply.
    text: Vec<Token>,
    reply: String,
    stream: u128,
}

/// The turns of one new chat. Each has fields to add, and how private that should leave it.
async fn converse(site: &Site, key: &str, turns: &[(Value, Privacy)]) -> Vec<Exchange> {
    let weights = Weights::built_in();
    let (mut messages, mut exchanges) = (Vec::new(), Vec::new());
    for (fields, privacy) in turns {
        let mark = format!("zq{:016x}", rand::random::<u64>());
        let content = format!("{mark} {}", weights.prose(rand::random(), 30));
        messages.push(json!({"role": "user", "content": content}));
        let mut body = json!({
            "model": "default",
            "messages": messages, "max_tokens": 60, "ignore_eos": true, "return_token_ids": true,
        });
        body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        let answer = printed(&mut site.chat(key, &body)).await;
        let answer: Value = serde_json::from_str(&answer).unwrap();
        let choice = answer.get("choices").map_or_else(|| panic!("{answer}"), |all| &all[0]);

        let (chat, ..) = gateway::parse_chat(body.to_string().as_bytes()).unwrap();
        let mut text = chat.prepare(&*weights.tokenizer(), 8192, 0).unwrap().prompt;
        text.extend(serde_json::from_value::<Vec<Token>>(choice["token_ids"].clone()).unwrap());
        let reply = choice["message"]["content"].as_str().unwrap().to_owned();
        let stream = answer["id"].as_str().unwrap().strip_prefix("chatcmpl-").unwrap();
        let stream = u128::from_str_radix(stream, 16).unwrap();
        messages.push(choice["message"].clone());
        exchanges.push(Exchange { privacy: *privacy, mark, text, reply, stream });
    }
    exchanges
}

/// Chats at once, made private in every way that a caller has. Each begins at least as private as `least`.
async fn every_kind_of_chat(
    site: &Site,
    [plain, trusted, private]: &[String; 3],
    least: Privacy,
) -> Vec<Exchange> {
    let (none, limited) = (json!({}), json!({"privacy": "trusted"}));
    let chats = [
        (plain, vec![(none.clone(), Open), (json!({"private": true}), Private)]),
        (plain, vec![(json!({"private": true}), Private), (none.clone(), Private)]),
        (plain, vec![(limited.clone(), Trusted), (none.clone(), Trusted)]),
        (trusted, vec![(json!({"privacy": "open"}), Trusted)]),
        (private, vec![(limited, Private)]),
        (plain, vec![(none, Open)]),
    ];
    let chats = chats
        .iter()
        .chain(&chats)
        .filter(|(_, turns)| turns[0].1 >= least)
        .map(|(key, turns)| converse(site, key, turns));
    join_all(chats).await.into_iter().flatten().collect()
}

/// The privacy of each patron's text that the spies were sent. Anything else must be a probe.
fn seen(spies: &Spies, exchanges: &[Exchange]) -> Vec<Privacy> {
    let tokenizer = Weights::built_in().tokenizer();
    let identify = |text: Vec<Token>| {
        // A later turn begins with an earlier one, and is never less private.
        let sources = exchanges.iter().filter(|exchange| exchange.text.starts_with(&text));
        let privacy = sources.map(|exchange| exchange.privacy).min();
        let bytes: Vec<u8> =
            text.iter().flat_map(|&token| tokenizer.bytes(token).to_vec()).collect();
        let words = String::from_utf8_lossy(&bytes);
        let is_probe = words.contains("just moved to the town") && !words.contains("zq");
        assert!(privacy.is_some() || is_probe, "a peer was sent: {words}");
        privacy
    };
    spies.texts().into_iter().filter_map(identify).collect()
}

/// The ways in which an id might be written.
fn spellings(id: u128, bytes: usize) -> [Vec<u8>; 5] {
    let little = id.to_le_bytes()[..bytes].to_vec();
    let big = little.iter().rev().copied().collect();
    [protocol::encode(&id), little, big, format!("{id:x}").into(), id.to_string().into()]
}

/// Starts two recording peers for each anchor, once the anchors accept `token`.
async fn recruit(site: &Site, token: &str, agreement: f32) -> Spies {
    // An anchor that has not yet heard of a token would refuse it for good.
    let mut spies = Spies::of_cluster(token);
    for address in site.peer_addresses().iter().flat_map(|address| [address, address]) {
        let before = spies.texts().len();
        spies.send(std::slice::from_ref(address), token, agreement);
        until(async || {
            if spies.peers.try_join_next().is_some() {
                spies.send(std::slice::from_ref(address), token, agreement);
            }
            spies.texts().len() > before
        })
        .await;
    }
    spies
}

/// Kills the first anchor that is seen to be running three streams, and returns its name.
async fn kill_a_busy_anchor(site: &Site) -> String {
    let (mut names, mut name) = ((0..3).cycle().map(|id| format!("anchor-{id}")), String::new());
    until(async || {
        name = names.next().unwrap();
        site.cluster.scrape(&name).await.unwrap().sum("vllm:num_requests_running") >= 3.0
    })
    .await;
    site.cluster.kill(&name).await.unwrap();
    name
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_are_sent_only_the_text_that_they_are_cleared_for_and_no_ones_identity() {
    let site = Site::start(3, |_| {}).await;
    let trusted_token = site.secrets("add", "join-token staff --trusted").await;
    let keys = [
        site.manifest.api_key.clone(),
        site.add_key("desk --privacy trusted").await,
        site.add_key("counsellor --privacy private").await,
    ];
    let ordinary = recruit(&site, &site.manifest.join_token, 0.9).await;
    let trusted = recruit(&site, &trusted_token, 0.9).await;
    let hopeless = recruit(&site, &trusted_token, 0.0).await;

    // First check that the peers do see the chats that they may. Otherwise their not seeing the
    // private ones would prove nothing.
    let mut exchanges = Vec::new();
    until(async || {
        exchanges.extend(every_kind_of_chat(&site, &keys, Open).await);
        seen(&ordinary, &exchanges).contains(&Open) && seen(&trusted, &exchanges).contains(&Trusted)
    })
    .await;
    // Placement keeps private chats apart from the others. So the second kill is among chats of which
    // none is open, to be sure that some of those move.
    for least in [Open, Trusted] {
        let (chats, killed) =
            tokio::join!(every_kind_of_chat(&site, &keys, least), kill_a_busy_anchor(&site));
        exchanges.extend(chats);
        site.cluster.restart(&killed).unwrap();
        let anchors = async || site.cluster.scrape_all(Role::Anchor).await;
        until(async || anchors().await.sum("draftmesh_serving") == 3.0).await;
    }

    assert_eq!(seen(&ordinary, &exchanges).into_iter().max(), Some(Open));
    assert_eq!(seen(&trusted, &exchanges).into_iter().max(), Some(Trusted));
    assert_eq!(seen(&hopeless, &exchanges), []);

    let grants = Folder::at(site.secrets_folder()).export().unwrap().keys;
    let caller = |key: &String| grants.find(key).unwrap().caller().0.into();
    let identities = (keys.iter().flat_map(|key| spellings(caller(key), 8)))
        .chain(keys.iter().map(|key| key.clone().into()))
        .chain(exchanges.iter().flat_map(|exchange| spellings(exchange.stream, 16)));
    let traffic = [ordinary.tapes(), trusted.tapes(), hopeless.tapes()].concat().concat();
    for identity in identities {
        assert!(!traffic.windows(identity.len()).any(|bytes| bytes == identity));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_is_less_private_than_its_cluster() {
    for floor in [Trusted, Private] {
        let rewire = |node: &mut Node| {
            if node.role == Role::Anchor {
                node.command.extend(["--privacy".into(), floor.to_string()]);
            }
        };
        let site = Site::start(1, rewire).await;
        let ordinary = recruit(&site, &site.manifest.join_token, 0.9).await;
        let token = site.secrets("add", "join-token staff --trusted").await;
        let trusted = recruit(&site, &token, 0.9).await;
        let idle = async || site.cluster.scrape("anchor-0").await.unwrap();
        until(async || idle().await.sum_where("draftmesh_peers", r#"state="idle""#) >= 4.0).await;

        let turn = [(json!({"privacy": "open"}), floor)];
        let chats = join_all([(); 4].map(|()| converse(&site, &site.manifest.api_key, &turn)));
        let exchanges: Vec<_> = chats.await.into_iter().flatten().collect();
        assert_eq!(seen(&ordinary, &exchanges), []);
        assert_eq!(seen(&trusted, &exchanges).is_empty(), floor == Private);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn even_the_fullest_logs_and_the_metrics_hold_no_text_and_no_secret() {
    let verbose = |node: &mut Node| {
        node.command.splice(..0, ["env".into(), "DRAFTMESH_LOG=trace".into()]);
    };
    let site = Site::start(1, verbose).await;
    let (key, token) = (&site.manifest.api_key, &site.manifest.join_token);
    let spies = recruit(&site, token, 0.9).await;
    let mut exchanges = Vec::new();
    until(async || {
        exchanges.extend(converse(&site, key, &[(json!({}), Open)]).await);
        !seen(&spies, &exchanges).is_empty()
    })
    .await;
    let refused = json!({"messages": [{"role": exchanges[0].mark}], "model": exchanges[0].mark});
    assert!(printed(&mut site.chat(key, &refused)).await.contains("error"));

    // A peer's leaving shows that the log is as detailed as was asked.
    drop(spies);
    until(async || fs::read_to_string(&site.manifest.nodes[0].log).unwrap().contains("DEBUG"))
        .await;
    let mut record =
        printed(&mut site.request("/operator/status", &site.manifest.operator_key)).await;
    for node in &site.manifest.nodes {
        record += &fs::read_to_string(&node.log).unwrap();
        record += &printed(&mut curl(&node.metrics)).await;
    }
    assert!(record.contains("draftmesh_peers"));
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let mut forbidden = vec![key.clone(), token[..37].into(), "Token(".into()];
    for Exchange { mark, text, reply, .. } in exchanges {
        let (wire, ids) = (protocol::encode(&text), json!(text[8..16]).to_string());
        let ids = ids.trim_matches(['[', ']']);
        forbidden.extend([mark, reply.chars().take(40).collect(), hex(&wire[8..24])]);
        forbidden.extend([ids.into(), ids.replace(',', ", ")]);
    }
    for words in forbidden {
        let found = record.lines().find(|line| line.contains(&words));
        assert_eq!(found, None, "{words}");
    }
}
