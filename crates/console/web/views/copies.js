// Data that the loss of one node would destroy, or of two.

import { h } from "../dom.js";
import {
  PAGE_ROWS,
  card,
  empty,
  filters,
  fullPage,
  heading,
  meter,
  nameLink,
  pager,
  peer,
  table,
} from "../parts.js";
import { count, digits, size } from "../words.js";

export async function copiesView(source, { prefix, after }) {
  const [unsaved, page] = await Promise.all([
    source.view("unsaved"),
    source.live && fullPage(source, "datasets", { unsaved: true, prefix, after }),
  ]);
  const { keepers, away, lost, datasets, bytes, teams = [], third_copies } = unsaved;
  const byKeeper = (rows) => [
    ["Node", ({ keeper }) => peer(keeper)],
    [">Packs", ({ packs }) => digits(packs)],
    ["", ({ packs }) => meter(packs, Math.max(...rows.map((row) => row.packs)), "local")],
  ];
  const byName = [
    ["Dataset", (dataset) => nameLink(dataset.name)],
    ["Origin", (dataset) => dataset.origin],
    [">Priority", (dataset) => dataset.priority],
    [">Size", (dataset) => size(dataset.size)],
  ];
  const total = `${count(datasets, "dataset")}, ${size(bytes)}`;
  const unheard = "A node that is out of reach may have made more since it was last heard.";
  return [
    heading(
      "Only one copy",
      "Data that is not yet saved: it would be lost with its node. Datasets travel in packs.",
    ),
    lost.length > 0 &&
      card(
        "Lost",
        "These nodes are retired, and no other copy of so many packs is known.",
        table(byKeeper(lost), lost),
        h("p.note", "Unsaved results are made again. Other data must be put again or redone."),
      ),
    card(
      "Across the fleet",
      source.live ? unheard : total,
      keepers.length
        ? table(byKeeper(keepers), keepers.slice(0, PAGE_ROWS))
        : empty(
            away.length || lost.length
              ? "No pack is known to have only one copy"
              : "Every known pack is on two nodes",
            away.length > 0 && "But some copies are on nodes that are out of contact.",
          ),
      keepers.length > PAGE_ROWS &&
        h("p.note", `and ${count(keepers.length - PAGE_ROWS, "more node")} with fewer`),
    ),
    away.length > 0 &&
      card(
        "Copies out of contact",
        "If one of these nodes has been lost, so many packs have only one copy left.",
        table(byKeeper(away), away.slice(0, PAGE_ROWS)),
        away.length > PAGE_ROWS &&
          h("p.note", `and ${count(away.length - PAGE_ROWS, "more node")}, heard of more lately`),
      ),
    third_copies && thirdCopies(third_copies),
    teams.length > 0 &&
      card(
        "Within one team",
        "So many packs are saved, but only on the rovers of one team.",
        table(
          [
            ["Team", ({ team }) => team],
            [">Packs", ({ packs }) => digits(packs)],
          ],
          teams.slice(0, PAGE_ROWS),
        ),
      ),
    page &&
      card(
        "On this node",
        total,
        filters("Name starts with"),
        page.rows.length
          ? table(byName, page.rows)
          : empty(prefix ? "No dataset matches" : "All data on this node is saved"),
        pager(page.next),
      ),
  ];
}

function thirdCopies({ lacking_bytes, uncounted, unsettled_packs, warning }) {
  const lacking = lacking_bytes
    ? `${size(lacking_bytes)} has none.`
    : !unsettled_packs && "None is known to lack one.";
  return card(
    "Third copies",
    "Data that rests on two landers or archives is also cached on a third.",
    h("p", lacking_bytes == null ? "This fleet has under three, so no data gets one." : lacking),
    unsettled_packs > 0 &&
      h("p", `Not on two of them, and so with no third copy: ${count(unsettled_packs, "pack")}.`),
    uncounted.length > 0 && h("p.note", `This leaves out the data on ${uncounted.join(", ")}.`),
    warning && h("p.warning", `Warning: ${warning}.`),
  );
}
