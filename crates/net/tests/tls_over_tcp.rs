//! Real sockets: keys are proven, the handshake is small, and strangers hold up nobody.

use bytes::Bytes;
use larch_net::{Error, Link, Listener, Places, dial};
use larch_trust::SecretKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

async fn listener() -> (Listener, String) {
    let listener = Listener::bind("127.0.0.1:0", &key(1)).await.expect("a free port");
    let address = listener.local_addr().to_string();
    (listener, address)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_keys_are_proven_and_last_words_arrive() {
    let (listener, address) = listener().await;
    let mut van = dial(&address, &key(2)).await.unwrap();
    let Link { peer, caller, incoming } = listener.accept().await.unwrap();
    assert_eq!((van.peer, peer), (key(1).public(), key(2).public()));
    let handshake = caller.traffic();
    assert!(handshake.sent + handshake.received < 1200, "{handshake:?}");

    let words = Bytes::from(vec![7; 5 << 20]);
    caller.notify(0, words.clone());
    drop(incoming);
    van.caller.notify(0, words.clone());
    assert_eq!(van.incoming.recv().await.unwrap().body, words);
    assert!(van.incoming.recv().await.is_none());
    caller.finished().await;
}

#[tokio::test]
async fn plaintext_is_refused_and_idle_sockets_hold_up_nobody() {
    let (listener, address) = listener().await;
    let _idle = TcpStream::connect(&address).await.unwrap();
    let mut plain = TcpStream::connect(&address).await.unwrap();
    plain.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let mut alert = Vec::new();
    let _ = plain.read_to_end(&mut alert).await;
    assert!(alert.len() < 16);
    let _van = dial(&address, &key(2)).await.unwrap();
    assert_eq!(listener.accept().await.unwrap().peer, key(2).public());
}

#[tokio::test]
async fn silent_callers_that_hold_every_socket_make_way() {
    let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listener = Listener::on(Box::new(socket), &key(1), tokio::sync::Semaphore::new(8).into()).unwrap();
    let address = listener.local_addr().to_string();
    let mut silent = Vec::new();
    for _ in 0..20 {
        silent.push(TcpStream::connect(&address).await.unwrap());
    }
    // Left alone they would hold the sockets for two whole deadlines, and a dial has only one.
    let _van = dial(&address, &key(2)).await.unwrap();
    assert_eq!(listener.accept().await.unwrap().peer, key(2).public());
}

#[tokio::test(start_paused = true)]
async fn the_address_with_the_most_places_gives_up_its_oldest() {
    let mut places = Places::new(3);
    let mut held = [1, 2, 2].map(|host| places.take(Some([10, 0, 0, host].into())));
    places.make_room().await;
    let mut kept = Vec::new();
    for place in &mut held {
        kept.push(place.hold_for(tokio::task::yield_now()).await.is_some());
    }
    assert_eq!(kept, [true, false, true]);
}

#[tokio::test]
async fn a_bad_address_is_named() {
    let error = dial("no port", &key(2)).await.unwrap_err();
    assert!(matches!(&error, Error::Lookup { name, .. } if name == "no port"));
}
