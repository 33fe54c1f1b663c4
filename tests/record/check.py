#!/usr/bin/env python3
"""Judges a record. Each check yields one line for each violation; README.md maps the checks to promises."""

# Each closure in a loop is called before the loop goes on.

import hashlib
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from itertools import combinations
from pathlib import Path
from typing import Any

import tokens
from aliases import Json, Violations
from nodes import sha

LOSSES = ("wipe", "rollback", "rot", "destroy")
RANDOM = ("noise", "coin", "multicoin", "multinoise", "coinscore")
UNKNOWN = ("no_answer", "unavailable")
HASH, STATE, SHA, FLAGGED, WITHDRAWN, PROVISIONAL = range(6)
EMPTY = 3
RIVAL = "rival/"
RIVALS_INPUT = "hot/map-0"
# A cut that closes no connection, or a pause, holds bytes back for up to this many real seconds.
LONGEST_FLIGHT = 15
Check = Callable[["Record"], Violations]
CHECKS: list[Check] = []


def check(function: Check) -> Check:
    CHECKS.append(function)
    return function


def load(path: str | Path) -> list[Json]:
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def plain(name: str) -> str:
    return name.split("@")[0]


class Record:
    """The events, indexed."""

    def __init__(self, events: Iterable[Json]) -> None:
        self.ops: dict[str, list[Json]] = defaultdict(list)
        ops = self.ops
        for event in sorted(events, key=lambda event: event["t0"]):
            ops[event["op"]].append(event)
        self.begin, self.end = ops["begin"][0], ops["end"][0]
        self.live = self.end["live"]
        self.text = {event["sha"]: event["text"].split() for event in ops["text"]}
        self.losses = [
            (event["t0"], event["nodes"][0], event["kind"]) for event in ops["fault"] if event["kind"] in LOSSES
        ]
        self.puts = defaultdict(list)
        for event in ops["put"]:
            if self.maybe(event):
                self.puts[event["name"]].append(event)
        self.task: dict[str, Json] = {}
        self.plan_of: dict[str, str] = {}
        self.submits: dict[str, list[Json]] = defaultdict(list)
        self.members: dict[str, list[str]] = defaultdict(list)
        for event in filter(self.maybe, ops["submit"]):
            plan = event["plan"]
            for n in range(plan["repeat"]["last"] + 1) if "repeat" in plan else [None]:
                name = plan["name"] if n is None else f"{plan['name']}-{n}"
                self.submits[name].append(event)
                for task in plan["tasks"]:
                    self._add(name, json.loads(json.dumps(task).replace("{n}", str(n))))
        self.plan_name = {e["got"]["plan"]: e["got"]["name"] for e in ops["submit"] + ops["redo"] if "got" in e}
        self.plan_name |= {plan["plan"]: plan["name"] for event in ops["plans"] for plan in event.get("got", [])}
        for event in filter(self.maybe, ops["redo"]):
            new, old = (
                event["redo"]["name"],
                self.members[self.plan_name[event["plan"]]],
            )
            chosen = [name for name in old if self.lineage(name) & set(event["redo"]["tasks"]["names"])]
            self.submits[new].append(event)
            for name in chosen:
                inputs = [f"{new}/{each}" if each in chosen else each for each in self.task[name]["inputs"]]
                self._add(new, {**self.task[name], "name": f"{new}/{name}", "inputs": inputs})
        self.reads, self.states = defaultdict(list), defaultdict(list)
        self.last_read: dict[str, Json] = defaultdict(dict)
        self.last_state: dict[str, Json] = defaultdict(dict)
        for event in ops["read"]:
            for name, seen in event.get("got", {}).items():
                if not name.startswith(RIVAL):
                    self.reads[name].append((event, seen))
                if event["why"] == "end" and not event.get("withdrawn"):
                    self.last_read[name][event["node"]] = seen
        for event in ops["tasks"]:
            for name, row in event.get("got", {}).items():
                if name.startswith(RIVAL):
                    continue
                self.states[name].append((event, row))
                if event["why"] == "end":
                    self.last_state[name][event["node"]] = row
        self.holders, self.sound_holders = defaultdict(set), defaultdict(set)
        for event in ops["datasets"]:
            for name, state, _, refused, *_ in event["rows"]:
                self.holders[name].add(event["node"])
                if not refused and (state == "accepted" or "accepted" not in self.ends(name)):
                    self.sound_holders[name].add(event["node"])
        ids = defaultdict(set)
        for plan, name in self.plan_name.items():
            ids[name].add(plan)
        self.twins = {name for name in ids if len(ids[name]) > 1}
        self.finals = defaultdict(set)
        for event in ops["feed"]:
            for name, kind, digest, *_ in event["events"]:
                if kind == "final":
                    self.finals[name].add(digest)
        self.cases: Counter[str] = Counter()
        links = self.begin.get("sessions", []) + self.begin.get("letters", [])
        self.landers_meet = all(
            list(pair) in links
            for pair in combinations(sorted(name for name in self.live if not name.startswith("rover")), 2)
        )
        self.orders = defaultdict(list)
        for event in filter(self.maybe, ops["order"]):
            for name in event["names"] or [
                name for plan in self._plans_named(event["plan"]) for name in self.members[plan]
            ]:
                self.orders[name].append(event)

    def _add(self, plan: str, task: Json) -> None:
        if outputs := task.get("outputs"):
            for part, keys in outputs.items():
                self._add(
                    plan,
                    {**task, **keys, "name": f"{task['name']}/{part}", "outputs": None},
                )
            return
        if task["name"] not in self.task:
            self.members[plan].append(task["name"])
        self.task[task["name"]], self.plan_of[task["name"]] = task, plan

    def _plans_named(self, text: str) -> list[str]:
        if ".." in text:
            stem, span = text.rsplit("-", 1)
            first, last = map(int, span.split(".."))
            return [f"{stem}-{n}" for n in range(first, last + 1)]
        # Only standing plans of one repeat get orders under their bare names.
        return [f"{text}-0" if f"{text}-0" in self.members else self.plan_name.get(text, text)]

    @staticmethod
    def maybe(event: Json) -> bool:
        """Whether a call may have taken effect."""
        return "got" in event or event["error"] in UNKNOWN

    def name_of(self, plan: str) -> str:
        return str(self.plan_name.get(plan, plan))

    def lineage(self, name: str) -> set[str]:
        """An edition or revision of a task has that task's lineage."""
        return {plain(name)}.union(*map(self.lineage, self.needs(plain(name))))

    def needs(self, name: str) -> list[str]:
        task = self.task.get(name, {})
        return list(task.get("inputs", [])) + ([task["when"]["input"]] if "when" in task else [])

    def lost(
        self,
        node: str,
        after: float,
        before: float = float("inf"),
        kinds: tuple[str, ...] = LOSSES,
    ) -> bool:
        """Whether the node lost a disk in this span. Rot can be found long after it sets in."""
        return any(
            who == node and kind in kinds and (after - 1 < at or kind == "rot") and at < before
            for at, who, kind in self.losses
        )

    def firm(self, event: Json) -> bool:
        """Whether a call was confirmed by a node that kept its disk."""
        return "got" in event and not self.lost(event["node"], event["t0"], kinds=("wipe", "rollback", "destroy"))

    def contents(self, name: str) -> list[tuple[Json, Any]]:
        return [(event, seen) for event, seen in self.reads[name] if isinstance(seen, list)]

    def released(self, name: str) -> bool:
        born = min(
            (e["t0"] for each in self.lineage(name) for e in self.puts.get(each, [])),
            default=0,
        )

        def covers(event: Json) -> bool:
            return name in event.get("names", []) or name.startswith(tuple(event.get("prefixes", [])))

        return any(self.maybe(event) and covers(event) and born < event["t1"] for event in self.ops["release"])

    def clashed(self, name: str) -> bool:
        return len({event["sha"] for event in self.puts.get(name, [])}) > 1

    def may_differ(self, name: str) -> bool:
        """Whether anything in its lineage can have two contents."""

        def short(each: str) -> bool:
            return any(
                self.lost(e["node"], 0)
                for e in self.ops["seal"]
                if any(n.startswith(e["prefix"]) for n in self.lineage(each))
            )

        # `wrong_results_flagged` judges the flags of that kind.
        kinds = RANDOM + ("tally",) * bool(self.begin.get("bad"))
        return short(name) or any(
            self.clashed(each) or self.task.get(each, {}).get("kind") in kinds for each in self.lineage(name)
        )

    def withdrawals(self, name: str) -> list[Json]:
        return [
            e
            for each in self.lineage(name)
            for e in self.orders.get(each, [])
            if isinstance(e["action"], dict) and "withdraw" in e["action"]
        ]

    def stops(self, name: str) -> list[Json]:
        return [event for event in self.orders.get(name, []) if event["action"] in ("cancel", "retry")]

    def is_revised(self, name: str) -> bool:
        return any(name.startswith(e["file"]["name"] + "/") for e in self.ops["revise"])

    def may_be_cancelled(self, name: str) -> bool:
        orders = self.stops(name)
        return (
            self.is_revised(name)
            or any(e["action"] == "cancel" for e in orders)
            and (orders[-1]["action"] == "cancel" or not all(map(self.firm, orders)))
        )

    def ends(self, name: str) -> set[str]:
        return {row[0] for row in self.last_state[name].values()}

    def mission_s(self, since: float, until: float) -> float:
        """The mission seconds between two real times, over all changes of speed."""
        steps = [self.begin, *self.ops["scale"]]
        ends = [step["t0"] for step in steps[1:]] + [float("inf")]
        return float(sum(it["scale"] * max(0, min(end, until) - max(it["t0"], since)) for it, end in zip(steps, ends)))

    def versions(self, name: str) -> list[str]:
        """A task, and those that recorded revisions have put in its place."""
        later = [each for each in list(self.last_state) if each.startswith(name + "@")]
        return [name] + later * self.is_revised(name)

    def at(self, event: Json) -> str:
        return f"{event['node']} at {event['t0'] - self.begin['t0']:.1f} s"


@check
def right_bytes(r: Record) -> Violations:
    digests: dict[str, str] = {}
    for name in list(r.reads):
        for event, seen in r.contents(name):
            if digests.setdefault(seen[HASH], seen[SHA]) != seen[SHA]:
                yield f"{name}: one hash for two contents, {r.at(event)}"
            if name in r.puts and seen[SHA] not in {put["sha"] for put in r.puts[name]}:
                yield f"{name}: bytes that nobody put, {r.at(event)}"
        if task := r.task.get(name):
            for digest in {seen[SHA] for _, seen in r.contents(name)} - {"empty"}:
                words = r.text[digest]
                if words[:1] != [name] or (len(words) - 2 != len(task["inputs"]) and not task.get("gather")):
                    yield f"{name}: not its program's output: {words}"
                elif not task.get("gather"):
                    for each, used in zip(task["inputs"], words[2:]):
                        if (each in r.puts and used not in {put["sha"] for put in r.puts[each]}) or (
                            each in r.task and r.text.get(used, [each])[:1] != [each]
                        ):
                            yield f"{name}: built on bytes that are not those of {each}"


def accepted(r: Record, name: str) -> set[str]:
    return {seen[SHA] for _, seen in r.contents(name) if seen[STATE] == "accepted"}


@check
def one_accepted(r: Record) -> Violations:
    for name in set(r.task) | set(r.states):
        hashes = {seen[HASH] for _, seen in r.contents(name) if seen[STATE] == "accepted"}
        hashes |= r.finals[name]
        if len(hashes) > 1:
            yield f"{name}: accepted as {sorted(hashes)}" + (
                " (one file became two plans)" if r.plan_of.get(name) in r.twins else ""
            )


@check
def never_taken_back(r: Record) -> Violations:
    for name in r.task:
        first: dict[tuple[str, str], Json] = {}
        for event, row in r.states[name]:
            key = (
                event["node"],
                r.name_of(event["plan"]) if r.plan_of[name] not in r.twins else event["plan"],
            )
            if row[0] == "accepted":
                first.setdefault(key, event)
            elif (
                key in first
                and first[key]["t1"] < event["t0"]
                and not r.lost(event["node"], first[key]["t0"], event["t1"], LOSSES[:2])
            ):
                yield f"{name}: accepted on {r.at(first[key])}, then {row[0]} on {r.at(event)}"
                break
        if (first or accepted(r, name)) and r.ends(name) != {"accepted"} and r.plan_of[name] not in r.twins:
            yield f"{name}: was accepted, and ends as {r.last_state[name]}"


@check
def built_on_accepted(r: Record) -> Violations:
    for name, task in r.task.items():
        for digest in accepted(r, name) - {"empty"} if not task.get("gather") else []:
            for each, used in zip(task["inputs"], r.text[digest][2:]):
                if (
                    each in r.task
                    and r.plan_of[each] not in r.twins
                    and ((accepted(r, each) and used not in accepted(r, each)) or "accepted" not in r.ends(each))
                ):
                    yield f"{name}: accepted, though built on a result of {each} that is not ({r.ends(each)})"


@check
def saved_survives(r: Record) -> Violations:
    for name in set(r.reads) | set(r.states):
        saved = any(seen[STATE] != "local" for _, seen in r.contents(name)) or any(
            row[0] in ("saved", "accepted") for _, row in r.states[name]
        )
        holders = r.sound_holders[name] if r.ends(name) == {"accepted"} else r.holders[name]
        if saved and not r.released(name) and len(holders) < 2:
            yield f"{name}: was saved, and is now on {sorted(holders)}"


@check
def confirmed_survives(r: Record) -> Violations:
    for name, puts in r.puts.items():
        if (
            any("got" in e and not r.lost(e["node"], e["t0"]) for e in puts)
            and not r.released(name)
            and len(r.holders[name]) < 2
        ):
            yield f"{name}: was put, is not released, and is now on {sorted(r.holders[name])}"
    for event in r.ops["plans"]:
        known = {plan["name"] for plan in event.get("got", [])}
        for name, submits in r.submits.items():
            if name not in known and any(map(r.firm, submits)) and not any(r.stops(each) for each in r.members[name]):
                yield f"plan {name}: was confirmed, and {event['node']} does not know it"


@check
def listed_is_readable(r: Record) -> Violations:
    for name, nodes in list(r.sound_holders.items()):
        for node in nodes if not name.startswith((".log", RIVAL)) and not r.released(name) else []:
            seen = r.last_read[name].get(node, "not_here")
            if seen == "damaged" and r.lost(node, 0, kinds=("rot",)):
                continue
            if (
                isinstance(seen, str)
                and not (seen == "withdrawn" and r.withdrawals(name))
                and not (seen == "ambiguous" and r.may_differ(name))
            ):
                yield f"{name}: {node} lists it, and answers {seen}" + (
                    " (two plans make it)" if r.plan_of.get(name) in r.twins else ""
                )


@check
def pins_hold(r: Record) -> Violations:
    for event in filter(r.firm, r.ops["pin"]):
        node = event["pin"]["node"]
        for name in event["pin"]["names"]:
            exists = r.holders[name] or any(seen[STATE] != "local" for _, seen in r.contents(name))
            if exists and node in r.live and node not in r.holders[name]:
                yield f"{name}: pinned on {node} by {r.at(event)}, and is on {sorted(r.holders[name])}"


@check
def fetches_arrive(r: Record) -> Violations:
    for event in filter(r.firm, r.ops["fetch"]):
        for name in (
            event["names"] if r.begin.get("roomy") and (r.end["t0"] - event["t0"]) * r.begin["scale"] < 86400 else []
        ):
            if (
                r.holders[name]
                and event["node"] not in r.holders[name]
                and not any(e["node"] == event["node"] for e, _ in r.contents(name))
            ):
                yield f"{name}: asked for on {r.at(event)}, and never came"


@check
def all_finish(r: Record) -> Violations:
    def ready(name: str) -> bool:
        if name not in r.task:
            return bool(r.holders[name] or (r.released(name) and r.contents(name))) and not r.clashed(name)
        return r.ends(name) == {"accepted"} and not any(seen == "ambiguous" for seen in r.last_read[name].values())

    for name, task in r.task.items():
        ends, inputs = r.ends(name), r.needs(name)
        if task.get("gather"):

            def sealed(each: str) -> bool:
                return any(r.firm(e) and each.startswith(e["prefix"]) for e in r.ops["seal"])

            inputs = [
                each for each in inputs if not (r.ends(each) == {"skipped"} or (each not in r.puts and sealed(each)))
            ]
            if not inputs:
                continue
        if not ends or not all(map(ready, inputs)) or r.may_be_cancelled(name) or r.withdrawals(name):
            continue
        if task["kind"] == "fail":
            if ends != {"failed"}:
                yield f"{name}: its program always fails, and it ends {ends}"
        elif (
            ends != {"accepted"}
            and not (task["kind"] == "flaky" and ends == {"failed"})
            and not (
                task["kind"] in RANDOM and (task.get("verify") or any(row[1] for row in r.last_state[name].values()))
            )
        ):
            yield (
                f"{name}: has its inputs, and ends {ends}"
                + (" (inputs released)" if any(map(r.released, inputs)) else "")
                + (" (flagged)" if any(row[1] for row in r.last_state[name].values()) else "")
            )


@check
def never_accepted(r: Record) -> Violations:
    for name, task in r.task.items():
        if (task["kind"] == "fail" or (task["kind"] == "noise" and task.get("verify"))) and (
            accepted(r, name) or "accepted" in r.ends(name)
        ):
            yield f"{name}: accepted, though no two runs can succeed alike"


@check
def stays_failed(r: Record) -> Violations:
    for name, rows in r.states.items():
        if (
            {"failed", "accepted"} <= {row[0] for _, row in rows}
            and not r.stops(name)
            and r.plan_of.get(name) not in r.twins
        ):
            yield f"{name}: was called both failed and accepted, with no retry"


@check
def no_false_flag(r: Record) -> Violations:
    for name in set(r.reads) | set(r.states):
        flagged = [e for e, seen in r.reads[name] if seen == "ambiguous" or (isinstance(seen, list) and seen[FLAGGED])]
        flagged += [e for e, row in r.states[name] if row[1]]
        if flagged and not r.may_differ(name) and not name.endswith(".sealed"):
            yield f"{name}: flagged on {r.at(flagged[0])}, though it cannot differ"


@check
def mismatch_flagged(r: Record) -> Violations:
    def two(name: str) -> bool:
        return (
            len(
                {
                    seen[SHA]
                    for event, seen in r.contents(name)
                    if seen[STATE] != "local" or not r.lost(event["node"], event["t0"])
                }
            )
            > 1
        )

    for name in list(r.reads):
        if two(name) and (
            name in r.puts or r.task.get(name, {}).get("kind") in RANDOM and not r.may_differ(r.task[name]["inputs"][0])
        ):
            if (
                name in r.puts
                and not r.landers_meet
                and (r.end["t0"] - r.ops["calm"][0]["t0"]) * r.begin["scale"] < 4 * 3600
            ):
                continue
            r.cases["mismatches"] += 1
            quiet = [node for node, row in r.last_state[name].items() if not row[1]]
            quiet += [
                node
                for node, seen in r.last_read[name].items()
                if isinstance(seen, list) and (name in r.puts or not seen[FLAGGED])
            ]
            if quiet:
                yield (
                    f"{name}: two contents were served, and it is not flagged on {sorted(set(quiet))}"
                    + " (released)" * r.released(name)
                )


@check
def flags_spread(r: Record) -> Violations:
    for name, task in r.task.items():
        for each in task["inputs"] if accepted(r, name) else []:
            refused = "ambiguous" in r.last_read[each].values() and (each in r.puts or r.ends(each) == {"accepted"})
            if task.get("gather") and not any(
                seen[SHA] in r.text[digest] for digest in accepted(r, name) for _, seen in r.contents(each)
            ):
                continue
            if refused or any(row[1] for row in r.last_state[each].values()):
                quiet = {node for node, row in r.last_state[name].items() if not row[1]}
                quiet |= {
                    node
                    for node, seen in r.last_read[name].items()
                    if isinstance(seen, list) and (refused or not seen[FLAGGED])
                }
                if quiet:
                    yield f"{name}: built on {each}, which is {'refused' if refused else 'flagged'}, and is not so on {sorted(quiet)}"


@check
def names_stay_bound(r: Record) -> Violations:
    for name, puts in r.puts.items():
        for put in puts if r.clashed(name) else []:
            for event, seen in r.contents(name):
                if (
                    "got" in put
                    and event["node"] == put["node"]
                    and event["t1"] < put["t0"]
                    and seen[SHA] != put["sha"]
                    and not r.lost(put["node"], event["t0"])
                ):
                    yield f"{name}: {r.at(put)} took other bytes than it had served"
        for first, second in combinations([put for put in puts if "got" in put], 2):
            if (
                first["node"] == second["node"]
                and first["sha"] != second["sha"]
                and not r.lost(first["node"], first["t0"], second["t1"])
            ):
                yield f"{name}: {r.at(second)} took other bytes than were put there before"
    for event in r.ops["put"]:
        sealed = any(event["name"].startswith(seal["prefix"]) for seal in r.ops["seal"])
        if (
            event.get("error") == "name_taken"
            and not sealed
            and len({e["sha"] for e in r.ops["put"] if e["name"] == event["name"]}) < 2
        ):
            yield f"{event['name']}: refused as taken on {r.at(event)}: {event['message']}"


@check
def withdrawn_refused(r: Record) -> Violations:
    for name in r.task:
        orders = r.withdrawals(name)
        for event, seen in r.reads[name]:
            if not orders and (seen == "withdrawn" or (isinstance(seen, list) and seen[WITHDRAWN])):
                yield f"{name}: nobody withdrew it, {r.at(event)}"
                break
            binding = [
                o
                for o in orders
                if r.firm(o)
                and o["t1"] < event["t0"]
                and (
                    event["why"] == "end" or (o["node"] == event["node"] and r.plan_name[o["plan"]] == r.plan_of[name])
                )
            ]
            if binding and isinstance(seen, list) and not event.get("withdrawn") and r.plan_of[name] not in r.twins:
                yield f"{name}: served on {r.at(event)}, after a withdrawal on {r.at(binding[0])}"
                break


@check
def last_order_holds(r: Record) -> Violations:
    for name, orders in r.orders.items():
        if r.is_revised(name):
            continue  # An order goes to its successor, which `intent_holds` judges.
        if not all(map(r.firm, orders)) or len({e["node"] for e in orders}) > 1 or r.plan_of.get(name) in r.twins:
            continue
        stops, priorities = (
            r.stops(name),
            [e["action"]["priority"] for e in orders if isinstance(e["action"], dict) and "priority" in e["action"]],
        )
        if stops and stops[-1]["action"] == "retry" and "cancelled" in r.ends(name):
            yield f"{name}: retried last on {r.at(stops[-1])}, and ends cancelled"
        if stops and stops[-1]["action"] == "cancel" and r.ends(name) & {"waiting"}:
            yield f"{name}: cancelled last on {r.at(stops[-1])}, and ends {r.ends(name)}"
        if priorities and any(row[3] != priorities[-1] and row[0] != "accepted" for row in r.last_state[name].values()):
            yield f"{name}: priority {priorities[-1]} was given last, and it ends {r.last_state[name]}"


@check
def crossed_orders_settle(r: Record) -> Violations:
    """Whichever node's orders win, the outcome is some node's last word, and is the same everywhere."""
    for name, orders in r.orders.items():
        if len({e["node"] for e in orders}) < 2 or any(r.lost(e["node"], e["t0"]) for e in orders):
            continue
        stops = {e["node"]: e for e in r.stops(name)}.values()
        last = {e["action"] if "got" in e else None for e in stops}
        ends = {each: r.ends(each) for each in r.versions(name)}
        # A revision cancels what it replaces, so a retry must leave just one version alive.
        alive = sum("cancelled" not in states for states in ends.values())
        if (last == {"retry"} and alive != 1) or (last == {"cancel"} and any("waiting" in it for it in ends.values())):
            yield f"{name}: each node's last order was {last}, and it ends {ends}"
        for each in ends:
            if len({row[3] for row in r.last_state[each].values() if row[0] != "accepted"}) > 1:
                yield f"{each}: its priority differs between nodes: {r.last_state[each]}"


@check
def seals_hold(r: Record) -> Violations:
    saved = {event["name"] for event in r.ops["saved"]}
    for seal in filter(lambda event: "got" in event, r.ops["seal"]):
        prefix = seal["prefix"]
        puts = [
            event for name, events in r.puts.items() if name.startswith(prefix) for event in events if "got" in event
        ]
        before = {
            e["name"]
            for e in puts
            if e["t1"] < seal["t0"] and (r.holders[e["name"]] or e["name"] in saved or not r.lost(e["node"], e["t0"]))
        }
        r.cases["seals after a loss"] += any(r.lost(e["node"], e["t0"], seal["t0"], LOSSES[:2]) for e in puts)
        if seal["got"]["datasets"] < len(before):
            yield (
                f"{prefix}: {r.at(seal)} sealed {seal['got']['datasets']} of {len(before)} names"
                + " (released)" * any(map(r.released, before))
            )
        for put in puts:
            if (
                put["t0"] > seal["t1"]
                and put["node"] == seal["node"]
                and not r.lost(put["node"], seal["t0"], put["t1"])
            ):
                yield f"{put['name']}: taken after its seal on {r.at(put)}"
        for name, task in r.task.items():
            if task["inputs"] and all(each.startswith(prefix) for each in task["inputs"]) and r.ends(name):
                have = [r.puts[each][0]["sha"] for each in task["inputs"] if each in before]
                if r.firm(seal) and not any(each in r.puts for each in task["inputs"]) and r.ends(name) != {"skipped"}:
                    yield f"{name}: its inputs are ruled out, and it ends {r.ends(name)}"
                for seen in r.last_read[name].values():
                    if (
                        task.get("gather")
                        and isinstance(seen, list)
                        and not seen[FLAGGED]
                        and [used for used in r.text[seen[SHA]][2:] if used in have] != have
                    ):
                        yield f"{name}: gathered without data that exists, and is served unflagged"
                        break


@check
def repeats_wait(r: Record) -> Violations:
    for event in r.ops["submit"]:
        if "got" in event and (repeat := event["plan"].get("repeat")):
            stem = event["plan"]["name"]
            for n in range(repeat["last"] + 1):
                given, wait = r.submits[f"{stem}-{n}"][0]["t0"], n * int(repeat["every"][:-1])
                for name in r.members[f"{stem}-{n}"]:
                    for e, row in r.states[name]:
                        early = wait - r.mission_s(given, e["t1"])
                        if row[0] in ("local", "saved", "accepted") and early > 0.5 * r.begin["scale"]:
                            yield f"{name}: had run on {r.at(e)}, {early:.0f} mission s before its repeat began"
                            break


@check
def announced_is_readable(r: Record) -> Violations:
    for event in r.ops["read"]:
        if event["why"] == "feed":
            got = event.get("got") or ({event["name"]: event["error"]} if "name" in event else {})
            for name, seen in got.items():
                restarted = any(
                    event["node"] in f["nodes"]
                    and f["kind"] in ("kill", "stop", "started")
                    and -1 < event["t1"] - f["t0"] < 10
                    for f in r.ops["fault"]
                )
                if (
                    isinstance(seen, str)
                    and seen not in UNKNOWN + ("catching_up",)
                    and not r.released(name)
                    and not restarted
                    and not r.lost(event["node"], event["t0"], event["t1"])
                    and (seen != "ambiguous" or not r.may_differ(name))
                ):
                    yield f"{name}: announced, and {seen} on {r.at(event)}"


@check
def all_announced(r: Record) -> Violations:
    heard = {(event["node"], each[0]) for event in r.ops["feed"] for each in event["events"] if each[1] == "final"}
    missed = {event["node"] for event in r.ops["feed"] if event["missed"]}
    homes: dict[str, set[str]] = defaultdict(set)
    for event in r.ops["plans"]:
        for plan in event.get("got", []):
            homes[plan["name"]] |= {home["node"] for home in plan["homes"]}
    for event in filter(r.firm, r.ops["takeover"]):
        homes[r.name_of(event["plan"])].add(event["node"])
    for name, task in r.task.items():
        if r.ends(name) == {"accepted"} and not r.released(name) and not r.withdrawals(name) and "send" not in task:
            for node in (homes[r.plan_of[name]] | set(task.get("deliver", []))) & set(r.live) - missed:
                if (node, name) not in heard:
                    yield f"{name}: never announced on {node}, which {'has' if node in r.holders[name] else 'lacks'} it"


@check
def nodes_agree(r: Record) -> Violations:
    for name, rows in r.last_state.items():
        if len({tuple(row[:3]) for row in rows.values()}) > 1 and r.plan_of.get(name) not in r.twins:
            yield f"{name}: ends as { {node: row[:3] for node, row in rows.items()} }"
    counts = {(e["node"], plan["plan"]): plan["counts"] for e in r.ops["plans"] for plan in e.get("got", [])}
    for event in r.ops["tasks"]:
        if event["why"] == "end" and "got" in event and r.end["quiet"]:
            listed, counted = (
                Counter(row[0] for row in event["got"].values()),
                +Counter(counts[event["node"], event["plan"]]),
            )
            if listed != counted:
                yield f"plan {r.plan_name[event['plan']]}: {event['node']} counts {dict(counted)} and lists {dict(listed)}"


@check
def listings_whole(r: Record) -> Violations:
    for event in r.ops["tasks"]:
        members = r.members.get(r.name_of(event["plan"]))
        if "got" in event and members and set(event["got"]) != set(members):
            yield f"plan {event['plan']}: {r.at(event)} lists {len(event['got'])} of {len(members)} tasks"


def newcomers_taken_up(r: Record, before: Json, after: Json) -> list[str]:
    """The added nodes whose fleet file a node may have taken up between two of its answers."""
    node = after["node"]
    added = [f["nodes"][0] for f in r.ops["fault"] if f["kind"] == "add" and f["t0"] < after["t1"]]
    if node in added:
        added = added[added.index(node) + 1 :]
    rolls = [e for e in r.ops["heard"] if e["node"] == node and "got" in e]
    known = {name for e in rolls if e["t1"] < before["t0"] for name in e["got"]}
    listed = next((e["got"] for e in rolls if e["t0"] > after["t1"]), added)
    return [name for name in added if name in listed and name not in known]


@check
def nodes_stay_up(r: Record) -> Violations:
    for node in r.end["exited"] + [event["node"] for event in r.ops["exited"]]:
        yield f"{node} ended by itself"
    last: dict[str, Json] = {}
    used: dict[str, set[str]] = defaultdict(set)
    for event in filter(lambda event: "got" in event, r.ops["health"]):
        before = last.get(event["node"])
        if (
            before
            and before["got"] != event["got"]
            and not filled(r, event["node"], before["t0"], event["t1"])
            and not any(
                event["node"] in f["nodes"]
                and f["kind"] in ("kill", "stop", "wipe", "rollback", "started")
                and before["t0"] - 1 < f["t0"] < event["t1"]
                for f in r.ops["fault"]
            )
        ):
            # A node restarts once to take up each fleet file with a new node.
            if unused := [name for name in newcomers_taken_up(r, before, event) if name not in used[event["node"]]]:
                used[event["node"]].add(unused[0])
            else:
                yield f"{r.at(event)} has restarted by itself"
        last[event["node"]] = event


@check
def sound_refusals(r: Record) -> Violations:
    for op in (
        "put",
        "submit",
        "order",
        "redo",
        "seal",
        "release",
        "pin",
        "takeover",
        "tasks",
        "plans",
        "flags",
        "revise",
    ):
        for event in r.ops[op]:
            code = (
                None
                if "already makes" in event.get("message", "") and "witnesses" in event["plan"]
                else event.get("error")
            )
            if code in ("invalid", "damaged", "too_large", "unauthorized") or (
                code and event["t0"] > r.end["t0"] and event.get("why", "end") == "end" and op != "revise"
            ):
                yield f"{op} on {r.at(event)}: {code}: {event['message']}"
    for name in list(r.reads):
        for event, seen in r.reads[name]:
            if seen == "damaged" and not r.lost(event["node"], 0, event["t1"], ("rot",)):
                yield f"{name}: damaged on {r.at(event)}, which had no rot"


def filled(r: Record, node: str, after: float, before: float) -> bool:
    """Whether the node's file system was full at some time in this span, or just before it."""
    steps = [f for f in r.ops["fault"] if f["kind"] in ("fill", "emptied") and node in f["nodes"] and f["t0"] < before]
    return bool(steps) and (steps[-1]["kind"] == "fill" or steps[-1]["t0"] > after - 1)


@check
def two_copies_throughout(r: Record) -> Violations:
    def mended(at: float, node: str) -> float:
        return min(
            [f["t0"] for f in r.ops["fault"] if f["kind"] == "repaired" and f["t0"] > at],
            default=float("inf"),
        )

    for event in r.ops["census"]:
        # A node may not have heard of the loss, and a letter from the lost disk may be on its way.
        need = 1 if any(at < event["t1"] and event["t0"] < mended(at, node) + 30 for at, node, _ in r.losses) else 2
        r.cases[f"listings that need {need}"] += event["names"]
        for name, nodes in event["short"].items():
            if len(nodes) < need and not r.may_differ(name) and not name.startswith("."):
                yield f"{name}: was saved, and is on {nodes} at {event['t0'] - r.begin['t0']:.1f} s"


def looks(r: Record, siege: Json) -> dict[str, list[Json]]:
    found = defaultdict(list)
    for event in r.ops["tokens"]:
        if event["siege"] == siege["siege"] and "got" in event:
            found[event["node"]].append(event)
    return found


@check
def leases_hold(r: Record) -> Violations:
    """A node that holds a token during a cut has not handed it over, so another holder across the cut has claimed it."""
    for siege in r.ops["siege"]:
        seen = looks(r, siege)
        for holder, node in ((a, b) for a in seen for b in seen if (a in siege["side"]) != (b in siege["side"])):
            for name, held in seen[holder][0]["got"].items():
                rows = (
                    [event["got"][name] for event in seen[node] if name in event["got"]]
                    if held[tokens.HOLDER] == holder
                    else []
                )
                if (
                    rows
                    and held[tokens.STATE] == "waiting"
                    and rows[0][:3] == held[:3]
                    and held[tokens.LEASE_ENDS]
                    and rows[0][tokens.LEASE_ENDS]
                ):
                    ends = min(held[tokens.LEASE_ENDS], rows[0][tokens.LEASE_ENDS])
                    claim = next(
                        (row for row in rows if row[tokens.HOLDER] not in (holder, None)),
                        None,
                    )
                    # Some other node may have had a newer token when the cut began, which letters take a while to tell.
                    older = claim and any(
                        events[0]["got"].get(name, held)[tokens.REVISION] > held[tokens.REVISION]
                        for events in seen.values()
                    )
                    r.cases["leases"] += 1
                    r.cases["claims"] += bool(claim)
                    if claim and not older and claim[tokens.SEEN] + 0.1 < ends:
                        yield f"{name}: {node} says that {claim[tokens.HOLDER]} holds it, {ends - claim[tokens.SEEN]:.1f} real s before the lease of {holder} ends"


@check
def group_goes_on(r: Record) -> Violations:
    for event in r.ops["probe"]:
        r.cases["probes"] += 1

        # Once another node has been given a plan of the team, the manual lets the team wait for the votes.
        def near(plan: Json) -> set[str]:
            return {task.get("near") for task in plan["tasks"]} & set(event["group"])

        moved = [
            e
            for e in r.ops["submit"]
            if len(near(e["plan"])) > 1 and e["plan"].get("home", e["node"]) not in event["group"]
        ] + r.ops["takeover"]
        votes = event["team"] and not any(e["t0"] < event["t0"] for e in moved)
        r.cases["team probes"] += votes
        if not set(event["states"]) <= ({"accepted"} if votes else {"saved", "accepted"}) or "local" in event["data"]:
            yield f"{event['name']}: after a minute among {event['group']}, tasks are {event['states']} and data {event['data']} on {r.at(event)}: {event['why']}"


@check
def agree_in_a_minute(r: Record) -> Violations:
    for siege in r.ops["siege"]:
        seen = looks(r, siege)
        for a, b in siege["pairs"]:
            if seen[a] and seen[b]:
                r.cases["contacts"] += 1
                if seen[a][-1]["t0"] > max(seen[a][0]["t1"], seen[b][0]["t1"]) + 60:
                    for name in tokens.behind(seen[a][0]["got"], seen[b][0]["got"], seen[a][-1]["got"]):
                        yield f"{name}: {r.at(seen[b][0])} knew {seen[b][0]['got'][name][:3]}, and {r.at(seen[a][-1])} says {seen[a][-1]['got'].get(name, [])[:3]}"


def final_bytes(r: Record, name: str) -> str | None:
    """The SHA-256 of a name's one accepted or put content, if the record shows it."""
    digests = {event["sha"] for event in r.puts[name]} if name in r.puts else accepted(r, name)
    return next(iter(digests)) if len(digests) == 1 else None


@check
def gates_hold(r: Record) -> Violations:
    scores = {event["name"]: event["score"] for event in r.ops["score"]}
    for name, task in r.task.items():
        digest, inputs = (
            final_bytes(r, name),
            [final_bytes(r, each) for each in task["inputs"]],
        )
        if not digest or None in inputs:
            continue
        empty = bool(inputs) and (all if task.get("gather") else any)(each == "empty" for each in inputs)
        if finding := task.get("when", {}).get("input"):
            if not final_bytes(r, finding):
                continue
            r.cases["gates"] += 1
            empty |= not (scores[finding] if finding in scores else int(r.text[final_bytes(r, finding)][1]))
        if empty != (digest == "empty"):
            yield f"{name}: accepted as {'not ' * empty}empty, against its accepted inputs and finding"
        elif (
            task.get("gather")
            and not empty
            and r.text[digest][2:] != [each for each in inputs if each != "empty"]
            and not name.startswith("seal")
        ):
            yield f"{name}: accepted, and not gathered from just its accepted inputs"


@check
def resumes_right(r: Record) -> Violations:
    for name, task in r.task.items():
        for digest in {seen[SHA] for _, seen in r.contents(name)} if task["kind"] == "steps" else []:
            r.cases["checkpointed"] += 1
            if r.text[digest][1:2] != ["012345"]:
                yield f"{name}: its steps were {r.text[digest][1:2]}"


@check
def right_program(r: Record) -> Violations:
    digests = {seen[HASH]: seen[SHA] for name in list(r.reads) for _, seen in r.contents(name)}
    for event in r.ops["lineage"]:
        task, digest = (
            r.task.get(plain(event["name"]), {}),
            final_bytes(r, event["name"]),
        )
        if task and digest and digest != "empty":
            words, version = r.text[digest], event["version"]
            r.cases["bundled"] += task["kind"] == "bundled"
            if task["kind"] == "bundled" and words[1] != f"v{version}-{version}":
                yield f"{event['name']}: its plan names version {version}, and {words[1]} ran"
            for name, used in event["inputs"]:
                if plain(name) in task["inputs"] and digests.get(used, "empty") not in words[2:] + ["empty"]:
                    yield f"{event['name']}: its lineage on {event['node']} names bytes of {name} that it was not built on"
    for event in r.ops["kinds"]:
        if not any(
            each["version"] == event["signed"] and event["node"] in each["ready"] for each in event.get("got", [])
        ) and not event["node"].startswith("archive"):
            yield f"{event['node']} never got version {event['signed']} of the bundle: {event.get('got')}"


@check
def editions_true(r: Record) -> Violations:
    for event in r.ops["editions"]:
        inputs = r.task[event["name"]]["inputs"] if "got" in event else []
        for edition in event["got"]["editions"] if inputs else []:
            had = [each for each in inputs if each not in edition["lacks"]]
            if (edition["has"], edition["lacking"]) != (
                len(had),
                len(inputs) - len(had),
            ):
                yield f"{edition['name']}: has {edition['has']} of {len(inputs)} inputs, and lacks {edition['lacks']}"
            if digest := final_bytes(r, edition["name"]):
                r.cases["editions"] += 1
                used = r.text[digest][2:]
                if len(used) != len(had) or any(
                    final_bytes(r, each) not in (None, one) for each, one in zip(had, used)
                ):
                    yield f"{edition['name']}: is not made of the final bytes of {had}"
            if (
                event["why"] == "end"
                and edition["state"] not in ("accepted", "cancelled")
                and not r.may_differ(event["name"])
            ):
                yield f"{edition['name']}: ends {edition['state']}"
        if (
            inputs
            and event["why"] == "end"
            and r.ends(event["name"]) == {"accepted"}
            and event["got"]["best"] != event["name"]
        ):
            yield f"{event['name']}: is accepted, and {event['node']} calls {event['got']['best']} the best"


@check
def latest_is_last_file(r: Record) -> Violations:
    files = defaultdict(list)
    for event in r.ops["revise"]:
        files[event["file"]["name"]].append(event)
    latest = {(event["node"], event["name"]): event for event in r.ops["latest"]}
    for (node, name), event in latest.items():
        story = name.split("/")[0]
        if not all(r.firm(e) for plan in (story, f"{story}-up") for e in files[plan] + r.submits[plan]):
            continue
        if not all(r.holders[each] for each in r.lineage(name) if each not in r.task):
            continue
        r.cases["latest"] += 1
        task = next(
            (each for e in files[story][-1:] for each in e["file"]["tasks"] if each["name"] == name),
            r.task[name],
        )
        if "got" not in event:
            yield f"{name}: has no latest result: {event['message']}"
        elif r.ends(event["got"]) != {"accepted"} or not (digest := final_bytes(r, event["got"])):
            yield f"{name}: its latest, {event['got']}, ends {r.ends(event['got'])}"
        elif r.text[digest][1:] != task["args"] + [
            final_bytes(r, latest.get((node, each), {}).get("got", each)) for each in task["inputs"]
        ]:
            yield f"{name}: its latest, {event['got']}, is not what the last file gives"


@check
def sweeps_end(r: Record) -> Violations:
    for event in r.ops["usage"]:
        if (
            event.get("got", {}).get("reclaimable_bytes")
            and r.end["quiet"]
            and (r.ops["retire"] or set(r.live) >= set(r.begin["nodes"]))
        ):
            yield f"{event['node']} still has {event['got']['reclaimable_bytes']} reclaimable bytes, and awaits {event['got']['awaited']}"


@check
def intent_holds(r: Record) -> Violations:
    """Just the tasks of the last file have run, with its arguments, and none if the last word was a cancel."""
    began = {event["story"]: event["t0"] for event in r.ops["intending"]}
    for event in r.ops["intent"]:
        nodes = [event["node"], *event.get("others", [])]
        if any(r.lost(node, began[event["story"]], kinds=("wipe", "rollback", "destroy")) for node in nodes):
            continue
        r.cases["intents"] += 1
        ran = [
            name
            for name in list(r.last_state)
            if name.startswith(event["story"] + "/") and r.ends(name) & {"local", "saved", "accepted"}
        ]
        found = sorted((plain(name), r.text.get(final_bytes(r, name) or "", "??")[1]) for name in ran)
        if found != sorted(event["wanted"].items()):
            yield (
                f"{event['story']}: the planner asked for {event['wanted']}, and {found} ran"
                + " (standing)" * event["standing"]
            )


@check
def later_put_kept(r: Record) -> Violations:
    """No release covers a put that began after it had ended."""
    for name, puts in r.puts.items():
        ends = [
            e["t1"]
            for e in r.ops["release"]
            if name in e.get("names", []) or name.startswith(tuple(e.get("prefixes", [])))
        ]
        for put in puts if ends else []:
            if "got" in put and put["t0"] > max(ends) and not r.lost(put["node"], put["t0"]):
                r.cases["later puts"] += 1
                if len(r.holders[name]) < 2:
                    yield f"{name}: put on {r.at(put)}, after its last release, and is on {sorted(r.holders[name])}"


@check
def earlier_use_met(r: Record) -> Violations:
    """A release takes nothing from a pin, plan or home that was confirmed before it."""
    for event in r.ops["owed"]:
        node = event["node"]
        if node not in r.live or not all(r.firm(event | {"node": each, "got": True}) for each in event["nodes"]):
            continue
        r.cases["earlier uses"] += 1
        for name in event.get("data", []):
            if node not in r.holders[name]:
                yield f"{name}: always had a pin, last on {node}, and is on {sorted(r.holders[name])}"
        for name in event.get("events", []):
            if not any(each[:2] == [name, "final"] for e in r.ops["feed"] if e["node"] == node for each in e["events"]):
                yield f"{name}: never announced on {node}, which became a home before the release"
        for plan in event.get("plans", []):
            lists = [e.get("got", {}) for e in r.ops["tasks"] if e["why"] == "end" and r.name_of(e["plan"]) == plan]
            if (ends := {row[0] for rows in lists for row in rows.values()}) != {"accepted"}:
                yield f"plan {plan}: was given on {node} before the release, and ends {ends}"


def rival_bytes(r: Record, name: str, mark: str) -> str:
    """The SHA-256 of what one side of a rivalry puts or makes."""
    lines = [name, mark] + [put["sha"] for put in r.puts.get(RIVALS_INPUT, [])[:1]]
    return hashlib.sha256(("raw" if mark == "raw" else "\n".join(lines) + "\n").encode()).hexdigest()


@check
def rivals_settle(r: Record) -> Violations:
    """Each confirmed side ends on two nodes with its own bytes. The name is served if they are equal, and else refused."""
    sides, contents = defaultdict(list), defaultdict(list)
    for event in r.ops["read"]:
        for name, seen in event.get("got", {}).items():
            if name.startswith(RIVAL) and isinstance(seen, list):
                contents[name].append((event, seen[SHA]))
    for event in filter(r.maybe, r.ops["rival"]):
        sides[event["name"]].append(event)
    for name, events in sides.items():
        marks, answers = {e["mark"] for e in events if r.firm(e)}, r.last_read[name]
        served = sorted(node for node, seen in answers.items() if isinstance(seen, list))
        r.cases["rivals"] += len({e["node"] for e in events if r.firm(e)}) > 1
        if len(marks) > 1 and served:
            yield f"{name}: has the sides {sorted(marks)}, and is served on {served}"
        if marks and len({e["mark"] for e in events}) == 1 and (len(served) < 2 or "ambiguous" in answers.values()):
            yield f"{name}: cannot differ, and ends as {answers}"
        if len(marks) > 1 and list(answers.values()).count("ambiguous") < 2:
            yield f"{name}: has the sides {sorted(marks)}, and under two nodes refuse it: {answers}"
        given = {rival_bytes(r, name, e["mark"]): e["mark"] for e in events}
        for event, digest in contents[name]:
            if digest not in given:
                yield f"{name}: bytes that neither side gave, {r.at(event)}"
        for mark in sorted(marks):
            nodes = {e["node"] for e, digest in contents[name] if e["why"] == "end" and given.get(digest) == mark}
            if len(nodes) < 2:
                yield f"{name}: its side {mark} was confirmed, and ends on {sorted(nodes)}"


@check
def ages_are_true(r: Record) -> Violations:
    """No node says that it has heard of another since that went down. Each hop may lose the time in flight."""
    downs = defaultdict(list)
    for fault in r.ops["fault"]:
        for node in fault["nodes"] if fault["kind"] in ("down", "starting") else []:
            downs[node].append(fault)
    for event in r.ops["heard"]:
        for node, age in event.get("got", {}).items():
            last = [f for f in downs[node] if f["t0"] < event["t1"]][-1:]
            if last and last[0]["kind"] == "down" and age is not None:
                r.cases["ages"] += 1
                if (error := event["t0"] - last[0]["t0"] - age / r.begin["scale"]) > LONGEST_FLIGHT:
                    yield f"{node}: {r.at(event)} says that it was heard {error:.0f} real s after it went down"


@check
def keepers_have_it(r: Record) -> Violations:
    for event in r.ops["keepers"] if r.end["quiet"] and r.begin["roomy"] else []:
        for name, keepers in event.get("got", {}).items():
            if (hollow := set(keepers) & set(r.live) - r.holders[name]) and not r.released(name):
                yield f"{name}: {event['node']} says that {sorted(hollow)} keep it, and it is on {sorted(r.holders[name])}"


@check
def repairs_end(r: Record) -> Violations:
    for event in r.ops["fault"]:
        # A node that sleeps cannot be asked, and may have the second copy.
        if (
            event["kind"] == "unrepaired"
            and not any("awake" in keys for keys in r.begin["keys"].values())
            and (names := [name for name in event["names"] if not r.may_differ(name)])
        ):
            yield f"{names[:3]}: on under two nodes, 45 real s after the loss on {event['nodes']}"


@check
def scrub_finds_rot(r: Record) -> Violations:
    for event in r.ops["read"]:
        r.cases["scrubs"] += event["why"] == "scrubbed"
        for name, seen in event.get("got", {}).items() if event["why"] == "scrubbed" else []:
            if seen == "damaged":
                yield f"{name}: still rotten on {r.at(event)}, after two passes of the scrub"


def but_for_empty(key: str, answer: Any) -> Any:
    """`empty_is_true` judges that value, which comes and goes with a node's copy."""
    return answer[:EMPTY] + answer[EMPTY + 1 :] if key.startswith("task ") and isinstance(answer, list) else answer


@check
def empty_is_true(r: Record) -> Violations:
    """A node that serves an accepted result says whether it is empty. All that say so of one state agree."""
    said = defaultdict(set)
    for event in r.ops["answers"]:
        got = event.get("got", {})
        makers = Counter(key.split()[1] for key in got if key.startswith("task "))
        for key, row in got.items():
            if key.startswith("task "):
                name = key.split()[1]
                said[key, row[0]] |= {row[EMPTY]} - {None}
                if row[0] == "accepted" and makers[name] == 1 and isinstance(seen := got.get(f"read {name}"), list):
                    r.cases["empties"] += 1
                    if row[EMPTY] != (seen[SHA] == "empty"):
                        yield f"{key}: {event['node']} serves {seen[SHA][:8]}, and says empty: {row[EMPTY]} when {event['stage']}"
    yield from (f"{key}: was called both empty and not" for (key, _), values in said.items() if len(values) > 1)


@check
def answers_last(r: Record) -> Violations:
    """Age, restarts and one wipe change no answer, and leave two copies of all that is not released."""
    stages: dict[str, Json] = defaultdict(dict)
    for event in filter(lambda event: "got" in event, r.ops["answers"]):
        stages[event["stage"]][event["node"]] = event["got"]
    copies = {
        stage: Counter(key for got in nodes.values() for key in got if key.startswith("read "))
        for stage, nodes in stages.items()
    }
    for stage, nodes in stages.items():
        if silent := sorted(set(r.live) - set(nodes)):
            yield f"{silent} gave no answers when {stage}"
        changes = defaultdict(list)
        for node, got in nodes.items():
            for key, before in stages["first"].get(node, {}).items():
                r.cases["old answers"] += stage != "first"
                after = got.get(key, before if key.startswith("read ") else "unknown")
                if but_for_empty(key, after) != but_for_empty(key, before):
                    changes[f"{key}: was {before}, and is {after} when {stage}"].append(node)
        yield from (f"{change}, on {where}" for change, where in changes.items())
        for key, count in copies["first"].items():
            if copies[stage][key] < min(count, 2) and not r.released(plain(key.removeprefix("read "))):
                yield f"{key}: answered by {copies[stage][key]} nodes when {stage}"


@check
def one_run_suffices(r: Record) -> Violations:
    for event in r.ops["once"]:
        if not r.lost(event["node"], event["t0"]):
            r.cases["single runs"] += 1
            if r.ends(event["name"]) != {"accepted"}:
                yield f"{event['name']}: needs one run on {event['node']}, and ends {r.ends(event['name'])}"


@check
def wrong_results_flagged(r: Record) -> Violations:
    """All that a bad rover has spoilt ends flagged everywhere. No task is flagged of which every run was right."""
    for name, task in r.task.items() if r.begin.get("bad") else []:
        if task["kind"] == "tally" and (digests := accepted(r, name)):
            right = "".join(f"{line}\n" for line in (name, sha(b""), final_bytes(r, task["inputs"][0])))
            flags = {row[1] for row in r.last_state[name].values()}
            wrong = digests != {sha(right.encode())}
            r.cases["wrong results" if wrong else "right results"] += 1
            if wrong and flags != {True}:
                yield f"{name}: was accepted with wrong bytes, and ends as {r.last_state[name]}"
            if True in flags and {seen[SHA] for _, seen in r.contents(name)} == {sha(right.encode())}:
                yield f"{name}: is flagged, though no node has other bytes than the right ones"


@check
def right_node_blamed(r: Record) -> Violations:
    for event in filter(lambda event: "got" in event, r.ops["trust"]):
        blamed = sorted(node for node, trust in event["got"].items() if trust and trust["faulty"])
        if blamed != r.begin.get("bad", []):
            yield f"{event['node']} blames {blamed}, and the bad nodes are {r.begin.get('bad', [])}"


def is_owed(r: Record, key: str) -> bool:
    """Whether a key of what a node has stored must stay. Released data need not."""
    what, name = key.split()[:2]
    return what != "data" or not r.released(plain(name))


@check
def upgrade_keeps_all(r: Record) -> Violations:
    for op in ("stored", "files"):
        said = {(event["node"], event["stage"]): event.get("got") for event in r.ops[op]}
        for node in sorted({node for node, _ in said}):
            before, after = said.get((node, "before")), said.get((node, "after"))
            if before is None or after is None:
                yield f"{node} gave no answer around its upgrade"
                continue
            # A rover deletes the results that it has carried for others after some hours.
            gone = {"cached", *before.get("cached", [])} - (after.keys() - {"cached"})
            for key in [key for key in before if key not in gone and is_owed(r, key)]:
                r.cases[f"upgraded {key.split()[0]}"] += 1
                if after.get(key) != before[key]:
                    yield f"{key}: was {before[key]} on {node}, and is {after.get(key)} after its upgrade"


@check
def third_copies_survive(r: Record) -> Violations:
    for event in r.ops["two_losses"]:
        if not event["whole"]:
            yield f"{event['node']} never said that all data has a third copy: {event['said']}"
            continue
        had = Counter(item for got in event["before"].values() for item in got.items() if item[0].startswith("data "))
        for key, digest in filter(lambda item: is_owed(r, item[0]), had):
            r.cases["third copies"] += 1
            if not any(got.get(key) == digest for got in event["left"].values()):
                yield f"{key}: was on {had[key, digest]} landers or archives, and is on none after {event['nodes']} are lost"


@check
def comes_to_rest(r: Record) -> Violations:
    """Some checks judge only a quiet fleet."""
    if not r.end["quiet"]:
        yield "tasks were still changing at the end"


@check
def load_ran_whole(r: Record) -> Violations:
    for event in r.ops["crash"]:
        yield f"a thread of the load itself failed: {event['text']}"


def judge(events: Iterable[Json]) -> tuple[dict[str, list[str]], Record]:
    record = Record(events)
    return {function.__name__: list(dict.fromkeys(function(record))) for function in CHECKS}, record


def report(path: str | Path, most: int = 5) -> int:
    found, r = judge(load(path))
    print(
        {op: len(events) for op, events in r.ops.items()},
        f"{len(r.task)} tasks, quiet at the end: {r.end['quiet']}",
    )
    print("faults:", dict(Counter(event["kind"] for event in r.ops["fault"])))
    print("cases:", dict(r.cases))
    print(
        "losses:",
        [(round(at - r.begin["t0"]), node, kind) for at, node, kind in r.losses],
    )
    for name, lines in found.items():
        if lines:
            print(f"{name}: {len(lines)}", *lines[:most], sep="\n    ")
    print("VIOLATIONS" if any(found.values()) else "CLEAN")
    return int(any(found.values()))


if __name__ == "__main__":
    sys.exit(report(sys.argv[1], *map(int, sys.argv[2:])))
