//! A depot cannot check what a commit says that it had seen or replaced. Depots must agree all the same.

use itertools::Itertools;
use larch_core::replica::commits::Commits;
use larch_core::replica::{current, held};
use larch_history::{
    BranchHead, Change, Commit, Footing, HeldCommit, Inbox, Ledger, Mainline, Mark, Rules, SettledSides,
    Stint, Word, earlier_version, index,
};
use larch_store::{Batch, MemoryDisk};
use larch_tree::{KeyRange, Tree};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::support::{home, in_memory};
use crate::tables::INBOX;
use crate::{Replica, Side, State, Update};

pub fn any_state(random: &mut ChaCha8Rng) -> State {
    let sides = if random.random_ratio(1, 8) { 2 } else { 1 };
    State::from_sides((0..sides).map(|_| {
        let object = format!(r#"{{"x":{},"y":{}}}"#, random.random_range(0..2), random.random_range(0..2));
        Side { value: random.random_ratio(7, 8).then(|| object.into()), ..Side::default() }
    }))
}

pub fn any_mark(random: &mut ChaCha8Rng, commits: &[HeldCommit]) -> Option<Mark> {
    let targets = commits.choose_multiple(random, 2).map(|held| held.id).collect();
    match random.random_range(0..12) {
        0 => Some(Mark::Join),
        1 => Some(Mark::Withdraw(targets)),
        2 => Some(Mark::PutBack(targets)),
        _ => None,
    }
}

pub fn any_stint(random: &mut ChaCha8Rng, commits: &[HeldCommit]) -> Stint {
    let mut stint = Stint::new([random.random_range(0..3); 32], "", &BranchHead::at(Mainline::default()));
    if random.random_ratio(1, 5) {
        let word = *[Word::Unmerged, Word::Remerged, Word::Doubted].choose(random).unwrap();
        stint.words.insert(commits.choose(random).unwrap().id, word);
    }
    if random.random_ratio(1, 4) { stint.with_every_key() } else { stint }
}

/// Fills the inbox with commits of both formats, whose ledgers, parents, old values and marks are drawn at random.
fn invent_history(depot: &Replica, random: &mut ChaCha8Rng, has_twins: bool, footings: usize) {
    home(depot).put("first", "").unwrap();
    let first = home(depot).commit("").unwrap().unwrap();
    let (session, mut batch) = (depot.session().unwrap(), Batch::default());
    let mut commits = vec![held(&session, first).unwrap()];
    let [old_in_eight, by_field_in_eight] = [0; 2].map(|_| *[0, 3, 7, 8].choose(random).unwrap());
    for number in 0..10 {
        let seen = commits.iter().filter(|_| random.random()).cloned().collect_vec();
        let ledger = Ledger::default().with(&session, &seen).unwrap();
        let update =
            |key: &'static str| Update { key: key.into(), old: any_state(random), new: any_state(random) };
        let mut updates = Vec::from(["a", "b", "c"].map(update));
        // Otherwise any later commit would settle the footed one's keys afresh.
        updates.retain(|_| footings == 0 || random.random_ratio(2, 3));
        let change = Change::default().with(&session, &updates).unwrap();
        let mut commit = commits[0].commit.clone();
        commit.parents = commits.iter().map(|it| it.id).filter(|_| random.random_ratio(1, 5)).collect();
        commit.height = ledger.next_height(&session, &commit.parents).unwrap();
        (commit.ledger, commit.change) = (ledger.hash(), Change::digest(&change.roots()));
        (commit.summary.author, commit.merges_fields) =
            (format!("van-{number}"), random.random_ratio(by_field_in_eight, 8));
        let is_old = random.random_ratio(old_in_eight, 8);
        commit.summary.tally = commit.summary.tally.filter(|_| !is_old);
        if has_twins {
            commit.summary.author = "van".into();
            let rules = Rules::usual(commit.merges_fields).with(&any_stint(random, &commits));
            let rules = if number % 2 == 1 { rules.with(&SettledSides) } else { rules };
            commit.rules = if is_old { Rules::default() } else { rules };
        }
        let marks =
            ["a", "b", "c"].map(|key| Some((key.into(), any_mark(random, &commits).filter(|_| !is_old)?)));
        let marks = Mark::add(&session, Tree::EMPTY, marks.into_iter().flatten()).unwrap();
        commit.marks = Commit::root_of_marks(marks);
        let held = HeldCommit { id: commit.id(), commit, change, ledger, marks, ..commits[0].clone() };
        Commits::store(&mut batch, &held);
        Commits::share(&mut batch, held.id);
        commits.push(held);
    }
    for number in 0..footings {
        let footed = commits[1..].choose(random).unwrap().id;
        let seen = commits
            .iter()
            .filter(|it| it.id.height < footed.height && random.random())
            .cloned()
            .collect_vec();
        let (ledger, change) = (Ledger::default().with(&session, &seen).unwrap(), Change::default());
        let mut commit = commits[0].commit.clone();
        (commit.ledger, commit.change) = (ledger.hash(), Change::digest(&change.roots()));
        commit.height = ledger.next_height(&session, &[]).unwrap();
        (commit.summary.author, commit.rules) =
            (format!("depot-{number}"), commit.rules.with(&Footing(footed)));
        let held = HeldCommit { id: commit.id(), commit, change, ledger, ..commits[0].clone() };
        Commits::store(&mut batch, &held);
        Commits::share(&mut batch, held.id);
    }
    session.commit(batch).unwrap();
}

/// Adds a commit that writes off some of those in the inbox, which then turn up all the same.
fn write_some_off(depot: &Replica, random: &mut ChaCha8Rng) {
    let (session, mut batch) = (depot.session().unwrap(), Batch::default());
    let (all, change) = (INBOX.keys(&session).unwrap(), Change::default());
    let mut all_held = all.iter().map(|&id| held(&session, id).unwrap());
    let first = all_held.find(|it| it.author() == depot.name()).unwrap();
    let writes_off = all.choose_multiple(random, 4).copied().sorted().collect();
    let commit = Commit { writes_off, change: Change::digest(&change.roots()), ..first.commit.clone() };
    Commits::share(&mut batch, commit.id());
    Commits::store(&mut batch, &HeldCommit { id: commit.id(), commit, change, ..first });
    session.commit(batch).unwrap();
}

#[test]
fn whatever_the_order_and_the_size_of_the_steps() {
    assert_depots_agree(false, 0, false);
}

#[test]
fn also_if_they_claim_to_be_twins() {
    assert_depots_agree(true, 0, false);
}

#[test]
fn also_if_footings_come_before_or_after_their_commits() {
    assert_depots_agree(false, 5, false);
}

#[test]
fn also_if_twins_have_footings() {
    assert_depots_agree(true, 5, false);
}

#[test]
fn also_if_footings_meet_write_offs() {
    assert_depots_agree(true, 5, true);
}

fn assert_depots_agree(has_twins: bool, footings: usize, has_a_write_off: bool) {
    for seed in 0..1000u64 {
        let (disk, mut random) = (MemoryDisk::new(), ChaCha8Rng::seed_from_u64(seed));
        invent_history(&in_memory(&disk), &mut random, has_twins, footings);
        if has_a_write_off {
            write_some_off(&in_memory(&disk), &mut random);
        }
        let with_tiers = seed.is_multiple_of(2).then_some((1, true));
        let ways = [1, 1, 3, 20].map(|most| (most, false)).into_iter().chain(with_tiers);
        let mainlines = ways.map(|(most, has_tiers)| {
            let depot = in_memory(&disk.copy());
            let mut step = || {
                depot.advance_mainline(|session, mainline| {
                    let ready = Inbox::read(session, mainline.ledger)?.ready;
                    let some = ready.choose_multiple(&mut random, most).map(|held| held.id).sorted();
                    Ok(Inbox::sort(session, mainline.ledger, some.collect())?.ready)
                })
            };
            let (mut merged, mut halfway) = (0, None);
            while merged < 11 + footings + usize::from(has_a_write_off) {
                let session = depot.session().unwrap();
                if footings > 0 && merged <= 12 {
                    halfway = Some((current(&session).unwrap().mainline, session));
                }
                merged += step().unwrap();
                while has_tiers && index::tend(&depot.session().unwrap(), index::Urgency::Now).unwrap() {}
            }
            let session = depot.session().unwrap();
            let last = current(&session).unwrap().mainline;
            if let Some((then, _kept)) = halfway {
                let by_date = earlier_version(&session, last, then.ledger, KeyRange::ALL).unwrap();
                assert_eq!(by_date.roots(), then.version.roots(), "seed {seed}");
            }
            last.id()
        });
        let mainlines = mainlines.collect_vec();
        assert!(mainlines.iter().all_equal(), "seed {seed}: {mainlines:?}");
    }
}
