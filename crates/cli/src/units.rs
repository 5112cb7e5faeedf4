//! Energy and time as people type and read them.

use anyhow::{Context, ensure};
use cowbridge_protocol::MAX_AMOUNT_WH;
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;

/// Parses a positive number of kilowatt-hours, and returns watt-hours.
pub fn parse_kwh(text: &str) -> anyhow::Result<u32> {
    let amount_wh = 1_000.0 * text.parse::<f64>().ok().context("expected a number such as 20 or 7.5")?;
    ensure!((1.0..=MAX_AMOUNT_WH.into()).contains(&amount_wh), "expected 0.001 to {}", format_kwh(MAX_AMOUNT_WH));
    ensure!((amount_wh - amount_wh.round()).abs() < 1e-4, "expected at most three decimal places");
    Ok(amount_wh.round() as u32)
}

pub fn format_kwh(amount_wh: impl Into<u64>) -> String {
    format!("{} kWh", amount_wh.into() as f64 / 1_000.0)
}

/// Parses an ISO 8601 date, or date and time, into Unix seconds. Without an offset it is local time.
pub fn parse_time(text: &str) -> anyhow::Result<i64> {
    let parse_local = |_| text.parse::<DateTime>()?.to_zoned(TimeZone::system()).map(|zoned| zoned.timestamp());
    let timestamp = text.parse::<Timestamp>().or_else(parse_local);
    Ok(timestamp.ok().context("expected a date such as 2027-03-14 or 2027-03-14T16:30")?.as_second())
}

/// Like [`parse_time`], but a date without a time stands for the end of that day.
pub fn parse_end_time(text: &str) -> anyhow::Result<i64> {
    match text.parse::<jiff::civil::Date>() {
        Ok(date) if !text.contains(['T', 't', ' ']) => parse_time(&date.tomorrow()?.to_string()),
        _ => parse_time(text),
    }
}

/// Formats Unix seconds as local time.
pub fn format_time(time: i64) -> String {
    let format = |timestamp: Timestamp| timestamp.to_zoned(TimeZone::system()).strftime("%F %R %Z").to_string();
    Timestamp::from_second(time).map_or_else(|_| time.to_string(), format)
}

/// `offset_minutes` is positive for a clock that is ahead.
pub fn format_clock_offset(offset_minutes: i32) -> String {
    let direction = if offset_minutes > 0 { "ahead" } else { "behind" };
    match offset_minutes.unsigned_abs() {
        0 => "right".into(),
        minutes @ ..120 => format!("{minutes} minutes {direction}"),
        minutes @ ..2_880 => format!("{} hours {direction}", (minutes + 30) / 60),
        minutes => format!("{} days {direction}", (minutes + 720) / 1_440),
    }
}

pub fn parse_day_count(text: &str) -> Result<f64, String> {
    let day_count = text.parse().ok().filter(|count: &f64| count.is_finite() && *count > 0.0);
    day_count.ok_or_else(|| "expected a positive number of days, such as 3 or 0.5".into())
}

pub fn parse_percent(text: &str) -> Result<f64, String> {
    let percent = text.trim_end_matches('%').parse().ok().filter(|percent| (0.0..=100.0).contains(percent));
    percent.ok_or_else(|| "expected a number from 0 to 100, such as 99 or 99.5".into())
}
