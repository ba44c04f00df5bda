//! Which of a held commit's saves look like the slip. Nothing here reads a disk or a clock.
//!
//! A slip is one action, so its saves form a *run*: they follow each other closely, and are alike or sweep
//! through one range of keys.

use std::cmp::Reverse;
use std::ops::Range;

use itertools::Itertools;

use super::limits::Load;
use crate::history::{SaveSpan, SlipKind};

/// In seconds.
const LONGEST_PAUSE: u64 = 600;
/// A person may well edit so many keys in one save.
const MOST_KEYS_BY_HAND: u64 = 16;

/// What one save did.
#[derive(Clone, Copy, Default)]
pub struct SaveProfile {
    pub time: u64,
    pub load: Load,
    /// Its writes of the kind for which the commit is held.
    pub of_kind: u64,
    /// Those of them whose keys count against the commit. A key that was added and deleted again does not.
    pub held: u64,
    /// Its new keys that have the value of one which the commit deletes.
    pub copies: u64,
    /// The records that it splits, joins or renumbers with lineage.
    pub superseded: u64,
    /// Whether its deletions begin at the key after the one where the last save that deleted stopped.
    pub continues_a_sweep: bool,
    /// The next save that writes one of its keys.
    pub rewritten_by: Option<usize>,
}

/// Which writes of one save a rejection withdraws. Each takes all that the one before does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Stays,
    LosesHeldKind,
    /// The save is part of a move in which every record kept its value, so any other new key is good work.
    LosesHeldKindAndCopies,
    /// The save is part of a move to new keys, which would double its records if they stood.
    LosesHeldKindAndNewKeys,
    Goes,
}

/// The fate of each of `saves`, if a day may have `limit` edits of that kind. What stays is within the limit.
pub fn propose(saves: &[SaveProfile], kind: SlipKind, limit: u64) -> Vec<Fate> {
    let weight = |run: &Range<usize>| saves[run.clone()].iter().map(|it| it.held).sum::<u64>();
    let runs = runs(saves).into_iter().map(|run| (weight(&run), run)).filter(|it| it.0 > 0);
    let runs = runs.sorted_by_key(|it| Reverse(it.0)).collect_vec();
    let (mut left, largest) = (weight(&(0..saves.len())), runs.first().map_or(0, |it| it.0));
    let (mut chosen, mut smallest) = (Vec::new(), largest);
    for (weight, run) in runs {
        // If the slip came in pieces, nothing tells one piece from another of about its size.
        if left > limit {
            smallest = weight;
        } else if smallest > limit || weight * 8 < smallest {
            break;
        }
        left -= weight;
        chosen.push(run);
    }
    let mut fates = vec![Fate::Stays; saves.len()];
    let Some((start, end)) = chosen.iter().flat_map(|it| [it.start, it.end]).minmax().into_option() else {
        return fates;
    };
    // A batch that only puts old values back is the crew's repair of an earlier mistake.
    let is_repair = |save: &SaveProfile| kind == SlipKind::Edits && save.held == 0 && save.of_kind > 1;
    let span = fates[start..end].iter_mut().zip(&saves[start..end]);
    for (fate, save) in span.filter(|it| it.1.of_kind > 0 && !is_repair(it.1)) {
        let is_whole = kind == SlipKind::Edits || 2 * save.superseded >= save.of_kind;
        *fate = if is_whole { Fate::Goes } else { Fate::LosesHeldKind };
    }
    // A slip that overwrites key after key also adds those that were missing.
    let size = |at: usize| saves[at].load.added + saves[at].load.replaced();
    for at in (start + 1..end).filter(|&at| kind == SlipKind::Edits && size(at) == size(at - 1)) {
        if fates[at - 1] == Fate::Goes && !is_repair(&saves[at]) {
            fates[at] = Fate::Goes;
        }
    }
    for (run, fate) in chosen.into_iter().filter_map(|run| as_move(saves, run)) {
        for at in run.filter(|&at| saves[at].superseded == 0) {
            fates[at] = if fates[at] == Fate::Goes { Fate::Goes } else { fate };
        }
    }
    fates
}

/// From the first save that loses something to the last.
pub fn span_of(fates: &[Fate]) -> Option<SaveSpan> {
    let (first, last) = fates.iter().positions(|it| *it != Fate::Stays).minmax().into_option()?;
    Some(SaveSpan { first: first as u32, last: last as u32 })
}

/// Latest first. A run writes each key once, so a save that the slip overwrote is no part of it.
fn runs(saves: &[SaveProfile]) -> Vec<Range<usize>> {
    let mut runs = Vec::<Range<usize>>::new();
    for (at, save) in saves.iter().enumerate().rev().filter(|(_, it)| it.of_kind > 0) {
        let joins = |run: &&mut Range<usize>| {
            let (next, between) = (&saves[run.start], &saves[at + 1..run.start]);
            let (small, large) = (save.of_kind.min(next.of_kind), save.of_kind.max(next.of_kind));
            let is_full_batch = |it: &SaveProfile| it.of_kind == large && it.rewritten_by != Some(at);
            let is_last_batch =
                at > 0 && between.is_empty() && next.held > 0 && saves[at - 1..=at].iter().all(is_full_batch);
            let is_alike = (is_last_batch || large < small * if small <= MOST_KEYS_BY_HAND { 4 } else { 16 })
                && between.len() <= 1
                && between.iter().all(|it| it.load.replaced() == 0);
            (is_alike || next.continues_a_sweep)
                && next.time.abs_diff(save.time) <= LONGEST_PAUSE
                && (save.superseded > 0) == (next.superseded > 0)
                && save.rewritten_by.is_none_or(|later| later >= run.end)
        };
        match runs.last_mut().filter(joins) {
            Some(run) => run.start = at,
            None => runs.push(at..at + 1),
        }
    }
    runs
}

/// `run` with the saves beside it that made its copies, if it adds about as many keys as it deletes or copies them all.
fn as_move(saves: &[SaveProfile], mut run: Range<usize>) -> Option<(Range<usize>, Fate)> {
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
    if copies > 1 && copies == deleted {
        return Some((run, Fate::LosesHeldKindAndCopies));
    }
    // If records changed as they moved one by one, a single copy lies just outside the deletions.
    let adds_one =
        |at: usize| saves.get(at).is_some_and(|it| it.load == Load { added: 1, ..Load::default() });
    if added > 1 && added + 1 == deleted && run.len() as u64 == added + deleted {
        match (run.start.checked_sub(1).is_some_and(adds_one), adds_one(run.end)) {
            (true, false) => (run.start, added) = (run.start - 1, deleted),
            (false, true) => (run.end, added) = (run.end + 1, deleted),
            _ => {}
        }
    }
    (added > 1 && (deleted - deleted / 10..=most).contains(&added))
        .then_some((run, Fate::LosesHeldKindAndNewKeys))
}

#[test]
fn the_proposal_is_the_run_that_passes_the_limit() {
    // Each word is a save: `-5` deletes five keys, `~5` overwrites, `+5` adds and `=5` copies. `>5` deletes the
    // next five keys. `.` is an hour's pause.
    for (kind, day, expected) in [
        (SlipKind::Deletions, "~1 -1 -50 +1", "..k."),
        (SlipKind::Deletions, "-1 ~1 -4 -4 -4 -1 ~1", "..kkkk."),
        (SlipKind::Deletions, "-4 . -4 -4 -4", ".kkk"),
        (SlipKind::Deletions, "-4 ~1 -4 ~1 -4", "k.k.k"),
        (SlipKind::Deletions, "-50 ~1 -6 ~1 -6", "k.k.k"),
        (SlipKind::Deletions, "-2", "k"),
        (SlipKind::Deletions, "+1 =20 -20 +1", ".cc."),
        (SlipKind::Deletions, "+20 -20", ".k"),
        (SlipKind::Deletions, "+1 =1 -1 =1 -1 +1", ".cccc."),
        (SlipKind::Deletions, "-1 ~1 -2 ~1 ~1 >48 >1", "..k..kk"),
        (SlipKind::Deletions, "-2 . >48", ".k"),
        (SlipKind::Deletions, "~1 +1 -1 +1 -1 +1 -1", ".mmmmmm"),
        (SlipKind::Edits, "~1 -1 ~50 +1 ~50 ~1", "..g.g."),
    ] {
        let mut time = 0;
        let saves = day.split(' ').filter_map(|word| {
            time += if word == "." { 3600 } else { 1 };
            let keys: u64 = word[1..].parse().ok()?;
            let of = |signs: &str| if signs.contains(&word[..1]) { keys } else { 0 };
            let load = Load { added: of("+="), deleted: of("->"), overwritten: of("~") };
            let held = if kind == SlipKind::Edits { load.replaced() } else { load.deleted };
            let (copies, continues_a_sweep) = (of("="), of(">") > 0);
            Some(SaveProfile {
                time,
                load,
                of_kind: held,
                held,
                copies,
                continues_a_sweep,
                ..Default::default()
            })
        });
        let fates = propose(&saves.collect_vec(), kind, 10);
        assert_eq!(
            String::from_iter(fates.iter().map(|&it| ['.', 'k', 'c', 'm', 'g'][it as usize])),
            expected,
            "{day}"
        );
    }
}
