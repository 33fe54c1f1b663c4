"""Records every view that a node gives of a plan, now and then under load, and of all plans at the end."""

# Each closure in a loop is called before the loop goes on.

import http.client
import random
import re
import time
from typing import Any

from aliases import Json
from families import Families
from nodes import NO_ANSWER, Refused, sha

MARKS = ("withdrawn", "revised", "outdated", "flagged", "uncompared", "provisional", "empty")
# Rows give these as the order or revision that caused them.
CAUSED = ("withdrawn", "replaced", "outdated")
TASK_KEYS = ("state", "flagged", "cancelled", "overridden", "here", "in_doubt", "priority", "empty", "lost", "final")
DATASET_KEYS = ("state", "flagged", "refused", "empty", "hash")
STATUS_KEYS = ("plan", "name", "counts", "flagged", *CAUSED, "overridden", "edition_of")
METRICS = re.compile("corvid_(tasks|flagged|withdrawn|outdated|late)")


def trimmed(row: Json, keys: tuple[str, ...]) -> Json:
    return {key: row.get(key) for key in keys} | {key: bool(row.get(key)) for key in CAUSED}


def marks_of(header: Json) -> list[str]:
    return [mark for mark in MARKS if header.get(mark)]


class Views(Families):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self._viewed: set[str] = set()

    def served(self, header: Json, data: bytes) -> list[Any]:
        """A read as [hash, state, marks, SHA-256]. The text of each content is recorded once."""
        if (digest := sha(data)) not in self._viewed:
            self._viewed.add(digest)
            text = data[:1500].split(b"pad\n")[0].decode("ascii", "replace") if data[:4].isascii() else ""
            self.note("view_text", sha=digest, text=text)
        return [header["hash"][:16], header["state"], marks_of(header), digest]

    def read_alone(self, node: str, name: str) -> Any:
        try:
            data, headers = self.c.send(node, "GET", "data", name=name)
        except Refused as refusal:
            return refusal.code
        marks = {mark: headers.get(f"corvid-{mark}") == "true" for mark in MARKS}
        return self.served({"hash": headers["corvid-hash"], "state": headers["corvid-state"], **marks}, data)

    def read_batches(self, node: str, names: list[str], **options: Any) -> Json:
        return {
            name: self.served(header["read"], data) if "read" in header else header["refused"]["code"]
            for at in range(0, len(names), 20)
            for name, (header, data) in self.c.read(node, names[at : at + 20], **options).items()
        }

    def task_rows(self, node: str, plan: str, **query: Any) -> Json:
        rows = self.c.rows(node, "tasks", plan=plan, **query)
        return {f"{row['name']} {row['plan']}": trimmed(row, TASK_KEYS) for row in rows}

    def view(self, node: str, plan: str, deep: bool) -> Json:
        """Tasks and reads are asked for before and after the rest, so that only what stood still is compared."""

        def answer(path: str, **query: Any) -> Any:
            return self.c.get(node, path, **query)["answer"]

        rows, latest_rows = self.task_rows(node, plan), self.task_rows(node, plan, latest=True)
        names = sorted({key.split()[0] for key in rows})[:60]
        view: Json = {"rows": rows, "latest_rows": latest_rows, "batch": self.read_batches(node, names)}
        view["lenient"] = self.read_batches(node, names, withdrawn=True, provisional=True)
        view["single"] = {name: self.read_alone(node, name) for name in names}
        view["listed"] = {
            found["name"]: [trimmed(dataset, DATASET_KEYS) for dataset in found["datasets"]]
            for found in self.c.post(node, "datasets/lookup", {"names": names})["answer"]
        }
        for prefix, latest in (("", None), ("latest_", True)):
            status = answer("status", plan=plan, latest=latest)
            view[f"{prefix}status"] = {key: status.get(key) for key in STATUS_KEYS}
            view[f"{prefix}selection"] = answer("selection", plan=plan, latest=latest)["counts"]
        if deep:
            view["stuck"], view["stuck_rows"] = answer("stuck", plan=plan), self.task_rows(node, plan, stuck=True)
            lineages = {name: self.quietly(lambda: answer("lineage", name=name, elsewhere=True)) for name in names}
            view["inputs"] = {name: [each["name"] for each in got["inputs"]] for name, got in lineages.items() if got}
            unsettled = [
                key.split()[0] for key in rows if rows[key]["state"] not in ("accepted", "cancelled", "skipped")
            ]
            view["why"] = {name: self.quietly(lambda: answer("why", name=name)["sentence"]) for name in unsettled}
        view["batch_after"] = self.read_batches(node, names)
        view["still"] = rows == self.task_rows(node, plan) and latest_rows == self.task_rows(node, plan, latest=True)
        return view

    def viewer(self, node: str) -> None:
        r = random.Random(f"view{self.seed}{node}")
        while not self.healed.wait(self.gaze * 2) and node in self.live:
            if plans := self.hot_plans if r.random() < 0.7 and self.hot_plans else self.plans:
                plan = r.choice(plans[-r.choice([8, 40, 999]) :])
                self.call("view", node, lambda: self.view(node, plan, deep=False), plan=plan, why="watch")

    def whole_feed(self, node: str) -> list[Any]:
        cursor, events = None, []
        for _ in range(100):
            if not (page := self.c.get(node, "feed", cursor=cursor, wait_ms=0))["events"]:
                break
            cursor = page["cursor"]
            events += [[event["name"], event["hash"][:16], marks_of(event)] for event in page["events"]]
        return events

    def metrics(self, node: str) -> list[str]:
        connection = http.client.HTTPConnection("127.0.0.1", self.c.api[node], timeout=20)
        try:
            connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {self.c.credential[node]}"})
            return list(filter(METRICS.match, connection.getresponse().read().decode().splitlines()))
        except (OSError, http.client.HTTPException) as error:
            raise Refused(NO_ANSWER, repr(error)) from None
        finally:
            connection.close()

    def holdings(self, node: str) -> list[Json]:
        return [
            {
                "name": row["name"],
                "hash": row["hash"][:16],
                "counts": row["origin"] != "log" and not row["refused"],
                "kept": any(not pack["released"] for pack in row["packs"]),
            }
            for row in self.c.rows(node, "datasets")
        ]

    def audit(self, node: str, stage: str) -> None:
        def ask(path: str, about: Json, **query: Any) -> None:
            self.call(f"audit_{path}", node, lambda: self.c.get(node, path, **query)["answer"], why=stage, **about)

        for plan in self.quietly(lambda: self.c.get(node, "plans")["answer"]) or []:
            self.call("view", node, lambda: self.view(node, plan["plan"], deep=True), plan=plan["plan"], why=stage)
        self.call("audit_feed", node, lambda: self.whole_feed(node), why=stage)
        ask("plans", {})
        self.call("audit_metrics", node, lambda: self.metrics(node), why=stage)
        ask("unsaved", {})
        ask("nodes", {})
        self.call("audit_data", node, lambda: self.holdings(node), why=stage)
        for name in self.family_results:
            ask("latest", {"name": name}, name=name)
        for story, plan, prefix in self.counted:
            ask("unread", {"story": story}, plan=plan)
            name = f"{prefix}.sealed"
            self.call(
                "audit_seal",
                node,
                lambda: self.c.send(node, "GET", "data", name=name)[0].decode(),
                story=story,
                why=stage,
            )

    def sweep(self, node: str) -> None:
        super().sweep(node)
        self.audit(node, "end")

    def ask_all(self, stage: str) -> None:
        super().ask_all(stage)
        for thread in [self.spawn(self.audit, node, stage) for node in self.live if stage != "first"]:
            thread.join(120)

    def begin_viewing(self) -> None:
        time.sleep(3)
        for ghost in self.c.ghosts:
            node, body = self.live[0], {"node": ghost, "destroyed": True}
            self.insist("ghost", node, lambda: self.c.post(node, "retirements", body))
        time.sleep(5)
        self.spawn(self.hot_census)
        for node in list(self.live):
            self.spawn(self.viewer, node)

    def run(self, seconds: float, calm: float) -> None:
        self.spawn(self.begin_viewing)
        super().run(seconds, calm)
