//! Other programs' hold on a GeoPackage. Every path that opens, receives or replaces one asks here first.

use std::fs::File;
use std::path::{Path, PathBuf};

use larch_os::files::AtOffset;
use larch_os::open_files::is_open_here;

use crate::error::refusal;
use crate::{MAGIC, Result, layer, working_copy};

/// Where SQLite's header has 2 for a file whose newest edits go to a `-wal` file.
const WRITE_VERSION_AT: usize = 18;

/// The files beside `path` that SQLite would apply to it.
pub(crate) fn journals(path: &Path) -> impl Iterator<Item = PathBuf> {
    let path = path.canonicalize().unwrap_or_else(|_| path.into());
    let beside = move |ending| {
        let mut name = path.clone().into_os_string();
        name.push(ending);
        PathBuf::from(name)
    };
    ["-wal", "-journal"].into_iter().map(beside).filter(|name| name.symlink_metadata().is_ok())
}

fn header(path: &Path) -> Option<[u8; WRITE_VERSION_AT + 1]> {
    let mut header = [0; _];
    File::open(path).ok()?.read_exact_at(&mut header, 0).ok()?;
    header.starts_with(MAGIC).then_some(header)
}

fn may_hold_edits(name: &Path, advice: &str) -> Result<()> {
    Err(refusal(format!("{} exists, and may hold edits. {advice}", name.display())))
}

fn check_has_no_journal(path: &Path) -> Result<()> {
    let advice = "Close the program that is using it. If none is, remove that file or choose another name";
    journals(path).try_for_each(|journal| may_hold_edits(&journal, advice))
}

/// Refuses a path that has a file, or the journal of one.
pub fn check_is_vacant(path: &Path) -> Result<()> {
    let advice = "`larch checkin` brings a working copy up to date; for a new one, remove that file or choose another name";
    if path.symlink_metadata().is_ok() { may_hold_edits(path, advice) } else { check_has_no_journal(path) }
}

/// Refuses a path that has a working copy, or a journal that SQLite would apply to a new file.
pub fn check_may_be_replaced(path: &Path) -> Result<()> {
    check_has_no_journal(path)?;
    if !path.is_file() || header(path).is_none() {
        return Ok(());
    }
    match layer::open(path).and_then(|file| layer::has_table(&file, working_copy::ABOUT)) {
        Ok(false) => Ok(()),
        Ok(true) => {
            may_hold_edits(path, "It is a working copy, so choose another name, or check it in and remove it")
        }
        Err(_) => may_hold_edits(path, "It is in use or damaged, so choose another name, or remove it"),
    }
}

/// Refuses a file that came as a stream, if its newest edits may have stayed behind.
pub fn check_came_whole(path: &Path) -> Result<()> {
    if header(path).is_some_and(|header| header[WRITE_VERSION_AT] == 2) {
        return Err(refusal(
            "the GeoPackage is in WAL mode, so its newest edits may be in a -wal file that was not sent. Close it in \
             the program that edits it, and send it again. If it is closed, first run \
             `ogrinfo FILE -sql 'PRAGMA journal_mode = DELETE'`",
        ));
    }
    Ok(())
}

/// Two copies of SQLite in one process cannot see each other's locks, so each would remove the other's journal.
pub fn check_may_be_opened(path: &Path) -> Result<()> {
    if journals(path).any(|journal| is_open_here(&journal)) {
        return Err(refusal(
            "this program has the GeoPackage open for writing; close it there first, or run the `larch` command",
        ));
    }
    Ok(())
}
