//! Times a clone between two stores on disk, over TLS on the loopback interface: `clone_speed KEYS [KIND [MBIT/S]]`.

use std::{num::NonZero, sync::Arc, time::Instant};

use larch_net::{Listener, dial};
use larch_store::{Batch, OsDisk, Record, Session, Store};
use larch_transfer::{TreeServer, fetch_tree};
use larch_tree::{Edit, Tree};
use larch_trust::SecretKey;
use larch_workload::{Kind, Workload};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let argument = |index| std::env::args().nth(index);
    let keys = argument(1).map_or(Ok(5_000_000), |keys| keys.parse())?;
    let kind = argument(2).map_or(Ok(Kind::Scattered), |kind| kind.parse()).map_err(anyhow::Error::msg)?;
    let rate = NonZero::new(125_000 * argument(3).map_or(Ok(0), |megabits| megabits.parse())?);
    let scratch = tempfile::tempdir()?;
    let depot = Store::create(Arc::new(OsDisk), &scratch.path().join("depot"))?;
    let mut raw = 0;
    let records = Workload::new(kind, keys, 1).records(0..keys).map(|(key, value)| {
        raw += key.len() + value.len();
        Ok(Edit { key: key.into(), value: Some(value.into()) })
    });
    let session = depot.session()?;
    let tree = Tree::EMPTY.apply(&session, records)?;
    record(&session, tree)?;

    let listener = Listener::bind("127.0.0.1:0", &SecretKey::from_seed([1; 32])).await?;
    let address = listener.local_addr().to_string();
    let server = TreeServer::new(depot, Arc::new(move |_: &Session, _| Some(tree)));
    tokio::spawn(async move {
        while let Ok(mut link) = listener.accept().await {
            link.caller.limit_rate(rate);
            while let Some(request) = link.incoming.recv().await {
                let server = server.clone();
                tokio::spawn(async move { server.answer("van", request, 0).await });
            }
        }
    });

    for run in 0..3 {
        let dir = tempfile::tempdir_in(&scratch)?;
        let van = Store::create(Arc::new(OsDisk), &dir.path().join("van"))?;
        let (link, started) = (dial(&address, &SecretKey::from_seed([2; 32])).await?, Instant::now());
        let (session, fetched) =
            fetch_tree(&van, &link.caller, tree.hash(), Tree::EMPTY, 0, &|_, _| {}).await?;
        record(&session, fetched)?;
        let (seconds, wire) = (started.elapsed().as_secs_f64(), link.caller.traffic().received);
        let (speed, ratio) = (raw as f64 / 1e6 / seconds, wire as f64 / raw as f64);
        let each = wire as f64 / keys as f64;
        println!(
            "run {run}: {seconds:.2} s, {speed:.0} MB/s of keys and values, wire ratio {ratio:.3}, {each:.1} bytes a record"
        );
    }
    Ok(())
}

fn record(session: &Session, tree: Tree) -> larch_store::Result<()> {
    let mut batch = Batch::default();
    batch.set(b"head", Record { trees: vec![tree], data: Default::default() });
    session.commit(batch)
}
