//! A network namespace that lasts as long as its handle, and the processes in it.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, AsRawFd},
    process::Command,
    thread,
};

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub struct Namespace(File);

impl Namespace {
    /// A network with nothing in it but loopback.
    pub fn new() -> Result<Namespace> {
        let namespace = on_own_thread(|| {
            // SAFETY: only the network is unshared, and not the table of open files.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
                .context("cannot make a network namespace: kernel links need root")?;
            anyhow::Ok(Namespace(File::open("/proc/thread-self/ns/net")?))
        })?;
        namespace.run("ip link set lo up")?;
        Ok(namespace)
    }

    /// Moves the calling thread in. It is one system call, so it may follow a fork.
    pub fn enter(&self) -> io::Result<()> {
        Ok(move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// What `work` opens or starts stays in this namespace.
    pub(super) fn within<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_own_thread(|| {
            self.enter()?;
            work()
        })
    }

    /// Runs a command, whose words are separated by spaces.
    pub fn run(&self, line: &str) -> Result<()> {
        let (program, arguments) = line.split_once(' ').unwrap_or((line, ""));
        let output = self.within(|| {
            let output = Command::new(program).args(arguments.split_whitespace()).output();
            output.with_context(|| format!("cannot run `{program}`: kernel links need iproute2"))
        })?;
        ensure!(
            output.status.success(),
            "`{line}` failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(())
    }

    /// How `ip` names it.
    pub(super) fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }
}

fn on_own_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
