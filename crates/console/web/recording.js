// A finished run, answering the same calls as a node from the data embedded in the page.

import { Problem } from "./live.js";
import { CAUSES, NOT_LATE } from "./words.js";

export class Recording {
  live = false;

  constructor({ title, report, chronicle }) {
    Object.assign(this, { title, report, chronicle });
    this.asOf = { node: null, mission_s: chronicle.end_s, caught_up: true };
  }

  async view(name, query = {}) {
    const { plans, flags, ...whole } = this.chronicle;
    const plan = () =>
      found(
        plans.find(({ status }) => status.plan === query.plan),
        "plan",
      );
    switch (name) {
      case "plans":
        return plans.map(({ status }) => status);
      case "status":
        return plan().status;
      case "history":
        return plan().history;
      case "tasks":
        return pageOf(
          plan().late.filter((task) => matches(task, query)),
          query,
        );
      case "nodes":
        return whole.nodes.map((node) => ({
          ...node,
          destroyed: Object.hasOwn(whole.destroyed_s, node.node),
        }));
      case "flags":
        return pageOf(flags, query);
      case "why":
        return explain(
          found(
            plans
              .flatMap(({ late }) => late)
              .find(({ name, plan }) => name === query.name && plan === (query.plan ?? plan)),
            "task",
          ),
        );
      default:
        return whole[name];
    }
  }
}

function found(item, noun) {
  if (!item)
    throw new Problem({ code: "unknown", message: `this file does not hold that ${noun}` });
  return item;
}

function matches(task, { prefix, state, cause }) {
  return (
    task.name.startsWith(prefix ?? "") &&
    (!state || task.state === state) &&
    (!cause || task.cause === cause)
  );
}

function pageOf(rows, { after, limit }) {
  const from = Number(after ?? 0);
  const to = from + limit;
  return { rows: rows.slice(from, to), next: to < rows.length ? String(to) : null };
}

function explain(task) {
  const fate = NOT_LATE[task.cause] ?? "was not on time";
  return {
    name: task.name,
    sentence: `${task.name} ${fate}. ${CAUSES[task.cause][1]}`,
    task,
    datasets: [],
  };
}
