//! Probabilities to log-odds and back, from tables built with integers.

/// Log-odds are in 256ths of a nat, and within this of zero.
const LIMIT: i32 = 2047;

static COST: [u16; 1024] = cost_table();
static SQUASH: [u16; 4096] = squash_table();
static STRETCH: [i16; 4096] = stretch_table();

/// A 16-bit probability.
#[inline(always)]
pub fn squash(log_odds: i32) -> i32 {
    SQUASH[(log_odds.clamp(-LIMIT, LIMIT) + 2048) as usize].into()
}

/// The log-odds of a 32-bit probability.
#[inline(always)]
pub fn stretch(probability: u32) -> i32 {
    STRETCH[(probability >> 20) as usize].into()
}

/// What coding `bit` takes, in 256ths of a bit.
#[inline(always)]
pub fn cost(chance_of_one: u32, bit: bool) -> i32 {
    COST[(std::hint::select_unpredictable(bit, chance_of_one, 65536 - chance_of_one) >> 6) as usize % 1024]
        .into()
}

const fn cost_table() -> [u16; 1024] {
    let (mut table, mut at) = ([0; 1024], 0);
    while at < 1024 {
        // Each squaring of the mantissa gives one more bit of its logarithm.
        let chance = 2 * at as u64 + 1;
        let (mut log, mut mantissa, mut round) = (chance.ilog2(), chance << (30 - chance.ilog2()), 0);
        while round < 8 {
            mantissa = (mantissa * mantissa) >> 30;
            let carry = mantissa >> 31;
            (log, mantissa) = (2 * log + carry as u32, mantissa >> carry);
            round += 1;
        }
        table[at] = (11 * 256 - log) as u16;
        at += 1;
    }
    table
}

const fn squash_table() -> [u16; 4096] {
    const ONE: u64 = 1 << 32;
    /// e to the power of -1/256.
    const STEP: u64 = 4_278_222_805;
    let (mut table, mut odds_against, mut at) = ([0; 4096], ONE, 0);
    while at < 2048 {
        let probability = (ONE << 16) / (ONE + odds_against);
        table[2048 + at] = probability as u16;
        table[2048 - at] = (65536 - probability) as u16;
        odds_against = odds_against * STEP / ONE;
        at += 1;
    }
    table
}

const fn stretch_table() -> [i16; 4096] {
    let (squash, mut table) = (squash_table(), [0; 4096]);
    let (mut at, mut log_odds) = (0, 1);
    while at < 4096 {
        while log_odds < 4095 && (squash[log_odds] as usize) < at * 16 + 8 {
            log_odds += 1;
        }
        table[at] = log_odds as i16 - 2048;
        at += 1;
    }
    table
}
