//! What each step of a history of devices does.

use std::sync::Arc;

use itertools::Itertools;
use larchdb::bundle::{Bundle, Scope};
use larchdb::sync::Link;
use larchdb::{Coverage, Edit, ErrorKind, KeyRange, MainlineId, Replica};

use super::record::{Site, label, shown, values};
use super::wire::Wire;
use super::{BEYOND_THE_LIMIT, Field, LIMITED, is_device, ranges};
use crate::Fault;
use crate::machine::Machine;
use crate::violation::Checked;

/// The name of a machine's local branch.
pub fn aside(name: &str) -> String {
    format!("aside-{name}")
}

/// A device's mainline and ranges.
pub type Standing = (MainlineId, Coverage);

/// `None` while it is dropping a range, which it may come to need again.
fn standing(device: &Replica) -> Checked<Option<Standing>> {
    let (held, mainline) = (device.scope().held()?, device.snapshot("main")?.origin().mainline);
    Ok(device.scope().wanted()?.covers(&held).then_some((mainline, held)))
}

fn has_only_merged_work(device: &Replica) -> Checked<bool> {
    let origin = device.snapshot(device.default_branch())?.origin();
    Ok(!origin.has_saves && origin.commits.is_empty() && device.branch(&aside(device.name())).is_err())
}

fn bundle(maker: &Replica, scope: &Scope) -> Checked<Vec<u8>> {
    let mut bytes = Vec::new();
    maker.write_bundle(scope, &mut bytes)?;
    Ok(bytes)
}

/// False if it failed with those words.
fn unless<T>(words: &str, outcome: larchdb::Result<T>) -> Checked<bool> {
    match outcome {
        Err(error) if error.to_string().contains(words) => Ok(false),
        outcome => Ok(outcome.map(|_| true)?),
    }
}

/// Promise 10, as far as bytes show it: proofs and nodes travel plainly, and deltas are judged by what they lead to.
fn judge_heard(name: &str, bytes: &[u8]) -> Checked {
    let has_leaked = name == LIMITED && String::from_utf8_lossy(bytes).contains(&label(BEYOND_THE_LIMIT));
    Fault::LetIn.unless(!has_leaked, || "a limited member was sent a value beyond its ranges".into())
}

impl Field {
    /// Says whether the step did anything.
    pub(super) fn act(&mut self, words: &[&str]) -> Checked<bool> {
        let unknown = || Fault::Failed.with("there is no such step");
        let &[name, verb, ref rest @ ..] = words else { return Err(unknown()) };
        let machine = self.machines.get(name).ok_or_else(unknown)?;
        let (replica, peer) = (machine.replica.clone(), rest.first().and_then(|it| self.machines.get(*it)));
        let (home, local) = (replica.default_branch(), aside(name));
        match (verb, rest, peer) {
            (_, [other, ..], Some(_)) if *other == name => return Ok(false),
            ("put" | "delete", [key], _) => return self.write(&replica, home, key, verb == "put"),
            ("aside", [key], _) => {
                replica.branch(&local).or_else(|_| replica.create_branch(&local, home))?;
                return self.write(&replica, &local, key, true);
            }
            ("merge", [], _) if replica.branch(&local).is_err() => return Ok(false),
            ("merge", [], _) => match replica.branch(home)?.merge(&local) {
                Err(error) if error.kind() == ErrorKind::NotHeld => return Ok(false),
                merged => {
                    merged.and_then(|_| replica.delete_branch(&local))?;
                    self.record.note_merge(&local, home);
                }
            },
            ("oops", [key], _) => {
                let branch = replica.branch(home)?.resolving();
                if !shown(&branch.snapshot()?)?.contains_key(key) {
                    return Ok(false);
                }
                branch.put(key, self.record.new_value(key))?;
                branch.commit("").and_then(|_| branch.undo())?;
            }
            ("slip", [_, key], Some(peer)) => {
                let (branch, value) = (replica.branch(home)?.resolving(), self.record.new_value(key));
                let Some(seen) = shown(&branch.snapshot()?)?.remove(key) else { return Ok(false) };
                let site = site(&replica, home, key)?;
                branch.commit("").and_then(|_| branch.put(key, &value))?;
                sync(machine, peer, usize::MAX)?;
                if revert_the_write_of(&replica, &value)? {
                    self.record.under_slips.insert(value, seen);
                } else {
                    self.record.note_write(&site, Some(value), &seen);
                }
            }
            ("flip", [_, key], Some(peer)) => {
                let branch = replica.branch(home)?;
                let only = values(&branch.snapshot()?.state(key)?).into_iter().exactly_one().ok();
                let Some(old) = only.filter(|it| self.record.may_recur(it)) else { return Ok(false) };
                let between = self.record.new_value(key);
                branch.put(key, &between)?;
                self.record.note_write(&site(&replica, home, key)?, Some(between), &[old.clone()].into());
                sync(machine, peer, usize::MAX)?;
                // Until that write has merged, the old value would only take it back.
                if !branch.snapshot()?.origin().commits.is_empty() {
                    return Ok(false);
                }
                let seen = values(&branch.snapshot()?.state(key)?);
                branch.resolving().put(key, &old)?;
                self.record.note_write(&site(&replica, home, key)?, Some(old.clone()), &seen);
                self.record.note_recurrence(old, branch.commit("")?.ok_or_else(unknown)?);
            }
            ("commit", [], _) => return Ok(replica.branch(home)?.commit("")?.is_some()),
            ("add", [BEYOND_THE_LIMIT], _) if name == LIMITED => {
                let is_refused = replica.scope().add(&ranges(rest)).is_err();
                Fault::LetIn.unless(is_refused, || "a limited member went beyond its ranges".into())?;
            }
            ("add", [_], _) => replica.scope().add(&ranges(rest))?,
            ("drop", [_], _) => replica.scope().remove(&ranges(rest))?,
            ("gc", [], _) => _ = replica.gc()?,
            ("backup", [], _) if is_device(name) && !has_only_merged_work(&replica)? => return Ok(false),
            ("restore", [depot, route], Some(_)) => return self.restore_device(name, depot, route),
            ("backup", [], _) => {
                _ = self.backups.insert(
                    name.into(),
                    (machine.back_up()?, self.mainlines.get(name).cloned().unwrap_or_default()),
                )
            }
            ("restore", [], _) => {
                let Some((image, mainlines)) = self.backups.get(name) else { return Ok(false) };
                let restored = Machine::open(image, Default::default(), &self.clock)?;
                restored.replica.confirm_members()?;
                self.machines.insert(name.into(), restored);
                self.mainlines.insert(name.into(), mainlines.clone());
                self.go_on_after_a_loss()?;
            }
            ("destroy", [], _) => {
                self.machines.remove(name);
                self.replies
                    .retain(|_, (reply, _)| Bundle::read(&reply[..]).is_ok_and(|it| it.maker != name));
                self.mainlines.remove(name);
                self.destroyed = Some(name.into());
                self.go_on_after_a_loss()?;
            }
            ("sync", [_], Some(peer)) => return sync(machine, peer, usize::MAX),
            ("cut", [_, bytes], Some(peer)) => {
                return sync(machine, peer, bytes.parse().map_err(|_| unknown())?)
                    .map(|has_ended| !has_ended);
            }
            ("send", [_], Some(peer)) => {
                match peer.replica.apply_bundle(&bundle(&replica, &Scope::Commits)?[..]) {
                    Err(error) if error.kind() == ErrorKind::Invalid && !is_device(name) => return Ok(false),
                    applied => _ = applied?,
                }
            }
            ("post" | "round", [_], Some(Machine { replica: server, .. })) => {
                let request = bundle(&replica, &Scope::Commits)?;
                server.apply_bundle(&request[..])?;
                let reply = bundle(server, &Scope::Reply(Box::new(Bundle::read(&request[..])?)))?;
                judge_heard(name, &reply)?;
                self.replies.insert(name.into(), (reply, standing(&replica)?));
                return Ok(verb == "post" || self.act(&[name, "collect"])?);
            }
            ("collect", [], _) => {
                let Some((reply, then)) = self.replies.get(name) else { return Ok(false) };
                if then.is_none() || *then != standing(&replica)? {
                    return unless("since it made the bundle", replica.apply_bundle(&reply[..]));
                }
                replica.apply_bundle(&reply[..])?;
            }
            _ => return Err(unknown()),
        }
        Ok(true)
    }

    /// The backup takes the device's place only if both come level with the depot, so that no work is lost with it.
    fn restore_device(&mut self, name: &str, depot: &str, route: &str) -> Checked<bool> {
        if !self.backups.contains_key(name) || !self.comes_level(name, depot, route)? {
            return Ok(false);
        }
        let restored = Machine::open(&self.backups[name].0, Default::default(), &self.clock)?;
        let original = self.machines.insert(name.into(), restored);
        let is_level = self.comes_level(name, depot, route)?;
        self.machines.extend(original.filter(|_| !is_level).map(|it| (name.into(), it)));
        self.replies.remove(name);
        self.happened.extend(is_level.then(|| "a restored device".into()));
        Ok(is_level)
    }

    fn comes_level(&mut self, name: &str, depot: &str, route: &str) -> Checked<bool> {
        for _ in 0..2 {
            self.act(&[name, route, depot])?;
            self.judge(route, &[depot])?;
        }
        let [device, depot] = [name, depot].map(|it| &self.machines[it].replica);
        let [ours, theirs] =
            [device, depot].map(|it| it.snapshot(it.default_branch()).map(|it| it.origin().mainline));
        Ok(ours? == theirs? && has_only_merged_work(device)?)
    }

    fn go_on_after_a_loss(&mut self) -> Checked {
        self.record.note_loss(&self.mainlines.values().flatten().copied().collect());
        let depot = &self.machines["d1"].replica;
        for member in
            depot.members()?.iter().filter(|it| Some(&it.name) == self.destroyed.as_ref() && !it.revoked)
        {
            depot.revoke(&member.name)?;
        }
        Ok(())
    }

    fn write(&mut self, replica: &Replica, branch: &str, key: &str, is_put: bool) -> Checked<bool> {
        let (writer, value) =
            (replica.branch(branch)?.resolving(), is_put.then(|| self.record.new_value(key)));
        let seen = shown(&writer.snapshot()?)?.remove(key);
        let saved = writer.save([Edit { key: key.to_owned().into(), value: value.clone().map(Into::into) }]);
        let Some(seen) = seen else {
            let is_refused = saved.is_err_and(|error| error.kind() == ErrorKind::NotHeld);
            return Fault::WrongView
                .unless(is_refused, || "it wrote a key that it lacks".into())
                .map(|()| false);
        };
        saved?;
        self.record.note_write(&site(replica, branch, key)?, value, &seen);
        Ok(true)
    }
}

fn site<'a>(replica: &Replica, branch: &'a str, key: &'a str) -> Checked<Site<'a>> {
    let mainline = replica.snapshot(branch)?.origin().mainline;
    Ok(Site { branch, key, mainline, is_on_a_device: is_device(replica.name()) })
}

/// False if it was cut, or a van could not carry the work.
fn sync(caller: &Machine, server: &Machine, cut_after: usize) -> Checked<bool> {
    let heard = Arc::default();
    let connect = |stream, key| Link::over(Wire { stream, heard: Arc::clone(&heard), cut_after }, key);
    let (outcome, heard) = (caller.sync_over(server, connect), heard.lock());
    judge_heard(caller.replica.name(), &heard)?;
    Ok(heard.len() <= cut_after && unless("cannot carry this device's work", outcome)?)
}

/// False if the device has dropped the key.
fn revert_the_write_of(device: &Replica, value: &str) -> Checked<bool> {
    let home = device.branch(device.default_branch())?;
    for entry in home.snapshot()?.log()? {
        let id = entry?.id.to_string();
        for change in device.show(&id)?.changes(KeyRange::ALL)? {
            let (update, _) = change?;
            if values(&update.new).contains(value) && !values(&update.old).contains(value) {
                return match home.revert(&id) {
                    Err(error) if error.kind() == ErrorKind::NotHeld => Ok(false),
                    reverted => Ok(reverted.map(|_| true)?),
                };
            }
        }
    }
    Err(Fault::WrongView.with(format!("no commit in its log wrote {value}")))
}
