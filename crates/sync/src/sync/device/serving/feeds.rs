//! Which linked devices have news. Each has a *feed*: its ranges, the slice that it was last given, and what mainline
//! has done to those ranges since. A step costs only the feeds that it touches.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_history::MainlineId;
use larch_tree::Coverage;

use super::range_index::RangeIndex;
use crate::exchange::slices::{Held, SliceName};

/// Pushes are made together, so a larger change would keep the others waiting. The device asks for that itself.
const MOST_BYTES_PUSHED: usize = 128 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedId(u64);

/// A mainline, and the length of its ledger.
pub type Position = (MainlineId, u64);

/// `L` is whatever reaches a device.
pub struct Feeds<L> {
    all: BTreeMap<FeedId, Feed<L>>,
    by_key: RangeIndex<FeedId>,
    by_name: BTreeSet<(String, FeedId)>,
    touches: BTreeMap<FeedId, Touch>,
    /// The feeds have been touched by every step up to this one. `None` while there are none.
    position: Option<Position>,
    opened: u64,
}

struct Feed<L> {
    link: L,
    name: String,
    keys: Coverage,
    /// The slice that the device was last given. `None` during a round, and after one that could not give it any.
    given: Option<Held>,
    /// The slice that the device says it has. It says so once for each push, so a slow device gets fewer and larger ones.
    ready: Option<SliceName>,
}

struct Touch {
    /// The length of the ledger before the first step that touched the feed.
    from: u64,
    /// The length of the ledger after the last step that touched the feed.
    through: u64,
    /// At least the keys whose state has changed, and their bytes. `None` if they are too many, or not known.
    changed: Option<(BTreeSet<Bytes>, usize)>,
}

/// A device that is waiting for news, and has some.
pub struct Due<L> {
    pub link: L,
    /// What it holds, and in order at least the keys that have changed since. `None` if it must ask for its slice.
    pub small_change: Option<(Held, Vec<Bytes>)>,
}

impl<L> Default for Feeds<L> {
    fn default() -> Self {
        let (all, by_key, by_name, touches) = Default::default();
        Feeds { all, by_key, by_name, touches, position: None, opened: 0 }
    }
}

impl<L: Clone> Feeds<L> {
    pub fn next_id(&mut self) -> FeedId {
        self.opened += 1;
        FeedId(self.opened)
    }

    /// The server has reached `now`, or gone beyond it.
    pub fn open(&mut self, id: FeedId, name: &str, link: L, now: Position) {
        self.all.insert(
            id,
            Feed { link, name: name.into(), keys: Coverage::default(), given: None, ready: None },
        );
        self.by_name.insert((name.into(), id));
        self.position.get_or_insert(now);
    }

    pub fn close(&mut self, id: FeedId) {
        let Some(feed) = self.all.remove(&id) else { return };
        self.by_key.remove(id, &feed.keys);
        self.by_name.remove(&(feed.name, id));
        self.touches.remove(&id);
        self.position.take_if(|_| self.all.is_empty());
    }

    /// Call it before reading the mainline to cut from, so that the feed misses no later step.
    pub fn begin_round(&mut self, id: FeedId, keys: Coverage) {
        let Some(feed) = self.all.get_mut(&id) else { return };
        if feed.keys != keys {
            self.by_key.remove(id, &feed.keys);
            self.by_key.insert(id, &keys);
        }
        (feed.keys, feed.given, feed.ready) = (keys, None, None);
        self.touches.remove(&id);
    }

    pub fn note_given(&mut self, id: FeedId, slice: Held) {
        if let Some(feed) = self.all.get_mut(&id) {
            feed.given = Some(slice);
        }
    }

    /// True if it may have news waiting.
    pub fn note_ready(&mut self, id: FeedId, holds: SliceName) -> bool {
        if let Some(feed) = self.all.get_mut(&id) {
            feed.ready = Some(holds);
        }
        self.touches.contains_key(&id)
    }

    pub fn given(&self, id: FeedId) -> Option<&Held> {
        self.all.get(&id)?.given.as_ref()
    }

    pub fn position(&self) -> Option<Position> {
        self.position
    }

    /// Ends the touching of the feeds for a step.
    pub fn advance(&mut self, from: Position, to: Position) {
        if self.position == Some(from) {
            self.position = Some(to);
        }
    }

    /// `bytes` are those of the key's old and new states, or 0 for a write that may have changed nothing.
    pub fn touch_key(&mut self, through: u64, key: &[u8], bytes: usize) {
        for id in self.by_key.holders_of(key) {
            let touch = touch(&mut self.touches, id, self.position, through);
            if let Some((keys, all_bytes)) = touch.changed.as_mut().filter(|_| bytes > 0) {
                keys.insert(Bytes::copy_from_slice(key));
                *all_bytes += bytes;
            }
            touch.changed.take_if(|(_, bytes)| *bytes > MOST_BYTES_PUSHED);
        }
    }

    pub fn touch_author(&mut self, through: u64, name: &str) {
        for (_, id) in self.by_name.range((name.into(), FeedId(0))..=(name.into(), FeedId(u64::MAX))) {
            touch(&mut self.touches, *id, self.position, through);
        }
    }

    /// For a change whose keys are not listed.
    pub fn touch_widely(&mut self, through: u64, id: FeedId) {
        if self.all.contains_key(&id) {
            touch(&mut self.touches, id, self.position, through).changed = None;
        }
    }

    /// For a step that cannot be followed, or may concern any device.
    pub fn touch_all(&mut self) {
        self.touches =
            self.all.keys().map(|&id| (id, Touch { from: 0, through: u64::MAX, changed: None })).collect();
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Each feed, with its keys unless it is known to have news.
    pub fn with_keys_if_quiet(&self) -> Vec<(FeedId, Option<Coverage>)> {
        Vec::from_iter(
            self.all.iter().map(|(&id, feed)| (id, (!self.has_news(id)).then(|| feed.keys.clone()))),
        )
    }

    fn has_news(&self, id: FeedId) -> bool {
        self.given(id)
            .zip(self.touches.get(&id))
            .is_some_and(|(given, touch)| touch.through > given.slice.of.commits)
    }

    /// Takes the news of the devices that are waiting, if `admit` gives something for them. Also says whether it
    /// has refused any.
    pub fn take_due<T>(&mut self, mut admit: impl FnMut(&L) -> Option<T>) -> (Vec<(Due<L>, T)>, bool) {
        let (mut due, mut has_refused) = (Vec::new(), false);
        self.touches.retain(|&id, touch| {
            let Some(Feed { link, given: Some(given), ready, .. }) = self.all.get_mut(&id) else {
                return true;
            };
            if touch.through <= given.slice.of.commits {
                return false;
            }
            let Some(holds) = *ready else { return true };
            let Some(pass) = admit(link) else {
                has_refused = true;
                return true;
            };
            // A round can end in the middle of a step, whose net change leaves out a key that has since gone back.
            let is_from_its_slice = holds == given.name() && touch.from >= given.slice.of.commits;
            let changed = touch.changed.take().filter(|_| is_from_its_slice);
            let small_change = changed.map(|(keys, _)| (given.clone(), Vec::from_iter(keys)));
            due.push((Due { link: link.clone(), small_change }, pass));
            // Until it has been given another, it lacks something.
            self.all.entry(id).and_modify(|feed| (feed.given, feed.ready) = (None, None));
            false
        });
        (due, has_refused)
    }

    /// The devices whose slice is that of a later mainline than it names, with that mainline.
    pub fn level(&self) -> impl Iterator<Item = (&L, Position)> {
        self.all.iter().filter_map(|(&id, feed)| {
            let (given, position) = (feed.given.as_ref()?, self.position?);
            (position.1 > given.slice.of.commits && !self.has_news(id)).then_some((&feed.link, position))
        })
    }
}

fn touch(
    touches: &mut BTreeMap<FeedId, Touch>,
    id: FeedId,
    from: Option<Position>,
    through: u64,
) -> &mut Touch {
    let from = from.map_or(0, |(_, commits)| commits);
    let touch =
        touches.entry(id).or_insert_with(|| Touch { from, through, changed: Some(Default::default()) });
    touch.through = touch.through.max(through);
    touch
}

#[cfg(test)]
mod tests {
    use larch_history::{Mainline, Slice, Whole};
    use larch_tree::{Hash, KeyRange};

    use super::*;

    fn slice(commits: u64) -> Held {
        let of = Whole { id: Mainline::default().id(), ledger: Hash([0; 32]), commits, next_height: 1 };
        Held { slice: Slice { of, coverage: Coverage::default() }, stamp: Hash([0; 32]) }
    }

    fn at(commits: u64) -> Position {
        (Mainline::default().id(), commits)
    }

    /// Devices `a` and `b` hold those prefixes of a mainline of 10 commits, and are waiting.
    fn two_feeds() -> (Feeds<&'static str>, [FeedId; 2]) {
        let mut feeds = Feeds::default();
        let ids = ["a", "b"].map(|name| {
            let id = feeds.next_id();
            feeds.open(id, name, name, at(10));
            feeds.begin_round(id, KeyRange::prefix(name.as_bytes()).into());
            feeds.note_given(id, slice(10));
            feeds.note_ready(id, slice(10).name());
            id
        });
        (feeds, ids)
    }

    /// Each device, with how many keys it is pushed.
    fn due(feeds: &mut Feeds<&'static str>) -> Vec<(&'static str, Option<usize>)> {
        let (due, _) = feeds.take_due(|_| Some(()));
        due.into_iter().map(|(it, ())| (it.link, it.small_change.map(|(_, keys)| keys.len()))).collect()
    }

    #[test]
    fn only_a_later_write_in_its_ranges_or_its_own_commit_is_news() {
        let (mut feeds, _) = two_feeds();
        feeds.touch_key(10, b"a1", 5);
        feeds.touch_key(11, b"c1", 5);
        assert_eq!(due(&mut feeds), []);
        feeds.touch_key(12, b"a2", 5);
        feeds.touch_key(12, b"a3", 0);
        feeds.touch_author(12, "b");
        assert_eq!(due(&mut feeds), [("a", Some(1)), ("b", Some(0))]);
    }

    #[test]
    fn changes_gather_until_the_device_has_taken_the_last_push() {
        let (mut feeds, [a, _]) = two_feeds();
        feeds.touch_key(11, b"a1", 5);
        assert_eq!(due(&mut feeds), [("a", Some(1))]);
        feeds.advance(at(10), at(11));
        feeds.note_given(a, slice(11));
        for (through, key) in [(12, b"a2"), (13, b"a3")] {
            feeds.touch_key(through, key, 5);
            assert_eq!(due(&mut feeds), []);
        }
        assert!(feeds.note_ready(a, slice(11).name()));
        assert!(feeds.take_due(|_| None::<()>).1);
        assert_eq!(due(&mut feeds), [("a", Some(2))]);
    }

    #[test]
    fn a_device_asks_for_a_large_change_and_if_it_holds_another_slice() {
        let (mut feeds, [_, b]) = two_feeds();
        feeds.note_ready(b, slice(8).name());
        feeds.touch_key(11, b"a1", MOST_BYTES_PUSHED + 1);
        feeds.touch_key(11, b"b1", 5);
        assert_eq!(due(&mut feeds), [("a", None), ("b", None)]);
    }

    #[test]
    fn a_step_during_a_round_is_news_if_the_round_missed_any_of_it_and_is_pushed_only_if_all() {
        for (cut_at, expected) in [(10, vec![("a", Some(1))]), (11, vec![("a", None)]), (12, vec![])] {
            let (mut feeds, [a, _]) = two_feeds();
            feeds.begin_round(a, KeyRange::prefix(b"a").into());
            feeds.touch_key(12, b"a1", 5);
            assert_eq!(due(&mut feeds), []);
            feeds.note_given(a, slice(cut_at));
            feeds.note_ready(a, slice(cut_at).name());
            assert_eq!(due(&mut feeds), expected);
        }
    }
}
