// Cancelling, retrying and amending, behind a question that says which tasks it concerns and what it would do.

import { h, patch } from "./dom.js";
import { previewLines } from "./outlook.js";
import { act, named } from "./parts.js";
import { RETRIABLE, STATES, count, digits, sum } from "./words.js";

const ORDERS = {
  cancel: {
    verb: "Cancel",
    states: ["waiting", "local", "saved", "failing", "disputed", "failed", "skipped"],
    effect: "Runs stop as the order reaches each node. Accepted results stay, and Retry undoes it.",
    mark: "mark",
    ofMarked:
      "A task that has a result, or is skipped, is only marked. " +
      "Its result can still be accepted, but it does not run again if that is lost.",
  },
  retry: {
    verb: "Retry",
    states: RETRIABLE,
    effect:
      "Cancelled tasks run again, and those whose runs failed get a fresh set of attempts. " +
      "A task whose runs never agreed stays failed: use corvid redo for it.",
    mark: "unmark",
    ofMarked: "A marked task keeps its state, and may run again if its result is lost.",
  },
};

/** Whether the order changes a task in this state. */
export function changes(action, state) {
  return ORDERS[action].states.includes(state);
}

/**
 * `choose` gives the node's selection, with its `scope` in words. It is called with the action when the
 * question is asked, so the order is for the tasks that were counted.
 */
export function orderButton(source, action, { plan, choose, what, name }) {
  const { verb, mark, effect, ofMarked } = ORDERS[action];
  const open = async () => {
    const { tasks, counts, changed, marked, scope } = await choose(action);
    const present = Object.keys(STATES).filter((state) => counts[state]);
    const any = present.length > 0;
    const give = async () => {
      const ordered = await source.post("orders", { plan }, { tasks, action });
      return [
        `The order for ${count(ordered.tasks, "task")} is stored here, and spreads with each contact.`,
        ordered.marked > 0 && ` It also ${mark}s ${count(ordered.marked, "task")}.`,
        ordered.too_late > 0 &&
          ` It came too late for ${count(ordered.too_late, "accepted task")}.`,
      ];
    };
    const tally = (state) => `${digits(counts[state])} ${state}`;
    const question = `${verb} ${count(changed, "task")}${marked ? ` and ${mark} ${digits(marked)}` : ""}`;
    const form = ask(
      question,
      h("h2", any ? `${question}?` : `Nothing to ${action}`),
      h("p", named(name), scope, any && `: ${present.map(tally).join(", ")}.`),
      any && h("p.note", effect),
      marked > 0 && h("p.note", ofMarked),
      h("output"),
      answers(any && h("button.primary", { onclick: () => act(give) }, question)),
    );
    if (any) await foresee(source, form, plan, { tasks, actions: [action] });
  };
  return opener(`button.${action}`, `${verb} ${what}…`, open);
}

/** The same for a new priority or deadline. The outlook follows what is typed. */
export function amendButton(source, { plan, choose, what, name }) {
  const open = async () => {
    const { tasks, counts, scope } = await choose("amend");
    const number = sum(Object.values(counts)) - (counts.accepted ?? 0);
    if (!number) {
      const cause = h("p", named(name), scope, ": no task there has yet to be accepted.");
      return ask("Amend tasks", h("h2", "Nothing to amend"), cause, answers());
    }
    const actions = () => {
      const { priority, hours } = Object.fromEntries(new FormData(form));
      return [
        hours && { deadline_s: 3600 * hours },
        priority && { priority: Number(priority) },
      ].filter(Boolean);
    };
    const give = async ([first, second]) => {
      const action = second ? { amend: { ...first, ...second } } : first;
      const ordered = await source.post("orders", { plan }, { tasks, action });
      return `The amendment of ${count(ordered.tasks, "task")} is stored here, and spreads with each contact.`;
    };
    const amend = h(
      "button.primary",
      { disabled: true, onclick: () => act(give.bind(null, actions())) },
      "Amend",
    );
    // A field for numbers drops other keys without a word, so `90m` would read as 90.
    const field = (label, attributes) =>
      h("label", label, h("input", { inputmode: "decimal", autocomplete: "off", ...attributes }));
    const form = ask(
      "Amend tasks",
      h("h2", `Amend ${count(number, "task")}`),
      h("p", named(name), scope, "."),
      field("Priority, 9 first", {
        name: "priority",
        pattern: "\\d",
        title: "Give the priority as one digit.",
      }),
      field("Deadline, in hours from submission", {
        name: "hours",
        pattern: "\\d+\\.?\\d*|\\.\\d+",
        title: "Give the hours as a plain number, such as 1.5.",
      }),
      h("p.warning", { role: "alert" }),
      h("output"),
      answers(amend),
    );
    form.oninput = () => {
      const flawed = form.querySelector("input:invalid");
      patch(form.querySelector("[role=alert]"), flawed?.title);
      amend.disabled = !actions().length || Boolean(flawed);
      foresee(source, form, plan, !amend.disabled && { tasks, actions: actions() });
    };
  };
  return opener("button.amend", `Amend ${what}…`, open);
}

function opener(selector, label, open) {
  const onclick = (event) =>
    event.detail > 1 || open().catch((error) => act(() => Promise.reject(error)));
  return h(selector, { onclick }, label);
}

/** Shows a dialog, and gives its form. */
function ask(label, ...contents) {
  const form = h("form.stack", { method: "dialog" }, ...contents);
  const dialog = h("dialog", { "aria-label": label }, form);
  dialog.onclose = () => dialog.remove();
  document.body.append(dialog);
  dialog.showModal();
  return form;
}

/** Enter in a field presses a form's first submit button, so only `yes` is one. */
function answers(yes) {
  const onclick = (event) => event.target.closest("dialog").close();
  return h(
    "div.actions",
    h("button", { type: "button", autofocus: true, onclick }, "Go back"),
    yes,
  );
}

/** Shows in the form what the orders would do. Only the answer to the latest question counts. */
async function foresee(source, form, plan, orders) {
  const question = (form.question = Symbol());
  const lines =
    orders &&
    (await source.post("orders/preview", { plan, stale: true }, orders).then(
      ({ answer }) => previewLines(answer),
      (error) => h("p.note", `No outlook: ${error.message}.`),
    ));
  if (form.question === question) patch(form.querySelector("output"), lines);
}
