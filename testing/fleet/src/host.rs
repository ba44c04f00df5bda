//! One host's part of a plan, and the layout of its folder.

use std::{
    ffi::OsStr,
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::{
    files,
    kernel::Namespace,
    larch::Larch,
    model::Source,
    plan::{HostPlan, Plan},
    rows::{self, Entry},
    scenario::Scenario,
    server::{Server, Share},
    slow_disk::SlowDisk,
    topology::Member,
};

/// What every phase works on. One phase at a time may hold a host's folder.
pub struct Host {
    pub(crate) name: String,
    pub(crate) plan: Plan,
    pub(crate) own: HostPlan,
    pub(crate) source: Source,
    /// The file that the founder writes, and that the user copies to every host.
    pub(crate) invitations: PathBuf,
    _lock: File,
}

impl Host {
    /// Takes the folder of the host called `name`, and makes it if need be.
    pub async fn open(plan: Plan, name: &str, invitations: PathBuf) -> Result<Arc<Host>> {
        let missing = || format!("the plan has no host {name:?}; it has {}", plan.hosts.keys().join(", "));
        let own = plan.hosts.get(name).with_context(missing)?.clone();
        fs::create_dir_all(own.dir.join("logs"))
            .with_context(|| format!("cannot make {}", own.dir.display()))?;
        let lock = File::create(own.dir.join("lock"))?;
        lock.try_lock()
            .ok()
            .with_context(|| format!("another phase is using {}: stop it first", own.dir.display()))?;
        let source = read_source(&plan.scenario, &own).await?;
        Ok(Arc::new(Host { name: name.to_owned(), plan, own, source, invitations, _lock: lock }))
    }

    pub(crate) fn scenario(&self) -> &Scenario {
        &self.plan.scenario
    }

    /// The replicas on this host, depots first.
    pub(crate) fn members(&self) -> impl Iterator<Item = Member> {
        self.own.replicas.keys().copied()
    }

    /// Those of them that come to `night`.
    pub(crate) fn present(&self, night: usize) -> Vec<Member> {
        self.scenario().present(night).filter(|&member| self.holds(member)).collect()
    }

    pub(crate) fn holds(&self, member: Member) -> bool {
        self.own.replicas.contains_key(&member)
    }

    pub(crate) fn larch(&self, member: Member) -> Larch {
        Larch { program: self.own.larch.clone(), dir: self.own.dir.join(member.to_string()) }
    }

    pub(crate) fn serve(
        &self,
        member: Member,
        listen: SocketAddr,
        peers: &[String],
        network: Option<Arc<Namespace>>,
        slow_disk: Option<&SlowDisk>,
    ) -> Result<Server> {
        Server::start_on(
            slow_disk,
            &self.larch(member),
            listen,
            peers,
            self.share(member, network)?,
            &self.stderr_path(member),
        )
    }

    /// A depot may use every core. Vans and devices take theirs in turn, and yield to the depots and the links,
    /// which real vans could not slow down.
    fn share(&self, member: Member, network: Option<Arc<Namespace>>) -> Result<Share> {
        let all = sched_getaffinity(None)?;
        if member.is_depot() {
            return Ok(Share { cores: all, niceness: 0, network });
        }
        let each = if member.is_device() { 1 } else { self.scenario().van_cores };
        let earlier = self.own.replicas.range(..member).count();
        let ring = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).cycle();
        let mut own = CpuSet::new();
        ring.skip(each * earlier % all.count() as usize).take(each).for_each(|core| own.set(core));
        Ok(Share { cores: own, niceness: 10, network })
    }

    pub(crate) fn slow_disk(&self, each_call: std::time::Duration) -> Result<SlowDisk> {
        SlowDisk::build_in(&self.own.dir, each_call)
    }

    pub(crate) fn log_path(&self, night: usize) -> PathBuf {
        self.own.dir.join(format!("logs/night-{}.jsonl", night + 1))
    }

    pub(crate) fn stderr_path(&self, member: Member) -> PathBuf {
        self.own.dir.join(format!("logs/{member}.stderr"))
    }
}

/// Runs `job` for each item, about as many at once as there are cores, and keeps their order.
pub(crate) async fn for_each<I, T, F>(
    items: impl IntoIterator<Item = I>,
    job: impl FnMut(I) -> F,
) -> Result<Vec<T>>
where
    F: Future<Output = Result<T>>,
{
    stream::iter(items).map(job).buffered(rayon::current_num_threads().clamp(2, 16)).try_collect().await
}

async fn read_source(scenario: &Scenario, host: &HostPlan) -> Result<Source> {
    let [old, new] = &scenario.editions[..] else {
        return Ok(Source::Generated { workload: scenario.generated(), edits: scenario.edits });
    };
    let (old, _) = import_afresh(scenario, host, old).await?;
    let (new, new_root) = import_afresh(scenario, host, new).await?;
    Ok(Source::editions(old, new, new_root, scenario.vans))
}

/// The entries and the root that `larch` makes of a file, in whatever format it reads.
async fn import_afresh(scenario: &Scenario, host: &HostPlan, file: &Path) -> Result<(Vec<Entry>, String)> {
    let larch = Larch { program: host.larch.clone(), dir: host.dir.join("edition") };
    files::remove_dir(&larch.dir).await?;
    larch.create(&["init", "--name", "edition"], &[]).await?;
    let file = std::path::absolute(file)?;
    let options = scenario.import_arg.iter().map(OsStr::new);
    larch.run([OsStr::new("import"), file.as_os_str()].into_iter().chain(options)).await?;
    let exported = larch.run(["export", "main"]).await?;
    let entries = rows::parse_all(&exported).map(|row| row?.into_entry()).try_collect()?;
    let root = larch.run(["root", "main"]).await?;
    files::remove_dir(&larch.dir).await?;
    Ok((entries, root))
}
