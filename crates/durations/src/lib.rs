//! Lengths of time as people type them. A bare number is taken only where the setting's name gives its unit.

use std::time::Duration;

use jiff::{Span, SpanRelativeTo};

/// Nothing here is meant to last for decades, and adding more to a clock could overflow it.
const LONGEST: Duration = Duration::from_hours(10 * 365 * 24);

/// A day is 24 hours.
pub fn time(text: &str) -> Result<Duration, String> {
    let tidy = text.trim().replace(char::is_whitespace, " ");
    let examples = "such as 90s, 5m, 12h or 1d";
    if tidy.parse::<f64>().is_ok() {
        return Err(format!("write a time with its unit, {examples}"));
    }
    // To systemd it is months.
    if !tidy.starts_with('P') && tidy.split(|it: char| !it.is_alphabetic()).any(|it| it == "M") {
        return Err("a capital M may mean months; write m for minutes, or give days".into());
    }
    let span = tidy.to_lowercase().parse::<Span>();
    let span = span.map_err(|why| format!("expected a time {examples}: {why}"))?;
    if span.get_years() != 0 || span.get_months() != 0 {
        return Err("months and years differ in length; give days, such as 30d".into());
    }
    let length = span.to_duration(SpanRelativeTo::days_are_24_hours());
    within_limits(length.and_then(Duration::try_from).ok())
}

pub fn minutes(text: &str) -> Result<Duration, String> {
    time_in(text, 60.0)
}

pub fn seconds(text: &str) -> Result<Duration, String> {
    time_in(text, 1.0)
}

pub fn milliseconds(text: &str) -> Result<Duration, String> {
    time_in(text, 1e-3)
}

pub fn whole_seconds(text: &str) -> Result<u32, String> {
    count(seconds(text)?, Duration::from_secs(1))
}

pub fn whole_milliseconds(text: &str) -> Result<u32, String> {
    count(milliseconds(text)?, Duration::from_millis(1))
}

fn count(length: Duration, unit: Duration) -> Result<u32, String> {
    let count = u32::try_from(length.as_nanos() / unit.as_nanos()).map_err(|_| "it is too long")?;
    (unit * count == length).then_some(count).ok_or(format!("it must be a multiple of {unit:?}"))
}

fn time_in(text: &str, seconds_each: f64) -> Result<Duration, String> {
    match text.trim().parse::<f64>() {
        Ok(count) => within_limits(Duration::try_from_secs_f64(count * seconds_each).ok()),
        Err(_) => time(text),
    }
}

fn within_limits(length: Option<Duration>) -> Result<Duration, String> {
    length.filter(|it| *it <= LONGEST).ok_or_else(|| "a time must be from 0 to 10 years".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_taken_as_meant() {
        let day = Ok(Duration::from_hours(24));
        for typed in
            ["1d", "1 day", " 24H\r", "1440 Minutes", "23h 60m", "1\u{a0}D", "P1D", "24:00:00"]
        {
            assert_eq!([time(typed), seconds(typed)], [day.clone(), day.clone()], "{typed:?}");
        }
        assert_eq!(time("2w"), Ok(Duration::from_hours(14 * 24)));
        assert_eq!(minutes("1.5\r"), Ok(Duration::from_secs(90)));
        assert_eq!(milliseconds("0.5"), time("500us"));
        assert_eq!([whole_seconds("2m"), whole_milliseconds("120")], [Ok(120), Ok(120)]);
    }

    #[test]
    fn another_is_refused_with_the_cause() {
        for (typed, cause) in [
            ("5", "with its unit"),
            ("1M", "may mean months"),
            ("1 month", "differ in length"),
            ("-5m", "from 0"),
            ("5m ago", "from 0"),
            ("99999d", "10 years"),
            ("", "expected a time"),
            ("daily", "expected a time"),
        ] {
            assert!(
                time(typed).is_err_and(|why| why.contains(cause)),
                "{typed:?}: {:?}",
                time(typed)
            );
        }
        assert!(["-1", "nan", "inf", "1e30"].iter().all(|it| seconds(it).is_err()));
        assert!(whole_seconds("0.5").is_err() && whole_milliseconds("100d").is_err());
    }
}
