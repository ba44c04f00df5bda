//! How merging reads a mark that names only some saves. The target's write to the key is cut in parts, and the key ends
//! with the last save that no decision names. Depots that decided apart therefore agree as soon as they meet.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::reader::KeyReader;
use super::settle::{Act, Kind};
use super::{CommitId, HeldCommit, Mark, NamedSaves, Purpose, Retraction, Update};
use crate::Result;

/// For each commit that is cut at one key: the commits that name some of its saves, with their marks.
#[derive(Default)]
pub struct Cuts(BTreeMap<CommitId, BTreeMap<CommitId, Mark>>);

impl Cuts {
    /// Gives the commits that `decision` cuts at the key.
    pub fn note(&mut self, reader: &KeyReader, decision: &HeldCommit) -> Result<Vec<CommitId>> {
        let HeldCommit { id, commit, marks, .. } = decision;
        let may_cut = commit.rules.has::<Retraction>() && Purpose::of(commit).rejected().is_some();
        if !may_cut && !commit.rules.has::<NamedSaves>() {
            return Ok(Vec::new());
        }
        let mark = match Mark::of(reader.sight.session, *marks, reader.key)? {
            Some(mark @ Mark::Cut(..)) if may_cut => mark,
            Some(mark @ Mark::Omit(..)) if commit.rules.has::<NamedSaves>() => mark,
            _ => return Ok(Vec::new()),
        };
        let is_cut = |target: &CommitId| target.height < id.height && !mark.withdraws_all_of(*target);
        let targets = mark.targets().iter().copied().filter(is_cut).collect_vec();
        targets.iter().for_each(|&target| _ = self.0.entry(target).or_default().insert(*id, mark.clone()));
        Ok(targets)
    }

    /// Whether every decision spares that part of a write that is cut.
    pub fn spare(&self, part: &Act) -> bool {
        self.0.get(&part.id).is_some_and(|all| all.len() == part.spared_by.len())
    }

    /// Has an act count as no write, if its author [undid](super::KeyWrites::is_undone_by) what a decision has withdrawn
    /// meanwhile. It would otherwise be a second write of the save that stands, and dispute a correction of that.
    pub fn void_undos(&self, reader: &KeyReader, acts: &mut [Act]) -> Result<()> {
        let (sight, session) = (reader.sight, reader.sight.session);
        for (&target, decisions) in &self.0 {
            let marks = decisions.values().filter(|it| matches!(it, Mark::Omit(..))).cloned().collect_vec();
            let is_gone =
                acts.iter().any(|it| it.targets.contains(&target) && !decisions.contains_key(&it.id));
            // The target itself need not be among the acts, since a correction may have buried it.
            let Some(held) = sight.find(target)?.filter(|_| !is_gone) else { continue };
            let Some(next) = acts.iter().position(|it| it.id > target && it.author == held.author()) else {
                continue;
            };
            let (id, later) = (acts[next].id, sight.commit(acts[next].id)?);
            let others = acts.iter().filter(|it| it.id != id && it.id != target);
            let between =
                others.map(|it| Ok::<_, crate::Error>(sight.saw(id, it.id)? && !sight.saw(target, it.id)?));
            if acts[next].is_plain()
                && !self.0.contains_key(&id)
                && sight.descends_from(&later, target)?
                && !between.process_results(|mut all| all.contains(&true))?
                && let Some(writes) = held.writes_to(session, reader.key)?
                && let Some(undo) = later.writes_to(session, reader.key)?
                && writes.is_undone_by(&undo, &marks)?
            {
                acts[next] = Act::new(&later, None, None);
                // Its author's branch hid the save that stands, so a put-back of the undo must replace that.
                for act in acts.iter_mut().filter(|it| it.kind == Kind::PutBack && it.targets.contains(&id)) {
                    if !act.targets.contains(&target) {
                        (act.kind, act.targets) = (Kind::Put, Vec::new());
                    }
                }
            }
        }
        Ok(())
    }

    /// `whole` in parts, oldest first. `judge` applies any doubts to one.
    pub fn divide(
        &self,
        reader: &KeyReader,
        whole: Act,
        judge: impl Fn(Act) -> Result<Act>,
    ) -> Result<Vec<Act>> {
        let Some(decisions) = self.0.get(&whole.id) else { return Ok(vec![whole]) };
        let held = reader.sight.commit(whole.id)?;
        let Some(writes) = held.writes_to(reader.sight.session, reader.key)? else { return Ok(vec![whole]) };
        let standing = writes.standing(|save| decisions.values().any(|it| it.withdraws(held.id, save)));
        let sparing = |at: usize| {
            let spares = |mark: &Mark| at < standing || !mark.withdraws(held.id, writes.saves[at]);
            decisions.iter().filter(|(_, mark)| spares(mark)).map(|(id, _)| *id).collect_vec()
        };
        if standing == writes.saves.len() {
            return Ok(vec![Act { spared_by: sparing(0), ..whole }]);
        }
        // Some depot may have shown the state between two parts, so a later write may have been made from it.
        let (mut parts, mut start) = (Vec::new(), 0);
        for (count, spared_by) in (0..writes.saves.len()).map(sparing).dedup_with_count() {
            let act = if start + count == writes.saves.len() && writes.takes_back() {
                whole.clone()
            } else {
                let [old, new] = [writes.state_after(start)?, writes.state_after(start + count)?]
                    .map(|it| reader.shrink(it));
                let update = (old != new).then(|| Update { key: reader.key.clone(), old, new });
                // The mark of a child that was made and deleted only stands for those saves.
                let mark = writes.mark.clone().filter(|_| !writes.takes_back() && writes.old != writes.new);
                let act = Act::new(&held, update, mark);
                judge(reader.in_context(&held, act)?)?
            };
            parts.push(Act { spared_by, is_part: true, ..act });
            start += count;
        }
        Ok(parts)
    }
}
