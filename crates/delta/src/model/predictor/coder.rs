//! A range coder: a symbol is a share of a total.

/// Digits of this many bits leave the range at a time.
const DIGIT_BITS: u32 = 32;

/// The part of a total that stands for one symbol. It is never empty.
#[derive(Clone, Copy)]
pub struct Share {
    pub start: u32,
    pub end: u32,
}

/// One type for both directions, so that the model is written once.
pub struct Coder<'a> {
    /// While set, symbols teach the model and are neither written nor read.
    pub is_priming: bool,
    is_reader: bool,
    range: u64,
    /// When writing, the start of the range. When reading, how far into the range the input lies.
    point: u64,
    written: Vec<u32>,
    unread: &'a [u8],
}

impl<'a> Coder<'a> {
    pub fn writing() -> Self {
        Coder {
            is_priming: false,
            is_reader: false,
            range: u64::MAX,
            point: 0,
            written: Vec::new(),
            unread: &[],
        }
    }

    /// Past the end of `unread` come zeros.
    pub fn reading(unread: &'a [u8]) -> Self {
        let mut coder = Coder { is_reader: true, unread, ..Coder::writing() };
        coder.point = coder.next_digit() << DIGIT_BITS | coder.next_digit();
        coder
    }

    #[inline(always)]
    pub fn is_reading(&self) -> bool {
        self.is_reader && !self.is_priming
    }

    /// Writes `symbol`, or ignores it and reads one. `ends` holds the running total after each
    /// symbol, and `symbol_at` counts those that are at most its argument.
    #[inline(always)]
    pub fn symbol<T: Copy + Into<u32>>(
        &mut self,
        ends: &[T; 16],
        symbol: usize,
        symbol_at: impl FnOnce(u32) -> usize,
    ) -> (usize, Share) {
        let share = |symbol: usize| {
            let before = ends[symbol.wrapping_sub(1) % 16].into();
            Share { start: if symbol == 0 { 0 } else { before }, end: ends[symbol % 16].into() }
        };
        if self.is_priming {
            return (symbol, share(symbol));
        }
        let total = u64::from(ends[15].into());
        let unit = self.range / total;
        // The first symbol is the usual one, and needs no second division.
        let symbol = match self.is_reader {
            false => symbol,
            true if self.point < unit * u64::from(ends[0].into()) => 0,
            true => symbol_at((self.point / unit).min(total - 1) as u32),
        };
        let share = share(symbol);
        self.narrow(unit * u64::from(share.start), unit * u64::from(share.end - share.start));
        (symbol, share)
    }

    /// As `symbol`, for an alphabet of any size.
    pub fn item(
        &mut self,
        total: u32,
        item: usize,
        item_at: impl FnOnce(u32) -> usize,
        share_of: impl FnOnce(usize) -> Share,
    ) -> usize {
        if self.is_priming {
            return item;
        }
        let unit = self.range / u64::from(total);
        let item =
            if self.is_reader { item_at((self.point / unit).min(u64::from(total) - 1) as u32) } else { item };
        let share = share_of(item);
        self.narrow(unit * u64::from(share.start), unit * u64::from(share.end - share.start));
        item
    }

    /// The low `count` bits of `bits`, all equally likely.
    pub fn plain_bits(&mut self, count: u32, bits: u64) -> u64 {
        let (mut left, mut found) = (count, 0);
        while left > 0 {
            let now = left.min(16);
            left -= now;
            let (unit, most) = (self.range >> now, (1 << now) - 1);
            let part = if self.is_reading() { (self.point / unit).min(most) } else { bits >> left & most };
            if !self.is_priming {
                self.narrow(unit * part, unit);
            }
            found = found << now | part;
        }
        found
    }

    #[inline(always)]
    fn narrow(&mut self, start: u64, length: u64) {
        match self.is_reader {
            true => self.point -= start,
            false => self.advance(start),
        }
        self.range = length;
        if self.range >> DIGIT_BITS == 0 {
            self.shift();
        }
    }

    #[inline(always)]
    fn advance(&mut self, distance: u64) {
        let mut carries;
        (self.point, carries) = self.point.overflowing_add(distance);
        for digit in self.written.iter_mut().rev() {
            if !carries {
                break;
            }
            (*digit, carries) = digit.overflowing_add(1);
        }
    }

    #[inline(never)]
    fn shift(&mut self) {
        if !self.is_reader {
            self.written.push((self.point >> DIGIT_BITS) as u32);
        }
        self.point = self.point << DIGIT_BITS | self.next_digit();
        self.range <<= DIGIT_BITS;
    }

    fn next_digit(&mut self) -> u64 {
        (0..DIGIT_BITS / 8)
            .fold(0, |digit, _| digit << 8 | self.unread.split_off_first().map_or(0, |&b| u64::from(b)))
    }

    /// What was written, ended by as few bytes as will read back the same.
    pub fn finish(mut self) -> Vec<u8> {
        let to_round = (0..=8).map(|kept| self.point.wrapping_neg() & u64::MAX.unbounded_shr(8 * kept));
        self.advance(to_round.into_iter().find(|&distance| distance < self.range).unwrap_or(0));
        let digits = self.written.iter().flat_map(|digit| digit.to_be_bytes());
        let mut bytes: Vec<u8> = digits.chain(self.point.to_be_bytes()).collect();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        bytes
    }
}
