//! The `repeat` table of a standing plan, and its times of day.

use corvid_core::plan::{Repeat, TimeOfDay};
use corvid_core::time::{HOUR, Millis, SOL};
use serde::Deserialize;

use crate::source::Flaw;
use crate::values::parse_duration;

const MINUTES_A_DAY: u64 = 24 * 60;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RepeatKeys {
    every: String,
    variable: Option<String>,
    #[serde(default)]
    first: u32,
    last: Option<u32>,
    start: Option<String>,
}

impl RepeatKeys {
    pub fn read(self) -> Result<Repeat, Flaw> {
        let flaw = |key, cause: String| Flaw::at(key, cause).within("repeat");
        let period = parse_duration(&self.every).map_err(|e| flaw("every", e.to_string()))?;
        let start = self.start.map(|text| {
            let day = [SOL, 24 * HOUR].into_iter().find(|&day| period.is_multiple_of(day));
            let day = day.ok_or("a time of day needs `every` to be whole sols or days")?;
            Ok(TimeOfDay { day, since_midnight: parse_time_of_day(&text, day)? })
        });
        Ok(Repeat {
            variable: self.variable.unwrap_or_else(|| "sol".into()),
            first: self.first,
            last: self.last,
            period,
            start: start.transpose().map_err(|cause| flaw("start", cause))?,
            ..Repeat::default()
        })
    }
}

/// A duration, or the time from a repeat's `start` until the next `18:00`, or until `18:00 + 1 sol`.
pub(super) fn parse_deadline(text: &str, start: Option<TimeOfDay>) -> Result<Millis, String> {
    let duration = |text| parse_duration(text).map_err(|error| error.to_string());
    if !text.contains(':') {
        return duration(text);
    }
    let TimeOfDay { day, since_midnight } =
        start.ok_or("a time of day needs a plan that has `repeat`, with a `start`")?;
    let (time, later) = text.split_once('+').unwrap_or((text, "0s"));
    let until = (parse_time_of_day(time, day)? + day - since_midnight) % day;
    Ok(if until == 0 { day } else { until } + duration(later)?)
}

/// A sol has 24 hours too, each a little longer than on Earth.
fn parse_time_of_day(text: &str, day: Millis) -> Result<Millis, String> {
    let below = |digits: &str, limit: u64| {
        let is_number = (1..=2).contains(&digits.len()) && !digits.starts_with('+');
        digits.parse::<u64>().ok().filter(|&number| is_number && number < limit)
    };
    let minutes = (text.trim().split_once(':'))
        .and_then(|(hours, minutes)| Some(below(hours, 24)? * 60 + below(minutes, 60)?));
    let minutes = minutes.ok_or_else(|| format!("{text:?} is not a time from 00:00 to 23:59"))?;
    Ok(day * minutes / MINUTES_A_DAY)
}
