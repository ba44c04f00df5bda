//! Slow clients on real sockets, with a clock that runs only while they rest.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use super::*;
use crate::http::connections::Connections;
use crate::http::{HttpOptions, HttpServer, Token};
use crate::sync::Node;
use crate::{Edit, Replica};

struct Depot {
    replica: Replica,
    server: HttpServer,
    _dir: tempfile::TempDir,
}

impl Depot {
    fn new() -> Depot {
        let dir = tempfile::tempdir().unwrap();
        let replica = Replica::init(dir.path().join("depot"), "depot").unwrap();
        let options = HttpOptions { address: "127.0.0.1:0".into(), tls: None };
        let server = HttpServer::start(&Node::new(&replica, Arc::new(drop)).unwrap(), &options).unwrap();
        Depot { replica, server, _dir: dir }
    }

    /// Sends a head on a connection that the test's own runtime serves.
    fn ask(&self, line: &str, header: &str) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let token = Token::load(&self.replica).unwrap().full();
        write!(client, "{line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{header}\r\n\r\n").unwrap();
        let ((served, _), shared) = (listener.accept().unwrap(), self.server.shared.clone());
        served.set_nonblocking(true).unwrap();
        let seat =
            Arc::new(Connections::within(1000, 1000)).seat(shared.room.share(), ([127, 0, 0, 1], 1).into());
        tokio::task::spawn_local(hold(served, None, shared, seat.into()));
        client
    }
}

fn with_paused_clock(test: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
    tokio::task::LocalSet::new().block_on(&runtime.unwrap(), test);
}

/// The clock stands still during a blocking task.
async fn read_some(client: &TcpStream) -> Vec<u8> {
    let (mut client, mut some) = (client.try_clone().unwrap(), vec![0; 128 << 10]);
    let read = move || client.read(&mut some).map(|length| some[..length].to_vec());
    tokio::task::spawn_blocking(read).await.unwrap().unwrap()
}

#[test]
fn a_reader_that_rests_ten_minutes_between_reads_gets_everything() {
    let depot = Depot::new();
    let main = depot.replica.branch("main").unwrap();
    depot.replica.tag("empty", "main").unwrap();
    main.save((0..10_000).map(|number| Edit::put(format!("k{number:05}"), "~".repeat(200)))).unwrap();
    main.put("large", "~".repeat(2_000_000)).unwrap();
    for path in [
        "scan?prefix=k",
        "scan?prefix=large",
        "diff?old=empty&prefix=k",
        "watch?since=empty&prefix=k",
        "value?key=large",
        "entry?key=large",
    ] {
        with_paused_clock(async {
            let (client, mut tildes) = (depot.ask(&format!("GET /v1/{path}"), "Host: x"), 0);
            while tildes < 2_000_000 {
                let some = read_some(&client).await;
                assert!(!some.is_empty(), "{path} ended after {tildes} bytes of its values");
                tildes += some.iter().filter(|&&byte| byte == b'~').count();
                sleep(Duration::from_secs(600)).await;
            }
        });
    }
}

#[test]
fn a_body_that_comes_at_a_kilobyte_a_second_is_saved() {
    let depot = Depot::new();
    with_paused_clock(async {
        let client = depot.ask("PUT /v1/value?key=k", "Content-Length: 600000");
        for _ in 0..60 {
            let mut client = client.try_clone().unwrap();
            tokio::task::spawn_blocking(move || client.write_all(&[7; 10_000])).await.unwrap().unwrap();
            sleep(Duration::from_secs(10)).await;
        }
        assert!(read_some(&client).await.starts_with(b"HTTP/1.1 200"));
    });
    assert_eq!(depot.replica.snapshot("main").unwrap().get("k").unwrap().unwrap(), vec![7; 600_000]);
}

#[test]
fn an_idle_connection_is_closed_without_a_reset() {
    let depot = Depot::new();
    with_paused_clock(async {
        let client = depot.ask("GET /v1/root", "Host: x");
        assert!(read_some(&client).await.ends_with(b"}\n"));
        SockRef::from(&client).set_tcp_quickack(true).unwrap();
        sleep(2 * PATIENCE).await;
        assert!(read_some(&client).await.is_empty());
    });
}
