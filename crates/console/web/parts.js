// The pieces that several views share.

import { h } from "./dom.js";
import { currentRoute, href, hrefWith } from "./route.js";
import { MARKS, STATES, STUCK, digits, heard } from "./words.js";

export const PAGE_ROWS = 50;

export function heading(title, note, ...actions) {
  return h("div.heading", h("div", h("h1", title), h("p.note", note)), h("div.actions", actions));
}

export function card(title, note, ...body) {
  return h("section.card", h("header", h("h2", title), h("span.note", note)), body);
}

export function empty(title, ...advice) {
  return h("div.empty", h("strong", title), h("p", advice));
}

/** A headline figure. With `link` it leads to the details, and with `alert` it stands out. */
export function tile(label, value, note, { link, alert } = {}) {
  const selector = `${link ? "a" : "div"}.tile${alert ? ".alert" : ""}`;
  return h(
    selector,
    { href: link },
    h("span.label", label),
    h("strong", value),
    h("span.note", note),
  );
}

/**
 * Each column is `[title, cell of a row, heading in place of the title]`. A title that starts with
 * `>` aligns to the right.
 */
export function table(columns, rows) {
  const cell = (tag, title, content) => h(title.startsWith(">") ? `${tag}.number` : tag, content);
  const head = columns.map(([title, , custom]) =>
    cell("th", title, custom ?? title.replace(">", "")),
  );
  const line = (row) =>
    h(
      "tr",
      columns.map(([title, content]) => cell("td", title, content(row))),
    );
  return h("div.scroll", h("table", h("thead", h("tr", head)), h("tbody", rows.map(line))));
}

export function facts(pairs) {
  return h(
    "dl",
    pairs.filter(([, value]) => value).map(([term, value]) => [h("dt", term), h("dd", value)]),
  );
}

/** A user's name for something. `bdi` keeps its writing direction from reordering its neighbours. */
export function named(name) {
  return h("bdi.name", name);
}

export function nameLink(name, plan) {
  return h("a", { href: href("task", { name, plan }) }, named(name));
}

function lastWord({ heard_s, retired }) {
  return retired ? h("span.badge", "retired") : h("span.note.aside", heard(heard_s));
}

export function peer(it) {
  return h("span", named(it.node), lastWord(it));
}

/** A node, as a link to its row in the fleet. */
export function peerLink(it, link = href("fleet", { prefix: it.node })) {
  return h("span", h("a", { href: link }, named(it.node)), lastWord(it));
}

export function stateMark(state, title = state === "stuck" ? STUCK : STATES[state]) {
  return h("span.state", { title }, h(`i.swatch.${state}`), state);
}

export function badges(item) {
  const marks = {
    ...item,
    cancelled: item.cancelled && item.state !== "cancelled" && !item.replaced,
    replaced: item.replaced && !item.dropped,
  };
  marks["on request"] = item.on_request;
  marks["in doubt"] = item.in_doubt;
  marks.faulty = item.trust?.faulty;
  return [
    "running",
    "empty",
    "on request",
    "lost",
    "flagged",
    "in doubt",
    "faulty",
    "refused",
    "withdrawn",
    "replaced",
    "dropped",
    "outdated",
    "cancelled",
    "overridden",
    "retired",
    "destroyed",
  ]
    .filter((key) => marks[key])
    .map((key) => h("span.badge", { title: MARKS[key] }, key));
}

export function meter(part, whole, tone = "plain") {
  const width = `${whole ? Math.min(100, (100 * part) / whole) : 0}%`;
  return h("span.meter", h(`i.${tone}`, { style: { width } }));
}

export function progressBar(counts) {
  const states = Object.keys(STATES).filter((state) => counts[state]);
  const label = states.map((state) => `${digits(counts[state])} ${state}`).join(", ");
  const piece = (state) => h(`i.${state}`, { style: { flexGrow: counts[state] } });
  return h("div.bar", { role: "img", "aria-label": label, title: label }, states.map(piece));
}

/** Filters whose values go into the address. Each choice is `[name, label, options]`, with `{value: text}` or such pairs. */
export function filters(search, ...choices) {
  const { params } = currentRoute();
  const apply = (event) => {
    event.preventDefault();
    location.hash = hrefWith({
      ...Object.fromEntries(new FormData(event.currentTarget)),
      after: null,
    });
  };
  const select = ([name, label, options]) =>
    h(
      "select",
      { name, "aria-label": label },
      (Array.isArray(options) ? options : Object.entries(options)).map(([value, text]) =>
        h("option", { value, selected: params[name] === value }, text),
      ),
    );
  return h(
    "form.filters",
    { role: "search", onsubmit: apply, onchange: apply },
    h("input", {
      type: "search",
      name: "prefix",
      value: params.prefix,
      placeholder: search,
      "aria-label": search,
    }),
    choices.map(select),
  );
}

export function pager(next, note) {
  const { after } = currentRoute().params;
  const step = (text, to, enabled) =>
    h(
      "a.button",
      { href: enabled && hrefWith({ after: to }), "aria-disabled": !enabled && "true" },
      text,
    );
  if (!after && !next) return null;
  return h(
    "nav.pager",
    { "aria-label": "Pages" },
    h("span.note", note),
    step("First page", null, Boolean(after)),
    step("Next page", next, Boolean(next)),
  );
}

/** A node bounds each search, so a page with no rows can still have a next. */
export async function fullPage(source, name, query) {
  const page = { rows: [], next: query.after };
  do {
    const more = await source.view(name, {
      ...query,
      after: page.next,
      limit: PAGE_ROWS - page.rows.length,
    });
    page.rows.push(...more.rows);
    page.next = more.next;
  } while (page.next && page.rows.length < PAGE_ROWS);
  return page;
}

/** The element that the receipt is about, if it is about one. */
let receiptsCause = null;

/** Takes the receipt away if its page was left, or its cause has gone. */
export function reviewReceipt(hasLeft) {
  if (hasLeft || receiptsCause?.isConnected === false)
    document.getElementById("status").replaceChildren();
}

/** Tells how an action ended, and has the view loaded again. */
export async function act(action, cause = null) {
  const status = document.getElementById("status");
  try {
    status.replaceChildren(h("p", await action()));
  } catch (error) {
    status.replaceChildren(h("p.error", `Not confirmed: ${error.message}.`));
  }
  receiptsCause = cause;
  status.scrollIntoView({ block: "nearest" });
  status.firstChild.append(h("button", { onclick: () => status.replaceChildren() }, "Dismiss"));
  dispatchEvent(new Event("stale"));
}
