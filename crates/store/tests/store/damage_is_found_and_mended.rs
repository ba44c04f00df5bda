//! Rot gives errors and never wrong answers, is found by verify and scrub, and is mended from a peer.

use larch_store::{Access, Damage, Disk, MemoryDisk, Scrub, Store};
use larch_tree::{MemoryNodes, Node, Nodes, Place, Tree};

use crate::support::*;

pub struct Peer(MemoryNodes, Tree);

impl Peer {
    pub fn new(contents: &Contents) -> Peer {
        let nodes = MemoryNodes::new();
        let edits = contents.iter().map(|(key, value)| Ok(larch_tree::Edit::put(key.clone(), value.clone())));
        let tree = Tree::EMPTY.apply(&nodes, edits).unwrap();
        Peer(nodes, tree)
    }

    pub fn node(&self, damage: &Damage) -> bytes::Bytes {
        assert_eq!(damage.root, self.1);
        let root = self.0.read(&self.1.root().unwrap()).unwrap();
        let child = |node: std::sync::Arc<larch_tree::Node>, index: &u32| {
            self.0.read(&node.children().nth(*index as usize).unwrap()).unwrap()
        };
        damage.path.iter().fold(root, child).canonical().clone()
    }

    pub fn repair(&self, store: &Store) -> larch_store::Result<()> {
        for _ in 0..10 {
            let damaged = store.verify()?.damaged;
            if damaged.is_empty() {
                return Ok(());
            }
            store.mend_many(damaged.iter().map(|damage| (damage, self.node(damage))))?;
        }
        panic!("repair does not converge");
    }
}

/// Three levels and a large value, in segments that hold nothing dead.
fn filled() -> (MemoryDisk, Contents, Peer, Vec<std::path::PathBuf>) {
    let (disk, store) = new_store();
    let mut contents = entries(0..4000, 0);
    contents.extend(notes(3000, 0));
    contents.insert("large".into(), entries(0..200, 1).into_values().flatten().collect());
    save(&store, "head", &contents).unwrap();
    store.collect().unwrap();
    let mut sealed = segments(&disk);
    sealed.pop();
    let peer = Peer::new(&contents);
    (disk, contents, peer, sealed)
}

#[test]
fn a_flipped_byte_is_an_error_until_it_is_mended() {
    let (disk, contents, peer, sealed) = filled();
    for path in sealed {
        let disk = disk.copy();
        let (store, other) = (open(&disk).unwrap(), open(&disk).unwrap());
        disk.flip(&path, 100).unwrap();
        assert!(load(&other, "head").unwrap_err().is_damage());

        let (mut scrub, mut scrubbed) = (Scrub::default(), Vec::new());
        while scrub.passes == 0 {
            scrubbed.extend(store.scrub(&mut scrub, 1).unwrap());
        }
        scrubbed.dedup();
        let damaged = store.verify().unwrap().damaged;
        assert_eq!((damaged.len(), &scrubbed, &damaged[0].record[..]), (1, &damaged, &b"head"[..]));

        assert!(
            store.mend(&damaged[0], peer.node(&Damage { path: Vec::new(), ..damaged[0].clone() })).is_err()
        );
        peer.repair(&store).unwrap();
        assert!(load(&other, "head").unwrap() == contents);
    }
}

#[test]
fn lost_segments_come_back_from_a_peer() {
    let (disk, contents, peer, sealed) = filled();
    for lost in sealed.chunks(1).chain([&sealed[..]]) {
        let disk = disk.copy();
        lost.iter().for_each(|path| disk.remove(path).unwrap());
        let store = open(&disk).unwrap();
        assert!(!store.scrub(&mut Scrub::default(), u64::MAX).unwrap().is_empty());
        peer.repair(&store).unwrap();
        store.collect().unwrap();
        disk.crash(0);
        assert!(load(&open(&disk).unwrap(), "head").unwrap() == contents);
    }
}

#[test]
fn a_crash_while_mending_harms_nothing_else() {
    let (disk, contents, peer, sealed) = filled();
    disk.remove(sealed.last().unwrap()).unwrap();
    for operation in 0.. {
        let disk = disk.copy();
        let store = open(&disk).unwrap();
        disk.power_off_after(operation);
        let finished = peer.repair(&store).is_ok();
        disk.crash(operation);
        let store = open(&disk).unwrap();
        if !finished {
            peer.repair(&store).unwrap();
        }
        assert!(load(&store, "head").unwrap() == contents);
        if finished {
            break;
        }
    }
}

#[test]
fn a_node_in_the_current_log_is_mended_too() {
    let (disk, store) = new_store();
    let contents = entries(0..10, 0);
    save(&store, "head", &contents).unwrap();
    drop(store);
    disk.flip(&segments(&disk)[0], 600).unwrap();
    let store = open(&disk).unwrap();
    assert!(load(&store, "head").is_err());
    Peer::new(&contents).repair(&store).unwrap();
    assert_eq!(load(&store, "head").unwrap(), contents);
}

#[test]
fn a_session_that_holds_the_node_from_before_a_mend_keeps_its_children() {
    let (disk, store) = new_store();
    let contents = entries(0..60, 0);
    // The same nodes twice, so that the mended root names the other copy of its children.
    save(&store, "twin", &contents).unwrap();
    let link = save(&store, "head", &contents).unwrap().root().unwrap();
    store.collect().unwrap();
    let session = store.session().unwrap();
    let root = session.read(&link).unwrap();
    let damage = Damage { link, root: Tree::from_root(link), path: Vec::new(), record: "head".into() };
    let other = open(&disk).unwrap();
    other.mend(&damage, root.canonical().clone()).unwrap();
    other.collect().unwrap();
    store.release_memory();
    assert!(root.children().all(|child| session.read(&child).is_ok()));
}

/// Collection leaves a few nodes of a segment, whose footer then lists their ordinals.
/// Each is the tree of one of `keys`, under the name that is returned with it.
fn thinned<const N: usize>(keys: [u32; N]) -> (MemoryDisk, [(u32, String); N]) {
    let (disk, store) = new_store();
    let session = store.session().unwrap();
    let small = |key: u32| write(&session, Tree::EMPTY, &entries([key], 0)).unwrap();
    let trees: Vec<Tree> = (0..150).map(small).collect();
    let kept = keys.map(|key| (key, format!("tag/{key}")));
    kept.iter().for_each(|(key, name)| set(&session, name, holding(trees[*key as usize])).unwrap());
    drop(session);
    store.collect().unwrap();
    (disk, kept)
}

#[test]
fn a_wrong_ordinal_hides_at_most_its_namesake_and_scrub_finds_it() {
    // A flip turns 7 into 82, and 82 into 7.
    let (disk, kept) = thinned([7, 20, 41, 82, 99, 120, 149]);
    let path = &segments(&disk)[0];
    let trailers = disk.file_len(path).unwrap() - 32;
    for offset in trailers - 4 * kept.len() as u64..trailers {
        let disk = disk.copy();
        disk.flip(path, offset).unwrap();
        let store = open(&disk).unwrap();
        let damaged = store.verify().unwrap().damaged;
        assert!(damaged.len() <= 2, "{} nodes are lost to byte {offset}", damaged.len());
        assert_eq!(store.scrub(&mut Scrub::default(), u64::MAX).unwrap(), damaged, "byte {offset}");
    }
}

#[test]
fn a_thin_segment_stays_small_and_any_byte_of_its_footer_is_mended() {
    let (disk, kept) = thinned([7, 80, 149]);
    let path = &segments(&disk)[0];
    let size = disk.file_len(path).unwrap();
    assert!(size < 1000, "{size} bytes");

    for offset in size - 100..size {
        let disk = disk.copy();
        disk.flip(path, offset).unwrap();
        let store = open(&disk).unwrap();
        for (key, name) in &kept {
            let is_named = |damage: &Damage| damage.record == name.as_bytes();
            if let Some(damage) = store.verify().unwrap().damaged.into_iter().find(is_named) {
                assert!(load(&store, name).unwrap_err().is_damage());
                store.mend(&damage, Peer::new(&entries([*key], 0)).node(&damage)).unwrap();
            }
        }
        kept.iter().for_each(|(key, name)| assert_eq!(load(&store, name).unwrap(), entries([*key], 0)));
    }
}

#[test]
fn a_backup_of_a_damaged_leaf_leaves_nothing() {
    let (disk, store) = new_store();
    save(&store, "head", &entries(0..700, 0)).unwrap();
    let (bulk, copy) = (segments(&disk).remove(1), std::path::Path::new("/copy"));
    disk.flip(&bulk, 100).unwrap();
    assert!(store.back_up(copy).unwrap_err().is_damage());
    assert!(disk.files().iter().all(|path| !path.starts_with(copy) || path.starts_with("/copy/run")));
    disk.flip(&bulk, 100).unwrap();
    assert_sound(&store.back_up(copy).unwrap());
}

#[test]
fn a_value_that_is_saved_over_a_damaged_one_is_readable_or_refused() {
    let (disk, store) = new_store();
    let photo: Vec<u8> = entries(0..300, 1).into_values().flatten().collect();
    let with_end = |end: &[u8]| Contents::from([("photo".into(), [&photo[..], end].concat().into())]);
    save(&store, "head", &with_end(b"")).unwrap();
    store.collect().unwrap();
    let largest = segments(&disk).into_iter().max_by_key(|path| disk.file_len(path).unwrap()).unwrap();
    disk.flip(&largest, 9000).unwrap();
    assert!(load(&store, "head").is_err());
    assert!(save(&store, "head", &with_end(b"")).unwrap_err().is_damage());
    save(&store, "head", &with_end(b"one more line")).unwrap();
    assert_eq!(load(&store, "head").unwrap(), with_end(b"one more line"));
}

fn mend_alone(store: &Store) {
    while store.mend_from_within(&store.verify().unwrap().damaged).unwrap() > 0 {}
}

#[test]
fn a_lost_footer_costs_no_node_and_needs_no_peer() {
    let (disk, contents, _, sealed) = filled();
    for (path, is_unreadable) in sealed.iter().flat_map(|path| [(path, false), (path, true)]) {
        let (disk, size) = (disk.copy(), disk.file_len(path).unwrap());
        match is_unreadable {
            true => disk.spoil(path, size - 1).unwrap(),
            false => disk.open(path, Access::Write).unwrap().write_at(&[0xa5; 46], size - 46).unwrap(),
        }
        let store = open(&disk).unwrap();
        assert!(load(&store, "head").is_err());
        mend_alone(&store);
        // A bad byte hides its whole sector, which may hold entries too.
        disk.heal();
        store.collect().unwrap();
        assert!(load(&store, "head").unwrap() == contents);
    }
}

/// Every read fails for as long as the mend takes, and the peer leaves once it has given the root.
#[test]
fn children_that_a_mend_could_not_look_for_come_back_with_the_disk() {
    let (disk, contents, peer, sealed) = filled();
    let store = open(&disk).unwrap();
    for path in &sealed {
        (0..disk.file_len(path).unwrap()).step_by(512).for_each(|at| disk.spoil(path, at).unwrap());
        disk.spoil(path, disk.file_len(path).unwrap() - 1).unwrap();
    }
    let root = store.verify().unwrap().damaged.remove(0);
    store.mend(&root, peer.node(&root)).unwrap();
    disk.heal();
    for _ in 0..2 {
        assert!(load(&open(&disk).unwrap(), "head").unwrap() == contents);
        store.collect().unwrap();
    }
    assert!(load(&store.back_up("/copy".as_ref()).unwrap(), "head").unwrap() == contents);
    remove(&store, "head").unwrap();
    store.collect().unwrap();
    assert!(!disk.files().iter().any(|path| path.to_str().unwrap().starts_with("/store/un")));
}

/// The dead copy's children were collected, or a power cut took them and their places were given out again.
#[test]
fn a_mend_takes_up_no_dead_copy_of_a_child() {
    for is_given_out in [false, true] {
        let (_disk, store) = new_store();
        let (shared, own) = (entries(0..4000, 0), entries(0..1, 1));
        let (peer, session) = (Peer::new(&shared), store.session().unwrap());
        let taken = save(&store, "own", &own).unwrap().root().unwrap().place;
        let root = peer.0.read(&peer.1.root().unwrap()).unwrap();
        let child = peer.0.read(&root.children().next().unwrap()).unwrap();
        let places = vec![Place(taken.0 + if is_given_out { 0 } else { 9999 }); child.places().len()];
        assert!(!places.is_empty());
        session.write(&[Node::clone(&child).with_places(places).unwrap().into()]).unwrap();
        let tree = save(&store, "shared", &shared).unwrap();
        let damage =
            Damage { link: tree.root().unwrap(), root: tree, path: Vec::new(), record: "shared".into() };
        store.mend(&damage, root.canonical().clone()).unwrap();
        assert!(load(&store, "shared").unwrap() == shared && load(&store, "own").unwrap() == own);
    }
}
