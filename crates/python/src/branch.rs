//! Saving to a branch.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use larch_formats::{Format, Keep, ReadOptions, Sorter};
use larchdb::files::{self, Bounds, CheckinOptions, Counts, Extent, IfStale, ImportOptions};
use larchdb::{Choice, Edit};
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::arguments::{Data, Keys, parse, to_edit};
use crate::calling::{call, call_named};
use crate::conflicts::{self, Tests};
use crate::errors::{Result, invalid};
use crate::fork::Unforked;
use crate::records::Record;
use crate::snapshot::{Snapshot, look_up};
use crate::transaction::Transaction;
use crate::waiting::{Abandoned, interruptibly, is_main_thread};

const EDITS_BETWEEN_PAUSES: usize = 4096;

/// `replace` with its range, `force`, `dry_run`, `list_respelt`, and `overwrite`, `keep_newer` and `keep_mine`.
type Saving = (bool, Keys, bool, bool, bool, [bool; 3]);
/// The fields of Python's `Imported`: what was read, the counts, the keys that joined conflicts and that were doubted,
/// and the respelt cells.
type Report =
    ((u64, u64, u64, Vec<String>), [u64; 8], [Vec<Vec<u8>>; 2], Vec<(Vec<u8>, String, String, String)>);

/// The fields of Python's `CheckedIn`: the counts, the keys that joined conflicts, and the notes.
type CheckedIn = ((u64, u64, u64, u64, u64, u64), Vec<Vec<u8>>, Vec<String>);

#[pyclass(frozen, module = "larchdb._native")]
pub struct Branch {
    pub branch: Unforked<larchdb::Branch>,
    /// Where a large sort spills.
    pub dir: PathBuf,
    pub folder: larchdb::FolderId,
}

#[derive(FromPyObject)]
enum Chosen {
    /// It comes first, since a `bool` is also an `int`.
    #[pyo3(transparent)]
    Rule {
        newest: bool,
    },
    Side(usize),
    Author(String),
}

struct Abandonable<'a>(File, &'a Abandoned);

impl Read for Abandonable<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.check().and_then(|()| self.0.read(buffer))
    }
}

impl Branch {
    fn on_terms(&self, branch: larchdb::Branch) -> Branch {
        Branch { branch: Unforked::new(branch), dir: self.dir.clone(), folder: self.folder.clone() }
    }

    fn change(
        &self,
        py: Python,
        work: impl FnOnce(larchdb::Branch) -> larchdb::Result<larchdb::Snapshot> + Send + 'static,
    ) -> Result<Snapshot> {
        let branch = self.branch.get()?.clone();
        interruptibly(py, move |_| Ok(work(branch)?.into()))
    }
}

#[pymethods]
impl Branch {
    fn expecting(&self, stamp: &str) -> Result<Branch> {
        Ok(self.on_terms(self.branch.get()?.expecting(parse(stamp)?)))
    }

    fn resolving(&self) -> Result<Branch> {
        Ok(self.on_terms(self.branch.get()?.resolving()))
    }

    fn get<'py>(&self, py: Python<'py>, key: Data) -> Result<Bound<'py, PyAny>> {
        let branch = self.branch.get()?;
        Ok(look_up(py, branch.snapshot_at_once(), || branch.snapshot(), |it| it.state(&key.0))?
            .to_python(py)?)
    }

    fn has(&self, py: Python, key: Data) -> Result<bool> {
        let branch = self.branch.get()?;
        Ok(look_up(py, branch.snapshot_at_once(), || branch.snapshot(), |it| it.contains(&key.0))?)
    }

    fn put(&self, py: Python, key: Data, value: Data) -> Result<Snapshot> {
        let (branch, edit) = (self.branch.get()?.clone(), Edit { key: key.0, value: Some(value.0) });
        // Only the main thread can be interrupted. The others share their writes to the disk.
        if !is_main_thread(py)? {
            return Ok(py.detach(|| branch.save([edit]))?.into());
        }
        if let Some(saved) = py.detach(|| branch.save_at_once(std::slice::from_ref(&edit))) {
            return Ok(saved?.into());
        }
        interruptibly(py, move |abandoned| Ok(abandoned.guard_branch(&branch).import([Ok(edit)])?.into()))
    }

    fn save(&self, py: Python, edits: Bound<PyAny>, deletes: bool, replace: bool) -> Result<Snapshot> {
        let branch = self.branch.get()?.clone();
        let edits = call_named(py, ("builtins", "iter"), (edits,))?;
        let (next, end) = (py.import("builtins")?.getattr("next")?, PyList::empty(py));
        // The caller's generator runs in this call.
        let pairs = std::iter::repeat_with(|| call(&next, (&edits, &end)));
        let mut pairs = pairs.take_while(|pair| !pair.as_ref().is_ok_and(|pair| pair.is(&end)));
        let mut sorter = Sorter::new(&self.dir);
        for number in 0.. {
            let chunk = pairs.by_ref().take(EDITS_BETWEEN_PAUSES).map(|pair| to_edit(&pair?, deletes));
            let chunk: Vec<Edit> = chunk.collect::<PyResult<_>>()?;
            let is_last = chunk.len() < EDITS_BETWEEN_PAUSES;
            // As in `put`.
            if number == 0 && is_last && !replace {
                if !is_main_thread(py)? {
                    return Ok(py.detach(|| branch.save(chunk))?.into());
                }
                py.check_signals()?;
                if let Some(saved) = py.detach(|| branch.save_at_once(&chunk)) {
                    return Ok(saved?.into());
                }
            }
            py.detach(|| chunk.into_iter().try_for_each(|edit| sorter.push(edit)))?;
            if is_last {
                break;
            }
            py.check_signals()?;
        }
        interruptibly(py, move |abandoned| {
            let (branch, sorted) = (abandoned.guard_branch(&branch), abandoned.guard(sorter.finish()?));
            Ok(if replace { branch.replace(sorted) } else { branch.import(sorted) }?.into())
        })
    }

    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn import_file(
        &self,
        py: Python,
        path: PathBuf,
        key: Option<String>,
        saving: Saving,
        keep: Option<&str>,
        skip_missing: bool,
        format: Option<&str>,
        encoding: Option<String>,
        totals: Option<&str>,
        as_text: bool,
        layer: Option<String>,
    ) -> Result<Report> {
        let keep = match keep {
            None => None,
            Some("first") => Some(Keep::First),
            Some("last") => Some(Keep::Last),
            Some(other) => return Err(invalid(format!("keep is 'first' or 'last', not {other:?}"))),
        };
        let format = format.map(parse).transpose()?.or(Format::of_path(&path));
        let totals = totals.map(str::parse).transpose()?;
        let options = ReadOptions { format, key, keep, skip_missing, encoding, totals, as_text, layer };
        let (replace, range, force, dry_run, list_respelt, [overwrite, keep_newer, keep_mine]) = saving;
        let how = ImportOptions {
            replace: ImportOptions::range_to_replace(replace, range.0)?,
            force,
            if_stale: IfStale::from_flags(overwrite, keep_newer)?.or_flag(keep_mine, IfStale::KeepMine)?,
            list_respelt,
            dry_run,
            name: path.file_name().map(|name| name.to_string_lossy().into()),
        };
        let (branch, dir) = (self.branch.get()?.clone(), self.dir.clone());
        interruptibly(py, move |abandoned| {
            let named =
                |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
            files::check_may_be_opened(&path)?;
            let read = files::read_at(
                Some(&path),
                Abandonable(File::open(&path).map_err(named)?, abandoned),
                &options,
                &dir,
            )?;
            let done = branch.import_with(read, &how, || abandoned.check())?;
            let Counts { added, changed, deleted, unchanged, stale, joined, doubted, respelt, .. } =
                done.counts;
            let keys = [done.joined, done.doubted].map(|keys| keys.into_iter().map(Vec::from).collect());
            let cells = done.respelt.into_iter().map(|it| (it.key.into(), it.field, it.stored, it.found));
            let counts = [added, changed, deleted, unchanged, stale, joined, doubted, respelt];
            Ok(((done.rows, done.repeats, done.skipped, done.notes), counts, keys, cells.collect()))
        })
    }

    fn checkout(
        &self,
        py: Python,
        path: PathBuf,
        keys: Keys,
        bbox: Option<[f64; 4]>,
        key: Option<String>,
    ) -> Result<(u64, u64)> {
        let extent = Extent { range: keys.0, bbox: bbox.map(Bounds::new).transpose().map_err(invalid)?, key };
        let branch = self.branch.get()?.clone();
        interruptibly(py, move |_| {
            let done = files::checkout(&branch, &path, &extent, |_| ())?;
            Ok((done.keys, done.left_out_count))
        })
    }

    fn checkin(&self, py: Python, path: PathBuf, force: bool, dry_run: bool) -> Result<CheckedIn> {
        let branch = self.branch.get()?.clone();
        interruptibly(py, move |abandoned| {
            let done =
                files::checkin(&branch, &path, CheckinOptions { force, dry_run }, || abandoned.check())?;
            let counts =
                (done.added, done.changed, done.deleted, done.resolved, done.refreshed, done.conflicts);
            Ok((counts, done.joined.into_iter().map(Vec::from).collect(), done.notes))
        })
    }

    fn supersede(&self, py: Python, old: Vec<Data>, new: Vec<(Data, Data)>) -> Result<Snapshot> {
        let branch = self.branch.get()?.clone();
        let (old, new) =
            (old.into_iter().map(|key| key.0), new.into_iter().map(|(key, value)| (key.0, value.0)));
        interruptibly(py, move |_| Ok(branch.supersede(old, new)?.into()))
    }

    fn attach(&self, key: Data, least_bytes: u64) -> Result<crate::attachments::Upload> {
        if least_bytes > larchdb::MAX_ATTACHMENT {
            return Err(crate::errors::invalid("an attachment may have at most 16 GiB"));
        }
        crate::attachments::Upload::start(self.branch.get()?.clone(), key.0)
    }

    fn patch(&self, py: Python, key: Data, patch: String) -> Result<Snapshot> {
        let branch = self.branch.get()?.clone();
        interruptibly(py, move |_| Ok(branch.patch(key.0, patch)?.into()))
    }

    fn holes(&self, py: Python) -> Result<Vec<Vec<u8>>> {
        let branch = self.branch.get()?.clone();
        interruptibly(py, move |_| Ok(branch.snapshot()?.land()?.holes.into_iter().map(Vec::from).collect()))
    }

    fn leftovers(&self, py: Python) -> Result<Vec<Vec<u8>>> {
        let branch = self.branch.get()?.clone();
        interruptibly(py, move |_| Ok(branch.snapshot()?.leftovers()?.into_iter().map(Vec::from).collect()))
    }

    fn transaction(&self, wrap: Py<PyAny>) -> Result<Transaction> {
        Ok(Transaction::new(self.branch.get()?.clone(), self.folder.clone(), wrap))
    }

    fn resolve(&self, py: Python, keys: Keys, tests: Tests, chosen: Chosen) -> Result<u64> {
        let choice = match chosen {
            Chosen::Rule { newest: true } => Choice::Newest,
            Chosen::Rule { newest: false } => Choice::Provisional,
            Chosen::Side(position) => Choice::Side(position),
            Chosen::Author(name) => Choice::Author(name),
        };
        let (branch, filter) = (self.branch.get()?.clone(), conflicts::filter(keys, tests)?);
        interruptibly(py, move |_| Ok(branch.resolve_matching(&filter, &choice)?.0))
    }

    fn commit(&self, py: Python, message: String) -> Result<Option<String>> {
        let branch = self.branch.get()?.clone();
        interruptibly(py, move |_| Ok(branch.commit(&message)?.map(|id| id.to_string())))
    }

    fn merge(&self, py: Python, revision: String) -> Result<Snapshot> {
        self.change(py, move |branch| branch.merge(&revision))
    }

    fn cherry_pick(&self, py: Python, commit: String) -> Result<Snapshot> {
        self.change(py, move |branch| branch.cherry_pick(&commit))
    }

    fn revert(&self, py: Python, commit: String) -> Result<Snapshot> {
        self.change(py, move |branch| branch.revert(&commit))
    }

    fn revert_some<'py>(
        &self,
        py: Python<'py>,
        commits: [Option<String>; 4],
        keys: Keys,
        writes: crate::review::Writes,
        dry_run: bool,
    ) -> Result<Bound<'py, PyAny>> {
        let ([commit, author, since, until], branch) = (commits, self.branch.get()?.clone());
        let [since, until] = [since, until].map(|it| it.as_deref().map(larchdb::parse_time).transpose());
        let which = larchdb::Reverting {
            commit,
            author,
            since: since?,
            until: until?,
            range: keys.0,
            except: writes.except(),
            saves: writes.saves()?,
            only_deletions: writes.deletions,
            dry_run,
            list_writes: writes.list,
        };
        Ok(interruptibly(py, move |_| Ok(branch.revert_some(&which)?))?.to_python(py)?)
    }

    fn undo(&self, py: Python) -> Result<Snapshot> {
        self.change(py, |branch| branch.undo())
    }
}
