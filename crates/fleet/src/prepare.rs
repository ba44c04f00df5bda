//! Founding the fleet, and giving every replica its first copy. None of this is shaped or timed.

use std::{
    collections::BTreeMap, ffi::OsStr, fs, net::SocketAddr, os::unix::ffi::OsStrExt, path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    files,
    host::{Host, for_each},
    larch::Larch,
    model::Source,
    plan::LOOPBACK,
    rows,
    server::Server,
    topology::Member,
};

/// What the founder hands to the other hosts.
#[derive(Serialize, Deserialize)]
pub(crate) struct Invitations {
    /// How many commits mainline holds before any crew has worked.
    pub base_commits: u64,
    by_name: BTreeMap<String, String>,
}

/// A depot that loses its disk comes back under a new name, since an invitation works only once.
pub(crate) fn replacement_name(depot: Member, night: usize) -> String {
    format!("{depot}-night-{}", night + 1)
}

impl Host {
    /// Imports the base. On the founder's host, that makes the first depot, and writes the invitations.
    pub async fn found(&self) -> Result<()> {
        if !self.holds(Member::FOUNDER) {
            return if self.members().all(Member::is_device) { Ok(()) } else { self.import_likeness().await };
        }
        let (scenario, larch) = (self.scenario(), self.larch(Member::FOUNDER));
        ensure!(
            !larch.dir.exists(),
            "{} already holds a fleet: remove it, or choose another",
            self.own.dir.display()
        );
        larch.create(&["init", "--name", &Member::FOUNDER.to_string()], &[]).await?;
        if scenario.may_be_held() {
            larch.run(["policy", "--off"]).await?;
        }
        larch.import(base_rows(&self.source)).await?;

        // Until it is merged, the import is not among mainline's commits, which are counted below.
        larch.run(["commit"]).await?;
        larch.run(["integrate"]).await?;

        let mut invited = Vec::new();
        for member in scenario.members().skip(1) {
            let role = if member.is_depot() { "depot" } else { "van" };
            let spares = (0..scenario.nights)
                .filter(|_| member.is_depot())
                .map(|night| replacement_name(member, night));
            invited.extend(spares.chain([member.to_string()]).map(|name| (name, role)));
        }
        let invite = async |(name, role): (String, &str)| {
            let invitation = larch.run(["invite", &name, "--role", role]).await?;
            Ok((name, invitation))
        };
        let by_name = for_each(invited, invite).await?.into_iter().collect();

        let mut server = self.serve_founder(LOOPBACK)?;
        let (_, mainline) = server.ready().await?;
        server.end(Signal::TERM).await?;
        files::write_json(&self.invitations, &Invitations { base_commits: mainline.commits, by_name })?;
        self.mark_joined(Member::FOUNDER, &Member::FOUNDER.to_string())
    }

    /// Clones this host's replicas: as hard links to its own import of the base. Devices fetch their areas.
    /// The founder's host of a plan with several hosts then serves the others until it is stopped.
    pub async fn prepare(&self) -> Result<()> {
        let invitations = self.read_invitations()?;
        let Some(first) = self.members().next() else { return Ok(()) };
        let mut address = self.plan.address(Member::FOUNDER).unwrap_or_default().to_owned();
        let mut founder = None;
        if first == Member::FOUNDER {
            let server = founder.insert(self.serve_founder(self.plan.bind_address(first))?);
            let (listening, _) = server.ready().await?;
            if address.is_empty() {
                address = listening.to_string();
            }
        }
        let join_all = async {
            wait_for_listener(&address).await?;
            let join = async |member: Member, seed| {
                self.join(member, &member.to_string(), &address, &invitations, seed).await
            };
            if !self.has_joined(first) && !first.is_device() {
                self.import_likeness().await?;
                join(first, Some(self.likeness().dir)).await?;
            }
            files::remove_dir(&self.likeness().dir).await?;
            let due = self.members().filter(|&member| self.scenario().joins_at(member).is_none());
            let seed = |member: Member| (!member.is_device()).then(|| self.larch(first).dir);
            for_each(due, |member| join(member, seed(member))).await?;
            if first == Member::FOUNDER && self.plan.hosts.len() > 1 {
                eprintln!("serving first copies: stop this once `prepare` has ended on every other host");
                std::future::pending::<()>().await;
            }
            Ok(())
        };
        let Some(mut founder) = founder else { return join_all.await };
        let keep_reading = async {
            while founder.next().await?.is_some() {}
            anyhow::bail!("the founder stopped: see {}", self.stderr_path(first).display())
        };
        tokio::select! {
            joined = join_all => joined?,
            stopped = keep_reading => return stopped,
        }
        founder.end(Signal::TERM).await.map(drop)
    }

    /// A replica of no fleet that holds the base, so that a hundred hosts need not each fetch it from the founder.
    fn likeness(&self) -> Larch {
        Larch { program: self.own.larch.clone(), dir: self.own.dir.join("base") }
    }

    async fn import_likeness(&self) -> Result<()> {
        let larch = self.likeness();
        // An import is all or nothing, so any key means that it is done.
        if larch.run(["count"]).await.is_ok_and(|keys| keys != "0") {
            return Ok(());
        }
        files::remove_dir(&larch.dir).await?;
        larch.create(&["init", "--name", "base"], &[]).await?;
        larch.import(base_rows(&self.source)).await
    }

    pub(crate) fn read_invitations(&self) -> Result<Invitations> {
        files::read_json(&self.invitations)
            .context("copy the invitations here from the host that ran `found`")
    }

    /// Clones `member` under `name`, unless it has its copy. A clone that was cut short carries on.
    pub(crate) async fn join(
        &self,
        member: Member,
        name: &str,
        founder: &str,
        invitations: &Invitations,
        seed: Option<PathBuf>,
    ) -> Result<()> {
        if self.has_joined(member) {
            return Ok(());
        }
        let invitation =
            invitations.by_name.get(name).with_context(|| format!("there is no invitation for {name}"))?;
        let file = tempfile::NamedTempFile::new_in(&self.own.dir)?;
        fs::write(&file, invitation)?;
        let mut options = vec!["--invite".as_ref(), file.path().as_os_str()];
        options.extend(seed.iter().flat_map(|seed| ["--seed".as_ref(), seed.as_os_str()]));
        let area = self.scenario().area(member);
        for (from, to) in area.iter().filter_map(|span| span.from.as_ref().zip(span.to.as_ref())) {
            options.extend([b"--only-range", &from[..], &to[..]].map(OsStr::from_bytes));
        }
        self.larch(member).create(&["clone", founder], &options).await?;
        self.mark_joined(member, name)
    }

    pub(crate) fn has_joined(&self, member: Member) -> bool {
        self.joined_path(member).exists()
    }

    /// Leaves no trace of the replica, as if its disk had been swapped.
    pub(crate) async fn destroy(&self, member: Member) -> Result<()> {
        fs::remove_file(self.joined_path(member))?;
        files::remove_dir(&self.larch(member).dir).await
    }

    fn mark_joined(&self, member: Member, name: &str) -> Result<()> {
        files::write_json(&self.joined_path(member), &name)
    }

    fn joined_path(&self, member: Member) -> PathBuf {
        self.own.dir.join(format!("logs/{member}.joined"))
    }

    fn serve_founder(&self, listen: SocketAddr) -> Result<Server> {
        self.serve(Member::FOUNDER, listen, &[], None)
    }
}

/// Hosts start `prepare` at about the same time, so the founder may not be listening yet.
async fn wait_for_listener(address: &str) -> Result<()> {
    let reached = async {
        while TcpStream::connect(address).await.is_err() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    let reached = timeout(Duration::from_secs(60), reached).await.ok();
    reached.with_context(|| format!("nothing answers at {address}: run `prepare` on the founder's host too"))
}

/// The base as JSON Lines, made on all cores a few megabytes at a time.
fn base_rows(source: &Source) -> impl Iterator<Item = Result<Vec<u8>>> {
    const CHUNK: u64 = 4096;
    const CHUNKS_AT_ONCE: u64 = 32;
    let chunk = |number: u64| {
        let mut out = Vec::new();
        for (key, value) in source.base(number * CHUNK..source.base_len().min((number + 1) * CHUNK)) {
            rows::write_row(&mut out, &key, Some(&value))?;
        }
        Ok(out)
    };
    let batches = (0..source.base_len().div_ceil(CHUNK)).step_by(CHUNKS_AT_ONCE as usize);
    batches
        .flat_map(move |first| (first..first + CHUNKS_AT_ONCE).into_par_iter().map(chunk).collect::<Vec<_>>())
}
