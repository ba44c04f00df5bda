//! The `larch` program, which is all that the runner knows of Larch.

use std::{
    ffi::OsStr,
    path::PathBuf,
    process::{self, Stdio},
};

use anyhow::{Context, Result, ensure};
use tokio::{io::AsyncWriteExt, process::Command};

/// The program, and the replica that it is aimed at.
#[derive(Clone)]
#[allow(missing_docs, reason = "the fields are named in full")]
pub struct Larch {
    pub program: PathBuf,
    pub dir: PathBuf,
}

impl Larch {
    /// `larch -C DIR ARGUMENTS`.
    pub fn command(&self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> process::Command {
        let mut command = process::Command::new(&self.program);
        command.arg("-C").arg(&self.dir).args(arguments).stdin(Stdio::null());
        command
    }

    /// Runs a command on the replica, and returns what it printed.
    pub async fn run(&self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<String> {
        finish(self.command(arguments), []).await
    }

    /// Runs a command that makes the replica, such as `init` or `clone`: `larch BEFORE DIR AFTER`.
    pub async fn create(&self, before: &[&str], after: &[&OsStr]) -> Result<()> {
        let mut command = process::Command::new(&self.program);
        command.args(before).arg(&self.dir).args(after);
        finish(command, []).await.map(drop)
    }

    /// Founds a fleet, and removes its recovery key: no member could join from another host while that lay beside it.
    pub async fn found(&self, name: &str) -> Result<()> {
        self.create(&["init", "--name", name], &[]).await?;
        let dir = self.dir.canonicalize()?;
        for entry in std::fs::read_dir(dir.parent().unwrap_or(&dir))? {
            let path = entry?.path();
            if path.extension() == Some("recovery-key".as_ref())
                && path.as_os_str().as_encoded_bytes().starts_with(dir.as_os_str().as_encoded_bytes())
            {
                std::fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// Saves a workload's edits, which may add a key that an earlier day deleted.
    pub async fn overwrite(&self, rows: Result<Vec<u8>>) -> Result<()> {
        finish(self.command(["import", "-", "--overwrite"]), [rows]).await.map(drop)
    }

    /// Saves JSON Lines rows, which are made only as fast as `larch` takes them.
    pub async fn import(&self, rows: impl IntoIterator<Item = Result<Vec<u8>>>) -> Result<()> {
        finish(self.command(["import", "-"]), rows).await.map(drop)
    }

    /// The flags with which an import writes as `put` does: over conflicts and deletions too. Earlier releases do
    /// some of that unasked, and may lack the flag.
    pub async fn writing_flags(&self) -> Result<Vec<&'static str>> {
        let help = self.run(["import", "--help"]).await?;
        Ok(["--resolve", "--overwrite"].into_iter().filter(|flag| help.contains(flag)).collect())
    }

    /// Saves a crew's rows.
    pub async fn save_day(&self, rows: Vec<u8>, flags: &[&str]) -> Result<()> {
        finish(self.command(["import", "-"].iter().chain(flags)), [Ok(rows)]).await.map(drop)
    }
}

async fn finish(
    command: process::Command,
    input: impl IntoIterator<Item = Result<Vec<u8>>>,
) -> Result<String> {
    let shown = format!("{command:?}").replace('"', "");
    let mut command = Command::from(command);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut child =
        command.spawn().with_context(|| format!("cannot run `{shown}`: name the program with --larch"))?;
    let mut stdin = child.stdin.take().context("a child has no input")?;
    // A wide pipe only makes a large import quicker, so a refusal does no harm.
    let _ = rustix::pipe::fcntl_setpipe_size(&stdin, 1 << 20);
    let feed = async move {
        for chunk in input {
            // If the program stops reading, its own message says why.
            if stdin.write_all(&chunk?).await.is_err() {
                break;
            }
        }
        anyhow::Ok(())
    };
    let ((), output) = tokio::try_join!(feed, async { Ok(child.wait_with_output().await?) })?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{shown}` failed ({}): {}", output.status, complaint.trim());
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
