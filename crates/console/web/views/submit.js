// Sending a plan to the node.

import { h, patch } from "../dom.js";
import { fetchOutlook, outlookLines, previewLines } from "../outlook.js";
import { card, heading, named } from "../parts.js";
import { revisionReceipt } from "../revisions.js";
import { href } from "../route.js";
import { count } from "../words.js";

/** The last attempt's outcome, as a function, since each load of the view needs fresh elements. */
let verdict = () => null;
/** From a click on Submit until the node refuses, or the form is next changed. Further clicks do nothing. */
let sent = false;
/** Whether the verdict is that of a check, which holds only until the form changes. */
let isOfCheck = false;
/** What was typed, which outlasts the view. Each change makes a new object. */
let draft = {};

export async function submitView(source) {
  // The form needs nothing of the node, but the frame says how fresh its knowledge is.
  await source.view("timeline");
  const keep = (event) => {
    const { text, format, title, revises } = Object.fromEntries(new FormData(event.currentTarget));
    [draft, sent] = [{ text, format, title, revises: revises.trim() }, false];
    event.currentTarget.elements.title.hidden = format !== "csv";
    if (isOfCheck) teller(event.currentTarget)(() => null);
  };
  const teller = (form) => (outcome) => patch(form.querySelector("output"), (verdict = outcome)());
  const revise = async (call, plan, file, bytes) => {
    const revised = await source.post(call, { plan, file }, bytes);
    return () => revisionReceipt(revised);
  };
  const check = async ({ currentTarget: { form } }) => {
    if (sent) return;
    const asked = draft;
    const tell = (outcome) => !sent && draft === asked && teller(form)(outcome);
    isOfCheck = true;
    tell(() => h("p.note", "Checking…"));
    try {
      const [file, bytes] = await chosenPlan(form);
      if (asked.revises) return tell(await revise("revisions/preview", asked.revises, file, bytes));
      const checked = await source.post("plans/check", { file }, bytes);
      tell(() => [verdictOn(checked), previewLines(checked)]);
    } catch (error) {
      tell(() => h("pre.error", error.message));
    }
  };
  const send = async (event) => {
    event.preventDefault();
    if (sent) return;
    const form = event.currentTarget;
    const [tell, asked] = [teller(form), draft];
    [sent, isOfCheck] = [true, false];
    tell(() => h("p.note", "Checking…"));
    try {
      const [file, bytes] = await chosenPlan(form);
      if (asked.revises) return tell(await revise("revisions", asked.revises, file, bytes));
      const plan = await source.post("plans", { file }, bytes);
      if (draft === asked) {
        draft = { format: draft.format };
        for (const name of ["file", "text", "title"]) form.elements[name].value = "";
      }
      tell(() => receipt(plan));
      // The plan is taken by now, so a failure to get its outlook must not read as a refusal.
      const outlook = await fetchOutlook(source, plan.plan).catch(() => null);
      if (outlook) tell(() => [receipt(plan), outlookLines(outlook)]);
    } catch (error) {
      sent = false;
      tell(() => h("pre.error", error.message));
    }
  };
  return [
    heading(
      "Submit a plan",
      "Check tells how much of it would be on time. Sending the same plan twice changes nothing.",
    ),
    card(
      "Plan",
      "TOML, JSON, or CSV with one row a task",
      h(
        "form.stack",
        { onsubmit: send, oninput: keep },
        h(
          "label",
          "Choose a file",
          h("input", { type: "file", name: "file", accept: ".toml,.json,.csv,.tsv" }),
        ),
        h(
          "label",
          "Or paste it",
          h("textarea", { name: "text", rows: 14, spellcheck: "false" }, draft.text),
        ),
        h(
          "div.actions",
          h(
            "select",
            { name: "format", "aria-label": "Format of the pasted plan" },
            ["toml", "json", "csv"].map((value) =>
              h("option", { value, selected: value === draft.format }, value.toUpperCase()),
            ),
          ),
          h("input", {
            name: "title",
            value: draft.title,
            hidden: draft.format !== "csv",
            placeholder: "Name of the plan",
            "aria-label": "Name of the plan",
          }),
          h("input", {
            name: "revises",
            value: draft.revises,
            placeholder: "Plan that it revises, if any",
            "aria-label": "Revises",
          }),
          h("button", { type: "button", onclick: check }, "Check"),
          h("button.primary", "Submit"),
        ),
        h("output", verdict()),
      ),
    ),
  ];
}

/** The name of the plan's file, and its bytes. */
async function chosenPlan(form) {
  const { file, text, format, title } = Object.fromEntries(new FormData(form));
  if (Boolean(file.name) === Boolean(text.trim()))
    throw new Error("Either choose a file or paste a plan.");
  if (file.name) {
    // A browser refuses to read a file that has changed, and in a request that looks like no answer.
    const bytes = await file.arrayBuffer().catch(() => {
      form.elements.file.value = "";
      throw new Error(`${file.name} has changed or moved since it was chosen. Choose it again.`);
    });
    return [file.name, new Blob([bytes])];
  }
  // A spreadsheet has no name of its own, and takes its file's.
  if (format === "csv" && !/^[^/]+$/.test(title.trim()))
    throw new Error("Give the pasted plan a name, with no slash in it.");
  return [`${format === "csv" ? title.trim() : "plan"}.${format}`, new Blob([text])];
}

function verdictOn({ name, tasks, known_before, warnings }) {
  const fate = known_before ? "is known here already" : "is valid, and has not been submitted";
  return [
    h("p", named(name), ` (${count(tasks, "task")}) ${fate}.`),
    warnings.map((warning) => h("p.warning", warning)),
  ];
}

function receipt({ plan, name, tasks, known_before, warnings }) {
  const fate = known_before
    ? "was already known, so nothing changed"
    : "is stored on this node, and spreads with each contact";
  return [
    h(
      "p",
      h("a", { href: href("plan", { id: plan }) }, named(name)),
      ` (${count(tasks, "task")}) ${fate}.`,
    ),
    warnings.map((warning) => h("p.warning", warning)),
  ];
}
