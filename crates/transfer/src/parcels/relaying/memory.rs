//! That relaying added no speed, kept on disk so that the next night need not pay to find it out again.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::path::Path;

use larch_store::{Access, Disk};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::Verdict;
use crate::parcels::message::encode;

const FILE: &str = "relaying";
/// Far more than a fleet's names and addresses take.
const LARGEST: u64 = 1 << 20;

/// A van at another address may be on another link, as when it has come into the yard.
pub type Neighbours = BTreeSet<(String, Option<IpAddr>)>;

/// A verdict, and the neighbours that it is about.
#[derive(Serialize, Deserialize)]
pub struct Memory(pub Verdict, pub Neighbours);

impl Memory {
    /// A file that is missing or damaged costs one trial.
    pub fn read(disk: &dyn Disk, dir: &Path) -> Option<Memory> {
        let file = disk.open(&dir.join(FILE), Access::Read).ok()?;
        let mut stored = vec![0; file.size().ok()?.min(LARGEST) as usize];
        file.read_at(&mut stored, 0).ok()?;
        let (hash, body) = stored.split_first_chunk()?;
        (Hash::of(body).0 == *hash).then(|| postcard::from_bytes(body).ok())?
    }

    /// With no memory the file is left empty. It is not synced, for the same reason.
    pub fn write(memory: Option<&Memory>, disk: &dyn Disk, dir: &Path) -> io::Result<()> {
        let file = disk.open(&dir.join(FILE), Access::Create)?;
        file.set_len(0)?;
        memory.map(encode).map_or(Ok(()), |body| file.write_at(&[&Hash::of(&body).0, &body[..]].concat(), 0))
    }
}
