// What corrections have made of a plan.

import { h } from "./dom.js";
import { card, named, table } from "./parts.js";
import { href } from "./route.js";
import { count, digits } from "./words.js";

const planLink = ({ plan, name }) => h("a", { href: href("plan", { id: plan }) }, named(name));

export async function revisionsCard(source, plan) {
  try {
    const { parts, tasks, progress } = await source.view("revisions", { plan });
    const inForce = ({ ranges }) => digits(ranges.reduce((sum, [from, to]) => sum + to - from, 0));
    const columns = [
      ["Plan", planLink],
      [">Tasks in force", inForce],
    ];
    const accepted = `${digits(progress.counts.accepted)} of ${count(tasks, "task")} accepted`;
    return parts.some(({ tag }) => tag) && card("As revised", accepted, table(columns, parts));
  } catch (error) {
    if (error.code === "ambiguous") return h("p.warning", error.message);
    if (error.code !== "not_here") throw error;
  }
}

export function revisionReceipt({ revision, text, warnings }) {
  return [
    h(
      "p",
      revision ? [planLink(revision), ` is stored: ${text}.`] : `${text}; nothing was changed.`,
    ),
    warnings.map((warning) => h("p.warning", warning)),
  ];
}
