"""The calls."""

import contextlib
import copy
import functools
import http.client
import json
import os
import tempfile
import time
import tomllib
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, BinaryIO, Literal, Self, cast
from urllib.parse import quote, urlencode

from corvid import plans, tree
from corvid.answer import Answer, foreign
from corvid.model import (
    Checked,
    Content,
    Dataset,
    Edition,
    Editions,
    FeedEvent,
    KindVersion,
    Measured,
    Ordered,
    OrderPreview,
    Outlook,
    Pinned,
    PlanStatus,
    Published,
    Released,
    ReleasePreview,
    Revised,
    Revisions,
    Sealed,
    State,
    Stored,
    Submitted,
    Task,
    TaskState,
    Unsaved,
    Usage,
    View,
    Why,
)
from corvid.upload import Upload

FEED_WAIT_MS = 30_000
RESTART_S = 60
# How long the next folder may take to arrive, whose files are to be compared with a plan's ranges.
ARRIVAL_S = 20
# How long a node may be silent: until the call's `timeout` is up, within these bounds.
LEAST_SILENCE_S, MOST_SILENCE_S = 10, 60
# A node may be silent for longer while it syncs a large put, at no less than this rate.
SYNC_BYTES_A_SECOND = 1_000_000


class Refused(Exception):
    """The node said no. `code` is one of the codes in docs/api.md."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Client:
    """Talks to one node. Threads may share it, since each call has its own connection.

    A call that gets no whole answer raises `OSError` or `http.client.HTTPException`.
    Its change may or may not have been stored, and it is safe to repeat.
    """

    def __init__(self, address: str, credential: str, *, stale: bool = False) -> None:
        """With `stale`, the node answers even while it is catching up."""
        self._address = address
        self._find_address: Callable[[], str] = functools.partial(str, address)
        self._headers = {"Authorization": f"Bearer {credential.strip()}"}
        author = os.environ.get("CORVID_AUTHOR") or os.environ.get("USER", "")
        self._headers["Corvid-Author"] = quote(author)
        self._stale = stale
        self._deadline = float("inf")

    def with_author(self, author: str) -> Self:
        """A client whose plans and orders are recorded under this name."""
        other = copy.copy(self)
        other._headers = {**self._headers, "Corvid-Author": quote(author)}
        return other

    @classmethod
    def of_node(cls, folder: str | Path, *, stale: bool = False) -> Self:
        """A client for the node on this machine whose `node.toml` is in `folder`."""
        api = tomllib.loads(Path(folder, "node.toml").read_text("utf-8"))["api"]
        client = cls(
            _address(folder, api),
            Path(folder, api["credential"]).read_text(),
            stale=stale,
        )
        client._find_address = functools.partial(_address, folder, api)
        return client

    def put(
        self,
        name: str,
        data: bytes | BinaryIO | Path,
        *,
        priority: int | None = None,
        attributes: Mapping[str, str] | None = None,
    ) -> Stored:
        """Stores raw data on this node. A `Path` names a file or a folder.

        An open file is read from its position, and left there for a repeat. A stream
        that cannot seek is closed if it was read in vain, so that a repeat raises.
        """
        if data is None or isinstance(data, str):
            raise TypeError("give a file as a Path, and text as bytes")
        described = json.dumps(dict(attributes or {}))
        query = {"name": name, "priority": priority, "attributes": described}
        if not isinstance(data, Path):
            return cast(Stored, self._json("PUT", "data", query, data))
        is_tree = data.is_dir()
        if not is_tree and data.exists() and not data.is_file():
            # A repeat would open it anew, and store what the first call left.
            raise ValueError(
                f"{data} can be read only once; open it, and pass the stream"
            )
        # A folder is packed first, so that a file which cannot be read binds no name.
        with tempfile.TemporaryFile() if is_tree else data.open("rb") as file:
            body = cast(BinaryIO, file)
            if is_tree:
                tree.pack(data, body)
                body.seek(0)
            stored = self._json("PUT", "data", {**query, "tree": is_tree}, body)
        return cast(Stored, stored)

    def wait_saved(self, stored: Stored, timeout: float | None = None) -> None:
        """Returns once two nodes have these bytes, or raises `TimeoutError`."""
        node = self._within(timeout)
        node.call("POST", "data/flush")
        for _ in _attempts(timeout, f"{stored['name']} is not saved"):
            view = node._unless_early(
                "POST", "datasets/lookup", body={"names": [stored["name"]]}
            )
            if not view:
                continue
            found: list[Dataset] = view["answer"][0]["datasets"]
            hashes = [d["hash"] for d in found if d["state"] != "local"]
            # Of data that has drained and left, the node knows how the hash starts.
            if left := (view["answer"][0]["elsewhere"] or {}).get("saved"):
                hashes.append(left["hash"])
            if stored["hash"].startswith(tuple(hashes)):
                return

    def get(
        self,
        name: str,
        *,
        timeout: float | None = 30,
        withdrawn: bool = False,
        hash: str | None = None,
        provisional: bool = False,
        priority: int | None = None,
        best: bool = False,
        latest: bool = False,
    ) -> Content:
        """Reads a dataset into memory, after fetching it if it is on another node.

        With `provisional`, the node's own run will do though a second has yet to confirm it,
        or it is not yet compared with the accepted one. A `priority` of 0 to 9 orders the fetch
        on every link, and makes it stand for a week. With `best`, the fullest edition will do
        while there is no full result, and the answer's `edition` says what it lacks.
        `latest` reads what revisions have put in the name's place. `NAME//PATH` gives one
        file of a folder, with the folder's hash.
        """
        name, is_inside, path = name.partition("//")
        name = self.latest(name, timeout=timeout) if latest else name
        plain = name
        edition = (
            self._best_edition(name, timeout, priority, withdrawn) if best else None
        )
        name = edition["name"] if edition else name
        query = {"name": name, "withdrawn": withdrawn, "stale": self._stale}
        if provisional:
            query["provisional"] = True
        node = self._within(timeout)
        hint = "" if provisional else ", or only as a run that needs `provisional=True`"
        for _ in _attempts(timeout, f"{name} has not reached this node{hint}"):
            try:
                headers, data = node._send("GET", "data", {**query, "hash": hash})
                break
            except Refused as refused:
                if refused.code not in ("not_here", "damaged", "catching_up"):
                    raise
            # A request ends when the data comes, and a full node may have deleted it again.
            ranked = {} if priority is None else {"priority": priority}
            node.call("POST", "data/fetch", body={"names": [name], **ranked})
        empty = headers.get("corvid-empty") == "true"
        is_tree = headers["corvid-tree"] == "true"
        if is_inside and not empty:
            if not is_tree:
                raise NotADirectoryError(f"{name} is not a folder")
            data, is_tree = tree.extract(data, path), False
        return Content(
            data=b"" if empty else data,
            empty=empty,
            hash=headers["corvid-hash"],
            state=cast(State, headers["corvid-state"]),
            provisional=headers["corvid-provisional"] == "true",
            tree=is_tree,
            withdrawn=headers["corvid-withdrawn"] == "true",
            flagged=headers.get("corvid-flagged") == "true",
            uncompared=headers.get("corvid-uncompared") == "true",
            outdated=headers.get("corvid-outdated") == "true",
            in_doubt=headers.get("corvid-in-doubt") == "true",
            edition=edition,
            revised=self.latest(plain) != plain
            if edition
            else headers.get("corvid-revised") == "true",
        )

    def editions(self, name: str) -> View[Editions]:
        """What has been made of a gather's inputs so far, the fullest first."""
        query = {"name": name, "stale": self._stale}
        return cast(View[Editions], self.call("GET", "editions", query))

    def make_edition(self, name: str) -> Edition:
        """Runs a gather now, on those of its inputs that are final and on this node."""
        return cast(Edition, self.call("POST", "editions", {"name": name}))

    def datasets(
        self,
        prefix: str = "",
        attributes: Mapping[str, str] | None = None,
        *,
        since_s: float | None = None,
        before_s: float | None = None,
    ) -> Iterator[Dataset]:
        """The datasets on this node that have this prefix and all these attributes.

        `since_s` and `before_s` bound their `made_s`, which is a mission time.
        """
        query = {"prefix": prefix, "attributes": json.dumps(dict(attributes or {}))}
        span = {"since_s": since_s, "before_s": before_s}
        return self._rows("datasets", {**query, **span})

    def usage(self, prefix: str = "") -> View[Usage]:
        """What this node's datasets take under the prefix, and in each folder there."""
        query = {"prefix": prefix, "stale": self._stale}
        return cast(View[Usage], self.call("GET", "usage", query))

    def unsaved(self) -> View[Unsaved]:
        """The data that has only one known copy, and that which was `lost` with retired nodes."""
        return cast(View[Unsaved], self.call("GET", "unsaved", {"stale": self._stale}))

    def kinds(self) -> View[list[KindVersion]]:
        """Each version of each kind's program, with the nodes that have it."""
        query = {"stale": self._stale}
        return cast(View[list[KindVersion]], self.call("GET", "kinds", query))

    def submit(self, plan: Mapping[str, Any] | str | Path) -> Submitted:
        """Submits a plan: a mapping with the keys of a plan file, or a file's path."""
        return cast(Submitted, self._send_plan("plans", plan))

    def check(self, plan: Mapping[str, Any] | str | Path) -> Checked:
        """The outlook that the plan would have, by this node's queues and forecast.

        Raises `Refused` if `submit` would, and stores nothing.
        """
        return cast(Checked, self._send_plan("plans/check", plan))

    def revise(
        self,
        plan: str,
        corrected: Mapping[str, Any] | str | Path,
        *,
        dry_run: bool = False,
    ) -> Revised:
        """Runs the tasks that differ or have failed, and all that is built on them."""
        path = "revisions/preview" if dry_run else "revisions"
        return cast(Revised, self._send_plan(path, corrected, plan=plan))

    def revisions(self, plan: str) -> View[Revisions]:
        """Which tasks now stand for the plan's, and how far they have come."""
        query = {"plan": plan, "stale": self._stale}
        return cast(View[Revisions], self.call("GET", "revisions", query))

    def latest(self, name: str, *, timeout: float | None = 30) -> str:
        """The dataset that revisions have put in this one's place, or else itself."""
        query = {"name": name, "stale": self._stale}
        for _ in _attempts(timeout, "the node is catching up, or awaits a revision"):
            if view := self._unless_early("GET", "latest", query):
                break
        return cast(str, view["answer"])

    def status(self, plan: str) -> View[PlanStatus]:
        """`plan` is a plan's id or name, here and below."""
        query = {"plan": plan, "stale": self._stale}
        return cast(View[PlanStatus], self.call("GET", "status", query))

    def outlook(self, plan: str) -> View[Outlook]:
        """How many of the plan's tasks are expected on time, and what limits that."""
        query = {"plan": plan, "stale": self._stale}
        return cast(View[Outlook], self.call("GET", "outlook", query))

    def measured(self, plan: str) -> View[list[Measured]]:
        """The runtimes and sizes of the plan's results here, beside the estimates."""
        query = {"plan": plan, "stale": self._stale}
        return cast(View[list[Measured]], self.call("GET", "measured", query))

    def wait(
        self,
        plan: str,
        *,
        until: Literal["saved", "accepted"] = "accepted",
        timeout: float | None = None,
        latest: bool = False,
        allow_unread: bool = False,
    ) -> PlanStatus:
        """Returns once every task is that far, or is skipped.

        With `latest`, the tasks and their counts are those that revisions have left.

        Raises `TimeoutError`, or `RuntimeError` when the only tasks left are failed,
        disputed or cancelled, or depend on one that is. Unless you `allow_unread`, it also
        does if sealed names or the files of a folder lie outside the plan's ranges, and warns
        if this node lacks a folder.
        """
        node = self._within(timeout)
        before, end = None, None if timeout is None else time.monotonic() + timeout
        for _ in _attempts(timeout, f"plan {plan} is not {until}"):
            query = {"plan": plan, "latest": latest}
            if view := node._unless_early("GET", "status", query):
                status: PlanStatus = view["answer"]
                stuck = None
                if latest:
                    view = node._unless_early("GET", "revisions", {"plan": plan})
                    if not view:
                        continue
                    revised = view["answer"]
                    stuck = revised["progress"]
                    status["tasks"], status["counts"] = (
                        revised["tasks"],
                        stuck["counts"],
                    )
                counts = status["counts"]
                saved = counts["saved"] if until == "saved" else 0
                left = status["tasks"] - counts["accepted"] - counts["skipped"] - saved
                if left == 0:
                    if not allow_unread:
                        node._check_ranges(plan, latest, end)
                    break
                stopped = counts["failed"] + counts["disputed"] + counts["cancelled"]
                # The failure of another plan's task changes no count of this one.
                is_still, before = counts == before and not counts["unknown"], counts
                if stopped or is_still:
                    stuck = stuck or node.call("GET", "stuck", {"plan": plan})["answer"]
                    results = 0 if until == "saved" else stuck["local"] + stuck["saved"]
                    barred = stopped + stuck["stuck"] + results
                    if stuck["counts"] == counts and barred == left:
                        raise RuntimeError(f"plan {plan} cannot finish: {counts}")
        return status

    def _check_ranges(self, plan: str, latest: bool, end: float | None) -> None:
        """Raises if they leave data out. It waits for the folders that are on their way."""
        query, least, since = {"plan": plan, "latest": latest}, None, 0.0
        timeout = None if end is None else end - time.monotonic()
        for _ in _attempts(timeout, f"the ranges of plan {plan} are not checked"):
            if not (view := self._unless_early("GET", "unread", query)):
                continue
            unread, now = view["answer"], time.monotonic()
            if count := unread["sealed"] + unread["files"]:
                raise RuntimeError(
                    f"plan {plan} is finished, but no task reads {count} of the names"
                    f" outside its ranges, such as {unread['examples'][0]}"
                )
            if least is None or unread["coming"] < least:
                least, since = unread["coming"], now
            is_late = now - since >= ARRIVAL_S or (end is not None and now >= end - 1)
            if is_late or not unread["coming"]:
                break
        if count := unread["unchecked"]:
            warnings.warn(
                f"this node lacks {count} of the input folders of plan {plan}, and cannot"
                " tell whether its ranges cover all their files; ask a node that has them",
                stacklevel=3,
            )

    def tasks(
        self,
        plan: str,
        *,
        prefix: str = "",
        state: TaskState | None = None,
        holder: str | None = None,
        ran_on: str | None = None,
        stuck: bool | None = None,
        latest: bool = False,
    ) -> Iterator[Task]:
        """`stuck` tasks wait behind a failed or cancelled one.

        With `latest`, those of revisions come in place of the tasks that they replace.
        """
        filters = {"prefix": prefix, "state": state, "holder": holder, "stuck": stuck}
        filters["ran_on"] = ran_on
        if latest:
            return self._latest_tasks(plan, filters)
        return self._rows("tasks", {"plan": plan, **filters})

    def why(self, name: str) -> View[Why]:
        query = {"name": name, "stale": self._stale}
        return cast(View[Why], self.call("GET", "why", query))

    def cancel(self, plan: str, names: Sequence[str] | None = None) -> Ordered:
        """Cancels these tasks, or all of them."""
        return self._order(plan, names, "cancel")

    def retry(self, plan: str, names: Sequence[str] | None = None) -> Ordered:
        return self._order(plan, names, "retry")

    def amend(
        self,
        plan: str,
        names: Sequence[str] | None = None,
        *,
        priority: int | None = None,
        deadline_s: float | None = None,
    ) -> Ordered:
        """Sets a priority, a deadline counted from the plan's submission, or both."""
        actions = _amendments(priority, deadline_s)
        both = {"amend": {"priority": priority, "deadline_s": deadline_s}}
        return self._order(plan, names, both if len(actions) > 1 else actions[0])

    def preview_amend(
        self,
        plan: str,
        names: Sequence[str] | None = None,
        *,
        priority: int | None = None,
        deadline_s: float | None = None,
    ) -> View[OrderPreview]:
        """Tells what `amend` would do to the outlook, and changes nothing."""
        return self._preview(plan, names, _amendments(priority, deadline_s))

    def preview_cancel(
        self, plan: str, names: Sequence[str] | None = None
    ) -> View[OrderPreview]:
        """The same for `cancel`."""
        return self._preview(plan, names, ["cancel"])

    def redo(
        self,
        plan: str,
        names: Sequence[str] | None,
        new: str,
        *,
        reading: Sequence[str] = (),
        ran_on: str | None = None,
    ) -> Submitted:
        """Runs these tasks, and those built on them, again as the plan `new`.

        It reads the outputs of the earlier redos in `reading` in place of the old ones.
        In place of `names`, `ran_on` chooses the results that this node alone made.
        """
        tasks = _selection(names, ran_on)
        body = {"tasks": tasks, "name": new, "reading": list(reading)}
        return cast(Submitted, self.call("POST", "redo", {"plan": plan}, body))

    def withdraw(
        self,
        plan: str,
        names: Sequence[str] | None = None,
        *,
        reason: str,
        successor: str | None = None,
        ran_on: str | None = None,
    ) -> Ordered:
        """Marks results, and all built on them, as not to be used. It cannot be undone.

        In place of `names`, `ran_on` chooses the results that this node alone made.
        """
        action = {"withdraw": {"reason": reason, "successor": successor}}
        order = {"tasks": _selection(names, ran_on), "action": action}
        return cast(Ordered, self.call("POST", "orders", {"plan": plan}, order))

    def take_over(self, plan: str) -> None:
        """Makes this node the plan's home, so that all its results are brought here."""
        self.call("POST", "takeovers", {"plan": plan})

    def seal(
        self,
        prefix: str,
        *,
        count: int | None = None,
        empty: bool = False,
        partial: bool = False,
    ) -> Sealed:
        """Declares that this node will put nothing more under the prefix.

        `count` is how many datasets were put there on this node. The seal is refused unless
        the node knows of just so many, and then waits for no other node.
        """
        body = {"prefix": prefix, "empty": empty, "partial": partial, "count": count}
        return cast(Sealed, self.call("POST", "seals", body=body))

    def pin(self, names: Sequence[str], *, node: str | None = None) -> Pinned:
        """Asks a node, by default this one, to fetch these datasets and keep a copy."""
        body = {"names": names, "node": node, "keep": True}
        return cast(Pinned, self.call("POST", "pins", body=body))

    def unpin(self, names: Sequence[str], *, node: str | None = None) -> Pinned:
        """Ends the pins that this node has heard of. `unknown` names never had one."""
        body = {"names": names, "node": node, "keep": False}
        return cast(Pinned, self.call("POST", "pins", body=body))

    def release(
        self, *, names: Sequence[str] = (), prefixes: Sequence[str] = ()
    ) -> Released:
        """Lets the fleet delete these datasets. It cannot be undone."""
        body = {"names": names, "prefixes": prefixes}
        return cast(Released, self.call("POST", "releases", body=body))

    def preview_release(
        self, *, names: Sequence[str] = (), prefixes: Sequence[str] = ()
    ) -> View[ReleasePreview]:
        """Tells what `release` would cover on this node, and changes nothing."""
        body = {"names": names, "prefixes": prefixes}
        preview = self.call("POST", "releases/preview", body=body)
        return cast(View[ReleasePreview], preview)

    def trust(self, node: str, *, always: bool = False) -> None:
        """Forgets a node's checks, and ends all doubt of its results."""
        trust = "always" if always else "by_checks"
        self.call("POST", "trust", body={"node": node, "trust": trust})

    def distrust(self, node: str) -> None:
        """Treats a node as one that computes wrongly, until `trust`."""
        self.call("POST", "trust", body={"node": node, "trust": "never"})

    def throttle(
        self,
        slots: int,
        lasting_s: float,
        *,
        after_s: float = 0,
        node: str | None = None,
    ) -> None:
        """Has this node, or another, run at most `slots` tasks at a time for a while."""
        span = {"lasting_s": lasting_s, "after_s": after_s}
        self.call("POST", "throttle", body={"slots": slots, "node": node, **span})

    def publish(
        self, forecast: str | Path, *, ids: Mapping[str, str] | None = None
    ) -> Published:
        """Replaces the fleet's forecast with the contact trace in this file.

        `ids` gives the node that a label or number of the trace stands for.
        """
        file, text = Path(forecast).name, Path(forecast).read_bytes()
        query = {"file": file, "ids": json.dumps(dict(ids)) if ids else None}
        return cast(Published, self._json("POST", "forecast", query, text))

    def retire(
        self, node: str, *, linked: bool = False, destroyed: bool = False
    ) -> None:
        """Gives up on a lost node for good. With `linked`, even if it is in contact.

        `destroyed` vouches that its disk is gone, which two of three witnesses may need.
        """
        body = {"node": node, "linked": linked, "destroyed": destroyed}
        self.call("POST", "retirements", body=body)

    def feed(
        self, missed: Callable[[], object] | None = None, *, withdrawn: bool = False
    ) -> Iterator[FeedEvent]:
        """Yields results as they become readable here, for ever. One may come twice.

        As with `get`, those that are withdrawn by now come only with `withdrawn`.

        If the node no longer has some events, this calls `missed`, which should list
        the tasks, and goes on. Without it, this raises `RuntimeError`. That goes for a
        restart of the node too, which is waited for, for up to a minute.
        """
        cursor = None
        while True:
            page = self._feed_page(cursor)
            if page["missed"]:
                if missed is None:
                    raise RuntimeError("the feed has moved on; list the tasks instead")
                missed()
            for event in page["events"]:
                if withdrawn or not event.get("withdrawn"):
                    yield event
            cursor = page["cursor"]

    def call(
        self,
        method: str,
        path: str,
        query: Mapping[str, object] | None = None,
        body: object = None,
    ) -> Any:
        """Makes any JSON call, such as `call("GET", "nodes")`."""
        text = None if body is None else json.dumps(body).encode()
        return self._json(method, path, query or {}, text)

    def _within(self, timeout: float | None) -> Self:
        """A client that gives up on a silent node sooner, once this time is up."""
        hurried = copy.copy(self)
        if timeout is not None:
            hurried._deadline = time.monotonic() + timeout
        return hurried

    def _feed_page(self, cursor: str | None) -> Any:
        # The first page comes at once, so that a wrong address is not taken for a restart.
        wait_ms = FEED_WAIT_MS if cursor else 0
        query = {"cursor": cursor, "wait_ms": wait_ms, "stale": self._stale}
        pauses = _attempts(RESTART_S, "the node has not come back")
        while True:
            try:
                self._address = self._find_address()
                return self.call("GET", "feed", query)
            except (OSError, http.client.HTTPException, Refused) as error:
                if not cursor or getattr(error, "code", "unavailable") != "unavailable":
                    raise
            next(pauses)

    def _latest_tasks(self, plan: str, filters: Mapping[str, object]) -> Iterator[Task]:
        for part in self.revisions(plan)["answer"]["parts"]:
            kept = {index for ends in part["ranges"] for index in range(*ends)}
            tasks = self._rows("tasks", {"plan": part["plan"], **filters})
            yield from (task for task in tasks if task["index"] in kept)

    def _best_edition(
        self, name: str, timeout: float | None, priority: int | None, withdrawn: bool
    ) -> Edition | None:
        """Takes a lesser one only when the time is up. `None` means the full result."""
        node, query = self._within(timeout), {"name": name, "stale": self._stale}
        known = Editions(
            editions=[], next_in_s=None, best=None, best_here=None, withdrawn=None
        )
        try:
            for _ in _attempts(timeout, f"neither {name} nor an edition has come"):
                if view := node._unless_early("GET", "editions", query):
                    known = view["answer"]
                if known["withdrawn"] and not withdrawn:
                    reason = known["withdrawn"]["reason"]
                    raise Refused("withdrawn", f"{name} is withdrawn ({reason})")
                if known["best"] and known["best"] == known["best_here"]:
                    break
                wanted = {"names": [known["best"] or name], "priority": priority}
                node.call("POST", "data/fetch", body=wanted)
        except TimeoutError:
            if not known["best_here"]:
                raise
        return {it["name"]: it for it in known["editions"]}.get(
            known["best_here"] or ""
        )

    def _send_plan(
        self, path: str, plan: Mapping[str, Any] | str | Path, /, **query: object
    ) -> Any:
        if not isinstance(plan, Mapping):
            file = Path(plan)
            return self._json(
                "POST", path, {"file": file.name, **query}, file.read_bytes()
            )
        try:
            return self._json(
                "POST", path, {"file": plans.FILE, **query}, plans.encode(plan)
            )
        except Refused as refused:
            raise Refused(refused.code, plans.explain(str(refused))) from None

    def _order(self, plan: str, names: Sequence[str] | None, action: object) -> Ordered:
        order = {"tasks": _selection(names), "action": action}
        return cast(Ordered, self.call("POST", "orders", {"plan": plan}, order))

    def _preview(
        self, plan: str, names: Sequence[str] | None, actions: Sequence[object]
    ) -> View[OrderPreview]:
        query = {"plan": plan, "stale": self._stale}
        body = {"tasks": _selection(names), "actions": actions}
        preview = self.call("POST", "orders/preview", query, body)
        return cast(View[OrderPreview], preview)

    def _rows(self, path: str, query: Mapping[str, object]) -> Iterator[Any]:
        after = None
        while True:
            paged = {**query, "after": after, "stale": self._stale}
            page = self.call("GET", path, paged)["answer"]
            yield from page["rows"]
            if (after := page["next"]) is None:
                return

    def _unless_early(
        self,
        method: str,
        path: str,
        query: Mapping[str, object] | None = None,
        body: object = None,
    ) -> Any:
        """`None` while the node catches up, or lacks part of a plan or a revision."""
        try:
            return self.call(method, path, query, body)
        except Refused as refused:
            if refused.code in ("catching_up", "not_here"):
                return None
            raise

    def _json(
        self,
        method: str,
        path: str,
        query: Mapping[str, object],
        body: bytes | BinaryIO | None,
    ) -> Any:
        return self._send(method, path, query, body)[1]

    def _send(
        self,
        method: str,
        path: str,
        query: Mapping[str, object],
        body: bytes | BinaryIO | None = None,
    ) -> tuple[http.client.HTTPMessage, Any]:
        """The headers, and a dataset's bytes or else the decoded JSON."""
        pairs = {
            key: json.dumps(value) if isinstance(value, bool) else value
            for key, value in query.items()
            if value is not None
        }
        left = self._deadline - time.monotonic()
        silence = min(max(left, LEAST_SILENCE_S), MOST_SILENCE_S)
        # Unlike urllib, this follows no proxy or redirect, which would see the credential.
        connection = http.client.HTTPConnection(self._address, timeout=silence)
        connection.response_class = Answer
        with contextlib.closing(connection), Upload(body) as upload:
            connection.connect()
            try:
                url = f"/v1/{path}?{urlencode(pairs)}"
                headers = self._headers | upload.headers
                connection.request(method, url, upload.chunks(connection.sock), headers)
            except (BrokenPipeError, ConnectionResetError):
                if upload.is_reading:
                    raise
                # The node refused before the body's end, and its answer says why.
            connection.sock.settimeout(silence + upload.sent / SYNC_BYTES_A_SECOND)
            response = cast(Answer, connection.getresponse())
            data = response.read()
            if response.status != http.client.OK:
                raise _failure(response.status, data)
            is_dataset = (method, path) == ("GET", "data")
            return response.headers, response.decode(data, is_dataset)


def _failure(status: int, body: bytes) -> Exception:
    """What is not the node's own refusal, such as a proxy's page, is no answer."""
    try:
        problem = json.loads(body)
        if isinstance(problem["code"], str):
            return Refused(problem["code"], problem["message"])
    except (ValueError, KeyError, TypeError):
        pass
    return foreign(status)


def _address(folder: str | Path, api: Mapping[str, str]) -> str:
    """A node that listens on any free port has another at each start."""
    address = api.get("listen", "127.0.0.1:7420")
    if address.endswith(":0"):
        return Path(folder, api["address_file"]).read_text().strip()
    return address


def _selection(names: Sequence[str] | None, ran_on: str | None = None) -> object:
    if ran_on is None:
        return "all" if names is None else {"names": names}
    if names is not None:
        raise ValueError("give names or ran_on, not both")
    return {"ran_on": {"node": ran_on}}


def _amendments(priority: int | None, deadline_s: float | None) -> Sequence[object]:
    if priority is not None and priority not in range(10):
        raise ValueError("a priority is from 0 to 9")
    changes = {"deadline_s": deadline_s, "priority": priority}
    actions = [{key: value} for key, value in changes.items() if value is not None]
    if not actions:
        raise ValueError("give a priority or a deadline")
    return actions


def _attempts(timeout: float | None, failure: str) -> Iterator[None]:
    """Yields for each attempt, with growing pauses, and raises once the time is up."""
    began, pause = time.monotonic(), 0.01
    while True:
        yield
        if timeout is not None and time.monotonic() - began >= timeout:
            raise TimeoutError(failure)
        time.sleep(pause)
        pause = min(pause * 1.5, 0.5)
