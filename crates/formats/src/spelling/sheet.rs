//! Text that a spreadsheet would run or change, and the apostrophe that stops it.

use super::{date, number};
use crate::Format;

pub(super) const MONTHS: [&str; 12] =
    ["Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"];
/// No spreadsheet's number or date is longer.
const LONGEST_TYPED: usize = 64;
/// The characters that Excel and LibreOffice keep of a cell.
const LONGEST_CELLS: [usize; 2] = [32_767, 65_535];
/// What pandas reads as a missing value by default, apart from those that start with a sign.
const MISSING: [&str; 14] = [
    "#N/A", "#N/A N/A", "#NA", "1.#IND", "1.#QNAN", "<NA>", "N/A", "n/a", "NA", "NULL", "null", "NaN", "nan",
    "None",
];

/// Whether an export puts an apostrophe before `text`.
pub(crate) fn needs_guard(text: &str) -> bool {
    text.starts_with('\'') || is_at_risk(text)
}

/// The same for a key or a whole value, in which an import knows no respelling.
pub(crate) fn needs_guard_whole(text: &str) -> bool {
    needs_guard(text) || date::is_iso(text)
}

fn is_truth(text: &str) -> bool {
    ["true", "false"].iter().any(|word| text.eq_ignore_ascii_case(word))
}

/// What an apostrophe at the start of a table's cell means.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Guards {
    /// The table is a CSV export, so it is a guard.
    Exported,
    /// The table was made from an export of another format, so it is text.
    None,
    /// The table has no stamps. It is a guard before figures, and before text that needs one.
    Unknown,
}

impl Guards {
    /// For a table that was exported in `format`.
    pub fn of(format: Format) -> Guards {
        if format == Format::Csv { Guards::Exported } else { Guards::None }
    }

    #[inline]
    pub fn take_off(self, cell: &str) -> &str {
        let Some(rest) = cell.strip_prefix('\'') else { return cell };
        let text = rest.trim_start_matches('\'');
        let is_figures =
            !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit() || b".-/".contains(&byte));
        match self {
            Guards::Exported => rest,
            Guards::Unknown if is_figures || is_at_risk(text) => rest,
            _ => cell,
        }
    }
}

fn is_at_risk(text: &str) -> bool {
    text.starts_with(['\t', '\r', '\n'])
        || text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
        || MISSING.contains(&text)
        || ["inf", "infinity"].iter().any(|word| text.eq_ignore_ascii_case(word))
        || is_truth(text.trim())
        || (text.len() <= LONGEST_TYPED
            && text.bytes().any(|byte| byte.is_ascii_digit())
            && (is_odd_number(text)
                || is_day_and_month(text.trim())
                || is_special_number(text)
                || date::is_too_fine(text)))
}

/// An amount, a share, a fraction, a time or a date, which a spreadsheet saves in a form of its own. ISO dates and
/// times are left to it, since an import knows them again.
fn is_special_number(text: &str) -> bool {
    let is_known_word = |word: &str| {
        let is_month = |month: &&str| word.get(..3).is_some_and(|start| start.eq_ignore_ascii_case(month));
        ["", "am", "pm", "a", "p", "e", "t"].iter().any(|known| word.eq_ignore_ascii_case(known))
            || MONTHS.iter().any(is_month)
    };
    let mut words = text.split(|letter: char| !letter.is_alphabetic());
    if date::is_iso(text)
        || as_number(text).is_some()
        || text.starts_with(['[', '{'])
        || !words.all(is_known_word)
    {
        return false;
    }
    // Lots such as 106-54 and 12A-3 are safe, and common.
    let parts: Vec<_> = text.split('-').collect();
    let is_lot = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        && parts
            .iter()
            .all(|part| !part.is_empty() && part.bytes().filter(u8::is_ascii_alphabetic).count() < 2);
    let is_date = matches!(parts[..], [_, middle, _] if middle.parse().is_ok_and(|day: u8| day <= 31))
        && !text.contains(char::is_alphabetic);
    !is_lot || is_date || text.parse::<f64>().is_ok()
}

fn as_number(text: &str) -> Option<String> {
    let text = text.trim();
    text.starts_with(|first: char| first.is_ascii_digit() || "+-.".contains(first)).then_some(())?;
    let has_thousands = text.split('.').next()?.split(',').skip(1).all(|group| group.len() == 3);
    let plain = if has_thousands { text.replace(',', "") } else { text.into() };
    number::parse(&plain).map(|_| plain)
}

/// A number that would not be saved as it is written.
pub(crate) fn is_odd_number(text: &str) -> bool {
    let is_short_and_whole = text.len() <= 11 && text.bytes().all(|byte| byte.is_ascii_digit());
    if is_short_and_whole {
        return text.len() > 1 && text.starts_with('0');
    }
    // Excel shows a number of twelve digits with an exponent, and saves what it shows.
    as_number(text)
        .and_then(|plain| number::parse(&plain))
        .is_some_and(|n| text.len() > 11 || n.to_string() != text)
}

/// Excel reads `1-2`, `12-54` and `3/4` as dates.
fn is_day_and_month(text: &str) -> bool {
    let Some((first, second)) = text.split_once(['-', '/']) else { return false };
    let (Ok(a), Ok(b)) = (first.parse::<u16>(), second.parse::<u16>()) else { return false };
    let (is_month, is_year) = (|n| (1..=12).contains(&n), |n| n >= 1900);
    (is_month(a) && (b < 100 || is_year(b))) || (is_month(b) && ((1..=31).contains(&a) || is_year(a)))
}

/// Whether a program that took the text `old` for a number or a truth would write it as `new`.
pub(crate) fn may_become(old: &str, new: &str) -> bool {
    if is_truth(old) {
        return new == old.to_ascii_uppercase();
    }
    let Some((old, value)) = as_number(old).zip(number::parse(new)) else { return false };
    // pandas gives a column of whole numbers a decimal place if one of them is missing.
    let printed = new.strip_suffix(".0").filter(|_| !old.contains('.')).unwrap_or(new);
    (printed == value.to_string() || is_scientific(new)) && number::is_same(new, &old)
}

/// Whether a program that took the text `old` for something else may have written `new`, though a person may have too.
/// Only a table's cell is `untyped`.
pub(crate) fn may_be_misread(old: &str, new: &str, untyped: bool) -> bool {
    let without_zeros = |text: &str| {
        let number = as_number(text.trim_end_matches(['%', ' ']).trim_end_matches('.'))?;
        Some((number::parse(&number)?, text.ends_with('%')))
    };
    let has_gained_zeros =
        new.contains(".0") && without_zeros(old).is_some_and(|old| Some(old) == without_zeros(new));
    let has_gained_cents = [",00", ".00"]
        .iter()
        .any(|it| new.contains(it) && new.replacen(it, "", 1).replace('\u{a0}', " ") == old);
    date::may_be_misread(old, new)
        || (untyped && (has_gained_cents && number::parse(old).is_none() || date::may_be_made_of(old, new)))
        || (untyped && is_truth(old) && new.eq_ignore_ascii_case(old))
        || (untyped
            && matches!(
                (&old.to_ascii_uppercase()[..], new),
                ("WAHR" | "VRAI", "TRUE") | ("FALSCH" | "FAUX", "FALSE")
            ))
        || (untyped && (has_gained_zeros || (new.is_empty() && MISSING.contains(&old))))
}

/// Whether `cell` is what a spreadsheet keeps of a `stored` text that is too long for it, even if it has been edited, or
/// has lost its control characters too.
pub(crate) fn may_be_cut_from(cell: &str, stored: &str) -> bool {
    let letters = |text: &str| text.replace(|it: char| it.is_ascii_control(), "");
    let is_start = || {
        let (kept, all) = (letters(cell), letters(stored));
        // The control characters that it has lost were part of a full cell.
        let lost = (stored.len() - all.len()).saturating_sub(cell.len() - kept.len());
        let length = cell.encode_utf16().count();
        all.len() > kept.len()
            && all.starts_with(&kept)
            && LONGEST_CELLS.iter().any(|full| (length..=length + lost + 1).contains(full))
    };
    stored.len() >= LONGEST_CELLS[0] && !cell.is_empty() && (is_cut_short(cell, stored) || is_start())
}

/// Whether `cell` has just as many characters as Excel or LibreOffice keeps, and the `stored` text has more.
pub(crate) fn is_cut_short(cell: &str, stored: &str) -> bool {
    // A guard may have been one of them.
    let is_full = |count: usize| {
        LONGEST_CELLS.contains(&(count + usize::from(needs_guard(stored)))) || LONGEST_CELLS.contains(&count)
    };
    stored.len() > cell.len() && cell.len() + 1 >= LONGEST_CELLS[0] && is_full(cell.encode_utf16().count())
}

/// As in `2.67E-15`.
pub(crate) fn is_scientific(text: &str) -> bool {
    text.split_once(['e', 'E']).is_some_and(|(mantissa, exponent)| {
        let whole = mantissa.trim_start_matches('-').split('.').next().unwrap_or_default();
        whole.len() == 1
            && exponent.len() >= 3
            && exponent.starts_with(['+', '-'])
            && number::parse(text).is_some()
    })
}

/// Ids that a spreadsheet would turn into `id`, apart from those with leading zeros.
pub(crate) fn sources(id: &str) -> Vec<String> {
    let month = |name: &str| MONTHS.iter().position(|month| *month == name).map(|at| at as u32 + 1);
    if let Some((first, second)) = id.split_once('-')
        && let Some((month, other)) =
            month(first).zip(second.parse::<u32>().ok()).or(month(second).zip(first.parse().ok()))
    {
        return ['-', '/']
            .iter()
            .flat_map(|by| [format!("{month}{by}{other}"), format!("{other}{by}{month}")])
            .collect();
    }
    let Some(value) = number::parse(id).filter(|_| id.len() <= LONGEST_TYPED) else { return Vec::new() };
    let mut sources = Vec::new();
    if number::is_whole(id) {
        sources.push(format!("+{id}"));
    } else if id.ends_with(".0") || is_scientific(id) {
        sources.push(value.to_string());
    } else {
        sources.extend([format!("{id}0"), format!("{id}00")]);
    }
    // A map and lot such as 267E-17 is a number with an exponent.
    let scientific = format!("{value:e}");
    if let Some((mantissa, Ok(exponent))) =
        scientific.split_once('e').map(|(m, e)| (m.replace('.', ""), e.parse::<i32>()))
    {
        let exponent = exponent + 1 - mantissa.len() as i32;
        let spelt = |zeros: usize| format!("{mantissa}{}E{}", "0".repeat(zeros), exponent - zeros as i32);
        sources.extend((0..3).filter(|_| exponent != 0).map(spelt));
    }
    sources.retain(|source| source != id);
    sources
}
