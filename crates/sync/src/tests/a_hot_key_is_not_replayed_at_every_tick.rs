//! A crew commits a key more often than mainline comes back, so each write is made over a pending one.

use bytes::Bytes;
use larch_core::replica::commits::Commits;
use larch_core::replica::{current, held};
use larch_history::past::Past;
use larch_history::{Change, Commit, Footing, HeldCommit, Ledger, Mark, Rules, Sight};
use larch_records::work;
use larch_store::{Batch, MemoryDisk};
use larch_tree::Tree;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::lies_about_history_merge_the_same_everywhere::{any_mark, any_state, any_stint};
use super::support::{commit_edit, home, in_memory};
use crate::{CommitId, Edit, Replica, State, Update};

const KEY: Bytes = Bytes::from_static(b"position");
/// By how many ticks the crew's mainline is old.
const LAG: usize = 3;

/// A depot, and commits that are made here since a real van always gets the newest mainline.
struct Day {
    depot: Replica,
    /// After each tick.
    ledgers: Vec<Ledger>,
    commits: Vec<HeldCommit>,
    /// The crew's last commit, and the state that it left.
    tip: (CommitId, State),
}

struct Draft {
    commit: Commit,
    ledger: Ledger,
    update: Option<Update>,
    mark: Option<Mark>,
}

impl Day {
    fn new() -> Day {
        let depot = in_memory(&MemoryDisk::new());
        let first = commit_edit(&home(&depot), Edit::put(KEY, "0"));
        let commits = vec![held(&depot.session().unwrap(), first).unwrap()];
        let mut day = Day { depot, ledgers: vec![], commits, tip: (first, State::Settled(Some("0".into()))) };
        day.tick();
        day
    }

    fn tick(&mut self) {
        self.depot.integrate().unwrap();
        self.ledgers.push(current(&self.depot.session().unwrap()).unwrap().mainline.ledger);
    }

    fn next_write(&self) -> Draft {
        let mut commit = Commit { parents: vec![self.tip.0], ..self.commits[0].commit.clone() };
        (commit.rules, commit.summary.author) = (Rules::default(), "van".into());
        commit.summary.message = self.commits.len().to_string();
        let new = State::Settled(Some(self.commits.len().to_string().into()));
        let update = Some(Update { key: KEY, old: self.tip.1.clone(), new });
        Draft { commit, ledger: self.ledgers[self.ledgers.len().saturating_sub(LAG)], update, mark: None }
    }

    fn make(&mut self, Draft { mut commit, ledger, update, mark }: Draft) -> HeldCommit {
        let (session, mut batch) = (self.depot.session().unwrap(), Batch::default());
        let change = Change::default().with(&session, update.as_slice()).unwrap();
        let marks = Mark::add(&session, Tree::EMPTY, mark.into_iter().map(|it| (KEY, it))).unwrap();
        commit.height = ledger.next_height(&session, &commit.parents).unwrap();
        (commit.ledger, commit.change) = (ledger.hash(), Change::digest(&change.roots()));
        commit.marks = Commit::root_of_marks(marks);
        let held = HeldCommit { id: commit.id(), commit, change, ledger, marks, ..self.commits[0].clone() };
        Commits::store(&mut batch, &held);
        session.commit(batch).unwrap();
        self.commits.push(held.clone());
        held
    }

    fn deliver(&self, id: CommitId) {
        let mut batch = Batch::default();
        Commits::share(&mut batch, id);
        self.depot.session().unwrap().commit(batch).unwrap();
    }

    fn commit(&mut self, draft: Draft) {
        let state = draft.update.as_ref().map_or(self.tip.1.clone(), |it| it.new.clone());
        self.tip = (self.make(draft).id, state);
        self.deliver(self.tip.0);
    }

    fn merged(&self) -> State {
        let session = self.depot.session().unwrap();
        current(&session).unwrap().mainline.version.state(&session, &KEY).unwrap()
    }

    fn replayed(&self) -> State {
        let (session, ledger) = (self.depot.session().unwrap(), *self.ledgers.last().unwrap());
        let sight = Sight::new(&session, &[]).within(ledger);
        Past::merged(&sight, ledger).unwrap().states(&sight, vec![KEY]).unwrap().next().unwrap().unwrap().1
    }
}

#[test]
fn a_tick_costs_no_more_after_many() {
    for writes_in_a_tick in [1, 5] {
        let mut day = Day::new();
        let mut cost_after = |ticks| {
            let costs = (0..ticks).map(|_| {
                (0..writes_in_a_tick).for_each(|_| day.commit(day.next_write()));
                work::of(|| day.tick())
            });
            costs.fold(0, |_, last| last)
        };
        let [early, late] = [10, 100].map(&mut cost_after);
        assert!(early > 0 && late <= early, "{early} grew to {late}");
        assert_eq!(day.merged(), day.tip.1);
    }
}

/// Changes one thing about a write, as another crew, a fault or a lie might.
fn disturb(day: &Day, draft: &mut Draft, random: &mut ChaCha8Rng) {
    let (session, commit) = (day.depot.session().unwrap(), &mut draft.commit);
    let recent = &day.commits[day.commits.len().saturating_sub(8)..];
    let Some(update) = &mut draft.update else { return };
    match random.random_range(0..15) {
        0 => draft.ledger = *day.ledgers.choose(random).unwrap(),
        1 => {
            let seen = Vec::from_iter(day.commits.iter().filter(|_| random.random_ratio(7, 8)).cloned());
            draft.ledger = Ledger::default().with(&session, &seen).unwrap();
        }
        2 => (draft.ledger, commit.parents) = (*day.ledgers.last().unwrap(), Vec::new()),
        3 => commit.parents.clear(),
        4 => commit.parents = vec![recent.choose(random).unwrap().id],
        5 => update.old = any_state(random),
        6 => update.old = day.merged(),
        7 => update.new = any_state(random),
        8 => update.new = day.merged(),
        9 => draft.mark = std::iter::repeat_with(|| any_mark(random, recent)).flatten().next(),
        10 => (commit.merges_fields, commit.rules) = (true, Rules::usual(true)),
        11 => commit.summary.tally = None,
        12 | 13 => commit.rules = commit.rules.clone().with(&any_stint(random, recent)),
        _ => draft.update = None,
    }
}

#[test]
fn every_tick_gives_what_a_replay_does() {
    for seed in 0..300 {
        let (mut day, mut random) = (Day::new(), ChaCha8Rng::seed_from_u64(seed));
        let (one_in, mut late) = (*[4, 8, 16].choose(&mut random).unwrap(), Vec::new());
        for _ in 0..40 {
            let mut draft = day.next_write();
            while random.random_ratio(1, one_in) {
                disturb(&day, &mut draft, &mut random);
            }
            if draft.commit.is_format_1() {
                (draft.commit.rules, draft.mark) = (Rules::default(), None);
            }
            let blank = Draft { update: None, ..day.next_write() };
            let blank = Draft { commit: Commit { parents: Vec::new(), ..blank.commit }, ..blank };
            match random.random_range(0..8 * one_in) {
                0 | 1 => {
                    let rival = day.make(draft);
                    day.deliver(rival.id);
                }
                2 => late.push(day.make(draft).id),
                3 => late.drain(..).for_each(|id| day.deliver(id)),
                4 => {
                    day.tip.0 = day.make(draft).id;
                    late.push(day.tip.0);
                    let commit = Commit { writes_off: vec![day.tip.0], ..blank.commit };
                    let write_off = day.make(Draft { commit, ..blank });
                    day.deliver(write_off.id);
                }
                5 => {
                    let rules = Rules::default().with(&Footing(day.commits.choose(&mut random).unwrap().id));
                    let footing = day.make(Draft {
                        commit: Commit { rules, ..blank.commit },
                        ledger: day.ledgers[0],
                        ..blank
                    });
                    day.deliver(footing.id);
                }
                6 => {
                    let mut same = day.next_write();
                    same.commit.summary.author = "another van".into();
                    let same = day.make(same);
                    day.deliver(same.id);
                    day.commit(draft);
                }
                _ => day.commit(draft),
            }
            if random.random_ratio(2, 3) {
                day.tick();
                assert_eq!(day.merged(), day.replayed(), "seed {seed}");
            }
        }
    }
}
