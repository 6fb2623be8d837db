//! Authentication, quotas and rate limits, and isolation between callers.

use std::num::NonZeroU32;
use std::time::Duration;

use protocol::Privacy;
use secrets::{Grant, KeyLimits, Keyring, Kind};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::{Event, FINISHED, OWNER, Rig, client, settle, tokens};

const OTHER_KEY: (&str, &str) = ("authorization", "Bearer other-key");
const SECOND: Duration = Duration::from_secs(1);

fn grant(secret: &str, limits: KeyLimits) -> Grant {
    Grant::new(secret, Kind::ApiKey, limits, secret)
}

/// A gateway at which `key` has these limits, and `other-key` has none.
pub(crate) async fn with_limits(limits: KeyLimits) -> (Rig, Keyring) {
    let keys = Keyring::default();
    keys.merge([grant("key", limits), grant("other-key", KeyLimits::default())]);
    (Rig::with(|settings| settings.keys = keys.clone()).await, keys)
}

async fn status(rig: &Rig, headers: &[(&'static str, &str)]) -> u16 {
    rig.send("GET /v1/models", headers, Vec::new()).await.unwrap().status
}

#[tokio::test(start_paused = true)]
async fn a_stream_is_as_private_as_its_key_or_its_request_asks() {
    use Privacy::{Open, Private, Trusted};
    for (privacy, fields, expected) in [
        (Open, json!({}), Open),
        (Open, json!({"privacy": "trusted"}), Trusted),
        (Open, json!({"privacy": "open", "private": true}), Private),
        (Trusted, json!({"privacy": "open"}), Trusted),
        (Trusted, json!({"privacy": "private", "private": false}), Private),
        (Private, json!({"privacy": "trusted", "private": false}), Private),
    ] {
        let (mut rig, _) = with_limits(KeyLimits { privacy, ..KeyLimits::default() }).await;
        let _response = rig.ask(&[], fields);
        assert_eq!(rig.hear_open().await.opening.privacy, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn revoking_a_key_cuts_its_replies_and_no_others() {
    let (mut rig, keys) = with_limits(KeyLimits::default()).await;
    let (_, mut revoked) = rig.stream(&[]).await;
    let (stream, mut kept) = rig.stream(&[OTHER_KEY]).await;
    keys.merge([grant("key", KeyLimits::default()).revoked()]);
    assert_eq!(timeout(2 * SECOND, revoked.events()).await.unwrap(), [Event::Aborted]);
    assert_eq!(status(&rig, &[]).await, 401);
    sleep(2 * SECOND).await;
    rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
    assert_eq!(tokens(&kept.events().await), [(1, "a")]);
}

#[tokio::test(start_paused = true)]
async fn a_key_has_only_so_many_requests_at_once() {
    let (mut rig, _) =
        with_limits(KeyLimits { at_once: NonZeroU32::new(2), ..KeyLimits::default() }).await;
    let ((stream, mut first), _second) = (rig.stream(&[]).await, rig.stream(&[]).await);
    assert_eq!((status(&rig, &[]).await, status(&rig, &[OTHER_KEY]).await), (429, 200));
    rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
    first.events().await;
    assert_eq!(status(&rig, &[]).await, 200);
}

#[tokio::test(start_paused = true)]
async fn a_key_that_asks_too_often_is_told_when_to_come_back() {
    let (rig, _) =
        with_limits(KeyLimits { per_minute: NonZeroU32::new(6), ..KeyLimits::default() }).await;
    for _ in 0..6 {
        assert_eq!(status(&rig, &[]).await, 200);
    }
    let refused = rig.get("/v1/models").await;
    assert_eq!((refused.status, refused.headers["retry-after"].to_str().unwrap()), (429, "10"));
    assert_eq!(status(&rig, &[OTHER_KEY]).await, 200);
    sleep(10 * SECOND).await;
    assert_eq!((status(&rig, &[]).await, status(&rig, &[]).await), (200, 429));
}

#[tokio::test(start_paused = true)]
async fn even_a_key_with_no_quota_cannot_take_every_connection() {
    let rig = Rig::with(|settings| settings.max_connections = 64).await;
    let mut held = Vec::new();
    for _ in 0..200 {
        let head = "POST /v1/chat/completions HTTP/1.1\r\nAuthorization: Bearer key\r\n\
                    Content-Length: 9\r\n\r\n";
        held.push(rig.connect().await.unwrap());
        held.last_mut().unwrap().write_all(head.as_bytes()).await.unwrap();
        settle().await;
    }
    let began = Instant::now();
    assert_eq!((status(&rig, &[]).await, status(&rig, &[OTHER_KEY]).await), (429, 200));
    assert!(began.elapsed() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_idle_sockets_displaces_no_reply_and_no_one_from_elsewhere() {
    let mut rig = Rig::with(|settings| {
        (settings.max_connections, settings.behind_proxy) = (64, true);
    })
    .await;
    rig.network.dial_from("192.0.2.1");
    let mut unhurried = rig.connect().await.unwrap();
    rig.network.dial_from("192.0.2.66");
    let (stream, mut neighbour) = rig.stream(&[]).await;
    let (mut flood, began) = (Vec::new(), Instant::now());
    for _ in 0..1000 {
        flood.push(rig.connect().await.unwrap());
    }

    assert_eq!(status(&rig, &[]).await, 200);
    assert_eq!(flood[900].read(&mut [0]).await.unwrap(), 0);
    assert!(began.elapsed() < SECOND);
    rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
    assert_eq!(tokens(&neighbour.events().await), [(1, "a")]);
    unhurried.write_all(b"GET /health HTTP/1.0\r\n\r\n").await.unwrap();
    let mut answer = String::new();
    unhurried.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.0 200"), "{answer}");
}

/// A gateway for patrons, behind a proxy at 10.0.0.1.
async fn behind_a_proxy(trusted: &[&str]) -> Rig {
    let rig = Rig::with(|settings| {
        (settings.patrons, settings.behind_proxy) = (true, true);
        settings.trusted_proxies = trusted.iter().map(|it| it.parse().unwrap()).collect();
    })
    .await;
    rig.network.dial_from("10.0.0.1");
    rig
}

async fn patrons_status(rig: &Rig, forwarded_for: &str) -> u16 {
    let patron = format!("Bearer patron-{:032x}", 1);
    status(rig, &[("authorization", &patron), ("x-forwarded-for", forwarded_for)]).await
}

#[tokio::test(start_paused = true)]
async fn patrons_behind_a_trusted_proxy_are_limited_by_their_own_networks() {
    let rig = behind_a_proxy(&["10.0.0.1"]).await;
    for number in 0..1200 {
        let claimed_and_real = format!("2001:db8:{number}::1, 2001:db8:a:1::{number}");
        assert_eq!(patrons_status(&rig, &claimed_and_real).await, 200);
    }
    assert_eq!(patrons_status(&rig, "192.0.2.1, 2001:db8:a:1::ffff").await, 429);
    assert_eq!(patrons_status(&rig, "2001:db8:a:2::1").await, 200);
    rig.network.dial_from("2001:db8:a:1::1");
    assert_eq!(patrons_status(&rig, "192.0.2.1").await, 429, "a patron was taken at their word");
}

/// How long it takes to ask for a path that no quota covers so many `times`, over one connection.
async fn time_for_unmetered(rig: &Rig, forwarded_for: &str, times: usize) -> Duration {
    let head = format!("GET /nothing HTTP/1.1\r\nX-Forwarded-For: {forwarded_for}\r\n");
    let requests = format!("{head}\r\n").repeat(times - 1) + &head + "Connection: close\r\n\r\n";
    let (mut reader, mut writer) = tokio::io::split(rig.connect().await.unwrap());
    let (began, mut answers) = (tokio::time::Instant::now(), String::new());
    tokio::try_join!(writer.write_all(requests.as_bytes()), reader.read_to_string(&mut answers))
        .unwrap();
    assert_eq!(answers.matches("HTTP/1.1 404").count(), times);
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn behind_a_trusted_proxy_a_flood_that_no_quota_covers_slows_only_its_own_address() {
    let rig = behind_a_proxy(&["10.0.0.1"]).await;
    assert!(time_for_unmetered(&rig, "192.0.2.66", 1500).await > Duration::from_secs(1));
    assert_eq!(time_for_unmetered(&rig, "192.0.2.1", 100).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn behind_a_proxy_with_none_trusted_patrons_are_not_held_to_the_limit_of_one_address() {
    let rig = behind_a_proxy(&[]).await;
    for _ in 0..1300 {
        assert_eq!(patrons_status(&rig, "192.0.2.1").await, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn behind_a_proxy_one_patrons_unfinished_bodies_leave_room_for_another() {
    let rig = behind_a_proxy(&["10.0.0.1"]).await;
    let [hostile, other] = [1, 2].map(|number| format!("Bearer patron-{number:032x}"));
    let head = format!(
        "POST /v1/chat/completions HTTP/1.1\r\nAuthorization: {hostile}\r\n\
         X-Forwarded-For: 192.0.2.66\r\nContent-Length: 9999\r\n\r\n"
    );
    let mut flood = Vec::new();
    for start in ["[".repeat(4000), String::new()] {
        for _ in 0..200 {
            let mut connection = rig.connect().await.unwrap();
            connection.write_all((head.clone() + &start).as_bytes()).await.unwrap();
            flood.push(connection);
        }
        settle().await;
    }
    assert_eq!(status(&rig, &[]).await, 200);
    let answer = status(&rig, &[("authorization", &other), ("x-forwarded-for", "192.0.2.1")]).await;
    assert_eq!(answer, 200, "one patron shut out another");
}

#[tokio::test(start_paused = true)]
async fn patrons_at_one_address_share_a_limit_whatever_they_call_themselves() {
    let rig = Rig::with(|settings| settings.patrons = true).await;
    let patron = async |number: u32| {
        status(&rig, &[("authorization", &format!("Bearer patron-{number:032x}"))]).await
    };
    for number in 0..1200 {
        assert_eq!(patron(number).await, 200);
    }
    assert_eq!((patron(1200).await, status(&rig, &[]).await), (429, 200));
    rig.network.dial_from("127.0.0.2");
    assert_eq!(patron(1200).await, 200);
}

#[tokio::test(start_paused = true)]
async fn plain_http_from_another_machine_is_refused_unless_a_proxy_is_in_front() {
    for (behind_proxy, expected) in [(false, 400), (true, 200)] {
        let rig = Rig::with(|settings| settings.behind_proxy = behind_proxy).await;
        assert_eq!(status(&rig, &[]).await, 200);
        rig.network.dial_from("192.0.2.1");
        assert_eq!(status(&rig, &[]).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_browser_that_speaks_plain_http_is_sent_to_https_at_the_same_port() {
    let rig = Rig::with(|_| {}).await;
    rig.network.dial_from("192.0.2.1");
    let ask = async |method, host| {
        let request = hyper::Request::builder().method(method).uri("/operator?a=1");
        let request = request.header("host", host).body(Vec::new().into()).unwrap();
        let answer = client::send(rig.connect().await.unwrap(), request).await;
        (answer.status, answer.headers.get("location").map(|it| it.to_str().unwrap().to_owned()))
    };
    let moved = Some("https://ask.example.org:8443/operator?a=1".to_owned());
    assert_eq!(ask("GET", "ask.example.org:8443").await, (307, moved));
    assert_eq!(ask("POST", "ask.example.org:8443").await, (400, None));
    assert_eq!(ask("GET", "not a/host").await, (400, None));
}

#[tokio::test(start_paused = true)]
async fn only_pages_of_listed_origins_may_read_the_api() {
    let listed = ["https://apps.example.org", "localhost"].map(String::from);
    let rig = Rig::with(|settings| settings.allowed_origins = listed.into()).await;
    for (request, origin, allowed) in [
        ("OPTIONS /v1/chat/completions", "https://apps.example.org", true),
        ("GET /v1/models", "http://localhost:5173", true),
        ("GET /v1/models", "http://localhost.example.com", false),
        ("OPTIONS /v1/responses", "https://apps.example.org.example.com", false),
        ("GET /operator/status", "https://apps.example.org", false),
    ] {
        let headers = [("origin", origin), ("access-control-request-method", "POST")];
        let response = rig.send(request, &headers, Vec::new()).await.unwrap();
        let answer = response.headers.get("access-control-allow-origin");
        assert_eq!(answer.is_some_and(|it| it == origin), allowed, "{request} {origin}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_address_that_floods_without_a_key_is_slowed_and_its_requests_with_a_key_are_not() {
    let rig = Rig::start().await;
    let (mut answers, mut requests) = tokio::io::split(rig.connect().await.unwrap());
    let flood = "GET /v1/none HTTP/1.1\r\n\r\n".repeat(2_999) + "GET /v1/none HTTP/1.0\r\n\r\n";
    let began = Instant::now();
    tokio::spawn(async move { requests.write_all(flood.as_bytes()).await });
    let reading = tokio::spawn(async move { answers.read_to_end(&mut Vec::new()).await });
    sleep(2 * SECOND).await;
    assert_eq!((status(&rig, &[]).await, began.elapsed()), (200, 2 * SECOND));
    reading.await.unwrap().unwrap();
    assert!((4 * SECOND..6 * SECOND).contains(&began.elapsed()), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_flood_without_a_key_does_not_delay_health_checks_or_pages_from_the_same_address() {
    let rig = Rig::with(|settings| settings.behind_proxy = true).await;
    let mut flood = Vec::new();
    for _ in 0..6 {
        for _ in 0..500 {
            let mut connection = rig.connect().await.unwrap();
            connection.write_all(&b"GET /none HTTP/1.1\r\n\r\n".repeat(3)).await.unwrap();
            flood.push(connection);
        }
        settle().await;
    }
    let began = Instant::now();
    assert_eq!((rig.get("/health").await.status, rig.get("/").await.status), (200, 200));
    assert_eq!(began.elapsed(), Duration::ZERO);

    let mut kept_open = rig.connect().await.unwrap();
    let requests = "GET /health HTTP/1.1\r\n\r\n".repeat(3) + "GET /health HTTP/1.0\r\n\r\n";
    kept_open.write_all(requests.as_bytes()).await.unwrap();
    kept_open.read_to_end(&mut Vec::new()).await.unwrap();
    assert!(began.elapsed() < SECOND / 2, "{:?}", began.elapsed());
}
