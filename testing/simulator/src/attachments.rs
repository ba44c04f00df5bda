//! Crews attach files among their other work, while links are cut and disks fail. No disk is lost.
//!
//! Vans have no cache, so a file that one lets go too early is gone.

use std::io::Read;

use larch_workload::Random;
use larchdb::{Branch, Reference, Replica, Role};

use crate::crew::Task;
use crate::faults::Fault;
use crate::scenario::{Plan, play_out};
use crate::violation::{Checked, Problem};
use crate::world::World;
use crate::{Check, trace};

const FAULTS: [Fault; 8] = [
    Fault::Cut,
    Fault::Alter,
    Fault::Split,
    Fault::Pause,
    Fault::Kill,
    Fault::Power,
    Fault::FailedWrite,
    Fault::DepotsApart,
];
const SIZES: [usize; 5] = [0, 1, 5000, 70_000, 300_000];

/// A file whose attaching was acknowledged.
pub struct Attached {
    key: String,
    author: usize,
    reference: Reference,
    bytes: Vec<u8>,
}

pub async fn play(seed: u64) {
    let mut random = Random::new(seed);
    let plan = Plan {
        episode: None,
        is_episode_slow: false,
        tasks: vec![Task::Attach, Task::Save, Task::Save, Task::Commit, Task::Collect],
        faults: FAULTS.into_iter().filter(|_| random.below(2) == 0).collect(),
        ..Plan::new(&mut random)
    };
    play_out(plan, random).await;
}

impl Attached {
    /// Whether the replica has the file. It must then have the very bytes.
    fn is_on(&self, replica: &Replica) -> Checked<bool> {
        let Some(mut reader) = replica.attachments().open_if_here(&self.reference)? else { return Ok(false) };
        let mut found = Vec::new();
        let is_right = reader.read_to_end(&mut found).is_ok() && found == self.bytes;
        Check::FilesAreKept
            .require(is_right, || format!("{} has other bytes for {}", replica.name(), self.key))?;
        Ok(true)
    }
}

impl World {
    pub fn attach(&mut self, index: usize, replica: &Replica, branch: &Branch) -> larchdb::Result<String> {
        if replica.role() == Role::Van {
            replica.attachments().set_cache_limit(0)?;
        }
        let key = format!("photo-{:016x}", self.random.bits());
        let bytes = Vec::from_iter((0..self.random.pick(&SIZES)).map(|_| self.random.bits() as u8));
        let mut acknowledged = None;
        let attach = || branch.attach(&key, &bytes[..]).map(|(reference, _)| acknowledged = Some(reference));
        self.unpredicted(index, branch.name(), None, attach)?;
        let detail = format!("{key} of {} bytes", bytes.len());
        self.attached.extend(acknowledged.map(|reference| Attached { key, author: index, reference, bytes }));
        Ok(detail)
    }

    /// Names a file that has yet to reach two depots, or the only one.
    pub fn undelivered_file(&self) -> Option<String> {
        let depots = self.all(|it| it.role == Role::Depot);
        self.attached.iter().find_map(|file| {
            let has_it = |&&depot: &&usize| {
                let is_on = self.machines[depot].replica.as_ref().map(|it| file.is_on(it));
                is_on.and_then(|it| self.judge(depot, it)) == Some(true)
            };
            let copies = depots.iter().filter(has_it).count();
            let author = &self.machines[file.author].name;
            (copies < depots.len().min(2)).then(|| format!("{} by {author} is on {copies} depots", file.key))
        })
    }

    /// At the end, every mainline names every file.
    pub fn check_references(&self, index: usize) {
        let Some(replica) = self.machines[index].replica.as_ref().filter(|_| !self.attached.is_empty())
        else {
            return;
        };
        let check = |Attached { key, reference, .. }: &Attached| {
            let found = replica.snapshot("main").and_then(|it| it.attachment(key)).map_err(Problem::from)?;
            Check::FilesAreKept.require(found == Some(*reference), || format!("{key} refers to {found:?}"))
        };
        self.judge(index, self.attached.iter().try_for_each(check));
        trace::note("check: mainline names every attachment", "");
    }
}
