//! Which of a held commit's saves are the slip. Nothing here reads a disk or a clock.
//!
//! A slip is one action, so it has no pause and writes each key once. Its saves show where it begins and ends only if
//! they form a *sweep*, in which each begins at the key after the one where the last stopped. Any other save that could
//! belong to the same action puts the proposal in doubt.

use std::ops::Range;

use itertools::Itertools;
use larch_history::{SaveSpan, SlipKind};

use super::limits::Load;

/// In seconds.
const LONGEST_PAUSE: u64 = 600;
/// A person may well edit so many keys at a time.
const MOST_KEYS_BY_HAND: u64 = 16;

/// What one save did.
#[derive(Clone, Copy, Default)]
pub struct SaveProfile {
    pub time: u64,
    pub load: Load,
    /// Its writes of the kind for which the commit is held. An overwrite that the crew has repaired is not one.
    pub of_kind: u64,
    /// Those of them whose keys count against the commit. A key that was added and deleted again does not.
    pub held: Load,
    /// Its new keys that have the value of one which the commit deletes.
    pub copies: u64,
    /// The records that it splits, joins or renumbers with lineage.
    pub superseded: u64,
    /// The earlier save whose sweep this one continues.
    pub continues: Option<usize>,
    /// The next save that writes one of its keys.
    pub rewritten_by: Option<usize>,
}

/// Which writes of one save a rejection withdraws. Each takes all that the one before does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Stays,
    LosesHeldKind,
    /// The save is part of a move to new keys. The values of its copies return with the records.
    LosesHeldKindAndCopies,
    Goes,
}

pub struct Proposal {
    /// One for each save.
    pub fates: Vec<Fate>,
    /// Whether the slip could as well be other saves. Then `fates` take every deletion that may belong to it, since
    /// that keeps the records, but only the likeliest overwrites.
    pub is_in_doubt: bool,
    /// The saves that explain the hold with no other: each passes a limit, or is the only one that counts against one.
    pub causes: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Size {
    ByHand,
    Bulk,
    OverTheLimit,
}

/// The numbers of some saves, ascending. It is never empty.
type Group = Vec<usize>;

/// Finds a slip of that kind among `saves`.
pub fn propose(saves: &[SaveProfile], kind: SlipKind, passes_a_limit: &dyn Fn(Load) -> bool) -> Proposal {
    let day = Day { saves, kind, passes_a_limit };
    let (sittings, mut is_in_doubt) = day.largest(day.sittings());
    let mut fates = vec![Fate::Stays; saves.len()];
    for sitting in sittings {
        let (sweeps, is_unclear) = day.slip_in(&sitting);
        is_in_doubt |= is_unclear;
        let slip = sweeps.concat().into_iter().sorted().collect_vec();
        for at in sweeps.iter().flat_map(|sweep| day.without_new_keys_at_its_ends(sweep, &slip)) {
            let is_whole = kind == SlipKind::Edits || 2 * saves[*at].superseded >= saves[*at].of_kind;
            fates[*at] = if is_whole { Fate::Goes } else { Fate::LosesHeldKind };
        }
        for at in as_move(saves, extent(&slip)).into_iter().flatten().filter(|&at| saves[at].superseded == 0)
        {
            fates[at] = fates[at].max(Fate::LosesHeldKindAndCopies);
        }
    }
    let mut causes = saves.iter().positions(|it| it.held != Load::default()).collect_vec();
    if causes.len() > 1 {
        causes.retain(|&at| day.size(&[at]) == Size::OverTheLimit);
    }
    Proposal { fates, is_in_doubt, causes }
}

fn extent(group: &[usize]) -> Range<usize> {
    group[0]..group[group.len() - 1] + 1
}

struct Day<'a> {
    saves: &'a [SaveProfile],
    kind: SlipKind,
    passes_a_limit: &'a dyn Fn(Load) -> bool,
}

impl Day<'_> {
    fn size(&self, group: &[usize]) -> Size {
        let saves = group.iter().map(|&at| &self.saves[at]);
        if (self.passes_a_limit)(saves.clone().fold(Load::default(), |sum, it| sum.plus(it.held))) {
            Size::OverTheLimit
        } else if saves.map(|it| it.of_kind).sum::<u64>() > MOST_KEYS_BY_HAND {
            Size::Bulk
        } else {
            Size::ByHand
        }
    }

    /// The groups of the largest size, and whether it is unclear that each is part of the slip.
    fn largest(&self, groups: Vec<Group>) -> (Vec<Group>, bool) {
        let largest = groups.into_iter().max_set_by_key(|it| self.size(it));
        let is_unclear = largest.len() > 1 && self.size(&largest[0]) < Size::OverTheLimit;
        (largest, is_unclear)
    }

    /// The saves that could be part of a slip, divided at each pause and where splits or joins begin or end.
    fn sittings(&self) -> Vec<Group> {
        // A slip that overwrites key after key also adds those that were missing.
        let may_slip = |it: &SaveProfile| {
            it.of_kind > 0 || self.kind == SlipKind::Edits && it.load.added > 0 && it.load.replaced() == 0
        };
        let all = self.saves.iter().positions(may_slip).collect_vec();
        let sittings = all.chunk_by(|&last, &next| {
            let (last, next) = (&self.saves[last], &self.saves[next]);
            next.time.abs_diff(last.time) <= LONGEST_PAUSE && (last.superseded > 0) == (next.superseded > 0)
        });
        let is_held = |it: &&[usize]| it.iter().any(|&at| self.saves[at].held != Load::default());
        sittings.filter(is_held).map(Vec::from).collect()
    }

    fn sweeps(&self, sitting: &[usize]) -> Vec<Group> {
        // After a bulk overwrite, a good edit of the very next key would be lost with it.
        let is_bulk =
            |at: usize| self.size(&[at]) > Size::ByHand || self.saves[at].load.added > MOST_KEYS_BY_HAND;
        let sweeps = sitting.chunk_by(|&last, &next| {
            self.saves[next].continues == Some(last)
                && (self.kind == SlipKind::Deletions || is_bulk(last) == is_bulk(next))
        });
        sweeps.filter(|it| it.iter().any(|&at| self.saves[at].of_kind > 0)).map(Vec::from).collect()
    }

    /// The sweeps that go, and whether that is in doubt.
    fn slip_in(&self, sitting: &[usize]) -> (Vec<Group>, bool) {
        let sweeps = self.sweeps(sitting);
        let (mut slip, is_unclear) = self.largest(sweeps.clone());
        let saves = slip.concat();
        let (span, reach) = (extent(&saves), self.reach(extent(&saves)));
        let is_in_bulk = saves.into_iter().any(|at| self.size(&[at]) > Size::ByHand);
        // A slip in batches may end with short ones, until the crew does something else.
        let last_batch = span.end + self.saves[span.end..].iter().take_while(|it| it.of_kind > 0).count();
        let is_apart = |sweep: &Group| {
            let own = extent(sweep);
            let is_outside = |start, end| own.end <= start || own.start >= end;
            is_outside(reach.start, reach.end)
                || is_in_bulk && self.size(sweep) == Size::ByHand && is_outside(span.start, last_batch)
        };
        let possible = sweeps.into_iter().filter(|it| !is_apart(it)).collect_vec();
        let is_in_doubt = is_unclear || possible.len() > slip.len();
        if self.kind == SlipKind::Deletions {
            slip = possible;
        }
        (slip, is_in_doubt)
    }

    /// How far an action that made the saves of `span` can have gone on both sides, without writing a key twice.
    fn reach(&self, span: Range<usize>) -> Range<usize> {
        let rewriter = |it: &SaveProfile| {
            it.rewritten_by.filter(|&later| self.kind == SlipKind::Edits || self.saves[later].of_kind > 0)
        };
        let before =
            self.saves[..span.start].iter().rposition(|it| rewriter(it).is_some_and(|it| it < span.end));
        let after = self.saves[span.start..].iter().filter_map(rewriter).filter(|&it| it >= span.end).min();
        before.map_or(0, |at| at + 1)..after.unwrap_or(self.saves.len())
    }

    /// Such saves look like any good work, unless the `slip` wrote their keys again.
    fn without_new_keys_at_its_ends<'s>(&self, sweep: &'s [usize], slip: &[usize]) -> &'s [usize] {
        let is_slip = |&at: &usize| {
            let SaveProfile { of_kind, rewritten_by, .. } = self.saves[at];
            let is_rewritten = rewritten_by.is_some_and(|later| slip.binary_search(&later).is_ok());
            of_kind > 0 || is_rewritten && at > slip[0]
        };
        sweep
            .iter()
            .positions(is_slip)
            .minmax()
            .into_option()
            .map_or(&[], |(first, last)| &sweep[first..=last])
    }
}

/// From the first save that loses something to the last.
pub fn span_of(fates: &[Fate]) -> Option<SaveSpan> {
    let (first, last) = fates.iter().positions(|it| *it != Fate::Stays).minmax().into_option()?;
    Some(SaveSpan { first: first as u32, last: last as u32 })
}

/// `run` with the saves beside it that made its copies, if nearly every record that it deletes has one.
fn as_move(saves: &[SaveProfile], mut run: Range<usize>) -> Option<Range<usize>> {
    let Load { mut added, deleted, .. } =
        saves[run.clone()].iter().fold(Load::default(), |sum, it| sum.plus(it.load));
    let most = deleted + deleted / 10;
    let mut take = |save: &&SaveProfile| {
        let is_copy = save.copies > 0 && 2 * save.copies >= save.load.added + save.load.replaced();
        let is_taken = is_copy && added < deleted && added + save.load.added <= most;
        added += if is_taken { save.load.added } else { 0 };
        is_taken
    };
    run.start -= saves[..run.start].iter().rev().take_while(&mut take).count();
    run.end += saves[run.end..].iter().take_while(&mut take).count();
    let copies: u64 = saves[run.clone()].iter().map(|it| it.copies).sum();
    (copies > 1 && (deleted - deleted / 10..=deleted).contains(&copies)).then_some(run)
}

#[test]
fn the_proposal_is_the_sweep_that_passes_the_limit_or_is_in_doubt() {
    // Each word is a save: `-5` deletes five keys, `~5` overwrites, `+5` adds and `=5` copies. With `>` before it, the
    // save takes the next keys, and with `@4` after it, save 4 writes one of them again. `.` is an hour's pause.
    // The fates end with `?` if they are in doubt.
    for (kind, day, expected) in [
        (SlipKind::Deletions, "~1 -1 -50 +1", "..k."),
        (SlipKind::Deletions, "-1 ~1 -4 -4 -4 -1 ~1", "k.kkkk.?"),
        (SlipKind::Deletions, "-4 . -4 >-4 >-4", ".kkk"),
        (SlipKind::Deletions, "-4 ~1 -4 ~1 -4", "k.k.k?"),
        (SlipKind::Deletions, "-50 -1 ~1 -1", "kk..?"),
        (SlipKind::Deletions, "-2", "k"),
        (SlipKind::Deletions, "+1 =20 -20 +1", ".cc."),
        (SlipKind::Deletions, "+20 -20", ".k"),
        (SlipKind::Deletions, "+1 =1 -1 =1 >-1 +1", ".cccc."),
        (SlipKind::Deletions, "-1 ~1 -2 ~1 ~1 >-48 >-1", "..k..kk"),
        (SlipKind::Deletions, "-2 . >-48", ".k"),
        (SlipKind::Deletions, "~1 +1 -1 +1 >-1 +1 >-1", "..k.k.k"),
        (SlipKind::Edits, "~1 -1 ~50@4 >+1 ~50 +1 ~1", "..g.g.."),
        (SlipKind::Edits, "~50 >~1", "g.?"),
        (SlipKind::Edits, "~50@1 ~1", "g."),
        (SlipKind::Edits, "~50 >~50 >~1", "gg.?"),
        (SlipKind::Edits, "~1 ~4 >+4 >~4 >~4 >+4", ".gggg.?"),
        (SlipKind::Edits, "~1@3 ~4 >+4 >~4 >~4 >+4@6 ~1", ".gggg.."),
        (SlipKind::Edits, "~1 . ~4 ~4 ~4 ~1", ".gggg?"),
        (SlipKind::Edits, "~6 . ~6", "gg?"),
    ] {
        let (mut time, mut saves) = (0, Vec::<SaveProfile>::new());
        for word in day.split(' ') {
            time += if word == "." { 3600 } else { 1 };
            let (edit, later) = word.trim_start_matches('>').split_once('@').unzip();
            let (sign, keys) = edit.unwrap_or(word.trim_start_matches('>')).split_at(1);
            let Ok(keys) = keys.parse() else { continue };
            let of = |signs: &str| if signs.contains(sign) { keys } else { 0 };
            let load = Load { added: of("+="), deleted: of("-"), overwritten: of("~") };
            let held =
                Load { added: 0, overwritten: of(if kind == SlipKind::Edits { "~" } else { "" }), ..load };
            let last = saves.iter().rposition(|it| kind == SlipKind::Edits || it.of_kind > 0);
            saves.push(SaveProfile {
                time,
                load,
                of_kind: held.replaced(),
                held,
                copies: of("="),
                superseded: 0,
                continues: last.filter(|_| word.starts_with('>')),
                rewritten_by: later.and_then(|it| it.parse().ok()),
            });
        }
        let Proposal { fates, is_in_doubt, .. } = propose(&saves, kind, &|load| load.replaced() > 10);
        let found = fates.iter().map(|&it| ['.', 'k', 'c', 'g'][it as usize]);
        assert_eq!(String::from_iter(found.chain(is_in_doubt.then_some('?'))), expected, "{day}");
    }
}
