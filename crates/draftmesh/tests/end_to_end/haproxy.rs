//! Real gateways behind HAProxy.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::process::Stdio;
use std::time::Duration;

use lab::client::Client;
use lab::cluster::{Cluster, Role, Settings};
use lab::load::{Load, Traffic};
use lab::oracle::Oracle;
use lab::workload::Workload;
use nix::sys::signal::Signal;
use stand_in::Weights;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::{TcpSocket, TcpStream};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::{Instant, sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(300);
/// With no retries, a client sees every connection that a gateway refuses.
const PROXY_SETTINGS: &str = "
global
  nbthread 1
  maxconn 200
  log stdout format raw local0 notice
defaults
  mode http
  log global
  retries 0
  timeout connect 10s
  timeout check 10s
  timeout client 5m
  timeout server 5m
listen gateways
  balance roundrobin
  option forwardfor
  option httpchk GET /health
  option log-health-checks
  default-server check inter 1s fall 2 rise 2
";

/// A cluster whose gateways are behind one proxy.
struct Proxied {
    cluster: Cluster,
    address: SocketAddr,
    log: Lines<BufReader<ChildStdout>>,
    _proxy: Child,
    _folder: TempDir,
}

impl Proxied {
    async fn start(gateways: usize, flags: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let settings = Settings {
            gateways,
            // With no drafts, the longer replies take over 15 s on any machine.
            fleet: None,
            anchor_flags: ["--policy", r#"{"self_draft": false}"#].map(String::from).into(),
            ..Settings::new(PROGRAM, folder.path())
        };
        let cluster = Cluster::start_rewired(&settings, |nodes| {
            for node in nodes.iter_mut().filter(|node| node.role == Role::Gateway) {
                node.command.extend(flags.iter().map(ToString::to_string));
            }
            Ok(())
        });
        let cluster = cluster.await.unwrap();

        // No other process uses this address, so its port stays free until the proxy takes it.
        let host = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
        let address = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
        let mut config = format!("{PROXY_SETTINGS}  bind {address}\n");
        for (number, url) in cluster.manifest().urls.iter().enumerate() {
            config += &format!("  server gateway-{number} {}\n", url.trim_start_matches("http://"));
        }
        let path = folder.path().join("haproxy.cfg");
        std::fs::write(&path, config).unwrap();
        let mut proxy = Command::new("haproxy");
        proxy.args(["-db", "-f"]).arg(path).stdout(Stdio::piped()).kill_on_drop(true);
        let mut proxy = proxy.spawn().expect("run scripts/test, which installs HAProxy");
        while TcpStream::connect(address).await.is_err() {
            assert_eq!(proxy.try_wait().unwrap(), None);
            sleep(Duration::from_millis(10)).await;
        }
        let log = BufReader::new(proxy.stdout.take().unwrap()).lines();
        Self { cluster, address, log, _proxy: proxy, _folder: folder }
    }

    /// Restarts a gateway, and waits until the proxy uses it again. Says how long it took to stop.
    async fn restart(&mut self, name: &str) -> Duration {
        let began = Instant::now();
        self.cluster.signal(name, Signal::SIGTERM).unwrap();
        self.cluster.until_exited(name).await.unwrap();
        let took = began.elapsed();
        self.cluster.restart(name).unwrap();
        let is_up = format!("gateways/{name} is UP");
        while !self.log.next_line().await.unwrap().unwrap().contains(&is_up) {}
        took
    }

    /// The status for a patron at this loopback address, who claims to be somewhere else.
    async fn patrons_status(&self, host: u8, claim: Ipv4Addr) -> u16 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 1, host], 0).into()).unwrap();
        let mut connection = BufReader::new(socket.connect(self.address).await.unwrap());
        let request = format!(
            "GET /v1/models HTTP/1.1\r\nhost: x\r\nx-forwarded-for: {claim}\r\n\
             authorization: Bearer patron-{:032x}\r\n\r\n",
            claim.to_bits()
        );
        connection.write_all(request.as_bytes()).await.unwrap();
        let mut line = String::new();
        connection.read_line(&mut line).await.unwrap();
        line.split(' ').nth(1).unwrap().parse().unwrap()
    }
}

#[tokio::test]
async fn a_rolling_restart_cuts_no_reply_and_refuses_no_request() {
    let mut proxied = Proxied::start(2, &["--shutdown-delay=6s", "--drain=4s"]).await;
    let url = format!("http://{}", proxied.address);
    let client = Client::new(&[url], &proxied.cluster.manifest().api_keys);
    let traffic = Traffic::Closed { clients: 48, turns: 1 };
    let mut load = Load::start(client, Workload::new(Weights::built_in(), 1), traffic);
    let mut exchanges = vec![load.next().await];
    let restarts =
        async { [proxied.restart("gateway-0").await, proxied.restart("gateway-1").await] };
    let stops = tokio::select! {
        stops = timeout(TIMEOUT, restarts) => stops.unwrap(),
        _ = async { loop { exchanges.push(load.next().await) } } => unreachable!(),
    };

    let failed = exchanges.iter().filter(|it| !it.is_finished()).map(|it| &it.outcome);
    assert_eq!(Vec::from_iter(failed), Vec::<&_>::new());
    assert_eq!(Oracle::new(PROGRAM).mismatches(&exchanges).await.unwrap(), [""; 0]);
    assert!(stops.iter().any(|it| it.as_secs() > 10), "no reply outlasted --drain: {stops:?}");
}

#[tokio::test]
async fn a_patron_who_uses_up_a_quota_leaves_others_theirs_whatever_address_they_claim() {
    let proxied = Proxied::start(1, &["--behind-proxy", "--trusted-proxies=127.0.0.1"]).await;
    let flood = async {
        for claim in (0xc612_0000..).map(Ipv4Addr::from_bits) {
            match proxied.patrons_status(1, claim).await {
                200 => {}
                status => return assert_eq!(status, 429),
            }
        }
    };
    timeout(TIMEOUT, flood).await.expect("the patron's claims were believed");
    // The first patron's quota refills too slowly to let so many through.
    for _ in 0..200 {
        assert_eq!(proxied.patrons_status(2, [127, 0, 1, 1].into()).await, 200);
    }
}
