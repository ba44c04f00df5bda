//! The bytes of a commit, which are the same in its id, on disk and on the wire.
//!
//! A commit of format 1 starts with its height, which is never zero. Any other starts with a zero, goes on
//! as format 1 does, and ends with what format 2 adds. So no stored commit ever has to be rewritten.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Commit, Rules, Summary};

const FORMAT_2: u32 = 0;
/// The zero, the height, the summary, the rest of format 1, and what format 2 adds.
const MOST_PARTS: usize = 5;

impl Serialize for Commit {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Commit {
            mainline, ledger, parents, change, bulk, merges_fields, writes_off, certificate, ..
        } = self;
        let rest = (mainline, ledger, parents, change, bulk, merges_fields, writes_off, certificate);
        match self.summary.split() {
            (summary, None) => (self.height, summary, rest).serialize(out),
            (summary, Some(added)) => {
                (FORMAT_2, self.height, summary, rest, (added, &self.rules, self.marks)).serialize(out)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Commit {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Commit, D::Error> {
        input.deserialize_tuple(MOST_PARTS, EitherFormat)
    }
}

struct EitherFormat;

impl<'de> Visitor<'de> for EitherFormat {
    type Value = Commit;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a commit")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Commit, A::Error> {
        let first = next(&mut parts)?;
        let height = if first == FORMAT_2 { next(&mut parts)? } else { first };
        let summary = next(&mut parts)?;
        let (mainline, ledger, parents, change, bulk, merges_fields, writes_off, certificate) =
            next(&mut parts)?;
        let (added, rules, marks) = if first == FORMAT_2 {
            next(&mut parts).map(|(added, rules, marks)| (Some(added), rules, marks))?
        } else {
            (None, Rules::default(), None)
        };
        Ok(Commit {
            height,
            summary: Summary::join(summary, added),
            mainline,
            ledger,
            parents,
            change,
            bulk,
            merges_fields,
            writes_off,
            certificate,
            rules,
            marks,
        })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| A::Error::custom("the commit ends too soon"))
}
