// One name: why it stands as it does, its bytes, where they came from, and its failed runs.

import { h } from "../dom.js";
import { editionNotice, editionsCard } from "../editions.js";
import { orderButton } from "../orders.js";
import { downloadButton, preview, warningsOf } from "../output.js";
import {
  act,
  badges,
  card,
  empty,
  facts,
  heading,
  named,
  nameLink,
  peer,
  peerLink,
  stateMark,
  table,
} from "../parts.js";
import { href, hrefWith } from "../route.js";
import { selectFor } from "../selection.js";
import { MARKS, RETRIABLE, count, due, isOpen, missionTime, size, span } from "../words.js";

const SHOWN_INPUTS = 12;
const SHOWN_LOGS = 8;

export async function taskView(source, { name, plan, logs: wanted }) {
  const why = await whyIn(source, name, plan);
  // Only the lack of a successor tells a dropped result from a replaced one.
  const marked = (it) => ({ ...it, dropped: it.replaced && why.successors?.length === 0 });
  const { sentence, task } = why;
  const isForeign = (dataset) => task && !dataset.plans.includes(task.plan);
  const hidesForeign = plan && !hasResult(task);
  const datasets = why.datasets.filter((dataset) => !(hidesForeign && isForeign(dataset)));
  const [outputs, lineage, logs, editions, partial] = await Promise.all([
    Promise.all(
      datasets.map((dataset) =>
        outputCard(source, marked(dataset), isForeign(dataset), why.edition_of),
      ),
    ),
    source.live &&
      !why.isOfAnother &&
      hasResult(task) &&
      source.view("lineage", { name, elsewhere: true }).then(
        (it) => it.plan === task.plan && lineageCard(it),
        () => null,
      ),
    task && source.live && !why.isOfAnother && logCards(source, name, wanted === "all"),
    task && source.live && editionsCard(source, task),
    why.edition_of && editionNotice(source, why),
  ]);
  const choose = async (action) => ({
    ...(await selectFor(source, { plan: task.plan, name }, action)),
    scope: [", of the plan ", named((await source.view("status", { plan: task.plan })).name)],
  });
  const target = { plan: task?.plan, choose, what: "task", name };
  const action = task?.cancelled || RETRIABLE.includes(task?.state) ? "retry" : "cancel";
  const isOver = ["accepted", "skipped", "unknown"].includes(task?.state) && action === "cancel";
  const isSeveral = !task && why.outputs?.length > 0;
  const noun = isSeveral ? "A task with several outputs" : "A dataset";
  const orderable = source.live && task && !isOver && !task.replaced;
  return [
    heading(
      named(name),
      task ? h("a", { href: href("plan", { id: task.plan }) }, "Back to its plan") : noun,
      orderable && orderButton(source, action, target),
    ),
    h("p.sentence", sentence),
    partial,
    h(
      "div.split",
      h(
        "div",
        editions,
        why.lacking > 0 && lacksCard(why),
        outputs,
        source.live && !datasets.length && !isSeveral && absentCard(source, name, why),
        logs,
      ),
      h(
        "div",
        task && taskCard({ ...why, task: marked(task) }, source.live),
        namesCard("Revised as", why.successors),
        namesCard("Made together", why.outputs, task?.plan),
        lineage,
      ),
    ),
  ];
}

/** Several plans can make one name, and the node explains the task of only one of them. */
async function whyIn(source, name, plan) {
  const why = await source.view("why", { name, plan: source.live ? null : plan });
  if (!plan || !why.task || why.task.plan === plan) return why;
  const [task] = (await source.view("tasks", { plan, name })).rows;
  const { datasets, released } = why;
  const sentence = `Another plan makes this name too. There, ${why.sentence}`;
  return task ? { name, task, sentence, datasets, released, isOfAnother: true } : why;
}

function lacksCard({ task, lacks, lacking }) {
  const fate = ({ state, exists }) => {
    if (state) return stateMark(state);
    return exists ? "raw data that exists" : "raw data, not heard of yet";
  };
  const place = ({ place, exists }) =>
    place ? [exists ? "on " : "expected on ", peerLink(place)] : h("span.note", "not known");
  const more = lacking - lacks.length;
  return card(
    "Inputs that it may lack",
    "They are not on this node. The task's holder may have some.",
    table(
      [
        ["Input", ({ name }) => nameLink(name, task.plan)],
        ["State", fate],
        ["Where", place],
      ],
      lacks,
    ),
    more > 0 && h("p.note", `and ${count(more, "more input")}`),
  );
}

function namesCard(title, names, plan) {
  const line = (name) => h("li", nameLink(name, plan));
  return names?.length > 0 && card(title, null, h("ul.list", names.map(line)));
}

function taskCard({ task, stuck_behind }, live) {
  return card(
    "Task",
    null,
    facts([
      [
        "State",
        [
          stateMark(
            stuck_behind ? "stuck" : task.state,
            task.replaced ? MARKS.replaced : undefined,
          ),
          badges(task),
        ],
      ],
      ["Behind", stuck_behind && nameLink(stuck_behind, task.plan)],
      ["Kind", named(task.kind)],
      ["Priority", String(task.priority)],
      // A finished task would look late once its deadline had passed.
      [
        "Deadline",
        (!live || isOpen(task)) &&
          (task.due_in_s < 0 ? `passed ${span(task.due_in_s)} ago` : due(task.due_in_s)),
      ],
      ["Held by", isOpen(task) && task.holder && peerLink(task.holder)],
      [
        "Lease",
        isOpen(task) &&
          task.lease_left_s !== null &&
          (task.lease_left_s ? `ends within ${span(task.lease_left_s)}` : "has ended"),
      ],
      ["Ran on", task.ran_on?.join(", ")],
    ]),
  );
}

async function outputCard(source, dataset, isForeign, editionOf) {
  const shown = await preview(source, dataset).catch((error) => h("p.warning", error.message));
  return card(
    dataset.origin === "result" ? (isForeign ? "Another plan's output" : "Output") : "Contents",
    [stateMark(dataset.state), badges(dataset)],
    warningsOf(dataset).map((warning) => h("p.warning", warning)),
    shown,
    facts([
      [
        "Size",
        [dataset.empty ? "empty" : size(dataset.size), downloadButton(source, dataset, editionOf)],
      ],
      ...dataset.packs.map(({ keepers, released }, place) => [
        place ? "Another pack" : "Kept by",
        keepers.length ? keepers.map((keeper) => h("div", peer(keeper))) : unkept(released),
      ]),
      ["Made", dataset.made_s == null ? "not recorded" : missionTime(dataset.made_s)],
      ["Hash", h("code", dataset.hash)],
      ...Object.entries(dataset.attributes).map(([key, value]) => [named(key), named(value)]),
    ]),
  );
}

/** A pack that is still being filled has no keeper yet. */
function unkept(released) {
  return released ? "no node, since it is released" : "this node only";
}

function lostCard({ task, lost_with }) {
  const node = lost_with ? named(lost_with) : "a node";
  return card(
    task ? "Output" : "Contents",
    null,
    empty("Lost", "The last known copy went with ", node, ", which is retired."),
  );
}

function hasResult(task) {
  return ["local", "saved", "accepted"].includes(task?.state);
}

function absentCard(source, name, why) {
  const { task, lost_with } = why;
  if (lost_with || task?.lost) return lostCard(why);
  if (why.released) return releasedCard(source, why);
  if (!task) return card("Contents", null, elsewhere(source, name, "It is not on this node"));
  return card(
    "Output",
    null,
    hasResult(task) ? elsewhere(source, task.name) : empty("No result is known"),
  );
}

function releasedCard(source, { name, task }) {
  const receipt = "Asked for. It comes only if some node has yet to delete it.";
  return card(
    task ? "Output" : "Contents",
    null,
    empty(
      "Released",
      "It may have been deleted from every node. ",
      fetchButton(source, "Look for a copy", { names: [name] }, receipt),
    ),
  );
}

function elsewhere(source, name, title = "Its bytes are on other nodes") {
  const receipt = "Asked for. It shows here when a contact brings it.";
  const button = (label, priority) =>
    fetchButton(source, label, { names: [name], priority }, receipt);
  return empty(title, button("Fetch"), " ", button("Rush, at priority 9", 9));
}

function fetchButton(source, label, request, receipt) {
  const ask = () => source.post("data/fetch", {}, request).then(() => receipt);
  return h("button", { onclick: (event) => act(ask, event.currentTarget) }, label);
}

function lineageCard({ node, kind, kind_version, args, inputs }) {
  const more = inputs.length - SHOWN_INPUTS;
  return card(
    "Made from",
    null,
    facts([
      ["Node", named(node)],
      ["Program", named(kind_version ? `${kind}, version ${kind_version}` : kind)],
      ["Arguments", args.join(" ")],
    ]),
    inputs.length > 0 && h("h3", "Inputs"),
    h(
      "ul.list",
      inputs.slice(0, SHOWN_INPUTS).map((input) => h("li", nameLink(input.name))),
    ),
    more > 0 && h("p.note", `and ${count(more, "more input")}`),
  );
}

async function logCards(source, name, all) {
  const failures = await source.view("failures", { name });
  const logCard = async ({ node, run, log, reason }) => {
    const absent = (error) =>
      error.code === "not_here" ? elsewhere(source, log) : h("p.warning", error.message);
    return card(
      "Log of a failed run",
      [named(node), `, run ${run}`],
      reason ? h("p", reason) : await preview(source, { name: log }).catch(absent),
    );
  };
  const shown = failures.toReversed().slice(0, all ? undefined : SHOWN_LOGS);
  return [
    shown.length < failures.length &&
      h(
        "p.note",
        `These are the latest ${shown.length} of ${count(failures.length, "failed run")}. `,
        h("a", { href: hrefWith({ logs: "all" }) }, "Show all"),
      ),
    await Promise.all(shown.map(logCard)),
  ];
}
