//! Reading a finding out of a JSON result.

use corvid_core::plan::{Gate, MAX_PRIORITY, Rating, Test};
use serde_json::Value;

/// How much of a value of the wrong type a reason quotes.
const QUOTED_BYTES: usize = 60;

fn find(json: &[u8], field: &str) -> Result<Value, String> {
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
