//! A set sketch: `c` words from which the holder of a similar set recovers up to `c` differences.
//!
//! A set is the polynomial `Π(1 - xz)` over the integers modulo a 16-bit prime, and its sketch is the first
//! `c` coefficients after the constant. Dividing one set's series by the other's cancels what they share.
//! The extended Euclidean algorithm turns the quotient back into a fraction whose numerator and denominator
//! have the unshared members as roots. Each side finds its own by trying its members, so nothing is factored.

const PRIME: u32 = 65_521;

/// Coefficients, lowest power first, with no zeros at the end.
type Polynomial = Vec<u32>;

/// The member that stands for a hash. Zero is left out because it would add no factor.
pub fn member(hash: u64) -> u16 {
    (hash % u64::from(PRIME - 1)) as u16 + 1
}

/// A sketch of `members` that can tell `capacity` differences. A replaced member counts as two.
pub fn sketch(members: &[u16], capacity: usize) -> Vec<u16> {
    let mut series = vec![0; capacity + 1];
    series[0] = 1;
    for &member in members {
        for power in (1..=capacity).rev() {
            series[power] = subtract(series[power], multiply(member.into(), series[power - 1]));
        }
    }
    words(&series)
}

/// The unshared members of two sets, each side's as a locator for [`locates`].
pub struct Unshared {
    pub sketched: Vec<u16>,
    pub own: Vec<u16>,
}

/// Compares a sketch of a set of `size` members with `own`. Past the sketch's capacity the result is `None`
/// or nonsense, which shows when a locator's length is not the number of members that it locates.
pub fn compare(sketch: &[u16], size: usize, own: &[u16]) -> Option<Unshared> {
    let capacity = sketch.len();
    if size.abs_diff(own.len()) > capacity {
        return None;
    }
    let mut quotient: Polynomial = [1].iter().chain(sketch).map(|&word| u32::from(word) % PRIME).collect();
    for &member in own {
        for power in 1..=capacity {
            quotient[power] = (quotient[power] + multiply(member.into(), quotient[power - 1])) % PRIME;
        }
    }
    let (numerator, denominator) = fraction(quotient, (capacity + size - own.len()) / 2);
    let constant = *denominator.first().filter(|&&constant| constant != 0)?;
    if numerator.len() + own.len() != denominator.len() + size || numerator.is_empty() {
        return None;
    }
    let scale = invert(constant);
    let locator = |of: Polynomial| words(&of.into_iter().map(|c| multiply(c, scale)).collect::<Vec<_>>());
    Some(Unshared { sketched: locator(numerator), own: locator(denominator) })
}

/// Whether `member` is one of those that `locator` stands for.
pub fn locates(locator: &[u16], member: u16) -> bool {
    locator.iter().fold(1, |sum, &word| (multiply(sum, member.into()) + u32::from(word)) % PRIME) == 0
}

/// The fraction that begins with `series` and whose numerator has at most this degree.
fn fraction(mut series: Polynomial, numerator_degree: usize) -> (Polynomial, Polynomial) {
    let mut modulus = vec![0; series.len()];
    modulus.push(1);
    trim(&mut series);
    let (mut earlier, mut later) = ((modulus, Vec::new()), (series, vec![1]));
    while let [.., leading] = later.0[..]
        && later.0.len() > numerator_degree + 1
    {
        let scale = invert(leading);
        while let [.., top] = earlier.0[..]
            && let Some(shift) = earlier.0.len().checked_sub(later.0.len())
        {
            let factor = multiply(top, scale);
            subtract_multiple(&mut earlier.0, &later.0, factor, shift);
            subtract_multiple(&mut earlier.1, &later.1, factor, shift);
        }
        std::mem::swap(&mut earlier, &mut later);
    }
    later
}

fn subtract_multiple(from: &mut Polynomial, other: &[u32], factor: u32, shift: usize) {
    from.resize(from.len().max(other.len() + shift), 0);
    for (target, &coefficient) in from[shift..].iter_mut().zip(other) {
        *target = subtract(*target, multiply(coefficient, factor));
    }
    trim(from);
}

fn trim(polynomial: &mut Polynomial) {
    while polynomial.pop_if(|top| *top == 0).is_some() {}
}

/// The constant term is always one, so it is not sent.
fn words(series: &[u32]) -> Vec<u16> {
    series[1..].iter().map(|&coefficient| coefficient as u16).collect()
}

fn subtract(a: u32, b: u32) -> u32 {
    (a + PRIME - b) % PRIME
}

fn multiply(a: u32, b: u32) -> u32 {
    a * b % PRIME
}

/// By Fermat's little theorem.
fn invert(a: u32) -> u32 {
    (0..16).rev().fold(1, |power, bit| {
        let squared = multiply(power, power);
        if (PRIME - 2) >> bit & 1 == 1 { multiply(squared, a) } else { squared }
    })
}
