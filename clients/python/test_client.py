"""Needs a running fleet with the kind `sort`, CORVID_NODE set to a node's folder,
and CORVID to the program.

`cargo test -p corvid --test planner -- --ignored python` provides them.
"""

import array
import contextlib
import io
import itertools
import os
import subprocess
import tempfile
import time
import typing
import unittest
from pathlib import Path
from unittest import mock

import example
from corvid import Client, Refused, model, writers

FOLDER = os.environ["CORVID_NODE"]


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.node = Client.of_node(FOLDER)

    def test_the_example_sorts_and_the_feed_reports_it(self):
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            example.main(FOLDER)
        self.assertIn("rocks/sorted/ridge accepted 4 15 31\n", printed.getvalue())
        self.assertEqual(next(self.node.feed())["kind"], "final")
        self.assertEqual(list(self.node.datasets(before_s=0)), [])
        found = self.node.datasets("rocks/", {"site": "dunes"}, since_s=0)
        self.assertEqual([dataset["name"] for dataset in found], ["rocks/raw/dunes"])

    def test_a_node_lists_the_programs_that_it_has(self):
        view = self.node.kinds()
        (kind,) = (it for it in view["answer"] if it["kind"] == "sort")
        self.assertIn(view["as_of"]["node"], kind["ready"])

    def test_a_file_streams_under_an_odd_name(self):
        name, data = "a b&c=d+é#?", os.urandom(1_000_000)
        self.node.put(name, io.BytesIO(data))
        self.assertEqual(self.node.get(name).data, data)

    def test_a_file_that_is_open_for_writing_is_not_put(self):
        with tempfile.TemporaryDirectory() as folder:
            frame = Path(folder, "frame")
            with frame.open("wb", buffering=0) as camera, frame.open("rb") as reader:
                camera.write(b"half")
                for source in (frame, frame.parent, reader):
                    with self.assertRaisesRegex(ValueError, "open for writing"):
                        self.node.put("unfinished", source)
                camera.write(b" and half")
            self.node.put("unfinished", frame)
        self.assertEqual(self.node.get("unfinished").data, b"half and half")

    def test_a_handle_that_stands_at_its_end_is_not_put(self):
        with tempfile.TemporaryFile() as on_disk:
            for name, file in [("end/disk", on_disk), ("end/memory", io.BytesIO())]:
                self.assertEqual(self.node.put(f"{name}-empty", file)["size"], 0)
                file.write(b"spectrum")
                with self.assertRaisesRegex(ValueError, "seek"):
                    self.node.put(name, file)
                file.seek(0)
                self.assertEqual(self.node.put(name, file)["size"], 8)

    def test_a_file_rests_though_its_time_is_set_back_or_it_is_on_a_share(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        frame = folder / "frame"

        def write(*_):
            with frame.open("ab") as file:
                file.write(b"part")
            for path in (frame, folder):
                os.utime(path, (1e9, 1e9))

        write()
        # The writer goes on as soon as the put waits.
        with mock.patch.object(writers, "time", wraps=time) as clock:
            clock.sleep, clock.time = write, lambda: frame.stat().st_ctime
            self.assertRaisesRegex(ValueError, "changed", self.node.put, "cut", folder)
            clock.time = lambda: time.time() + 3600
            self.enterContext(mock.patch.object(writers, "LOCAL", set()))
            self.assertRaisesRegex(ValueError, "changed", self.node.put, "cut", frame)

    def test_refusals_carry_their_code(self):
        self.node.put("taken", b"one")
        for name, code in [("taken", "name_taken"), ("../up", "invalid")]:
            with self.assertRaises(Refused) as raised:
                self.node.put(name, bytes(20_000_000))
            self.assertEqual(raised.exception.code, code)
        with self.assertRaises(TimeoutError):
            self.node.get("nothing", timeout=0)

    def test_a_cancelled_plan_ends_the_wait(self):
        task = {**example.PLAN["tasks"][0], "name": "late/{site}", "inputs": ["never"]}
        self.node.submit({"name": "late", "tasks": [task]})
        self.assertEqual(self.node.cancel("late", ["late/ridge"])["tasks"], 1)
        self.assertIn("cancelled", self.node.why("late/ridge")["answer"]["sentence"])
        self.assertEqual(self.node.cancel("late")["tasks"], 2)
        with self.assertRaisesRegex(RuntimeError, "cannot finish"):
            self.node.wait("late", timeout=60)
        loss = self.node.outlook("late")["answer"]["limits"][0]
        self.assertEqual((loss["limit"], loss["tasks"]), ("stopped", 3))
        self.node.retry("late")
        self.assertEqual(self.node.status("late")["answer"]["counts"]["waiting"], 3)

    def test_a_wait_raises_for_sealed_data_past_a_range(self):
        for stop in range(3):
            self.node.put(f"stops/{stop}", b"1\n")
        self.node.seal("stops/")
        task = {"name": "stopped/{i}", "each": {"i": "0..1"}, "kind": "sort"}
        task |= {"runtime": "1s", "output_size": "1 kB", "deadline": "1h"}
        self.node.submit({"name": "stops", "tasks": [task | {"inputs": ["stops/{i}"]}]})
        with self.assertRaisesRegex(RuntimeError, "such as stops/2"):
            self.node.wait("stops", timeout=60)
        self.node.wait("stops", timeout=60, allow_unread=True)

    def test_a_seal_ends_the_wait_and_a_redo_is_a_new_plan(self):
        self.node.put("dig/ridge", b"2\n1\n")
        task = {**example.PLAN["tasks"][0], "name": "dug/{site}"}
        self.node.submit({"name": "dig", "tasks": [{**task, "inputs": ["dig/{site}"]}]})
        with self.assertRaisesRegex(Refused, "knows of 1 of the 2"):
            self.node.seal("dig/", count=2)
        self.assertEqual(self.node.seal("dig/")["datasets"], 1)
        self.assertEqual(self.node.wait("dig", timeout=60)["counts"]["skipped"], 2)
        (measured,) = self.node.measured("dig")["answer"]
        self.assertEqual(measured["output_bytes"]["mean"], 4)
        self.assertEqual(self.node.redo("dig", ["dug/ridge"], "again")["tasks"], 1)
        self.node.wait("again", timeout=60)
        self.assertEqual(self.node.get("again/dug/ridge").data, b"1\n2\n")
        self.assertEqual(self.node.release(names=["dig/ridge"])["datasets"], 1)

    def test_results_are_chosen_by_the_node_that_made_them(self):
        self.node.put("by/raw", b"1\n")
        task = {"name": "by/{r}", "kind": "sort", "inputs": ["by/raw"], "runtime": "1s"}
        task |= {"output_size": "1 kB", "deadline": "1h"}
        tasks = [task | {"each": {"r": [it]}, "nodes": [it]} for it in ("r1", "r2")]
        self.node.submit({"name": "by", "tasks": tasks})
        self.node.wait("by", timeout=60)
        (made,) = self.node.tasks("by", ran_on="r2")
        self.assertEqual(made["name"], "by/r2")
        self.assertEqual(self.node.redo("by", None, "anew", ran_on="r2")["tasks"], 1)
        self.node.withdraw("by", reason="bad rover", ran_on="r2")
        marks = [it["withdrawn"] for it in self.node.tasks("by")]
        self.assertEqual(marks, [False, True])

    def test_a_node_is_distrusted_and_trusted_again(self):
        def ruling():
            r3 = self.node.call("GET", "nodes")["answer"][2]
            return r3.get("trust", {}).get("ruling")

        self.node.distrust("r3")
        self.assertEqual(ruling(), "never")
        self.node.trust("r3")
        self.assertIsNone(ruling())

    def test_a_task_with_several_outputs_is_named_and_ordered_as_one(self):
        task = {**example.PLAN["tasks"][0], "name": "two/{site}", "inputs": ["never"]}
        size = {"size": task.pop("output_size")}
        task["outputs"] = {"small": size, "large": {**size, "send": "on-request"}}
        self.node.submit({"name": "two", "tasks": [task]})
        outputs = self.node.why("two/ridge")["answer"]["outputs"]
        self.assertEqual(outputs, ["two/ridge/small", "two/ridge/large"])
        (large,) = self.node.tasks("two", prefix="two/ridge/large")
        self.assertTrue(large["on_request"])
        self.assertEqual(self.node.cancel("two", ["two/ridge"])["tasks"], 2)

    def test_the_best_is_an_edition_until_the_full_result_comes(self):
        task = {**example.PLAN["tasks"][0], "name": "all", "each": {}, "gather": True}
        self.node.submit({"name": "all", "tasks": [{**task, "inputs": ["bit/{1,2}"]}]})
        with self.assertRaises(TimeoutError):
            self.node.get("all", best=True, timeout=0)
        self.node.put("bit/1", b"1\n")
        made = self.node.make_edition("all")
        got = self.node.get("all", best=True, timeout=60)
        self.assertEqual((got.data, got.edition["lacks"]), (b"1\n", ["bit/2"]))
        self.assertEqual(self.node.editions("all")["answer"]["best"], made["name"])
        self.node.put("bit/2", b"2\n")
        self.node.wait("all", timeout=60)
        got = self.node.get("all", best=True)
        self.assertEqual((got.data, got.edition), (b"1\n2\n", None))

    def test_a_revision_runs_only_what_was_wrong(self):
        self.node.put("soil", b"1\n2\n")
        good = {
            **example.PLAN["tasks"][0],
            "name": "fix/a",
            "each": {},
            "inputs": ["soil"],
        }
        bad = {**good, "name": "fix/b", "args": ["--revrse"]}
        plan = {"name": "fix", "tasks": [good, bad]}
        self.node.submit(plan)
        with self.assertRaisesRegex(RuntimeError, "cannot finish"):
            self.node.wait("fix", latest=True, timeout=60)
        bad["args"] = ["--reverse"]
        self.assertIsNone(self.node.revise("fix", plan, dry_run=True)["revision"])
        self.assertEqual(self.node.revise("fix", plan)["text"], "1 kept, 1 to run")
        status = self.node.wait("fix", latest=True, timeout=60)
        self.assertEqual(status["counts"]["accepted"], 2)
        self.assertEqual(self.node.get("fix/b", latest=True).data, b"2\n1\n")
        names = {task["name"] for task in self.node.tasks("fix", latest=True)}
        self.assertEqual(names, {"fix/a", self.node.latest("fix/b")})
        self.assertFalse(self.node.get("fix/a").revised)
        good["args"] = ["--reverse"]
        self.node.revise("fix", plan)
        self.assertTrue(self.node.get("fix/a").revised)
        late = {**good, "name": "fix/late", "inputs": ["fix/a"]}
        self.node.submit({"name": "behind", "tasks": [late]})
        self.assertEqual(self.node.wait("behind", timeout=60)["outdated"], 1)
        self.assertTrue(self.node.get("fix/late").outdated)
        event = next(it for it in self.node.feed() if it["name"] == "fix/late")
        self.assertEqual((event["outdated"], event["revised"]), (True, False))
        self.node.revise("behind", {"name": "behind", "tasks": [late]})
        status = self.node.wait("behind", latest=True, timeout=60)
        self.assertEqual((status["outdated"], status["replaced"]), (0, 0))

    def test_a_closed_gate_gives_an_empty_result(self):
        for site, clay in [("ridge", b"0.1"), ("crater", b"0.9"), ("dunes", b"0.2")]:
            self.node.put(f"clay/{site}", b'{"clay": %b}\n' % clay)
        task = {
            **example.PLAN["tasks"][0],
            "name": "drill/{site}",
            "inputs": ["clay/{site}"],
        }
        task["when"] = {"input": "clay/{site}", "field": "clay", "above": 0.5}
        self.node.submit({"name": "drill", "tasks": [task]})
        events = (it for it in self.node.feed() if it["name"].startswith("drill/"))
        for event in itertools.islice(events, 3):
            got, is_dull = self.node.get(event["name"]), event["name"] != "drill/crater"
            self.assertEqual([event["empty"], got.empty, not got.data], [is_dull] * 3)

    def test_a_plan_may_hold_ranges_and_arrays_and_a_flaw_names_its_task(self):
        task = {**example.PLAN["tasks"][0], "inputs": ["never"]}
        each = {"i": range(3), "k": array.array("i", [5, 7])}
        tasks = [
            {**task, "name": f"many/{n}/{{i}}/{{k}}", "each": each} for n in range(500)
        ]
        self.assertEqual(
            self.node.check({"tasks": tasks, "name": "many"})["tasks"], 3000
        )
        tasks[321]["deadline"] = "soon"
        with self.assertRaisesRegex(Refused, r"^tasks\[321\]: .*soon"):
            self.node.check({"tasks": tasks, "name": "many"})

    def test_taking_over_a_plan_of_this_node_changes_nothing(self):
        task = {**example.PLAN["tasks"][0], "name": "mine/{site}", "inputs": ["never"]}
        self.node.submit({"name": "mine", "tasks": [task]})
        self.node.take_over("mine")
        status = self.node.status("mine")["answer"]
        self.assertEqual([it["node"] for it in status["homes"]], status["submitters"])
        with self.assertRaisesRegex(Refused, "knows no plan"):
            self.node.take_over("nothing")

    def test_a_standing_plan_is_cancelled_from_one_repeat_on(self):
        task = {**example.PLAN["tasks"][0], "name": "daily/{sol}/{site}"}
        task["inputs"] = ["never"]
        self.node.submit({"name": "daily", "repeat": {"every": "10h"}, "tasks": [task]})
        self.node.cancel("daily-2..")
        for number, cancelled in [(1, 0), (2, 3), (3, 3)]:
            status = self.node.status(f"daily-{number}")["answer"]
            self.assertEqual(status["repeat"]["number"], number)
            self.assertEqual(status["counts"]["cancelled"], cancelled)

    def test_a_file_is_found_in_a_folder_that_tar_packed(self):
        place = self.enterContext(tempfile.TemporaryDirectory())
        Path(place, "left").write_text("frame")
        archive = subprocess.check_output(["tar", "-c", "-C", place, "."])
        self.node._json("PUT", "data", {"name": "pair", "tree": True}, archive)
        self.assertEqual(self.node.get("pair//left").data, b"frame")

    def test_a_folder_gets_the_hash_that_the_command_gives_it(self):
        with tempfile.TemporaryDirectory() as place:
            folder = Path(place)
            for name in ["a/b", "a.txt", "x" + "é" * 80 + "/f", "n" * 100, "a/c/d"]:
                (folder / name).parent.mkdir(parents=True, exist_ok=True)
                (folder / name).write_text(name)
            (folder / "empty").mkdir()
            stored = self.node.put("trees/one", folder)
            put = [os.environ["CORVID"], "put", "trees/two", place]
            subprocess.run(put, check=True, capture_output=True)
            self.assertEqual(self.node.get("trees/two").hash, stored["hash"])
            self.assertTrue(self.node.get("trees/one").tree)
            self.assertLess(len(repr(self.node.get("trees/one"))), 500)
            self.assertEqual(self.node.get("trees/one//a/c/d").data, b"a/c/d")
            self.assertRaises(FileNotFoundError, self.node.get, "trees/one//a/c")
            self.node.put("trees/file", folder / "a.txt")
            (folder / "link").symlink_to("a")
            with self.assertRaisesRegex(ValueError, "is a link"):
                self.node.put("trees/linked", folder)
        self.assertEqual(self.node.usage("trees/")["answer"]["datasets"], 3)
        preview = self.node.preview_release(names=["trees/file"])["answer"]
        self.assertEqual(preview["bytes"], 5)

    def test_a_plan_is_checked_and_then_amended(self):
        task = {**example.PLAN["tasks"][0], "name": "soon/{site}", "inputs": ["never"]}
        plan = {"name": "soon", "tasks": [task]}
        self.assertEqual(self.node.check(plan)["outlook"]["total"]["on_time"], 3)
        self.assertFalse(self.node.submit(plan)["known_before"])
        self.assertTrue(self.node.check(plan)["known_before"])
        with self.assertRaisesRegex(Refused, "already makes"):
            self.node.check({**plan, "name": "rival"})
        for preview in [
            self.node.preview_amend("soon", ["soon/ridge"], deadline_s=0.001),
            self.node.preview_cancel("soon", ["soon/ridge"]),
        ]:
            totals = [preview["answer"][key]["total"] for key in ["before", "outlook"]]
            self.assertEqual([total["on_time"] for total in totals], [3, 2])
        self.node.amend("soon", ["soon/ridge"], priority=0, deadline_s=1e6)
        (task,) = self.node.tasks("soon", prefix="soon/ridge")
        self.assertEqual((task["priority"], task["due_in_s"] > 9e5), (0, True))

    def test_a_throttle_lowers_the_slots_until_it_is_ended(self):
        for lasting_s, slots in [(3600, 1), (0, 2)]:
            self.node.throttle(1, lasting_s)
            self.assertEqual(
                self.node.call("GET", "nodes")["answer"][0]["slots"], slots
            )

    def test_an_unpin_tells_which_names_had_a_pin(self):
        self.assertEqual(self.node.pin(["tiles/1"])["changed"], 1)
        unpinned = self.node.unpin(["tiles/1", "tiles/2"])
        self.assertEqual((unpinned["changed"], unpinned["unknown"]), (1, 1))

    def test_a_bad_forecast_or_retirement_is_refused(self):
        with self.assertRaisesRegex(Refused, "not a contact trace"):
            self.node.publish(__file__)
        with self.assertRaisesRegex(Refused, "no node"):
            self.node.retire("nobody")
        self.assertEqual(self.node.unsaved()["answer"]["lost"], [])

    def test_a_plan_records_its_author(self):
        task = {"name": "signed", "kind": "sort", "inputs": ["raw/never"]}
        task |= {"runtime": "1s", "output_size": "1 kB", "deadline": "1h"}
        self.node.with_author("Zoë").submit({"name": "signed", "tasks": [task]})
        deeds = self.node.status("signed")["answer"]["deeds"]
        self.assertEqual(
            [(it["act"], it["author"]) for it in deeds], [("submit", "Zoë")]
        )

    def test_the_types_match_the_openapi_document(self):
        schemas = self.node.call("GET", "openapi.json")["components"]["schemas"]
        for name, kind in vars(model).items():
            if typing.is_typeddict(kind) and name != "View":
                fields = set(schemas[name]["properties"])
                self.assertEqual(set(kind.__annotations__), fields, name)
        for name in ["State", "TaskState"]:
            values = typing.get_args(getattr(model, name))
            self.assertEqual(list(values), schemas[name]["enum"])
