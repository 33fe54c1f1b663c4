"""Judges the record of crowd.py."""

from collections import Counter, defaultdict

from aliases import Json, Violations
from check import Check, Record
from check_views import answered

PER_FOLDER = 2000
CHECKS: list[Check] = []


def check(function: Check) -> Check:
    CHECKS.append(function)
    return function


def names_in(folder: str, first: int, count: int) -> list[str]:
    return [f"{folder}{n}" for n in range(first, first + count)]


def holders(r: Record) -> dict[str, set[str]]:
    found = defaultdict(set)
    for e in answered(r, "crowd_inventory"):
        for name, *_ in e["got"]["rows"]:
            found[name].add(e["node"])
    return found


def releases(r: Record, call: Json) -> list[Json]:
    return [e for e in r.ops["crowd_release"] if e["folder"] == call["folder"] and r.maybe(e)]


def precedes_releases(r: Record, call: Json) -> bool:
    return all(call["t1"] < e["t0"] for e in releases(r, call))


def clashes(r: Record, **match: str) -> list[Json]:
    """The puts of other bytes, on another rover, that may have been taken."""
    taken = [e for e in r.ops["crowd_clash"] if r.maybe(e) and "stored" in e.get("got", ["stored"])]
    return [e for e in taken if match.items() <= e.items()]


@check
def crowd_has_its_copies(r: Record) -> Violations:
    """Nothing stays unsaved, and what was put after its last release ends on all three landers."""
    on, landers = holders(r), {node for node in r.live if node.startswith("lander")}
    for put in answered(r, "crowd_put"):
        if list(put["got"]) == ["stored"] and all(e["t1"] < put["t0"] for e in releases(r, put)):
            r.cases["crowded puts"] += put["part"][1]
            yield from (
                f"{name}: ends on {sorted(on[name])}"
                for name in names_in(put["folder"], *put["part"])
                if not landers <= on[name]
            )
    for e in r.ops["crowd_inventory"]:
        if "got" not in e:
            yield f"{e['node']} gave no listing at the end: {e['message']}"
        yield from (
            f"{name}: ends local on {e['node']}"
            for name, state, _ in e.get("got", {}).get("rows", [])
            if state == "local"
        )


@check
def crowd_has_right_bytes(r: Record) -> Violations:
    clashed = {e["name"] for e in clashes(r)}
    for e in answered(r, "crowd_inventory"):
        for name, answer in e["got"]["odd"].items():
            if answer != "not_here" and not (name in clashed and answer in ("ambiguous", "other")):
                yield f"{name}: is {answer} on {e['node']}"


@check
def crowd_names_stay_bound(r: Record) -> Violations:
    """Stowed names take their own bytes again and no others, are listed once, and are flagged if they clash."""
    for e in answered(r, "crowd_put"):
        refused = sum(count for outcome, count in e["got"].items() if outcome != "stored")
        if refused > len({each["name"] for each in clashes(r)} & set(names_in(e["folder"], *e["part"]))):
            yield f"{e['folder']}: a put of the same bytes gave {e['got']} on {r.at(e)}"
    yield from (
        f"{e['folder']}: took other bytes on {r.at(e)}" for e in answered(r, "crowd_rebind") if "stored" in e["got"]
    )
    for e in answered(r, "crowd_list"):
        yield from (f"{name}: is listed twice on {r.at(e)}" for name in e["got"] if not clashes(r, name=name))
    on = holders(r)
    flagged = {name for e in answered(r, "crowd_inventory") for name, _, is_flagged in e["got"]["rows"] if is_flagged}
    for e in (e for e in clashes(r) if "got" in e):
        r.cases["crowded clashes"] += 1
        if on[e["name"]] and e["name"] not in flagged:
            yield f"{e['name']}: has two contents, and is unflagged on {sorted(on[e['name']])}"


@check
def crowd_seals_count_all(r: Record) -> Violations:
    for e in r.ops["crowd_seal"]:
        if e.get("error") == "invalid" or ("got" in e and e["got"]["datasets"] != PER_FOLDER):
            yield f"{e['folder']}: a seal on {r.at(e)} gave {e.get('got') or e['message']}"


@check
def crowd_uses_are_met(r: Record) -> Violations:
    """A plan or pin gets its data if it came before any release, or if that data is still there."""
    on = holders(r)
    counts: dict[str, Counter[str]] = {e["name"]: +Counter(e["got"]) for e in answered(r, "crowd_counts")}
    for e in filter(r.firm, r.ops["crowd_plan"]):
        if precedes_releases(r, e) or all(on[name] for name in e["inputs"]):
            r.cases["crowded plans"] += 1
            if counts.get(e["name"]) != {"accepted": len(e["inputs"])}:
                yield f"plan {e['name']}: was given on {r.at(e)}, and ends {counts.get(e['name'])}"
    for e in filter(r.firm, r.ops["crowd_pin"]):
        if (precedes_releases(r, e) or on[e["name"]]) and e["on"] not in on[e["name"]]:
            yield f"{e['name']}: pinned on {e['on']} by {r.at(e)}, and ends on {sorted(on[e['name']])}"
