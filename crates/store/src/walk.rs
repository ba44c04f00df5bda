//! Visiting each node that some trees reach, once, with one bit of memory for it.
//!
//! The walk goes in rounds. All cores read a round's nodes, in the order of the disk, and pick out the children
//! that are not marked yet. Only the caller's thread marks them, so a walk always takes the same course.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use itertools::Itertools;
use larch_tree::{Kind, Link, Node, Place, Tree};

use crate::nodes::map_batch;
use crate::record::SetAside;
use crate::segment::{Entry, SegmentId, split};
use crate::store::Core;
use crate::{Error, Record, Result};

/// Deeper than any tree, so that forged nodes cannot make paths of any length.
const MAX_DEPTH: usize = 128;
/// The children of so many nodes wait in memory, at each level of a tree.
const NODES_PER_ROUND: usize = 8192;
const NODES_PER_TASK: usize = 64;

/// A set of ordinals.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Ordinals(Vec<u64>);

impl Ordinals {
    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        self.0.iter().enumerate().flat_map(|(index, &word)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.checked_sub(1)?));
            rests.take_while(|rest| *rest != 0).map(move |rest| index * 64 + rest.trailing_zeros() as usize)
        })
    }

    /// Returns whether the ordinal is new.
    fn insert(&mut self, ordinal: usize) -> bool {
        let (words, bit) = (&mut self.0, 1 << (ordinal % 64));
        words.resize(words.len().max(ordinal / 64 + 1), 0);
        let is_new = words[ordinal / 64] & bit == 0;
        words[ordinal / 64] |= bit;
        is_new
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }
}

impl FromIterator<usize> for Ordinals {
    fn from_iter<All: IntoIterator<Item = usize>>(all: All) -> Ordinals {
        let mut ordinals = Ordinals::default();
        all.into_iter().for_each(|ordinal| _ = ordinals.insert(ordinal));
        ordinals
    }
}

/// A set of places.
#[derive(Clone, Default)]
pub(crate) struct Marks(pub HashMap<SegmentId, Ordinals, foldhash::fast::FixedState>);

impl Marks {
    pub fn count(&self) -> u64 {
        self.0.values().map(|ordinals| ordinals.count() as u64).sum()
    }

    pub fn contains(&self, place: Place) -> bool {
        let (segment, ordinal) = split(place);
        let word = self.0.get(&segment).and_then(|ordinals| ordinals.0.get(ordinal / 64));
        word.is_some_and(|word| word & (1 << (ordinal % 64)) != 0)
    }

    pub fn remove(&mut self, place: Place) {
        let (segment, ordinal) = split(place);
        if let Some(word) = self.0.get_mut(&segment).and_then(|ordinals| ordinals.0.get_mut(ordinal / 64)) {
            *word &= !(1 << (ordinal % 64));
        }
    }

    /// Returns whether the place is new.
    fn insert(&mut self, place: Place) -> bool {
        let (segment, ordinal) = split(place);
        self.0.entry(segment).or_default().insert(ordinal)
    }
}

/// Picks the nodes to read and rehash. Others are read only to find their children.
pub(crate) type Inspects<'a> = &'a (dyn Fn(&Link) -> bool + Sync);

/// A node that has been reached.
#[derive(Clone)]
pub(crate) struct Reached {
    pub link: Link,
    /// The path to its parent, and its index there. A root has none.
    within: Option<(Arc<[u32]>, u32)>,
}

impl Reached {
    /// The index of each child on the way from the root.
    pub fn path(&self) -> Vec<u32> {
        self.within.iter().flat_map(|(above, index)| above.iter().chain([index])).copied().collect()
    }
}

/// What one task found in its nodes.
#[derive(Default)]
struct Findings {
    nodes: u64,
    bytes: u64,
    /// The children that were not marked: those that need no reading, and those that do.
    ends: Vec<Place>,
    unread: Vec<Reached>,
    failed: Vec<(Reached, Error)>,
}

pub(crate) struct Walk<'a> {
    core: &'a Core,
    /// `None` if it only marks.
    inspects: Option<Inspects<'a>>,
    /// Hears how many nodes have been reached so far.
    pub gauge: &'a dyn Fn(u64),
    reached: u64,
    marks: Marks,
    /// Marked, and still to be read. The last go first, so that a walk goes down before it goes on.
    unread: Vec<Reached>,
    pub aside: SetAside,
    set_aside: Vec<Tree>,
    pub nodes_read: u64,
    pub bytes_read: u64,
    /// Whether any damage so far was more than a failed read.
    pub has_wrong_bytes: bool,
}

impl<'a> Walk<'a> {
    pub fn marking(core: &'a Core) -> Walk<'a> {
        Walk { inspects: None, ..Walk::inspecting(core, &|_| false) }
    }

    pub fn inspecting(core: &'a Core, inspects: Inspects<'a>) -> Walk<'a> {
        let (reached, marks, unread, nodes_read, bytes_read) = Default::default();
        Walk {
            core,
            inspects: Some(inspects),
            gauge: &|_| (),
            reached,
            marks,
            unread,
            aside: SetAside::default(),
            set_aside: Vec::new(),
            nodes_read,
            bytes_read,
            has_wrong_bytes: false,
        }
    }

    /// Starts with the `marks` of some whole trees, and so goes into none of them.
    pub fn after(self, marks: Marks) -> Walk<'a> {
        Walk { reached: marks.count(), marks, ..self }
    }

    /// Adds trees to be marked. They may wait for others, so that many small ones share a round.
    pub fn mark(&mut self, trees: &[Tree]) -> Result<()> {
        trees.iter().for_each(|tree| self.start_from(*tree));
        self.read_while(NODES_PER_ROUND, &mut |_, error| Err(error))
    }

    /// Adds a record's trees. Those that are set aside wait for [`mark_set_aside`](Walk::mark_set_aside).
    pub fn mark_record(&mut self, name: &[u8], record: &Record) -> Result<()> {
        if !self.aside.holds(name, record) {
            return self.mark(&record.trees);
        }
        self.set_aside.extend(&record.trees);
        Ok(())
    }

    /// Marks what can be read of the trees that are set aside, and gives the segments of what cannot. They come
    /// last, so that damage which another tree shares is still an error.
    pub fn mark_set_aside(&mut self) -> Result<BTreeSet<SegmentId>> {
        self.read_while(1, &mut |_, error| Err(error))?;
        let mut segments = BTreeSet::new();
        for tree in std::mem::take(&mut self.set_aside) {
            segments.extend(self.find_damage(tree)?.iter().map(|node| split(node.link.place).0));
        }
        Ok(segments)
    }

    /// All that the trees reach. Damage is an error, since it hides what lies below.
    pub fn into_marks(mut self) -> Result<Marks> {
        self.read_while(1, &mut |_, error| Err(error))?;
        Ok(self.marks)
    }

    /// Walks what no earlier tree reached of this one, and returns the damaged nodes in the tree's order.
    pub fn find_damage(&mut self, tree: Tree) -> Result<Vec<Reached>> {
        let (mut damaged, mut has_wrong_bytes) = (Vec::new(), false);
        self.start_from(tree);
        self.read_while(1, &mut |node, error| {
            damaged.push(node);
            has_wrong_bytes |= error.is_damage();
            if error.is_unreadable() { Ok(()) } else { Err(error) }
        })?;
        self.has_wrong_bytes |= has_wrong_bytes;
        damaged.sort_by_cached_key(Reached::path);
        Ok(damaged)
    }

    /// Unmarks a node of `tree` and those above it, so that the next tree to reach it finds it too.
    pub fn forget_way_to(&mut self, tree: Tree, node: &Reached) -> Result<()> {
        let way = self.core.way_down(tree, &node.path())?;
        way.iter().for_each(|link| self.marks.remove(link.place));
        Ok(())
    }

    fn start_from(&mut self, tree: Tree) {
        if let Some(link) =
            tree.root().filter(|link| self.reach(link.place) && must_read(self.inspects, link))
        {
            self.unread.push(Reached { link, within: None });
        }
    }

    /// Returns whether the place is new.
    fn reach(&mut self, place: Place) -> bool {
        let is_new = self.marks.insert(place);
        self.reached += u64::from(is_new);
        is_new
    }

    /// Runs rounds for as long as at least `fewest` nodes are unread.
    fn read_while(
        &mut self,
        fewest: usize,
        on_failure: &mut dyn FnMut(Reached, Error) -> Result<()>,
    ) -> Result<()> {
        while self.unread.len() >= fewest {
            let mut round = self.unread.split_off(self.unread.len().saturating_sub(NODES_PER_ROUND));
            round.sort_unstable_by_key(|node| node.link.place.0);
            let (core, inspects, marks) = (self.core, self.inspects, &self.marks);
            let tasks = round.chunks(NODES_PER_TASK).collect_vec();
            for found in map_batch(&tasks, |nodes| read(core, inspects, marks, nodes)) {
                self.nodes_read += found.nodes;
                self.bytes_read += found.bytes;
                found.failed.into_iter().try_for_each(|(node, error)| on_failure(node, error))?;
                found.ends.into_iter().for_each(|place| _ = self.reach(place));
                for node in found.unread {
                    if self.reach(node.link.place) {
                        self.unread.push(node);
                    }
                }
            }
            (self.gauge)(self.reached);
        }
        Ok(())
    }
}

impl Core {
    /// The links from the root of `tree` along `path`, of which the last is not read.
    pub fn way_down(&self, tree: Tree, path: &[u32]) -> Result<Vec<Link>> {
        let mut way = Vec::from_iter(tree.root());
        for &index in path {
            let parent = way.last().map(|link| self.load(link)).transpose()?;
            way.extend(parent.and_then(|parent| parent.children().nth(index as usize)));
        }
        Ok(way)
    }
}

/// Reads `nodes` from the disk, past the cache.
fn read(core: &Core, inspects: Option<Inspects>, marks: &Marks, nodes: &[Reached]) -> Findings {
    let mut found = Findings::default();
    let mut nodes = nodes.iter().collect_vec();
    if inspects.is_none() {
        skim(core, marks, &mut nodes, &mut found);
    }
    let links = nodes.iter().map(|node| node.link).collect_vec();
    let rehashes = inspects.is_some_and(|inspects| links.iter().any(inspects));
    let loaded = core.load_many(&links, |node| if rehashes { rehash(node) } else { Ok(node) });
    for (reached, loaded) in nodes.into_iter().zip(loaded) {
        let checked = loaded.and_then(|node| match &reached.within {
            Some((above, _)) if above.len() >= MAX_DEPTH => Err(damaged(&node, "it lies too deep")),
            _ => Ok(node),
        });
        let node = match checked {
            Ok(node) => node,
            Err(error) => {
                found.failed.push((reached.clone(), error));
                continue;
            }
        };
        found.nodes += 1;
        found.bytes += node.canonical().len() as u64;
        if !reached.link.has_children() {
            continue;
        }
        let path = Arc::<[u32]>::from(reached.path());
        for (index, link) in (0..).zip(node.children()).filter(|(_, link)| !marks.contains(link.place)) {
            if must_read(inspects, &link) {
                found.unread.push(Reached { link, within: Some((path.clone(), index)) });
            } else {
                found.ends.push(link.place);
            }
        }
    }
    found
}

/// Takes the sound parents of plain leaves out of `nodes`. Marking needs only their children's places, and they are
/// nearly all that it reads.
fn skim(core: &Core, marks: &Marks, nodes: &mut Vec<&Reached>, found: &mut Findings) {
    let is_plain = |node: &&Reached| (node.link.level, node.link.kind) == (1, Kind::Keys);
    let mut plain = nodes.extract_if(.., |node| is_plain(node)).map(Some).collect_vec();
    let links = plain.iter().flatten().map(|node| node.link).collect_vec();
    core.visit_stored(&links, |index, stored| {
        if let Some(places) = Entry::places(stored, &links[index]) {
            found.ends.extend(places.into_iter().filter(|place| !marks.contains(*place)));
            plain[index] = None;
        }
    });
    nodes.extend(plain.into_iter().flatten());
}

fn must_read(inspects: Option<Inspects>, link: &Link) -> bool {
    link.has_children() || inspects.is_some_and(|inspects| inspects(link))
}

fn damaged(node: &Node, reason: &'static str) -> Error {
    larch_tree::Error::Damaged { hash: node.hash(), reason }.into()
}

fn rehash(node: Node) -> Result<Node> {
    if Node::from_canonical(node.canonical().clone())?.hash() != node.hash() {
        return Err(damaged(&node, "its bytes have another hash"));
    }
    Ok(node)
}
