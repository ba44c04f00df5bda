//! What has followed each context so far.

use super::audit::Audit;

/// The chance of a one in the high 22 bits, offset by a half so that zero is a fresh counter, and
/// the number of observations in the low 10.
#[derive(Clone, Copy, Default)]
pub struct Counter(u32);

const COUNT_MASK: u32 = 1023;
const HALF: u32 = 1 << 31;

/// How many grades of confidence a count falls into.
pub const GRADES: usize = 8;

/// For each count: the step towards the next observation, in 65,536ths, and the grade.
static BY_COUNT: [(u16, u8); 1024] = {
    let (mut table, mut count) = ([(0, 0); 1024], 0);
    while count < 1024 {
        let grade = match count {
            0..=1 => 0,
            2 => 1,
            3..=4 => 2,
            5..=9 => 3,
            10..=24 => 4,
            25..=79 => 5,
            80..=299 => 6,
            _ => 7,
        };
        table[count] = (((2 << 16) / (2 * count + 3)) as u16, grade);
        count += 1;
    }
    table
};

impl Counter {
    /// As a fraction of 2 to the 32.
    #[inline(always)]
    pub fn probability(self) -> u32 {
        self.0 ^ HALF
    }

    /// As the coder takes it.
    #[inline(always)]
    pub fn chance_of_one(self) -> u32 {
        (self.probability() >> 16).max(1)
    }

    #[inline(always)]
    pub fn grade(self) -> usize {
        usize::from(BY_COUNT[(self.0 & COUNT_MASK) as usize].1) % GRADES
    }

    /// Whether one outcome is so likely that asking other contexts is not worth the time.
    #[inline(always)]
    pub fn is_sure(self) -> bool {
        const DOUBT: u32 = 1 << 24;
        self.probability().wrapping_add(DOUBT) < 2 * DOUBT
    }

    #[inline(always)]
    pub fn observe(&mut self, bit: bool) {
        let count = self.0 & COUNT_MASK;
        let probability = i64::from(self.probability() >> 10);
        let target = i64::from(bit) * ((1 << 22) - 1);
        let moved = probability + (((target - probability) * i64::from(BY_COUNT[count as usize].0)) >> 16);
        self.0 = ((moved as u32) << 10 | (count + 1).min(COUNT_MASK)) ^ HALF;
    }
}

/// The counters of one context, one for each fork of an alphabet. Number 0 is no fork: it holds a
/// tag of the context, and how often it was found.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Slot(pub [Counter; 16]);

pub struct Table {
    slots: Vec<Slot>,
    audits: Vec<Audit>,
}

impl Table {
    pub fn new(bits: u32) -> Table {
        Table { slots: vec![Slot::default(); 1 << bits], audits: vec![Audit::default(); 1 << bits] }
    }

    #[inline(always)]
    fn home(&self, context: u64) -> usize {
        (context >> 42) as usize & (self.slots.len() - 1)
    }

    /// Touches the slots of `contexts` with no branch between, so that their cache misses overlap.
    #[inline(always)]
    pub fn fetch(&self, contexts: &[u64]) {
        let head = |index: usize| self.slots[index].0[0].0;
        std::hint::black_box(
            contexts.iter().fold(0, |sum, &c| sum ^ head(self.home(c)) ^ head(self.home(c) ^ 1)),
        );
    }

    /// The index of the slot of `context`. A new context takes the less used of two slots.
    #[inline(always)]
    pub fn find(&mut self, context: u64) -> usize {
        let (first, tag) = (self.home(context), (context >> 10) as u32 | COUNT_MASK);
        let heads = [self.slots[first].0[0].0, self.slots[first ^ 1].0[0].0];
        let mut index = first ^ usize::from(heads[0] | COUNT_MASK != tag);
        if (heads[0] | COUNT_MASK != tag) & (heads[1] | COUNT_MASK != tag) {
            index = first ^ usize::from(heads[1] & COUNT_MASK < heads[0] & COUNT_MASK);
            self.slots[index] = Slot::default();
            self.slots[index].0[0].0 = tag & !COUNT_MASK;
        }
        let uses = &mut self.slots[index].0[0].0;
        *uses += u32::from(*uses & COUNT_MASK < COUNT_MASK);
        index
    }

    #[inline(always)]
    pub fn slot(&mut self, index: usize) -> &mut Slot {
        &mut self.slots[index]
    }

    #[inline(always)]
    pub fn audit(&mut self, index: usize) -> &mut Audit {
        if self.slots[index].0[0].0 & COUNT_MASK == 1 {
            self.audits[index] = Audit::default();
        }
        &mut self.audits[index]
    }
}
