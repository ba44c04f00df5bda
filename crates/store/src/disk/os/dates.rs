//! Telling a copied directory from an original by its dates.

use std::fs;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// A copy that keeps dates has files that were last changed before they were made. One that does not was made too late.
pub fn may_be_a_copy(dir: &Path, made_by: u64) -> bool {
    let files = fs::read_dir(dir).into_iter().flatten().flatten().flat_map(|file| file.metadata());
    let mut dates = files.filter_map(|it| it.modified().ok().zip(it.created().ok()));
    let made = dir.metadata().and_then(|it| it.created()).ok();
    dates.any(|(changed, made)| changed < made)
        || made.is_none_or(|it| it > UNIX_EPOCH + Duration::from_secs(made_by))
}

#[test]
fn a_copy_is_told_by_its_dates() {
    let dir = tempfile::tempdir().unwrap();
    let file = fs::File::create(dir.path().join("1")).unwrap();
    let tomorrow = UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400;
    assert_eq!(may_be_a_copy(dir.path(), tomorrow), file.metadata().unwrap().created().is_err());
    assert!(may_be_a_copy(dir.path(), 0));
    file.set_modified(UNIX_EPOCH).unwrap();
    assert!(may_be_a_copy(dir.path(), tomorrow));
}
