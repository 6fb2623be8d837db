//! A caller that keeps hanging up on streams which then run on, because they have an `Idempotency-Key`.

use std::net::SocketAddr;

use lab::cluster::{Cluster, Settings};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
const CHAT: &str = "POST /v1/chat/completions";
/// The most streams of the patrons at one address.
const ADDRESS_AT_ONCE: usize = 128;
/// More streams than any cluster here admits.
const TOO_MANY: usize = 1000;

/// A credential, used from a loopback address of its own.
struct Caller {
    gateway: SocketAddr,
    secret: String,
    host: u8,
}

impl Caller {
    /// The status of the answer, and the connection on which its rest is to come.
    async fn send(&self, route: &str, key: usize, body: Value) -> (u16, BufReader<TcpStream>) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 1, self.host], 0).into()).unwrap();
        let mut connection = BufReader::new(socket.connect(self.gateway).await.unwrap());
        let (secret, body) = (&self.secret, body.to_string());
        let request = format!(
            "{route} HTTP/1.1\r\nhost: x\r\nconnection: close\r\nauthorization: Bearer {secret}\r\n\
             idempotency-key: {key}\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        connection.write_all(request.as_bytes()).await.unwrap();
        let mut line = String::new();
        connection.read_line(&mut line).await.unwrap();
        (line.split(' ').nth(1).unwrap().parse().unwrap(), connection)
    }

    async fn read(&self, route: &str, key: usize, body: Value) -> String {
        let mut rest = String::new();
        self.send(route, key, body).await.1.read_to_string(&mut rest).await.unwrap();
        rest
    }

    /// Starts a stream that runs for minutes, and hangs up on it. Returns the status.
    async fn hang_up(&self, key: usize) -> u16 {
        self.send(CHAT, key, chat(8000)).await.0
    }

    /// How many streams it can leave running before it is refused.
    async fn hang_up_until_refused(&self) -> usize {
        for admitted in 0..TOO_MANY {
            match self.hang_up(admitted).await {
                200 => {}
                429 => return admitted,
                status => panic!("it got {status}"),
            }
        }
        panic!("the streams that it had left were not held against it");
    }

    async fn assert_is_served(&self, key: usize) {
        let events = self.read(CHAT, key, chat(20)).await;
        assert!(events.contains("data: [DONE]"), "{events}");
    }
}

fn chat(max_tokens: u32) -> Value {
    let messages = json!([{"role": "user", "content": "Hello"}]);
    json!({"model": "default", "messages": messages, "max_tokens": max_tokens, "ignore_eos": true,
           "stream": true})
}

#[tokio::test]
async fn the_streams_that_a_caller_has_left_count_against_it_and_the_others_are_still_served() {
    let folder = tempfile::tempdir().unwrap();
    let settings = Settings { fleet: None, ..Settings::new(PROGRAM, folder.path()) };
    let cluster = Cluster::start(&settings).await.unwrap();
    let manifest = cluster.manifest();
    let gateway = manifest.url.trim_start_matches("http://").parse().unwrap();
    let caller = |secret: &str, host| Caller { gateway, secret: secret.into(), host };
    let patron = |host: u8| caller(&format!("patron-{host:032x}"), host);

    let new_key = json!({"name": "four", "kind": "api-key", "limits": {"at_once": 4}});
    let added = caller(&manifest.operator_key, 1).read("POST /operator/keys", 0, new_key).await;
    let limited = caller(added.split('"').find(|it| it.starts_with("sk-")).expect(&added), 1);
    assert_eq!(limited.hang_up_until_refused().await, 4);
    limited.read("DELETE /v1/chat/completions", 0, Value::Null).await;
    assert_eq!([limited.hang_up(10).await, limited.hang_up(11).await], [200, 429]);

    let admitted = patron(2).hang_up_until_refused().await;
    assert!((1..=ADDRESS_AT_ONCE).contains(&admitted), "{admitted} were admitted");
    assert_eq!(Caller { host: 2, ..patron(3) }.hang_up(0).await, 429, "a new secret gained room");
    patron(4).assert_is_served(0).await;

    // A key with no quota may leave a twelfth of three caches of 400,000 tokens. The gateway may not have
    // noticed its last hang-ups yet.
    let unlimited = caller(&manifest.api_keys[0], 1);
    let admitted = unlimited.hang_up_until_refused().await;
    assert!((12..=20).contains(&admitted), "{admitted} were admitted");
    assert_eq!(unlimited.hang_up(0).await, 200, "a repeat was refused");
    for key in 0..admitted {
        unlimited.read("DELETE /v1/chat/completions", key, Value::Null).await;
    }
    assert_eq!(unlimited.hang_up(TOO_MANY).await, 200);
    caller(&manifest.api_keys[1], 1).assert_is_served(0).await;
    patron(4).assert_is_served(1).await;
}
