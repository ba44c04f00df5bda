//! Merging commits into mainline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::Hash;

use super::contest::Contest;
use super::earlier_writers::EarlierWriters;
use super::forks::Found;
use super::hot_keys::HotKeys;
use super::index::{CommitSet, Run};
use super::ledger_line::LedgerLine;
use super::merge_pass::merge_writes;
use super::replay::Replay;
use super::rules::SoundRecords;
use super::sight::Sight;
use super::version::{WriteContents, write_in};
use super::{CommitId, Footing, Forks, HeldCommit, Ledger, Mainline, SlimJoins, held, tables};
use crate::Result;

/// How many of the commits that earlier ones wait for are listed again for a later one.
const MOST_REPEATED_NEEDS: usize = 16;

/// A ledger that has so many more commits than the one before is compared with mainline, if that has them too.
const LONG_STRIDE: u64 = 1024;

/// The inbox, sorted into what a mainline can take and what must wait.
#[derive(Default)]
pub struct Inbox {
    /// Every commit here comes after those that it depends on.
    pub ready: Vec<HeldCommit>,
    /// Each with the commits that it needs and that this replica lacks or cannot merge yet. One that needs
    /// none has failed to merge, has yet to get a footing, or names a rule that this release does not know.
    /// A long list leaves out some that an earlier one has.
    pub waiting: Vec<(HeldCommit, Vec<CommitId>)>,
    /// Those that wait for an operator's review, or behind one that does.
    pub held: Vec<HeldCommit>,
}

impl Inbox {
    pub fn read(session: &Session, ledger: Ledger) -> Result<Inbox> {
        Inbox::sort(session, ledger, tables::INBOX.keys(session)?)
    }

    /// Sorts `ascending`, which must all be here.
    pub fn sort(session: &Session, ledger: Ledger, ascending: Vec<CommitId>) -> Result<Inbox> {
        Inbox::sort_holding(session, ledger, ascending, &tables::HOLDS.keys(session)?.into_iter().collect())
    }

    /// The same, if just the commits `on_hold` were held for review.
    pub fn sort_holding(
        session: &Session,
        ledger: Ledger,
        mut ascending: Vec<CommitId>,
        on_hold: &BTreeSet<CommitId>,
    ) -> Result<Inbox> {
        let (mut gaps, are_any_footed) = (Gaps::new(session, ledger), Footing::are_any(session)?);
        let put_off = super::Arrears::awaited(session)?;
        let failed = BTreeSet::from_iter(crate::tables::UNMERGEABLE.keys(session)?);
        let (mut inbox, mut accepted) = (Inbox::default(), BTreeSet::new());
        if are_any_footed {
            // A footing can be as high as its commit, which must not have to wait for another step.
            let footings = Footing::all(session)?;
            ascending.sort_by_key(|id| (id.height, !footings.contains(id)));
        }
        for id in ascending {
            if ledger.has_merged(session, id)? {
                continue;
            }
            larch_records::work::note_listed();
            let held = held(session, id)?;
            if on_hold.contains(&id) {
                inbox.held.push(held);
                continue;
            }
            let footings = if are_any_footed { Footing::all_for(session, id)? } else { Vec::new() };
            let mut is_footed = false;
            for footing in &footings {
                is_footed |= accepted.contains(footing) || ledger.has_merged(session, *footing)?;
            }
            let (is_placed, mut missing) = (is_footed || !held.lacks_its_ledger(), Vec::new());
            if !is_placed {
                for footing in footings {
                    missing.extend((!ledger.lists(session, footing)?).then_some(footing));
                }
            } else if !is_footed {
                missing = gaps.of(session, &held, &accepted)?;
            }
            for &parent in &held.commit.parents {
                if !accepted.contains(&parent) && !ledger.lists(session, parent)? {
                    missing.push(parent);
                }
            }
            missing.extend(put_off.get(&id));
            if is_placed
                && missing.is_empty()
                && held.commit.rules.unknown().is_empty()
                && !failed.contains(&id)
            {
                accepted.insert(id);
                inbox.ready.push(held);
            } else {
                inbox.waiting.push((held, missing));
            }
        }
        Ok(inbox)
    }
}

/// What the commits of the inbox lack, taken lowest first. Each ledger is compared with the one before and only the
/// last gap is kept, since thousands of commits may each name their own ledger and lack most of the others.
struct Gaps {
    line: Arc<LedgerLine>,
    mainline: Ledger,
    previous: Ledger,
    /// What `previous` lists, and is neither in mainline nor ready.
    open: BTreeSet<CommitId>,
    named: BTreeSet<CommitId>,
    /// The first of what each ledger lacks. A ledger lists only commits below any that names it, so this is final.
    known: BTreeMap<Hash, Vec<CommitId>>,
}

impl Gaps {
    fn new(session: &Session, mainline: Ledger) -> Gaps {
        let (open, named, known) = Default::default();
        Gaps { line: LedgerLine::of(session), mainline, previous: mainline, open, named, known }
    }

    /// What the commit's ledger lists and is neither in mainline nor `ready`: the first few, and any that is new.
    fn of(
        &mut self,
        session: &Session,
        held: &HeldCommit,
        ready: &BTreeSet<CommitId>,
    ) -> Result<Vec<CommitId>> {
        if self.line.leads(held.ledger, self.mainline) {
            return Ok(Vec::new());
        }
        if let Some(known) = self.known.get(&held.ledger.hash()) {
            return Ok(known.clone());
        }
        larch_records::work::note(1);
        let mut needs = BTreeSet::new();
        if self.previous.len() + LONG_STRIDE < held.ledger.len().min(self.mainline.len()) {
            (self.previous, self.open) = (self.mainline, BTreeSet::new());
        }
        if !self.open.is_empty() {
            let highest = held.ledger.highest(session)?;
            while self.open.last() > highest.as_ref() {
                self.open.pop_last();
            }
        }
        for entry in std::mem::replace(&mut self.previous, held.ledger).changes_within(session, held.ledger) {
            let (id, entry) = entry?;
            if entry.is_none() {
                self.open.remove(&id);
            } else if !ready.contains(&id) && !self.mainline.lists(session, id)? {
                self.open.insert(id);
                needs.extend(self.named.insert(id).then_some(id));
            }
        }
        let first = Vec::from_iter(self.open.iter().copied().take(MOST_REPEATED_NEEDS));
        needs.extend(&first);
        self.known.insert(held.ledger.hash(), first);
        Ok(Vec::from_iter(needs))
    }
}

/// The commits that `mainline` has merged, and that the ledger of any of `commits` has not. The second set has at least
/// those that each of `commits` missed of its own author's.
fn unseen_by(
    sight: &Sight,
    mainline: Ledger,
    commits: &[HeldCommit],
) -> Result<(CommitSet, BTreeSet<CommitId>)> {
    let (session, tiers, mut unseen) = (sight.session, sight.tiers()?, CommitSet::none_of(mainline));
    let (late, recent): (Vec<_>, Vec<_>) = commits.iter().partition(|held| tiers.reach_past(held.ledger));
    let earliest =
        |commits: &[&HeldCommit]| LedgerLine::of(session).earliest(commits.iter().map(|it| it.ledger));
    earliest(&late).into_iter().try_for_each(|ledger| unseen.add_unseen_by(sight, ledger))?;
    let mut by_them = tiers.made_by(sight, &unseen, &earliest_by_author(session, late))?;

    let (authors, mut previous) = (earliest_by_author(session, commits), mainline);
    for ledger in earliest(&recent) {
        for entry in std::mem::replace(&mut previous, ledger).changes(session, ledger) {
            let (id, entry) = entry?;
            if entry.is_none_or(|it| it.is_empty())
                && !unseen.listed.contains(&id)
                && let Some(summary) = mainline.summary(session, id)?
            {
                unseen.listed.insert(id);
                by_them.extend(authors.contains_key(&*summary.author).then_some((summary.author, id)));
            }
        }
    }
    let mut missed = BTreeSet::new();
    for (author, id) in by_them {
        let seen = authors[&*author].iter().map(|ledger| ledger.has_merged(session, id));
        if seen.process_results(|mut seen| seen.contains(&false))? && mainline.has_merged(session, id)? {
            missed.insert(id);
        }
    }
    larch_records::work::note(missed.len());
    Ok((unseen, missed))
}

/// For each author, ledgers that between them lack whatever those of its `commits` lack. The shortest comes first.
fn earliest_by_author<'a>(
    session: &Session,
    commits: impl IntoIterator<Item = &'a HeldCommit>,
) -> BTreeMap<&'a str, Vec<Ledger>> {
    let (line, mut all) = (LedgerLine::of(session), BTreeMap::<_, Vec<_>>::new());
    commits.into_iter().for_each(|held| all.entry(held.author()).or_default().push(held.ledger));
    for ledgers in all.values_mut() {
        *ledgers = line.earliest(ledgers.iter().copied());
        ledgers.sort_by_key(Ledger::len);
    }
    all
}

/// What a merge adds to the depot's indexes.
pub struct Indexed {
    pub run: Run,
    pub joins: Option<SlimJoins>,
    pub forks: Arc<Forks>,
}

/// Merges `commits`, a prefix of [`Inbox::ready`], in one sorted pass.
pub fn integrate(
    session: &Session,
    mainline: Mainline,
    commits: &[HeldCommit],
) -> Result<(Mainline, Indexed)> {
    integrate_with(session, mainline, commits, write_in(session))
}

/// [`integrate`], for a caller that wants to see the edits to the contents. A lone commit may be taken without any.
pub fn integrate_with(
    session: &Session,
    mainline: Mainline,
    commits: &[HeldCommit],
    write_contents: impl WriteContents,
) -> Result<(Mainline, Indexed)> {
    let ledger = mainline.ledger.with(session, commits)?;
    LedgerLine::of(session).extend(mainline.ledger, ledger);
    let sight = Sight::new(session, commits).within(ledger);
    let footed_late = footed_late(session, mainline.ledger, commits)?;
    let ids = commits.iter().map(|held| held.id).chain(footed_late.iter().copied());
    let commits: &[_] =
        &ids.map(|id| sight.commit(id).map(Arc::unwrap_or_clone)).collect::<Result<Vec<_>>>()?;
    let (mut unseen, mut by_its_authors) = unseen_by(&sight, mainline.ledger, commits)?;
    by_its_authors.extend(by_footed_authors(&sight, mainline.ledger, commits)?);
    let step = BTreeSet::from_iter(commits.iter().map(|held| held.id));
    let new_forks =
        Found::among(&sight, ledger, step.iter().copied().chain(by_its_authors))?.concerning(&step);
    let forks = Arc::new(Forks::read(&sight, mainline.ledger)?.with(session, ledger, &new_forks)?);
    if let [only] = commits
        && new_forks.is_empty()
        && (only.commit.bulk || mainline.version.is_empty())
        && only.ledger == mainline.ledger
        && only.change.before == mainline.version
        && (only.commit.is_format_1() || is_ordinary(only))
    {
        let indexed = Indexed { run: Run::new(vec![only.id]), joins: None, forks };
        return Ok((Mainline { version: only.change.after, ledger }, indexed));
    }

    let sight = sight.with_forks(forks.clone());
    let mut revisited = forks.revisited(&sight, mainline.ledger, &step, &new_forks)?;
    revisited.extend(&forks.suspects_of(&sight, &footed_late)? - &step);
    for &id in &revisited {
        unseen.add_unseen_by(&sight, sight.commit(id)?.ledger)?;
    }
    // A write that had not heard of a doubt cannot be taken at its word.
    let mut unheard = forks.suspects_of(&sight, &unseen.listed)?;
    for &old in &unseen.old {
        unheard.extend(&*forks.suspected_since(&sight, old)?);
    }
    let unheard = &unheard - &step;
    unseen.listed.extend(&unheard);
    let mut is_usual = revisited.is_empty() && footed_late.is_empty();
    for held in commits {
        if mainline.ledger.has_written_off(session, held.id)? {
            let merged = Ledger::default().difference(session, mainline.ledger)?.gained;
            revisited.extend(relatives(&sight, held, &merged)?);
            unseen.listed.extend(merged);
            is_usual = false;
        }
    }
    let mut commits = commits.to_vec();
    for &id in revisited.difference(&step) {
        commits.push(HeldCommit::clone(&*sight.commit(id)?));
    }
    let mut earlier = EarlierWriters::among(&sight, unseen.clone())?;
    if is_usual {
        earlier = earlier.with_shortcut(&sight, &commits, unheard)?;
    }
    let replay = Replay::new(&sight, mainline.ledger, &commits, unseen.listed)?;

    // Any other step may change how earlier writes count.
    let is_only_adding = is_usual && new_forks.is_empty();
    let hot = if is_only_adding { HotKeys::left_at(session, mainline.ledger) } else { HotKeys::default() };

    let mut run = Run::new(commits.iter().map(|held| held.id).collect());
    let is_indexed = !matches!(&commits[..], [only] if only.commit.bulk);
    let (sight, index) = (&sight, is_indexed.then_some(&mut run));
    let settle = |keys: &[Bytes], mut contests: Vec<Contest>| {
        earlier.add_to(sight, (keys, &mut contests), |it| replay.is_uncontested(it))?;
        replay.settle_all(contests, &hot)
    };
    let version = merge_writes(sight, mainline.version, &commits, index, settle, write_contents)?;
    hot.leave_at(session, ledger);
    Ok((Mainline { version, ledger }, Indexed { run, joins: replay.joins.finish(session)?, forks }))
}

/// The commits that had `merged` before `step` brought a footing for them. Their keys are settled afresh.
fn footed_late(session: &Session, merged: Ledger, step: &[HeldCommit]) -> Result<BTreeSet<CommitId>> {
    let footed = step.iter().filter_map(|held| Footing::given_by(&held.commit));
    footed.map(|id| Ok(merged.has_merged(session, id)?.then_some(id))).flatten_ok().collect()
}

/// All that was `merged` from the authors of the footed commits in `step`. No commit in a real ledger can give a word on
/// the commit that names that ledger, but a depot cannot check that of a footing's.
fn by_footed_authors(sight: &Sight, merged: Ledger, step: &[HeldCommit]) -> Result<BTreeSet<CommitId>> {
    let mut blind = Vec::new();
    for held in step {
        blind.extend(
            sight.is_footed(held.id)?.then(|| HeldCommit { ledger: Ledger::default(), ..held.clone() }),
        );
    }
    Ok(if blind.is_empty() { BTreeSet::new() } else { unseen_by(sight, merged, &blind)?.1 })
}

/// Whether each of its keys simply takes its new state, where nothing else has written them.
fn is_ordinary(held: &HeldCommit) -> bool {
    held.marks.is_empty() && held.commit.parents.is_empty() && held.change.is_plain()
}

/// The `merged` commits whose keys are settled afresh when `late`, which was written off, turns up. It shows
/// that its descendants had seen its ancestors, and what had been pending under them. It also accounts for
/// the fields that later writes carried over from it.
fn relatives(sight: &Sight, late: &HeldCommit, merged: &[CommitId]) -> Result<Vec<CommitId>> {
    let mut found = Vec::new();
    for &id in merged {
        let is_related = if id.height > late.id.height {
            let held = sight.commit(id)?;
            let rested_on_it = held.commit.rules.has::<SoundRecords>() && sight.saw(id, late.id)?;
            rested_on_it || sight.descends_from(&held, late.id)?
        } else {
            sight.descends_from(late, id)?
        };
        found.extend(is_related.then_some(id));
    }
    Ok(found)
}
