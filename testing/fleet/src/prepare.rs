//! Founding the fleet, and giving every replica its first copy. None of this is shaped or timed.

use std::{
    collections::BTreeMap, ffi::OsStr, fs, net::SocketAddr, os::unix::ffi::OsStrExt, path::PathBuf,
    sync::Arc, time::Duration,
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::{
    net::TcpStream,
    sync::SetOnce,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    files,
    host::{Host, for_each},
    larch::Larch,
    model::{Source, Span},
    plan::LOOPBACK,
    rows,
    topology::Member,
};

/// Hosts start `prepare` at about the same time, so a depot may not be listening yet.
const FOUNDER_LISTENS_WITHIN: Duration = Duration::from_secs(60);
const DEPOT_IS_CLONED_WITHIN: Duration = Duration::from_secs(900);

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
        larch.found(&Member::FOUNDER.to_string()).await?;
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

        let mut server = self.serve(Member::FOUNDER, LOOPBACK, &[], None, None)?;
        let (_, mainline) = server.ready().await?;
        server.end(Signal::TERM).await?;
        files::write_json(&self.invitations, &Invitations { base_commits: mainline.commits, by_name })?;
        self.mark_joined(Member::FOUNDER, &Member::FOUNDER.to_string())
    }

    /// Clones this host's replicas: as hard links to its own import of the base. Devices fetch their areas.
    /// In a plan with several hosts, one whose depot has first copies to give then serves until it is stopped.
    pub async fn prepare(&self) -> Result<()> {
        let mut servers = FirstServers::default();
        if self.holds(Member::FOUNDER) {
            servers.start(self, Member::FOUNDER).await?;
        }
        let (invitations, founder) = (self.read_invitations()?, servers.address(self, Member::FOUNDER));
        let (devices, full): (Vec<_>, Vec<_>) = self.members().partition(|member| member.is_device());
        wait_for_listener(&founder, FOUNDER_LISTENS_WITHIN).await?;
        let join = async |member: Member, seed| {
            self.join(member, &member.to_string(), &founder, &invitations, seed).await
        };
        if let Some((&first, rest)) = full.split_first() {
            if !self.has_joined(first) {
                self.import_likeness().await?;
                join(first, Some(self.likeness().dir)).await?;
            }
            files::remove_dir(&self.likeness().dir).await?;
            for_each(rest, |&member| join(member, Some(self.larch(first).dir))).await?;
        }
        let has_devices = |member: &&Member| member.is_depot() && self.scenario().devices.count > 0;
        for &depot in full.iter().filter(has_devices).filter(|&&depot| depot != Member::FOUNDER) {
            servers.start(self, depot).await?;
        }
        let due =
            devices.into_iter().filter(|&it| self.scenario().joins_at(it).is_none() && !self.has_joined(it));
        let equip = async |device: Member| {
            let home = servers.address(self, self.scenario().dials(device)[0]);
            self.equip(device, &founder, &home, &invitations).await
        };
        for_each(due, equip).await?;
        servers.finish(self.plan.hosts.len() > 1).await
    }

    /// Only the founder can admit a device, but each takes its area from its own depot, so that all share that work.
    async fn equip(
        &self,
        device: Member,
        founder: &str,
        home: &str,
        invitations: &Invitations,
    ) -> Result<()> {
        let (name, area, larch) = (device.to_string(), self.scenario().area(device), self.larch(device));
        let first_key = area.first().and_then(|span| span.from.as_deref()).unwrap_or_default();
        self.clone_as(
            device,
            &name,
            founder,
            invitations,
            vec!["--only".as_ref(), OsStr::from_bytes(first_key)],
        )
        .await?;
        larch.run(["scope", "set"].map(OsStr::new).into_iter().chain(range_options(&area))).await?;
        wait_for_listener(home, DEPOT_IS_CLONED_WITHIN).await?;
        larch.run(["sync", home]).await?;
        self.mark_joined(device, &name)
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
        let area = self.scenario().area(member);
        let seed = seed.iter().flat_map(|seed| ["--seed".as_ref(), seed.as_os_str()]);
        self.clone_as(member, name, founder, invitations, seed.chain(range_options(&area)).collect()).await?;
        self.mark_joined(member, name)
    }

    async fn clone_as(
        &self,
        member: Member,
        name: &str,
        founder: &str,
        invitations: &Invitations,
        options: Vec<&OsStr>,
    ) -> Result<()> {
        let invitation =
            invitations.by_name.get(name).with_context(|| format!("there is no invitation for {name}"))?;
        let file = tempfile::NamedTempFile::new_in(&self.own.dir)?;
        fs::write(&file, invitation)?;
        let options = [vec!["--invite".as_ref(), file.path().as_os_str()], options].concat();
        self.larch(member).create(&["clone", founder], &options).await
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
}

fn range_options(area: &[Span]) -> impl Iterator<Item = &OsStr> {
    let bounds = area.iter().filter_map(|span| span.from.as_ref().zip(span.to.as_ref()));
    bounds.flat_map(|(from, to)| [b"--only-range", &from[..], &to[..]].map(OsStr::from_bytes))
}

/// This host's depots, while they give first copies.
#[derive(Default)]
struct FirstServers {
    listening: BTreeMap<Member, SocketAddr>,
    readers: JoinSet<Result<()>>,
    stop: Arc<SetOnce<()>>,
}

impl FirstServers {
    async fn start(&mut self, host: &Host, depot: Member) -> Result<()> {
        let mut server = host.serve(depot, host.plan.bind_address(depot), &[], None, None)?;
        self.listening.insert(depot, server.ready().await?.0);
        let (stop, log) = (self.stop.clone(), host.stderr_path(depot));
        self.readers.spawn(async move {
            loop {
                tokio::select! {
                    _ = stop.wait() => return server.end(Signal::TERM).await.map(drop),
                    next = server.next() => ensure!(next?.is_some(), "{depot} stopped: see {}", log.display()),
                }
            }
        });
        Ok(())
    }

    fn address(&self, host: &Host, depot: Member) -> String {
        let local = || self.listening.get(&depot).map(SocketAddr::to_string);
        host.plan.address(depot).map(str::to_owned).or_else(local).unwrap_or_default()
    }

    async fn finish(mut self, has_other_hosts: bool) -> Result<()> {
        if !has_other_hosts {
            self.stop.set(())?;
        } else if !self.readers.is_empty() {
            eprintln!("serving first copies: stop this once `prepare` has ended on every other host");
        }
        while let Some(ended) = self.readers.join_next().await {
            ended??;
        }
        Ok(())
    }
}

async fn wait_for_listener(address: &str, patience: Duration) -> Result<()> {
    let reached = async {
        while TcpStream::connect(address).await.is_err() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    let reached = timeout(patience, reached).await.ok();
    reached.with_context(|| format!("nothing answers at {address}: run `prepare` on that depot's host too"))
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
