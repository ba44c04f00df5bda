//! The writes that a depot replays to settle one key. It takes them from the newest down, for as long as older ones
//! can matter. Where it stops depends only on the set of commits, so depots agree whatever the order of their steps,
//! and even if a commit lies about what it had seen.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_records::work;
use larch_tree::Hash;

use super::contest::Contest;
use super::cuts::Cuts;
use super::hot_keys::HotKeys;
use super::reader::KeyReader;
use super::replay::{Replay, is_on_lost_work};
use super::rules::{EqualValues, LastingDoubts};
use super::settle::{Act, Case, Kind, join_hidden_withdrawals, restate_wrong_guesses};
use super::sight::Listing;
use super::superseded::Risk;
use super::{CommitId, HeldCommit, Ledger, Mark, NamedSaves, Purpose, Sight, State, format_1};
use crate::Result;

const MOST_READ_ON_SUSPICION: usize = 4;

/// The newest writes to one key.
pub struct Window<'a> {
    replay: &'a Replay<'a>,
    sight: &'a Sight<'a>,
    reader: &'a KeyReader<'a>,
    inside: BTreeSet<CommitId>,
    /// The writers found so far that are not inside.
    outside: BTreeSet<CommitId>,
    /// The ledgers whose unseen writers have all been found, and those whose unseen writers are all inside.
    searched: BTreeSet<Hash>,
    covered: BTreeSet<Hash>,
    last_covered: Option<Ledger>,
    /// How many commits the searches have spanned, in all.
    spanned: u64,
    /// The writes inside that are not buried.
    acts: BTreeMap<CommitId, Act>,
    withdrawn: BTreeSet<CommitId>,
    /// Each of those, with a commit that withdraws it.
    withdrawals: Vec<[CommitId; 2]>,
    /// The same, with the buried withdrawals too. Those still doubt a commit that names [`LastingDoubts`].
    every_withdrawal: Vec<[CommitId; 2]>,
    /// The ledgers under standing writes that replaced a whole value straight from mainline. Their branches
    /// showed exactly what those ledgers held, so every write in them is *buried*: replaced, and no longer needed.
    burying: BTreeMap<Hash, Ledger>,
    /// Whether a withdrawal hid a value from a write inside, and has since been doubted or rejected. Nothing is buried after that.
    has_hidden_value: bool,
    /// The withdrawals that a rejection inside has cancelled.
    overruled: BTreeSet<CommitId>,
    cuts: Cuts,
}

impl<'a> Window<'a> {
    pub fn new(replay: &'a Replay<'a>, contest: &Contest, reader: &'a KeyReader<'a>) -> Result<Window<'a>> {
        let mut window = Window {
            replay,
            sight: replay.sight,
            reader,
            inside: BTreeSet::new(),
            outside: contest.writes.iter().map(|write| write.commit).collect(),
            searched: BTreeSet::new(),
            covered: BTreeSet::new(),
            last_covered: None,
            spanned: 0,
            acts: BTreeMap::new(),
            withdrawn: BTreeSet::new(),
            withdrawals: Vec::new(),
            every_withdrawal: Vec::new(),
            burying: BTreeMap::new(),
            has_hidden_value: false,
            overruled: BTreeSet::new(),
            cuts: Cuts::default(),
        };
        window.add_outside(contest.earlier.clone())?;
        Ok(window)
    }

    pub fn settle(&mut self) -> Result<State> {
        if let Some(state) = self.settle_as_format_1()? {
            return Ok(state);
        }
        self.take_newest(1)?;
        if let Ok(only) = self.acts.values().exactly_one()
            && self.is_taken_at_its_word(only)?
        {
            return Ok(only.new.clone());
        }
        let (mut wanted, mut start) = (1, None);
        loop {
            if self.burying.is_empty() && start.is_none() {
                // The oldest write inside was made on all those outside, so its old state stands for them.
                if let Some(state) = self.settle_from_oldest()? {
                    return Ok(state);
                }
                self.search(Ledger::default())?;
                start = self.outside.is_empty().then_some(State::Settled(None));
                self.take_newest(wanted)?;
                wanted *= 2;
            } else {
                if self.needs_every_write() || self.must_check_a_buried_guess()? {
                    self.search(Ledger::default())?;
                    self.inside.append(&mut self.outside);
                }
                let state = self.verdict(start.as_ref())?.0;
                if !state.is_conflict() || !self.may_keep_a_record() {
                    return Ok(state);
                }
                self.search(Ledger::default())?;
                self.inside.append(&mut self.outside);
                return Ok(self.verdict(start.as_ref())?.0);
            }
        }
    }

    /// Has `hot` learn from this window, once it is settled.
    pub fn teach(&self, hot: &HotKeys) -> Result<()> {
        let buried = self.inside.iter().filter(|id| !self.acts.contains_key(id));
        hot.learn(self.reader, &self.acts.values().collect_vec(), buried.map(|&id| self.act(id)))
    }

    /// Whether the act is an ordinary write whose states owe nothing to a commit that is written off.
    fn is_taken_at_its_word(&self, act: &Act) -> Result<bool> {
        Ok(act.is_plain()
            && !act.may_carry_lost_work
            && !is_on_lost_work(self.sight, &*self.sight.commit(act.id)?)?)
    }

    /// `None` if the writes before the oldest one are needed after all.
    fn settle_from_oldest(&self) -> Result<Option<State>> {
        let Some(oldest) = self.acts.values().next() else { return Ok(None) };
        // A withdrawn commit that is written off is not inside, but a later old state can carry its fields.
        let is_sound_start = self.withdrawn.first().is_none_or(|first| *first > oldest.id)
            && self.is_taken_at_its_word(oldest)?;
        let verdict = is_sound_start.then(|| self.verdict(Some(&oldest.old))).transpose()?;
        Ok(verdict.and_then(|(state, has_nameless_side)| (!has_nameless_side).then_some(state)))
    }

    fn verdict(&self, start: Option<&State>) -> Result<(State, bool)> {
        let mut acts: Vec<_> = if self.do_buried_writes_matter()? {
            self.inside.iter().map(|&id| self.act(id)).try_collect()?
        } else {
            self.acts.values().cloned().collect_vec()
        };
        self.note_sight_of_footed(&mut acts)?;
        self.keep_shared_withdrawals(&mut acts)?;
        restate_wrong_guesses(self.sight, start, &mut acts)?;
        self.cuts.void_undos(self.reader, &mut acts)?;
        let divided =
            acts.into_iter().map(|act| self.cuts.divide(self.reader, act, |part| self.judged(part)));
        let mut acts: Vec<_> = divided.flatten_ok().try_collect()?;
        let settle =
            |acts: &[Act]| Case::new(self.sight, start, acts).settle(|id| !self.acts.contains_key(&id));
        let mut verdict = settle(&acts)?;
        if join_hidden_withdrawals(self.sight, &mut acts, &verdict.state)? {
            verdict = settle(&acts)?;
        }
        Ok((verdict.state.with_base(self.base(&verdict.writers)?), verdict.has_nameless_side))
    }

    /// Under rule 17, a cancelled withdrawal keeps the targets that are rejected too. Its author's later writes knew those
    /// to be gone, and would otherwise count as built on them.
    fn keep_shared_withdrawals(&self, acts: &mut [Act]) -> Result<()> {
        let mut rejections = Vec::new();
        for act in acts.iter().filter(|it| !self.overruled.is_empty() && !it.targets.is_empty()) {
            let held = self.sight.commit(act.id)?;
            if held.commit.rules.has::<NamedSaves>() && Purpose::of(&held.commit).rejected().is_some() {
                rejections.extend(Mark::of(self.sight.session, held.marks, self.reader.key)?);
            }
        }
        for act in acts.iter_mut().filter(|it| !rejections.is_empty() && self.overruled.contains(&it.id)) {
            let own = Mark::of(self.sight.session, self.sight.commit(act.id)?.marks, self.reader.key)?;
            let Some(own) = own else { continue };
            let is_shared = |&id: &CommitId| {
                own.withdraws_all_of(id) && rejections.iter().any(|it| it.withdraws_all_of(id))
            };
            act.targets = own.targets().iter().copied().filter(is_shared).collect();
        }
        Ok(())
    }

    fn note_sight_of_footed(&self, acts: &mut [Act]) -> Result<()> {
        for at in 0..acts.len() {
            let id = acts[at].id;
            if acts[at].may_carry_lost_work && self.sight.is_footed(id)? {
                let seen =
                    acts[..at].iter().map(|other| Ok(self.sight.saw(id, other.id)?.then_some(other.id)));
                acts[at].seen_by_footing = seen.flatten_ok().collect::<Result<_>>()?;
            }
        }
        Ok(())
    }

    /// They can decide whether a put-back counts. And they can have replaced a write that was written off at the
    /// time of their burial, or that lay under one. And they can show which lot a deletion was of.
    fn do_buried_writes_matter(&self) -> Result<bool> {
        let deletions = self.acts.values().filter(|act| act.is_plain() && act.new.value().is_none()).count();
        let has_a_change = self.acts.values().any(Act::is_a_change);
        let needs_changes = deletions + usize::from(has_a_change) > 1;
        for &buried in self.inside.iter().filter(|id| !self.acts.contains_key(id)) {
            if needs_changes
                && let act = self.act(buried)?
                && (act.is_a_change() || has_a_change && act.new.holds(&None))
            {
                return Ok(true);
            }
            for &lower in self.acts.keys().take_while(|id| id.height < buried.height) {
                if self.sight.saw(buried, lower)? {
                    return Ok(true);
                }
            }
        }
        Ok(self.may_keep_a_record()
            || self.needs_every_write()
            || self.acts.values().any(|act| act.kind == Kind::PutBack))
    }

    /// Whether an edit may dispute a deletion under rule 11, and so need the fields that the deletion buried.
    fn may_keep_a_record(&self) -> bool {
        let any = |test: fn(&Act) -> bool| self.acts.values().any(test);
        any(|act| act.is_by_field)
            && any(|act| act.keeps_undisputed_fields)
            && any(|act| act.is_plain() && !act.is_by_field)
    }

    /// Whether any older write may be the one that accounts for a field, which lost work or a guess has put in doubt,
    /// or the one that stands once a split is taken back.
    fn needs_every_write(&self) -> bool {
        self.acts.values().any(|act| act.may_carry_lost_work || act.is_on_a_guess || act.lot.takes_a_use_back)
    }

    /// Without the older writes, every field of such a guess would seem wrong. Before rule 5 it did.
    fn must_check_a_buried_guess(&self) -> Result<bool> {
        for &id in self.inside.iter().filter(|id| !self.acts.contains_key(id)) {
            let held = self.sight.commit(id)?;
            if !held.marks.is_empty() && held.commit.rules.has::<EqualValues>() && self.act(id)?.is_on_a_guess
            {
                return self.do_buried_writes_matter();
            }
        }
        Ok(false)
    }

    /// Where the sides of those `writers` parted: the old value of the first write that one of them had not seen.
    fn base(&self, writers: &BTreeSet<CommitId>) -> Result<Option<Option<Bytes>>> {
        for &id in self.inside.iter().filter(|_| !writers.is_empty()) {
            let seen = writers
                .iter()
                .filter(|&&it| it != id || writers.len() == 1)
                .map(|&it| self.sight.saw(it, id));
            if seen.process_results(|mut seen| seen.contains(&false))?
                && let act = self.act(id)?
                && act.kind != Kind::Withdraw
            {
                return Ok(self.older_base(id, writers)?.or(act.old.base()));
            }
        }
        Ok(None)
    }

    /// The base that one of `writers` gives itself, unless that value came after the sides parted at `parting`.
    fn older_base(&self, parting: CommitId, writers: &BTreeSet<CommitId>) -> Result<Option<Option<Bytes>>> {
        for join in writers.iter().filter_map(|id| self.acts.get(id)) {
            let Some(base) = join.own_base() else { continue };
            let wrote_it = |&id: &CommitId| -> Result<bool> {
                Ok(self.sight.saw(join.id, id)? && self.act(id)?.new.holds(&base))
            };
            let since = self.inside.range(parting..).take_while(|id| **id < join.id);
            if !since.map(wrote_it).process_results(|mut all| all.contains(&true))? {
                return Ok(Some(base));
            }
        }
        Ok(None)
    }

    /// `None` unless 0.1 made all the writes that no other has seen, and none of those is doubted.
    fn settle_as_format_1(&mut self) -> Result<Option<State>> {
        let is_old = |id: &CommitId| self.sight.commit(*id).map(|held| held.commit.is_format_1());
        if !self.outside.last().map_or(Ok(false), is_old)? {
            return Ok(None);
        }
        let latest = self.sight.latest(self.outside.iter().copied())?;
        if !latest.iter().map(is_old).process_results(|mut all| all.all(|is_old| is_old))? {
            return Ok(None);
        }
        let (sight, acts) =
            (self.sight, latest.iter().map(|&id| self.act(id)).try_collect::<_, Vec<_>, _>()?);
        if acts.iter().any(|act| act.doubt.is_some()) {
            return Ok(None);
        }
        if let ([only], 1) = (&acts[..], self.outside.len()) {
            return Ok(Some(only.new.clone()));
        }
        let writes = || {
            latest.iter().try_for_each(|&id| self.search(sight.commit(id)?.ledger))?;
            self.outside.iter().map(|&id| self.act(id)).collect()
        };
        format_1::settle(sight, &acts, writes).map(Some)
    }

    /// Takes in the newest `count` writers, and then all that those depend on.
    fn take_newest(&mut self, count: usize) -> Result<()> {
        let mut waiting = self.take(self.outside.iter().rev().take(count).copied().collect())?;
        while let Some(id) = waiting.pop_last() {
            let held = self.sight.commit(id)?;
            if held.marks.is_empty() && self.is_buried(id)? {
                continue;
            }
            let act = self.act(id)?;
            let withdrawals = act.targets.iter().map(|&target| [target, id]);
            if self.is_spent(&act)? {
                self.every_withdrawal.extend(withdrawals);
                continue;
            }
            if self.covered.insert(held.ledger.hash()) {
                waiting.append(&mut self.take_unseen_by(held.ledger)?);
                waiting.append(&mut self.take_doubted_since(held.ledger)?);
            }
            // Higher writes go first, since one of them may withdraw this one, which then buries nothing.
            if waiting.last() > Some(&id) {
                waiting.insert(id);
                continue;
            }
            if !act.targets.is_empty() {
                self.search(Ledger::default())?;
                waiting.append(&mut self.take(act.targets.clone())?);
                self.withdrawn.extend(act.targets.iter().filter(|target| target.height < id.height));
                self.withdrawals.extend(withdrawals.clone());
                self.every_withdrawal.extend(withdrawals);
            }
            if self.buries(&held, &act)? {
                self.burying.insert(held.ledger.hash(), held.ledger);
            }
            self.acts.insert(id, act);
        }
        // A withdrawal reaches its target ahead of the writes in between, which may bury it.
        for (id, act) in std::mem::take(&mut self.acts) {
            if !self.is_spent(&act)? {
                self.acts.insert(id, act);
            }
        }
        Ok(())
    }

    /// Moves the writers that `ledger` lacks to the inside.
    fn take_unseen_by(&mut self, ledger: Ledger) -> Result<BTreeSet<CommitId>> {
        self.search(ledger)?;
        // The last ledger has all that are outside, so a long window need only look at how each differs from it.
        let is_near = |last: &Ledger| last.len().abs_diff(ledger.len()) < self.outside.len() as u64;
        let candidates = match self.last_covered.filter(is_near) {
            Some(last) => ledger.difference(self.sight.session, last)?.gained,
            None => self.outside.iter().copied().collect(),
        };
        self.last_covered = Some(ledger);
        let mut unseen = Vec::new();
        for other in candidates.into_iter().filter(|id| self.outside.contains(id)) {
            unseen.extend((self.sight.listing(ledger, other)? != Listing::Merged).then_some(other));
        }
        self.take(unseen)
    }

    /// The same for the writers that a commit which `ledger` lacks may doubt.
    fn take_doubted_since(&mut self, ledger: Ledger) -> Result<BTreeSet<CommitId>> {
        let mut doubted = Vec::new();
        for id in self.may_have_written(&*self.replay.forks.suspected_since(self.sight, ledger)?)? {
            work::note(1);
            if self.act(id)?.doubt.is_some()
                && self.replay.forks.is_news_to(
                    ledger,
                    self.reader,
                    id,
                    self.withdrawals_that_may_doubt(id)?,
                )?
            {
                self.has_hidden_value |= self.reader.act(id)?.kind == Kind::PutBack;
                self.search(self.sight.commit(id)?.ledger)?;
                doubted.push(id);
            }
        }
        self.take(doubted)
    }

    /// Those of `commits` that are worth reading. Among many, it is quicker to find all the key's writers.
    fn may_have_written(&mut self, commits: &BTreeSet<CommitId>) -> Result<Vec<CommitId>> {
        if commits.len() <= MOST_READ_ON_SUSPICION {
            return Ok(commits.iter().copied().collect());
        }
        self.search(Ledger::default())?;
        Ok(commits.intersection(&self.inside).merge(commits.intersection(&self.outside)).copied().collect())
    }

    /// Moves those of `commits` that are outside to the inside.
    fn take(&mut self, mut commits: Vec<CommitId>) -> Result<BTreeSet<CommitId>> {
        commits.retain(|id| self.outside.remove(id));
        self.inside.extend(&commits);
        for &id in &commits {
            self.note_overruled_by(id)?;
            self.has_hidden_value |= self.replay.forks.cancels_a_put_back(self.reader, id)?;
        }
        Ok(commits.into_iter().collect())
    }

    /// A rejection brings back what the writes that it rejects had withdrawn. Whoever wrote in between did not see that.
    fn note_overruled_by(&mut self, id: CommitId) -> Result<()> {
        let held = self.sight.commit(id)?;
        if held.marks.is_empty() {
            return Ok(());
        }
        // The index does not list a commit whose saves to the key cancelled out.
        for target in self.cuts.note(self.reader, &held)? {
            self.outside
                .extend((!self.inside.contains(&target) && self.sight.is_merged(target)?).then_some(target));
        }
        if Purpose::of(&held.commit).rejected().is_none() {
            return Ok(());
        }
        let (session, key) = (self.sight.session, self.reader.key);
        for target in self.reader.act(id)?.targets {
            if self.sight.is_merged(target)?
                && let withdrawer = self.sight.commit(target)?
                && !withdrawer.marks.is_empty()
                && !self.reader.act(target)?.targets.is_empty()
                && let Some(mark) = Mark::of(session, held.marks, key)?
                && withdrawer.loses_to(session, key, &mark)?
            {
                self.overruled.insert(target);
                self.has_hidden_value = true;
            }
        }
        Ok(())
    }

    fn is_buried(&self, id: CommitId) -> Result<bool> {
        let listings = self.burying.values().map(|ledger| self.sight.listing(*ledger, id));
        listings.process_results(|mut all| all.contains(&Listing::Merged))
    }

    /// A buried withdrawal still counts if its target was written off at the time, and so was not buried with it.
    fn is_spent(&self, act: &Act) -> Result<bool> {
        let buried = [&act.id].into_iter().chain(&act.targets).map(|&id| self.is_buried(id));
        Ok(act.kind != Kind::PutBack && buried.process_results(|mut all| all.all(|is_buried| is_buried))?)
    }

    fn buries(&self, held: &HeldCommit, act: &Act) -> Result<bool> {
        if !act.is_plain() || act.is_by_field || self.has_hidden_value || self.withdrawn.contains(&act.id) {
            return Ok(false);
        }
        if held.commit.parents.is_empty() {
            return Ok(true);
        }
        // Over a pending write to the key, the branch showed only its best guess at mainline's sides.
        let pending = self.inside.range(..act.id).rev().map(|&other| self.sight.descends_from(held, other));
        Ok(!self.sight.has_lost_ancestor(held)? && !pending.process_results(|mut all| all.contains(&true))?)
    }

    /// Finds all the writers that `ledger` lacks.
    fn search(&mut self, ledger: Ledger) -> Result<()> {
        if self.searched.contains(&ledger.hash()) || self.searched.contains(&Ledger::default().hash()) {
            return Ok(());
        }
        // Each search starts from the newest commit. Once they have cost as much as a full one, that ends them.
        self.spanned += self.replay.merged.len().saturating_sub(ledger.len());
        let ledger = if self.spanned > self.replay.merged.len() { Ledger::default() } else { ledger };
        self.learn(ledger, self.replay.unseen_by(ledger, std::slice::from_ref(self.reader.key))?.concat())
    }

    /// Notes the writers that `ledger` lacks.
    pub fn learn(&mut self, ledger: Ledger, unseen: Vec<CommitId>) -> Result<()> {
        self.searched.insert(ledger.hash());
        self.add_outside(unseen)
    }

    /// A run of the index can also hold a commit that mainline has since written off.
    fn add_outside(&mut self, writers: Vec<CommitId>) -> Result<()> {
        for id in writers {
            if !self.inside.contains(&id) && self.sight.listing(self.replay.merged, id)? == Listing::Merged {
                self.outside.insert(id);
            }
        }
        Ok(())
    }

    fn withdrawals_that_may_doubt(&self, id: CommitId) -> Result<&[[CommitId; 2]]> {
        let counts_buried = self.every_withdrawal.len() > self.withdrawals.len()
            && self.sight.commit(id)?.commit.rules.has::<LastingDoubts>();
        Ok(if counts_buried { &self.every_withdrawal } else { &self.withdrawals })
    }

    fn all_writers(&self) -> Result<Vec<CommitId>> {
        let mut all = &self.inside | &self.outside;
        if !self.searched.contains(&Ledger::default().hash()) {
            for id in
                self.replay.unseen_by(Ledger::default(), std::slice::from_ref(self.reader.key))?.concat()
            {
                all.extend((self.sight.listing(self.replay.merged, id)? == Listing::Merged).then_some(id));
            }
        }
        Ok(Vec::from_iter(all))
    }

    fn act(&self, id: CommitId) -> Result<Act> {
        if let Some(act) = self.acts.get(&id) {
            return Ok(act.clone());
        }
        if self.overruled.contains(&id) {
            return Ok(Act::new(&*self.sight.commit(id)?, None, None));
        }
        self.judged(self.replay.joins.act(self.reader, id)?)
    }

    fn judged(&self, mut act: Act) -> Result<Act> {
        let id = act.id;
        if act.kind == Kind::Put
            && let Some(risk) =
                Risk::of(self.sight, &*self.sight.commit(id)?, self.reader.key, [&act.old, &act.new])?
        {
            act = risk.judge(self.reader, act, &self.all_writers()?)?;
        }
        if !matches!(act.kind, Kind::Put | Kind::PutBack) {
            return Ok(act);
        }
        let doubt = self.replay.forks.doubt_of(self.reader, id, self.withdrawals_that_may_doubt(id)?)?;
        Ok(doubt.into_iter().fold(act, Act::doubted))
    }
}
