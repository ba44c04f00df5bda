//! Where the replicas lie, and the copies of them that each night uses up.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::Path,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};
use tempfile::TempDir;

use super::{Benchmark, layout::Replica};
use crate::larch::Larch;

/// One night's replicas. Dropping it deletes them.
pub struct Copies {
    of_vans: TempDir,
    of_others: TempDir,
}

impl Benchmark {
    pub(super) fn van_dir(&self) -> &Path {
        self.fleet.van_dir.as_deref().unwrap_or(&self.dir)
    }

    pub(super) fn larch_in(&self, folder: &Path, name: impl ToString) -> Larch {
        Larch { program: self.larch.clone(), dir: folder.join(name.to_string()) }
    }

    /// The replica as it stands before every night.
    pub(super) fn evening(&self, replica: Replica) -> Larch {
        match replica {
            Replica::Van(_) => self.larch_in(self.van_dir(), replica),
            _ => self.larch_in(&self.dir, replica),
        }
    }

    pub(super) fn tonight(&self, copies: &Copies, replica: Replica) -> Larch {
        match replica {
            Replica::Van(_) => self.larch_in(copies.of_vans.path(), replica),
            _ => self.larch_in(copies.of_others.path(), replica),
        }
    }

    /// Depots and measured vans begin with nothing in the page cache.
    pub(super) fn copy_evening(&self) -> Result<Copies> {
        let copies = Copies {
            of_vans: TempDir::with_prefix_in("night-", self.van_dir())?,
            of_others: TempDir::with_prefix_in("night-", &self.dir)?,
        };
        for replica in self.fleet.replicas() {
            mirror(&self.evening(replica).dir, &self.tonight(&copies, replica).dir, &|from, to| {
                // Larch shares a file with a seed only if it never changes it.
                match fs::metadata(from)?.nlink() {
                    1 => drop(fs::copy(from, to)?),
                    _ => fs::hard_link(from, to)?,
                }
                let file = File::open(to)?;
                file.sync_data()?;
                if !matches!(replica, Replica::Carrier(_)) {
                    fadvise(&file, 0, None, Advice::DontNeed)?;
                }
                Ok(())
            })?;
        }
        Ok(copies)
    }
}

/// Makes the folders of `from` under `to`, and calls `copy` for each file.
pub fn mirror(from: &Path, to: &Path, copy: &(impl Fn(&Path, &Path) -> Result<()> + Sync)) -> Result<()> {
    if !from.is_dir() {
        return copy(from, to).with_context(|| format!("cannot copy {}", from.display()));
    }
    fs::create_dir_all(to)?;
    fs::read_dir(from)?.par_bridge().try_for_each(|entry| {
        let name = entry?.file_name();
        mirror(&from.join(&name), &to.join(&name), copy)
    })
}
