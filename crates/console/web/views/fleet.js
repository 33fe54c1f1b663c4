// Every node's last contact, queue and disk, beside a timeline of its contacts.

import { contactStrip, mark, timeTicks } from "../charts.js";
import { h } from "../dom.js";
import {
  PAGE_ROWS,
  badges,
  card,
  empty,
  filters,
  heading,
  meter,
  named,
  pager,
  table,
} from "../parts.js";
import { count, digits, heard, size, span, sum } from "../words.js";

const SORTS = {
  "": ["Fleet order", () => 0],
  silence: ["Longest silent first", (node) => node.heard_s ?? Number.MAX_VALUE],
  queue: ["Longest queue first", (node) => node.queue ?? -1],
  disk: ["Fullest disk first", (node) => (filled(node) ?? -1) / node.storage_bytes],
};
const WINDOWS = {
  "": "All contacts",
  3600: "Last hour",
  21600: "Last 6 hours",
  86400: "Last 24 hours",
};

export async function fleetView(source, { prefix = "", sort = "", last, after }) {
  const [nodes, timeline, plans] = await Promise.all(
    ["nodes", "timeline", "plans"].map((name) => source.view(name)),
  );
  const holdings = Map.groupBy(
    plans.flatMap(({ holders }) => holders),
    ({ holder }) => holder.node,
  );
  for (const node of nodes) node.held = sum(holdings.get(node.node) ?? [], ({ tasks }) => tasks);
  const me = source.asOf.node;
  const [, weight] = Object.hasOwn(SORTS, sort) ? SORTS[sort] : SORTS[""];
  const weigh = (node) => (sort === "silence" && node.node === me ? 0 : weight(node));
  const chosen = nodes
    .filter(({ node }) => node.startsWith(prefix))
    .sort((a, b) => weigh(b) - weigh(a));
  const from = Number(after) || 0;
  const rows = chosen.slice(from, from + PAGE_ROWS);

  const now = source.asOf.mission_s;
  const length = Math.max(1, Math.min(now - timeline.since_s, Number(last) || Infinity));
  const lanes = new Map(timeline.lanes.map((lane) => [lane.node, lane]));
  const strip = ({ node }) =>
    node !== me &&
    contactStrip(
      { faint: lanes.get(node)?.with_rovers, strong: lanes.get(node)?.spans },
      now - length,
      now,
    );
  const end = source.live ? "now" : "end";
  const axis = h(
    "div.axis",
    timeTicks(length, 5).map((age) =>
      mark("span.tick", 1 - age / length, age ? `−${span(age)}` : end),
    ),
  );
  const columns = [
    [
      "Node",
      (node) => [
        named(node.node),
        h("span.note.aside", node.role),
        badges(node),
        node.lost_packs > 0 && h("div.warning", `${count(node.lost_packs, "pack")} lost`),
      ],
    ],
    [
      "Last contact",
      (node) => (node.node === me ? h("span.note", "this node") : lastContact(node)),
    ],
    source.live && [">Queue", (node) => queue(node, me)],
    [">Slots", (node) => node.slots],
    ["Disk", disk],
    source.live && [
      "Reported",
      ({ reported_s }) =>
        h(
          "span.note",
          reported_s === null ? "never" : reported_s >= 1 ? `${span(reported_s)} ago` : "now",
        ),
    ],
    ["Contacts", strip, axis],
  ];
  const sorts = Object.entries(SORTS).filter(([key]) => source.live || key !== "queue");
  return [
    heading(
      "Fleet",
      source.live
        ? "Word from a node can be direct or carried. Queues and disks are as old as the column Reported says."
        : "Each node when the run ended, and its contacts while it was running.",
    ),
    ...nodes.map(({ trust }) => trust && h(trust.faulty ? "p.warning" : "p.note", trust.text)),
    card(
      count(chosen.length, "node"),
      source.live
        ? `Bars are direct contacts with ${me}.`
        : "Dark bars are contacts with a lander or archive, and pale ones with a rover.",
      filters(
        "Node starts with",
        ["sort", "Order", Object.fromEntries(sorts.map(([key, [title]]) => [key, title]))],
        ["last", "Time shown", WINDOWS],
      ),
      rows.length ? table(columns.filter(Boolean), rows) : empty("No node matches"),
      pager(
        from + PAGE_ROWS < chosen.length && from + PAGE_ROWS,
        `${digits(from + 1)} to ${digits(from + rows.length)}`,
      ),
    ),
    post(nodes),
  ].filter(Boolean);
}

/** The answering node's correspondents, if it has any, and the letters that it refused. */
function post(nodes) {
  const rows = nodes.filter(({ letters }) => letters);
  const refused = nodes.find((node) => node.refused_letters)?.refused_letters;
  if (!rows.length && !refused) return null;
  const arrival = ({ letters: { arrived_s } }) =>
    arrived_s == null ? "none yet" : `${span(arrived_s)} ago`;
  const columns = [
    ["Correspondent", ({ node }) => named(node)],
    ["Carrier", ({ letters }) => `${letters.carrier}, ${letters.open ? "open" : "closed"}`],
    [">Sent", ({ letters }) => digits(letters.sent)],
    [">Unconfirmed", ({ letters }) => size(letters.unconfirmed_bytes)],
    [">Received", ({ letters }) => digits(letters.received)],
    ["Last arrival", arrival],
  ];
  return card(
    "Letters",
    "The counts are since this node started. A letter can be much older than its arrival.",
    rows.length > 0 && table(columns, rows),
    refused &&
      h(
        "p.warning",
        `${count(refused.count, "letter")} refused, the last because ${refused.last_cause}`,
      ),
  );
}

/** An absent node's report can be older than the plans whose tasks it has been given. */
function queue({ node, linked, queue, held }, me) {
  const isBehind = !linked && node !== me && held > (queue ?? 0);
  return [
    queue === null ? "?" : digits(queue),
    isBehind && h("div.note", `but holds ${digits(held)}`),
  ];
}

function lastContact({ linked, heard_s }) {
  return h("span.state", h(linked ? "i.dot.on" : "i.dot"), linked ? "in contact" : heard(heard_s));
}

function filled({ used_bytes, record_bytes }) {
  return used_bytes === null ? null : used_bytes + record_bytes;
}

function disk(node) {
  const [bytes, whole] = [filled(node), node.storage_bytes];
  const tone = bytes > 0.9 * whole ? "local" : "plain";
  const used = bytes === null ? "?" : size(bytes);
  const runway = node.runway_s == null ? "" : `, full in ${span(node.runway_s)}`;
  return h(
    "span.state",
    meter(bytes, whole, tone),
    `${used} of ${size(whole)}${runway}`,
    node.wakes_in_s > 0 && h("span.badge", "asleep"),
    node.store &&
      h("span.badge", node.store === "off_disk" ? "on a spare store" : "store left over"),
    node.short_of_links && h("span.badge", "short of links"),
    node.slots > 0 && node.lacking?.map((kind) => h("span.badge", "lacks ", named(kind))),
  );
}
