// One plan: its progress, who it waits for, and its tasks.

import { h } from "../dom.js";
import { amendButton, changes, orderButton } from "../orders.js";
import { fetchMeasured, fetchOutlook, measuredCard, outlookCard } from "../outlook.js";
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
import { pager, peer, peerLink, stateMark, table, tile } from "../parts.js";
import { revisionsCard } from "../revisions.js";
import { href, hrefWith } from "../route.js";
import { UNRUN, chooseListed, filterOf } from "../selection.js";
import { CAUSES, STATES, STUCK, count, digits, due, isOpen, span } from "../words.js";
import { invalidTiles, outlook, progressOf } from "./plans.js";

const LISTED = { ...STATES, stuck: STUCK };
const NONE_STUCK = { number: 0, names: new Set() };

export async function planView(source, { id, prefix, state, holder, cause, after }) {
  const filter = filterOf({ id, prefix, state, holder });
  const [plan, expected, history, nodes, tasks] = await Promise.all([
    source.view("status", { plan: id, latest: true }),
    fetchOutlook(source, id),
    source.view("history", { plan: id }),
    source.view("nodes"),
    fullPage(source, "tasks", { ...filter, cause, after }).catch((error) => {
      if (error.code !== "not_here") throw error;
      return null;
    }),
  ]);
  const stuck = source.live && tasks ? await findStuck(source, plan, filter, after) : NONE_STUCK;
  const measured = await fetchMeasured(source, plan);
  const revisions = source.live && (await revisionsCard(source, plan.plan));
  const unread = source.live && tasks && (await source.view("unread", { plan: id, latest: true }));
  const counts = { ...plan.counts, stuck: stuck.number };
  counts.waiting = Math.max(0, counts.waiting - stuck.number);
  const now = source.asOf.mission_s;
  const filtered = prefix || state || holder;
  const target = {
    plan: plan.plan,
    choose: (action) => chooseListed(source, plan.plan, action),
    what: filtered ? "listed tasks" : "plan",
    name: plan.name,
  };
  const listed = filter.state ? [filter.state] : Object.keys(STATES);
  const concerns = (action) =>
    (action === "retry" && plan.marked > 0) ||
    listed.some((name) => plan.counts[name] && name !== "skipped" && changes(action, name));
  const order = (action) =>
    source.live && tasks && concerns(action) && orderButton(source, action, target);
  const states = Object.keys(LISTED).filter((name, place) => place < 4 || counts[name]);
  const stateTile = (name) =>
    tile(stateMark(name), digits(counts[name]), LISTED[name], {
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
      `${count(plan.tasks, "task")}${plan.revised ? " as revised" : ""}, submitted ${age} on ${plan.submitters.join(", ")}.` +
        (plan.homes?.length > 1
          ? ` Results go to ${plan.homes.map((it) => it.node).join(", ")}.`
          : "") +
        (plan.repeat ? aboutRepeat(plan.repeat) : ""),
      source.live && tasks && plan.due_in_s !== null && amendButton(source, target),
      order("retry"),
      order("cancel"),
    ),
    plan.edition_of && aboutEdition(plan),
    unread && aboutUnread(unread),
    plan.in_doubt > 0 &&
      h(
        "p.warning",
        `Only a faulty node has made ${count(plan.in_doubt, "result")}, or their inputs. ` +
          "Each will be borne out by a check, or flagged.",
      ),
    ...(plan.varying ?? []).map(({ text }) => h("p.warning", `Note that ${text}.`)),
    h("div.tiles", states.map(stateTile), source.live && lateTile(plan), invalidTiles(plan)),
    revisions,
    expected && outlookCard(expected),
    h(
      source.live ? "div.split" : "div",
      card("Progress", outlook(plan), progressOf(source, plan, history)),
      source.live && waitsFor(plan),
    ),
    !filtered && measured?.length > 0 && measuredCard(measured, plan.plan),
    taskList(source, tasks, nodes, stuck.names),
    plan.deeds?.length > 0 && deedsCard(plan.deeds),
  ];
}

function deedsCard(deeds) {
  const lines = deeds.map((deed) => h("li", deed.text));
  return card("Record", "Who submitted and revised it, and the latest orders.", h("ul", lines));
}

function aboutEdition({ edition_of }) {
  return h(
    "p.sentence",
    "This is only an edition, made from the inputs that had come. ",
    h("a", { href: href("plan", { id: edition_of }) }, "The full plan"),
    " has the results from all of them, once those come.",
  );
}

function aboutUnread({ sealed, files, examples }) {
  const counts = [sealed > 0 && count(sealed, "sealed name"), files > 0 && count(files, "file")];
  return (
    sealed + files > 0 &&
    h(
      "p.sentence.warning",
      `No task reads ${counts.filter(Boolean).join(" and ")} outside the plan's ranges, such as `,
      named(examples.join(", ")),
      ". Widen the ranges, and submit the file as a revision.",
    )
  );
}

function aboutRepeat({ of, number, every_s }) {
  return ` It is repeat ${number} of ${of}, which begins every ${span(every_s)}. Orders given here are for this repeat only.`;
}

function lateTile({ late, counts, due_in_s }) {
  const isFinished = counts.accepted > 0 && due_in_s === null;
  return (
    (isFinished || late > 0) &&
    tile("late", digits(late), "accepted after their deadline", { alert: late > 0 })
  );
}

/** How many of the plan's tasks are stuck, and the names of all such on this page. */
async function findStuck(source, { counts }, filter, after) {
  if (!counts.waiting) return NONE_STUCK;
  // The cause may lie in another plan, so this one's counts do not tell.
  const { stuck, local, saved } = await source.view("stuck", { plan: filter.plan, latest: true });
  if (!(stuck + local + saved)) return NONE_STUCK;
  const { rows } = await fullPage(source, "tasks", { ...filter, stuck: "true", after });
  return { number: stuck, names: new Set(rows.map(({ name }) => name)) };
}

/** Holders out of contact come first, the longest silent at the top. The rest stay in order of load. */
function holdings(list, linkOf) {
  const silence = ({ away, holder }) => (away ? (holder.heard_s ?? Number.MAX_VALUE) : -1);
  const line = ({ holder, tasks, away, relayed }) =>
    h(
      "li",
      h(
        "span",
        peerLink(holder, hrefWith({ ...linkOf(holder.node), prefix: null, after: null })),
        relayed && h("span.note.aside", "through others"),
        away && !relayed && !holder.retired && h("span.badge", "away"),
      ),
      h("span.number", digits(tasks)),
      meter(tasks, list[0].tasks, away && !relayed ? "local" : "plain"),
    );
  return h("ul.list.long", list.toSorted((a, b) => silence(b) - silence(a)).map(line));
}

function waitsFor({ holders, local_on, witnesses, counts }) {
  const away = holders.filter(({ away, relayed }) => away && !relayed).length;
  const unfinished = counts.local + counts.saved;
  const none = unfinished
    ? `No task waits to run, but ${count(unfinished, "result")} must still be accepted.`
    : "No task is waiting.";
  return card(
    "Who holds the waiting tasks",
    holders.length > 0 && `${count(holders.length, "node")}, ${digits(away)} out of contact`,
    holdings(holders, (holder) => ({ holder, state: UNRUN })),
    h("p.note", !counts.waiting && none),
    local_on.length > 0 && [
      h("h3", "Results that are on one node only"),
      holdings(local_on, () => ({ holder: null, state: "local" })),
    ],
    h("h3", "Witnesses"),
    h(
      "ul.list",
      witnesses.map((witness) => h("li", peer(witness))),
    ),
  );
}

function taskList(source, page, nodes, stuck) {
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
    {
      "": "Any state",
      ...Object.fromEntries([...Object.keys(LISTED), UNRUN].map((name) => [name, name])),
    },
  ];
  const holders = [
    "holder",
    "Holder",
    [["", "Any holder"], ...nodes.map(({ node }) => [node, node])],
  ];
  const causes = [
    "cause",
    "Cause",
    {
      "": "Any cause",
      ...Object.fromEntries(Object.entries(CAUSES).map(([name, [title]]) => [name, title])),
    },
  ];
  const columns = [
    ["Task", (task) => [nameLink(task.name, task.plan), badges(task)]],
    ["State", (task) => stateMark(stuck.has(task.name) ? "stuck" : task.state)],
    ["Kind", (task) => named(task.kind)],
    [">Priority", (task) => task.priority],
    source.live && [
      "Deadline",
      (task) => isOpen(task) && h(task.due_in_s < 0 ? "span.warning" : "span", due(task.due_in_s)),
    ],
    source.live
      ? ["Held by", (task) => isOpen(task) && task.holder && peer(task.holder)]
      : ["Why", (task) => CAUSES[task.cause][0]],
  ];
  return card(
    source.live ? "Tasks" : "Late tasks, and those not yet due",
    !source.live && "A sample of each block and cause. The report counts them all.",
    filters("Name starts with", ...(source.live ? [states, holders] : [causes])),
    page.rows.length
      ? table(columns.filter(Boolean), page.rows)
      : empty(source.live ? "No task matches" : "No such task matches"),
    pager(page.next),
  );
}
