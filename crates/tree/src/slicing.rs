//! Cutting a tree down to some ranges, in time that follows the number of ranges and not of keys.
//!
//! The ranges are first laid out as whole subtrees, with loose entries at their edges. Then each level is cut anew
//! around whatever is loose, out to a firm cut that has an untouched node on both sides. Such a cut is still firm,
//! since a node is at least a [window](boundary::WINDOW) wide.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;

use crate::{
    Coverage, Hash, Link, Node, Nodes, Place, Result, Tree, boundary,
    node::{Draft, Entry, Run},
    nodes::read_one,
};

impl Tree {
    /// The tree of just the keys in `coverage`. It shares all its nodes with this one, but for a few at each edge.
    pub fn slice(self, nodes: &dyn Nodes, coverage: &Coverage) -> Result<Tree> {
        let Some(root) = self.top()? else { return Ok(self) };
        let (mut cutter, mut pieces) = (Cutter { nodes, places: HashMap::new(), level: 0 }, Vec::new());
        cutter.lay_out(&root, Bytes::new(), coverage, &mut pieces)?;
        loop {
            pieces = cutter.loosen(pieces, Towards::End)?;
            pieces = cutter.loosen(pieces, Towards::Start)?;
            let subtrees = cutter.cut(pieces)?;
            if subtrees.len() <= 1 {
                return Ok(subtrees.first().map_or(Tree::EMPTY, |only| Tree::from_root(only.link)));
            }
            pieces = subtrees.into_iter().map(|subtree| subtree.above(cutter.level)).collect();
            cutter.level += 1;
        }
    }

    /// Its first key that `coverage` lacks.
    pub fn first_outside(self, nodes: &dyn Nodes, coverage: &Coverage) -> Result<Option<Bytes>> {
        let mut strays = Coverage::all().without(coverage).ranges().flat_map(|gap| self.range(nodes, gap));
        Ok(strays.next().transpose()?.map(|(key, _)| key))
    }
}

enum Piece {
    /// Keys are left out here.
    Gap,
    /// An entry of the level that is being cut.
    Loose(Loose),
    Whole(Subtree),
}

struct Loose {
    key: Bytes,
    payload: Bytes,
    place: Option<Place>,
}

struct Subtree {
    last_key: Bytes,
    link: Link,
    /// Whether the cut after it is firm.
    firm: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Towards {
    Start,
    End,
}

impl Piece {
    fn of(node: &Node, index: usize) -> Piece {
        if node.level() == 0 {
            return Piece::loose(node, index);
        }
        let (link, firm) = node.branch(index);
        Piece::Whole(Subtree { last_key: node.shared_key(index), link, firm })
    }

    fn loose(node: &Node, index: usize) -> Piece {
        let place = node.child(index).map(|link| link.place);
        Piece::Loose(Loose { key: node.shared_key(index), payload: node.shared_payload(index), place })
    }
}

impl Subtree {
    /// What it is to the level above `level`.
    fn above(self, level: u8) -> Piece {
        if self.link.level > level {
            return Piece::Whole(self);
        }
        let payload = Bytes::copy_from_slice(&self.link.encode(self.firm));
        Piece::Loose(Loose { key: self.last_key, payload, place: Some(self.link.place) })
    }
}

struct Cutter<'a> {
    nodes: &'a dyn Nodes,
    /// Of the nodes that have been read. Most of them come out of the cutting as they were.
    places: HashMap<Hash, Place>,
    level: u8,
}

impl Cutter<'_> {
    fn read(&mut self, link: &Link) -> Result<Arc<Node>> {
        self.places.insert(link.hash, link.place);
        read_one(self.nodes, link)
    }

    /// Adds what `coverage` has of the subtree at `link`, which has no key below `floor`.
    fn lay_out(
        &mut self,
        link: &Link,
        mut floor: Bytes,
        coverage: &Coverage,
        pieces: &mut Vec<Piece>,
    ) -> Result<()> {
        let node = self.read(link)?;
        for index in 0..node.entry_count() {
            let last = node.shared_key(index);
            let span = coverage.first_beyond(&floor).filter(|(start, _)| *start <= last);
            match (Piece::of(&node, index), span) {
                (Piece::Whole(child), Some((start, end))) => {
                    if *start <= floor && end.as_ref().is_none_or(|end| last < *end) {
                        pieces.push(Piece::Whole(child));
                    } else {
                        self.lay_out(&child.link, floor, coverage, pieces)?;
                    }
                }
                (entry @ Piece::Loose(_), _) if coverage.contains(&last) => pieces.push(entry),
                _ => pieces.push(Piece::Gap),
            }
            floor = last;
        }
        Ok(())
    }

    /// Opens the level's nodes on one side of each gap or loose entry: one node, and then on to a firm cut.
    fn loosen(&mut self, mut ahead: Vec<Piece>, towards: Towards) -> Result<Vec<Piece>> {
        let in_turn = |node: &Node, piece: fn(&Node, usize) -> Piece| {
            let count = node.entry_count();
            let index = |step| if towards == Towards::End { step } else { count - 1 - step };
            Vec::from_iter((0..count).map(|step| piece(node, index(step))))
        };
        if towards == Towards::End {
            ahead.reverse();
        }
        // Going towards the start, only the next node says whether the cut that has been reached is firm.
        let (mut passed, mut must_open, mut may_stop) = (Vec::new(), false, false);
        while let Some(piece) = ahead.pop() {
            match piece {
                Piece::Whole(next) if must_open && next.link.level > self.level => {
                    ahead.extend(in_turn(&*self.read(&next.link)?, Piece::of).into_iter().rev());
                }
                Piece::Whole(next) if must_open && !(may_stop && next.firm) => {
                    passed.extend(in_turn(&*self.read(&next.link)?, Piece::loose));
                    may_stop = towards == Towards::Start;
                    must_open = may_stop || !next.firm;
                }
                piece => {
                    (must_open, may_stop) = (!matches!(piece, Piece::Whole(_)), false);
                    passed.push(piece);
                }
            }
        }
        if towards == Towards::Start {
            passed.reverse();
        }
        Ok(passed)
    }

    /// Makes nodes of each stretch of loose entries.
    fn cut(&self, pieces: Vec<Piece>) -> Result<Vec<Subtree>> {
        let (mut subtrees, mut stretch) = (Vec::new(), Vec::new());
        for piece in pieces {
            match piece {
                Piece::Gap => {}
                Piece::Loose(entry) => stretch.push(entry),
                Piece::Whole(subtree) => {
                    self.cut_stretch(&std::mem::take(&mut stretch), &mut subtrees)?;
                    subtrees.push(subtree);
                }
            }
        }
        self.cut_stretch(&stretch, &mut subtrees)?;
        Ok(subtrees)
    }

    fn cut_stretch(&self, stretch: &[Loose], subtrees: &mut Vec<Subtree>) -> Result<()> {
        let entries = Vec::from_iter(stretch.iter().map(|it| Entry {
            key: &it.key,
            payload: &it.payload,
            place: it.place,
        }));
        let weights = entries.iter().map(|entry| (entry.size(), boundary::priority(entry.key, self.level)));
        let mut first = 0;
        for boundary::Cut { after, firm } in boundary::cuts(&boundary::marks(weights)) {
            let runs = Vec::from_iter(entries[first..after].iter().map(Run::New));
            let node = Arc::new(Draft::of(self.level, &runs).finish()?);
            let place = match self.places.get(&node.hash()) {
                Some(place) => *place,
                None => self.nodes.write(std::slice::from_ref(&node))?[0],
            };
            subtrees.push(Subtree { last_key: stretch[after - 1].key.clone(), link: node.link(place), firm });
            first = after;
        }
        Ok(())
    }
}
