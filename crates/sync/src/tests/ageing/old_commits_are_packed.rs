//! A packed commit is the same commit, through crashes, damage and clones.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_core::replica::current;
use larch_core::replica::indexing::index_some;
use larch_history::index::{CommitSet, Writers};
use larch_history::{Ledger, Sight, held};
use larch_net::Link;
use larch_records::encoding::encode;
use larch_store::{Batch, Disk, MemoryDisk, Options};
use larch_tree::{KeyRange, Tree};
use larch_trust::{PublicKey, SecretKey};
use tokio::io::{AsyncReadExt, duplex, join, split};

use super::{Ager, DAILY_WORK, Shape};
use crate::sync::{CloneOptions, Node, clone_over};
use crate::tables::{ARRIVAL_LEDGERS, LEDGERS, PACK_LOSSES, PACKED_LEDGERS, PACKS_ASIDE, UNPACKED};
use crate::tests::support::{home, in_memory, main_of};
use crate::{CommitId, Edit, Environment, Limits, Replica, Result, Role, Update};

const NO_PACKS: Limits = Limits { commits_in_a_tier: 64, ..Limits::REAL };
pub const PACKS: Limits = Limits { unpacked_commits: 20, commits_packed_at_once: 24, ..NO_PACKS };
const COMMITS: u64 = 300;

/// Each commit's signed bytes, the root of its ledger, and its edits.
type History = BTreeMap<CommitId, (Bytes, Vec<Update>)>;

pub fn history(depot: &Replica) -> Result<History> {
    let session = depot.session()?;
    let ids: Vec<_> =
        current(&session)?.mainline.ledger.commits(&session, &[]).map_ok(|it| it.0).try_collect()?;
    let commits: Vec<_> = ids.into_iter().map(|id| held(&session, id)).try_collect()?;
    // Their trees must outlast the session and the cache.
    drop(session);
    depot.store().release_memory();
    let session = depot.session()?;
    let read = commits.into_iter().map(|held| {
        held.commit.check(depot.fleet(), &held.signature)?;
        let signed = encode(&(&held.commit, &held.signature, held.ledger.hash(), held.marks.hash()));
        Ok((held.id, (signed, held.change.updates(&session).try_collect()?)))
    });
    read.collect()
}

/// With nothing packed. It has reverts, conflicts, a large commit and a large value.
pub fn aged(disk: &MemoryDisk) -> (Replica, Ager) {
    NO_PACKS.simulate();
    let depot = in_memory(disk);
    let ager = Ager::new(&depot, Shape::new(40, 20, 10), 2);
    ager.age(&depot, 40, || ());
    DAILY_WORK[..4].iter().for_each(|(_, job)| job(&ager, &depot, 0));
    home(&depot).save([Edit::put("photo", vec![7; 10_000])]).unwrap();
    ager.age(&depot, COMMITS, || ());
    (depot, ager)
}

pub fn assert_the_index_has_every_writer(depot: &Replica) {
    let (session, mut expected) = (depot.session().unwrap(), BTreeMap::<_, Vec<_>>::new());
    for id in history(depot).unwrap().into_keys() {
        for write in held(&session, id).unwrap().writes(&session, KeyRange::ALL) {
            expected.entry(write.unwrap().0).or_default().push(id);
        }
    }
    let (sight, ledger) = (Sight::new(&session, &[]), current(&session).unwrap().mainline.ledger);
    assert_eq!(sight.tiers().unwrap().end(), ledger);
    let all = Writers::indexed(&sight, CommitSet::between(&sight, Ledger::default(), ledger).unwrap());
    let (keys, writers): (Vec<_>, Vec<_>) = expected.into_iter().unzip();
    assert_eq!(all.unwrap().of(&sight, &keys).unwrap(), writers);
}

pub fn pack_all(depot: &Replica) {
    while index_some(depot).unwrap() {}
    depot.gc().unwrap();
}

fn unpacked(depot: &Replica) -> usize {
    UNPACKED.keys(&depot.session().unwrap()).unwrap().len()
}

/// Runs `visit` on this thread, which has the small limits. It can dial `server`, given its own key.
pub fn serving<T>(
    server: &Replica,
    visit: impl AsyncFnOnce(&dyn Fn(PublicKey) -> Link) -> Result<T>,
) -> Result<T> {
    serving_at_most(u64::MAX, server, visit)
}

/// The same, but each link is cut once the visitor has had so many `bytes`.
pub fn serving_at_most<T>(
    bytes: u64,
    server: &Replica,
    visit: impl AsyncFnOnce(&dyn Fn(PublicKey) -> Link) -> Result<T>,
) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let node = Node::new(server, Arc::new(drop))?;
        let dial = |visitor| {
            let ((near, far), node) = (duplex(1 << 16), node.clone());
            tokio::task::spawn_local(async move { node.converse(Link::over(far, visitor)).await });
            let (down, up) = split(near);
            Link::over(join(down.take(bytes), up), server.key())
        };
        tokio::select! { biased; never = node.run() => match never {}, outcome = visit(&dial) => outcome }
    })
}

pub fn clone_onto(disk: &MemoryDisk, source: &Replica, invitation: &crate::Invitation) -> Result<Replica> {
    let environment =
        Environment { disk: Arc::new(disk.clone()), clock: Arc::new(|| 1 << 30), ..Environment::default() };
    serving(source, async |dial| {
        let connect = async |secret: SecretKey| Ok(dial(secret.public()));
        clone_over(environment, "/second".as_ref(), invitation, CloneOptions::default(), connect).await
    })
}

pub fn second_depot(source: &Replica) -> Replica {
    clone_onto(&MemoryDisk::new(), source, &source.invite("depot-2", Role::Depot).unwrap()).unwrap()
}

pub fn repair(depot: &Replica, from: &Replica) -> crate::Verified {
    serving(from, async |dial| Node::brief(depot, Arc::new(drop))?.repair(dial(depot.key())).await).unwrap()
}

#[test]
fn a_depot_packs_its_history_through_power_cuts_and_its_work_goes_on() {
    let disk = MemoryDisk::new();
    let (depot, ager) = aged(&disk);
    depot.gc().unwrap();
    let (before, nodes) = (history(&depot).unwrap(), depot.gc().unwrap().live_nodes);
    drop(depot);
    PACKS.simulate();
    for seed in 0.. {
        disk.crash(seed);
        let depot = in_memory(&disk);
        assert!(seed % 8 > 0 || history(&depot).unwrap() == before, "after {seed} cuts");
        disk.power_off_after(seed % 12);
        if index_some(&depot).is_ok_and(|was_due| !was_due) {
            break;
        }
    }
    disk.crash(0);
    let depot = in_memory(&disk);
    pack_all(&depot);
    assert_eq!(history(&depot).unwrap(), before);
    assert!((2..120).contains(&unpacked(&depot)), "{}", unpacked(&depot));
    assert!(depot.session().unwrap().packs().unwrap().len() > 2);
    assert!(depot.gc().unwrap().live_nodes < nodes * 3 / 4);
    DAILY_WORK[..5].iter().for_each(|(_, job)| job(&ager, &depot, 1));

    let everything = history(&depot).unwrap();
    assert_eq!(history(&depot.back_up("/backup").unwrap()).unwrap(), everything);
    assert_eq!(depot.verify().unwrap().damaged, []);
}

#[test]
fn a_new_depot_takes_history_into_packs_and_goes_on_after_a_power_cut() {
    let (source, _) = aged(&MemoryDisk::new());
    Limits { unpacked_commits: COMMITS / 2, ..PACKS }.simulate();
    pack_all(&source);
    let (disk, invitation) = (MemoryDisk::new(), source.invite("depot-2", Role::Depot).unwrap());
    let attempts = (1..).map(|attempt| {
        disk.crash(attempt);
        disk.power_off_after(60 + 30 * attempt);
        clone_onto(&disk, &source, &invitation).is_ok()
    });
    assert!(attempts.take(100).position(|is_done| is_done).unwrap() > 1);
    disk.crash(0);
    let new = clone_onto(&disk, &source, &invitation).unwrap();
    assert_eq!(history(&new).unwrap(), history(&source).unwrap());
    assert_eq!(unpacked(&new), 2, "the first load and the large value");
    assert_the_index_has_every_writer(&new);

    let first = *history(&new).unwrap().keys().nth(100).unwrap();
    home(&new).revert(&first.to_string()).unwrap();
    assert_eq!(history(&new).unwrap().len(), history(&source).unwrap().len() + 1);
    assert_eq!(main_of(&new).history(super::FLAG).unwrap().commits_not_here, 0);
}

/// Spoils the stored bytes of one node of a pack: the root, or else a leaf.
fn ruin(disk: &MemoryDisk, depot: &Replica, pack: usize, is_root: bool) -> Replica {
    ruin_tree(disk, depot, depot.session().unwrap().packs().unwrap()[pack].tree, is_root)
}

pub fn ruin_tree(disk: &MemoryDisk, depot: &Replica, tree: Tree, is_root: bool) -> Replica {
    let (session, mut link) = (depot.session().unwrap(), tree.root().unwrap());
    while !is_root && link.level > 0 {
        link = larch_tree::Nodes::read(&session, &link).unwrap().children().last().unwrap();
    }
    let file = depot.dir().join(format!("segments/{:010}", link.place.0 >> 20));
    let is_hit = |offset: &u64| {
        disk.flip(&file, *offset).unwrap();
        let store = larch_store::Store::open_with(Arc::new(disk.copy()), depot.dir(), Options::default());
        let is_hit = store.is_ok_and(|store| store.check_node(&link).is_err());
        disk.flip(&file, *offset).unwrap();
        is_hit
    };
    let offset = (0..disk.file_len(&file).unwrap()).step_by(40).find(is_hit).unwrap();
    // One wrong byte would be mended with no peer.
    (offset + 8..offset + 24).for_each(|offset| disk.flip(&file, offset).unwrap());
    in_memory(&disk.copy())
}

#[test]
fn a_damaged_pack_gives_no_wrong_answer_and_is_mended_from_any_depot() {
    let disk = MemoryDisk::new();
    let (depot, _) = aged(&disk);
    let with_no_packs = second_depot(&depot);
    PACKS.simulate();
    pack_all(&depot);
    let with_packs =
        clone_onto(&MemoryDisk::new(), &depot, &depot.invite("depot-3", Role::Depot).unwrap()).unwrap();
    let (whole, last) = (history(&depot).unwrap(), depot.session().unwrap().packs().unwrap().len() - 1);
    NO_PACKS.simulate();
    for (peer, pack, is_root) in
        [(&with_packs, 1, true), (&with_packs, last, false), (&with_no_packs, 0, false)]
    {
        let damaged = ruin(&disk.copy(), &depot, pack, is_root);
        assert!(history(&damaged).unwrap_err().is_on_this_disk());
        assert_eq!(damaged.verify().unwrap().damaged.len(), 1);
        assert_eq!(repair(&damaged, peer).damaged, []);
        assert_eq!(history(&damaged).unwrap(), whole);
        assert_eq!(PACKS_ASIDE.keys(&damaged.session().unwrap()).unwrap(), []);
    }
}

#[test]
fn a_lone_depot_works_on_with_a_damaged_pack_and_says_so() {
    let disk = MemoryDisk::new();
    let (depot, _) = aged(&disk);
    PACKS.simulate();
    pack_all(&depot);
    depot.back_up("/earlier").unwrap();
    let damaged = ruin(&disk.copy(), &depot, 1, false);
    damaged.set_damaged_packs_aside(&damaged.verify().unwrap().damaged).unwrap();
    let lost = damaged.inventory().unwrap().lost_history().unwrap().commits;
    assert!((1..12).contains(&lost.len()), "{lost:?}");
    home(&damaged).put("new", "work").unwrap();
    assert_eq!(damaged.integrate().unwrap().commits, 1);
    damaged.gc().unwrap();
    assert!(matches!(damaged.back_up("/backup"), Err(crate::Error::BackupLacksHistory { .. })));
    let restored = Replica::open_in(damaged.environment().clone(), "/backup".as_ref()).unwrap();
    assert_eq!(restored.inventory().unwrap().lost_history().unwrap().commits, lost);
    assert_eq!(restored.verify().unwrap().lost_commits, lost.len() as u64);
    assert_eq!(restored.status().unwrap().lost_commits, lost.len() as u64);
    let refusal = damaged.update_backup("/earlier").map(drop).unwrap_err().to_string();
    assert!(refusal.contains("has lost to damage"), "{refusal}");
    assert_eq!(damaged.verify().unwrap().damaged.len(), 1);
    assert!(home(&damaged).revert(&lost[0].to_string()).is_err());
}

#[test]
fn a_retiring_depot_gives_back_the_commits_that_the_other_has_lost() {
    let disk = MemoryDisk::new();
    let (depot, _) = aged(&disk);
    PACKS.simulate();
    pack_all(&depot);
    let leaver = second_depot(&depot);
    let damaged = ruin(&disk.copy(), &depot, 1, false);
    damaged.set_damaged_packs_aside(&damaged.verify().unwrap().damaged).unwrap();
    assert!(damaged.verify().unwrap().lost_commits > 0);
    let sync = serving(&damaged, async |dial| {
        Node::brief(&leaver, Arc::new(drop))?.exchange(dial(leaver.key())).await
    });
    assert!(sync.unwrap().unconfirmed.is_empty());
    assert_eq!(history(&damaged).unwrap(), history(&depot).unwrap());
}

/// Those whose nodes are stored: the ones that others are cut from, and then the ones that are not yet abridged.
fn packed_ledgers(depot: &Replica) -> [Vec<Tree>; 2] {
    let session = depot.session().unwrap();
    let fuller = session.scan(b"abridged/").map(|it| it.unwrap().1.trees[0]).collect_vec();
    let whole = PACKED_LEDGERS.whole.all(&session).map(|it| it.unwrap().1.ledger.0).collect_vec();
    [fuller, whole].map(|trees| trees.into_iter().sorted_by_key(Tree::len).dedup().collect())
}

#[test]
fn abridged_ledgers_have_the_same_commits_and_outlast_the_loss_of_what_they_are_cut_from() {
    let disk = MemoryDisk::new();
    let (depot, _) = aged(&disk);
    let ledgers = |depot: &Replica| {
        let session = depot.session().unwrap();
        let list = |ledger: Ledger| ledger.commits(&session, &[]).map(Result::unwrap).collect_vec();
        BTreeMap::from_iter(
            LEDGERS.all(&session).map(Result::unwrap).map(|(root, it)| (root, list(it.ledger))),
        )
    };
    let before = ledgers(&depot);
    PACKS.simulate();
    pack_all(&depot);
    assert_eq!(ledgers(&in_memory(&disk.copy())), before);
    assert!(LEDGERS.whole.keys(&depot.session().unwrap()).unwrap().len() < before.len() * 2 / 3);

    let [fuller, _] = packed_ledgers(&depot);
    let damaged = ruin_tree(&disk.copy(), &depot, fuller[fuller.len() / 2], true);
    damaged.drop_damaged_spares(&damaged.verify().unwrap().damaged).unwrap();
    assert_eq!(damaged.verify().unwrap().damaged, []);
    assert_eq!(ledgers(&damaged), before);
}

#[test]
fn a_lone_depot_makes_a_damaged_ledger_of_packed_commits_again() {
    let disk = MemoryDisk::new();
    let (depot, _) = aged(&disk);
    PACKS.simulate();
    pack_all(&depot);
    let (whole, ledgers) = (history(&depot).unwrap(), packed_ledgers(&depot).concat());
    for (ledger, is_root) in [(ledgers[ledgers.len() / 2], true), (ledgers[ledgers.len() - 2], false)] {
        let damaged = ruin_tree(&disk.copy(), &depot, ledger, is_root);
        assert_eq!(damaged.mend_alone(&damaged.verify().unwrap().damaged).unwrap(), 1);
        assert_eq!(damaged.verify().unwrap().damaged, []);
        damaged.gc().unwrap();
        assert_eq!(history(&damaged.back_up("/backup").unwrap()).unwrap(), whole);
    }
}

#[test]
fn a_ledger_that_cannot_be_made_again_stops_no_collection_or_backup_and_is_sought() {
    let disk = MemoryDisk::new();
    let (depot, _) = aged(&disk);
    PACKS.simulate();
    let peer = second_depot(&depot);
    // A clone has none of these for the time before it.
    let (session, mut batch) = (depot.session().unwrap(), Batch::default());
    ARRIVAL_LEDGERS
        .keys(&session)
        .unwrap()
        .iter()
        .for_each(|it| ARRIVAL_LEDGERS.forged().remove(&mut batch, it));
    session.commit(batch).unwrap();
    drop(session);
    pack_all(&depot);
    depot.back_up("/earlier").unwrap();
    let (whole, [fuller, _]) = (history(&depot).unwrap(), packed_ledgers(&depot));
    let damaged = ruin_tree(&disk.copy(), &depot, fuller[fuller.len() - 1], true);
    let damage = damaged.verify().unwrap().damaged;
    assert_eq!(damaged.mend_alone(&damage).unwrap(), 0);
    damaged.drop_damaged_spares(&damage).unwrap();

    damaged.gc().unwrap();
    assert!(matches!(damaged.back_up("/backup"), Err(crate::Error::BackupLacksHistory { .. })));
    let restored = Replica::open_in(damaged.environment().clone(), "/backup".as_ref()).unwrap();
    let refusal = damaged.update_backup("/earlier").map(drop).unwrap_err().to_string();
    assert!(refusal.contains("has lost to damage"), "{refusal}");
    assert_eq!(damaged.verify().unwrap().damaged.len(), 1);
    for lacking in [damaged, restored] {
        assert!(matches!(history(&lacking), Err(crate::Error::MissingChange(_))));
        assert_eq!(repair(&lacking, &peer).damaged, []);
        assert_eq!(history(&lacking).unwrap(), whole);
        assert_eq!(PACK_LOSSES.keys(&lacking.session().unwrap()).unwrap(), []);
    }
}

#[test]
fn old_commits_that_settled_one_conflict_keep_one_copy_of_it() {
    NO_PACKS.simulate();
    let depot = in_memory(&MemoryDisk::new());
    let shape = Shape { has_hot_key: true, edits_per_commit: 1, ..Shape::new(64, 2, 64) };
    let ager = Ager::new(&depot, shape, 0);
    // The second starts on the mainline that has the first one's conflict.
    [64, 128].into_iter().for_each(|commits| ager.age(&depot, commits, || ()));
    // Each has a copy of its own, as it would if they had merged in different steps.
    let (session, mut batch) = (depot.session().unwrap(), Batch::default());
    for (_, mut held) in UNPACKED.all(&session).map(Result::unwrap) {
        let conflicts = held.change.before.conflicts.range(&session, KeyRange::ALL);
        held.change.before.conflicts =
            Tree::EMPTY.apply(&session, conflicts.map_ok(|(key, value)| Edit::put(key, value))).unwrap();
        larch_core::replica::commits::Commits::mend(&mut batch, &held);
    }
    session.commit(batch).unwrap();
    drop(session);
    let copies = || {
        let session = depot.session().unwrap();
        let roots = UNPACKED.all(&session).filter_map(|it| it.unwrap().1.change.before.conflicts.root());
        roots.map(|root| root.place.0).unique().count()
    };
    let before = history(&depot).unwrap();
    assert_eq!(copies(), 64);
    Limits { unpacked_commits: 0, commits_packed_at_once: 129, ..NO_PACKS }.simulate();
    pack_all(&depot);
    assert_eq!(copies(), 1);
    assert_eq!(history(&depot).unwrap(), before);
    assert_eq!(depot.verify().unwrap().damaged, []);
}

#[test]
fn a_damaged_commit_is_mended_from_a_depot_that_has_packed_it() {
    let disk = MemoryDisk::new();
    let (depot, _) = aged(&disk);
    let peer = second_depot(&depot);
    PACKS.simulate();
    let peer = clone_onto(&MemoryDisk::new(), &peer, &peer.invite("depot-3", Role::Depot).unwrap()).unwrap();
    NO_PACKS.simulate();
    depot.gc().unwrap();
    let id = *history(&depot).unwrap().keys().nth(100).unwrap();
    let change = held(&depot.session().unwrap(), id).unwrap().change;
    let damaged = ruin_tree(&disk.copy(), &depot, change.after.contents, true);
    assert_eq!(repair(&damaged, &peer).damaged, []);
    assert_eq!(history(&damaged).unwrap(), history(&peer).unwrap());
}

#[test]
fn comparing_a_depot_with_its_backup_reads_only_the_packs_that_differ() {
    let disk = MemoryDisk::new();
    let (depot, ager) = aged(&disk);
    PACKS.simulate();
    pack_all(&depot);
    let (backup, before) = (depot.back_up("/earlier").unwrap(), history(&depot).unwrap());
    ager.age(&depot, COMMITS + 100, || ());
    pack_all(&depot);
    let new = history(&depot).unwrap().into_keys().filter(|id| !before.contains_key(id)).collect_vec();
    // A pack that both have is not read, so its damage goes unnoticed.
    let damaged = ruin(&disk.copy(), &depot, 1, true);
    let (now, then) = (damaged.session().unwrap(), backup.session().unwrap());
    let only_in =
        |one, other| crate::tables::COMMITS.only_in(one, other).unwrap().try_collect::<_, Vec<_>, _>();
    assert_eq!((only_in(&now, &then).unwrap(), only_in(&then, &now).unwrap()), (new, Vec::new()));
}

#[test]
fn the_commits_of_a_step_that_settle_one_wide_conflict_keep_one_copy_of_it() {
    NO_PACKS.simulate();
    let depot = in_memory(&MemoryDisk::new());
    let shape = Shape { has_hot_key: true, edits_per_commit: 1, ..Shape::new(240, 2, 40) };
    Ager::new(&depot, shape, 0).age(&depot, 600, || ());
    let session = depot.session().unwrap();
    let roots = UNPACKED.all(&session).filter_map(|it| it.unwrap().1.change.before.conflicts.root());
    let wide = roots.filter(|root| root.kind == larch_tree::Kind::KeysWithLargeValues).collect_vec();
    let copies = wide.iter().map(|root| root.place.0).unique().count();
    assert!(wide.len() > 200 && copies <= wide.len() / 20, "{copies} for {}", wide.len());
    drop(session);
    let before = history(&depot).unwrap();
    depot.gc().unwrap();
    assert_eq!((history(&depot).unwrap(), depot.verify().unwrap().damaged), (before, Vec::new()));
}
