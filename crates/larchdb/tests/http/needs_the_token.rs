//! Only the health check is open, and the token never crosses a network in clear.
#![cfg(feature = "http")]

use crate::http_support;

use std::os::unix::fs::PermissionsExt;

use base64::prelude::{BASE64_STANDARD, Engine};
use http_support::Served;
use larchdb::http::{HttpOptions, HttpServer, Token};
use larchdb::sync::Node;

#[test]
fn every_described_operation_checks_the_credential() {
    let Served { replica, client, .. } = &Served::new();
    let token = Token::load(replica).unwrap();
    let reader = client.authorized_by(&format!("Bearer {}", token.read_only()));
    let browser =
        client.authorized_by(&format!("Basic {}", BASE64_STANDARD.encode(format!("any:{}", token.full()))));
    let promoted = format!("Bearer {}", token.read_only().replace("read_", ""));
    let description = browser.ok("GET /v1/openapi.json").json();
    for (path, methods) in description["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let line = format!("{} {path}?unknown", method.to_uppercase());
            let refused = if path == "/health" { 400 } else { 401 };
            for authorization in ["", "Bearer ", "Bearer larch_00", &promoted] {
                client.authorized_by(authorization).call(&line).is(refused);
            }
            reader.call(&line).is(if method == "get" { 400 } else { 403 });
            // A browser sends its password from any site, so that alone must never reach a write.
            let is_page = operation["security"][1].is_object();
            if is_page && method != "get" {
                browser.call(&format!("{} {path}", method.to_uppercase())).is(403);
            }
            browser.call(&line).is(if is_page { 400 } else { refused });
        }
    }
    assert_eq!(client.authorized_by("").ok("GET /health").json()["healthy"], true);
}

#[test]
fn rotating_shuts_out_the_old_token_and_its_watches() {
    let Served { replica, client, .. } = &Served::new();
    let mut watch = client.stream("GET /v1/watch");
    watch.next().unwrap().unwrap();
    let token = Token::rotate(replica).unwrap();
    assert_eq!(replica.dir().join("http-token").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    client.call("GET /v1/root").is(401);
    client.authorized_by(&format!("Bearer {}", token.full())).ok("PUT /v1/value?key=secret");
    assert_eq!(watch.next().unwrap().unwrap()["error"], "unauthorized");
}

#[test]
fn an_address_beyond_loopback_is_refused_without_tls() {
    let served = Served::new();
    let node = Node::new(&served.replica, std::sync::Arc::new(drop)).unwrap();
    let refused = HttpServer::start(&node, &HttpOptions { address: "0.0.0.0:0".into(), tls: None });
    assert!(refused.err().unwrap().to_string().contains("in clear"));
}

#[test]
fn rotating_ends_a_body_and_a_scan_that_are_under_way() {
    use std::io::{Read, Write};

    let served = Served::new();
    served.fill(300_000);
    let mut scan = served.client.stream("GET /v1/scan");
    scan.next().unwrap().unwrap();
    let mut save = served.client.raw("POST /v1/save", "Transfer-Encoding: chunked\r\nExpect: 100-continue");
    let mut go_on = [0; 25];
    save.read_exact(&mut go_on).unwrap();
    assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");
    let token = Token::rotate(&served.replica).unwrap();
    let row = r#"{"key":"late","value":"1"}"#;
    save.write_all(format!("{:x}\r\n{row}\r\n0\r\n\r\n", row.len()).as_bytes()).unwrap();
    assert!(crate::http_support::status_line(&save).contains("401"));
    served.client.authorized_by(&format!("Bearer {}", token.full())).call("GET /v1/value?key=late").is(404);
    assert!(scan.any(|line| line.is_err()));
}

#[test]
fn rotating_ends_writes_that_wait_behind_a_transaction() {
    let served = Served::new();
    let side = served.replica.create_branch("side", "main").unwrap();
    side.put("lot", "orchard").unwrap();
    let lines = [
        "PUT /v1/value?key=lot&branch=side",
        "PUT /v1/value?key=new&branch=side",
        "DELETE /v1/branches?name=side",
    ];
    let mut waiting = Vec::new();
    side.transaction(|_| -> larchdb::Result<()> {
        waiting.extend(lines.map(|line| served.client.raw(line, "Content-Length: 0")));
        // One that has not been admitted by then is refused all the same.
        std::thread::sleep(std::time::Duration::from_millis(300));
        Token::rotate(&served.replica).map(drop)
    })
    .unwrap();
    assert!(waiting.iter().all(|it| http_support::status_line(it).contains("401")));
    let kept = side.snapshot().unwrap();
    assert_eq!((kept.len(), kept.get("lot").unwrap()), (1, Some("orchard".into())));
}
