//! A replica: its branches, its fleet and its upkeep.

use std::path::PathBuf;
use std::time::Duration;

use larchdb::files::{ExportOptions, Format};
use larchdb::sync::{CloneOptions, PeerWrites, ServeOptions};
use larchdb::{PolicyChange, ReviewPolicy, Role};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::arguments::{Data, Keys, Spans, coverage, parse, spans};
use crate::attachments::{Download, reference};
use crate::branch::Branch;
use crate::calling::call_named;
use crate::errors::{Result, invalid};
use crate::find;
use crate::fork::{Unforked, watch_for_forks};
use crate::records::Record;
use crate::server::Server;
use crate::snapshot::Snapshot;
use crate::stream::{Stream, Unsearched};
use crate::waiting::{CHECK_SIGNALS_EVERY, interruptibly};

#[pyclass(frozen, module = "larchdb._native")]
pub struct Replica(Unforked<larchdb::Replica>);

impl Replica {
    fn make(
        py: Python,
        make: impl FnOnce() -> larchdb::Result<larchdb::Replica> + Send + 'static,
    ) -> Result<Replica> {
        watch_for_forks()?;
        interruptibly(py, |_| Ok(Replica(Unforked::new(make()?))))
    }

    /// For work that waits for no lock and no peer, and reads little.
    fn read<T: Send>(
        &self,
        py: Python,
        read: impl FnOnce(&larchdb::Replica) -> larchdb::Result<T> + Send,
    ) -> Result<T> {
        let replica = self.0.get()?;
        Ok(py.detach(|| read(replica))?)
    }

    fn run<T: Send + 'static>(
        &self,
        py: Python,
        work: impl FnOnce(larchdb::Replica) -> larchdb::Result<T> + Send + 'static,
    ) -> Result<T> {
        let replica = self.0.get()?.clone();
        interruptibly(py, |_| Ok(work(replica)?))
    }

    fn report<'py, T: Record + Send + 'static>(
        &self,
        py: Python<'py>,
        work: impl FnOnce(larchdb::Replica) -> larchdb::Result<T> + Send + 'static,
    ) -> Result<Bound<'py, PyAny>> {
        Ok(self.run(py, work)?.to_python(py)?)
    }
}

#[pymethods]
impl Replica {
    #[staticmethod]
    fn init(py: Python, dir: PathBuf, name: String, recovery_key: Option<PathBuf>) -> Result<Replica> {
        Replica::make(py, move || match recovery_key {
            Some(file) => larchdb::Replica::init_with_recovery_key(dir, &name, file),
            None => larchdb::Replica::init(dir, &name),
        })
    }

    #[staticmethod]
    fn open(py: Python, dir: PathBuf) -> Result<Replica> {
        Replica::make(py, || larchdb::Replica::open(dir))
    }

    #[staticmethod]
    fn salvage(py: Python, dir: PathBuf) -> Result<bool> {
        watch_for_forks()?;
        interruptibly(py, |_| Ok(larchdb::Replica::salvage(dir)?.lost_commits))
    }

    #[staticmethod]
    fn clone(
        py: Python,
        address: String,
        dir: PathBuf,
        invitation: &str,
        seed: Option<PathBuf>,
        only: Option<Vec<Keys>>,
        widens: bool,
    ) -> Result<Replica> {
        let (invitation, options) = (parse(invitation)?, CloneOptions { seed, ..CloneOptions::default() });
        let only = only.map(coverage).transpose()?;
        Replica::make(py, move || match only {
            Some(first) if widens => {
                larchdb::Replica::clone_first(&address, dir, &invitation, &first, options)
            }
            Some(only) => larchdb::Replica::clone_only(&address, dir, &invitation, &only, options),
            None => larchdb::Replica::clone_from(&address, dir, &invitation, options),
        })
    }

    /// Its name, role, fleet and default branch.
    fn identity(&self) -> Result<(&str, String, String, &str)> {
        let replica = self.0.get()?;
        Ok((
            replica.name(),
            replica.role().to_string(),
            replica.fleet().to_string(),
            replica.default_branch(),
        ))
    }

    /// What it holds, and what it has been told to.
    fn scope(&self, py: Python) -> Result<(Spans, Spans)> {
        self.read(py, |replica| Ok((spans(&replica.scope().held()?), spans(&replica.scope().wanted()?))))
    }

    fn add_to_scope(&self, py: Python, ranges: Vec<Keys>) -> Result<()> {
        let keys = coverage(ranges)?;
        self.run(py, move |replica| replica.scope().add(&keys))
    }

    fn drop_from_scope(&self, py: Python, ranges: Vec<Keys>) -> Result<()> {
        let keys = coverage(ranges)?;
        self.run(py, move |replica| replica.scope().remove(&keys))
    }

    fn set_scope(&self, py: Python, ranges: Vec<Keys>) -> Result<()> {
        let keys = coverage(ranges)?;
        self.run(py, move |replica| replica.scope().set(&keys))
    }

    fn is_same(&self, other: &Replica) -> Result<bool> {
        Ok(self.0.get()?.folder_id() == other.0.get()?.folder_id())
    }

    fn refuse_in_transaction(&self) -> Result<()> {
        crate::owners::refuse_in_transaction(self.0.get()?.folder_id())
    }

    fn snapshot(&self, py: Python, revision: &str) -> Result<Snapshot> {
        Ok(self.read(py, |replica| replica.snapshot(revision))?.into())
    }

    fn note_scan(&self, py: Python, snapshot: &Snapshot) -> Result<()> {
        let snapshot = snapshot.0.get()?;
        self.read(py, |replica| {
            replica.note_scan(snapshot);
            Ok(())
        })
    }

    fn snapshot_of(&self, py: Python, revision: &str, keys: Keys) -> Result<Snapshot> {
        Ok(self.read(py, |replica| replica.snapshot_of(revision, keys.0))?.into())
    }

    fn branch(&self, py: Python, name: &str) -> Result<Branch> {
        self.read(py, |replica| {
            let (dir, folder) = (replica.dir().into(), replica.folder_id().clone());
            Ok(Branch { branch: Unforked::new(replica.branch(name)?), dir, folder })
        })
    }

    fn create_branch(&self, py: Python, name: String, revision: String) -> Result<()> {
        self.run(py, move |replica| replica.create_branch(&name, &revision).map(drop))
    }

    fn delete_branch(&self, py: Python, name: String) -> Result<()> {
        self.run(py, move |replica| replica.delete_branch(&name).map(drop))
    }

    fn branches(&self, py: Python) -> Result<Vec<String>> {
        self.read(py, |replica| replica.branches())
    }

    fn tag(&self, py: Python, name: String, revision: String) -> Result<Snapshot> {
        Ok(self.run(py, move |replica| replica.tag(&name, &revision))?.into())
    }

    fn delete_tag(&self, py: Python, name: String) -> Result<()> {
        self.run(py, move |replica| replica.delete_tag(&name))
    }

    fn tags(&self, py: Python) -> Result<Vec<String>> {
        self.read(py, |replica| replica.tags())
    }

    fn changes(&self, py: Python, commit: &str, keys: Keys) -> Result<Stream> {
        Stream::new(self.read(py, |replica| replica.show(commit))?, |view| {
            Ok(Box::new(view.changes(keys.0)?))
        })
    }

    fn marks(&self, py: Python, commit: &str, keys: Keys) -> Result<Stream> {
        Stream::new(self.read(py, |replica| replica.show(commit))?, |view| Ok(Box::new(view.marks(keys.0)?)))
    }

    fn saves(&self, py: Python, commit: &str) -> Result<Stream> {
        Stream::new(self.read(py, |replica| replica.show(commit))?, |view| {
            Ok(Box::new(view.saves()?.into_iter().map(Ok)))
        })
    }

    fn writes(&self, py: Python, commit: &str, keys: Keys) -> Result<Stream> {
        Stream::new(self.read(py, |replica| replica.show(commit))?, |view| Ok(Box::new(view.writes(keys.0)?)))
    }

    fn check_may_be_replaced(&self, py: Python, path: PathBuf) -> Result<()> {
        self.run(py, move |_| larchdb::files::check_may_be_replaced(&path))
    }

    /// Writes the file at `path`, which will be called `name`.
    fn export(
        &self,
        py: Python,
        revision: String,
        path: PathBuf,
        name: String,
        format: Option<&str>,
        part: (Keys, Option<[f64; 4]>),
    ) -> Result<(u64, u64, Vec<String>)> {
        let (keys, bbox) = part;
        let area = bbox.map(larchdb::Bounds::new).transpose().map_err(invalid)?;
        let by_name = Format::of_path(name.as_ref()).filter(|_| !name.to_ascii_lowercase().ends_with(".tsv"));
        let format = format.map(parse).transpose()?.or(by_name);
        let format = format
            .ok_or_else(|| invalid("name the file .jsonl, .csv, .geojson or .gpkg, or give a format"))?;
        let options = ExportOptions { format, range: keys.0, name: Some(name) };
        self.run(py, move |replica| {
            let done =
                replica.export_within(&revision, &options, area, std::fs::File::create(path)?, |_| ())?;
            Ok((done.keys, done.left_out_count, done.notes))
        })
    }

    /// Also gives the reason, if it scans.
    fn find(
        &self,
        py: Python,
        version: &Snapshot,
        conditions: find::Conditions,
        keys: Keys,
    ) -> Result<(Stream, Option<String>)> {
        let (version, query) = (version.0.get()?.clone(), find::query(conditions)?);
        let found = self.run(py, move |replica| replica.find(&version, query, keys.0))?;
        let reason = found.unindexed().map(|reason| reason.to_string());
        Ok((find::matches(found)?, reason))
    }

    fn indexes<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        self.report(py, |replica| replica.indexes().list())
    }

    fn add_index<'py>(
        &self,
        py: Python<'py>,
        field: Option<String>,
        keys: Keys,
    ) -> Result<Bound<'py, PyAny>> {
        let (replica, subject) = (self.0.get()?.clone(), find::subject(field));
        let added = interruptibly(py, move |abandoned| {
            Ok(replica.indexes().add(subject, keys.0, |_| abandoned.check())?)
        })?;
        Ok(added.to_python(py)?)
    }

    fn drop_index(&self, py: Python, field: Option<String>) -> Result<()> {
        self.run(py, |replica| replica.indexes().remove(&find::subject(field)))
    }

    fn backup(&self, py: Python, path: PathBuf, update: bool) -> Result<()> {
        self.run(py, move |replica| {
            if update { replica.update_backup(path) } else { replica.back_up(path) }?;
            replica.name_lost_edits()
        })
    }

    fn watch(&self, py: Python, branch: String, since: Option<String>) -> Result<Watch> {
        let watch = self.run(py, move |replica| match since {
            Some(since) => replica.watch_since(&branch, &since),
            None => replica.watch(&branch),
        })?;
        Ok(Watch(Unforked::new(Mutex::new(watch))))
    }

    fn invite(&self, py: Python, name: String, role: &str, rekey: bool) -> Result<String> {
        let role = [Role::Van, Role::Depot].into_iter().find(|it| it.to_string() == role);
        let role = role.ok_or_else(|| invalid("a role is 'van' or 'depot'"))?;
        self.run(py, move |replica| {
            let invitation =
                if rekey { replica.invite_keeping_old_key(&name, role) } else { replica.invite(&name, role) };
            Ok(invitation?.to_string())
        })
    }

    fn invite_limited(
        &self,
        py: Python,
        name: String,
        only: Option<Vec<Keys>>,
        read_only: bool,
    ) -> Result<String> {
        let access = larchdb::Access { only: only.map(coverage).transpose()?, is_read_only: read_only };
        self.run(py, move |replica| Ok(replica.invite_limited(&name, &access)?.to_string()))
    }

    fn revoke(&self, py: Python, name: String) -> Result<()> {
        self.run(py, move |replica| replica.revoke(&name))
    }

    fn confirm_members(&self, py: Python) -> Result<()> {
        self.run(py, move |replica| replica.confirm_members())
    }

    fn rekey(&self, py: Python, through: Option<(String, String)>) -> Result<Replica> {
        let replica = self.0.get()?.clone();
        let Some((address, invitation)) = through else { return Replica::make(py, move || replica.rekey()) };
        let invitation = parse(&invitation)?;
        Replica::make(py, move || replica.rekey_from(&address, &invitation))
    }

    fn create_recovery_key(&self, py: Python, file: PathBuf, replace: bool) -> Result<String> {
        self.run(py, move |replica| Ok(replica.create_recovery_key(file, replace)?.to_string()))
    }

    fn trust_recovery_key(&self, py: Python, key: &str, replace: bool) -> Result<()> {
        let key = parse(key)?;
        self.run(py, move |replica| replica.trust_recovery_key(key, replace))
    }

    fn recover<'py>(
        &self,
        py: Python<'py>,
        secret: &str,
        reinstate: Vec<String>,
    ) -> Result<Bound<'py, PyAny>> {
        let key = parse(secret)?;
        let larchdb::Recovered { depots, reinstated, still_revoked } = self.run(py, move |replica| {
            replica.recover(&key, &Vec::from_iter(reinstate.iter().map(String::as_str)))
        })?;
        Ok(call_named(py, ("larchdb.records", "Recovered"), (depots, reinstated, still_revoked))?)
    }

    fn accept(&self, py: Python, commits: Vec<String>) -> Result<usize> {
        self.run(py, move |replica| {
            let commits = commits.iter().map(|name| replica.review().commits(name));
            Ok(replica.accept(&commits.collect::<larchdb::Result<Vec<_>>>()?.concat())?.commits)
        })
    }

    fn reject<'py>(
        &self,
        py: Python<'py>,
        commit: String,
        keys: Keys,
        why: String,
        writes: crate::review::Writes,
        dry_run: bool,
    ) -> Result<Bound<'py, PyAny>> {
        self.report(py, move |replica| {
            let (first, through) = replica.review().first_and_last(&commit)?;
            let which = larchdb::Rejecting {
                saves: writes.saves()?,
                through,
                only_deletions: writes.deletions,
                range: keys.0,
                except: writes.except(),
                why,
                dry_run,
                list_writes: writes.list,
            };
            replica.review().reject_some(first, &which)
        })
    }

    fn held<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        self.report(py, |replica| replica.review().held())
    }

    fn policy<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        self.report(py, |replica| replica.review().policy())
    }

    fn set_policy<'py>(
        &self,
        py: Python<'py>,
        start: Option<&str>,
        limits: (Option<u64>, Option<u64>, Option<u64>),
        hold: Vec<String>,
        release: Vec<String>,
    ) -> Result<Bound<'py, PyAny>> {
        let default_limits = start == Some("default");
        let start = match start {
            None | Some("default") => None,
            Some("off") => Some(ReviewPolicy::OFF),
            Some(_) => return Err(invalid("a policy starts from \"off\" or \"default\"")),
        };
        let (deletes, deletes_percent, edits) = limits;
        let change = PolicyChange { start, default_limits, deletes, deletes_percent, edits, hold, release };
        self.report(py, |replica| replica.review().set_policy(change))
    }

    fn write_off(&self, py: Python, commits: Vec<String>) -> Result<usize> {
        let commits = commits.iter().map(|id| parse(id)).collect::<Result<Vec<_>>>()?;
        self.run(py, move |replica| Ok(replica.write_off(&commits)?.commits))
    }

    fn membership<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        let it = self.read(py, |replica| replica.membership())?;
        let key = it.recovery_key.map(|key| key.to_string());
        let barred = it.barred.into_iter().map(|it| (it.id.to_string(), it.author));
        let barred = std::collections::BTreeMap::from_iter(barred);
        let fields = (it.shut_out, it.doubts_clock, key, it.recovery_key_file, barred, it.warnings);
        Ok(call_named(py, ("larchdb.records", "Membership"), fields)?)
    }

    fn members<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        self.report(py, |replica| replica.members())
    }

    fn sync<'py>(&self, py: Python<'py>, address: String) -> Result<Bound<'py, PyAny>> {
        self.report(py, move |replica| replica.sync(&address))
    }

    fn history_from<'py>(&self, py: Python<'py>, address: String, key: Data) -> Result<Bound<'py, PyAny>> {
        self.report(py, move |replica| replica.history_from(&address, key.0))
    }

    fn writes_from(&self, address: &str, key: Data) -> Result<(Stream, Unsearched)> {
        let (writes, unsearched) = (self.0.get()?.writes_from(address, key.0)?, Unsearched::default());
        let stream = Stream::fetched(unsearched.clone().following(writes, PeerWrites::commits_not_here))?;
        Ok((stream, unsearched))
    }

    fn serve(
        &self,
        py: Python,
        listen: Option<String>,
        peers: Vec<String>,
        discover: Option<String>,
    ) -> Result<Server> {
        self.run(py, |replica| Server::start(&replica, ServeOptions { listen, peers, discover }))
    }

    fn integrate(&self, py: Python) -> Result<usize> {
        self.run(py, |replica| Ok(replica.integrate()?.commits))
    }

    fn set_merges_fields(&self, py: Python, merges_fields: bool) -> Result<()> {
        self.run(py, move |replica| replica.set_merges_fields(merges_fields))
    }

    fn start_wait(&self, py: Python, until: &str, except_local: bool) -> Result<Wait> {
        let goal = until.parse()?;
        let wait = self.run(py, move |replica| replica.start_wait(goal))?;
        Ok(Wait(Unforked::new(if except_local { wait.except_local() } else { wait })))
    }

    fn set_paused(&self, py: Python, is_paused: bool) -> Result<()> {
        self.run(py, move |replica| if is_paused { replica.pause() } else { replica.resume() })
    }

    fn set_link_rate(&self, py: Python, rate: &str) -> Result<()> {
        let rate = rate.parse()?;
        self.run(py, move |replica| replica.set_link_rate(rate))
    }

    fn set_public_address(&self, py: Python, address: Option<String>) -> Result<()> {
        self.run(py, move |replica| replica.set_public_address(address.as_deref()))
    }

    fn status<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        self.report(py, |replica| replica.status())
    }

    fn gc<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        self.report(py, |replica| replica.gc())
    }

    fn open_attachment(&self, py: Python, text: &str, address: Option<String>) -> Result<(Download, u64)> {
        let reference = reference(text)?;
        let reader =
            self.run(py, move |replica| replica.attachments().open(&reference, address.as_deref()))?;
        Ok((reader.into(), reference.bytes))
    }

    fn fetch_attachments<'py>(
        &self,
        py: Python<'py>,
        texts: Vec<String>,
        address: Option<String>,
    ) -> Result<Bound<'py, PyAny>> {
        let references = texts.iter().map(|it| reference(it)).collect::<Result<Vec<_>>>()?;
        self.report(py, move |replica| replica.attachments().fetch(&references, address.as_deref()))
    }

    fn purge_attachment(&self, py: Python, text: &str) -> Result<()> {
        let reference = reference(text)?;
        self.run(py, move |replica| replica.attachments().purge(&reference))
    }

    fn attachment_status<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        self.report(py, |replica| replica.attachments().status())
    }

    fn attachment_cache(&self, py: Python, limit: Option<u64>) -> Result<u64> {
        self.run(py, move |replica| {
            limit.map(|limit| replica.attachments().set_cache_limit(limit)).transpose()?;
            replica.attachments().cache_limit()
        })
    }

    fn verify<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        self.report(py, |replica| replica.verify())
    }

    fn repair<'py>(&self, py: Python<'py>, address: String) -> Result<Bound<'py, PyAny>> {
        self.report(py, move |replica| replica.repair(&address))
    }
}

#[pyclass(frozen, module = "larchdb._native")]
pub struct Watch(Unforked<Mutex<larchdb::Watch>>);

#[pymethods]
impl Watch {
    fn position(&self, py: Python) -> Result<Snapshot> {
        let watch = self.0.get()?;
        Ok(py.detach(|| watch.lock().position().clone()).into())
    }

    fn wait_briefly(&self, py: Python, seconds: f64) -> Result<()> {
        let (watch, timeout) = (self.0.get()?, briefly(seconds)?);
        Ok(py.detach(|| watch.lock().wait(timeout).map(drop))?)
    }
}

#[pyclass(frozen, module = "larchdb._native")]
pub struct Wait(Unforked<larchdb::Wait>);

#[pymethods]
impl Wait {
    fn wait_briefly(&self, py: Python, seconds: f64) -> Result<bool> {
        let (wait, timeout) = (self.0.get()?, briefly(seconds)?);
        Ok(py.detach(|| wait.at_most(timeout))?)
    }
}

/// A short time, however long `seconds` is, so that Python can run its signal handlers.
fn briefly(seconds: f64) -> Result<Duration> {
    Duration::try_from_secs_f64(seconds.clamp(0.0, CHECK_SIGNALS_EVERY.as_secs_f64())).map_err(invalid)
}
