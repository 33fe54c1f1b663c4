"""Judges what views.py records: all views of a node agree with each other, and at the end with other nodes'."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from aliases import Json, Pair, Violations
from check import HASH, STATE, UNKNOWN, Check, Record, plain

MARKS, DIGEST = 2, 3
ALL_HAVE_THREE = {"lacking_bytes": 0, "uncounted": [], "unsettled_packs": 0, "warning": None}
# What a row of a task or dataset calls each mark, and what a read calls it.
MARK_NAMES = {"withdrawn": "withdrawn", "replaced": "revised", "outdated": "outdated", "flagged": "flagged"}
CHECKS: list[Check] = []


def check(function: Check) -> Check:
    CHECKS.append(function)
    return function


def is_hot(name: str) -> bool:
    return "H/" in name or name.startswith("H")


def name_in(key: str) -> str:
    """A view's rows go by their task's name and plan."""
    return key.split()[0]


def answered(r: Record, op: str, **match: Any) -> list[Json]:
    return [e for e in r.ops[op] if "got" in e and all(e.get(key) == value for key, value in match.items())]


def stages(r: Record) -> list[str]:
    return list(dict.fromkeys(e["why"] for e in answered(r, "view") if e["why"] != "watch"))


def made_twice(r: Record) -> set[str]:
    """The names that two plans make, as a repeat that was handed out again."""
    keys = {key for e in answered(r, "view") for key in e["got"]["rows"]}
    return {name for name, plans in Counter(map(name_in, keys)).items() if plans > 1}


def final_rows(r: Record, stage: str = "end") -> dict[str, dict[str, Json]]:
    """Each task's row on each node."""
    rows: dict[str, dict[str, Json]] = defaultdict(dict)
    for e in answered(r, "view", why=stage):
        for key, row in e["got"]["rows"].items():
            rows[key][e["node"]] = row
    return rows


def served(r: Record, **match: Any) -> Iterator[tuple[str, list[Any]]]:
    for e in answered(r, "view", **match):
        yield from ((name, seen) for name, seen in e["got"]["lenient"].items() if isinstance(seen, list))


def still_views(r: Record) -> Iterator[tuple[Json, Json]]:
    return ((e, e["got"]) for e in answered(r, "view") if e["got"]["still"])


@check
def batch_is_single(r: Record) -> Violations:
    for e, view in still_views(r):
        for name, single in view["single"].items():
            if (batch := view["batch"][name]) == view["batch_after"][name]:
                r.cases["batch and single"] += 1
                if single != batch and single not in (*UNKNOWN, "catching_up") and "damaged" not in (single, batch):
                    yield f"{name}: a batch gives {str(batch)[:70]}, and a single read {str(single)[:70]} on {r.at(e)}"


def mark_conflicts(name: str, row: Json, view: Json) -> Violations:
    read, lenient = view["batch"][name], view["lenient"][name]
    if row["withdrawn"] and isinstance(read, list):
        yield "its task is withdrawn, and it is served"
    if not row["withdrawn"] and read == "withdrawn":
        yield "it is refused as withdrawn, and its task is not"
    if isinstance(lenient, list) and (isinstance(read, list) or read == "withdrawn"):
        listed = [each for each in view["listed"][name] if each["hash"][:16] == lenient[HASH]]
        for key, mark in MARK_NAMES.items():
            # A read also says `revised` of both sides of a fork.
            if (key == "replaced" and not row[key] and "@" in name) or (key == "outdated" and row["replaced"]):
                continue
            for source, each in [("task", row), *(("lookup", each) for each in listed)]:
                if each[key] != (mark in lenient[MARKS]):
                    yield f"its {source} says {key}={each[key]}, and a read has {lenient[MARKS]}"
        if lenient[STATE] == "accepted" and row["state"] != "accepted":
            yield f"it is read as accepted, and its task is {row['state']}"
    if row["here"] and read == lenient == "not_here":
        yield "its task says that it is here, and a read says not"
    if row["final"] != (row["state"] in ("accepted", "failed")):
        yield f"it has final={row['final']} while it is {row['state']}"


@check
def marks_agree(r: Record) -> Violations:
    """Tasks, reads and lookups show the same marks."""
    twice = made_twice(r)
    for e, view in still_views(r):
        for key, row in view["rows"].items():
            name = name_in(key)
            if name in twice or name.startswith("rival/") or name not in view["batch"]:
                continue
            if view["batch"][name] == view["batch_after"][name]:
                r.cases["marks"] += 1
                yield from (f"{name}: {line}, on {r.at(e)}" for line in mark_conflicts(name, row, view))


@check
def counts_agree(r: Record) -> Violations:
    """A plan's status, selection and stuck tasks count just the rows that it lists."""
    twice = made_twice(r)
    for e, view in still_views(r):
        if twice & set(map(name_in, view["rows"])):
            continue
        for prefix in ("", "latest_"):
            rows, status = list(view[f"{prefix}rows"].values()), view[f"{prefix}status"]
            current = [row for row in rows if not row["replaced"]]
            said = {key: status[key] for key in (*MARK_NAMES, "overridden")}
            said |= {"counts": +Counter(status["counts"]), "selection": +Counter(view[f"{prefix}selection"])}
            listed: Json = {key: sum(row[key] for row in rows) for key in (*MARK_NAMES, "overridden")}
            listed["outdated"] = sum(row["outdated"] for row in current)
            listed["counts"], listed["selection"] = (Counter(row["state"] for row in each) for each in (rows, current))
            r.cases["counts"] += 1
            for key in (key for key in said if said[key] != listed[key]):
                yield f"{status['name']}: {prefix}{key} is {said[key]}, and its rows give {listed[key]} on {r.at(e)}"
        if "stuck" in view:
            stuck = sum(view["stuck"][key] for key in ("stuck", "local", "saved"))
            if stuck != len(view["stuck_rows"]):
                yield f"{view['status']['name']}: {r.at(e)} counts {stuck} stuck, and lists {len(view['stuck_rows'])}"


@check
def marks_stay(r: Record) -> Violations:
    """A mark that a node has shown stays there, over restarts too."""
    shown: dict[tuple[str, str, str], Json] = {}
    for e in answered(r, "view"):
        for key, row in e["got"]["rows"].items():
            marks = {mark: row[mark] for mark in ("withdrawn", "replaced")}
            marks |= {"stale": row["replaced"] or row["outdated"], "accepted": row["state"] == "accepted"}
            marks |= {"flagged": row["flagged"]} if marks["accepted"] else {}
            for mark, is_set in marks.items():
                if is_set:
                    shown[e["node"], key, mark] = e
                elif (was := shown.get((e["node"], key, mark))) and was["t1"] < e["t0"]:
                    del shown[e["node"], key, mark]
                    if not r.lost(e["node"], was["t0"], e["t1"], ("wipe", "rollback")):
                        yield f"{key}: {mark} on {r.at(was)}, and no longer on {r.at(e)} ({row['state']})"


@check
def rows_agree(r: Record) -> Violations:
    """All nodes end with the same rows, latest results and rulings."""
    twice = made_twice(r)
    for stage in stages(r):
        for key, rows in final_rows(r, stage).items():
            r.cases["final rows"] += 1
            for field in ("state", *MARK_NAMES, "cancelled", "overridden", "in_doubt"):
                if len({row[field] for row in rows.values()}) > 1:
                    yield f"{key}: {field} is { {node: row[field] for node, row in rows.items()} } at {stage}"
            if len(rows) != len(r.live) and name_in(key) not in twice:
                yield f"{key}: is only on {sorted(rows)} at {stage}"
        said: dict[str, dict[str, str]] = defaultdict(dict)
        for e in (e for e in r.ops["audit_latest"] if e["why"] == stage):
            said[f"the latest of {e['name']}"][e["node"]] = str(e.get("got", e.get("error")))
        for e in answered(r, "audit_nodes", why=stage):
            rulings = {row["node"]: (row.get("trust") or {}).get("ruling") or "by_checks" for row in e["got"]}
            said["rulings"][e["node"]] = json.dumps(rulings, sort_keys=True)
        yield from (f"{what} at {stage}: {by_node}" for what, by_node in said.items() if len(set(by_node.values())) > 1)


@check
def marks_spread(r: Record) -> Violations:
    """A result is withdrawn or outdated as its inputs are, by the lineage that the node itself gives."""

    def is_stale(row: Json) -> bool:
        return bool(row["replaced"] or row["outdated"])

    for stage, node in ((stage, node) for stage in stages(r) for node in r.live):
        rows = defaultdict(list)
        lineages: dict[str, list[str]] = {}
        for e in answered(r, "view", why=stage, node=node):
            lineages |= e["got"]["inputs"]
            for key, row in e["got"]["rows"].items():
                rows[name_in(key)].append(row | {"edition": e["got"]["status"]["edition_of"]})
        sole = {name: found[0] for name, found in rows.items() if len(found) == 1}
        for name, names in lineages.items():
            if not (row := sole.get(name)) or row["state"] != "accepted" or row["empty"]:
                continue
            r.cases["lineages"] += 1
            inputs, where = [sole[each] for each in names if each in sole], f"on {node} at {stage}"
            if not row["withdrawn"] and any(
                i["withdrawn"] and i["state"] == "accepted" and not i["empty"] for i in inputs
            ):
                yield f"{name}: is built on a withdrawn one of {names}, and not withdrawn {where}"
            if any(map(is_stale, inputs)) and not is_stale(row):
                yield f"{name}: is built on a replaced one of {names}, and not outdated {where}"
            all_known = len(inputs) == sum(each in rows for each in names)
            if row["outdated"] and not row["edition"] and all_known and not any(map(is_stale, inputs)):
                yield f"{name}: is outdated, though {names} are not, {where}"


@check
def feed_marks(r: Record) -> Violations:
    for e in answered(r, "audit_feed"):
        reads = dict(served(r, why=e["why"], node=e["node"]))
        for name, digest, marks in e["got"]:
            if name in reads and reads[name][HASH] == digest:
                r.cases["feed marks"] += 1
                if (set(marks) ^ set(reads[name][MARKS])) & {"withdrawn", "revised", "outdated"}:
                    yield f"{name}: its event has {marks}, and a read has {reads[name][MARKS]} on {e['node']}"


@check
def metrics_agree(r: Record) -> Violations:
    for e in answered(r, "audit_metrics"):
        said: dict[str, float] = defaultdict(float)
        for line in e["got"]:
            state = re.search(r'state="(\w+)"', line)
            said[state[1] if state else re.split("[{ ]", line)[0].removeprefix("corvid_")] += float(line.split()[-1])
        for listing in answered(r, "audit_plans", why=e["why"], node=e["node"]):
            r.cases["metrics"] += 1
            counted = dict(sum((Counter(plan["counts"]) for plan in listing["got"]), Counter[str]()))
            for key in ("flagged", "withdrawn", "outdated", "late"):
                counted[f"{key}_tasks"] = sum(plan[key] for plan in listing["got"])
            for key in (key for key in counted if said[key] != counted[key]):
                yield f"{e['node']} at {e['why']}: its metrics have {key}={said[key]}, and its plans {counted[key]}"


def may_be_released(r: Record, name: str) -> bool:
    if ends := [e["t1"] for e in r.ops["hot_release"] if name in e["names"]]:
        return not any(put["t0"] > max(ends) and r.firm(put) for put in answered(r, "hot_put", name=name))
    if name.startswith("H/"):
        return any(e["story"] == name.split("/")[1] for e in r.ops["story_release"])
    return r.released(plain(name)) or r.released(name)


@check
def third_copies_are_told(r: Record) -> Violations:
    """With room, all that is kept ends on three landers or archives. Nodes say so just when that is true."""
    stations = {node for node in r.live if not node.startswith("rover")}
    for stage in stages(r) if len(stations) >= 3 else []:
        holders: dict[Pair, set[str]] = defaultdict(set)
        kept: set[Pair] = set()
        for e in answered(r, "audit_data", why=stage):
            for row in (row for row in e["got"] if row["counts"]):
                holders[key := (row["name"], row["hash"])] |= {e["node"]} & stations
                kept |= {key} if row["kept"] else set()
        r.cases["thirds"] += len(kept)
        short = {
            key[0]: sorted(holders[key]) for key in kept if len(holders[key]) < 3 and not may_be_released(r, key[0])
        }
        said = {e["node"]: e["got"]["third_copies"] for e in answered(r, "audit_unsaved", why=stage)}
        doubters = {node: told for node, told in said.items() if told != ALL_HAVE_THREE}
        lacking = f"{len(short)} lack a third copy at {stage}, such as {sorted(short.items())[:3]}"
        if short and len(doubters) < len(said):
            yield f"{lacking}, and {sorted(said.keys() - doubters.keys())} say that none does"
        elif short and r.begin["roomy"]:
            yield f"{lacking}, though there is room"
        elif doubters and r.begin["roomy"]:
            yield f"all has a third copy at {stage}, and nodes say {doubters}"


@check
def nothing_stays_unsaved(r: Record) -> Violations:
    for e in answered(r, "audit_unsaved") if r.begin["roomy"] else []:
        if e["got"]["datasets"] or e["got"]["keepers"]:
            yield f"{e['node']} at {e['why']}: {json.dumps({key: e['got'][key] for key in ('datasets', 'keepers')})[:250]}"


@check
def unsynced_serves_nothing(r: Record) -> Violations:
    """A node that starts while it is cut off alone serves no result."""
    side: list[str] = []
    started: dict[str, float] = {}
    spans = []
    for fault in r.ops["fault"]:
        if fault["kind"] in ("split", "heal", "mesh", "snip", "mute"):
            side = fault["nodes"] if fault["kind"] == "split" else []
            spans += [(node, at, fault["t0"] - 0.5) for node, at in started.items()]
            started = {}
        elif fault["kind"] == "starting" and len(side) == 1 and side[0] in fault["nodes"]:
            started.setdefault(side[0], fault["t0"])
    for node, after, before in spans:
        for e in answered(r, "read", node=node) + answered(r, "view", node=node):
            if after < e["t0"] and e["t1"] < before and not e.get("stale"):
                r.cases["unsynced reads"] += 1
                for name, seen in (e["got"] if e["op"] == "read" else e["got"]["batch"]).items():
                    if isinstance(seen, list) and name in r.task:
                        yield f"{name}: served on {r.at(e)}, which has not synced"


@check
def unconfirmed_not_announced(r: Record) -> Violations:
    """No two runs of these tasks agree, so only those who ask for a provisional result get one."""
    names = {name for name, task in r.task.items() if task["kind"] == "noise" and task.get("verify")}
    r.cases["unconfirmable"] += len(names)
    for e in r.ops["feed"]:
        yield from (f"{name}: announced as {kind} on {r.at(e)}" for name, kind, *_ in e["events"] if name in names)
    for name in names:
        plain_reads = [e for e, _ in r.contents(name) if not e.get("provisional") and "hash" not in e]
        yield from (f"{name}: served on {r.at(e)}" for e in plain_reads)
