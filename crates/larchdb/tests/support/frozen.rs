//! The fleet that is stored under `tests/fixtures`. Its keys are text that says so, and its clock stands still.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use itertools::Itertools;
use larchdb::sync::{CloneOptions, clone_over};
use larchdb::{Environment, Hash, Invitation, KeyRange, Replica, Snapshot};

pub fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../larchdb/tests/fixtures/format-1").join(name)
}

/// Every secret that a replica makes in it is the same public text, which ends with `owner`.
pub fn environment(owner: &str) -> Environment {
    let secret = format!("TEST KEY, NOT A SECRET: {owner:8}").into_bytes().try_into().unwrap();
    Environment {
        clock: Arc::new(|| 1_800_000_000),
        random: Arc::new(move || secret),
        ..Environment::default()
    }
}

pub fn join(address: &str, dir: &Path, invitation: &Invitation, seed: Option<PathBuf>) -> Replica {
    let connect = async |key| Ok(larch_net::dial(address, &key).await?);
    let options = CloneOptions { seed, ..CloneOptions::default() };
    let cloning = clone_over(environment(&invitation.name), dir, invitation, options, connect);
    tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap()
}

/// Copies of the stored depot and van, which a test may change.
pub struct Thawed {
    pub depot: Replica,
    pub van: Replica,
    pub dir: tempfile::TempDir,
}

/// Opens a stored replica of Larch 0.1 for the first time, as if it had always been in `dir`.
pub fn upgrade_in_place(environment: Environment, dir: &Path) {
    let disk = Arc::new(super::unmoved::Unmoved::TruePlace);
    let replica = Replica::open_in(Environment { disk, ..environment }, dir).unwrap();
    if replica.role() == larchdb::Role::Depot {
        replica.confirm_members().unwrap();
    }
}

pub fn thaw() -> Thawed {
    let dir = tempfile::tempdir().unwrap();
    let [depot, van] = ["depot-1", "van-1"].map(|name| {
        super::copy_dir(&fixture(name), &dir.path().join(name));
        upgrade_in_place(environment(name), &dir.path().join(name));
        Replica::open_in(environment(name), &dir.path().join(name)).unwrap()
    });
    Thawed { depot, van, dir }
}

pub fn assert_frozen(name: &str, found: &str) {
    assert_same_text(&fixture(name), found);
}

/// Compares with a stored text, line by line. A text that is not there yet is written, and fails the test once.
pub fn assert_same_text(path: &Path, found: &str) {
    let Ok(frozen) = std::fs::read_to_string(path) else {
        std::fs::write(path, found).unwrap();
        panic!("{} has been written; read it and commit it", path.display());
    };
    std::iter::zip(found.lines(), frozen.lines()).for_each(|(found, frozen)| assert_eq!(found, frozen));
    assert_eq!(found.lines().count(), frozen.lines().count());
}

pub fn describe_version(name: &str, version: &Snapshot) -> String {
    let mut text = format!("{name}: root {} at {}\n", version.root(), version.origin());
    let entries = version.range(KeyRange::ALL).map(Result::unwrap).collect_vec();
    let everything =
        Hash::of(&entries.iter().flat_map(|(key, value)| [&key[..], value]).collect_vec().concat());
    writeln!(text, "  {} keys that hash to {everything}", entries.len()).unwrap();
    for conflict in version.conflicts(KeyRange::ALL).map(Result::unwrap) {
        let mut sides = conflict.sides.iter().map(|side| {
            let size = side.value.as_ref().map_or("deleted".into(), |value| format!("{} bytes", value.len()));
            format!("{size} by {}", side.authors.join(" and "))
        });
        writeln!(text, "  conflict on {}: {}", conflict.key.escape_ascii(), sides.join(", ")).unwrap();
    }
    for entry in version.log().unwrap().map(Result::unwrap) {
        let larchdb::Summary { author, branch, time, message, edits, .. } = entry.summary;
        writeln!(text, "  {} by {author} on {branch} at {time}, {edits} edits: {message}", entry.id).unwrap();
    }
    text
}

pub fn describe(replica: &Replica) -> String {
    assert!(replica.verify().unwrap().damaged.is_empty());
    let mut text = format!("{} {} of fleet {}\n", replica.role(), replica.name(), replica.fleet());
    for member in replica.members().unwrap() {
        let standing = if member.revoked { "revoked".into() } else { format!("until {}", member.expires) };
        writeln!(text, "member {} {} {standing}", member.name, member.key).unwrap();
    }
    let (settings, merges_fields) = (replica.settings().unwrap(), replica.merges_fields().unwrap());
    writeln!(
        text,
        "{} and {} days, merges fields: {merges_fields}",
        settings.version_days, settings.change_days
    )
    .unwrap();
    for name in [replica.branches().unwrap(), replica.tags().unwrap()].concat() {
        text += &describe_version(&name, &replica.snapshot(&name).unwrap());
    }
    text
}
