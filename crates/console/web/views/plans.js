// The first page: what needs attention, and how every plan stands.

import { progressChart } from "../charts.js";
import { h } from "../dom.js";
import { expectation, fetchOutlooks } from "../outlook.js";
import {
  PAGE_ROWS,
  card,
  empty,
  fullPage,
  heading,
  named,
  pager,
  progressBar,
  table,
  tile,
} from "../parts.js";
import { href } from "../route.js";
import { RETRIABLE, count, digits, due, heard, size, span, sum, undetected } from "../words.js";

export async function plansView(source, { after }) {
  const [plans, nodes, unsaved, flags] = await Promise.all([
    source.view("plans", { latest: true }),
    ...["nodes", "unsaved"].map((name) => source.view(name)),
    fullPage(source, "flags", {}),
  ]);
  // The plan that is due first leads, and finished ones follow from the newest.
  plans
    .reverse()
    .sort((a, b) => (a.due_in_s ?? Number.MAX_VALUE) - (b.due_in_s ?? Number.MAX_VALUE));
  const first = plans.find((plan) => !isDerived(plan)) ?? plans[0];
  const history = first && (await source.view("history", { plan: first.plan }));
  const from = Number(after) || 0;
  const rows = plans.slice(from, from + PAGE_ROWS);
  const outlooks = await fetchOutlooks(source, rows);
  const namesakes = Map.groupBy(plans, ({ name }) => name);
  const title = (plan) => [
    h("a", { href: href("plan", { id: plan.plan }) }, named(plan.name)),
    plan.edition_of && h("span.badge", { title: "from only the inputs that had come" }, "edition"),
    namesakes.get(plan.name).length > 1 && h("div.note", origin(source, plan)),
  ];
  const column = (state) => [`>${state}`, (plan) => digits(plan.counts[state])];
  const columns = [
    ["Plan", title],
    ["Progress", (plan) => progressBar(plan.counts)],
    ...["accepted", "saved", "local", "waiting"].map(column),
    [">Tasks", (plan) => digits(plan.tasks)],
    ["Next deadline", outlook],
    source.live && ["Outlook", (plan) => expectation(outlooks.get(plan.plan))],
  ].filter(Boolean);
  return [
    heading(
      "Plans",
      source.live
        ? "Work out of reach may be further along than this node has heard."
        : "As they stood when the run ended.",
    ),
    h("div.tiles", attention(source, plans, nodes, unsaved), flagsTile(source, plans, flags)),
    first && card(named(first.name), outlook(first), progressOf(source, first, history)),
    card(
      "All plans",
      count(plans.length, "plan"),
      first
        ? table(columns, rows)
        : empty(
            "No plans yet",
            source.live && [
              h("a", { href: href("submit") }, "Submit one"),
              ", or wait for a contact to bring one.",
            ],
          ),
      pager(from + PAGE_ROWS < plans.length && from + PAGE_ROWS),
    ),
  ];
}

/** The tasks of a revision or an edition count under the plans that they stand for. */
function isDerived({ revises, edition_of }) {
  return Boolean(revises || edition_of);
}

/** A node's history is of the tasks that were submitted, so it says nothing of those that replace them. */
export function progressOf(source, plan, history) {
  if (plan.revised) return progressBar(plan.counts);
  return progressChart(plan, history, source.asOf.mission_s, source.live);
}

/** What tells plans of one name apart. */
function origin(source, { plan, submitters, submitted_s }) {
  const age = source.asOf.mission_s - submitted_s;
  const when = source.live && age >= 0 ? `${span(age)} ago` : `at ${span(submitted_s)}`;
  return [h("code", plan), `, submitted ${when} on `, named(submitters.join(", "))];
}

export function outlook(plan) {
  const { counts, due_in_s, tasks, late, withdrawn, outdated, flagged, marked, overridden } = plan;
  const stopped = [...RETRIABLE, "skipped", "unknown"].filter((state) => counts[state]);
  const notes = stopped.map((state) => `${digits(counts[state])} ${state}`);
  if (due_in_s !== null) notes.unshift(due(due_in_s));
  if (!tasks) notes.push("no task of it stands");
  if (!notes.length && counts.accepted !== tasks) notes.push("its tasks have not arrived");
  if (!notes.length && !withdrawn && !outdated) notes.push("all accepted");
  const caveats = Object.entries({
    "after the deadline": late,
    withdrawn,
    "built on a replaced result": outdated,
    flagged,
    "in doubt": plan.in_doubt,
    "marked as cancelled": marked,
    "with an overridden cancel": overridden,
  })
    .filter(([, number]) => number)
    .map(([words, number]) => `${digits(number)} ${words}`);
  const worrying =
    due_in_s < 0 || counts.failing || counts.disputed || counts.failed || caveats.length;
  return h(worrying ? "span.warning" : "span", [...notes, ...caveats].join(", "));
}

/** These tasks count under their states too. */
export function invalidTiles({ withdrawn, outdated, in_doubt }) {
  return [
    in_doubt > 0 &&
      tile("In doubt", digits(in_doubt), "made only by a faulty node, or built on that", {
        alert: true,
      }),
    withdrawn > 0 && tile("Withdrawn", digits(withdrawn), "not to be used", { alert: true }),
    outdated > 0 &&
      tile("Outdated", digits(outdated), "built on a replaced result", { alert: true }),
  ];
}

function attention(source, plans, nodes, unsaved) {
  const others = nodes.filter(({ node, retired }) => node !== source.asOf.node && !retired);
  const away = others.filter(({ linked }) => !linked);
  const oldest = away.toSorted(
    (a, b) => (b.heard_s ?? Number.MAX_VALUE) - (a.heard_s ?? Number.MAX_VALUE),
  )[0];
  const firsts = plans.filter((plan) => !isDerived(plan));
  const [accepted, tasks] = [
    sum(firsts, (plan) => plan.counts.accepted),
    sum(firsts, (plan) => plan.tasks),
  ];
  const faulty = nodes.filter(({ trust, retired }) => trust?.faulty && !retired);
  const packs = sum(unsaved.keepers, ({ packs }) => packs);
  const lost = sum(unsaved.lost, ({ packs }) => packs);
  return [
    tile("Accepted", digits(accepted), `of ${count(tasks, "task")}`),
    invalidTiles({
      withdrawn: sum(firsts, (plan) => plan.withdrawn ?? 0),
      outdated: sum(firsts, (plan) => plan.outdated ?? 0),
      in_doubt: sum(firsts, (plan) => plan.in_doubt ?? 0),
    }),
    faulty.length > 0 &&
      tile("Faulty", count(faulty.length, "node"), named(faulty[0].node), {
        link: href("fleet"),
        alert: true,
      }),
    tile(
      "In contact",
      `${digits(others.length - away.length)} of ${digits(others.length)}`,
      oldest
        ? [named(oldest.node), ` ${oldest.destroyed ? "was destroyed" : heard(oldest.heard_s)}`]
        : "no node is away",
      { link: href("fleet") },
    ),
    tile(
      "Only one copy",
      count(packs, "pack"),
      `${size(unsaved.bytes)} ${source.live ? "on this node" : "in all"}`,
      { link: href("copies"), alert: packs > 0 },
    ),
    unsaved.third_copies?.warning &&
      tile(
        "No third copy",
        size(unsaved.third_copies.lacking_bytes),
        `at rest, and ${count(unsaved.third_copies.unsettled_packs, "other pack")}`,
        { link: href("copies"), alert: true },
      ),
    lost > 0 &&
      tile("Lost", count(lost, "pack"), `with ${count(unsaved.lost.length, "retired node")}`, {
        link: href("copies"),
        alert: true,
      }),
  ];
}

/** Plans count their flagged tasks. Raw data is in no plan, so it is counted in the first page of flags. */
function flagsTile(source, plans, flags) {
  const tasks = sum(plans, (plan) => (plan.revises ? 0 : plan.flagged));
  const raw = flags.rows.filter(
    (flag) => !flag.plan || flag.sides.some((side) => !side.plan),
  ).length;
  const ofRaw = `${flags.next ? "at least " : ""}${count(raw, "name")} of raw data`;
  return tile(
    "Flagged",
    digits(tasks + raw),
    undetected(source.report) ||
      `${count(tasks, "task")}${plans.some((it) => it.revised) ? " as revised" : ""}, ${ofRaw}`,
    { link: href("flags"), alert: tasks + flags.rows.length > 0 || source.report?.undetected > 0 },
  );
}
