//! The exports that a file's stamps name, and what this replica knows of each.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::{Capacity, ExportId, short_hash};
use larch_history::BranchHead;
use larch_history::exports::{Shown, view_of};
use larch_history::imports::{HeardImports, Imports, Notice, Receipts};
use larch_store::Session;
use larch_tree::KeyRange;

use super::past::each_commit_to_search;
use crate::{Branch, Replica, Result, tables};

pub type Origins = BTreeMap<ExportId, Origin>;

pub struct Origin {
    pub shown: Option<Shown>,
    /// This replica made it, and so knows which commits came after it.
    pub is_own: bool,
    /// A key that is absent here may have been deleted since. That cannot be so for another fleet's export.
    pub is_of_this_fleet: bool,
    pub capacity: Capacity,
    pub receipts: Receipts,
    /// Of the imports that this branch has no receipts for.
    pub notices: Vec<Notice>,
}

/// The [`ExportId::fleet`] of this replica's exports.
pub fn fleet_of(replica: &Replica) -> [u8; 2] {
    short_hash(&replica.fleet().0)
}

/// `exports` has a key that each one showed.
pub fn find(
    branch: &Branch,
    (session, head): (&Session, &BranchHead),
    (exports, capacity): (&BTreeMap<ExportId, Bytes>, &Capacity),
    replaced: Option<&KeyRange>,
) -> Result<Origins> {
    let imports = Imports::of(session, branch.name());
    let origin = |(&id, key): (&ExportId, &Bytes)| {
        let own = Shown::find(session, id, branch.name())?;
        let is_own = own.is_some();
        let shown = if is_own { own } else { among_versions(session, head, id, replaced)? };
        let example = match &shown {
            Some(shown) => shown.get(session, key)?,
            None => head.working.contents.get(session, key)?,
        };
        let origin = Origin {
            shown,
            is_own,
            is_of_this_fleet: id.fleet == fleet_of(&branch.replica),
            capacity: capacity.as_exported(id.format, example.as_deref()),
            receipts: imports.receipts(id)?,
            notices: Vec::new(),
        };
        Ok((id, origin))
    };
    let mut origins: Origins = exports.iter().map(origin).collect::<Result<_>>()?;
    let mut notices = Vec::new();
    if !origins.is_empty() {
        let named = |notice: Notice| Some((notice.export().filter(|id| origins.contains_key(id))?, notice));
        notices.extend(imports.waiting_notices()?.into_notices().filter_map(named));
        let heard = HeardImports::since(session, Default::default())?;
        for (&id, origin) in origins.iter().take_while(|_| heard.iter().any(Notice::is_of_any_file)) {
            let later =
                origin.shown.as_ref().map_or(Ok(heard.clone()), |shown| shown.heard_since(session))?;
            notices.extend(later.into_iter().find(Notice::is_of_any_file).map(|notice| (id, notice)));
        }
        for (&id, origin) in &origins {
            // A stamp has no date, so another replica's export may be of any age.
            let height = origin.shown.as_ref().map_or(Ok(0), |shown| shown.next_height(session))?;
            let may_be_older = origin.is_of_this_fleet && HeardImports::may_lack_any_from(session, height)?;
            notices.extend(may_be_older.then(|| (id, Notice::of_any_file())));
        }
        notices.extend(heard.into_iter().filter_map(named));
        each_commit_to_search(session, head, &origins, |_, summary| {
            notices.extend(Notice::all_in(&summary).filter_map(named));
        })?;
    }
    for (id, notice) in notices {
        if let Some(origin) = origins.get_mut(&id).filter(|origin| !origin.receipts.include(&notice)) {
            origin.notices.push(notice);
        }
    }
    Ok(origins)
}

/// Another replica's export is known here if it was of a version that is kept, and of all keys or those `replaced`.
fn among_versions(
    session: &Session,
    head: &BranchHead,
    id: ExportId,
    replaced: Option<&KeyRange>,
) -> Result<Option<Shown>> {
    let own = [head.working, head.sealed, head.mainline.version].map(Ok);
    let retained = tables::RETAINED.all(session).map_ok(|(_, it)| it.mainline.version);
    for version in own.into_iter().chain(retained) {
        let contents = version?.contents;
        if let Some(range) =
            replaced.into_iter().chain([&KeyRange::ALL]).find(|range| view_of(contents, range) == id.view)
        {
            return Ok(Some(Shown::of(contents, range.clone())));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use larch_history::CommitId;
    use larch_tree::Edit;

    use super::*;
    use crate::files::{ExportOptions, Format, ReadOptions, read};

    #[test]
    fn word_of_an_import_is_found_under_any_number_of_commits() {
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot").unwrap();
        let main = depot.branch("main").unwrap();
        main.put("gate", "open").unwrap();
        let first = main.commit("").unwrap().unwrap();
        let unaware = depot.create_branch("unaware", "main").unwrap();
        let (how, mut text) =
            (ExportOptions { format: Format::Csv, range: KeyRange::ALL, name: None }, Vec::new());
        depot.export("main", &how, &mut text, drop).unwrap();
        let text = String::from_utf8(text).unwrap().replace("open", "shut");
        let file = read(text.as_bytes(), &ReadOptions::default(), dir.path()).unwrap();
        let mut exports = file.exports.clone();
        main.import_file(file, false, || Ok(())).unwrap();
        main.put("other", "1").unwrap();
        depot.integrate().unwrap();

        let snapshot = main.snapshot().unwrap();
        let (session, mut head) = (snapshot.nodes(), snapshot.head().clone());
        let entry = head.mainline.ledger.0.get(session, &first.to_bytes()).unwrap().unwrap();
        let later = (10..120_000).map(|height| CommitId { height, ..first }.to_bytes().to_vec());
        let later = later.map(|id| Ok(Edit::put(id, entry.clone())));
        head.mainline.ledger.0 = head.mainline.ledger.0.apply(session, later).unwrap();
        // With an export that is unknown here, nothing tells which commits are later than the file.
        let id = *exports.keys().next().unwrap();
        exports.insert(ExportId { view: [0; 4], ..id }, "gate".into());
        let origins = find(&unaware, (session, &head), (&exports, &Capacity::Text), None).unwrap();
        assert!(origins[&id].notices.iter().any(|notice| notice.covers(b"gate")));
    }
}
