//! Numbers and times, for people.

use itertools::Itertools;
use maud::{Markup, html};

pub use crate::minute_in_utc as minute;

pub fn number(value: u64) -> String {
    value.to_string().as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).join(",")
}

pub fn count(value: u64, noun: &str) -> String {
    format!("{} {noun}{}", number(value), if value == 1 { "" } else { "s" })
}

pub fn bytes(value: u64) -> String {
    let power = (value.max(1).ilog10() / 3).min(4);
    let scaled = value as f64 / 1000f64.powi(power as i32);
    let decimals = usize::from(power > 0 && scaled < 100.0);
    format!("{scaled:.decimals$} {}", ["B", "kB", "MB", "GB", "TB"][power as usize])
}

pub fn ago(now: u64, then: u64) -> String {
    match now.saturating_sub(then) / 60 {
        0 => "just now".into(),
        minutes @ ..120 => format!("{minutes} min ago"),
        minutes @ ..2880 => format!("{} h ago", minutes / 60),
        minutes => format!("{} days ago", number(minutes / 1440)),
    }
}

pub fn instant(seconds: u64) -> String {
    jiff::Timestamp::from_second(seconds as i64).unwrap_or_default().strftime("%F %T UTC").to_string()
}

/// In this machine's time zone, which it names.
pub fn time_of_day(seconds: u64) -> String {
    let time = jiff::Timestamp::from_second(seconds as i64).unwrap_or_default();
    time.to_zoned_datetime(jiff::tz::TimeZone::system()).strftime("%R %Z").to_string()
}

/// A message of the command line's, with a capital letter, and what it has in backticks as code.
pub fn sentence(message: &str) -> Markup {
    let first = message.chars().next().map_or(0, char::len_utf8);
    let message = message[..first].to_uppercase() + &message[first..];
    html! { @for (index, part) in message.split('`').enumerate() { @if index % 2 == 1 { code { (part) } } @else { (part) } } }
}
