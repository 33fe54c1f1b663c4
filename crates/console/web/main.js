// Loads the view that the address names, again and again, and says how old it is.

import { h, patch } from "./dom.js";
import { LiveNode } from "./live.js";
import { card, empty, heading, named, reviewReceipt } from "./parts.js";
import { Recording } from "./recording.js";
import { currentRoute, href } from "./route.js";
import { copiesView } from "./views/copies.js";
import { flagsView } from "./views/flags.js";
import { fleetView } from "./views/fleet.js";
import { planView } from "./views/plan.js";
import { plansView } from "./views/plans.js";
import { reportView } from "./views/report.js";
import { submitView } from "./views/submit.js";
import { taskView } from "./views/task.js";
import { count, span } from "./words.js";

const SHORTEST_REST_MS = 1000;
/** A view rests this many times as long as it took to load, which bounds its share of the node. */
const REST_FACTOR = 20;
const LONGEST_REST_MS = 30_000;
/** After so long without an answer, the top bar no longer speaks for the node. */
const SILENCE_MS = 3000;

const embedded = document.getElementById("recording");
const subject = embedded ? new Recording(JSON.parse(embedded.textContent)) : new LiveNode();
const main = document.querySelector("main");

const TABS = [
  ...(subject.live ? [] : [["report", "Report", reportView]]),
  ["plans", "Plans", plansView],
  ["fleet", "Fleet", fleetView],
  ["copies", "Only one copy", copiesView],
  ["flags", "Flags", flagsView],
  ...(subject.live ? [["submit", "Submit", submitView]] : []),
];
const PAGES = [...TABS, ["plan", "Plan", planView], ["task", "Task", taskView]];

/** What is on the screen: which view, from which address, and when it was loaded. */
let shown = {};
/** The key of the last view that had an answer. */
let lastPage;
let turn = 0;
let timer;

async function refresh() {
  clearTimeout(timer);
  if (subject.live) subject.adoptCredential();
  const mine = ++turn;
  const { page, params } = currentRoute();
  const [name, title, view] = PAGES.find(([name]) => name === page) ?? TABS[0];
  const [address, began] = [location.hash, performance.now()];
  const again = shown.address === address;
  main.ariaBusy = String(!again);
  let [content, problem] = [null, null];
  const silence = setTimeout(() => mine === turn && topBar("no answer yet"), SILENCE_MS);
  try {
    content = await view(subject, params);
  } catch (error) {
    problem = error;
    // A refusal does not say how the node stands.
    if (subject.live && !["unreachable", "unauthorized"].includes(error.code))
      await subject.view("timeline").catch((error) => (problem = error));
  }
  clearTimeout(silence);
  if (mine !== turn) return;

  const key = problem ? problem.code : JSON.stringify([name, params.id, params.name]);
  // While the node is away, its last answer is more use than an error.
  if (!(again && problem?.code === "unreachable")) {
    const moved = shown.key !== key;
    if (moved) main.replaceChildren();
    patch(main, content ?? failure(problem));
    if (moved && shown.key) main.focus({ preventScroll: true });
    if (moved) scrollTo(0, 0);
    if (!again) restoreFilters(params);
    if (!problem) {
      reviewReceipt(lastPage !== key);
      lastPage = key;
    }
    shown = { key, address, at: problem ? null : Date.now() };
  }
  frame(name, title, problem);
  main.ariaBusy = "false";
  const rest = Math.min(
    LONGEST_REST_MS,
    Math.max(SHORTEST_REST_MS, REST_FACTOR * (performance.now() - began)),
  );
  if (subject.live && problem?.code !== "unauthorized")
    timer = setTimeout(() => document.hidden || refresh(), rest);
}

/** Fields keep what was typed in them, so after Back they must be set from the address. */
function restoreFilters(params) {
  for (const field of main.querySelectorAll(".filters [name]"))
    field.value = params[field.name] ?? "";
}

function frame(page, title, problem) {
  const { asOf } = subject;
  const current = page === "plan" || page === "task" ? "plans" : page;
  document.title = `${title} · ${asOf?.node ?? subject.title ?? "node"} · Corvid`;
  patch(
    document.getElementById("tabs"),
    TABS.map(([name, text]) =>
      h("a", { href: href(name), "aria-current": name === current && "page" }, text),
    ),
  );
  const away = problem?.code === "unreachable";
  topBar(away && "no answer");
  patch(document.getElementById("banner"), warning(asOf, away));
}

function topBar(silence) {
  const { asOf } = subject;
  patch(
    document.getElementById("knowledge"),
    subject.live
      ? asOf && [
          h(asOf.links && !silence ? "i.dot.on" : "i.dot"),
          h("strong", named(asOf.node)),
          silence || knowledge(asOf),
        ]
      : "A finished run, as its audit saw it",
  );
}

function knowledge({ links, correspondents, heard_s, mission_s }) {
  const reach = correspondents ? "letters only" : "alone";
  const alone =
    heard_s === null ? "has heard from no other node" : `${reach}, last word ${span(heard_s)} ago`;
  const contact = links ? `in contact with ${count(links, "node")}` : alone;
  return `${contact} · mission time ${span(mission_s)}`;
}

function warning(asOf, away) {
  if (away && shown.at) {
    const since = new Date(shown.at).toLocaleTimeString();
    return h(
      "p",
      h("strong", "The node does not answer. "),
      `This is what it said at ${since}. Trying again.`,
    );
  }
  if (!away && asOf?.caught_up && asOf.disk_full) {
    return h(
      "p",
      h("strong", "The disk is full. "),
      "Results and inputs for this node wait on other nodes until it has room.",
    );
  }
  return (
    !away &&
    asOf?.caught_up === false &&
    h(
      "p",
      h("strong", "Catching up. "),
      "This node has not synced with another since it started, so what it shows may be out of date.",
    )
  );
}

function failure({ code, message }) {
  if (code === "unauthorized") return signInForm(message);
  const titles = {
    unreachable: "No answer",
    catching_up: "Catching up",
    unknown: "Not known here",
    not_here: "Not here yet",
  };
  return h(
    "section.card",
    { role: "alert" },
    empty(
      titles[code] ?? "This view cannot be shown",
      message,
      ". ",
      h("a", { href: href("plans") }, "See all plans"),
    ),
  );
}

function signInForm(refusal) {
  const signIn = (event) => {
    event.preventDefault();
    subject.signIn(new FormData(event.currentTarget).get("credential"));
    refresh();
  };
  return [
    heading("Sign in", [
      "Open the address that ",
      h("code", "corvid console"),
      " prints, or paste the node's credential.",
    ]),
    card(
      "Credential",
      "It is kept until this tab closes.",
      h(
        "form.filters",
        { onsubmit: signIn },
        h("input", {
          type: "password",
          name: "credential",
          required: true,
          autocomplete: "off",
          "aria-label": "Credential",
        }),
        h("button.primary", "Sign in"),
      ),
      h("p.warning", { role: "alert" }, refusal),
    ),
  ];
}

function shortcut(event) {
  if (
    event.ctrlKey ||
    event.metaKey ||
    event.altKey ||
    event.target.closest("input, textarea, select, dialog")
  )
    return;
  const [tab] = TABS[Number(event.key) - 1] ?? [];
  if (tab) location.hash = href(tab);
  else if (event.key === "/") main.querySelector("input[type=search]")?.focus();
  else return;
  event.preventDefault();
}

addEventListener("hashchange", refresh);
addEventListener("stale", refresh);
addEventListener("keydown", shortcut);
document.addEventListener("visibilitychange", () => document.hidden || refresh());
refresh();
