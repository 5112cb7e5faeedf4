//! Dates and times of day in ISO 8601 and in the spellings that spreadsheets save.

use jiff::civil::{Date, DateTime, Time};
use jiff::fmt::strtime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;

const UNAMBIGUOUS_FORMATS: [&str; 10] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d.%m.%Y",
    "%d %b %Y",
    "%d-%b-%Y",
    "%d %B %Y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%b %d %Y",
];
const DAY_FIRST_FORMATS: [&str; 2] = ["%d/%m/%Y", "%d-%m-%Y"];
const MONTH_FIRST_FORMATS: [&str; 2] = ["%m/%d/%Y", "%m-%d-%Y"];
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];

#[derive(Clone, Copy, PartialEq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
}

#[derive(Debug, thiserror::Error)]
pub enum DateError {
    #[error(
        "is not a date with a four-digit year and an optional time and UTC offset; \
              write it as 2026-03-31, 2026-03-31 14:05 or 2026-03-31 14:05 +01:00"
    )]
    Syntax,
    #[error("is ambiguous: the day or the month may come first; write it as year-month-day")]
    Ambiguous,
}

/// Splits a UTC offset off the time of day in `text`: `Z`, `UTC`, `+01`, `+0100`, `+01:00` or `GMT+1`, after an optional space.
fn split_offset(text: &str) -> (&str, Option<Offset>) {
    let Some(time_index) = text.find(':') else { return (text, None) };
    let sign_index = text[time_index..].find(['+', '-']).map_or(text.len(), |index| time_index + index);
    let (rest, number) = (text[..sign_index].trim_end(), &text[sign_index..]);
    let without_name = ["Z", "z", "UTC", "GMT"].iter().find_map(|name| rest.strip_suffix(name));
    let parse_seconds = || {
        let digits = &number[1..];
        let (hours, minutes) = digits
            .split_once(':')
            .or_else(|| digits.split_at_checked(2).filter(|_| digits.len() == 4))
            .unwrap_or((digits, "0"));
        let minutes = minutes.parse::<u8>().ok().filter(|&minutes| minutes < 60)?;
        let seconds = 3_600 * i32::from(hours.parse::<u8>().ok()?) + 60 * i32::from(minutes);
        Some(if number.starts_with('-') { -seconds } else { seconds })
    };
    let seconds = if number.is_empty() { without_name.map(|_| 0) } else { parse_seconds() };
    match seconds.and_then(|seconds| Offset::from_seconds(seconds).ok()) {
        Some(offset) => (without_name.unwrap_or(rest).trim_end(), Some(offset)),
        None => (text, None),
    }
}

/// Returns the date and time as written, and their UTC offset. `get_order` is called only if `text` has two readings, as
/// `01/02/2026` does.
pub fn parse_date_time(
    text: &str,
    get_order: impl FnOnce() -> Option<DateOrder>,
) -> Result<(DateTime, Option<Offset>), DateError> {
    if let Ok(pieces) = Pieces::parse(text) {
        let offset = pieces.offset().map(|offset| offset.to_numeric_offset());
        return Ok((pieces.date().to_datetime(pieces.time().unwrap_or_default()), offset));
    }
    let (text, offset) = split_offset(text);
    let date_time = match text.parse().ok().or_else(|| parse_with_formats(text, &UNAMBIGUOUS_FORMATS)) {
        Some(date_time) => date_time,
        None => match (parse_with_formats(text, &DAY_FIRST_FORMATS), parse_with_formats(text, &MONTH_FIRST_FORMATS)) {
            (Some(day_first), Some(month_first)) if day_first != month_first => match get_order() {
                Some(DateOrder::DayFirst) => day_first,
                Some(DateOrder::MonthFirst) => month_first,
                None => return Err(DateError::Ambiguous),
            },
            (day_first, month_first) => day_first.or(month_first).ok_or(DateError::Syntax)?,
        },
    };
    Ok((date_time, offset))
}

/// Returns the order if `text` is a date under exactly one of the two.
pub fn find_date_order(text: &str) -> Option<DateOrder> {
    let (text, _) = split_offset(text);
    match (parse_with_formats(text, &DAY_FIRST_FORMATS), parse_with_formats(text, &MONTH_FIRST_FORMATS)) {
        (Some(_), None) => Some(DateOrder::DayFirst),
        (None, Some(_)) => Some(DateOrder::MonthFirst),
        _ => None,
    }
}

fn parse_with_formats(text: &str, date_formats: &[&str]) -> Option<DateTime> {
    date_formats.iter().find_map(|format| {
        let (fields, length) = strtime::BrokenDownTime::parse_prefix(format, text).ok()?;
        // `%Y` also matches the two digits of a day or an abbreviated year.
        let date: Date = fields.to_date().ok().filter(|date| date.year() >= 1000)?;
        let time = match text[length..].trim_start_matches([' ', ',', 'T']) {
            "" => Time::midnight(),
            rest => TIME_FORMATS.iter().find_map(|format| Time::strptime(format, rest).ok())?,
        };
        Some(date.to_datetime(time))
    })
}
