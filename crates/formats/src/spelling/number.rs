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

/// A shapefile keeps fifteen decimals. Of a smaller number that leaves so little that a person may have written it.
pub(crate) fn is_cut_to_decimals(new_text: &str, old_text: &str) -> bool {
    let Some((new, old)) = parse(new_text).zip(parse(old_text)) else { return false };
    (1e-9..1.0).contains(&old.abs()) && parse(&format!("{old:.15}")) == Some(new)
}

/// Whether `new_text` is `old_text` rounded as programs do unasked: by a spreadsheet to a few digits and an exponent, or to
/// nine digits or more, and by pandas or a shapefile to ten decimals or more.
pub(crate) fn is_rounded(new_text: &str, old_text: &str) -> bool {
    let Some((new, old)) = parse(new_text).zip(parse(old_text)) else { return false };
    let (mantissa, exponent) = new_text.split_once(['e', 'E']).unwrap_or((new_text, "0"));
    let decimals = mantissa.split_once('.').map_or(0, |(_, decimals)| decimals.len());
    let last_place = 10f64.powf(parse(exponent).unwrap_or_default() - decimals as f64);
    // A tie is a little more or less than a half in binary.
    let is_within = |place: f64| (new - old).abs() <= 0.5001 * place;
    !is_whole(new_text)
        && new != old
        && is_within(last_place)
        && (new_text.contains('E') || is_within(1e-10) || is_within(1e-8 * old.abs()))
}

/// Whether `new_text` is how the double that is nearest to the whole number `old_text` is printed.
pub(crate) fn has_been_a_double(new_text: &str, old_text: &str) -> bool {
    is_whole(old_text)
        && new_text != old_text
        && parse(old_text).is_some_and(|old| old.to_string() == new_text)
}

/// Whether a spreadsheet may make `new` of the plain number `old`, by showing it with a decimal comma or with groups of
/// thousands, or by taking its point for the start of such a group.
pub(crate) fn has_other_separators(new: &str, old: &str) -> bool {
    let Some(value) = parse(old) else { return false };
    let read = |point: char, between: char| {
        let (whole, decimals) = new.split_once(point).unwrap_or((new, "0"));
        let is_grouped = whole.split(between).skip(1).all(|group| group.len() == 3);
        let is_plain = !whole.contains(between) && (point == '.' || !new.contains(point));
        parse(&format!("{}.{decimals}", whole.replace(between, ""))).filter(|_| is_grouped && !is_plain)
    };
    let is_shown =
        |point| ".,' \u{a0}\u{202f}’".chars().any(|it| it != point && read(point, it) == Some(value));
    let without_point = old.split_once('.').filter(|(_, decimals)| decimals.len() == 3);
    let misread = without_point.and_then(|(whole, decimals)| parse(&[whole, decimals].concat()));
    ['.', ','].into_iter().any(is_shown) || (is_whole(new) && misread.is_some() && misread == parse(new))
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
        || (digits(new_text) >= KEPT_DIGITS.max(digits(old_text) + 3) && is_noise(new, old))
        // A tie may have been rounded the other way.
        || is_same(new_text, &old.to_string())
}

/// A file geodatabase keeps whole steps from an origin, such as -400 degrees, and adding that again changes the last digits.
pub(crate) fn is_noise(new: f64, old: f64) -> bool {
    const ORIGIN: f64 = 400.0;
    let is_such_a_sum = ((new + ORIGIN) - ORIGIN - new).abs() < 1e-15 || new.abs() > ORIGIN;
    is_such_a_sum && (new - old).abs() <= 1e-14 * old.abs().max(ORIGIN)
}

fn last_kept_digit(number: f64) -> f64 {
    10f64.powi(number.abs().log10().floor() as i32 + 1 - KEPT_DIGITS as i32)
}
