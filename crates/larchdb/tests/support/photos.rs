//! Attaching photos, and looking for them.

use std::io::Read;
use std::path::{Path, PathBuf};

use larchdb::bundle::{Applied, Scope};
use larchdb::{Reference, Replica};

use super::members::bundle;
use super::{home, noise};

pub const PHOTO: usize = 200_000;

pub fn attach(replica: &Replica, key: &str, seed: usize) -> Reference {
    home(replica).attach(key, &noise(seed, PHOTO)[..]).unwrap().0
}

pub fn read(replica: &Replica, reference: &Reference, from: Option<&str>) -> larchdb::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = replica.attachments().open(reference, from)?.read_to_end(&mut bytes);
    read.map(|_| bytes).map_err(|error| error.downcast().unwrap())
}

pub fn has(replica: &Replica, reference: &Reference) -> bool {
    replica.attachments().is_here(reference).unwrap()
}

pub fn status(replica: &Replica) -> larchdb::AttachmentStatus {
    replica.status().unwrap().attachments
}

pub fn file_of(replica: &Replica, reference: &Reference) -> PathBuf {
    let id = reference.id.to_string();
    replica.dir().join("attachments").join(&id[..2]).join(id)
}

pub fn flip(path: &Path, at: usize) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes[at] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

pub fn any_file_holds(path: &Path, bytes: &[u8]) -> bool {
    match std::fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| any_file_holds(&entry.unwrap().path(), bytes)),
        Err(_) => {
            std::fs::read(path).unwrap_or_default().chunks(4096).any(|page| page.starts_with(&bytes[..32]))
        }
    }
}

/// A round of bundles that `first` begins. Gives what the reply did there.
pub fn round(first: &Replica, other: &Replica) -> Applied {
    let request = other.apply_bundle(&bundle(first, Scope::Commits)[..]).unwrap().bundle;
    first.apply_bundle(&bundle(other, Scope::Reply(request.into()))[..]).unwrap()
}

pub fn lose_volume(depot: &Replica) {
    std::fs::remove_dir_all(depot.dir().join("attachments")).unwrap();
}
