//! A report's account of where the time went, as Markdown.

use anyhow::{Context, Result};
use serde_json::Value;

use super::time_spent::is_never;

/// How many of the commonest steps and nodes a row names.
const NAMED: usize = 3;

type Column = (&'static str, fn(&Value) -> String);

const WAITS: &[Column] = &[
    ("Edits a second", |of| figure(&of["edits_per_s"])),
    ("Limit for seen", |of| latency(&of["seen_limit_excess_ms"])),
    ("Seen", |of| latency(&of["seen_excess_ms"])),
    ("Saved", |of| latency(&of["saved_excess_ms"])),
    ("Catch-up, whole", |of| latency(&of["catch_up_ms"])),
    ("Change, less its asker's absence", |of| latency(&of["commit_ms"])),
    ("Change, whole", |of| latency(&of["commit_gross_ms"])),
    ("Limit for cores", |of| figure(&of["time"]["limit_cores"])),
    ("Cores", |of| figure(&of["relay_cores"])),
];

const ENDS: &[Column] = &[
    ("Workers finished", |of| spread(&of["time"]["finished_s"], 1e3)),
    ("The last edit waited for", |of| words(&of["time"]["last_cause"])),
    ("Restarted nodes caught up", |of| spread(&of["time"]["repaired_s"], 1e3)),
];

const MAIN_THREADS: &[Column] = &[
    ("Computing", |of| spread(&of["time"]["main_thread_percent"]["computing"], 0.0)),
    ("Sending", |of| spread(&of["time"]["main_thread_percent"]["sending"], 0.0)),
    ("Waiting for a processor", |of| {
        spread(&of["time"]["main_thread_percent"]["waiting_for_processor"], 0.0)
    }),
    ("Held in a turn", |of| spread(&of["time"]["main_thread_percent"]["held_in_turn"], 0.0)),
    ("In a turn", |of| spread(&of["time"]["main_thread_percent"]["in_turn"], 0.0)),
];

const NODES: &[Column] = &[
    ("Cores computing", |of| figure(&of["time"]["cores"]["computing"])),
    ("Sending", |of| figure(&of["time"]["cores"]["sending"])),
    ("On disk", |of| figure(&of["time"]["cores"]["disk"])),
    ("A sync, ms", |of| spread(&of["time"]["nodes"]["sync_ms"], 0.0)),
    ("Taken by the host, % of a core", |of| spread(&of["time"]["nodes"]["stolen_percent"], 0.0)),
    ("Packets dropped a second", |of| spread(&of["time"]["nodes"]["dropped_packets_per_s"], 0.0)),
    ("Sessions", |of| spread(&of["time"]["nodes"]["sessions"], 0.0)),
];

const SLOWEST: &[Column] = &[
    ("Steps", |of| commonest(&of["time"]["slowest"]["steps"])),
    ("Nodes", |of| commonest(&of["time"]["slowest"]["nodes"])),
    ("Both", |of| commonest(&of["time"]["slowest"]["causes"])),
];

const MOVES: &[Column] = &[
    ("Moves", |of| by_reason(&of["moves_by_reason"])),
    ("Devices away at its end", |of| by_reason(&of["away_by_reason"])),
    ("Dials", |of| of["dials"].to_string()),
    ("What for", |of| by_reason(&of["dials_by_reason"])),
    ("Sessions restarted", |of| of["to_devices"]["restart"]["messages"].as_u64().unwrap_or(0).to_string()),
];

const WORKERS: &[Column] = &[
    ("Timed", |of| format!("{} of {}", of["time"]["workers"]["timed"], of["time"]["workers"]["count"])),
    ("Seen at p99, ms", |of| spread(&of["time"]["workers"]["seen_excess_p99_ms"], 1.0)),
    ("Generator's lag at p99, ms", |of| spread(&of["time"]["workers"]["generator_lag_p99_ms"], 0.0)),
    ("Threads busy, %", |of| spread(&of["time"]["workers"]["busy_percent"], 0.0)),
];

const TABLES: [(&str, &[Column]); 7] = [
    (
        "Waits are in ms above the links' delay, as the median and the slowest 1%. The limit for seen is what losses \
         and narrow links cost those very edits. The limit for cores is what the nodes' socket calls, packets and \
         signatures need.",
        WAITS,
    ),
    ("When the edits of each phase were all saved and seen, in seconds after its end.", ENDS),
    ("Each node's main thread, in % of the time. Outside a turn it waits for work.", MAIN_THREADS),
    ("All threads of all nodes, and their machines.", NODES),
    ("What the slowest 1% of seen edits waited for.", SLOWEST),
    ("Why devices moved, and what took those that are away to another region's relay.", MOVES),
    ("The lab's own workers.", WORKERS),
];

pub fn markdown(report: &Value) -> Result<String> {
    let phases = report["phases"].as_object().filter(|_| report["time"].is_object());
    let mut phases: Vec<_> = phases.context("it does not say where the time went")?.iter().collect();
    phases.sort_by_key(|(_, phase)| phase["number"].as_u64());
    let void = report["void"].as_array().map_or(0, Vec::len);
    let mut text = format!(
        "The run is {}, with {} violations. Of their boards, {} are late, {} lost and {} unread. It had {} devices.\n\
         Three figures are for half of the machines, 90% and the last. Set-up took {} s.\n",
        if void == 0 { "valid" } else { "**void**" },
        report["violation_count"],
        report["boards_late"],
        report["boards_lost"],
        report["boards_unread"],
        report["devices_connected"],
        spread(&report["time"]["set_up_s"], 0.0),
    );
    for (caption, columns) in TABLES {
        let row = |first: &str, cell: &dyn Fn(&Column) -> String| {
            format!("| {first} | {} |\n", columns.iter().map(cell).collect::<Vec<_>>().join(" | "))
        };
        text += &format!("\n{caption}\n\n{}", row("Phase", &|(title, _)| (*title).into()));
        text += &format!("{}|\n", "|---".repeat(columns.len() + 1));
        text.extend(phases.iter().map(|(name, phase)| row(name, &|(_, cell)| cell(phase))));
    }
    Ok(text)
}

fn figure(value: &Value) -> String {
    value.as_f64().map_or(String::new(), |figure| format!("{figure:.*}", usize::from(figure < 10.0)))
}

/// `ms` is the length of the figure's unit, or zero if it is no wait.
fn wait(value: &Value, ms: f64) -> String {
    if value.as_f64().is_some_and(|wait| is_never(wait * ms)) { "never".into() } else { figure(value) }
}

fn latency(of: &Value) -> String {
    if of["count"] == 0 { String::new() } else { ["p50", "p99"].map(|key| wait(&of[key], 1.0)).join(", ") }
}

fn spread(of: &Value, ms: f64) -> String {
    let Some(name) = of["last_is"].as_str() else { return String::new() };
    let figures = ["half", "ninety", "last"].map(|key| wait(&of[key], ms)).join(", ");
    if of["last"] == of["half"] { figures } else { format!("{figures} ({name})") }
}

fn words(cause: &Value) -> String {
    let parts =
        ["step", "node"].into_iter().filter_map(|key| cause[key].as_str().filter(|it| !it.is_empty()));
    parts.collect::<Vec<_>>().join(" at ")
}

fn commonest(causes: &Value) -> String {
    let causes = causes.as_array().into_iter().flatten().take(NAMED);
    causes
        .map(|cause| format!("{} {}%", words(cause), figure(&cause["percent"])))
        .collect::<Vec<_>>()
        .join(", ")
}

fn by_reason(counts: &Value) -> String {
    let counts = counts.as_object().into_iter().flatten();
    let mut counts: Vec<_> = counts.filter_map(|(reason, count)| Some((count.as_u64()?, reason))).collect();
    counts.sort_unstable_by(|one, other| other.cmp(one));
    let some = counts.iter().filter(|(count, _)| *count > 0);
    some.map(|(count, reason)| format!("{reason} {count}")).collect::<Vec<_>>().join(", ")
}
