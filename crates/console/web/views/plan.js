// One plan: its progress, who it waits for, and its tasks.

import { progressChart } from "../charts.js";
import { h } from "../dom.js";
import { orderButton } from "../orders.js";
import {
  badges,
  card,
  empty,
  filters,
  fullPage,
  heading,
  meter,
  named,
  nameLink,
} from "../parts.js";
import { pager, peer, stateMark, table, tile } from "../parts.js";
import { hrefWith } from "../route.js";
import { CAUSES, STATES, count, digits, due, span } from "../words.js";
import { outlook } from "./plans.js";

const SHOWN_HOLDERS = 6;

export async function planView(source, { id, prefix, state, cause, after }) {
  const [plan, history, tasks] = await Promise.all([
    source.view("status", { plan: id }),
    source.view("history", { plan: id }),
    fullPage(source, "tasks", { plan: id, prefix, state, cause, after }).catch((error) => {
      if (error.code !== "not_here") throw error;
      return null;
    }),
  ]);
  const { counts } = plan;
  const now = source.asOf.mission_s;
  const target = prefix
    ? { plan: plan.plan, tasks: { prefix }, what: "tasks starting with", name: prefix }
    : { plan: plan.plan, tasks: "all", what: "plan", name: plan.name };
  const states = Object.keys(STATES).filter((name, place) => place < 4 || counts[name]);
  const stateTile = (name) =>
    tile(stateMark(name), digits(counts[name]), STATES[name], {
      link: source.live && hrefWith({ state: name, after: null }),
    });
  const age = source.live
    ? now < plan.submitted_s
      ? `ahead of time, to begin in ${span(plan.submitted_s - now)},`
      : `${span(now - plan.submitted_s)} ago`
    : `${span(plan.submitted_s)} into the run`;
  return [
    heading(
      named(plan.name),
      `${count(plan.tasks, "task")}, submitted ${age} on ${plan.submitters.join(", ")}.` +
        (plan.homes?.length > 1 ? ` Results go to ${plan.homes.map((it) => it.node).join(", ")}.` : ""),
      source.live && counts.failed + counts.cancelled > 0 && orderButton(source, "retry", target),
      source.live &&
        counts.waiting + counts.local + counts.saved > 0 &&
        orderButton(source, "cancel", target),
    ),
    h("div.tiles", states.map(stateTile)),
    h(
      source.live ? "div.split" : "div",
      card("Progress", outlook(plan), progressChart(plan, history, now, source.live)),
      source.live && waitsFor(plan),
    ),
    taskList(source, tasks),
  ];
}

function waitsFor({ holders, witnesses }) {
  const holder = ({ holder, tasks }) =>
    h("li", peer(holder), h("span.number", digits(tasks)), meter(tasks, holders[0].tasks));
  const more = holders.length - SHOWN_HOLDERS;
  return card(
    "Who holds the waiting tasks",
    null,
    h("ul.list", holders.slice(0, SHOWN_HOLDERS).map(holder)),
    h(
      "p.note",
      holders.length ? more > 0 && `and ${count(more, "more node")}` : "No task is waiting.",
    ),
    h("h3", "Witnesses"),
    h(
      "ul.list",
      witnesses.map((witness) => h("li", peer(witness))),
    ),
  );
}

function taskList(source, page) {
  if (!page)
    return card(
      "Tasks",
      null,
      empty(
        "The tasks have not reached this node yet",
        "They follow the plan's name at a later contact.",
      ),
    );
  const states = [
    "state",
    "State",
    { "": "Any state", ...Object.fromEntries(Object.keys(STATES).map((name) => [name, name])) },
  ];
  const causes = [
    "cause",
    "Cause",
    {
      "": "Any cause",
      ...Object.fromEntries(Object.entries(CAUSES).map(([name, [title]]) => [name, title])),
    },
  ];
  const open = (task) => ["waiting", "local", "saved"].includes(task.state);
  const columns = [
    ["Task", (task) => [nameLink(task.name), badges(task)]],
    ["State", (task) => stateMark(task.state)],
    ["Kind", (task) => named(task.kind)],
    [">Priority", (task) => task.priority],
    source.live && [
      "Deadline",
      (task) => open(task) && h(task.due_in_s < 0 ? "span.warning" : "span", due(task.due_in_s)),
    ],
    source.live
      ? ["Held by", (task) => task.holder && peer(task.holder)]
      : ["Why late", (task) => CAUSES[task.cause][0]],
  ];
  return card(
    source.live ? "Tasks" : "Late tasks",
    !source.live && "A sample of each block and cause. The report counts them all.",
    filters("Name starts with", source.live ? states : causes),
    page.rows.length
      ? table(columns.filter(Boolean), page.rows)
      : empty(source.live ? "No task matches" : "No late task matches"),
    pager(page.next),
  );
}
