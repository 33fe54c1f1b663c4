//! Conditions and priorities that come from a finding.

use std::fmt::Display;

use corvid_formats::finding::{is_open, priority};

use super::editions::map;
use super::refused;

#[test]
fn a_gate_reads_its_field_or_says_why_it_cannot() {
    for (test, json, expected) in [
        ("above = 0.50", r#"{"a": [{"b": 0.6}]}"#, Ok(true)),
        ("above = 0.5", r#"{"a": [{"b": 0.5}]}"#, Ok(false)),
        ("above = -1, below = 3", r#"{"a": {"0": {"b": 3}}}"#, Ok(false)),
        ("is = true", r#"{"a": [{"b": true}]}"#, Ok(true)),
        ("is = 'rock'", r#"{"a": [{"b": "sand"}]}"#, Ok(false)),
        ("is = true", r#"{"a": [{"b": 1}]}"#, Err("not of the type of true")),
        ("is = true", r#"{"a": [{"b": "True"}]}"#, Err("not of the type of true")),
        ("is = 1", r#"{"a": [{"b": true}]}"#, Err("not of the type of 1")),
        ("is = 3", r#"{"a": [{"b": 3.0}]}"#, Ok(true)),
        ("is = 5", r#"{"a": [{"b": "5.0"}]}"#, Ok(true)),
        ("is = 5.0", r#"{"a": [{"b": "5"}]}"#, Ok(true)),
        ("is = 5", r#"{"a": [{"b": "50"}]}"#, Ok(false)),
        ("is = '1.1'", r#"{"a": [{"b": "1.10"}]}"#, Err("1.1 in another spelling")),
        ("is = 7", r#"{"a": [{"b": "007"}]}"#, Err("7 in another spelling")),
        ("is = 9007199254740993", r#"{"a": [{"b": 9007199254740992}]}"#, Ok(false)),
        ("above = 0", r#"{"a": [{"b": "1"}]}"#, Err("which is not a number")),
        ("above = 0", r#"{"a": []}"#, Err("has no field \"a.0.b\"")),
        ("above = 0", r#"{"a": nan}"#, Err("is not JSON")),
        ("above = 0", r#"{"a": [{"b": NaN}]}"#, Err("has NaN or Infinity in its field")),
        ("above = 0", r#"{"z\"": [NaN,-Infinity], "a": [{"b": 1, "c": Infinity}]}"#, Ok(true)),
        ("is = 'NaN'", r#"{"z": NaN, "a": [{"b": "NaN"}]}"#, Ok(true)),
        ("above = 0", "\u{feff}{\"a\": [{\"b\": 1}]}", Ok(true)),
    ] {
        let plan = map("", &format!("when = {{ input = 's', field = 'a.0.b', {test} }}")).unwrap();
        match (is_open(plan.block(0).gate().unwrap(), json.as_bytes()), expected) {
            (Err(cause), Err(words)) => assert!(cause.contains(words), "{cause}"),
            (answer, _) => assert_eq!(answer.ok(), expected.ok(), "{test} of {json}"),
        }
    }
}

#[test]
fn findings_are_inputs_that_the_program_does_not_see() {
    let rest = "inputs = ['frame']\nwhen = { input = 's//a.json', field = 'a', is = 1 }\n\
                priority = { input = 'p', field = 'p', least = 3, most = 8 }";
    let plan = map("", rest).unwrap();
    assert_eq!(
        (plan.inputs(0).join(" "), plan.files(0)),
        ("frame s p".into(), [(1, "a.json".into())].into())
    );
    assert_eq!((plan.block(0).shown_inputs(), plan.block(0).priority), (1, 3));
    let rate = |number| {
        priority(plan.block(0).rating().unwrap(), format!("{{\"p\": {number}}}").as_bytes())
    };
    assert_eq!([-4.0, 5.6, 1e9].map(rate), [Ok(3), Ok(6), Ok(8)]);
    let wide = Vec::from_iter("\u{feff}{\"p\": 1}".encode_utf16().flat_map(u16::to_le_bytes));
    assert!(priority(plan.block(0).rating().unwrap(), &wide).unwrap_err().contains("UTF-16"));
}

#[test]
fn a_flawed_gate_is_refused_with_its_line() {
    for (flawed, words) in [
        ("when = { input = 's', field = 'a' }", "when: give either"),
        ("when = { input = 's', field = 'a', is = 1, above = 0 }", "when: give either"),
        ("when = { input = 's', field = 'a', above = nan }", "above: "),
        ("when = { input = 's', field = 'a', above = 2, below = 2 }", "below: no number"),
        ("when = { input = 's/{1..2}', field = 'a', above = 2 }", "input: it names one"),
        ("when = { input = 's/{i}', field = 'a', above = 2 }", "input: {i} is neither"),
        ("when = { input = '../s', field = 'a', above = 2 }", "input: the name"),
        ("when = { input = 's', field = 'a..b', above = 2 }", "field: "),
        ("when = { input = 's', above = 2 }", "missing field `field`"),
        ("priority = { input = 's', field = 'a', least = 5, most = 4 }", "most: "),
        ("priority = { input = 's', field = 'a', most = 10 }", "most: "),
        ("priority = { input = 's', field = 'a', max = 1 }", "unknown field `max`"),
        ("optional = true", "optional: "),
    ] {
        refused(map("", flawed), &format!("p.toml:9: {words}"));
    }
}

fn opens(test: impl Display, field: impl Display) -> bool {
    let plan = map("", &format!("when = {{ input = 's', field = 'a', {test} }}")).unwrap();
    is_open(plan.block(0).gate().unwrap(), format!("{{\"a\": {field}}}").as_bytes()).unwrap()
}

#[test]
fn whole_numbers_are_compared_exactly_at_any_size() {
    let sizes = [0, 1 << 53, 18 * 10i128.pow(17), 1 << 63, 1 << 64, 10i128.pow(23), 1 << 120];
    for middle in sizes.into_iter().flat_map(|size| [size, -size]) {
        for end in middle - 2..=middle + 2 {
            for field in middle - 2..=middle + 2 {
                let tests = ["above", "is", "below"].map(|test| format!("{test} = {end}"));
                let found = tests.map(|test| opens(test, field.to_string()));
                assert_eq!(found, [field > end, field == end, field < end], "{field}, {end}");
            }
            assert!(opens(format!("above = {}, below = {}", end - 1, end + 1), format!("{end}.0")));
        }
    }
    assert!(opens("is = 1e23", 10i128.pow(23).to_string()));
    assert!(opens("is = 0.1", "0.10000000000000001"));
}

#[test]
fn a_round_threshold_is_stored_alike_however_it_is_spelt() {
    let stored = |end| {
        let when = format!("when = {{ input = 's', field = 'a', above = {end} }}");
        map("", &when).unwrap().to_bytes()
    };
    assert_eq!(stored("1800000000000000000"), stored("1.8e18"));
}

#[test]
fn a_large_float_is_one_number_however_it_is_printed() {
    let sides = |end: &str, field: &str| {
        ["above", "is", "below"].map(|test| opens(format!("{test} = {end}"), field))
    };
    for float in [1e23, 1e30, -1e30, f64::from(f32::MIN), 2f64.powi(63)] {
        let spellings = [format!("{float:e}"), format!("{float:.6}"), format!("{float}.0")];
        for end in &spellings {
            for field in &spellings {
                assert_eq!(sides(end, field), [false, true, false], "{field}, {end}");
            }
        }
    }
    // These are the shortest and the full digits of one float, but the field is a whole number.
    assert_eq!(sides("1800000000000000300", "1800000000000000256"), [false, false, true]);
}
