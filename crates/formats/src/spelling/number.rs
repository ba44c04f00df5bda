//! Numbers that have been through a double, or have been printed with fifteen digits.

/// Spreadsheets keep this many digits of a number, and so does GDAL's CSV.
pub(crate) const KEPT_DIGITS: usize = 15;

pub(crate) fn parse(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.is_finite())
}

/// Significant digits.
pub(crate) fn digits(number: &str) -> usize {
    let mantissa = number.split(['e', 'E']).next().unwrap_or(number);
    mantissa.trim_matches(['-', '+', '0', '.']).bytes().filter(u8::is_ascii_digit).count()
}

pub(crate) fn is_whole(number: &str) -> bool {
    let digits = number.strip_prefix(['-', '+']).unwrap_or(number);
    !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether it has a plus or a leading zero, which no program adds.
pub(crate) fn is_padded(number: &str) -> bool {
    matches!(number.trim_start_matches('-').as_bytes(), [b'+', ..] | [b'0', b'0'..=b'9', ..])
}

pub(crate) fn is_same(new_text: &str, old_text: &str) -> bool {
    let (Some(new), Some(old)) = (parse(new_text), parse(old_text)) else { return new_text == old_text };
    let is_cut_short = digits(old_text) > KEPT_DIGITS
        && digits(new_text) <= KEPT_DIGITS
        && (new - old).abs() < last_kept_digit(old);
    if is_whole(new_text) && is_whole(old_text) {
        // Whole numbers are compared exactly, since long ids can share a double. GDAL clamps them to 64 bits.
        let clamped = old_text.parse::<i128>().map(|old| old.clamp(i64::MIN.into(), i64::MAX.into()));
        let is_equal = [old_text.parse(), clamped].contains(&new_text.parse());
        return is_cut_short || new_text == old_text || (is_equal && new_text.parse::<i128>().is_ok());
    }
    is_cut_short || new == old
}

/// GDAL prints a coordinate with fifteen digits or fifteen decimals, and then drops a last digit that
/// follows a run of zeros or nines.
pub(crate) fn is_same_coordinate(new_text: &str, old_text: &str) -> bool {
    let (Some(new), Some(old)) = (parse(new_text), parse(old_text)) else { return new_text == old_text };
    let is_printed = |text: String| parse(&text) == Some(new);
    new == old
        || is_printed(format!("{old:.15}"))
        || (digits(new_text) <= KEPT_DIGITS && is_printed(format!("{old:.14e}")))
        || (digits(new_text) + 5 <= digits(&old.to_string())
            && (new - old).abs() < (10.0 * last_kept_digit(old)).max(1e-14))
        // A tie may have been rounded the other way.
        || is_same(new_text, &old.to_string())
}

fn last_kept_digit(number: f64) -> f64 {
    10f64.powi(number.abs().log10().floor() as i32 + 1 - KEPT_DIGITS as i32)
}
