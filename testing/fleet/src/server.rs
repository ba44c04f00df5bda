//! One `larch serve` process, watched from outside.

use std::{
    fs,
    net::SocketAddr,
    path::Path,
    process::{ExitStatus, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process, nice, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStdout, Command},
};

use crate::{kernel::Namespace, larch::Larch, slow_disk::SlowDisk};

/// The events of `serve --json` on which the runner acts.
#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the reference for `serve` describes them")]
pub enum Announcement {
    Listening {
        address: SocketAddr,
    },
    Mainline(Mainline),
    Connected {
        peer: String,
    },
    Disconnected {
        peer: String,
    },
    #[serde(other)]
    Other,
}

#[derive(Clone, Default, Deserialize)]
pub struct Mainline {
    pub id: String,
    pub root: String,
    pub commits: u64,
}

/// What one process has used so far, as the kernel counts it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are named in full")]
pub struct Usage {
    pub cpu_seconds: f64,
    pub peak_bytes: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

/// How much of the host's processor a server gets, and its network if that is not the host's.
#[allow(missing_docs, reason = "the fields are named in full")]
pub struct Share {
    pub cores: CpuSet,
    pub niceness: i32,
    pub network: Option<Arc<Namespace>>,
}

/// Dropping it kills the process.
pub struct Server {
    child: Child,
    pid: Pid,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Server {
    /// The process runs on its `share` of the host, and its own log is appended to `stderr`.
    pub fn start(
        larch: &Larch,
        listen: SocketAddr,
        peers: &[String],
        share: Share,
        stderr: &Path,
    ) -> Result<Server> {
        Server::start_on(None, larch, listen, peers, share, stderr)
    }

    pub(crate) fn start_on(
        disk: Option<&SlowDisk>,
        larch: &Larch,
        listen: SocketAddr,
        peers: &[String],
        share: Share,
        stderr: &Path,
    ) -> Result<Server> {
        let mut command = Command::from(larch.command(["serve", "--json", "--listen", &listen.to_string()]));
        command.args(peers.iter().flat_map(|peer| ["--peer", peer]));
        command.stdout(Stdio::piped()).stderr(fs::File::options().create(true).append(true).open(stderr)?);
        command.envs(disk.into_iter().flat_map(SlowDisk::environment));
        let confine = move || {
            // A runner that is killed outright must leave no server behind to hold its ports.
            set_parent_process_death_signal(Some(Signal::KILL))?;
            share.network.iter().try_for_each(|network| network.enter())?;
            nice(share.niceness)?;
            Ok(sched_setaffinity(None, &share.cores)?)
        };
        // SAFETY: the closure only makes system calls and does not allocate.
        unsafe { command.pre_exec(confine) };
        let mut child = command.kill_on_drop(true).spawn().context("cannot run `larch serve`")?;
        let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).context("a child has no id")?;
        let lines = BufReader::new(child.stdout.take().context("a child has no output")?).lines();
        Ok(Server { child, pid, lines })
    }

    /// The next event, also as it was printed, or `None` when the process has ended. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<(Announcement, serde_json::Value)>> {
        let Some(line) = self.lines.next_line().await? else { return Ok(None) };
        let parse = || serde_json::Result::Ok((serde_json::from_str(&line)?, serde_json::from_str(&line)?));
        parse().map(Some).with_context(|| format!("`larch serve` printed {line}"))
    }

    /// Reads events until the server has said where it listens and what it holds.
    pub async fn ready(&mut self) -> Result<(SocketAddr, Mainline)> {
        let (mut listening, mut holding) = (None, None);
        while let Some((announcement, _)) = self.next().await? {
            match announcement {
                Announcement::Listening { address } => listening = Some(address),
                Announcement::Mainline(mainline) => holding = Some(mainline),
                _ => {}
            }
            if let Some(ready) = listening.zip(holding.clone()) {
                return Ok(ready);
            }
        }
        bail!("`larch serve` ended at once ({})", self.child.wait().await?)
    }

    /// The process's id.
    pub fn id(&self) -> i32 {
        self.pid.as_raw_pid()
    }

    /// Sends the process a signal.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(self.pid, signal)?)
    }

    /// Sends `signal` and waits for the end. A process that is still there after a minute is killed.
    pub async fn end(mut self, signal: Signal) -> Result<ExitStatus> {
        self.signal(signal)?;
        let ended = async {
            while self.lines.next_line().await?.is_some() {}
            self.child.wait().await
        };
        let ended = tokio::time::timeout(Duration::from_secs(60), ended).await;
        Ok(ended.context("`larch serve` did not stop within a minute")??)
    }

    /// `None` once the process has ended.
    pub fn usage(&self) -> Option<Usage> {
        let read = |file| fs::read_to_string(format!("/proc/{}/{file}", self.id())).ok();
        let (stat, status) = (read("stat")?, read("status")?);
        // See proc_pid_stat(5): utime and stime are the 12th and 13th fields after the name.
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
        let field =
            |text: &str, name| text.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok();
        let (peak_kib, io) = (field(&status, "VmHWM:")?, read("io")?);
        let (read_bytes, written_bytes) = (field(&io, "\nread_bytes:")?, field(&io, "\nwrite_bytes:")?);
        let cpu_seconds = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
        Some(Usage { cpu_seconds, peak_bytes: peak_kib << 10, read_bytes, written_bytes })
    }
}
