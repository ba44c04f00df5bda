//! The depots, each a `larch serve` on the real disk.

use std::ffi::OsStr;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use larch_fleet::{Announcement, Larch, Server, Share, Usage};
use larch_workload::Workload;
use larchdb::{Edit, Invitation, Replica, Role};
use tempfile::TempDir;
use tokio::sync::{mpsc, oneshot};

type Reply = oneshot::Sender<(Usage, u64)>;

pub struct Depots {
    pub all: Vec<Depot>,
    _folder: TempDir,
}

pub struct Depot {
    pub address: SocketAddr,
    pub process: i32,
    larch: Larch,
    readings: mpsc::UnboundedSender<Reply>,
}

impl Depots {
    pub async fn start(program: &Path, count: usize, workload: Workload) -> Result<Depots> {
        let folder = TempDir::with_prefix("larch-crowd-")?;
        let larch = |number| Larch {
            program: program.to_owned(),
            dir: folder.path().join(format!("depot-{number}")),
        };
        let first = Replica::init(larch(0).dir, "depot-0")?;
        let records = workload.records(0..workload.keys).map(|(key, value)| Ok(Edit::put(key, value)));
        first.branch("main")?.import(records)?;
        first.integrate()?;
        let mut all = vec![Depot::serve(larch(0), &[]).await?];
        for number in 1..count {
            let invitation = folder.path().join("invitation");
            std::fs::write(&invitation, first.invite(&format!("depot-{number}"), Role::Depot)?.to_string())?;
            let words =
                [OsStr::new("--invite"), invitation.as_ref(), "--seed".as_ref(), first.dir().as_ref()];
            larch(number).create(&["clone", &all[0].address.to_string()], &words).await?;
            all.push(Depot::serve(larch(number), &all).await?);
        }
        Ok(Depots { all, _folder: folder })
    }

    /// Each is from the depot that the device will use.
    pub fn invite(&self, devices: usize) -> Result<Vec<Invitation>> {
        let replicas = self.all.iter().map(Depot::open).collect::<Result<Vec<_>>>()?;
        let invite =
            |(device, depot): (usize, &Replica)| Ok(depot.invite(&format!("tablet-{device}"), Role::Van)?);
        (0..devices).zip(replicas.iter().cycle()).map(invite).collect()
    }
}

impl Depot {
    async fn serve(larch: Larch, peers: &[Depot]) -> Result<Depot> {
        let share = Share { cores: rustix::thread::sched_getaffinity(None)?, niceness: 0, network: None };
        let peers = Vec::from_iter(peers.iter().map(|it| it.address.to_string()));
        let log = larch.dir.with_extension("log");
        let mut server = Server::start(&larch, ([127, 0, 0, 1], 0).into(), &peers, share, &log)?;
        let ((address, mainline), process) = (server.ready().await?, server.id());
        let (readings, wanted) = mpsc::unbounded_channel();
        tokio::spawn(keep_reading(server, mainline.commits, wanted));
        Ok(Depot { address, process, larch, readings })
    }

    pub fn open(&self) -> Result<Replica> {
        Ok(Replica::open(&self.larch.dir)?)
    }

    /// What it has used, and how many commits its mainline has.
    pub async fn reading(&self) -> Result<(Usage, u64)> {
        let (reply, reading) = oneshot::channel();
        _ = self.readings.send(reply);
        reading.await.with_context(|| {
            let log = std::fs::read_to_string(self.larch.dir.with_extension("log"));
            format!("a depot has ended: {}", log.unwrap_or_default())
        })
    }
}

/// Ends with the process, or with its [`Depot`].
async fn keep_reading(
    mut server: Server,
    mut commits: u64,
    mut wanted: mpsc::UnboundedReceiver<Reply>,
) -> Option<()> {
    loop {
        tokio::select! { biased;
            event = server.next() => {
                if let (Announcement::Mainline(mainline), _) = event.ok()?? {
                    commits = mainline.commits;
                }
            }
            reply = wanted.recv() => reply?.send((server.usage()?, commits)).ok()?,
        }
    }
}
