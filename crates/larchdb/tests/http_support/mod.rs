//! A depot with an HTTP server on a free port, and a client for it.
#![allow(dead_code, clippy::unwrap_used)]

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use itertools::Itertools;
use larchdb::http::{HttpOptions, HttpServer, Token};
use larchdb::sync::Node;
use larchdb::{Edit, Replica};
use serde_json::Value;
use ureq::http::{HeaderMap, Request, Response};

pub struct Served {
    pub replica: Replica,
    pub client: Client,
    pub server: HttpServer,
    pub dir: tempfile::TempDir,
}

#[derive(Clone)]
pub struct Client {
    pub url: String,
    pub authorization: String,
    agent: ureq::Agent,
}

pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
}

impl Served {
    pub fn new() -> Served {
        let dir = tempfile::tempdir().unwrap();
        Served::of(Replica::init(dir.path().join("depot"), "depot-1").unwrap(), dir)
    }

    pub fn of(replica: Replica, dir: tempfile::TempDir) -> Served {
        let node = Node::new(&replica, Arc::new(drop)).unwrap();
        let server =
            HttpServer::start(&node, &HttpOptions { address: "127.0.0.1:0".into(), tls: None }).unwrap();
        let client = Client::new(server.url(), &Token::load(&replica).unwrap().full());
        Served { replica, client, server, dir }
    }

    /// Saves `k000000` and so on, each with 100 bytes.
    pub fn fill(&self, keys: usize) {
        let edit = |number| Edit::put(format!("k{number:06}"), format!("{number:0100}"));
        self.replica.branch("main").unwrap().save((0..keys).map(edit)).unwrap();
    }

    /// Leaves `key` in conflict on main, with these two sides.
    pub fn collide(&self, key: &str, [ours, theirs]: [&str; 2]) {
        self.replica.create_branch("rival", "main").unwrap().put(key, theirs).unwrap();
        let main = self.replica.branch("main").unwrap();
        main.put(key, ours).unwrap();
        main.merge("rival").unwrap();
        self.replica.delete_branch("rival").unwrap();
    }
}

impl Client {
    pub fn new(url: &str, token: &str) -> Client {
        let config =
            ureq::Agent::config_builder().redirect_auth_headers(ureq::config::RedirectAuthHeaders::SameHost);
        let agent = config.http_status_as_error(false).proxy(None).build().into();
        Client { url: url.into(), authorization: format!("Bearer {token}"), agent }
    }

    /// Another client with the same token, and connections of its own.
    pub fn apart(&self) -> Client {
        Client::new(&self.url, "").authorized_by(&self.authorization)
    }

    pub fn authorized_by(&self, authorization: &str) -> Client {
        let mut client = self.clone();
        client.authorization = authorization.into();
        client
    }

    fn start(&self, line: &str, headers: &[(&str, &str)], body: &[u8]) -> Response<ureq::Body> {
        let (method, path) = line.split_once(' ').unwrap();
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        let authorization = [("Authorization", &*self.authorization)];
        for (name, value) in headers.iter().chain(&authorization).filter(|(_, value)| !value.is_empty()) {
            request = request.header(*name, *value);
        }
        match method {
            "PUT" | "PATCH" | "POST" => self.agent.run(request.body(body).unwrap()).unwrap(),
            _ => self.agent.run(request.body(()).unwrap()).unwrap(),
        }
    }

    /// `line` is such as `GET /v1/root`.
    pub fn send(&self, line: &str, headers: &[(&str, &str)], body: impl AsRef<[u8]>) -> Answer {
        let (head, stream) = self.start(line, headers, body.as_ref()).into_parts();
        let mut body = Vec::new();
        stream.into_reader().read_to_end(&mut body).unwrap();
        Answer { status: head.status.as_u16(), headers: head.headers, body }
    }

    pub fn call(&self, line: &str) -> Answer {
        self.send(line, &[], "")
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> Answer {
        self.call(line).is(200)
    }

    pub fn stream(&self, line: &str) -> impl Iterator<Item = std::io::Result<Value>> + use<> {
        let lines = BufReader::new(self.start(line, &[], b"").into_body().into_reader()).lines();
        lines.map(|line| Ok(serde_json::from_str(&line?)?))
    }

    /// Sends a head with the credential, for what no well-behaved client will do.
    pub fn raw(&self, line: &str, headers: &str) -> TcpStream {
        self.raw_in("1.1", line, headers)
    }

    pub fn raw_in(&self, version: &str, line: &str, headers: &str) -> TcpStream {
        let mut socket = TcpStream::connect(self.url.strip_prefix("http://").unwrap()).unwrap();
        let authorization = &self.authorization;
        write!(
            socket,
            "{line} HTTP/{version}\r\nHost: x\r\nAuthorization: {authorization}\r\n{headers}\r\n\r\n"
        )
        .unwrap();
        socket
    }
}

/// The text of a page, with one space for each run of spaces and tags.
pub fn words_of(page: &str) -> String {
    let body = page.split_once("<body>").unwrap().1;
    body.split('<').flat_map(|part| part.split_once('>')).flat_map(|it| it.1.split_whitespace()).join(" ")
}

pub fn status_line(socket: &TcpStream) -> String {
    BufReader::new(socket).lines().next().unwrap().unwrap()
}

impl Answer {
    #[track_caller]
    pub fn is(self, status: u16) -> Answer {
        assert_eq!(self.status, status, "{}", self.text());
        self
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    pub fn header(&self, name: &str) -> &str {
        self.headers.get(name).map_or("", |value| value.to_str().unwrap())
    }

    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    pub fn lines(&self) -> Vec<Value> {
        self.text().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn column(&self, name: &str) -> Vec<String> {
        self.lines().iter().map(|line| line[name].as_str().unwrap().into()).collect()
    }
}
