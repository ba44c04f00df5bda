//! The programs that `compare.py` runs: the two ends of a download, and the delay between them.

use std::fs::File;
use std::io::{Read, Write};
use std::net::SocketAddr;
use std::os::fd::FromRawFd;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use larch_net::{Caller, Congestion, Link, Listener, Quic, dial};
use larch_trust::SecretKey;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

static PIECE: [u8; 32_000] = [0; 32_000];
const BULK: u8 = 1;
const TCP_FOLLOWS_AFTER: Duration = Duration::from_millis(250);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["carry", from, to, ms, loss, seed] => carry(
            from.parse()?,
            to.parse()?,
            Duration::from_millis(ms.parse()?),
            loss.parse()?,
            seed.parse()?,
        ),
        ["serve", transport, address, ways] => serve(transport, address, ways == "both").await,
        ["fetch", transport, address, seconds] => fetch(transport, address, seconds.parse()?).await,
        _ => Err("run compare.py".into()),
    }
}

/// Moves packets from one TUN device to another, late, and loses some.
fn carry(from: i32, to: i32, delay: Duration, loss: f64, seed: u64) -> Result {
    // SAFETY: the parent passed these descriptors for this process to own.
    let (mut from, mut to) = unsafe { (File::from_raw_fd(from), File::from_raw_fd(to)) };
    let (depart, flying) = mpsc::channel::<(Instant, Vec<u8>)>();
    std::thread::spawn(move || {
        for (due, packet) in flying {
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let _ = to.write(&packet);
        }
    });
    let (mut chance, mut packet) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), [0; 2048]);
    loop {
        let length = from.read(&mut packet)?;
        if !chance.random_bool(loss) {
            depart.send((Instant::now() + delay, packet[..length].to_vec()))?;
        }
    }
}

fn quic(transport: &str, address: SocketAddr, key: &SecretKey) -> Result<Quic> {
    let congestion = if transport == "quic-bbr" { Congestion::Bbr } else { Congestion::QueueAware };
    Ok(Quic::bind(address, key, congestion)?)
}

async fn serve(transport: &str, address: &str, also_fetches: bool) -> Result {
    let key = SecretKey::from_seed([1; 32]);
    let (tcp, quic) = (Listener::bind(address, &key).await?, quic(transport, address.parse()?, &key)?);
    println!("listening");
    let start = |link: Link| {
        if also_fetches {
            tokio::spawn(ask_for_pieces(link.caller.clone()));
        }
        tokio::spawn(answer(link));
    };
    let over_tcp = async {
        while let Ok(link) = tcp.accept().await {
            start(link);
        }
    };
    let over_quic = async {
        loop {
            let _ = quic.accept().await.map(start);
        }
    };
    tokio::join!(over_tcp, over_quic).1
}

async fn answer(mut link: Link) {
    while let Some(call) = link.incoming.recv().await {
        let body = Bytes::from_static(if call.channel == BULK { &PIECE } else { &[] });
        call.reply.into_iter().for_each(|reply| reply.send(Ok(body.clone())));
    }
}

async fn ask_for_pieces(caller: Caller) {
    let keep_asking = async |_| while caller.call(BULK, Bytes::new()).await.is_ok() {};
    join_all((0..larch_net::MAX_CALLS).map(keep_asking)).await;
}

/// Prints the bytes received by the end of each second, and the milliseconds that small calls took meanwhile.
async fn fetch(transport: &str, address: &str, seconds: u64) -> Result {
    let key = SecretKey::from_seed([2; 32]);
    let (quic, socket) = (quic(transport, "0.0.0.0:0".parse()?, &key)?, address.parse()?);
    let (links, waits) = (Mutex::new(Vec::<Caller>::new()), Arc::new(Mutex::new(Vec::new())));
    let connect = async || {
        if transport.starts_with("tcp") {
            return dial(address, &key).await.ok();
        }
        let over_tcp = async {
            sleep(TCP_FOLLOWS_AFTER).await;
            dial(address, &key).await
        };
        tokio::select! { Ok(link) = quic.dial(socket) => Some(link), link = over_tcp => link.ok() }
    };
    let keep_linked = async |_| {
        loop {
            let Some(link) = connect().await else { continue };
            let (caller, waits) = (link.caller.clone(), waits.clone());
            links.lock().push(caller.clone());
            tokio::spawn(ask_for_pieces(caller.clone()));
            tokio::spawn(async move {
                loop {
                    sleep(Duration::from_secs(1)).await;
                    let asked = Instant::now();
                    let Ok(_) = caller.call(0, Bytes::new()).await else { return };
                    waits.lock().push(asked.elapsed().as_millis());
                }
            });
            answer(link).await;
        }
    };
    let watch = async {
        let (start, mut received) = (Instant::now(), Vec::new());
        for second in 1..=seconds {
            tokio::time::sleep_until((start + Duration::from_secs(second)).into()).await;
            received.push(links.lock().iter().map(|link| link.traffic().received).sum::<u64>());
        }
        println!("[{received:?}, {:?}]", waits.lock());
    };
    let connections = if transport == "tcp-4" { 4 } else { 1 };
    tokio::select! { _ = join_all((0..connections).map(keep_linked)) => {}, () = watch => {} }
    Ok(())
}
