//! The spans of keys that a run's entries name by number. A page of them has each key as a change to the one before.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const PER_PAGE: u64 = 64;

/// The keys from the first up to the second, which is not among them.
pub type Span = (Bytes, Bytes);

/// For each key, how much it shares with the one before and how much follows.
#[derive(Default, Serialize, Deserialize)]
pub struct SpanPage {
    lengths: Vec<(usize, usize)>,
    endings: Vec<u8>,
}

fn shared(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// The least key that comes after `key`.
pub fn after(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// The shortest start of `high` that is above `low`.
pub fn between(low: &[u8], high: &Bytes) -> Bytes {
    high.slice(..=shared(low, high))
}

impl SpanPage {
    pub fn of(spans: &[Span]) -> SpanPage {
        let (mut page, mut last) = (SpanPage::default(), &[][..]);
        for key in spans.iter().flat_map(|(start, end)| [start, end]) {
            let kept = shared(last, key);
            page.lengths.push((kept, key.len() - kept));
            page.endings.extend_from_slice(&key[kept..]);
            last = key;
        }
        page
    }

    /// The spans at some ascending places in the page.
    pub fn pick(&self, places: impl Iterator<Item = usize>) -> impl Iterator<Item = Option<Span>> {
        let (mut key, mut endings, mut read) = (Vec::new(), &self.endings[..], 0);
        let mut key_at = move |place: usize| {
            for &(kept, added) in self.lengths.get(read..=place)? {
                key.truncate(kept);
                key.extend_from_slice(endings.split_off(..added)?);
            }
            read = place + 1;
            Some(Bytes::copy_from_slice(&key))
        };
        places.map(move |place| key_at(2 * place).zip(key_at(2 * place + 1)))
    }
}
