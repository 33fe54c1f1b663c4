// Which of a plan's tasks pass a filter, and so which an order is for.

import { named } from "./parts.js";
import { currentRoute } from "./route.js";
import { RETRIABLE } from "./words.js";

export function filterOf({ id, prefix, state, holder }) {
  return { plan: id, prefix, holder, ...stateFilter(state || undefined) };
}

/** The node's waiting tasks, which the console otherwise lists as `waiting` and `stuck`. */
export const UNRUN = "waiting or stuck";

function stateFilter(state) {
  if (state === UNRUN) return { state: "waiting" };
  if (state === "stuck") return { state: "waiting", stuck: "true" };
  return state === "waiting" ? { state, stuck: "false" } : { state };
}

/** The filter is read from the address, which has what was typed before the table does. */
export async function chooseListed(source, id, action) {
  const { prefix, state, holder } = currentRoute().params;
  const { counts, ranges } = await selectFor(
    source,
    filterOf({ id, prefix, state, holder }),
    action,
  );
  const scope = [
    prefix && [", names that start with ", named(prefix)],
    state && [", in the state ", named(state)],
    holder && [", held by ", named(holder)],
    prefix || state || holder ? ", on all pages" : ", the whole plan",
  ].filter(Boolean);
  return { counts, tasks: { ranges }, scope };
}

/** Leaves out the tasks that the action would not change now, since it might by the time it is confirmed. */
async function selectFor(source, filter, action) {
  const inState = (state) =>
    (filter.state ?? state) === state
      ? source.view("selection", { ...filter, state })
      : { counts: {}, ranges: [] };
  if (action === "retry") {
    const found = await Promise.all(RETRIABLE.map(inState));
    return {
      counts: Object.fromEntries(RETRIABLE.map((state, at) => [state, found[at].counts[state]])),
      ranges: found.flatMap(({ ranges }) => ranges).sort(([a], [b]) => a - b),
    };
  }
  // Other tasks move on between two requests, so they cannot be chosen state by state.
  const { counts, ranges } = await source.view("selection", filter);
  const spared = action === "cancel" && counts.cancelled ? (await inState("cancelled")).ranges : [];
  return { counts, ranges: without(ranges, spared) };
}

/** Both lists of ranges rise. */
function without(ranges, holes) {
  const left = [];
  let next = 0;
  for (let [from, to] of ranges) {
    for (; next < holes.length && holes[next][0] < to; next++) {
      const [start, end] = holes[next];
      if (from < start) left.push([from, start]);
      from = Math.max(from, end);
      if (end > to) break;
    }
    if (from < to) left.push([from, to]);
  }
  return left;
}
