//! Dates and times, in the spellings of ISO 8601, GDAL and spreadsheets.

use itertools::Itertools;

use super::sheet::MONTHS;

/// Nanoseconds in a millisecond, which is all that GDAL keeps of a time.
const MILLISECOND: u64 = 1_000_000;
const SECOND: u64 = 1000 * MILLISECOND;
const DAY: u64 = 86_400_000 * MILLISECOND;

/// A spreadsheet counts days from this one.
const SERIAL_ZERO: Day = (1899, 12, 30);

type Day = (u32, u32, u32);

#[derive(Clone, Copy, Default, PartialEq)]
struct Time {
    nanoseconds: u64,
    /// Minutes east of Greenwich.
    zone: Option<i32>,
}

struct Moment<'a> {
    /// None for a time alone, and two for `3/4/2007`.
    days: Vec<Day>,
    is_year_first: bool,
    time: Option<Time>,
    time_text: &'a str,
}

/// The ways in which dates with the year last are shown to be written.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Orders {
    month_first: bool,
    day_first: bool,
}

impl Orders {
    /// Learns from a cell that can be read in only one way. No country puts the month first between dots.
    pub fn learn(&mut self, cell: &[u8]) {
        let is_divider = |at: usize| cell.get(at).is_some_and(|byte| b"/.-".contains(byte));
        if !(is_divider(1) || is_divider(2)) || cell.iter().filter(|byte| b"/.-".contains(byte)).count() < 2 {
            return;
        }
        let Some(text) = str::from_utf8(cell).ok().filter(|text| parse(text).is_some()) else { return };
        let mut numbers = text.split(['/', '.', '-']).map(whole);
        let (Some(Some(first)), Some(Some(second))) = (numbers.next(), numbers.next()) else { return };
        self.month_first |= second > 12;
        self.day_first |= first > 12 || (second <= 12 && cell[..3].contains(&b'.'));
    }

    pub fn join(&mut self, other: Orders) {
        self.month_first |= other.month_first;
        self.day_first |= other.day_first;
    }

    /// The order in which `new` is the ISO date `old`, if in the other order it is another day.
    pub fn assumed(new: &str, old: &str) -> Option<Orders> {
        let (new, old) = (parse(new)?, parse(old).filter(|old| old.is_year_first)?);
        let [month_first, _] = new.days[..] else { return None };
        let month_first = month_first.1 == old.days.first()?.1;
        Some(Orders { month_first, day_first: !month_first })
    }
}

/// As in `2007-06-14`, `10:30` or `2007-06-14T10:30:00Z`.
pub(crate) fn is_iso(text: &str) -> bool {
    let has_form = |moment: Moment| match moment.days[..] {
        [] => text.as_bytes()[2] == b':' && moment.time.is_some_and(|time| time.nanoseconds < DAY),
        _ => moment.is_year_first && text.as_bytes()[4] == b'-',
    };
    !text.ends_with('M') && parse(text).is_some_and(has_form)
}

/// Whether `new` is just the day of the time `old`.
pub(crate) fn has_lost_its_time(new: &str, old: &str) -> bool {
    let Some((new, old)) = parse(new).zip(parse(old)) else { return false };
    new.time.is_none() && old.time.is_some_and(|time| time.nanoseconds > 0) && new.days == old.days
}

/// Whether `new` is the time `old` to the minute, and shows no seconds.
pub(crate) fn has_lost_its_seconds(new: &str, old: &str) -> bool {
    let Some((made, stored)) = parse(new).zip(parse(old)) else { return false };
    let minute = |moment: &Moment| moment.time.map(|time| (time.nanoseconds / (60 * SECOND), time.zone));
    let is_same_day =
        |(new, old): (&Day, &Day)| [old.0, old.0 % 100].contains(&new.0) && (new.1, new.2) == (old.1, old.2);
    made.time_text.matches(':').count() == 1
        && stored.time.is_some_and(|time| !time.nanoseconds.is_multiple_of(60 * SECOND))
        && minute(&made) == minute(&stored)
        && made.days.iter().cartesian_product(&stored.days).any(is_same_day)
}

/// Whether `old` is a date or a time whose first figure is `number`. GDAL keeps just that in a field that has both.
pub(crate) fn starts_with_figure(old: &str, number: &str) -> bool {
    let first = old.split(|letter: char| !letter.is_ascii_digit()).next().and_then(whole);
    parse(old).is_some() && first.is_some() && first == whole(number)
}

/// Whether a spreadsheet would round the time, or move it to the next day. One with a zone stays text there.
pub(crate) fn is_too_fine(text: &str) -> bool {
    let time = parse(text).and_then(|moment| moment.time).filter(|time| time.zone.is_none());
    time.is_some_and(|time| time.nanoseconds % SECOND > 0 || time.nanoseconds >= DAY)
}

/// Whether `new` is a date or a time that a program may have made of the text `old`. GDAL reads almost any three
/// figures as a date, such as `1-2-3`, and drops a zone that it has no place for. A spreadsheet rounds seconds.
pub(crate) fn may_be_misread(old: &str, new: &str) -> bool {
    let Some(made) = parse(new).filter(|made| made.time.is_none_or(|time| time.zone.is_none())) else {
        return false;
    };
    // A person who changes a figure, or AM to PM, leaves the form as it was.
    let form =
        |text: &str| String::from_iter(text.chars().map(|it| if it.is_alphanumeric() { '0' } else { it }));
    let clock = old.find(':').unwrap_or(old.len());
    let without_zone = &old[..old[clock..].find(['+', '-']).map_or(old.len(), |at| clock + at)];
    let has_its_figures = || {
        let (old, new) = (figures(without_zone)?, figures(new)?);
        let is_alike = |(old, new): (&u32, &u32)| old == new || *old.min(new) == old.max(new) % 100;
        let added = new.get(old.len()..).filter(|_| old.len() > 1)?;
        Some(old.iter().zip(&new).all(is_alike) && added.iter().all(|figure| *figure == 0))
    };
    let is_rounded = || {
        let instant = |moment: &Moment| {
            let day = moment.days.first().map_or(0, |day| day_number(*day));
            Some(i128::from(day) * i128::from(DAY) + i128::from(moment.time?.nanoseconds))
        };
        let unit = |moment: &Moment| {
            let nanoseconds = moment.time.unwrap_or_default().nanoseconds;
            (0..=9).rev().map(|power| 10u64.pow(power)).find(|unit| nanoseconds.is_multiple_of(*unit))
        };
        let stored = parse(old).filter(|_| is_too_fine(old))?;
        let apart = instant(&stored)?.abs_diff(instant(&made)?);
        Some(apart == 0 || (unit(&made)? > unit(&stored)? && apart < unit(&made)?.into()))
    };
    (form(old) != form(new) && has_its_figures() == Some(true)) || is_rounded() == Some(true)
}

/// Whether a spreadsheet in another language may have made the date `new` of the text `old`, as `01.05.05` of `Mai 5`.
pub(crate) fn may_be_made_of(old: &str, new: &str) -> bool {
    let groups =
        |text| str::split(text, |it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty()).collect_vec();
    let form = |text: &str| text.replace(|it: char| it.is_ascii_digit(), "");
    let (stored, made) = (groups(old), groups(new));
    let is_date = matches!(made.iter().map(|it| it.len()).collect_vec()[..], [2, 2, 2 | 4] | [4, 2, 2])
        && form(new).chars().all(|it| "./- ".contains(it));
    let has = |figure: &&str| {
        made.iter().any(|it| {
            whole(it)
                .zip(whole(figure))
                .is_some_and(|(it, own)| it == own || it.min(own) == it.max(own) % 100)
        })
    };
    // A person may well make `spring 2024` exact. A program gives `März 2024` the first of the month.
    let is_rough =
        old.contains(char::is_alphabetic) && matches!(stored[..], [year] if year.len() == 4) && !has(&"1");
    // A date that can be read is judged by its day.
    is_date
        && !is_rough
        && !(parse(old).is_some() && parse(new).is_some())
        && form(old) != form(new)
        && !form(old).is_empty()
        && (1..=3).contains(&stored.len())
        && stored.iter().all(has)
}

/// The numbers in a text that has no other words than a date or a time may.
fn figures(text: &str) -> Option<Vec<u32>> {
    let mut words = text.split(|letter: char| !letter.is_alphabetic());
    words
        .all(|word| ["", "T", "Z", "AM", "PM"].iter().any(|known| word.eq_ignore_ascii_case(known)))
        .then_some(())?;
    text.split(|letter: char| !letter.is_ascii_digit()).filter(|it| !it.is_empty()).map(whole).collect()
}

/// Only a spreadsheet puts the year last, so that is looked for only in a table's cell.
pub(crate) fn is_same(new: &str, old: &str, untyped: bool) -> bool {
    let Some(old) = parse(old) else { return false };
    if let (Some(serial), [day]) = (serial_number(new), &old.days[..]) {
        return untyped && old.time.is_none() && day_number(*day) - day_number(SERIAL_ZERO) == serial;
    }
    let Some(new) = parse(new) else { return false };
    let is_same_day = match (&new.days[..], &old.days[..]) {
        ([], []) => true,
        (new_days, [old_day]) if old.is_year_first => {
            (new.is_year_first || untyped)
                && new_days.iter().any(|&(year, month, day)| {
                    [old_day.0, old_day.0 % 100].contains(&year) && (month, day) == (old_day.1, old_day.2)
                })
        }
        (new_days, old_days) => untyped && !new.is_year_first && new_days == old_days,
    };
    let (new_time, old_time) = (new.time.unwrap_or_default(), old.time.unwrap_or_default());
    let is_rounded = new_time.nanoseconds % MILLISECOND == 0
        && new_time.nanoseconds.abs_diff(old_time.nanoseconds) < MILLISECOND;
    let is_same_clock = is_rounded || new_time.nanoseconds == old_time.nanoseconds;
    // A GeoPackage has every time in UTC, so one with no zone comes back with a Z.
    let is_same_zone = new_time.zone == old_time.zone || (new_time.zone, old_time.zone) == (Some(0), None);
    let instant = |moment: &Moment, time: Time| {
        let minutes = day_number(*moment.days.first()?) * 24 * 60 - i64::from(time.zone?);
        Some(minutes * 60_000 + (time.nanoseconds / MILLISECOND) as i64)
    };
    let has_seconds = new.time_text.split(['+', '-']).next().is_some_and(|it| it.matches(':').count() == 2);
    (is_same_day && is_same_clock && is_same_zone)
        // Programs move a time to their own zone, and show its seconds. Without those it may be a span, such as 10:30-12:00.
        || (!is_same_zone && (new_time.zone == Some(0) || has_seconds) && instant(&new, new_time).is_some_and(|at| Some(at) == instant(&old, old_time)))
}

/// An edited date in the spelling of `example`, if that is an ISO date. It fails if day and month could be swapped.
pub(crate) fn respell(new: &str, example: &str) -> Result<Option<String>, ()> {
    let is_iso = |old: &Moment| old.is_year_first && example.as_bytes().get(4) == Some(&b'-');
    let Some(old) = parse(example).filter(is_iso) else { return Ok(None) };
    let Some(new) = parse(new) else { return serial_number(new).map_or(Ok(None), |_| Err(())) };
    let (year, month, day) = match new.days[..] {
        [] => return Ok(None),
        [day] if day.0 >= 1000 => day,
        _ => return Err(()),
    };
    let date = format!("{year:04}-{month:02}-{day:02}");
    let Some(time) = new.time.filter(|time| old.time.is_some() || *time != Time::default()) else {
        return Ok(Some(date));
    };
    if new.time_text.ends_with('M') {
        return Ok(None);
    }
    let clock = new.time_text.split(['Z', '+', '-']).next().unwrap_or_default();
    let zero = if clock.find(':') == Some(1) { "0" } else { "" };
    let zone = match time.zone {
        None => String::new(),
        Some(0) if !example.ends_with("+00:00") => "Z".into(),
        Some(zone) => {
            format!("{}{:02}:{:02}", if zone < 0 { '-' } else { '+' }, zone.abs() / 60, zone.abs() % 60)
        }
    };
    Ok(Some(format!("{date}{}{zero}{clock}{zone}", if example.contains(' ') { ' ' } else { 'T' })))
}

/// A date in a cell that has lost its format.
fn serial_number(text: &str) -> Option<i64> {
    whole(text).filter(|_| text.len() == 5).map(i64::from)
}

/// As in `14 Jun 2007` or `14-Jun-07`.
fn day_with_a_name(text: &str) -> Option<Day> {
    let [day, month, year] = text.split([' ', '-']).collect::<Vec<_>>()[..] else { return None };
    Some((
        whole(year)?,
        MONTHS.iter().position(|name| *name == month)? as u32 + 1,
        whole(day).filter(|day| (1..=31).contains(day))?,
    ))
}

fn parse(text: &str) -> Option<Moment<'_>> {
    if text.len() > 40 || !text.starts_with(|first: char| first.is_ascii_digit()) {
        return None;
    }
    if let Some(time) = parse_time(text) {
        return Some(Moment { days: Vec::new(), is_year_first: false, time: Some(time), time_text: text });
    }
    if let Some(day) = day_with_a_name(text) {
        return Some(Moment { days: vec![day], is_year_first: false, time: None, time_text: "" });
    }
    let (date, time_text) = text.split_once(['T', ' ']).unwrap_or((text, ""));
    let time = if time_text.is_empty() { None } else { Some(parse_time(time_text)?) };
    let parts: Vec<_> = date.split(['-', '/', '.']).collect();
    let [first, second, third] = parts[..] else { return None };
    let (a, b, c) = (whole(first)?, whole(second)?, whole(third)?);
    let is_year_first = first.len() == 4;
    let mut days = match (is_year_first, third.len()) {
        (true, 2) if second.len() == 2 => vec![(a, b, c)],
        (true, _) if date.contains('/') => vec![(a, b, c)],
        (false, 4) => vec![(c, a, b), (c, b, a)],
        (false, 2) if date.contains('/') => vec![(c, a, b), (c, b, a)],
        _ => return None,
    };
    days.dedup();
    days.retain(|(_, month, day)| (1..=12).contains(month) && (1..=31).contains(day));
    (!days.is_empty()).then_some(Moment { days, is_year_first, time, time_text })
}

fn parse_time(text: &str) -> Option<Time> {
    let (clock, suffix) = text.split_at(text.find(['Z', '+', '-', ' ']).unwrap_or(text.len()));
    let (clock, fraction) = clock.split_once('.').unwrap_or((clock, "0"));
    let mut parts = clock.split(':').map(|part| whole(part).filter(|&n| part.len() <= 2 && n <= 60));
    // Programs write minutes and seconds with two digits.
    clock.split(':').skip(1).all(|part| part.len() == 2).then_some(())?;
    let (hour, minute, second) = (parts.next()??, parts.next()??, parts.next().unwrap_or(Some(0))?);
    let (hour, zone) = match suffix {
        "" => (hour, None),
        " AM" => (hour % 12, None),
        " PM" => (hour % 12 + 12, None),
        "Z" => (hour, Some(0)),
        _ => {
            let digits = suffix.strip_prefix(['+', '-'])?.replace(':', "");
            let zone = whole(&format!("{digits:0<4}")).filter(|_| matches!(digits.len(), 2 | 4))? as i32;
            (hour, Some((zone / 100 * 60 + zone % 100) * if suffix.starts_with('-') { -1 } else { 1 }))
        }
    };
    let seconds = u64::from((hour * 60 + minute) * 60 + second);
    let nanoseconds = seconds * 1_000_000_000 + u64::from(whole(&format!("{fraction:0<9}"))?);
    (parts.next().is_none() && hour <= 24 && fraction.len() <= 9).then_some(Time { nanoseconds, zone })
}

fn whole(digits: &str) -> Option<u32> {
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}

/// Days since a fixed one. Counting years from March puts the leap day last.
fn day_number((year, month, day): Day) -> i64 {
    let (year, month) = (i64::from(year) - i64::from(month < 3), i64::from(month + 9) % 12);
    year * 365 + year / 4 - year / 100 + year / 400 + (153 * month + 2) / 5 + i64::from(day)
}
