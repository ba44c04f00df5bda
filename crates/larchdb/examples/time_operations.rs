//! Times the Rust API, for python/benchmarks/beside_rust.py to do the same beside it.
//!
//! `time_operations DIR KEYS` leaves its rows in DIR/rows.jsonl, and prints each operation's seconds.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Instant;

use larch_workload::{Kind, Workload};
use larchdb::files::ReadOptions;
use larchdb::sync::ServeOptions;
use larchdb::{Bytes, Edit, KeyRange, Proof, Replica, Role};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

fn time<T>(name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    let result = work()?;
    println!("{name}\t{}", started.elapsed().as_secs_f64());
    Ok(result)
}

fn time_each<T>(name: &str, items: &[T], mut work: impl FnMut(&T) -> Result<bool>) -> Result {
    let started = Instant::now();
    for item in items {
        assert!(work(item)?, "{name} gave a wrong answer");
    }
    println!("{name}\t{}", started.elapsed().as_secs_f64() / items.len() as f64);
    Ok(())
}

fn main() -> Result {
    let [_, dir, keys] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: time_operations DIR KEYS".into());
    };
    let (dir, total) = (Path::new(dir), keys.parse()?);
    let workload = Workload::new(Kind::Scattered, total, 1);
    let rows: Vec<(Bytes, Bytes)> = workload.records(0..total).map(|(k, v)| (k.into(), v.into())).collect();
    let mut file = BufWriter::new(File::create(dir.join("rows.jsonl"))?);
    for (key, value) in &rows {
        writeln!(
            file,
            "{}",
            serde_json::json!({"key": str::from_utf8(key)?, "value": str::from_utf8(value)?})
        )?;
    }
    file.into_inner()?.sync_all()?;
    let sample: Vec<_> = (0..10_000).map(|i| rows[i * 1_000_003 % rows.len()].clone()).collect();

    let other = Replica::init(dir.join("other"), "other")?.branch("main")?;
    time("import a file", || {
        let read = larchdb::files::read(File::open(dir.join("rows.jsonl"))?, &ReadOptions::default(), dir)?;
        Ok(other.import_file(read, false, || Ok(()))?)
    })?;
    let depot = Replica::init(dir.join("depot"), "depot")?;
    let main = depot.branch("main")?;
    let edits = rows.iter().map(|(key, value)| Edit::put(key.clone(), value.clone()));
    let all = time("update every key", || Ok(main.save(edits)?))?;
    assert_eq!(all.root(), other.snapshot()?.root());
    depot.integrate()?;
    time_each("open", &[(); 20], |()| Ok(Replica::open(depot.dir())?.name() == "depot"))?;
    reads(&depot, &sample)?;
    writes(&depot, &sample)?;
    night(&depot, &sample, dir)
}

fn reads(depot: &Replica, sample: &[(Bytes, Bytes)]) -> Result {
    let (main, all) = (depot.branch("main")?, depot.snapshot("main")?);
    let from = |key: &Bytes| KeyRange::within(None, Some(key.clone()), None);
    time_each("get, first time", sample, |(key, value)| Ok(all.get(key)?.as_ref() == Some(value)))?;
    time_each("get, cached", sample, |(key, value)| Ok(all.get(key)?.as_ref() == Some(value)))?;
    time_each("get from a branch", sample, |(key, value)| {
        Ok(main.snapshot()?.get(key)?.as_ref() == Some(value))
    })?;
    time_each("count a range", sample, |(key, _)| Ok(all.count(from(key))? > 0))?;
    time_each("scan 10 keys", sample, |(key, _)| {
        Ok(all.range(from(key)).take(10).collect::<larchdb::Result<Vec<_>>>()?[0].0 == key)
    })?;
    time_each("scan every key", &[()], |()| {
        Ok(all.range(KeyRange::ALL).try_fold(0, |count, entry| entry.map(|_| count + 1))? == all.len())
    })?;
    time_each("prove and check", sample, |(key, value)| {
        Ok(Proof::from_bytes(&all.prove(key)?.to_bytes())?.check(all.root(), key)?.as_ref() == Some(value))
    })
}

fn edits(rows: &[(Bytes, Bytes)], value: &'static str) -> Vec<Edit> {
    rows.iter().map(|(key, _)| Edit::put(key.clone(), value)).collect()
}

fn writes(depot: &Replica, sample: &[(Bytes, Bytes)]) -> Result {
    let (main, side) = (depot.branch("main")?, depot.create_branch("side", "main")?);
    time_each("set one key", &sample[..500], |(key, _)| Ok(!main.put(key, "one")?.is_empty()))?;
    time_each("transaction", &sample[..500], |(key, _)| {
        let saved = main.transaction(|entries| {
            entries.put(key, [&entries.get(key)?.unwrap_or_default()[..], b"!"].concat());
            Ok::<_, larchdb::Error>(())
        });
        Ok(!saved?.is_empty())
    })?;
    let (before, day) = (side.snapshot()?, edits(&sample[1000..6000], "day"));
    let after = time("save 5,000 keys", || Ok(side.save(day)?))?;
    time_each("diff them", &[()], |()| Ok(before.diff(&after, KeyRange::ALL).flatten().count() == 5000))?;
    time("commit them", || Ok(side.commit("A day")?))?;
    time("merge them", || Ok(main.merge("side")?))?;
    time_each("history of a key", &sample[..100], |(key, _)| {
        Ok(main.snapshot()?.history(key)?.writes.len() == 2)
    })?;
    time_each("status", &[(); 100], |()| Ok(depot.status()?.inbox.is_empty()))?;
    time_each("verify", &[()], |()| Ok(depot.verify()?.damaged.is_empty()))?;
    time("gc", || Ok(depot.gc().map(drop)?))
}

fn night(depot: &Replica, sample: &[(Bytes, Bytes)], dir: &Path) -> Result {
    let server = depot.serve(ServeOptions { listen: Some("127.0.0.1:0".into()), ..Default::default() })?;
    let (address, invitation) =
        (server.address().ok_or("not listening")?.to_string(), depot.invite("van", Role::Van)?);
    let van = time("clone", || {
        Ok(Replica::clone_from(&address, dir.join("van"), &invitation, Default::default())?)
    })?;
    van.branch("crew/van")?.save(edits(&sample[7000..8000], "van"))?;
    time_each("sync 1,000 keys", &[()], |()| Ok(van.sync(&address)?.commits_gained == 1))
}
