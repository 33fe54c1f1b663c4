"""Three plans that read each other, which any node revises, withdraws, cancels, redoes and releases."""

# Each closure in a loop is called before the loop goes on.

import random
import time
from collections.abc import Callable
from typing import Any

import hot
from aliases import Json
from hot import WITHDRAW, Hot, zipf
from load import task
from nodes import sha

STORIES = hot.STORIES | {"family": 2, "rich": 2}
# Each plan's tasks and their inputs. A digit is raw data.
PLAIN = {
    "p": {"a": "0", "b": "1", "c": "a", "d": "b c", "g": "a b 2", "x": "d"},
    "q": {"e": "c", "f": "e d", "y": "g"},
    "r": {"h": "f", "i": "e h y"},
}
# Here `s` is a finding that gates `k`, `m` has three outputs, and a seal may rule out the input of `z`.
RICH = {
    "p": {"a": "0", "s": "1", "m": "a", "b": "1", "k": "a", "z": "2", "c": "m/p", "d": "b c", "g": "k b z", "x": "d"},
    "q": {"e": "m/r", "f": "e d", "y": "g", "w": "k", "v": "z"},
    "r": {"h": "f", "i": "e h y w v"},
}
GATHERS = "gi"
OUTPUTS = {"p": {"size": "1 kB"}, "q": {"size": "1 kB"}, "r": {"size": "1 kB", "send": "on-request"}}
ACTS = {"revise": 6, "withdraw": 2} | dict.fromkeys(
    ["drop", "cancel", "retry", "redo", "takeover", "edition", "fetch"], 1
)


class Family:
    """One story, with its files as the planner now has them."""

    def __init__(self, load: Hot, r: random.Random, story: str, rich: bool) -> None:
        self.load, self.c, self.r, self.story, self.rich = load, load.c, r, story, rich
        self.source, self.graph = load.rover(r), RICH if rich else PLAIN
        self.varies, self.sealed = rich and r.random() < 0.3, rich and r.random() < 0.4
        self.marks = {key: "x0" for tasks in self.graph.values() for key in tasks}
        self.dropped: set[str] = set()
        self.ids: dict[str, str] = {}

    def name(self, key: str) -> str:
        return f"H/{self.story}raw/{key}" if key.isdigit() else f"H/{self.story}/{key}"

    def results(self) -> list[str]:
        keys = [key for key in self.marks if key != "m"] + [f"m/{part}" for part in OUTPUTS if self.rich]
        return list(map(self.name, keys))

    def task(self, key: str, inputs: str) -> Json:
        made = task(self.name(key), list(map(self.name, inputs.split())), "arg", "1h", args=[self.marks[key]])
        if key in "ab":
            made["near"] = self.source
        if key in GATHERS:
            made["gather"] = True
        if key in GATHERS and self.rich:
            scale = self.c.usual_scale
            made |= {"editions": {"at": [f"{3 * scale}s", f"{9 * scale}s"]}, "deadline": f"{30 * scale}s"}
        if key == "s":
            made |= {"kind": "score", "args": [str(int(self.marks[key][1:]) % 2)]}
        if key == "k":
            made["when"] = {"input": self.name("s"), "field": "score", "above": 0.5}
        if key == "m":
            made |= {"kind": "multi", "outputs": OUTPUTS}
            del made["output_size"], made["args"]
        if key == "b" and self.varies and self.marks[key] == "x0":
            made |= {"kind": "coin", "verify": True}
            del made["args"]
        return made

    def file(self, plan: str) -> Json:
        tasks = [self.task(key, inputs) for key, inputs in self.graph[plan].items() if key not in self.dropped]
        return {"name": f"H{self.story}{plan}", "tasks": tasks}

    def post(self, op: str, node: str, path: str, body: Json | None = None, **query: Any) -> Any:
        return self.load.once(op, node, lambda: self.c.post(node, path, body, **query), story=self.story, body=body)

    def put(self, key: str, node: str) -> None:
        name = self.name(key)
        data = random.Random(name).randbytes(200)
        self.load.insist(
            "family_put", node, lambda: self.c.put(node, name, data), name=name, sha=sha(data), story=self.story
        )
        self.load.flush_data(node)

    def finish_raw(self) -> None:
        if self.sealed:
            body = {"prefix": f"H/{self.story}raw/", "count": 2}
            self.load.insist(
                "family_seal", self.source, lambda: self.c.post(self.source, "seals", body), story=self.story
            )
        else:
            self.put("2", self.source)

    def revise(self, node: str, plan: str, call: Callable[..., Any], why: str = "story") -> bool:
        file, revised = self.file(plan), self.ids[plan]
        asked = {"file": file, "plan": revised, "story": self.story, "why": why}
        got = call("family_revise", node, lambda: self.load.post_revision(node, revised, file), **asked)
        if got and got["revision"]:
            self.load.hot_plans.append(got["revision"]["plan"])
        return bool(got)

    def order(self, node: str, plan: str, action: object, names: list[str] | None) -> None:
        asked = {"plan": plan, "action": action, "names": names, "story": self.story}
        self.load.once("family_order", node, lambda: self.load.post_order(node, plan, action, names), **asked)

    def answer(self, node: str, path: str, **query: Any) -> Any:
        return self.load.quietly(lambda: self.c.get(node, path, **query)["answer"])

    def act(self, act: str, node: str, step: int) -> None:
        r, made = self.r, None
        plan = zipf(r, list(self.graph))
        keys = list(self.graph[plan])
        key = r.choice(keys) if self.rich and r.random() < 0.5 else zipf(r, keys)
        name = self.name(f"m/{r.choice(list(OUTPUTS))}" if key == "m" else key)
        if act == "revise":
            self.marks[key] = f"x{r.choice([0, step, step])}"
            self.revise(node, plan, self.load.once)
        elif act == "drop":
            self.dropped ^= {"x"}
            self.revise(node, "p", self.load.once)
        elif act == "withdraw":
            name = (r.random() < 0.7 and self.answer(node, "latest", name=name)) or name
            if maker := (self.answer(node, "lineage", name=name, elsewhere=True) or {}).get("plan"):
                self.order(node, maker, WITHDRAW, [name])
        elif act in ("cancel", "retry"):
            self.order(node, self.ids[plan], act, r.choice([None, [name]]))
        elif act == "redo":
            body = {"name": f"H{self.story}redo{step}", "tasks": {"names": [name]}}
            made = self.post("family_redo", node, "redo", body, plan=self.ids[plan])
        elif act == "release":
            self.load.release_story(node, self.story, f"H/{self.story}/")
        elif act == "takeover":
            self.post("family_takeover", node, "takeovers", plan=self.ids[plan])
        elif act == "edition":
            made = self.post("family_edition", node, "editions", name=self.name(r.choice(GATHERS)))
        else:
            self.post("family_fetch", node, "data/fetch", {"names": [name]})
        if made:
            self.load.hot_plans.append(made["plan"])

    def play(self) -> bool:
        """Gives whether all three plans were confirmed."""
        load, r = self.load, self.r
        load.note("family", story=self.story, rich=self.rich, varies=self.varies, sealed=self.sealed)
        self.put("0", self.source)
        self.put("1", self.source)
        if not (late := r.random() < 0.5):
            self.finish_raw()
        nodes = [load.planner(r), load.anyone(r), load.anyone(r)]
        for plan in self.graph:
            node, file = zipf(r, nodes), self.file(plan)
            if not (
                got := load.insist(
                    "family_submit", node, lambda: self.c.submit(node, file), file=file, story=self.story
                )
            ):
                return False
            self.ids[plan] = got["plan"]
            load.hot_plans.append(got["plan"])
        acts = ACTS | {"release": 2 * (r.random() < 0.4)}
        for step in range(1, r.randint(4, 12)):
            load.dawdle(r)
            if load.stop.is_set():
                break
            self.act(r.choices(list(acts), list(acts.values()))[0], zipf(r, nodes), step)
        if late:
            self.finish_raw()
        return True

    def conclude(self) -> None:
        """Once the fleet is whole, one node is given the raw data and the last files again."""
        self.load.healed.wait()
        time.sleep(18)
        node, confirmed = self.load.anyone(self.r), True
        if self.varies:
            self.marks["b"] = "x99"
        for key in "01" if self.sealed else "012":
            self.put(key, self.source if self.source in self.load.live else node)
        for plan in self.graph:
            known = bool(self.answer(node, "status", plan=self.ids[plan]))
            confirmed &= known and self.revise(node, plan, self.load.insist, "last")
            time.sleep(1)
        files = list(map(self.file, self.graph))
        self.load.note("family_final", node=node, story=self.story, confirmed=confirmed, files=files)


class Families(Hot):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.family_results: list[str] = []

    def story_family(self, r: random.Random, s: str, rich: bool = False) -> None:
        if (family := Family(self, r, s, rich)).play():
            family.conclude()
            self.family_results += family.results()

    def story_rich(self, r: random.Random, s: str) -> None:
        """A family with several outputs, a gate, editions, a seal and perhaps a program that varies."""
        self.story_family(r, s, rich=True)
