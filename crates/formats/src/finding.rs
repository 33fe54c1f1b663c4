//! Reading a finding out of a JSON result.

pub mod drawn;

use corvid_core::plan::{Gate, MAX_PRIORITY, Rating, Test};
use serde_json::Value;

/// How much of a value of the wrong type a reason quotes.
const QUOTED_BYTES: usize = 60;

/// What Python writes for the numbers that JSON lacks.
const NOT_FINITE: [&[u8]; 3] = [b"NaN", b"Infinity", b"-Infinity"];

fn find(json: &[u8], field: &str) -> Result<Value, String> {
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = json {
        return Err("begins with the byte-order mark of UTF-16; write it as UTF-8".into());
    }
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    find_strictly(json, field).or_else(|_| {
        // The field is itself not finite if it changes with the digit.
        let [one, other] = [b'0', b'1'].map(|digit| find_strictly(&finite(json, digit), field));
        if one == other { one } else { Err(format!("has NaN or Infinity in its field {field:?}")) }
    })
}

/// Puts the digit in place of each number that is not finite. All else keeps its line and column.
fn finite(json: &[u8], digit: u8) -> Vec<u8> {
    let (mut json, mut at, mut in_string) = (json.to_vec(), 0, false);
    while at < json.len() {
        if json[at] == b'"' {
            in_string = !in_string;
        } else if in_string {
            at += usize::from(json[at] == b'\\');
        } else if let Some(word) = NOT_FINITE.iter().find(|word| json[at..].starts_with(word)) {
            json[at..at + word.len()].fill(b' ');
            json[at + 1] = digit;
        }
        at += 1;
    }
    json
}

fn find_strictly(json: &[u8], field: &str) -> Result<Value, String> {
    let mut value: Value =
        serde_json::from_slice(json).map_err(|error| format!("is not JSON: {error}"))?;
    for step in field.split('.') {
        let inner = match &mut value {
            Value::Array(list) => step.parse().ok().and_then(|place: usize| list.get_mut(place)),
            other => other.get_mut(step),
        };
        value = inner.ok_or_else(|| format!("has no field {field:?}"))?.take();
    }
    Ok(value)
}

fn wrong_type(value: &Value, field: &str, expected: &str) -> String {
    let text = value.to_string();
    let quoted = &text[..text.floor_char_boundary(QUOTED_BYTES)];
    format!("has {quoted} in its field {field:?}, which is not {expected}")
}

fn find_number(json: &[u8], field: &str) -> Result<f64, String> {
    let value = find(json, field)?;
    value.as_f64().ok_or_else(|| wrong_type(&value, field, "a number"))
}

/// An error goes on a sentence that begins with the input's name.
pub fn is_open(gate: &Gate, json: &[u8]) -> Result<bool, String> {
    match &gate.test {
        Test::Within { above, below } => {
            let number = find_number(json, &gate.field)?;
            Ok(above.is_none_or(|it| number > it.get()) && below.is_none_or(|it| number < it.get()))
        }
        Test::Is(text) => {
            let truth = text.parse::<bool>().ok();
            let number = text.parse::<f64>().ok().filter(|it| it.is_finite());
            // A value of another type would close every gate, and nobody would notice.
            match find(json, &gate.field)? {
                Value::Null => Ok(false),
                Value::Bool(own) if truth.is_some() => Ok(truth == Some(own)),
                Value::String(own) if truth.is_none() || own.parse::<bool>().is_ok() => {
                    Ok(own == *text)
                }
                Value::Number(own) if number.is_some() => {
                    Ok(match own.as_i128().zip(text.parse().ok()) {
                        Some((own, whole)) => i128::eq(&own, &whole),
                        None => number == own.as_f64(),
                    })
                }
                other => Err(wrong_type(&other, &gate.field, &format!("of the type of {text}"))),
            }
        }
    }
}

/// An error is worded as that of [`is_open`].
pub fn priority(rating: &Rating, json: &[u8]) -> Result<u8, String> {
    let rounded = find_number(json, &rating.field)?.round() as u8;
    Ok(rounded.max(rating.least).min(rating.most).min(MAX_PRIORITY))
}
