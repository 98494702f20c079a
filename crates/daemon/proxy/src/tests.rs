//! Tests of the proxy between a real client and a real server. It fails open, and most have no agent.

use std::io::{BufRead, Write};
use std::os::unix::net::UnixListener;
use std::sync::Arc;

use clap::Parser;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::client::{Client, Verdict};
use crate::listener;
use crate::proxy::Proxy;

/// This is more than the kernel buffers for a connection.
const LARGE_BYTES: usize = 15 << 20;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    proxy: Proxy,
}

struct Rig {
    proxy: std::net::SocketAddr,
    server: TcpListener,
}

impl Rig {
    async fn new(options: &str) -> Self {
        Self::with_agent("/nowhere", options).await
    }

    async fn with_agent(api: &str, options: &str) -> Self {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let words = format!(
            "proxy test --listen 127.0.0.1:0 --upstream {} --fail open --api {api} {options}",
            server.local_addr().unwrap()
        );
        let proxy = Arc::new(Command::parse_from(words.split(' ')).proxy);
        let clients = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, connections) = (clients.local_addr(), proxy.options.connections().unwrap());
        tokio::spawn(listener::serve(clients, connections, move |it| proxy.clone().relay(it)));
        Self { proxy: address.unwrap(), server }
    }

    /// Sends a request, and returns the client's and the server's sockets once the server could read
    /// its first byte.
    async fn begin(&self, request: &[u8], closes: bool) -> (TcpStream, TcpStream) {
        let mut client = TcpStream::connect(self.proxy).await.unwrap();
        client.write_all(request).await.unwrap();
        if closes {
            client.shutdown().await.unwrap();
        }
        let (server, _) = self.server.accept().await.unwrap();
        server.peek(&mut [0]).await.unwrap();
        (client, server)
    }
}

fn large_line() -> Vec<u8> {
    [vec![b'x'; LARGE_BYTES], vec![b'\n']].concat()
}

fn large_post() -> Vec<u8> {
    let head = format!("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", LARGE_BYTES + 1);
    [head.into_bytes(), large_line()].concat()
}

/// Counts what the server gets before its connection ends, however it ends.
async fn bytes_received(server: &mut TcpStream) -> usize {
    let mut received = Vec::new();
    server.read_to_end(&mut received).await.ok();
    received.len()
}

#[tokio::test]
async fn a_client_that_resets_its_connection_cannot_have_its_request_cut_short() {
    for (kind, request) in
        [("http-body", large_post()), ("line", large_line()), ("connection", large_line())]
    {
        let rig = Rig::new(&format!("--request {kind}")).await;
        let (client, mut server) = rig.begin(&request, kind == "connection").await;
        socket2::SockRef::from(&client).set_linger(Some(std::time::Duration::ZERO)).unwrap();
        drop(client);
        server.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await.unwrap();
        assert_eq!(bytes_received(&mut server).await, request.len(), "{kind}");
    }
}

#[tokio::test]
async fn an_evicted_client_s_request_is_finished_though_the_server_reads_nothing_until_it_is_heard()
{
    let rig = Rig::new("--request line --max-connections 1").await;
    let (_client, mut server) = rig.begin(&large_line(), false).await;
    let _newcomer = rig.begin(b"hello\n", false).await;
    server.write_all(&large_line()).await.unwrap();
    assert_eq!(bytes_received(&mut server).await, LARGE_BYTES + 1);
}

#[tokio::test]
async fn an_early_response_does_not_cut_the_request_short() {
    let (rig, request) = (Rig::new("--request http").await, large_post());
    let (mut client, mut server) = rig.begin(&request, false).await;
    let response = b"HTTP/1.1 204 No Content\r\n\r\n";
    server.write_all(response).await.unwrap();
    assert_eq!(bytes_received(&mut client).await, response.len());
    assert_eq!(bytes_received(&mut server).await, request.len());
}

#[tokio::test]
async fn the_server_s_connection_stays_open_during_a_response_that_is_not_strictly_http() {
    let (rig, request) = (Rig::new("--request http").await, b"GET / HTTP/1.1\r\n\r\n");
    for field in ["X-Size(bytes): 2", "Content-Length: 2, 2"] {
        let (mut client, mut server) = rig.begin(request, false).await;
        server.read_exact(&mut request.clone()).await.unwrap();
        for piece in [format!("HTTP/1.1 200 OK\r\n{field}\r\n\r\n").as_bytes(), b"o", b"k"] {
            server.write_all(piece).await.unwrap();
            client.read_exact(&mut piece.to_vec()).await.unwrap();
        }
        assert_eq!(server.try_read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
        drop(client);
        assert_eq!(bytes_received(&mut server).await, 0);
    }
}

#[tokio::test]
async fn a_client_that_has_gone_gives_up_its_slot_though_it_left_bytes_unread() {
    let rig = Rig::new("--request http --max-connections 1").await;
    let _long_poll = rig.begin(b"GET / HTTP/1.1\r\n\r\n\n", true).await;
    let newcomer = rig.begin(b"GET / HTTP/1.1\r\n\r\n", false);
    tokio::time::timeout(std::time::Duration::from_secs(120), newcomer).await.unwrap();
}

#[tokio::test]
async fn an_idle_client_is_evicted_before_one_that_waits_for_the_server() {
    for (kind, early) in [("http", &b"HTTP/1.1 100 Continue\r\n\r\n"[..]), ("line", b"")] {
        let rig = Rig::new(&format!("--request {kind} --max-connections 2")).await;
        let request: &[u8] = if kind == "http" { b"GET / HTTP/1.1\r\n\r\n" } else { b"GET\n" };
        let (mut client, mut server) = rig.begin(request, false).await;
        server.write_all(early).await.unwrap();
        client.read_exact(&mut early.to_vec()).await.unwrap();
        let mut idle = TcpStream::connect(rig.proxy).await.unwrap();
        let _newcomer = TcpStream::connect(rig.proxy).await.unwrap();
        tokio::select! {
            _ = bytes_received(&mut idle) => {}
            _ = bytes_received(&mut client) => panic!("the {kind} client was evicted"),
        }
    }
}

/// Plays the agent of a service that has `block_unchecked`. It gives each check `check_reply`, or none.
fn play_agent(listener: UnixListener, check_reply: Option<&'static str>) {
    for mut stream in listener.incoming().map(Result::unwrap) {
        let lines = std::io::BufReader::new(stream.try_clone().unwrap()).lines();
        std::thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                let policy = line.starts_with("GET").then_some(r#"{"verdict":"block"}"#);
                if let Some(body) = policy.or(check_reply.filter(|_| line.starts_with("POST"))) {
                    let head = format!("HTTP/1.1 200 OK\r\nContent-Length: {}", body.len());
                    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).ok();
                }
            }
        });
    }
}

/// Whether a request gets to the server past that agent, while each turn of the proxy takes `turn`.
async fn passes(check_reply: Option<&'static str>, turn: std::time::Duration) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let api = folder.path().join("api");
    let listener = UnixListener::bind(&api).unwrap();
    std::thread::spawn(move || play_agent(listener, check_reply));
    let rig = Rig::with_agent(api.to_str().unwrap(), "--request http").await;
    let mut client = TcpStream::connect(rig.proxy).await.unwrap();
    client.write_all(b"HEAD / HTTP/1.1\r\n\r\n").await.unwrap();
    let load = async {
        while !turn.is_zero() {
            std::thread::sleep(turn);
            tokio::task::yield_now().await;
        }
        std::future::pending().await
    };
    tokio::select! {
        never = load => never,
        _ = rig.server.accept() => true,
        _ = client.read_u8() => false,
    }
}

#[tokio::test]
async fn a_busy_proxy_does_not_take_its_agent_to_be_down() {
    assert!(passes(Some(r#"{"verdict":"allow"}"#), Default::default()).await);
    assert!(!passes(None, crate::limits::SKIPPED_TIMEOUT).await);
}

#[tokio::test]
async fn the_service_s_policy_decides_if_the_proxy_was_too_slow_to_send_a_check() {
    assert!(!passes(Some(r#"{"status":"bad_request"}"#), Default::default()).await);
}

#[tokio::test]
async fn the_policy_is_asked_for_again_if_the_agent_closes_the_connection() {
    let folder = tempfile::tempdir().unwrap();
    let api = folder.path().join("api");
    let listener = UnixListener::bind(&api).unwrap();
    std::thread::spawn(move || {
        listener.incoming().take(2).for_each(drop);
        play_agent(listener, None);
    });
    let policy = Client::new(api).call_for_policy(&"test".parse().unwrap()).await;
    assert_eq!(policy, Some(Verdict::Block));
}

#[tokio::test]
async fn a_server_that_closes_only_its_sending_side_still_gets_the_rest_of_an_upload() {
    for kind in ["line", "session"] {
        let rig = Rig::new(&format!("--request {kind}")).await;
        let (mut client, mut server) = rig.begin(b"one\n", false).await;
        server.shutdown().await.unwrap();
        assert_eq!(bytes_received(&mut client).await, 0);
        client.write_all(b"two\n").await.unwrap();
        client.shutdown().await.unwrap();
        assert_eq!(bytes_received(&mut server).await, 8, "{kind}");
    }
}

/// How often `work` lets other tasks run, though it never has to wait.
async fn turns(work: impl Future) -> usize {
    let (mut work, mut turns) = (std::pin::pin!(work), 0);
    std::future::poll_fn(|cx| {
        turns += 1;
        work.as_mut().poll(cx).map(|_| turns)
    })
    .await
}

#[tokio::test]
async fn a_client_that_sends_tiny_chunks_or_blank_lines_gets_short_turns() {
    let slot = crate::Connections::new(1, 0).admit([10, 0, 0, 1].into()).unwrap();
    let chunks = "1\r\nx\r\n".repeat(5000);
    let sent = format!("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}0\r\n\r\n");
    let (mut from, mut to) = (sent.as_bytes(), tokio::io::sink());
    assert!(
        turns(crate::framing::Framing::Http.read(&mut from, &mut to, &slot, 1 << 20)).await > 20
    );
    assert!(turns(crate::exchange::request_begins(&mut &[b'\n'; 5000][..])).await > 20);
}

#[tokio::test]
async fn a_server_that_closes_only_its_side_of_a_tunnel_still_gets_the_rest_of_an_upload() {
    let (rig, request) = (Rig::new("--request http").await, b"CONNECT a:1 HTTP/1.1\r\n\r\n");
    let (mut client, mut server) = rig.begin(request, false).await;
    let response = b"HTTP/1.1 200 OK\r\n\r\n";
    server.write_all(response).await.unwrap();
    server.shutdown().await.unwrap();
    assert_eq!(bytes_received(&mut client).await, response.len());
    client.write_all(b"more").await.unwrap();
    client.shutdown().await.unwrap();
    assert_eq!(bytes_received(&mut server).await, request.len() + 4);
}

#[tokio::test]
async fn the_request_after_a_response_with_an_unusual_head_is_served() {
    let heads = [
        "HTTP/1.1 200 OK\r\nX-Size(bytes): 2\r\nContent-Length: 2\r\n\r\n",
        "HTTP/1.1 200 OK\r\nX-Long: one\r\n two\r\nContent-Length : 2\r\n\r\n",
        "HTTP/1.1 200 OK\nContent-Length: 2\n\n",
    ];
    let (rig, request) = (Rig::new("--request http").await, b"POST / HTTP/1.1\r\n\r\n");
    for response in heads.map(|head| format!("{head}ok").into_bytes()) {
        let (mut client, mut server) = rig.begin(request, false).await;
        server.write_all(&response).await.unwrap();
        client.read_exact(&mut response.clone()).await.unwrap();
        client.write_all(request).await.unwrap();
        client.shutdown().await.unwrap();
        assert_eq!(bytes_received(&mut server).await, 2 * request.len());
    }
}

#[tokio::test]
async fn a_client_that_has_gone_gives_up_its_slot_though_the_server_has_yet_to_read_its_request() {
    let (rig, request) = (Rig::new("--request http --max-connections 1").await, large_post());
    let (client, mut server) = rig.begin(&request, false).await;
    drop(client);
    let newcomer = rig.begin(b"GET / HTTP/1.1\r\n\r\n", false);
    tokio::time::timeout(std::time::Duration::from_secs(120), newcomer).await.unwrap();
    assert_eq!(bytes_received(&mut server).await, request.len());
}
