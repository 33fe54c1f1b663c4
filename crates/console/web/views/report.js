// The audit's report of a finished run.

import { progressChart } from "../charts.js";
import { h } from "../dom.js";
import { PAGE_ROWS, card, empty, facts, heading, meter, named, table, tile } from "../parts.js";
import { href } from "../route.js";
import { CAUSES, NOT_LATE, count, digits, percent, size, span, sum, undetected } from "../words.js";

const CHARTED_PLANS = 4;

/** What an audit found, and a line to go below that. */
function auditFinding(violations, report) {
  const scope = "of the five promises, and of answers";
  if (violations) return [count(violations, "violation"), undetected(report) || scope];
  return report.undetected ? [undetected(report), "no promise was broken"] : ["clean", scope];
}

export async function reportView({ report, chronicle, title }) {
  const { tasks, on_time, ceiling, wait_s } = report;
  const { not_due: notDue, on_time_at_lost_home: homeless } = report.late;
  const blocks = report.late_by_block
    .map((block) => ({ ...block, number: sum(byCount(block.late), ([, number]) => number) }))
    .filter(({ number }) => number);
  const violations = sum(Object.values(report.violations));
  const planLink = ({ plan, name }) => h("a", { href: href("plan", { id: plan }) }, named(name));
  const chart = ({ status, history, on_time }) => {
    return card(
      planLink(status),
      `${digits(on_time)} of ${count(status.tasks, "task")} on time`,
      progressChart(status, history, chronicle.end_s, false),
    );
  };
  const largest = chronicle.plans
    .toSorted((a, b) => b.status.tasks - a.status.tasks)
    .slice(0, CHARTED_PLANS);
  return [
    heading(
      "Report",
      `${title}: ${count(report.nodes, "node")} and ${count(tasks, "task")} over ${span(chronicle.end_s)}.`,
    ),
    h(
      "div.tiles",
      tile("On time", percent(on_time, tasks), [
        `${digits(on_time)} of ${count(tasks, "task")}`,
        notDue > 0 && `; ${digits(notDue)} not yet due`,
        homeless > 0 && `; ${digits(homeless)} more at a home that was then destroyed`,
      ]),
      tile(
        "Of the ceiling",
        percent(on_time, ceiling.on_time),
        `the contacts allow ${digits(ceiling.on_time)} on time`,
      ),
      report.accepted
        ? tile("Median wait", span(wait_s.p50), `${span(wait_s.p99)} at the 99th percentile`)
        : tile("Median wait", "–", "no task was accepted"),
      tile("Audit", ...auditFinding(violations, report), {
        alert: violations > 0 || report.undetected > 0,
      }),
    ),
    violations > 0 &&
      card("First violations", null, h("pre.error", report.first_violations.join("\n"))),
    h(
      "div.split",
      h("div", largest.map(chart)),
      h("div", causesCard(report), figuresCard(report, chronicle)),
    ),
    blocks.length > 0 && blocksCard(blocks),
  ];
}

function byCount(late) {
  return Object.entries(late)
    .filter(([cause]) => !NOT_LATE[cause])
    .sort(([, a], [, b]) => b - a);
}

function causesCard({ late }) {
  const causes = byCount(late);
  const line = ([cause, number]) =>
    h(
      "li",
      h("strong", CAUSES[cause][0]),
      h("span.number", digits(number)),
      meter(number, causes[0][1], "local"),
      h("span.note.wide", CAUSES[cause][1]),
    );
  return card(
    "Why tasks were late",
    count(
      sum(causes, ([, number]) => number),
      "task",
    ),
    causes.length
      ? h("ul.list", causes.map(line))
      : empty(late.not_due ? "No task was late" : "Every task was on time"),
    late.not_due > 0 &&
      h("p.note", `${count(late.not_due, "unfinished task")} had time left when the run ended.`),
  );
}

function figuresCard(report, { destroyed_s }) {
  const { raw, deliveries } = report;
  return card(
    "Other figures",
    null,
    facts([
      ["Accepted", `${digits(report.accepted)} by the end`],
      ...Object.entries(report.by_priority)
        .reverse()
        .map(([priority, tally]) => [
          `Priority ${priority}`,
          `${percent(tally.on_time, tally.tasks)} of ${digits(tally.tasks)} on time`,
        ]),
      ["Deliveries", `${digits(deliveries.on_time)} of ${digits(deliveries.wanted)} on time`],
      [
        "Raw data",
        `${count(raw.items, "item")}, ${percent(raw.saved, raw.items)} saved, ${digits(raw.refused)} refused`,
      ],
      [
        "Destroyed",
        Object.entries(destroyed_s)
          .map(([node, at]) => `${node} after ${span(at)}`)
          .join(", "),
      ],
      ["Flagged", count(report.flagged, "task")],
      [
        "Undetected",
        report.undetected > 0 &&
          `${count(report.undetected, "result")} wrong when accepted, ${digits(report.flagged_too_late)} of them flagged since`,
      ],
      ["Duplicates", `${(100 * report.duplicate_share).toFixed(2)}% of slot time`],
      [
        "Links",
        `${size(report.payload_bytes)} of payload, ${size(report.metadata_bytes)} of metadata`,
      ],
      ["Mishaps", report.rehearsal?.mishaps.join("; ")],
    ]),
  );
}

function blocksCard(blocks) {
  const columns = [
    ["Plan", (block) => named(block.plan)],
    ["Block's first task", (block) => named(block.first_task)],
    [">Late", (block) => digits(block.number)],
    [">Of", (block) => digits(block.tasks)],
    [
      "Causes",
      (block) =>
        byCount(block.late)
          .map(([cause, n]) => `${digits(n)} ${CAUSES[cause][0].toLowerCase()}`)
          .join(", "),
    ],
  ];
  return card(
    "Late tasks by block",
    blocks.length > PAGE_ROWS && `The worst ${PAGE_ROWS} of ${digits(blocks.length)}`,
    table(columns, blocks.sort((a, b) => b.number - a.number).slice(0, PAGE_ROWS)),
  );
}
