//! Giving one step's command to a replica, and noting what it asks for.

use itertools::Itertools;
use larchdb::bundle::Scope;
use larchdb::{
    Bytes, CommitId, Edit, HoldReason, KeyRange, Rejecting, Replica, Reverting, SaveSpan, Snapshot,
};

use super::record::{Command, Setting, States, values};
use super::{KEYS, Yard};
use crate::Fault;
use crate::machine::Machine;
use crate::violation::Checked;

/// A save that its crew may want to undo.
pub struct Move {
    commit: CommitId,
    before: States,
    after: States,
}

pub(super) fn carry(from: &Replica, scope: &Scope, to: &Replica) -> larchdb::Result<()> {
    let mut bytes = Vec::new();
    from.write_bundle(scope, &mut bytes)?;
    to.apply_bundle(&bytes[..]).map(drop)
}

fn states<'a>(version: &Snapshot, keys: impl Iterator<Item = &'a Bytes>) -> Checked<States> {
    keys.map(|key| Ok((key.clone(), values(&version.state(key)?)))).collect()
}

impl Yard {
    /// `None` if there was nothing to give the command for.
    pub(super) fn act(
        &mut self,
        name: &str,
        verb: &str,
        rest: &[&str],
        at: &Setting,
    ) -> Checked<Option<(Command, larchdb::Result<()>)>> {
        let unknown = || Fault::Failed.with(format!("`{name} {verb} {}` is no step", rest.join(" ")));
        match verb {
            "back-up" => {
                self.backups.insert(name.into(), self.machines[name].back_up()?);
                return Ok(None);
            }
            "restore" => {
                let restored = Machine::open(&self.backups[name], Default::default(), &self.clock)?;
                restored.replica.confirm_members()?;
                self.old_disks.extend(self.machines.insert(name.into(), restored));
                return Ok(None);
            }
            _ => {}
        }
        let machine = &self.machines[name];
        let (replica, peer) = (&machine.replica, rest.first().and_then(|it| self.machines.get(*it)));
        let home = replica.branch(replica.default_branch())?.resolving();
        let (shown, moves) = (home.snapshot()?, self.moves.entry(name.into()).or_default());
        let present = KEYS.into_iter().filter(|key| shown.get(key).is_ok_and(|it| it.is_some()));
        let mut put =
            |key: &str| Edit::put(key.to_owned(), self.values.next().unwrap_or_default().to_string());
        let mut save = |edits: Vec<Edit>| -> Checked<_> {
            let after = States::from_iter(edits.iter().map(|it| (it.key.clone(), [it.value.clone()].into())));
            let (before, commit) =
                (states(&shown, after.keys())?, home.save(edits).and_then(|_| home.commit(""))?);
            moves.extend(commit.map(|commit| Some(Move { commit, before, after: after.clone() })));
            Ok((Command::Save(after), Ok(())))
        };
        Ok(Some(match (verb, rest, peer) {
            ("night", [], _) => {
                self.clock.tick(86_400);
                (Command::Other, Ok(()))
            }
            ("put", [key], _) => save(vec![put(key)])?,
            ("wipe", [], _) => save(present.take(1).map(Edit::delete).collect())?,
            ("slip", [good], _) => {
                save(present.filter(|it| it != good).take(3).map(Edit::delete).chain([put(good)]).collect())?
            }
            ("blank", [first], _) => {
                save(KEYS.into_iter().filter(|it| it >= first).take(5).map(put).collect())?
            }
            ("undo", [], _) => {
                let command = match moves.last() {
                    Some(Some(Move { commit, before, after })) if !at.merged.contains(commit) => {
                        Command::Undo {
                            states: before.clone(),
                            is_overtaken: states(&shown, after.keys())? != *after,
                        }
                    }
                    _ => Command::UndoNoSave,
                };
                (command, home.undo().and_then(|_| home.commit("")).map(|_| drop(moves.pop())))
            }
            ("revert", [nth, keys @ ..], _) => {
                let nth = nth.parse().map_err(|_| unknown())?;
                let Some(&id) = at.on_branch.iter().skip(1).nth_back(nth) else { return Ok(None) };
                let range = keys.first().map_or(KeyRange::ALL, |key| KeyRange::prefix(key.as_bytes()));
                let which =
                    Reverting { commit: Some(id.to_string()), range: range.clone(), ..Reverting::default() };
                let done = match which.whole_commit() {
                    Some(commit) => home.revert(commit).map(drop),
                    None => home.revert_some(&which).map(drop),
                };
                (Command::Revert { chosen: [id].into(), range }, done)
            }
            ("revert-all", [author], _) => {
                let chosen = shown.log()?.filter_map_ok(|it| (it.summary.author == *author).then_some(it.id));
                let which = Reverting { author: Some(author.to_string()), ..Reverting::default() };
                let command = Command::Revert { chosen: chosen.try_collect()?, range: KeyRange::ALL };
                (command, home.revert_some(&which).map(drop))
            }
            ("accept", [], _) => {
                let Some(work) = replica.review().held()?.into_iter().next() else { return Ok(None) };
                self.record.accept(work.hold.commit);
                (Command::Other, replica.accept(&[work.hold.commit]).map(drop))
            }
            ("reject" | "reject-all", until, _) => {
                let holds = replica
                    .review()
                    .held()?
                    .into_iter()
                    .map(|it| (it.hold.commit, it.hold.reason))
                    .collect_vec();
                let Some(&(first, reason)) = holds.first() else { return Ok(None) };
                let range = KeyRange::within(None, None, until.first().map(|key| format!("{key}~").into()));
                let through = (verb == "reject-all").then(|| self.record.last_behind(first, &holds));
                // Work that is held for more than its deletions goes only by name.
                let last = replica.show(&first.to_string())?.saves()?.len() as u32 - 1;
                let is_named = through.is_some() || !matches!(reason, HoldReason::Deletes(_));
                let saves = is_named.then_some(SaveSpan { first: 0, last });
                let which = Rejecting { saves, through, range: range.clone(), ..Rejecting::default() };
                let done = replica.review().reject_some(first, &which).map(drop);
                (
                    Command::Reject {
                        first,
                        through,
                        is_named,
                        range,
                        held: holds.into_iter().map(|it| it.0).collect(),
                    },
                    done,
                )
            }
            (_, [other], Some(_)) if *other == name => return Ok(None),
            ("merge", _, Some(peer)) => {
                let merged = home.merge(peer.replica.default_branch());
                moves.extend(
                    merged
                        .as_ref()
                        .is_ok_and(|it| it.origin().commits != shown.origin().commits)
                        .then_some(None),
                );
                (Command::Merge { author: peer.replica.name().into() }, merged.map(drop))
            }
            ("sync", _, Some(peer)) => (Command::Other, machine.sync(peer)),
            ("send", _, Some(peer)) => (Command::Other, carry(replica, &Scope::Commits, &peer.replica)),
            ("get", _, Some(peer)) => {
                let request = replica.write_bundle(&Scope::Commits, std::io::sink())?;
                (Command::Other, carry(&peer.replica, &Scope::Reply(Box::new(request)), replica))
            }
            _ => return Err(unknown()),
        }))
    }
}
