//! When tonight began. Only the time of day tells a morning's call from an evening's, and nothing that the fleet does.

use jiff::Timestamp;
use jiff::tz::TimeZone;

pub const HOUR: u64 = 3600;
/// How far tonight reaches back on a machine with no time zone: over last night in the morning, and not the night before.
pub const RECENT_HOURS: u64 = 12;
/// From one noon to the next, when the clocks go back.
pub const LONGEST_NIGHT: u64 = 25 * HOUR;

/// In Unix seconds. The last hour always counts, so that a van which has just called is not missed at noon.
pub fn tonight_began(now: u64) -> u64 {
    began_in(TimeZone::system(), now)
}

fn began_in(zone: TimeZone, now: u64) -> u64 {
    let before = |hours| now.saturating_sub(hours * HOUR);
    last_noon(zone, now).map_or(before(RECENT_HOURS), |noon| noon.min(before(1)))
}

fn last_noon(zone: TimeZone, now: u64) -> Option<u64> {
    let now = Timestamp::from_second(now.try_into().ok()?).ok()?;
    // Servers keep UTC wherever they are, so it says nothing of the crews' day.
    if zone.to_offset_info(now).abbreviation() == "UTC" {
        return None;
    }
    let local = zone.to_datetime(now);
    let day = if local.hour() < 12 { local.date().yesterday().ok()? } else { local.date() };
    zone.to_timestamp(day.at(12, 0, 0, 0)).ok()?.as_second().try_into().ok()
}

#[test]
fn tonight_begins_at_noon_where_that_is_known() {
    let seconds = |text: &str| text.parse::<Timestamp>().unwrap().as_second() as u64;
    let london = || TimeZone::posix("GMT0BST,M3.5.0/1,M10.5.0").unwrap();
    for (zone, now, began) in [
        (london(), "2027-01-06T19:00Z", "2027-01-06T12:00Z"),
        (london(), "2027-01-06T11:59Z", "2027-01-05T12:00Z"),
        (london(), "2027-01-06T12:01Z", "2027-01-06T11:01Z"),
        (london(), "2027-10-31T11:59Z", "2027-10-30T12:00+01:00"),
        (TimeZone::UTC, "2027-01-06T19:00Z", "2027-01-06T07:00Z"),
        (TimeZone::unknown(), "2027-01-06T19:00Z", "2027-01-06T07:00Z"),
    ] {
        assert_eq!(began_in(zone, seconds(now)), seconds(began), "{now}");
    }
    assert_eq!([0, u64::MAX].map(|now| now - began_in(london(), now)), [0, RECENT_HOURS * HOUR]);
}
