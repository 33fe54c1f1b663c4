// How many of a plan's tasks are expected on time, and what limits that.

import { h } from "./dom.js";
import { card, meter } from "./parts.js";
import { count, digits } from "./words.js";

/** Null where there is none: in a recording, or before the plan's tasks have come. */
export async function fetchOutlook(source, plan) {
  if (!source.live) return null;
  return source.view("outlook", { plan }).catch((error) => {
    if (error.code !== "not_here") throw error;
    return null;
  });
}

function onTime({ on_time, tasks, low, high }) {
  const range = low < high ? ` (between ${digits(low)} and ${digits(high)})` : "";
  return `${digits(on_time)} of ${count(tasks, "task")} on time${range}`;
}

export function outlookLines({ total, limits }) {
  return [
    h("p", `Expected: ${onTime(total)}.`),
    limits.map(({ text }) => h("p.warning", `Will miss ${text}.`)),
  ];
}

export function outlookCard(outlook) {
  const line = ({ priority, expected: it }) =>
    h(
      "li",
      h("span", `Priority ${priority}`),
      h("span.number", onTime(it)),
      meter(it.on_time, it.tasks, "plain"),
    );
  return card(
    "Outlook",
    outlook.awaiting_inputs > 0 && `${count(outlook.awaiting_inputs, "task")} without inputs`,
    outlookLines(outlook),
    outlook.by_priority.length > 1 && h("ul.list", outlook.by_priority.map(line)),
  );
}
