// Names for which different bytes were found, with each side.

import { h } from "../dom.js";
import {
  badges,
  card,
  empty,
  fullPage,
  heading,
  named,
  nameLink,
  pager,
  stateMark,
  table,
} from "../parts.js";
import { undetected } from "../words.js";

export async function flagsView(source, { after }) {
  const page = await fullPage(source, "flags", { after });
  const side = (it) =>
    h(
      "div.side",
      named(it.node),
      stateMark(it.state),
      it.hash ? h("code", it.hash.slice(0, 12)) : h("span.note", "bytes elsewhere"),
      h("span", badges(it)),
    );
  const columns = [
    ["Name", (flag) => (source.live ? nameLink(flag.name) : named(flag.name))],
    ["Sides", (flag) => flag.sides.map(side)],
  ];
  return [
    heading(
      "Flags",
      "Two runs of a task, or two puts of a name, gave different bytes. At most one result is accepted.",
    ),
    card(
      "Mismatches",
      undetected(source.report),
      page.rows.length
        ? table(columns, page.rows)
        : empty(
            "Nothing is flagged",
            "No mismatch is known. A task that ran once has nothing to differ from.",
          ),
      pager(page.next),
    ),
  ];
}
