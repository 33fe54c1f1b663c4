"""Nodes that die or go silent in a call. It needs what test_client does."""

import contextlib
import gzip
import http.client
import io
import os
import socket
import subprocess
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

from corvid import Client, client

ALL_READ = {"sealed": 0, "files": 0, "examples": [], "unchecked": 0, "coming": 0}
FRAME = os.urandom(3_000_000)


class Stream(io.BytesIO):
    def seekable(self):
        return False


class Pipe(Stream):
    def seek(self, *_):
        raise io.UnsupportedOperation("seek")


class Broken(Stream):
    def read(self, size=-1):
        raise ConnectionResetError("the camera")


class FaultTest(unittest.TestCase):
    def setUp(self):
        self.node = Client.of_node(os.environ["CORVID_NODE"])
        self.server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.faulty = Client(f"127.0.0.1:{self.server.getsockname()[1]}", "secret")

    def fail_midway(self, file):
        def die():
            with self.server.accept()[0] as connection:
                connection.recv(100_000, socket.MSG_WAITALL)

        threading.Thread(target=die).start()
        with self.assertRaises((OSError, http.client.HTTPException)):
            self.faulty.put("never", file)

    def answer_once(self, answer):
        def serve():
            with self.server.accept()[0] as connection:
                connection.recv(100_000)
                connection.sendall(answer)

        threading.Thread(target=serve).start()

    def test_an_answer_that_is_cut_anywhere_is_no_answer(self):
        for name, data in (("cut/none", b""), ("cut/some", b"frame")):
            self.node.put(name, data)
            headers = self.node._send("GET", "data", {"name": name})[0].items()
            head = "".join(f"{key}: {value}\r\n" for key, value in headers)
            whole = f"HTTP/1.1 200 OK\r\n{head}\r\n".encode() + data
            for length in range(len(whole)):
                for call in (self.faulty.get, self.faulty.status):
                    self.answer_once(whole[:length])
                    self.assertRaises(http.client.HTTPException, call, name)
            self.answer_once(whole)
            self.assertEqual(self.faulty.get(name).data, data)

    def test_a_proxys_own_page_is_no_answer(self):
        for call in (self.faulty.get, self.faulty.status):
            self.answer_once(b"HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nLog in")
            self.assertRaises(http.client.HTTPException, call, "p")

    def test_a_proxys_error_page_is_no_answer(self):
        for body in (b"Bad Gateway", b'{"message": "no upstream"}', b"[]"):
            self.answer_once(b"HTTP/1.0 502 Bad Gateway\r\n\r\n" + body)
            self.assertRaises(http.client.HTTPException, self.faulty.status, "p")

    def test_the_feed_gives_withdrawn_results_only_if_asked(self):
        events = [{"withdrawn": True}, {"withdrawn": False}]
        page = {"missed": 0, "cursor": "c", "events": events}
        with mock.patch.object(Client, "call", return_value=page):
            self.assertEqual(next(self.faulty.feed()), events[1])
            self.assertEqual(next(self.faulty.feed(withdrawn=True)), events[0])

    def test_a_revision_that_is_still_on_its_way_is_waited_for(self):
        early = client.Refused("not_here", "p@r1 has not all reached this node")
        done = {"tasks": 1, "progress": {"counts": {"accepted": 1, "skipped": 0}}}
        answers = [early, {"answer": "a@1"}]
        answers += [{"answer": {}}, early, {"answer": {}}, {"answer": done}]
        answers += [early, {"answer": ALL_READ}]
        with mock.patch.object(Client, "call", side_effect=answers):
            self.assertEqual(self.faulty.latest("a"), "a@1")
            self.assertEqual(self.faulty.wait("p", latest=True)["tasks"], 1)

    def test_a_wait_checks_the_folders_that_are_coming_and_warns_of_the_others(self):
        done = {"tasks": 1, "counts": {"accepted": 1, "skipped": 0}}
        elsewhere = ALL_READ | {"unchecked": 1}
        arrived = ALL_READ | {"files": 1, "examples": ["rocks//8"]}

        def wait(*unread):
            answers = [{"answer": answer} for answer in (done, *unread)]
            with mock.patch.object(Client, "call", side_effect=answers):
                self.faulty.wait("p")

        with self.assertRaisesRegex(RuntimeError, "rocks//8"):
            wait(elsewhere | {"coming": 1}, arrived)
        with self.assertWarnsRegex(UserWarning, "lacks 1 of the input folders"):
            wait(elsewhere)

    def test_a_repeated_put_of_a_file_stores_the_same_bytes(self):
        file = io.BytesIO(FRAME)
        file.seek(7)
        self.fail_midway(file)
        for _ in range(2):
            self.assertEqual(self.node.put("again/file", file)["size"], len(FRAME) - 7)

    def test_a_file_that_cannot_fit_is_refused_before_it_is_read(self):
        with tempfile.TemporaryFile() as file:
            file.truncate(8 << 40)
            with self.assertRaises(client.Refused) as refused:
                self.node.put("vast", file)
        self.assertEqual(refused.exception.code, "full")

    def test_a_file_that_changes_while_it_is_sent_binds_no_name(self):
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "frame")

        def send(connection, data, real=http.client.HTTPConnection.send):
            if len(data) > 100_000:
                with path.open("r+b") as writer:
                    change(writer)
                os.utime(path, (0, 0))
            real(connection, data)

        for change in (
            lambda file: file.truncate(1_000_000),
            lambda file: file.truncate(4_000_000),
            lambda file: os.pwrite(file.fileno(), b"as through a mapping", 2_000_000),
        ):
            path.write_bytes(FRAME)
            os.utime(path, (0, 0))
            with (
                mock.patch.object(http.client.HTTPConnection, "send", send),
                self.assertRaisesRegex(ValueError, "changed"),
            ):
                self.node.put("changing", path)
        self.assertEqual(self.node.put("changing", FRAME)["size"], len(FRAME))

    def test_a_wrapper_of_a_file_needs_to_flush_and_seek_no_more_than_it_says(self):
        def wrapper(data, *methods, **more):
            file = self.enterContext(tempfile.TemporaryFile())
            file.write(data)
            file.seek(0)
            passed = {it: getattr(file, it) for it in ("read", "fileno", *methods)}
            return type("Wrapper", (), passed | more)()

        unflushed = wrapper(FRAME, "seekable", "seek", "tell")
        one_way = wrapper(gzip.compress(FRAME), seekable=Pipe.seekable, seek=Pipe.seek)
        for file in (unflushed, gzip.GzipFile(fileobj=one_way, mode="rb")):
            self.assertEqual(self.node.put("wrapped", file)["size"], len(FRAME))

    def test_a_folder_that_changes_while_it_is_packed_binds_no_name(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "left").write_bytes(b"left")

        class Archive(io.BytesIO):
            def write(self, data):
                (folder / "right").write_bytes(b"right")
                return super().write(data)

        with (
            mock.patch.object(tempfile, "TemporaryFile", Archive),
            self.assertRaisesRegex(ValueError, "changed"),
        ):
            self.node.put("changing-folder", folder)

    def test_a_stream_is_put_again_only_if_none_of_it_was_read(self):
        spent, whole = Stream(FRAME), Stream(FRAME)
        self.fail_midway(spent)
        with self.assertRaisesRegex(ValueError, "closed"):
            self.node.put("again/stream", spent)
        self.server.close()
        with self.assertRaises(ConnectionRefusedError):
            self.faulty.put("again/stream", whole)
        self.assertEqual(self.node.put("again/stream", whole)["size"], len(FRAME))

    def test_a_stream_that_reads_as_empty_once_closed_is_spent_too(self):
        class Download(Stream):
            def read(self, size=-1):
                return b"" if self.closed else super().read(size)

        spent = Download(FRAME)
        self.fail_midway(spent)
        with self.assertRaisesRegex(ValueError, "closed"):
            self.node.put("again/download", spent)

    def test_a_download_that_ends_early_binds_nothing(self):
        def download(sent):
            head = f"HTTP/1.1 200 OK\r\nContent-Length: {len(FRAME)}\r\n\r\n".encode()
            source = mock.Mock(makefile=lambda _: io.BytesIO(head + FRAME[:sent]))
            response = http.client.HTTPResponse(source)
            response.begin()
            return response

        for sent in [0, 400_000]:
            cut = download(sent)
            self.assertRaises(http.client.IncompleteRead, self.node.put, "cut", cut)
            self.assertRaisesRegex(ValueError, "closed", self.node.put, "cut", cut)
        self.assertEqual(self.node.put("cut", download(None))["size"], len(FRAME))

    def test_the_path_of_a_pipe_is_refused(self):
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        os.close(writer)
        with self.assertRaisesRegex(ValueError, "stream"):
            self.node.put("again/path", Path(f"/dev/fd/{reader}"))

    def test_a_stream_that_only_claims_to_seek_is_spent_too(self):
        packed = gzip.compress(FRAME)
        spent, whole = (gzip.GzipFile(fileobj=Pipe(packed)) for _ in range(2))
        self.fail_midway(spent)
        with self.assertRaisesRegex(ValueError, "closed"):
            self.node.put("again/gzip", spent)
        self.assertEqual(self.node.put("again/gzip", whole)["size"], len(FRAME))

    def test_an_amendment_of_both_values_is_one_call(self):
        with mock.patch.object(type(self.node), "call") as call:
            self.node.amend("p", priority=9, deadline_s=60)
        self.assertEqual(call.call_count, 1)

    def test_a_source_that_fails_or_is_text_binds_nothing(self):
        for data in ["frame.img", None]:
            self.assertRaises(TypeError, self.node.put, "unbound", data)
        with self.assertRaisesRegex(ConnectionResetError, "the camera"):
            self.node.put("unbound", Broken())
        self.assertEqual(list(self.node.datasets("unbound")), [])

    def test_data_that_has_left_is_saved_if_the_node_says_so_of_those_bytes(self):
        def wait(elsewhere):
            view = {"answer": [{"datasets": [], "elsewhere": elsewhere}]}
            with mock.patch.object(type(self.node), "call", return_value=view):
                self.node.wait_saved({"name": "a", "hash": "abcd"}, timeout=0)

        wait({"saved": {"hash": "ab"}})
        for elsewhere in [None, {"saved": None}, {"saved": {"hash": "ac"}}]:
            self.assertRaises(TimeoutError, wait, elsewhere)

    def test_each_call_gives_up_on_a_silent_node(self):
        node, stored = self.faulty, {"name": "a", "hash": "0", "size": 0}
        hurried = [
            lambda: node.wait("p", timeout=0),
            lambda: node.get("a", timeout=0),
            lambda: node.wait_saved(stored, timeout=0),
        ]
        patient = [
            lambda: node.wait("p"),
            lambda: node.put("a", b"frame"),
            lambda: next(node.feed()),
        ]
        for calls, most in [(hurried, 1e6), (patient, 0.1)]:
            limits = {"LEAST_SILENCE_S": 0.1, "MOST_SILENCE_S": most}
            for call in calls:
                with mock.patch.multiple(client, **limits):
                    self.assertRaises(TimeoutError, call)

    def test_the_feed_tells_of_a_gap_before_its_first_page(self):
        page = {"missed": 30, "events": [{"name": "map"}], "cursor": "c"}
        with mock.patch.object(Client, "call", return_value=page):
            self.assertRaises(RuntimeError, next, self.node.feed())
            missed = mock.Mock()
            self.assertEqual(next(self.node.feed(missed)), {"name": "map"})
            missed.assert_called_once()

    def test_long_names_get_the_hash_that_the_command_gives_them(self):
        ends = [b"/.hidden", b"/..x", b"/plain", b"\xe9/file", "é/file".encode()]
        names = [b"n" * length + end for length in range(96, 102) for end in ends]
        starts = [b"\xe9", b"a\xe9b/c/", b"d/.\xe9/e/", b".\xe9", b"f/\xe9"]
        names += [start + b"n" * 106 for start in starts]
        with tempfile.TemporaryDirectory() as place, contextlib.chdir(place):
            for name in map(Path, map(os.fsdecode, names)):
                name.parent.mkdir(parents=True, exist_ok=True)
                name.touch()
            self.node.put("long", Path(place))
            put = [os.environ["CORVID"], "put", "long", place]
            subprocess.run(put, check=True, capture_output=True)
