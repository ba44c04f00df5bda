//! Which keys of a version cannot be read.

use std::fmt;
use std::ops::Bound;

use bytes::Bytes;
use larch_history::{Change, Ledger, Mainline, Version};
use larch_store::{Damage, Session};
use larch_tree::{KeyRange, Kind, Link, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::{unless_damaged, with_updates};
use crate::replica::{current, retained};
use crate::{Result, tables};

/// The keys above `after`, up to and including `through`. An end that is `None` is open.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    after: Option<Bytes>,
    through: Option<Bytes>,
}

impl Gap {
    pub fn may_meet(&self, range: &KeyRange) -> bool {
        let is_below = self.through.as_ref().is_some_and(|last| range.starts_after(last));
        let is_above =
            self.after.as_ref().is_some_and(|after| range.ends_before(&[after, &[0][..]].concat()));
        !is_below && !is_above
    }

    pub fn keys(&self) -> KeyRange {
        KeyRange {
            start: self.after.clone().map_or(Bound::Unbounded, Bound::Excluded),
            end: self.through.clone().map_or(Bound::Unbounded, Bound::Included),
        }
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match (
            self.after.as_deref().map(<[u8]>::escape_ascii),
            self.through.as_deref().map(<[u8]>::escape_ascii),
        ) {
            (Some(after), Some(through)) => write!(out, "keys after \"{after}\" up to \"{through}\""),
            (Some(after), None) => write!(out, "keys after \"{after}\""),
            (None, Some(through)) => write!(out, "keys up to \"{through}\""),
            (None, None) => out.write_str("any key"),
        }
    }
}

/// Where `version` is damaged, in order of their starts. Nodes that `base` has too are not looked at.
pub fn unreadable(nodes: &dyn Nodes, base: Version, version: Version) -> Result<Vec<Gap>> {
    let mut gaps = Vec::new();
    for (base, tree) in [(base.contents, version.contents), (base.conflicts, version.conflicts)] {
        gaps.extend(Search::through(nodes, base, tree)?.gaps);
    }
    // Long sides are not stored in the order of their keys.
    if gaps.is_empty() && base.long_sides != version.long_sides {
        let mut after = None;
        for entry in version.conflicts.range(nodes, KeyRange::ALL) {
            let (key, entry) = entry?;
            if unless_damaged(version.conflict(nodes, &entry))?.is_none() {
                gaps.push(Gap { after, through: Some(key.clone()) });
            }
            after = Some(key);
        }
    }
    gaps.sort();
    Ok(gaps)
}

/// The nodes that `base` lacks and that cannot be read, as a peer is asked for them. It looks first in that `record`.
pub fn damage_in(nodes: &dyn Nodes, base: Tree, root: Tree, record: &Bytes) -> Result<Vec<Damage>> {
    let damage = |(link, path)| Damage { link, root, path, record: record.clone() };
    Ok(Search::through(nodes, base, root)?.damaged.into_iter().map(damage).collect())
}

/// `version` in nodes that can all be read, if it differs from the sound `base` in none that cannot.
pub fn readable_version(session: &Session, base: Version, version: Version) -> Result<Option<Version>> {
    let gaps = unreadable(session, base, version)?;
    if gaps.is_empty() {
        return Ok(Some(version));
    }
    let change = Change { before: base, after: version };
    let made =
        around(&gaps).into_iter().try_fold(base, |made, keys| with_updates(session, made, change, keys))?;
    Ok((made == version).then_some(made))
}

/// The same for a ledger.
pub fn readable_ledger(session: &Session, ledger: Ledger) -> Result<Option<Ledger>> {
    if let Some(kept) = tables::LEDGERS.get(session, &ledger.hash())? {
        return Ok(Some(kept.ledger));
    }
    let [base, version] = [current(session)?.mainline.ledger, ledger]
        .map(|it| Version { contents: it.0, ..Version::default() });
    Ok(unreadable(session, base, version)?.is_empty().then_some(ledger))
}

/// The same for a mainline.
pub fn readable_mainline(session: &Session, mainline: Mainline) -> Result<Option<Mainline>> {
    if let Some(kept) = retained(session, mainline.id())? {
        return Ok(Some(kept));
    }
    let version = readable_version(session, current(session)?.mainline.version, mainline.version)?;
    Ok(version
        .zip(readable_ledger(session, mainline.ledger)?)
        .map(|(version, ledger)| Mainline { version, ledger }))
}

/// The keys in none of `gaps`.
pub fn around(gaps: &[Gap]) -> Vec<KeyRange> {
    let (mut ranges, mut after) = (Vec::new(), None);
    for gap in gaps {
        if gap.after > after {
            ranges.push(Gap { after: after.clone(), through: gap.after.clone() }.keys());
        }
        if gap.through.is_none() {
            return ranges;
        }
        after = after.max(gap.through.clone());
    }
    ranges.push(Gap { after, through: None }.keys());
    ranges
}

struct Search<'a> {
    nodes: &'a dyn Nodes,
    base: Tree,
    path: Vec<u32>,
    gaps: Vec<Gap>,
    damaged: Vec<(Link, Vec<u32>)>,
}

impl<'a> Search<'a> {
    fn through(nodes: &'a dyn Nodes, base: Tree, tree: Tree) -> Result<Search<'a>> {
        let mut search = Search { nodes, base, path: Vec::new(), gaps: Vec::new(), damaged: Vec::new() };
        tree.root().map_or(Ok(()), |root| search.descend(root, Gap::default())).map(|()| search)
    }

    fn descend(&mut self, link: Link, keys: Gap) -> Result<()> {
        if self.is_in_base(&link, &keys)? {
            return Ok(());
        }
        let Some(node) = unless_damaged(self.nodes.read(&link).map_err(Into::into))? else {
            if self.gaps.last() != Some(&keys) {
                self.gaps.push(keys);
            }
            self.damaged.push((link, self.path.clone()));
            return Ok(());
        };
        let mut children = Vec::new();
        if link.kind == Kind::Value {
            children.extend(node.children().map(|part| (part, keys.clone())));
        } else {
            let mut after = keys.after;
            for index in 0..node.entry_count() {
                let through = Some(Bytes::copy_from_slice(node.key(index)));
                children
                    .extend(node.child(index).map(|child| (child, Gap { after, through: through.clone() })));
                after = through;
            }
        }
        for (step, (child, keys)) in (0..).zip(children) {
            self.path.push(step);
            self.descend(child, keys)?;
            self.path.pop();
        }
        Ok(())
    }

    /// Whether the way to the node's last key leads through the same node in the base. A sound copy of it
    /// at another place does not count, since a diff may still open this one.
    fn is_in_base(&self, wanted: &Link, keys: &Gap) -> Result<bool> {
        let mut next = self.base.root();
        while let Some(link) = next {
            let is_above =
                link.kind != Kind::Value && (link.level > wanted.level || wanted.kind == Kind::Value);
            let Some(key) = keys.through.as_ref().filter(|_| is_above) else {
                return Ok((link.hash, link.place) == (wanted.hash, wanted.place));
            };
            let node = self.nodes.read(&link)?;
            next = (0..node.entry_count())
                .find(|&index| node.key(index) >= &key[..])
                .and_then(|index| node.child(index));
        }
        Ok(false)
    }
}
