//! The rules that a commit names, beyond those of its format.
//!
//! Depots of different releases must reach the same mainline. So a replica stores and passes on a commit
//! whose rules it does not know, but never merges it.

use bytes::Bytes;
use larch_records::encoding::{decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Every rule that this release can merge by. A tag is never used for another rule.
const KNOWN: &[Known] = &[
    known::<SoundRecords>(),
    known::<CurrentSides>(),
    known::<OwnBases>(),
    known::<super::Stint>(),
    known::<EqualValues>(),
    known::<super::Purpose>(),
    known::<KeysHeld>(),
    known::<super::Footing>(),
    known::<SettledSides>(),
    known::<UndisputedFields>(),
    known::<Successions>(),
    known::<LastingDoubts>(),
    known::<super::saves::CarriesSaves>(),
    known::<super::Retraction>(),
    known::<MovedLand>(),
    known::<super::NamedSaves>(),
    known::<WholeLots>(),
    known::<DeletedFromAFile>(),
    known::<TypedGeometries>(),
];

/// A commit travels in one message. A rule that has more to say puts it in the commit's marks.
pub const MOST_RULE_BYTES: usize = 32 << 10;
const MOST_RULES: usize = 64;

/// A rule, with the data that a commit gives it.
pub trait Rule: Serialize + DeserializeOwned {
    const TAG: u32;
}

/// Rule 1, which every commit that merges by field names. It keeps that from making records which nobody meant:
///
/// - A write to one member of a GeoJSON geometry writes them all.
/// - A field that a write carried over from written-off work is that write's own, and so can be disputed.
/// - A record that would be too large leaves its latest writes as sides.
/// - A key that is marked [`Restate`](super::Mark::Restate) has the fields in that mark written too.
#[derive(Serialize, Deserialize)]
pub struct SoundRecords;

impl Rule for SoundRecords {
    const TAG: u32 = 1;
}

/// Rule 2, which every commit that merges by field names too, as does any that puts back a conflict of records:
///
/// - Where several fields are in dispute, a side has one of the latest values in each.
/// - A key that is marked [`Restate`](super::Mark::Restate) also has the fields written that its branch guessed wrongly.
/// - Each side of a put-back is judged by itself, so one that removes an object is at odds with any edit inside it.
/// - A put-back is no side against a write whose branch hid the edit that it withdraws.
#[derive(Serialize, Deserialize)]
pub struct CurrentSides;

impl Rule for CurrentSides {
    const TAG: u32 = 2;
}

/// Rule 3: a write that opens a conflict gives the value that it was made from, and that is the base. A commit with
/// such a write names it. So does a van's large commit from before rule 14.
#[derive(Serialize, Deserialize)]
pub struct OwnBases;

impl Rule for OwnBases {
    const TAG: u32 = 3;
}

/// Rule 5, which every commit that merges by field names: a field that only has another
/// [spelling](larch_formats::json::meaning) is not written. An earlier commit's respelling stays a write.
///
/// Rule 2's check of a guess also goes by all the writes before it, even once a later write has replaced them.
#[derive(Serialize, Deserialize)]
pub struct EqualValues;

impl Rule for EqualValues {
    const TAG: u32 = 5;
}

/// Rule 7: how many keys the branch had before a van's commit that deletes some. Depots weigh the deletions against that.
#[derive(Serialize, Deserialize)]
pub struct KeysHeld(pub u64);

impl Rule for KeysHeld {
    const TAG: u32 = 7;
}

/// Rule 10, for a resolution by field whose sides may owe something to a commit that is written off. Only such a commit
/// names it. The conflict then stays settled when the lost commit turns up:
///
/// - The resolution replaces a lost write's field that it was shown by way of an edit on top of that write.
/// - It does not keep a field of a withdrawn creation that no standing write was shown.
#[derive(Serialize, Deserialize)]
pub struct SettledSides;

impl Rule for SettledSides {
    const TAG: u32 = 10;
}

/// Rule 11, which every commit that merges by field names. It keeps an edit that nobody disputes in every side:
///
/// - Beside a deletion, a record has the fields that it would have had without the deletion.
/// - Edits to different fields make one side, even where each is at odds with a joined record.
///
/// A write to or from a record of very many fields is a write of the whole record.
/// Also, a field of a withdrawn creation that no standing write was shown does not dispute a deletion.
#[derive(Serialize, Deserialize)]
pub struct UndisputedFields;

impl Rule for UndisputedFields {
    const TAG: u32 = 11;
}

/// Rule 12, which a commit names if it writes a key of [lineage](super::superseded):
///
/// - A conflict with that write stays open if Larch 0.2 resolves it.
/// - A parent that the commit brings back is only one side, if somebody had deleted it without knowing of its split.
#[derive(Serialize, Deserialize)]
pub struct Successions;

impl Rule for Successions {
    const TAG: u32 = 12;
}

/// Rule 13, which every commit with a put-back names. The withdrawal of a twin's write puts that in doubt even after
/// a later write has replaced the twin's.
#[derive(Serialize, Deserialize)]
pub struct LastingDoubts;

impl Rule for LastingDoubts {
    const TAG: u32 = 13;
}

/// Rule 16, which a commit of Larch 0.4 names if it merges by field, writes a lineage or takes writes back. A write that gives a key other land
/// conflicts with each edit of the old land, if neither had seen the other. A write does that if:
///
/// - it changes the record's outline, even by a revert or a put-back;
/// - its commit also writes the key's lineage;
/// - it is taken back along with some lineage.
///
/// A deletion whose commit writes the key's lineage also conflicts with one whose commit does not.
#[derive(Serialize, Deserialize)]
pub struct MovedLand;

impl Rule for MovedLand {
    const TAG: u32 = 16;
}

/// Rule 18, which a commit names in the place of rule 16. A key stands for another lot once a commit writes its lineage, or
/// creates a feature there. Writes to different lots never combine:
///
/// - Such a write is of the whole record, and each edit that had not seen it is a side as its author wrote it.
/// - If a write with lineage is withdrawn, each write that was made on it is a side too, against what the key has without them.
/// - A child that one commit makes and deletes is in no change, but is marked as a join. That adds its absence as a side.
/// - A conflict between new records stays open if a van resolves it, and an earlier release's change made one of them.
///
/// Rule 16 still goes for outlines and deletions. But a withdrawal disputes only the edits that had seen its target, and
/// none if it just removes a side.
#[derive(Serialize, Deserialize)]
pub struct WholeLots;

impl Rule for WholeLots {
    const TAG: u32 = 18;
}

/// Rule 20, for a commit in which a file's deletion meets a lot that has left its key. It can only add that lot as a side,
/// but its author wants the other. So it is named on the deletion. The member that moved the lot is named on the record, if
/// that is the one which it found.
#[derive(Serialize, Deserialize)]
pub struct DeletedFromAFile;

impl Rule for DeletedFromAFile {
    const TAG: u32 = 20;
}

/// Rule 21, which every commit that merges by field names: an object with `type` and `coordinates` is a geometry only if
/// that type is one of GeoJSON's.
#[derive(Serialize, Deserialize)]
pub struct TypedGeometries;

impl Rule for TypedGeometries {
    const TAG: u32 = 21;
}

struct Known {
    tag: u32,
    is_sound: fn(&[u8]) -> bool,
}

const fn known<R: Rule>() -> Known {
    Known { tag: R::TAG, is_sound: |data| decode::<R>(data).is_ok_and(|rule| encode(&rule) == data) }
}

/// Tags in ascending order, each with its rule's data.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rules(Vec<(u32, Bytes)>);

impl Rules {
    /// How many this release can merge by. No release drops one.
    pub const KNOWN_COUNT: usize = KNOWN.len();

    /// Those that every commit names, if it merges by field.
    pub fn usual(merges_fields: bool) -> Rules {
        if merges_fields {
            Rules::default()
                .with(&SoundRecords)
                .with(&CurrentSides)
                .with(&EqualValues)
                .with(&UndisputedFields)
                .with(&TypedGeometries)
        } else {
            Rules::default()
        }
    }

    pub fn has<R: Rule>(&self) -> bool {
        self.0.iter().any(|(tag, _)| *tag == R::TAG)
    }

    pub fn get<R: Rule>(&self) -> Result<Option<R>> {
        self.0.iter().find(|(tag, _)| *tag == R::TAG).map(|(_, data)| decode(data)).transpose()
    }

    pub fn with<R: Rule>(mut self, rule: &R) -> Rules {
        self.0.retain(|(tag, _)| *tag != R::TAG);
        self.0.push((R::TAG, encode(rule)));
        self.0.sort();
        self
    }

    /// The tags of all that this release can merge by.
    pub fn known() -> impl Iterator<Item = u32> {
        KNOWN.iter().map(|known| known.tag)
    }

    pub fn tags(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|(tag, _)| *tag)
    }

    /// The tags that only a later release knows.
    pub fn unknown(&self) -> Vec<u32> {
        self.tags().filter(|tag| KNOWN.iter().all(|known| known.tag != *tag)).collect()
    }

    /// Checks a received list, so that no merge can fail on it.
    pub fn check(&self) -> Result<()> {
        let is_small = self.0.len() <= MOST_RULES
            && self.0.iter().map(|(_, data)| data.len()).sum::<usize>() <= MOST_RULE_BYTES;
        let is_sound = |(tag, data): &(u32, Bytes)| {
            KNOWN.iter().all(|known| known.tag != *tag || (known.is_sound)(data))
        };
        if is_small && self.0.is_sorted_by(|low, high| low.0 < high.0) && self.0.iter().all(is_sound) {
            Ok(())
        } else {
            Err(Error::Malformed("commit: its list of rules is unsound or too large".into()))
        }
    }
}
