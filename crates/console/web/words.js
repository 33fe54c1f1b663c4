// Numbers, times and states in the words that the command line uses.

/** Each state of a task, in the order of a progress bar, with what it means. */
export const STATES = {
  accepted: "saved, and final",
  saved: "on two nodes, not yet final",
  local: "on one node only",
  waiting: "no result is known",
  failing: "its witnesses have yet to give up",
  disputed: "stopped, but may yet be settled",
  failed: "gave up until retried",
  cancelled: "runs only if retried",
  skipped: "its input will never exist",
  unknown: "not followed by this node",
};

/** What the badges of a task mean, where their names do not tell. */
export const MARKS = {
  empty: "its task had nothing to do",
  "on request": "it is saved, but goes home only when it is fetched",
  "in doubt":
    "only a faulty node has made it, or what it was built on; a check will bear that out, or it will be flagged",
  faulty: "it is taken to compute wrongly",
  lost: "its result went with a retired node",
  cancelled: "it does not run again unless it is retried",
  replaced: "a revision has replaced or dropped it, so it never runs again",
  dropped: "a revision has left it out, so it never runs again",
  outdated: "it is built on a result that a revision has replaced",
  overridden: "a retry overrides its cancel; cancel it again",
};

/** Only such a task has a deadline to meet, and a holder that matters. */
export function isOpen({ state, replaced }) {
  return ["waiting", "local", "saved"].includes(state) && !replaced;
}

/** The states that a retry can change. */
export const RETRIABLE = ["failing", "disputed", "failed", "cancelled"];

/** The waiting tasks that the console tells apart from the rest. */
export const STUCK = "waits behind a failed or cancelled task, or for lost data";

/** Why the audit found a task late: a title, and what it means. */
export const CAUSES = {
  cancelled: ["Cancelled", "The scenario cancels it."],
  not_due: ["Not yet due", "The run ended before its deadline."],
  on_time_at_lost_home: [
    "On time at a lost home",
    "It was accepted in time at a home that was then destroyed.",
  ],
  home_lost: ["Home lost", "The plan's home was destroyed before the deadline."],
  no_input: ["No input", "Raw data behind it did not exist in time."],
  no_path: [
    "No path",
    "No sequence of contacts led from its raw data to the submitting node in time.",
  ],
  upstream: ["Upstream", "A task that it needs did not finish in time."],
  lease_wait: ["Lease wait", "Its token had to be claimed, or went to a node that lost its disk."],
  no_slot: ["No slot", "The node with its input was busy, and nobody else took it in time."],
  too_long: ["Too long", "Its inputs existed, but with less time left than it takes to run."],
  plan_unheard: [
    "Plan unheard",
    "News of the plan could not reach the node with its input in time.",
  ],
  input_elsewhere: ["Input elsewhere", "The node with its lead input lacked another."],
  token_elsewhere: [
    "Token elsewhere",
    "The node with its inputs had a free slot, but not its token.",
  ],
  failed: ["Failed", "Its runs failed or were killed."],
  result_lost: ["Result lost", "It ran in time, but its only copy was lost."],
  missed_contact: [
    "Missed contact",
    "It ran in time, but after the last path to the submitting node.",
  ],
  link_full: ["Link full", "A path was left when it finished, but the result did not take it."],
  votes: ["Votes", "Its result was on the submitting node in time, but not yet accepted there."],
};

/** The causes of tasks that do not count as on time and are not late either, with what befell them. */
export const NOT_LATE = { not_due: "was not finished", on_time_at_lost_home: "is not counted" };

const DIGITS = new Intl.NumberFormat("en-US");

export function digits(number) {
  return DIGITS.format(number);
}

export function count(number, noun) {
  return `${digits(number)} ${noun}${number === 1 ? "" : "s"}`;
}

/** 100% means all. */
export function percent(part, whole) {
  const thousandths = Math.min(Math.round((1000 * part) / whole), part < whole ? 999 : Infinity);
  return whole ? `${thousandths / 10}%` : "–";
}

export function size(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const rounded = Number(bytes.toPrecision(3));
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, rounded)) / 3));
  return `${rounded / 1000 ** power} ${units[power]}`;
}

const SOL_S = 88775;

/** As a plan's `start` is written. A sol has 24 hours too. */
export function missionTime(seconds) {
  const minutes = Math.floor(((seconds % SOL_S) / SOL_S) * 24 * 60);
  const clock = [Math.floor(minutes / 60), minutes % 60].map((it) => `${it}`.padStart(2, "0"));
  return `sol ${Math.floor(seconds / SOL_S)} ${clock.join(":")}`;
}

/** A duration, to its two largest units. */
export function span(seconds) {
  const s = Math.round(Math.abs(seconds));
  const pair = (large, unit, small, smallUnit) =>
    `${Math.floor(large)}${unit}${small >= 1 ? ` ${Math.floor(small)}${smallUnit}` : ""}`;
  if (s < 60) return `${s}s`;
  if (s < 3600) return pair(s / 60, "m", s % 60, "s");
  if (s < 86400) return pair(s / 3600, "h", (s / 60) % 60, "m");
  return pair(s / 86400, "d", (s / 3600) % 24, "h");
}

export function heard(seconds) {
  if (seconds === null) return "never heard";
  return seconds < 1 ? "heard just now" : `heard ${span(seconds)} ago`;
}

export function due(seconds) {
  return seconds < 0 ? `${span(seconds)} late` : `due in ${span(seconds)}`;
}

/** What only an audit knows: the wrong results that were accepted, since no second run showed them. */
export function undetected(report) {
  return (
    report?.undetected > 0 && `${count(report.undetected, "wrong result")} accepted undetected`
  );
}

export function sum(items, value = (item) => item) {
  return items.reduce((total, item) => total + value(item), 0);
}
