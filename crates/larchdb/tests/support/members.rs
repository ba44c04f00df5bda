//! For tests of thefts and restores.

use std::path::{Path, PathBuf};
use std::process::Command;

use larchdb::bundle::Scope;
use larchdb::{RecoveryKey, Replica};

pub fn recovery_key(depot: &Replica) -> RecoveryKey {
    let file = depot.membership().unwrap().recovery_key_file.unwrap();
    std::fs::read_to_string(file).unwrap().parse().unwrap()
}

pub fn bundle(from: &Replica, scope: Scope) -> Vec<u8> {
    let mut file = Vec::new();
    from.write_bundle(&scope, &mut file).map(|_| file).unwrap()
}

/// The names of the keys that it lists as revoked.
pub fn out(replica: &Replica) -> Vec<String> {
    replica.members().unwrap().into_iter().filter(|it| it.revoked).map(|it| it.name).collect()
}

/// The record of revocations of the depot in `dir`.
pub fn record_beside(dir: &Path) -> PathBuf {
    let is_record = |path: &PathBuf| {
        let name = path.to_str().unwrap().strip_suffix(".revocations").and_then(|it| it.rsplit_once('-'));
        name.is_some_and(|(depot, _)| Path::new(depot) == dir)
    };
    std::fs::read_dir(dir.parent().unwrap()).unwrap().map(|it| it.unwrap().path()).find(is_record).unwrap()
}

/// Replaces the files and keeps the directories, so that the replica seems to be where it always was.
pub fn roll_back(dir: &Path, snapshot: &Path) {
    assert!(Command::new("find").arg(dir).args(["-type", "f", "-delete"]).status().unwrap().success());
    super::copy_dir(&snapshot.join("."), dir);
}
