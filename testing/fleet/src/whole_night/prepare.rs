//! Making the evening with the program under test: the base, the replicas, and every crew's commits.

use std::{collections::BTreeMap, fs, net::SocketAddr, path::PathBuf, sync::mpsc::sync_channel, thread};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use larch_workload::Workload;
use rustix::{process::Signal, thread::sched_getaffinity};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, task::JoinSet};

use super::{
    Benchmark,
    days::{Days, Edit},
    folders::mirror,
    layout::Replica,
    options::{Fleet, Stage},
};
use crate::{
    files,
    larch::Larch,
    rows::write_row,
    server::{Server, Share},
    step,
};

pub const FOUNDER: Replica = Replica::Depot(0);
/// The founder's tag for mainline before the night.
pub const EVENING: &str = "before-the-night";

/// What a folder holds.
#[derive(Serialize, Deserialize)]
struct Prepared {
    program_hash: String,
    fleet: Fleet,
    begun: Option<Stage>,
    done: Option<Stage>,
}

impl Benchmark {
    fn record_path(&self) -> PathBuf {
        self.dir.join("prepared.json")
    }

    pub(super) fn log_path(&self, name: impl std::fmt::Display) -> PathBuf {
        self.dir.join(format!("logs/{name}.log"))
    }

    /// Takes an empty folder, or one that the same program has prepared for the same fleet.
    pub(super) fn claim_folder(&self) -> Result<()> {
        let program = fs::read(&self.larch).with_context(|| {
            format!("cannot read {}: name the program with --larch", self.larch.display())
        })?;
        let (program_hash, shown) = (blake3::hash(&program).to_string(), self.dir.display());
        if self.record_path().exists() {
            let found: Prepared = files::read_json(&self.record_path())?;
            ensure!(found.program_hash == program_hash, "another build prepared {shown}: use a new folder");
            ensure!(found.fleet == self.fleet, "{shown} holds another fleet: use a new folder");
            ensure!(found.begun == found.done, "preparing {shown} was cut short: use a new folder");
            return Ok(());
        }
        for folder in [&self.dir, self.van_dir()] {
            fs::create_dir_all(folder)?;
            ensure!(fs::read_dir(folder)?.next().is_none(), "{} is not empty", folder.display());
        }
        fs::create_dir(self.dir.join("logs"))?;
        let prepared = Prepared { program_hash, fleet: self.fleet.clone(), begun: None, done: None };
        files::write_json(&self.record_path(), &prepared)
    }

    pub(super) async fn prepare(&self, days: &Days) -> Result<()> {
        self.once(Stage::Base, self.found(days)).await?;
        self.once(Stage::Day, step("recording the day", self.record_day(days))).await
    }

    async fn once(&self, stage: Stage, work: impl Future<Output = Result<()>>) -> Result<()> {
        let mut prepared: Prepared = files::read_json(&self.record_path())?;
        if prepared.done < Some(stage) && stage <= self.until {
            prepared.begun = Some(stage);
            files::write_json(&self.record_path(), &prepared)?;
            work.await?;
            prepared.done = Some(stage);
            files::write_json(&self.record_path(), &prepared)?;
        }
        Ok(())
    }

    async fn found(&self, days: &Days) -> Result<()> {
        let depot = self.evening(FOUNDER);
        let settle = async || {
            depot.run(["integrate"]).await?;
            depot.run(["gc"]).await
        };
        depot.found(&FOUNDER.to_string()).await?;
        step("importing the base", depot.import(base_rows(days.workload))).await?;
        depot.run(["policy", "--off"]).await?;
        settle().await?;
        if !days.earlier.is_empty() {
            // These nights pass in minutes, so their versions would all be too young to collect.
            let settings: serde_json::Value =
                serde_json::from_str(&depot.run(["settings", "--json"]).await?)?;
            depot.run(["settings", "--version-days", "0"]).await?;
            let ageing = async {
                for edits in &days.earlier {
                    depot.overwrite(rows_of(edits)).await?;
                    settle().await?;
                }
                Ok(())
            };
            step("ageing the store", ageing).await?;
            depot.run(["settings", "--version-days", &settings["version_days"].to_string()]).await?;
        }
        depot.run(["tag", EVENING, "main"]).await.map(drop)
    }

    async fn record_day(&self, days: &Days) -> Result<()> {
        let (stop, mut servers) = (watch::Sender::new(()), JoinSet::new());
        let founder = self.evening(FOUNDER);
        // If vans shared the depot's files, they would find in the page cache each leaf that it had just merged.
        let vans_seed = self.larch_in(self.van_dir(), "seed");
        mirror(&founder.dir, &vans_seed.dir, &|from, to| Ok(fs::copy(from, to).map(drop)?))?;
        let depot = self.serve_until(&stop, &mut servers, FOUNDER).await?;
        let join = async |replica| match replica {
            Replica::Depot(_) => self.join(&self.evening(replica), "depot", depot, &founder).await,
            Replica::Carrier(_) => self.join(&self.evening(replica), "van", depot, &founder).await,
            Replica::Van(_) => self.join(&self.evening(replica), "van", depot, &vans_seed).await,
        };
        on_every_core(self.fleet.replicas().filter(|&replica| replica != FOUNDER), join).await?;
        files::remove_dir(&vans_seed.dir).await?;

        let mut carriers = BTreeMap::new();
        for carrier in (0..self.fleet.carriers()).map(Replica::Carrier) {
            carriers.insert(carrier, self.serve_until(&stop, &mut servers, carrier).await?);
        }
        let record = async |crew: usize| {
            let (sender, edits) = (self.fleet.sender_of(crew), &days.today[crew]);
            let Some(carrier) = carriers.get(&sender) else {
                return self.work(&self.evening(sender), edits).await;
            };
            let van = self.larch_in(&self.dir, format!("crew-{}", crew + 1));
            self.join(&van, "van", depot, &founder).await?;
            self.work(&van, edits).await?;
            van.run(["sync", &carrier.to_string()]).await?;
            files::remove_dir(&van.dir).await
        };
        on_every_core(0..self.fleet.crews, record).await?;
        drop(stop);
        servers.join_all().await.into_iter().collect()
    }

    /// Serves the replica on loopback until `stop` is dropped.
    async fn serve_until(
        &self,
        stop: &watch::Sender<()>,
        servers: &mut JoinSet<Result<()>>,
        replica: Replica,
    ) -> Result<SocketAddr> {
        let share = Share { cores: sched_getaffinity(None)?, niceness: 0, network: None };
        let log = self.log_path(format!("{replica}-by-day"));
        let mut server = Server::start(&self.evening(replica), ([127, 0, 0, 1], 0).into(), &[], share, &log)?;
        let ((address, _), mut stop) = (server.ready().await?, stop.subscribe());
        servers.spawn(async move {
            loop {
                tokio::select! {
                    _ = stop.changed() => return server.end(Signal::TERM).await.map(drop),
                    event = server.next() => if event?.is_none() {
                        bail!("{replica} ended: see {}", log.display());
                    },
                }
            }
        });
        Ok(address)
    }

    async fn join(&self, new: &Larch, role: &str, depot: SocketAddr, seed: &Larch) -> Result<()> {
        let name = new.dir.file_name().context("a replica has no name")?.to_string_lossy();
        let invitation = tempfile::NamedTempFile::new_in(&self.dir)?;
        fs::write(&invitation, self.evening(FOUNDER).run(["invite", &name, "--role", role]).await?)?;
        let options = ["--invite".as_ref(), invitation.path().as_ref(), "--seed".as_ref(), seed.dir.as_ref()];
        new.create(&["clone", &depot.to_string()], &options).await
    }

    async fn work(&self, van: &Larch, edits: &[Edit]) -> Result<()> {
        for commit in edits.chunks(self.fleet.edits_per_commit()) {
            van.overwrite(rows_of(commit)).await?;
            van.run(["commit"]).await?;
        }
        Ok(())
    }
}

async fn on_every_core<T>(items: impl Iterator<Item = T>, job: impl AsyncFn(T) -> Result<()>) -> Result<()> {
    stream::iter(items)
        .map(|item| job(item))
        .buffer_unordered(rayon::current_num_threads())
        .try_collect()
        .await
}

fn rows_of(edits: &[Edit]) -> Result<Vec<u8>> {
    let mut rows = Vec::new();
    edits.iter().try_for_each(|(key, value)| write_row(&mut rows, key, value.as_deref()))?;
    Ok(rows)
}

/// Several threads make the rows in turns, since one would take longer than the import does.
fn base_rows(workload: Workload) -> impl Iterator<Item = Result<Vec<u8>>> {
    const THREADS: u64 = 8;
    const ROWS: u64 = 20_000;
    let start = |thread| {
        let (sender, made) = sync_channel(1);
        thread::spawn(move || {
            (thread * ROWS..workload.keys).step_by((THREADS * ROWS) as usize).try_for_each(|first| {
                let (mut records, mut rows) =
                    (workload.records(first..workload.keys.min(first + ROWS)), Vec::new());
                let written = records.try_for_each(|(key, value)| write_row(&mut rows, &key, Some(&value)));
                sender.send(written.map(|()| rows))
            })
        });
        made
    };
    let threads = Vec::from_iter((0..THREADS).map(start));
    (0..workload.keys.div_ceil(ROWS)).map(move |turn| threads[(turn % THREADS) as usize].recv()?)
}
