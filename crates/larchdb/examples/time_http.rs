//! Times each operation through HTTP beside the Rust API, and checks the answers.
//!
//! `cargo run --release -p larchdb --example time_http -- DIR [KEYS]`. DIR must be new, and is left behind.

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use larch_workload::{Kind, Workload};
use larchdb::http::{HttpOptions, HttpServer, Token};
use larchdb::{Edit, KeyRange, Replica, rows, sync::Node};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUNDS: usize = 3;
const ROUND: Duration = Duration::from_millis(300);
const MANY: usize = 16;

struct Client {
    agent: ureq::Agent,
    url: String,
    authorization: String,
}

impl Client {
    /// The answer's body. `condition` is an `If-Match`.
    fn open(
        &self,
        method: &str,
        path: &str,
        condition: Option<&str>,
        body: &[u8],
    ) -> Result<impl Read + use<>> {
        let mut request =
            ureq::http::Request::builder().method(method).uri(format!("{}/v1/{path}", self.url));
        for (name, value) in [("Authorization", Some(&*self.authorization)), ("If-Match", condition)] {
            request = value.into_iter().fold(request, |request, value| request.header(name, value));
        }
        let answer = if method == "GET" {
            self.agent.run(request.body(())?)
        } else {
            self.agent.run(request.body(body)?)
        };
        Ok(answer?.into_body().into_reader())
    }

    fn send(&self, method: &str, path: &str, body: &[u8]) -> Result<Vec<u8>> {
        let mut answer = Vec::new();
        self.open(method, path, None, body)?.read_to_end(&mut answer)?;
        Ok(answer)
    }

    fn lines(&self, path: &str) -> Result<u64> {
        let (mut body, mut buffer, mut lines) = (self.open("GET", path, None, b"")?, [0; 64 << 10], 0);
        while let length @ 1.. = body.read(&mut buffer)? {
            let in_piece = |piece: &[u8]| piece.iter().map(|&byte| u8::from(byte == b'\n')).sum::<u8>();
            lines += buffer[..length].chunks(128).map(|piece| u64::from(in_piece(piece))).sum::<u64>();
        }
        Ok(lines)
    }
}

/// Takes a number that no other call has had, and says whether the answer was right.
type Job<'a> = &'a (dyn Fn(u64) -> Result<bool> + Sync);

fn compare(name: &str, threads: usize, rust: Job, http: Job) -> Result<()> {
    static CALLS: AtomicU64 = AtomicU64::new(0);
    let mut micros = [Vec::new(), Vec::new()];
    for (side, job) in [rust, http].into_iter().enumerate().cycle().take(2 * ROUNDS) {
        let (started, before) = (Instant::now(), CALLS.load(Relaxed));
        let repeat = || {
            while started.elapsed() < ROUND {
                ensure!(job(CALLS.fetch_add(1, Relaxed))?, "{name} gave a wrong answer");
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(repeat)));
            threads.into_iter().try_for_each(|thread| thread.join().ok().context("a thread panicked")?)
        })?;
        micros[side].push(started.elapsed().as_secs_f64() * 1e6 / (CALLS.load(Relaxed) - before) as f64);
    }
    micros.iter_mut().for_each(|rounds| rounds.sort_by(f64::total_cmp));
    let [rust, http] = micros.each_ref().map(|it| format!("{:.1} ({:.1} to {:.1})", it[1], it[0], it[2]));
    println!("| {name} | {threads} | {rust} | {http} | {:.1} |", micros[1][1] / micros[0][1]);
    Ok(())
}

fn main() -> Result<()> {
    let dir = std::env::args().nth(1).context("name a new directory")?;
    let keys = std::env::args().nth(2).map_or(Ok(1_000_000), |text| text.parse())?;
    let (replica, workload) = (Replica::init(&dir, "depot-1")?, Workload::new(Kind::Scattered, keys, 1));
    replica
        .branch("main")?
        .import(workload.records(0..keys).map(|(key, value)| Ok(Edit::put(key, value))))?;
    replica.integrate()?;
    let options = HttpOptions { address: "127.0.0.1:0".into(), tls: None };
    let server = HttpServer::start(&Node::new(&replica, Arc::new(drop))?, &options)?;
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .max_idle_connections(MANY)
        .max_idle_connections_per_host(MANY);
    let authorization = format!("Bearer {}", Token::load(&replica)?.full());
    let client = Client { agent: config.build().into(), url: server.url().into(), authorization };
    println!("| Operation | At once | Rust, µs each | HTTP, µs each | Ratio |\n|---|---|---|---|---|");
    reads(&replica, &client, workload, keys)?;
    writes(&replica, &client, workload, keys)
}

fn reads(replica: &Replica, client: &Client, workload: Workload, keys: u64) -> Result<()> {
    let main = || replica.snapshot("main");
    let sample = Vec::from_iter((0..10_000).map(|n| workload.record(n * 7919 % (keys - 100))));
    let record = |n: u64| &sample[n as usize % sample.len()];
    let ask = |operation: &str, n| format!("{operation}={}", String::from_utf8_lossy(&record(n).0));
    let get = |path: &str| client.send("GET", path, b"");
    let has = |path: &str, text: String| Ok(String::from_utf8(get(path)?)?.contains(&text));
    for threads in [1, MANY] {
        let rust = |n| Ok(main()?.get(&record(n).0)?.is_some_and(|value| value == record(n).1));
        compare("get", threads, &rust, &|n| Ok(get(&ask("value?key", n))? == record(n).1))?;
        let rust =
            |n| Ok(main()?.range(KeyRange::from(&record(n).0[..]..)).take(100).flatten().count() == 100);
        compare("scan 100", threads, &rust, &|n| Ok(client.lines(&ask("scan?limit=100&from", n))? == 100))?;
    }
    let rust = |_| Ok(main()?.range(KeyRange::ALL).flatten().count() as u64 == keys);
    compare("scan all", 1, &rust, &|_| Ok(client.lines("scan")? == keys))?;
    let rust = |_| Ok(main()?.range(KeyRange::ALL).rev().flatten().count() as u64 == keys);
    compare("scan all, reversed", 1, &rust, &|_| Ok(client.lines("scan?reverse=true")? == keys))?;
    compare("count", 1, &|_| Ok(main()?.count(KeyRange::ALL)? == keys), &|_| {
        has("count", format!(":{keys},"))
    })?;
    let root = main()?.root();
    compare("proof", 1, &|n| Ok(main()?.prove(&record(n).0).is_ok()), &|n| {
        has(&ask("proof?key", n), root.to_string())
    })?;
    compare("log", 1, &|_| Ok(main()?.log()?.count() == 1), &|_| Ok(client.lines("log")? == 1))?;
    let rust = |n| Ok(main()?.history(&record(n).0)?.writes.len() == 1);
    compare("history", 1, &rust, &|n| has(&ask("history?key", n), "added".into()))?;
    compare("status", 1, &|_| Ok(replica.status()?.mainline.root() == root), &|_| {
        has("status", root.to_string())
    })?;
    for (name, edits) in [("few", 10), ("many", keys / 10)] {
        let rival = replica.create_branch(&format!("{name}-rival"), "main")?;
        let branch = replica.create_branch(name, "main")?;
        for (branch, digit) in [(&branch, b'1'), (&rival, b'2')] {
            branch.save((0..edits).map(|n| workload.record(n * 10)).map(|(key, mut value)| {
                value
                    .iter_mut()
                    .rev()
                    .filter(|byte| byte.is_ascii_digit())
                    .take(12)
                    .for_each(|byte| *byte = digit);
                Edit::put(key, value)
            }))?;
        }
        let rust = |_| Ok(main()?.diff(&branch.snapshot()?, KeyRange::ALL).flatten().count() as u64 == edits);
        let http = |_| Ok(client.lines(&format!("diff?old=main&new={name}"))? == edits);
        compare(&format!("diff {edits}"), 1, &rust, &http)?;
        branch.merge(rival.name())?;
        let rust = |_| Ok(branch.snapshot()?.conflicts(KeyRange::ALL).flatten().count() as u64 == edits);
        let http = |_| Ok(client.lines(&format!("conflicts?at={name}"))? == edits);
        compare(&format!("conflicts {edits}"), 1, &rust, &http)?;
    }
    Ok(())
}

fn writes(replica: &Replica, client: &Client, workload: Workload, keys: u64) -> Result<()> {
    let main = replica.branch("main")?;
    let key = |n: u64| String::from_utf8_lossy(&workload.key(n * 7919 % keys)).into_owned();
    let send = |method, path: &str, body: &[u8]| client.send(method, path, body).map(|_| true);
    let put = |n| send("PUT", &format!("value?key={}", key(n)), n.to_string().as_bytes());
    for threads in [1, MANY] {
        let rust = |n| Ok(main.put(key(n), n.to_string())?.len() == keys);
        compare("put", threads, &rust, &put)?;
        let http =
            |n| client.open("PUT", &format!("value?key={}", key(n)), Some("*"), n.to_string().as_bytes());
        compare("put with If-Match", threads, &rust, &|n| Ok(http(n)?.read_to_end(&mut Vec::new())? > 0))?;
    }
    let rust = |n| Ok(main.put(key(n), n.to_string()).and_then(|_| main.commit(""))?.is_some());
    compare("put and commit", 1, &rust, &|n| put(n).and(send("POST", "commit", b"")))?;
    let rust = |n| Ok(replica.create_branch(&format!("b{n}"), "main")?.merge("few")?.conflict_count() > 0);
    let merge = |n| send("POST", &format!("merge?branch=b{n}&revision=few"), b"");
    compare("branch and merge", 1, &rust, &|n| {
        send("POST", &format!("branches?name=b{n}"), b"").and(merge(n))
    })?;
    for size in [100, keys] {
        let edits = Vec::from_iter(workload.records(0..size).map(|(key, value)| Edit::put(key, value)));
        let mut file = Vec::new();
        edits.iter().for_each(|edit| {
            rows::Row::new()
                .bytes("key", &edit.key)
                .bytes("value", edit.value.as_deref().unwrap_or_default())
                .write_line(&mut file)
        });
        let empty = |n: u64| replica.create_branch(&format!("b{n}"), "empty");
        replica.create_branch("empty", "main")?.replace([])?;
        let http = |n| {
            let branch = empty(n)?;
            send("POST", &format!("save?branch=b{n}"), &file)?;
            Ok(branch.snapshot()?.len() == size)
        };
        compare(
            &format!("branch and save {size}"),
            1,
            &|n| Ok(empty(n)?.save(edits.clone())?.len() == size),
            &http,
        )?;
        replica.delete_branch("empty")?;
    }
    let value = |n: u64| n.to_le_bytes().repeat(larchdb::MAX_VALUE / 8);
    let rust = |n| Ok(main.put("large", value(n))?.len() > keys);
    compare("put 64 MiB", 1, &rust, &|n| send("PUT", "value?key=large", &value(n)))?;
    let rust = |_| Ok(main.snapshot()?.get("large")?.is_some_and(|value| value.len() == larchdb::MAX_VALUE));
    let http = || {
        anyhow::Ok(std::io::copy(
            &mut client.open("GET", "value?key=large", None, b"")?,
            &mut std::io::sink(),
        )?)
    };
    compare("get 64 MiB", 1, &rust, &|_| Ok(http()? == larchdb::MAX_VALUE as u64))
}
