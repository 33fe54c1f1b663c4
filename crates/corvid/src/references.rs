//! Writes the manual's lists of commands and of calls from their definitions, and fails if a page is stale.

use std::path::Path;

use clap::{Arg, Args, Command, CommandFactory};
use serde_json::Value;

use crate::planner::{Connection, Freshness};

/// What follows this line in a page is generated.
const MARK: &str = "<!-- The rest is generated: see CONTRIBUTING.md. -->\n";
/// Tools with many options, which few users need.
const IN_BRIEF: [&str; 6] = ["bench", "swarm", "check-history", "gen", "ceiling", "kind"];

fn check(page: &str, generated: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(page);
    let text = std::fs::read_to_string(&path).unwrap();
    let fresh = format!("{}{MARK}\n{generated}", text.split_once(MARK).unwrap().0);
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, fresh).unwrap();
    } else {
        assert!(text == fresh, "docs/{page} is stale: run `UPDATE_DOCS=1 ./test references::`");
    }
}

/// A doc comment as one paragraph. Its summary has no full stop of its own.
fn paragraph(text: impl ToString) -> String {
    let text = text.to_string();
    let parts = text.trim().split("\n\n").map(|part| format!("{}.", part.trim_end_matches('.')));
    parts.collect::<Vec<_>>().join(" ").replace('\n', " ")
}

fn option(arg: &Arg) -> Option<String> {
    let short = arg.get_short().map(|it| format!("-{it}, ")).unwrap_or_default();
    let mut line = format!("- `{short}{arg}`: {}", arg.get_help()?);
    if let Some(variable) = arg.get_env() {
        line += &format!(" [or ${}]", variable.display());
    }
    if arg.get_action().takes_values() {
        for default in arg.get_default_values() {
            line += &format!(" [default: {}]", default.display());
        }
        let values = arg.get_possible_values();
        let names: Vec<_> = values.iter().map(|it| it.get_name()).collect();
        if !names.is_empty() {
            line += &format!(" [one of: {}]", names.join(", "));
        }
    }
    Some(line + "\n")
}

fn options(command: &Command) -> impl Iterator<Item = String> {
    command.get_arguments().filter(|arg| arg.get_id() != "help").filter_map(option)
}

#[test]
fn the_page_of_commands_is_fresh() {
    let mut common = Freshness::augment_args(Connection::augment_args(Command::new("")));
    common.build();
    let shared: Vec<_> = options(&common).collect();
    let mut page = format!("{}\n## Commands\n", shared.concat());
    let mut all = crate::Cli::command();
    all.build();
    for command in all.get_subcommands_mut().filter(|it| it.get_name() != "help") {
        let usage = command.render_usage().to_string().replace("Usage: ", "");
        let about = paragraph(command.get_long_about().or(command.get_about()).unwrap());
        page += &format!("\n### {}\n\n`{usage}`\n\n{about}\n", command.get_name());
        let own: String = options(command).filter(|it| !shared.contains(it)).collect();
        if IN_BRIEF.contains(&command.get_name()) {
            page += "See its `--help`.\n";
        } else if !own.is_empty() {
            page += &format!("\n{own}");
        }
    }
    check("commands.md", &page);
}

#[test]
fn the_page_of_calls_is_fresh() {
    let document = serde_json::to_value(corvid_daemon::openapi()).unwrap();
    let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let mut page =
        "| Call | What it does | Parameters | JSON body |\n| --- | --- | --- | --- |\n".to_owned();
    for (path, calls) in document["paths"].as_object().unwrap() {
        for (method, call) in calls.as_object().unwrap() {
            let about = format!("{}\n\n{}", text(&call["summary"]), text(&call["description"]));
            let query = call["parameters"].as_array().into_iter().flatten();
            let query: Vec<_> = query.map(|it| format!("`{}`", text(&it["name"]))).collect();
            let body = text(&call["requestBody"]["content"]["application/json"]["schema"]["$ref"]);
            let body = document.pointer(&format!("{}/properties", body.trim_start_matches('#')));
            let fields = body.and_then(Value::as_object).into_iter().flatten();
            let fields: Vec<_> = fields.map(|(name, _)| format!("`{name}`")).collect();
            page += &format!(
                "| `{} {path}` | {} | {} | {} |\n",
                method.to_uppercase(),
                paragraph(about),
                query.join(", "),
                fields.join(", ")
            );
        }
    }
    check("api.md", &page);
}
