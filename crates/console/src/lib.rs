//! The web console: the plain JavaScript modules in `web/`, embedded as they are.
//!
//! A node serves them as [`files`], and they call its API. A finished run is written with them
//! into one [`standalone`] page. This crate knows neither nodes nor the audit.

use std::borrow::Cow;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Serialize;
use sha2::{Digest, Sha256};

const PAGE: &str = include_str!("../web/page.html");
const STYLE: &str = include_str!("../web/style.css");

macro_rules! modules {
    ($($path:literal,)*) => {
        [$((concat!("/console/", $path), include_str!(concat!("../web/", $path))),)*]
    };
}

/// Each comes after those that it imports. [`standalone`] joins them into one scope, so no two modules
/// declare the same name, and no import renames one.
const MODULES: &[(&str, &str)] = &modules![
    "dom.js",
    "words.js",
    "route.js",
    "live.js",
    "recording.js",
    "parts.js",
    "selection.js",
    "charts.js",
    "output.js",
    "outlook.js",
    "editions.js",
    "revisions.js",
    "orders.js",
    "views/plans.js",
    "views/plan.js",
    "views/task.js",
    "views/fleet.js",
    "views/copies.js",
    "views/flags.js",
    "views/submit.js",
    "views/report.js",
    "main.js",
];

/// What both kinds of page forbid. With no trusted types, no string can be parsed as HTML.
const FORBIDDEN: &str = "default-src 'none'; base-uri 'none'; form-action 'none'; \
                         require-trusted-types-for 'script'; trusted-types 'none'";

pub struct File {
    pub path: &'static str,
    pub media_type: &'static str,
    pub text: Cow<'static, str>,
}

/// What a node serves. None of it says anything about the fleet, so it needs no credential.
pub fn files() -> impl Iterator<Item = File> {
    let file = |path, media_type, text| File { path, media_type, text };
    let page = page(
        "<link rel=\"stylesheet\" href=\"console/style.css\">\
         <script type=\"module\" src=\"console/main.js\"></script>",
    );
    let script = "text/javascript; charset=utf-8";
    [
        file("/", "text/html; charset=utf-8", page.into()),
        file("/console/style.css", "text/css; charset=utf-8", STYLE.into()),
    ]
    .into_iter()
    .chain(MODULES.iter().map(move |&(path, text)| file(path, script, text.into())))
}

/// The `Content-Security-Policy` to serve [`files`] with.
pub fn security_policy() -> String {
    format!(
        "{FORBIDDEN}; script-src 'self'; style-src 'self'; connect-src 'self'; \
         img-src blob: data:; frame-ancestors 'none'"
    )
}

/// One page that shows a finished run, and loads nothing.
pub fn standalone(
    title: &str,
    report: &impl Serialize,
    chronicle: &impl Serialize,
) -> serde_json::Result<String> {
    let recording = serde_json::json!({
        "title": title,
        "report": serde_json::to_value(report)?,
        "chronicle": serde_json::to_value(chronicle)?,
    });
    // Only `<` can end a script element, and in JSON it occurs only inside strings.
    let recording = recording.to_string().replace('<', "\\u003c");
    // Browsers hash an element's text after turning CRLF, as in a Windows checkout, into LF.
    let (script, style) = (joined_modules(), STYLE.replace('\r', ""));
    let [script_hash, style_hash] =
        [&script, &style].map(|text| BASE64_STANDARD.encode(Sha256::digest(text)));
    Ok(page(&format!(
        "<meta http-equiv=\"Content-Security-Policy\" content=\"{FORBIDDEN}; img-src data:; \
         script-src 'sha256-{script_hash}'; style-src 'sha256-{style_hash}'\">\n\
         <style>{style}</style>\n\
         <script type=\"application/json\" id=\"recording\">{recording}</script>\n\
         <script type=\"module\">{script}</script>"
    )))
}

fn page(head: &str) -> String {
    PAGE.replacen("<!-- head -->", head, 1)
}

fn joined_modules() -> String {
    let mut in_import = false;
    let own = MODULES.iter().flat_map(|(_, text)| text.lines()).filter(|line| {
        let is_import = in_import || line.starts_with("import ");
        in_import = is_import && !line.ends_with(';');
        !is_import
    });
    own.flat_map(|line| [line.strip_prefix("export ").unwrap_or(line), "\n"]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_leave_the_recording() {
        let name = "</script><!--<script>alert(1)</script>";
        let page = standalone(name, &[name], &()).unwrap();
        let (_, rest) = page.split_once("id=\"recording\">").unwrap();
        let (recording, _) = rest.split_once('<').unwrap();
        let recording: serde_json::Value = serde_json::from_str(recording).unwrap();
        assert_eq!(recording["title"], name);
        assert_eq!(recording["report"][0], name);
    }

    #[test]
    fn each_module_comes_after_its_imports() {
        for (place, (path, text)) in MODULES.iter().enumerate() {
            for rest in text.split("} from \"").skip(1) {
                let (target, _) = rest.split_once('"').unwrap();
                let file = target.trim_start_matches('.');
                let earlier = MODULES[..place].iter().any(|(path, _)| path.ends_with(file));
                assert!(earlier, "{path} imports {target}, which is not listed before it");
            }
        }
    }
}
