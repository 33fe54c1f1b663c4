// Cancelling and retrying, behind a question that says which tasks it concerns.

import { h } from "./dom.js";
import { act, named } from "./parts.js";
import { count, digits, sum } from "./words.js";

const ORDERS = {
  cancel: {
    verb: "Cancel",
    states: ["waiting", "local", "saved", "failed", "skipped"],
    effect: "Runs stop as the order reaches each node. Accepted results stay, and Retry undoes it.",
  },
  retry: {
    verb: "Retry",
    states: ["failed", "cancelled"],
    effect: "Cancelled tasks run again, and failed ones get a fresh set of attempts.",
  },
};

/** Whether the order changes a task in this state. */
export function changes(action, state) {
  return ORDERS[action].states.includes(state);
}

/**
 * `choose` gives a selection of the API as `tasks`, and its `counts` by state. It is called when the
 * question is asked, so the order is for the tasks that were counted. `what` and `name` say it in words.
 */
export function orderButton(source, action, { plan, choose, what, name, scope }) {
  const { verb, states, effect } = ORDERS[action];
  const ask = async (event) => {
    if (event.detail > 1) return;
    const { tasks, counts } = await choose();
    const present = states.filter((state) => counts[state]);
    const number = sum(present, (state) => counts[state]);
    const give = async () => {
      const ordered = await source.post("orders", { plan }, { tasks, action });
      const missed = ordered.too_late - (counts.accepted ?? 0);
      const late = missed > 0 ? ` It came too late for ${count(missed, "accepted task")}.` : "";
      const given = Math.min(ordered.tasks, number - Math.max(0, missed));
      return `The order for ${count(Math.max(0, given), "task")} is stored here, and spreads with each contact.${late}`;
    };
    const tally = (state) => `${digits(counts[state])} ${state}`;
    const question = `${verb} ${count(number, "task")}`;
    const dialog = h(
      "dialog",
      { "aria-label": question },
      h(
        "form",
        { method: "dialog" },
        h("h2", number ? `${question}?` : `Nothing to ${action}`),
        h("p", named(name), scope, number > 0 && `: ${present.map(tally).join(", ")}.`),
        number > 0 && h("p.note", effect),
        h(
          "div.actions",
          h("button", { autofocus: true }, "Go back"),
          number > 0 && h("button.primary", { onclick: () => act(give) }, question),
        ),
      ),
    );
    dialog.onclose = () => dialog.remove();
    document.body.append(dialog);
    dialog.showModal();
  };
  const onclick = (event) => ask(event).catch((error) => act(() => Promise.reject(error)));
  return h(`button.${action}`, { onclick }, `${verb} ${what}…`);
}
