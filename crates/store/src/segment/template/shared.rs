//! Finding the texts that occur in all of some strings, in the same order.

use super::MOST_GAPS;

/// Anything shorter saves less than the lengths of one more gap cost.
const SEED: usize = 3;
const LONGEST_TEXT: usize = u8::MAX as usize;
/// How far a search looks. This keeps the work linear when the strings share nothing.
const REACH: usize = 256;

/// Strings, each cut into the same texts and its own gaps: text, gap, text, gap...
pub(super) struct Template<'a> {
    pub texts: Vec<&'a [u8]>,
    /// Gap by gap, and within that string by string.
    pub gaps: Vec<&'a [u8]>,
}

impl<'a> Template<'a> {
    /// Greedy, from the left: each text starts at the first three bytes of the first string that all have.
    pub fn of(mut rests: Vec<&'a [u8]>) -> Template<'a> {
        let mut template =
            Template { texts: Vec::with_capacity(16), gaps: Vec::with_capacity(16 * rests.len()) };
        template.take_text(&mut rests);
        let mut starts = Vec::with_capacity(rests.len());
        while template.texts.len() < MOST_GAPS - 1 && find_shared(&rests, &mut starts) {
            template.take_gaps(&mut rests, starts.iter().copied());
            template.take_text(&mut rests);
        }
        let ending = common_ending(&rests);
        if ending > 0 {
            let starts: Vec<usize> = rests.iter().map(|rest| rest.len() - ending).collect();
            template.take_gaps(&mut rests, starts.into_iter());
            template.take_text(&mut rests);
        }
        template.gaps.extend(rests);
        template
    }

    fn take_text(&mut self, rests: &mut [&'a [u8]]) {
        let length = common_start(rests);
        self.texts.push(&rests[0][..length]);
        rests.iter_mut().for_each(|rest| *rest = &rest[length..]);
    }

    fn take_gaps(&mut self, rests: &mut [&'a [u8]], lengths: impl Iterator<Item = usize>) {
        for (rest, length) in rests.iter_mut().zip(lengths) {
            let gap;
            (gap, *rest) = rest.split_at(length);
            self.gaps.push(gap);
        }
    }
}

fn common_start(strings: &[&[u8]]) -> usize {
    let first = &strings[0][..strings[0].len().min(LONGEST_TEXT)];
    let shorten = |length: usize, other: &&[u8]| match other.starts_with(&first[..length]) {
        true => length,
        false => first.iter().zip(*other).take_while(|(a, b)| a == b).count(),
    };
    strings[1..].iter().fold(first.len(), shorten)
}

fn common_ending(strings: &[&[u8]]) -> usize {
    strings[1..].iter().fold(strings[0].len().min(LONGEST_TEXT), |length, other| {
        strings[0].iter().rev().zip(other.iter().rev()).take(length).take_while(|(a, b)| a == b).count()
    })
}

/// Fills `starts` with where the first seed that all of `rests` hold begins in each.
fn find_shared(rests: &[&[u8]], starts: &mut Vec<usize>) -> bool {
    rests[0].array_windows().take(REACH).enumerate().any(|(start, seed)| {
        starts.clear();
        starts.push(start);
        starts.extend(rests[1..].iter().map_while(|rest| find(rest, seed)));
        if starts.len() < rests.len() {
            return false;
        }
        // A gap can spell a later text by chance. Then the seed comes again, nearer to where the others have it.
        let usual = starts.iter().sum::<usize>() / starts.len();
        let again = find(&rests[0][start + 1..], seed).map(|further| start + 1 + further);
        again.is_none_or(|again| 2 * again.abs_diff(usual) >= start.abs_diff(usual))
    })
}

/// Tries eight places at once. Strings here are too short to repay a vector search for its set-up.
fn find(text: &[u8], seed: &[u8; SEED]) -> Option<usize> {
    const ONES: u64 = u64::MAX / 255;
    let (text, mut start) = (&text[..text.len().min(REACH)], 0);
    while let Some(block) = text[start..].first_chunk::<{ 7 + SEED }>() {
        let words = block.array_windows().zip(seed);
        let unlike =
            words.fold(0, |all, (word, &byte)| all | u64::from_le_bytes(*word) ^ (ONES * u64::from(byte)));
        // The lowest bit of this is in the lowest byte of `unlike` that is zero.
        let zeros = unlike.wrapping_sub(ONES) & !unlike & (ONES << 7);
        if zeros != 0 {
            return Some(start + zeros.trailing_zeros() as usize / 8);
        }
        start += 8;
    }
    Some(start + text[start..].array_windows().position(|window| window == seed)?)
}
