//! Histories of files: clerks edit copies of several exports, and import them on any replica while crews work on.
//!
//! The oracle knows what each export showed and what each clerk typed, and judges every import by that alone.

mod desk;
mod errand;
#[cfg(test)]
mod known;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;
use larchdb::files::{ExportOptions, Format, IfStale, ImportOptions, ReadOptions, read};
use larchdb::rows::{Row, value_row};
use larchdb::{Branch, ErrorKind, KeyRange, Replica, Role};

use self::desk::{Desk, FIELDS, Lot, Lots, Record, lots_of, stored};
use self::errand::{Answer, Manner};
pub use self::errand::{Errand, errands};
use self::verdict::Import;
use crate::machine::{Clock, Image, Machine};
use crate::violation::Checked;
use crate::{Fault, Violation};

const MACHINES: [&str; 3] = ["d1", "v1", "v2"];

thread_local! {
    static TEMPLATE: Rc<Vec<Image>> = Rc::new(Office::found().expect("a fleet can be founded"));
}

struct Office {
    machines: Vec<Machine>,
    clock: Clock,
    desks: BTreeMap<usize, Desk>,
    /// Every value that has been given to a cell by anyone, and the deletions.
    written: BTreeSet<(Lot, usize, Option<char>)>,
    /// The van of each sync, in order.
    syncs: Vec<usize>,
    /// The lots that each machine has ever had.
    held: BTreeSet<(usize, Lot)>,
}

/// Runs the errands, and gives the first wrong result, or else how many imports were saved and how many refused.
pub fn play_errands(errands: &[Errand]) -> Result<[u64; 2], Violation> {
    let (clock, mut counts) = (Clock::default(), [0; 2]);
    clock.tick(1000);
    let open = |image| Machine::open(image, BTreeMap::new(), &clock);
    let images = TEMPLATE.with(Rc::clone);
    let machines = images.iter().map(open).try_collect()?;
    let (desks, written, syncs) = Default::default();
    let held = (0..MACHINES.len()).cartesian_product(errand::FIRST_LOTS.iter().copied()).collect();
    let mut office = Office { machines, clock, desks, written, syncs, held };
    for errand in errands {
        office.clock.tick(1);
        let located = |Violation { fault, detail }| fault.with(format_args!("{detail} (at {errand:?})"));
        if let Some(is_refused) = office.run(errand).map_err(located)? {
            counts[usize::from(is_refused)] += 1;
        }
        office.note_held()?;
    }
    Ok(counts)
}

/// Errands that go wrong in the same way, and of which none can be left out.
pub fn shrink_errands(mut errands: Vec<Errand>, mut violation: Violation) -> (Vec<Errand>, Violation) {
    for at in (0..errands.len()).rev().chain((0..errands.len()).rev()) {
        let trial = errands
            .iter()
            .enumerate()
            .filter(|(other, _)| *other != at)
            .map(|(_, it)| it.clone())
            .collect_vec();
        if let Some(again) = play_errands(&trial).err().filter(|again| again.fault == violation.fault) {
            (errands, violation) = (trial, again);
        }
    }
    (errands, violation)
}

fn home(replica: &Replica) -> Checked<Branch> {
    Ok(replica.branch(replica.default_branch())?)
}

impl Office {
    fn found() -> Checked<Vec<Image>> {
        let clock = Clock::default();
        let depot = Machine::found(MACHINES[0], &clock)?;
        for lot in errand::FIRST_LOTS {
            home(&depot.replica)?.put(lot, stored(lot, ['A'; 2]))?;
        }
        depot.replica.integrate()?;
        let vans: Vec<_> =
            MACHINES[1..].iter().map(|name| depot.enlist(name, Role::Van, &clock)).try_collect()?;
        vans.iter().try_for_each(|van| van.sync(&depot))?;
        Ok([&depot].into_iter().chain(&vans).map(Machine::image).collect())
    }

    /// For an import, says whether it was refused at first.
    fn run(&mut self, errand: &Errand) -> Checked<Option<bool>> {
        match *errand {
            Errand::Set { at, lots, field, value, is_listed } => {
                self.set(at, lots, (field, value), is_listed)?
            }
            Errand::Sync { van } => {
                let (depot, machine) = (&self.machines[0], &self.machines[van]);
                machine.sync(depot)?;
                depot.replica.integrate()?;
                machine.sync(depot)?;
                self.syncs.push(van);
            }
            Errand::Commit { at } => _ = home(&self.machines[at].replica)?.commit("")?,
            Errand::Collect { at } => {
                let replica = &self.machines[at].replica;
                replica.set_settings(&larchdb::Settings { version_days: 0, change_days: 0 })?;
                replica.gc()?;
            }
            Errand::Dump { at, format, name, times } => {
                (0..times).try_for_each(|_| self.export(at, "", format, name).map(drop))?;
            }
            Errand::Export { at, desk, prefix, name } => {
                let text = self.export(at, prefix, Format::Csv, name)?;
                self.desks.insert(desk, Desk::of_export(&text, at, prefix, name));
            }
            Errand::Copy { from, to, name } => {
                let copy = self.desks.get(&from).map(|desk| Desk { name, ..desk.clone() });
                self.desks.extend(copy.map(|copy| (to, copy)));
            }
            Errand::Edit { desk, ref edit } => {
                self.desks.get_mut(&desk).into_iter().for_each(|it| it.edit(edit))
            }
            Errand::Import { at, desk, replaces, answer, manner } => {
                let Some(mut file) = self.desks.remove(&desk) else { return Ok(None) };
                let at = at.unwrap_or(file.exporter);
                let is_refused = self.import(at, &mut file, replaces, answer, manner)?;
                self.desks.insert(desk, file);
                return Ok(Some(is_refused));
            }
        }
        Ok(None)
    }

    /// A crew's own work: with `put`, or as a program's list of edits, which must be saved just as it is.
    fn set(
        &mut self,
        at: usize,
        lots: &[Lot],
        (field, value): (usize, Option<char>),
        is_listed: bool,
    ) -> Checked {
        let branch = home(&self.machines[at].replica)?.resolving();
        let before = lots_of(&branch.snapshot()?)?;
        let wanted = lots.iter().map(|&lot| {
            let record: Record = before[lot].last().copied().flatten().unwrap_or(['A'; 2]);
            let mut record = record.map(|letter| if letter == '?' { 'A' } else { letter });
            (lot, value.map(|value| record[field] = value).map(|()| record))
        });
        let wanted = wanted.collect_vec();
        let bytes = |(lot, record): &(Lot, Option<Record>)| record.map(|record| stored(lot, record).into());
        if is_listed {
            let rows =
                wanted.iter().map(|it| value_row(Row::new().with("key", it.0), bytes(it).as_ref()).finish());
            let file =
                read(&rows.collect_vec().join(&b'\n')[..], &ReadOptions::default(), &std::env::temp_dir());
            let options = ImportOptions { if_stale: IfStale::Overwrite, ..ImportOptions::default() };
            branch.import_with(file.map_err(larchdb::Error::from)?, &options, || Ok(()))?;
        } else {
            branch.save(
                wanted.iter().map(|it| larchdb::Edit { key: it.0.into(), value: bytes(it) }).collect_vec(),
            )?;
        }
        let after = lots_of(&branch.snapshot()?)?;
        for (lot, record) in wanted {
            let is_saved = after[lot] == [record].into()
                || (after[lot] == before[lot] && before[lot].last() == Some(&record));
            Fault::Lost
                .unless(is_saved, || format!("{lot} was set to {record:?}, and has {:?}", after[lot]))?;
        }
        self.note_writes(&before, &after);
        Ok(())
    }

    fn note_held(&mut self) -> Checked {
        for (at, machine) in self.machines.iter().enumerate() {
            let snapshot = home(&machine.replica)?.snapshot()?;
            for &lot in &errand::LOTS[errand::FIRST_LOTS.len()..] {
                self.held.extend(snapshot.get(lot)?.map(|_| (at, lot)));
            }
        }
        Ok(())
    }

    fn note_writes(&mut self, before: &Lots, after: &Lots) {
        for (lot, sides) in after.iter().filter(|(lot, sides)| before[*lot] != **sides) {
            let cells = sides.iter().cartesian_product(0..FIELDS.len());
            self.written.extend(cells.map(|(side, field)| (*lot, field, side.map(|record| record[field]))));
        }
    }

    fn export(&self, at: usize, prefix: &str, format: Format, name: &str) -> Checked<String> {
        let (replica, mut text) = (&self.machines[at].replica, Vec::new());
        let options =
            ExportOptions { format, range: KeyRange::prefix(prefix.as_bytes()), name: Some(name.into()) };
        replica.export(replica.default_branch(), &options, &mut text, drop)?;
        Ok(String::from_utf8_lossy(&text).into())
    }

    fn import(
        &mut self,
        at: usize,
        file: &mut Desk,
        replaces: bool,
        answer: Answer,
        manner: Manner,
    ) -> Checked<bool> {
        let replica = self.machines[at].replica.clone();
        let mut branch = home(&replica)?;
        let attempt = |branch: &Branch, if_stale, dry_run| {
            let how =
                ReadOptions { format: Some(Format::Csv), key: Some("lot".into()), ..ReadOptions::default() };
            let rows =
                read(file.text().as_bytes(), &how, &std::env::temp_dir()).map_err(larchdb::Error::from)?;
            let (replace, name) =
                (replaces.then(|| KeyRange::prefix(file.prefix.as_bytes())), Some(file.name.into()));
            let options =
                ImportOptions { replace, force: true, if_stale, dry_run, name, ..ImportOptions::default() };
            match branch.import_with(rows, &options, || Ok(())) {
                Err(error) if error.kind() == ErrorKind::Invalid => Ok(Err(error.to_string())),
                done => Checked::Ok(Ok(done?)),
            }
        };
        let before = lots_of(&branch.snapshot()?)?;
        let mut is_undone = false;
        match manner {
            Manner::Plain => {}
            Manner::Committed => _ = branch.commit("")?,
            Manner::UndoneFirst => {
                if attempt(&branch, IfStale::default(), false)?.is_ok_and(|done| !done.counts.is_idle()) {
                    is_undone = true;
                    let undone = lots_of(&branch.snapshot()?)?;
                    branch.commit("")?;
                    branch.undo()?;
                    // Both stay in history as writes.
                    self.note_writes(&before, &undone);
                    self.note_writes(&undone, &before);
                }
            }
            Manner::OnRemadeBranch => {
                _ = attempt(
                    &replica.create_branch("trial", replica.default_branch())?,
                    IfStale::default(),
                    false,
                )?;
                replica.delete_branch("trial")?;
                branch = replica.create_branch("trial", replica.default_branch())?;
            }
        }
        let is_restored = lots_of(&branch.snapshot()?)? == before;
        Fault::CameBack.unless(is_restored, || "undoing the import left another state".into())?;

        let first = attempt(&branch, IfStale::default(), false)?;
        let refusal = first.as_ref().err().cloned();
        let tried = refusal.as_ref().map(|_| attempt(&branch, IfStale::default(), true)).transpose()?;
        let doubted = tried.and_then(Result::ok).map(|tried| tried.doubted).unwrap_or_default();
        let named = errand::LOTS.into_iter().filter(|lot| doubted.iter().any(|key| key == lot)).collect();
        let done = match (&refusal, answer.choice(refusal.as_deref())) {
            (Some(_), Some(if_stale)) => attempt(&branch, if_stale, false)?.ok(),
            _ => first.ok(),
        };
        let after = lots_of(&branch.snapshot()?)?;
        let (notes, syncs) = (done.map(|done| done.notes), self.syncs.clone());
        let never_held = errand::LOTS.into_iter().filter(|&lot| !self.held.contains(&(at, lot))).collect();
        let import = Import { never_held, at, replaces, refusal, named, answer, notes, before, after, syncs };
        import.judge(file, &self.written)?;
        if is_undone || (import.notes.is_some() && manner != Manner::OnRemadeBranch) {
            import.note_offers(file);
        }
        match manner {
            Manner::OnRemadeBranch => _ = replica.delete_branch("trial")?,
            _ if import.notes.is_none() => {}
            _ => {
                let is_committed = manner == Manner::Committed && branch.commit("")?.is_some();
                import.note_delivery(file, is_committed);
                self.note_writes(&import.before, &import.after);
            }
        }
        Ok(import.refusal.is_some())
    }
}
