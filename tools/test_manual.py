#!/usr/bin/env python3
"""Checks the documents' links, and types the manual's commands into a shell.

CORVID names the program. A block of `sh` that follows `<!-- not run -->` is left out.
"""

import fcntl
import hashlib
import json
import os
import re
import socket
import struct
import subprocess
import tempfile
import unittest
from pathlib import Path

import journal_index

ROOT = Path(__file__).resolve().parent.parent
FENCED = re.compile(r"^```.*?^```", re.DOTALL | re.MULTILINE)
COMMANDS = re.compile(
    r"(?<!<!-- not run -->\n)^```sh\n(.*?)^```", re.DOTALL | re.MULTILINE
)
SIOCSIFFLAGS, IFF_UP = 0x8914, 1


def prose(page: Path) -> str:
    return FENCED.sub("", page.read_text())


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings}


def raise_loopback() -> None:
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def follow(*pages: str) -> str:
    """Runs the pages' commands in one shell, in an empty folder, and returns what they print.

    The shell has a network and processes of its own, so the manual's fixed ports are free, and
    no node outlives a failure.
    """
    texts = [(ROOT / "docs" / page).read_text() for page in pages]
    script = "".join(block for text in texts for block in COMMANDS.findall(text))
    loopback = 'python3 -B -c "import test_manual; test_manual.raise_loopback()"'
    programs = Path(os.environ["CORVID"]).resolve().parent
    environment = {
        "PATH": f"{programs}:{os.environ['PATH']}",
        "PYTHONPATH": str(ROOT / "tools"),
    }
    apart = [
        "unshare",
        "--map-root-user",
        "--net",
        "--pid",
        "--mount-proc",
        "--kill-child",
    ]
    with tempfile.TemporaryDirectory() as folder:
        shell = subprocess.run(
            [*apart, "timeout", "300", "bash", "-exc", f"{loopback}\n{script}"],
            cwd=folder,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            check=False,
        )
    if shell.returncode:
        raise AssertionError(f"the shell exited {shell.returncode}:\n{shell.stdout}")
    return shell.stdout


def survey_without_a_fleet() -> list[str]:
    """What the guide must print of its results, from the same programs run one by one."""
    program = Path(os.environ["CORVID"]).resolve()
    with tempfile.TemporaryDirectory() as folder:

        def run(out: str, *words: str) -> Path:
            subprocess.run(
                [program, "kind", *words, "--out", out], cwd=folder, check=True
            )
            return Path(folder, out)

        run(".", "survey", "--rovers", "3")
        findings, meshes = [], []
        for stop in [f"raw/rover-{r}/stop-{s}" for r in "123" for s in "123"]:
            spectra = [f"{stop}/spectra.csv", "library/minerals.csv"]
            found = run("found", "classify", *spectra, "--seek", "kaolinite,gypsum")
            findings.append(found.read_bytes())
            for frame in "123456" if json.loads(findings[-1])["sought"] > 2 else "":
                pair = [
                    f"{stop}/{frame}/{it}"
                    for it in ["left.png", "right.png", "camera.json"]
                ]
                meshes.append(str(run(f"{stop}/{frame}.obj", "stereo", *pair)))
        basin = run("map", "hazard", *meshes).read_bytes()
    return [
        "\t".join(f'  "sought": {json.loads(it)["sought"]},' for it in findings),
        f"{hashlib.sha256(basin).hexdigest()}  results/map",
        f"{hashlib.sha256(b''.join(findings[:3])).hexdigest()}  -",
    ]


class Manual(unittest.TestCase):
    def test_every_link_leads_somewhere(self) -> None:
        names = subprocess.check_output(
            ["git", "ls-files", "*.md"], cwd=ROOT, text=True
        )
        broken = []
        for name in names.splitlines():
            page = ROOT / name
            for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(page)):
                path, _, anchor = link.partition("#")
                target = page.parent / path if path else page
                if not target.exists() or (anchor and anchor not in anchors(target)):
                    broken.append(f"{name}: {link}")
        self.assertFalse(broken, "\n".join(broken))

    def test_the_journals_index_lists_every_page(self) -> None:
        index = journal_index.INDEX
        text = index.read_text()
        self.assertTrue(text == journal_index.index(), "run tools/journal_index.py")
        pages = set(index.parent.rglob("*.md")) - {index}
        links = [f"({page.relative_to(index.parent)})" for page in pages]
        self.assertEqual([link for link in links if link not in text], [])

    def test_the_readmes_plan_is_valid(self) -> None:
        (plan,) = re.findall(r"(?s)```toml\n(.*?)```", (ROOT / "README.md").read_text())
        program = Path(os.environ["CORVID"]).resolve()
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "plan.toml").write_text(plan)
            subprocess.check_output([program, "gen", "basin"], cwd=folder)
            printed = subprocess.check_output(
                [program, "check", "plan.toml", "--fleet", "basin/fleet.toml"],
                cwd=folder,
                text=True,
            )
        self.assertIn("sol-12 is valid: 60000 tasks", printed)

    def test_the_quickstart_and_the_planners_pages_can_be_followed(self) -> None:
        printed = follow("quickstart.md", "planning.md", "tasks.md")
        for expected in [
            "\n4\n15\n31\n",
            "submitted ahead as plan",
            "12 of daily, which repeats every 1 sol",
            "did not find that sought is above 2",
            "is an edition with",
            *survey_without_a_fleet(),
            "accepted results in results",
            "unexpected argument '--slop'",
            "0 kept, 1 to run",
            "which is withdrawn (bad build)",
            "96  an input will never exist",
            "\n31 15\n",
        ]:
            self.assertIn(expected, printed)

    def test_planning_from_earth_can_be_followed(self) -> None:
        printed = follow("earth.md")
        for expected in ["\n31\n15\n4\n", "), from earth", "\n4\n4\n15\n31\n"]:
            self.assertIn(expected, printed)
        self.assertRegex(printed, r"results go to +lander-1 \([^)]*\)\n")

    def test_the_operators_guide_can_be_followed(self) -> None:
        self.assertRegex(follow("operating.md"), r"(?s)all verified.*\na frame\n")


if __name__ == "__main__":
    unittest.main()
