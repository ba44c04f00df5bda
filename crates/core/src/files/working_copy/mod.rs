//! A GeoPackage that a crew edits in any GIS program, and checks in as often as it likes.

mod families;
mod missing_work;
mod plan;
pub(crate) mod receipts;
mod slips;
mod standing;

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::LeftOut;
use larch_geopackage::{Conflict, Extent, Refreshed, Side, Staleness, Stashed, Token, WorkingCopy, guard};
use larch_history::coverage_of;
use larch_history::imports::Imports;
use larch_history::superseded::{Lineage, parent_of};
use larch_tree::{Coverage, Edit, KeyRange};
use plan::Plan;
use receipts::{Copies, Tokens};
use standing::origin;

use super::rows::{Keys, NAMED_KEYS};
use super::{Exported, Selection, layouts};
use crate::row::Row;
use crate::{Branch, Error, Replica, Result, Sides, Snapshot};

crate::tables::own_tables!();

/// How to check a working copy in.
#[derive(Clone, Copy, Debug, Default)]
pub struct CheckinOptions {
    /// Save even what looks like a slip, such as deleting most of its features.
    // Off by default, because a script that writes back a filtered table looks just like that. It gains no speed. Give
    // it once a dry run shows the deletions that were meant: journal/working-copies.md.
    pub force: bool,
    /// Report what would be saved, and change neither the branch nor the file.
    pub dry_run: bool,
}

/// What a check-in did, or would do.
#[derive(Clone, Debug)]
pub struct CheckedIn {
    /// New features.
    pub added: u64,
    /// Features that were edited.
    pub changed: u64,
    /// Features that were deleted.
    pub deleted: u64,
    /// The keys on which the edit became one side of a conflict.
    pub joined: Vec<Bytes>,
    /// The conflicts that the file settled.
    pub resolved: u64,
    /// The features that other work has now changed in the file.
    pub refreshed: u64,
    /// The conflicts that the file now shows.
    pub conflicts: u64,
    /// What the file's owner may want to know.
    pub notes: Vec<String>,
    /// The branch afterwards.
    pub saved: Snapshot,
}

impl CheckedIn {
    /// The counts, as the command line and the HTTP API give them.
    pub fn row(&self) -> Row {
        let row =
            Row::new().with("added", self.added).with("changed", self.changed).with("deleted", self.deleted);
        let row = row.with("joined", self.joined.len()).with("resolved", self.resolved);
        row.with("refreshed", self.refreshed).with("conflicts_in_file", self.conflicts)
    }
}

/// Writes the features of `extent` as a new working copy. `progress` is told how many more keys have been read.
///
/// ```
/// use larchdb::files::{CheckinOptions, Extent, checkin, checkout};
///
/// # let dir = tempfile::tempdir()?;
/// # let main = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?.branch("main")?;
/// # let file = dir.path().join("work.gpkg");
/// let lot = |owner| format!(r#"{{"type":"Feature","geometry":null,"properties":{{"owner":"{owner}"}}}}"#);
/// main.put("7", lot("Ines"))?;
/// assert_eq!(checkout(&main, &file, &Extent::default(), |_| ())?.keys, 1);
/// main.put("7", lot("Omar"))?;
/// let done = checkin(&main, &file, CheckinOptions::default(), || Ok(()))?;
/// assert_eq!((done.changed, done.refreshed), (0, 1));
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub fn checkout(
    branch: &Branch,
    path: &Path,
    extent: &Extent,
    progress: impl Fn(u64) + Sync,
) -> Result<Exported> {
    guard::check_is_vacant(path)?;
    let unwritable = |error: std::io::Error| match error.kind() {
        std::io::ErrorKind::StorageFull => error.into(),
        _ => Error::Invalid(format!("cannot write {}: {error}", path.display())),
    };
    let whole = std::path::absolute(path).map_err(unwritable)?;
    let mut partial = tempfile::Builder::new();
    partial.prefix("larch-checkout-").permissions(larch_os::permissions::ordinary());
    let partial = partial.tempfile_in(whole.parent().unwrap_or(&whole)).map_err(unwritable)?;
    let done =
        fill(branch, (partial.path(), path.file_name().and_then(|name| name.to_str())), extent, |keys| {
            progress(keys);
            Ok(())
        })?;
    partial.as_file().sync_data()?;
    let file = partial.persist_noclobber(path).map_err(|failed| unwritable(failed.error))?;
    larch_store::sync_in_place(&file, path)?;
    Ok(done)
}

/// Makes a working copy of an empty file, which will have the given name.
pub fn fill(
    branch: &Branch,
    file: (&Path, Option<&str>),
    extent: &Extent,
    progress: impl Fn(u64) -> std::io::Result<()> + Sync,
) -> Result<Exported> {
    let (from, range) = (branch.snapshot()?, &extent.range);
    let mut source = Selection::new(&from, range.clone());
    (source.progress, source.omits_lineage) = (&progress, true);
    let notes = Vec::from_iter(source.keep_within(&branch.replica, extent.bbox)?);
    let (mut left_out, mut left_out_count) = (Vec::new(), 0);
    let keys = WorkingCopy::create(
        file,
        (origin(branch, &from, None, Vec::new())?, token(&branch.replica)),
        (extent, &layouts::find(from.nodes(), range)?.columns),
        (&source, &Selection::new(&from, KeyRange::ALL)),
        conflicts(&from, range.clone()),
        |entry: LeftOut| {
            left_out_count += 1;
            left_out.extend((left_out.len() < NAMED_KEYS).then_some(entry));
        },
    )?;
    let has_conflicts = from.stored_conflicts(range.clone()).next().transpose()?.is_some();
    Ok(Exported { keys, left_out_count, left_out, has_conflicts, notes, from })
}

/// Saves a working copy's edits, all or none, and then makes it show the branch. Each edit is merged with what has
/// been saved since its row was written, and makes a conflict where both changed one field. `each_row` can report
/// progress, or fail to call the check-in off.
pub fn checkin(
    branch: &Branch,
    path: &Path,
    options: CheckinOptions,
    each_row: impl FnMut() -> std::io::Result<()>,
) -> Result<CheckedIn> {
    save_and_refresh(branch, (path, Arrival::InPlace), options, each_row)
}

/// How a file comes to be checked in.
#[derive(Clone, Copy, PartialEq)]
pub enum Arrival {
    InPlace,
    /// Its sender learns of the check-in only if the answer arrives.
    Uploaded,
}

pub fn save_and_refresh(
    branch: &Branch,
    (path, arrival): (&Path, Arrival),
    options: CheckinOptions,
    each_row: impl FnMut() -> std::io::Result<()>,
) -> Result<CheckedIn> {
    let (replica, token) = (&branch.replica, token(&branch.replica));
    let mut copy = WorkingCopy::open(path, token)?;
    if copy.origin().fleet != replica.fleet().to_string() {
        return Err(Error::Invalid("the working copy is of another fleet".into()));
    }
    let place = format!("{} of {}", branch.name(), replica.name());
    let elsewhere = copy.intended_elsewhere(&place)?;
    if copy.was_cut_short() {
        // Only the lock brings a killed writer's last save to light.
        let _turn = replica.lock_branch(branch.name())?;
        let tokens = Tokens::of(&replica.session()?, branch.name())?;
        copy.recover(|token| tokens.has(token))?;
    }
    let (mut edits, shown) = (copy.edits(each_row)?, copy.origin().clone());
    let cursor = &shown.cursor;
    if options.dry_run {
        let version = branch.snapshot()?;
        let copies = Copies::of(&edits, &shown, branch.name(), &version)?;
        copies.add_restored(&copy, &mut edits)?;
        let missing = missing_work::find((&copy, &edits), (&copies, options.force), branch, &version)?;
        let mut report = Plan::of(&edits, &copies, &missing, version.clone())?.report;
        let slips = slips::find((&edits, &shown, elsewhere.as_ref()), arrival, &missing, branch, &version)?;
        report.notes.extend(slips.iter().map(|slip| match options.force {
            true => slip.problem.clone(),
            false => format!("this check-in will be refused: {slip}"),
        }));
        return Ok(report);
    }

    let keys_shown = copy.keys_shown(&edits)?;
    let _room = replica.room().reserve(crate::replica::room::Need::to_save(edits.edits.len() as u64, 0));
    if !edits.edits.is_empty() && Imports::of(&replica.session()?, branch.name()).fill_a_commit()? {
        branch.commit("")?;
    }
    // Only the keys that the file chooses a side of are settled.
    let resolving = branch.resolving();
    let mut edit = resolving.begin()?;
    let version = Snapshot::new(edit.session.clone(), edit.head.clone());
    let copies = Copies::of(&edits, &shown, branch.name(), &version)?;
    copies.add_restored(&copy, &mut edits)?;
    let missing = missing_work::find((&copy, &edits), (&copies, options.force), branch, &version)?;
    let slips = slips::find((&edits, &shown, elsewhere.as_ref()), arrival, &missing, branch, &version)?;
    if !slips.is_empty() && !options.force {
        return Err(Error::Invalid(slips.iter().join("\n")));
    }
    let Plan { writes, mut report, passed_over, .. } = Plan::of(&edits, &copies, &missing, version.clone())?;
    report.notes.extend(slips.into_iter().map(|slip| slip.problem));
    edits.choices.retain(|choice| !passed_over.contains(&choice.key));
    edit.write_or_join(
        writes
            .into_iter()
            .map(|(key, (value, effect))| Ok((Edit { key, value: Stashed::read(&value)? }, effect))),
    )?;
    if !edits.edits.is_empty() {
        copy.intend(&edits, token, place)?;
        let tokens = match arrival {
            Arrival::InPlace => vec![token],
            Arrival::Uploaded => vec![token, edits.file, copies.digest(&edits)?],
        };
        Tokens::of(&edit.session, branch.name())?.add(&mut edit.batch, branch.name(), tokens);
        copies.record(&mut edit.batch, edit.head.moves, &edits)?;
    }
    report.saved = edit.finish()?;
    if !edits.choices.is_empty() {
        let deleted =
            version.diff(&report.saved, copy.range()).filter_ok(|update| update.new.value().is_none());
        // The edits are saved, so nothing may fail the check-in now. A key that is left out stays in the file, with a note.
        edits.overruled =
            deleted.map_while(Result::ok).map(|it| String::from_utf8_lossy(&it.key).into()).collect();
    }

    let checked_in_as =
        if edits.edits.is_empty() { standing::checked_in_as(&shown) } else { Some(hex::encode(edits.file)) };
    let (now, range) = (&report.saved, copy.range());
    // Without that version, every feature is compared.
    let shown = replica.resume_point(branch.name(), cursor).ok().filter(|_| !standing::has_kept_rows(&shown));
    let shown = shown.filter(|shown| shown.coverage() == now.coverage());
    let changed = shown.as_ref().map(|shown| shown.diff(now, range.clone()).map(|update| Ok(update?.key)));
    let source = Selection::new(now, range.clone());
    let held = now.coverage().cloned().unwrap_or_else(Coverage::all);
    let open = keys_shown
        .into_iter()
        .flat_map(|keys| held.intersection(&keys.into()).ranges())
        .flat_map(|part| conflicts(now, part));
    let kept = coverage_of(missing.kept_keys());
    let refresh = |origin| Ok(copy.refresh(edits, (&source, origin), &held.without(&kept), changed, open)?);
    match origin(branch, now, checked_in_as, missing.kept).and_then(refresh) {
        Ok(Refreshed { news, conflicts, mut stale }) => {
            stale.retain(|key, _| !kept.contains(key.as_bytes()));
            (report.refreshed, report.conflicts) = (news, conflicts);
            report.notes.extend(notes_on(stale));
        }
        Err(error) => report.notes.push(format!(
            "the edits are saved, but the file is not up to date, so check it in again: {error}"
        )),
    }
    Ok(report)
}

fn notes_on(stale: BTreeMap<String, Staleness>) -> impl Iterator<Item = String> {
    let mut by_cause = BTreeMap::<_, Keys>::new();
    stale.into_iter().for_each(|(key, cause)| by_cause.entry(cause).or_default().add(key.as_bytes()));
    by_cause.into_iter().filter_map(|(cause, keys)| {
        let keys = keys.named()?;
        Some(match cause {
            Staleness::Deleted => format!("other work has deleted {keys}, which the file keeps while a program has it open; close the file, and check in again"),
            Staleness::OtherColumns => format!("other work on {keys} needs other columns, so it waits while a program has the file open; close the file, and check in again"),
            Staleness::OtherSystem => format!("the file cannot show {keys}, since its layer has another coordinate system"),
            Staleness::NoFeature => format!("the file cannot show what is now stored for {keys}, since that is not a GeoJSON feature; it has not been deleted"),
            Staleness::NotHeld => format!("this device no longer holds {keys}, so those rows may be out of date"),
        })
    })
}

fn token(replica: &Replica) -> Token {
    larch_formats::short_hash(&(replica.environment().random)())
}

fn conflicts(version: &Snapshot, range: KeyRange) -> impl Iterator<Item = larch_tree::Result<Conflict>> {
    version.conflicts(range).map(|found| Ok(found.map(|it| as_shown(it.key, &it.sides))?))
}

fn as_shown(key: Bytes, sides: &Sides) -> Conflict {
    let (mut shown, mut concerns) = (Vec::new(), Vec::new());
    for side in sides {
        let mut note = None;
        if parent_of(&key).is_some() {
            let changes = Lineage::read(side.value.as_ref()).changes;
            let mut told = changes
                .iter()
                .map(|it| [&it.from, &it.into].map(|it| it.0.keys().join(", ")).join(" became "));
            note = Some(if changes.is_empty() { "not split or joined".into() } else { told.join("; ") });
            concerns.extend(
                changes.into_iter().flat_map(|it| it.from.0.into_keys().chain(it.into.0.into_keys())),
            );
        }
        shown.push(Side { value: side.value.clone(), authors: side.authors.clone(), note });
    }
    Conflict { key, sides: shown, concerns }
}
