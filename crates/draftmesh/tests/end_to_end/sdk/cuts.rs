//! Every API, client and proxy, with each way in which a reply can be cut.

use lab::cluster::Role;
use tokio::io::AsyncReadExt;

use super::*;

/// A cluster with one gateway, and the addresses of that gateway, of nginx and of HAProxy.
struct Routes {
    cluster: Cluster,
    urls: [String; 3],
    _proxies: [Child; 2],
    _folder: tempfile::TempDir,
}

impl Routes {
    async fn start() -> Self {
        Self::start_with("").await
    }

    async fn start_with(haproxy_option: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let gateway_flags = ["--shutdown-delay=10m", "--drain=1s"].map(String::from).into();
        let settings =
            Settings { gateways: 1, fleet: None, gateway_flags, ..two_gateways(folder.path()) };
        let cluster = Cluster::start(&settings).await.unwrap();
        let direct = cluster.manifest().urls.remove(0);
        let (nginx, proxied) = start_nginx(&cluster, folder.path(), Route::Nginx).await;
        let proxied: Value = serde_json::from_slice(&std::fs::read(proxied).unwrap()).unwrap();

        let address = TcpListener::bind((own_host(), 0)).unwrap().local_addr().unwrap();
        let (path, gateway) =
            (folder.path().join("haproxy.cfg"), direct.trim_start_matches("http://"));
        let config = format!(
            "global\n maxconn 200\nlisten all\n mode http\n {haproxy_option}\n bind {address}\n server one {gateway}\n"
        );
        std::fs::write(&path, config).unwrap();
        let haproxy =
            start_proxy(Command::new("haproxy").args(["-q", "-db", "-f"]).arg(path), address).await;
        let urls =
            [direct, proxied["urls"][0].as_str().unwrap().into(), format!("http://{address}")];
        Self { cluster, urls, _proxies: [nginx, haproxy], _folder: folder }
    }

    fn signal(&self, role: Role, signal: Signal) {
        for node in self.cluster.manifest().nodes.iter().filter(|node| node.role == role) {
            self.cluster.signal(&node.name, signal).unwrap();
        }
    }

    async fn is_stopping(&self) -> bool {
        let mut socket =
            TcpStream::connect(self.urls[0].trim_start_matches("http://")).await.unwrap();
        let mut answer = String::new();
        socket.write_all(b"GET /health HTTP/1.0\r\n\r\n").await.unwrap();
        socket.read_to_string(&mut answer).await.unwrap();
        answer.contains("gateway_stopping")
    }

    /// Has Python and Node begin a stream of each API on each route, with each of `clients`.
    async fn begin_streams(&self, clients: &[&str]) -> Readers {
        let asks = json!({"urls": self.urls, "clients": clients});
        let mut scripts =
            [(PYTHON, "sdk_cuts.py"), ("node", "sdk_cuts.mjs")].map(|(interpreter, name)| {
                let mut command = script(interpreter, name, self.cluster.manifest_path(), &asks);
                let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
                (BufReader::new(child.stdout.take().unwrap()).lines(), child)
            });
        for (lines, _) in &mut scripts {
            assert_eq!(next_line(lines).await, "begun");
        }
        Readers { scripts, streams_each: self.urls.len() * clients.len() * 4 }
    }

    /// The same, while the gateway waits for its load balancer to notice that it is stopping.
    async fn begin_streams_while_stopping(&self, clients: &[&str]) -> Readers {
        // The gateway waits for each check for twice the longest gap so far.
        for gap in [0, 10] {
            sleep(Duration::from_secs(gap)).await;
            assert!(!self.is_stopping().await);
        }
        self.signal(Role::Gateway, Signal::SIGTERM);
        while !self.is_stopping().await {}
        let balancer = async {
            while self.is_stopping().await {
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            readers = self.begin_streams(clients) => readers,
            () = balancer => panic!("the gateway no longer stops"),
        }
    }
}

struct Readers {
    scripts: [(Lines<BufReader<ChildStdout>>, Child); 2],
    streams_each: usize,
}

impl Readers {
    async fn assert_all_raise_errors(mut self) {
        for (lines, _) in &mut self.scripts {
            let ends: Value = next_line(lines).await.parse().unwrap();
            assert_eq!(ends, json!({"raised": self.streams_each, "ended_normally": []}));
        }
    }
}

async fn next_line(lines: &mut Lines<BufReader<ChildStdout>>) -> String {
    timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().expect("the script ended early")
}

const BOTH: &[&str] = &["stock", "resuming"];

#[tokio::test]
async fn every_client_raises_an_error_if_its_gateway_is_killed() {
    let routes = Routes::start().await;
    let readers = routes.begin_streams(BOTH).await;
    routes.signal(Role::Gateway, Signal::SIGKILL);
    readers.assert_all_raise_errors().await;
}

#[tokio::test]
async fn every_client_raises_an_error_if_its_gateway_is_killed_while_it_stops() {
    let routes = Routes::start().await;
    let readers = routes.begin_streams_while_stopping(BOTH).await;
    routes.signal(Role::Gateway, Signal::SIGKILL);
    readers.assert_all_raise_errors().await;
}

#[tokio::test]
async fn every_client_raises_an_error_if_a_stopping_gateway_gives_up_on_its_reply() {
    let routes = Routes::start().await;
    let readers = routes.begin_streams_while_stopping(BOTH).await;
    routes.signal(Role::Anchor, Signal::SIGKILL);
    readers.assert_all_raise_errors().await;
}

/// A stock client waits for a silent gateway until its own timeout, which is minutes long.
#[tokio::test]
async fn our_transports_raise_an_error_if_their_gateway_stays_silent() {
    let routes = Routes::start().await;
    let readers = routes.begin_streams(&["resuming"]).await;
    routes.signal(Role::Gateway, Signal::SIGSTOP);
    readers.assert_all_raise_errors().await;
}

/// With this option HAProxy adds `Connection: close`, and Node 20 takes the close for the body's end.
#[tokio::test]
async fn every_client_raises_an_error_if_its_gateway_is_killed_behind_a_proxy_that_closes_connections()
 {
    let routes = Routes::start_with("option httpclose").await;
    let readers = routes.begin_streams(BOTH).await;
    routes.signal(Role::Gateway, Signal::SIGKILL);
    readers.assert_all_raise_errors().await;
}

/// HAProxy does this to a client that uses HTTP/2.
#[tokio::test]
async fn every_client_raises_an_error_if_a_proxy_ends_its_stream_as_if_it_were_whole() {
    let mut routes = Routes::start().await;
    let listener = tokio::net::TcpListener::bind((own_host(), 0)).await.unwrap();
    let gateway = routes.urls[0].trim_start_matches("http://").to_owned();
    routes.urls[2] = format!("http://{}", listener.local_addr().unwrap());
    let proxy = tokio::spawn(async move {
        loop {
            let (client, _) = listener.accept().await.unwrap();
            let Ok(gateway) = TcpStream::connect(&gateway).await else { continue };
            tokio::spawn(relay_and_end_the_body(client, gateway));
        }
    });
    let readers = routes.begin_streams(BOTH).await;
    routes.signal(Role::Gateway, Signal::SIGKILL);
    readers.assert_all_raise_errors().await;
    proxy.abort();
}

async fn relay_and_end_the_body(mut client: TcpStream, mut gateway: TcpStream) {
    let ((mut asked, mut to_client), (mut answered, mut to_gateway)) =
        (client.split(), gateway.split());
    tokio::select! {
        _ = tokio::io::copy(&mut asked, &mut to_gateway) => {}
        _ = tokio::io::copy(&mut answered, &mut to_client) => {
            _ = to_client.write_all(b"0\r\n\r\n").await;
        }
    }
}
