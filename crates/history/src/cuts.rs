//! How merging reads a [`Mark::Cut`]: the target's write becomes two, and the rejection withdraws only the second.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::reader::KeyReader;
use super::settle::Act;
use super::{CommitId, HeldCommit, Mark, Purpose, Retraction, Update};
use crate::Result;

/// For each commit whose write to one key is cut: the saves at which it is cut, each with its rejection.
#[derive(Default)]
pub struct Cuts(BTreeMap<CommitId, Vec<(u32, CommitId)>>);

impl Cuts {
    /// Gives the commit that `rejection` cuts at the key, if any.
    pub fn note(&mut self, reader: &KeyReader, rejection: &HeldCommit) -> Result<Option<CommitId>> {
        let HeldCommit { id, commit, marks, .. } = rejection;
        if commit.rules.has::<Retraction>()
            && Purpose::of(commit).rejected().is_some()
            && let Some(Mark::Cut(targets, save)) = Mark::of(reader.sight.session, *marks, reader.key)?
            && let Some(&target) = targets.first().filter(|it| it.height < id.height)
            && reader.sight.is_merged(target)?
        {
            self.0.entry(target).or_default().push((save, *id));
            return Ok(Some(target));
        }
        Ok(None)
    }

    /// `whole` in parts, oldest first. `judge` applies any doubts to one.
    pub fn divide(
        &self,
        reader: &KeyReader,
        whole: Act,
        judge: impl Fn(Act) -> Result<Act>,
    ) -> Result<Vec<Act>> {
        let Some(cuts) = self.0.get(&whole.id) else { return Ok(vec![whole]) };
        let (held, rejections) =
            (reader.sight.commit(whole.id)?, cuts.iter().sorted().map(|it| it.1).collect_vec());
        let mark = Mark::of(reader.sight.session, held.marks, reader.key)?;
        let takes_back = mark.as_ref().is_some_and(|it| !it.targets().is_empty());
        let part = |old, new| -> Result<Act> {
            let update = (old != new).then(|| Update { key: reader.key.clone(), old, new });
            let act = Act::new(&held, update, mark.clone().filter(|_| !takes_back));
            judge(reader.in_context(&held, act)?)
        };
        // A rejection's change leads from the target's last state to the one that it keeps.
        let (made, backs): (_, Vec<_>) =
            (reader.act(whole.id)?, rejections.iter().map(|&it| reader.act(it)).try_collect()?);
        let (mut state, last) = match backs.iter().find(|it| it.old != it.new) {
            Some(back) if made.old == made.new => (back.old.clone(), back.old.clone()),
            _ => (made.old, made.new),
        };
        let mut parts = Vec::new();
        for (at, back) in backs.into_iter().enumerate() {
            let kept = if back.old == back.new { last.clone() } else { back.new };
            let act = part(std::mem::replace(&mut state, kept.clone()), kept)?;
            parts.push(Act { spared_by: rejections[at..].into(), ..act });
        }
        parts.push(if takes_back { whole } else { part(state, last)? });
        Ok(parts)
    }
}
