//! What every command starts from.

use std::path::{Path, PathBuf};

use anyhow::Result;
use larchdb::{Branch, Replica, Role, Snapshot};

use crate::Global;
use crate::options::{Expect, Revision};
use crate::output::Output;

pub struct Context {
    dir: Option<PathBuf>,
    branch: Option<String>,
    replica: Option<Replica>,
    only_reads: bool,
    pub out: Output,
}

impl Context {
    pub fn new(Global { dir, branch, json }: Global, only_reads: bool) -> Context {
        Context { dir, branch, replica: None, only_reads, out: Output::new(json) }
    }

    /// Where a new replica goes: the directory named after the command, or else the one named by `-C`.
    pub fn new_dir(&self, dir: Option<PathBuf>) -> PathBuf {
        dir.unwrap_or_else(|| self.dir().into())
    }

    pub fn dir(&self) -> &Path {
        self.dir.as_deref().unwrap_or(Path::new("."))
    }

    pub fn replica(&mut self) -> Result<Replica> {
        match &self.replica {
            Some(replica) => Ok(replica.clone()),
            None => {
                let replica = if self.only_reads {
                    Replica::open_to_read(self.dir())
                } else {
                    Replica::open(self.dir())
                }?;
                if replica.role() == Role::Van {
                    crate::memory::return_pages_sooner();
                }
                Ok(self.replica.insert(replica).clone())
            }
        }
    }

    pub fn branch_name(&mut self) -> Result<String> {
        match &self.branch {
            Some(name) => Ok(name.clone()),
            None => Ok(self.replica()?.default_branch().into()),
        }
    }

    /// The branch to write.
    pub fn branch(&mut self, expect: &Expect) -> Result<Branch> {
        let branch = self.replica()?.branch(&self.branch_name()?)?.through(larchdb::Interface::CommandLine);
        Ok(match expect.root {
            Some(root) => branch.expecting(root),
            None => branch,
        })
    }

    pub fn revision_name(&mut self, revision: &Revision) -> Result<String> {
        revision.revision.clone().map_or_else(|| self.branch_name(), Ok)
    }

    /// The version to read.
    pub fn snapshot(&mut self, revision: &Revision) -> Result<Snapshot> {
        Ok(self.replica()?.snapshot(&self.revision_name(revision)?)?)
    }

    /// The same, where only `range` will be read.
    pub fn snapshot_of(&mut self, revision: &Revision, range: larchdb::KeyRange) -> Result<Snapshot> {
        Ok(self.replica()?.snapshot_of(&self.revision_name(revision)?, range)?)
    }
}
