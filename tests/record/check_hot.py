"""Judges the stories of hot.py and families.py, by the views of their plans."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from aliases import Json, Violations
from check import HASH, STATE, UNKNOWN, Check, Record, plain
from check_views import DIGEST, MARKS, answered, final_rows, is_hot, name_in, served
from hot import FEEDER_REPEATS

PASSING = (None, *UNKNOWN, "full")
SOUND_CALLS = (
    *("hot_release", "hot_pin", "hot_fetch", "story_release", "family_put", "family_submit", "family_takeover"),
    *("counted_put", "feeder_standing", "feeder_revise", "ruling"),
)
CHECKS: list[Check] = []


def check(function: Check) -> Check:
    CHECKS.append(function)
    return function


def without_hot(events: list[Json]) -> Iterator[Json]:
    """The record for check.py, which knows none of these stories' names."""
    ids = {plan["plan"] for e in events if e["op"] == "plans" for plan in e.get("got", []) if is_hot(plan["name"])}

    def cold(by_name: Json) -> Json:
        return {name: value for name, value in by_name.items() if not is_hot(name)}

    for e in map(dict, events):
        op = e["op"]
        if (op == "tasks" and e["plan"] in ids) or (op in ("why", "lineage", "read") and is_hot(e.get("name", ""))):
            continue
        if op == "plans" and "got" in e:
            e["got"] = [plan for plan in e["got"] if plan["plan"] not in ids]
        elif op in ("read", "keepers") and "got" in e:
            e["got"] = cold(e["got"])
        elif op in ("datasets", "feed"):
            key = "rows" if op == "datasets" else "events"
            e[key] = [row for row in e[key] if not is_hot(row[0])]
        elif op == "census":
            e["short"] = cold(e["short"])
        elif op == "fault" and "names" in e:
            e["names"] = [name for name in e["names"] if not is_hot(name)]
        elif op == "answers" and "got" in e:
            e["got"] = {key: it for key, it in e["got"].items() if not (key.startswith("read ") and is_hot(key[5:]))}
        elif op == "two_losses":
            e["before"] = {node: cold(got) for node, got in e["before"].items()}
        yield e


class Ending:
    """What the views show of each name by the end."""

    def __init__(self, r: Record) -> None:
        self.by_node = {name_in(key): rows for key, rows in final_rows(r).items()}
        # One row for each plan that makes the name, or a revision of it.
        self.versions: dict[str, list[Json]] = defaultdict(list)
        for key, rows in final_rows(r).items():
            self.versions[plain(name_in(key))].append(next(iter(rows.values())) | {"name": name_in(key)})
        self.why = {name: why for e in answered(r, "view", why="end") for name, why in e["got"]["why"].items()}
        self.words = {e["sha"]: e["text"].split() for e in r.ops["view_text"]}
        self.accepted = {name: seen[DIGEST] for name, seen in served(r) if seen[STATE] == "accepted"}
        self.contents: dict[str, set[str]] = defaultdict(set)
        for name, digest in {(name, seen[DIGEST]) for name, seen in served(r) if seen[STATE] == "accepted"}:
            self.contents[plain(name)].add(digest)
        self.empty = {name for name, seen in served(r) if "empty" in seen[MARKS]}
        self.holders: dict[str, set[str]] = defaultdict(set)
        for e in answered(r, "audit_data", why="end"):
            for row in e["got"]:
                self.holders[row["name"]].add(e["node"])

    def accepted_rows(self, name: str) -> list[Json]:
        return [row for row in self.versions[name] if row["state"] == "accepted"]

    def told(self, name: str) -> str:
        marks = ("withdrawn", "replaced", "outdated", "cancelled", "flagged")
        rows = [(row["name"], row["state"], *filter(row.get, marks)) for row in self.versions[name]]
        return f"ends {rows} {[why for each, why in self.why.items() if plain(each) == name][:1]}"

    def is_sound(self, name: str, inputs: list[str]) -> Violations:
        """A name is accepted in one plan, and on accepted inputs."""
        if max(Counter(row["name"] for row in self.accepted_rows(name)).values(), default=0) > 1:
            yield f"{name}: is accepted in two plans, and {self.told(name)}"
        for digest in self.contents[name]:
            for each, used in zip(inputs, self.words[digest][2:]):
                all_read = len(self.contents[each]) >= max(1, len(self.accepted_rows(each)))
                if all_read and used in self.words and used not in self.contents[each]:
                    yield f"{name}: is accepted on bytes of {each} that are not"


def all_firm(r: Record, story: str, ops: Iterable[str]) -> bool:
    return all(r.firm(e) for op in ops for e in answered(r, op, story=story))


def released_note(r: Record, story: str) -> str:
    return " (released)" * any(e["story"] == story for e in r.ops["story_release"])


@check
def hot_puts_outlive_releases(r: Record) -> Violations:
    """A put that no release can have heard of keeps a copy, and two once it reads saved."""
    puts, releases = defaultdict(list), defaultdict(list)
    for e in answered(r, "hot_put"):
        puts[e["name"]].append(e)
    for e in filter(r.maybe, r.ops["hot_release"]):
        for name in e["names"]:
            releases[name].append(e)

    def uncovered(name: str, look: Json) -> list[Json]:
        last = max((e["t1"] for e in releases[name] if e["t0"] < look["t1"]), default=0)
        return [
            put
            for put in puts[name]
            if last < put["t0"] and put["t1"] < look["t0"] and not r.lost(put["node"], put["t0"], look["t1"])
        ]

    for census in (e for e in r.ops["hot_census"] if not e["silent"]):
        when, no_loss = f"at {census['t0'] - r.begin['t0']:.1f} s", all(at >= census["t1"] for at, *_ in r.losses)
        for name, holders in census["has"].items():
            r.cases["hot listings"] += bool(fresh := uncovered(name, census))
            if fresh and not holders:
                yield f"{name}: put on {r.at(fresh[-1])} after every release, and on no node {when}"
            for put in fresh:
                state, released = census["said"].get(name, {}).get(put["node"], (None, False))
                if state in ("saved", "away") and len(holders) < 2 and no_loss:
                    yield f"{name}: {put['node']} says that it is saved, and it is on {holders} {when}"
                if released:
                    yield f"{name}: put on {r.at(put)} after every release, and reads released there"
    end = Ending(r)
    for name in list(puts):
        r.cases["hot last puts"] += bool(fresh := uncovered(name, r.end))
        if fresh and len(end.holders[name]) < 2:
            yield f"{name}: put on {r.at(fresh[-1])} after every release, and ends on {sorted(end.holders[name])}"


@check
def hot_pins_hold(r: Record) -> Violations:
    holders, calls = Ending(r).holders, list(filter(r.maybe, r.ops["hot_pin"]))
    for pin in (e for e in calls if e["keep"] and r.firm(e) and e["on"] in r.live):
        name, node = pin["name"], pin["on"]
        if any((e["name"], e["on"], e["keep"]) == (name, node, False) and e["t1"] >= pin["t0"] for e in calls):
            continue
        r.cases["hot pins"] += 1
        # Data that was put after the last release before the pin was there to be held.
        last = max((e["t1"] for e in r.ops["hot_release"] if name in e["names"] and e["t0"] < pin["t1"]), default=0)
        exists = holders[name] or any(put["t0"] > last and r.firm(put) for put in answered(r, "hot_put", name=name))
        if exists and node not in holders[name]:
            yield f"{name}: pinned on {node} by {r.at(pin)}, and ends on {sorted(holders[name])}"


@check
def hot_refusals_are_sound(r: Record) -> Violations:
    """The same bytes are refused only if they come with a lower priority than they were given before."""
    for e in (e for e in r.ops["hot_put"] if e.get("error") not in PASSING):
        earlier = [put["priority"] or 5 for put in r.ops["hot_put"] if put["name"] == e["name"] and put["t0"] < e["t1"]]
        if e["priority"] is None or e["priority"] >= max(earlier):
            yield f"{e['name']}: a put with priority {e['priority']} is refused on {r.at(e)}: {e['message']}"
    for e in (e for op in SOUND_CALLS for e in r.ops[op]):
        if e.get("error") in ("invalid", "name_taken", "damaged", "too_large"):
            yield f"{e['op']} on {r.at(e)}: {e['message'][:200]}"


@check
def hot_one_accepted(r: Record) -> Violations:
    hashes = defaultdict(set, {name: set(digests) for name, digests in r.finals.items()})
    for name, seen in served(r):
        hashes[name] |= {seen[HASH]} if seen[STATE] == "accepted" else set()
    yield from (
        f"{name}: accepted as {sorted(found)}" for name, found in hashes.items() if is_hot(name) and len(found) > 1
    )


@check
def hot_no_false_flag(r: Record) -> Violations:
    varying = [f"/{e['story']}/" for e in r.ops["family"] if e["varies"]]
    for key, rows in final_rows(r).items():
        if is_hot(key) and any(row["flagged"] for row in rows.values()) and not any(story in key for story in varying):
            yield f"{key}: flagged, though nothing varies"


@check
def hot_withdrawals_hold(r: Record) -> Violations:
    end = Ending(r)
    for e in (e for e in r.ops["family_order"] if r.firm(e) and isinstance(e["action"], dict)):
        r.cases["hot withdrawals"] += 1
        for name in e["names"]:
            if unmarked := [node for node, row in end.by_node.get(name, {}).items() if not row["withdrawn"]]:
                yield f"{name}: withdrawn on {r.at(e)}, and not so on {unmarked}"


def family_faults(r: Record, end: Ending, final: Json) -> Violations:
    story, released = final["story"], released_note(r, final["story"])
    family = next(e for e in r.ops["family"] if e["story"] == story)
    tasks = [task for file in final["files"] for task in file["tasks"]]
    latest = {e["name"]: e for e in r.ops["audit_latest"] if (e["node"], e["why"]) == (final["node"], "end")}
    digests = {name: end.accepted.get(e.get("got", "")) for name, e in latest.items()}
    digests |= {e["name"]: e["sha"] for e in r.ops["family_put"]}
    is_shut = any(task["kind"] == "score" and task["args"] == ["0"] for task in tasks)
    gated, ruled_out = ({f"H/{story}/{key}" for key in keys} for keys in ("kw", "zv" * family["sealed"]))
    void = ruled_out | (gated if is_shut else set())
    for task in (task for task in tasks if task["name"] in latest):
        name, result = task["name"], latest[task["name"]].get("got")
        if not result:
            yield f"{name}: has no latest result: {latest[name]['message']}{released}"
            return
        row = end.by_node.get(result, {}).get(final["node"], {})
        if name in ruled_out and row.get("state") == "skipped":
            continue
        if row.get("state") != "accepted" or any(
            row[mark] for mark in ("flagged", "withdrawn", "outdated", "replaced")
        ):
            yield f"{result}: is the latest{released}, and {end.told(name)}"
            return
        if result not in end.accepted:
            yield from [] if released else [f"{result}: is readable nowhere"]
        elif name in gated and (result in end.empty) != is_shut:
            yield f"{result}: its gate is {'shut' if is_shut else 'open'}, and it is {'not ' * is_shut}empty"
        elif task["kind"] == "arg" and name not in void:
            wanted = task["args"] + [digests.get(each) for each in task["inputs"] if each not in void]
            found = end.words[end.accepted[result]][1:]
            if len(found) != len(wanted) or any(one not in (None, other) for one, other in zip(wanted, found)):
                yield f"{result}: has {[word[:6] for word in found]}, and the last file gives {[w and w[:6] for w in wanted]}"


@check
def families_end_right(r: Record) -> Violations:
    """After one last revision in a connected fleet, the latest results are those of the last files."""
    end = Ending(r)
    for final in r.ops["family_final"]:
        revisions = [e for e in r.ops["family_revise"] if (e["story"], e["why"]) == (final["story"], "last")]
        if final["confirmed"]:
            r.cases["families"] += 1
            yield from family_faults(r, end, final)
        elif (
            refusals := [e["message"] for e in revisions if "error" in e]
        ) and "only leaves tasks out" not in refusals[-1]:
            yield f"{final['story']}: its last revision was refused: {refusals[-1]}"


@check
def counted_seals_hold(r: Record) -> Violations:
    def began(op: str, story: str) -> float:
        return float(min(e["t0"] for e in r.ops[op] if e["story"] == story))

    for e in r.ops["counted_seal"]:
        if "got" in e and not e["count"] == e["real"] == e["got"]["datasets"]:
            yield f"{e['story']}: sealed with the count {e['count']}, though {e['real']} were put: {e['got']}"
        is_refused = e["count"] == e["real"] and e.get("error") not in PASSING
        if is_refused and not r.lost(e["node"], began("counted_put", e["story"]), e["t1"]):
            yield f"{e['story']}: the right count is refused on {r.at(e)}: {e['message']}"
    end = Ending(r)
    for final in r.ops["counted_final"]:
        story, count, reads = final["story"], final["count"], final["reads"]
        if any(r.lost(final[key], began("counted_submit", story)) for key in ("node", "home")):
            continue
        r.cases["counted seals"] += 1
        sealed = f"with {count} sealed and {reads} read{released_note(r, story)}"
        for key, state in [
            *((f"a/{i}", "accepted" if i < count else "skipped") for i in range(reads)),
            ("all", "accepted"),
        ]:
            rows = end.by_node.get(f"H/{story}/{key}", {}).values()
            if (ends := {(row["state"], row["flagged"]) for row in rows}) != {(state, False)}:
                yield f"H/{story}/{key}: ends {ends}, {sealed}"
        for e in answered(r, "audit_unread", story=story):
            if e["got"]["sealed"] != max(0, count - reads):
                yield f"{story}: {e['node']} counts {e['got']} unread at {e['why']}, {sealed}"
        for e in answered(r, "audit_seal", story=story):
            if len(e["got"].split()) != count:
                yield f"{story}: its list is {e['got']!r}, {sealed}"


@check
def feeders_repeat(r: Record) -> Violations:
    """Each repeat is accepted, but for a cancelled one."""
    end = Ending(r)
    for story in (e["story"] for e in r.ops["feeder_standing"] if r.firm(e)):
        if not all_firm(r, story, ("feeder_submit", "feeder_revise")):
            continue
        cancelled = any(e["story"] == story and r.maybe(e) for e in r.ops["feeder_cancel"])
        for n, part in ((n, part) for n in range(FEEDER_REPEATS) for part in "ab"):
            r.cases["repeats"] += 1
            states = {row["state"] for row in end.versions[f"H/{story}/{n}/{part}"]}
            if "waiting" in states if cancelled and n == FEEDER_REPEATS - 1 else "accepted" not in states:
                yield f"H/{story}/{n}/{part}: {end.told(f'H/{story}/{n}/{part}')}"


@check
def dailies_end_right(r: Record) -> Violations:
    """Each name ends accepted in one plan, on accepted inputs, and orders hold."""
    end, calls = (
        Ending(r),
        [f"daily_{call}" for call in ("submit", "standing", "revise", "reader", "order", "takeover")],
    )
    for story, n in ((e["story"], n) for e in answered(r, "daily_standing") for n in range(e["count"])):
        first, second, reader = f"H/{story}/{n}/a", f"H/{story}/{n}/b", f"H/{story}/u{n}/c"
        yield from [*end.is_sound(first, []), *end.is_sound(second, [first]), *end.is_sound(reader, [second])]
        if not all_firm(r, story, calls):
            continue
        r.cases["daily repeats"] += 1
        orders = [e for e in r.ops["daily_order"] if (e["story"], e["n"]) == (story, n) and r.maybe(e)]
        stops = [e for e in orders if e["action"] in ("cancel", "retry")]
        withdrawals = [e for e in orders if "withdraw" in e["action"]]
        if not withdrawals and (not stops or (len(stops) == 2 and stops[1]["action"] == "retry" and "got" in stops[1])):
            for name in [first, second] + [reader] * bool(answered(r, "daily_reader", story=story)):
                alive = [row for row in end.versions[name] if not row["replaced"] and row["state"] != "cancelled"]
                if not any(row["state"] == "accepted" or (name == reader and row["outdated"]) for row in alive):
                    yield f"{name}: had the orders {[e['action'] for e in orders]}{released_note(r, story)}, and {end.told(name)}"
                    break
        accepted, is_replaced = end.accepted_rows(first), any(row["replaced"] for row in end.versions[first])
        if (
            any("got" in e for e in withdrawals)
            and accepted
            and not is_replaced
            and not any(row["withdrawn"] for row in accepted)
        ):
            yield f"{first}: was withdrawn on {r.at(withdrawals[0])}, and {end.told(first)}"


@check
def one_file_is_accepted_once(r: Record) -> Violations:
    """That holds though it became two plans, with two versions of its program. A withdrawal reaches both."""
    end = Ending(r)
    for story in {e["story"] for e in answered(r, "twinver_submit")}:
        a0, a1, b, c = (f"H/{story}/{key}" for key in ("a0", "a1", "b", "c"))
        r.cases["files"] += 1
        r.cases["files with two ids"] += len({e["got"]["plan"] for e in answered(r, "twinver_submit", story=story)}) > 1
        for name, inputs in ((a0, []), (a1, []), (b, [a0, a1]), (c, [b])):
            yield from end.is_sound(name, inputs)
        if not all_firm(r, story, (f"twinver_{call}" for call in ("submit", "withdraw", "reader", "put"))):
            continue
        if withdrawals := answered(r, "twinver_withdraw", story=story):
            for name in (name for name in (a0, b, c) if not all(row["withdrawn"] for row in end.accepted_rows(name))):
                yield f"{name}: was withdrawn on {r.at(withdrawals[0])}, and {end.told(name)}"
        elif not any(e["story"] == story for e in r.ops["twinver_withdraw"]):
            yield from [f"{name}: {end.told(name)}" for name in (a0, a1, b, c) if not end.accepted_rows(name)][:1]
