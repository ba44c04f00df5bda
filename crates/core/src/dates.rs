//! Times as users write them.

use jiff::Timestamp;

use crate::{Error, Result};

/// The Unix seconds of a time such as `2027-03-01T18:00:00+01:00`, or of the start of a date such as `2027-03-01` in UTC.
///
/// ```
/// assert_eq!(larchdb::parse_time("1970-01-02")?, 86_400);
/// assert_eq!(larchdb::parse_time("1970-01-02T00:00+01:00")?, 82_800);
/// assert!(larchdb::parse_time("1970-01-02T00:00").is_err());
/// # Ok::<(), larchdb::Error>(())
/// ```
pub fn parse_time(text: &str) -> Result<u64> {
    parse_moment(text).map(|(seconds, _)| seconds)
}

/// The same, with the microseconds if the text has a fraction.
pub(crate) fn parse_moment(text: &str) -> Result<(u64, Option<u64>)> {
    match text.parse::<Timestamp>().or_else(|_| format!("{text}T00:00Z").parse()) {
        Ok(time) => Ok((
            time.as_second().max(0) as u64,
            text.contains(['.', ',']).then(|| time.subsec_microsecond().max(0) as u64),
        )),
        Err(_) => Err(Error::Invalid(format!(
            "{text:.40?} is not a date such as 2027-03-01, or a time with its offset such as 2027-03-01T18:00:00Z"
        ))),
    }
}

/// The date of a time in Unix seconds, as [`parse_time`] takes it.
pub fn date_in_utc(seconds: u64) -> String {
    in_utc(seconds, "%F")
}

/// A time in Unix seconds, for people, such as `2027-03-01 17:42 UTC`.
pub fn minute_in_utc(seconds: u64) -> String {
    in_utc(seconds, "%F %R UTC")
}

/// One past the year 9999 is given as its number.
fn in_utc(seconds: u64, format: &str) -> String {
    let time = seconds.try_into().ok().and_then(|seconds| Timestamp::from_second(seconds).ok());
    time.map_or_else(|| seconds.to_string(), |time| time.strftime(format).to_string())
}
