//! What has followed each of the other contexts: small counts, three contexts to a cache line.

use std::hint::{black_box, select_unpredictable};

use fearless_simd::{prelude::*, u8x16};

const WAYS: usize = 3;

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Line {
    counts: [[u8; 16]; WAYS],
    heads: [Head; WAYS],
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(4))]
pub struct Head {
    tag: u16,
    /// How often the context was seen, up to 255, and with how many different symbols.
    pub uses: u8,
    pub variety: u8,
}

/// Where a context's counts are.
#[derive(Clone, Copy, Default)]
pub struct Spot {
    line: u32,
    way: u32,
}

pub struct Counts(Vec<Line>);

impl Counts {
    pub fn new(bits: u32) -> Counts {
        Counts(vec![Line::default(); 1 << bits])
    }

    #[inline(always)]
    fn home(&self, context: u64) -> usize {
        (context >> 42) as usize & (self.0.len() - 1)
    }

    /// Touches the lines of `contexts` with little between, so that their cache misses overlap.
    #[inline(always)]
    pub fn fetch(&self, contexts: &[u64]) {
        black_box(contexts.iter().fold(0, |sum, &context| sum ^ self.0[self.home(context)].heads[0].tag));
    }

    /// A new context takes the least used spot of its line. Whether it is new cannot be foreseen,
    /// so nothing here branches.
    #[inline(always)]
    pub fn find<S: Simd>(&mut self, simd: S, context: u64) -> (Spot, Head, u8x16<S>) {
        let (index, tag) = (self.home(context), (context >> 26) as u16);
        let line = &mut self.0[index];
        let rank = |way: usize| {
            let head = line.heads[way];
            select_unpredictable(head.tag == tag, 0, (u32::from(head.uses) + 1) << 2) | way as u32
        };
        let best = rank(0).min(rank(1)).min(rank(2));
        let (way, keep) = ((best as usize % 4).min(WAYS - 1), select_unpredictable(best < 4, u8::MAX, 0));
        let Head { uses, variety, .. } = line.heads[way];
        let head = Head { tag, uses: uses & keep, variety: variety & keep };
        let counts = u8x16::load_array_ref(simd, &line.counts[way]) & keep;
        (line.counts[way], line.heads[way]) =
            (counts.to_array(), Head { uses: head.uses.saturating_add(1), ..head });
        (Spot { line: index as u32, way: way as u32 }, head, counts)
    }

    /// `one_hot` is 1 at `symbol` and 0 elsewhere.
    #[inline(always)]
    pub fn observe<S: Simd>(&mut self, spot: Spot, symbol: usize, one_hot: u8x16<S>) {
        let (line, way) = (&mut self.0[spot.line as usize], spot.way as usize);
        let (count, head) = (line.counts[way][symbol % 16], &mut line.heads[way]);
        head.variety = head.variety.saturating_add(u8::from(count == 0));
        let mut counts = u8x16::load_array_ref(one_hot.simd, &line.counts[way]);
        if count == u8::MAX {
            counts >>= 1;
        }
        line.counts[way] = (counts + one_hot).to_array();
    }
}
