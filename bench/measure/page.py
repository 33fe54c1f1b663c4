"""Turns rows into the page of measurements. A section that has no rows is left out."""

import textwrap
from collections.abc import Callable, Iterable
from fnmatch import fnmatch
from statistics import median

from .catalogue import (
    LARGE,
    POLICIES,
    POLICY_REGIMES,
    REGIMES,
    REJOIN_RATES,
    SIZES,
    SPEED_PARTS,
    WITHOUT_ROOFLINE,
)
from .rows import Row

DRILL_TEXTS = {
    "dead-rover": "A rover holds 5,000 tokens when it dies or is cut off, unforeseen. Claiming its "
    "tasks late misses their deadline, and claiming them early repeats its work.",
    "storm": "Every rover caches the same maps, of which no lander has a copy, and all their disks "
    "fill in one minute. Two copies of each map must be left.",
}


def text(paragraph: str) -> str:
    return (
        textwrap.fill(paragraph, 110, break_long_words=False, break_on_hyphens=False)
        + "\n\n"
    )


def table(heading: str, lines: Iterable[list[str]]) -> str:
    columns = heading.split(" | ")
    cells = [columns, ["---"] * len(columns), *lines]
    return "".join(f"| {' | '.join(line)} |\n" for line in cells) + "\n"


def percent(part: float, whole: float, digits: int = 1) -> str:
    return f"{100 * part / whole:.{digits}f}%" if whole else "-"


def megabytes(count: float) -> str:
    return f"{count / 1e6:,.0f} MB"


def total(rows: list[Row], *keys: str) -> float:
    """The sum of one figure, which the keys lead to. A report leaves out a count of 0."""
    values = [row.figures for row in rows]
    for key in keys[:-1]:
        values = [value[key] for value in values]
    return float(sum(value.get(keys[-1], 0) for value in values))


def audit(rows: list[Row]) -> str:
    kinds = sorted({kind for row in rows for kind in row.figures["violations"]})
    counts = {kind: total(rows, "violations", kind) for kind in kinds}
    return (
        ", ".join(f"**{n:.0f} of `{kind}`**" for kind, n in counts.items() if n)
        or "clean"
    )


def machines(rows: list[Row]) -> str:
    return " or ".join(sorted({row.machine for row in rows}))


class Figures:
    def __init__(self, rows: list[Row]) -> None:
        self.rows = rows
        self.commit = rows[0].commit

    def named(self, pattern: str) -> list[Row]:
        """Every run that gave figures. Real runs differ, so none of them replaces another."""
        return [
            row for row in self.rows if not row.error and fnmatch(row.name, pattern)
        ]

    def simulated(self, pattern: str) -> list[Row]:
        """One row for each name, since a simulation that is repeated gives the same."""
        return list({row.name: row for row in self.named(pattern)}.values())

    def by_regime(self) -> dict[str, list[Row]]:
        groups = {regime: self.simulated(f"sim/{regime}/*") for regime in REGIMES}
        return {regime: rows for regime, rows in groups.items() if rows}

    def twin(self, row: Row) -> list[Row]:
        """The default policy's simulation of the same scenario, which has its bound."""
        return self.simulated(f"sim/{row.part(1)}/{row.part(2)}")

    def of_bound(self, rows: list[Row]) -> str:
        rows = [row for row in rows if self.twin(row)]
        return percent(
            total(rows, "on_time"), sum(total(self.twin(r), "bound") for r in rows)
        )

    def page(self) -> str:
        sections: dict[str, tuple[str, Callable[[], str]]] = {
            "Tasks on time": ("sim/*", self.on_time),
            "What that costs": ("sim/*", self.costs),
            "Other policies": ("policy/*", self.policies),
            "On real processes": ("real/*", self.real),
            "Large fleets and long missions": ("large/*", self.large),
            "Agreeing after a long absence": ("rejoin/*", self.rejoins),
            "A dead rover, and an eviction storm": ("drills/*", self.drills),
            "Speed": ("speed/*", self.speed),
            "Random faults": ("swarm/*", self.swarm),
            "The history check": ("history/*", self.history),
        }
        out = "# Measurements\n\n" + text(
            f"Every figure on this page was taken at commit {self.commit}, by "
            "[one script](../bench/README.md#the-page-of-measurements), which also wrote the page. "
            "Each section says whether it is simulated. [The journal](../journal/README.md#runs) "
            "has longer runs, and the figures of earlier commits."
        )
        if self.rows[0].small:
            out += text(
                "**This is a trial at tiny sizes, and not at those that the text gives.**"
            )
        for title, (pattern, body) in sections.items():
            out += f"## {title}\n\n{body()}" if self.named(pattern) else ""
        missing = [
            title for title, (pattern, _) in sections.items() if not self.named(pattern)
        ]
        gaps = [f'- "{title}" was not run at this commit.\n' for title in missing]
        gaps += [
            f"- `{row.name}` ended without figures.\n" for row in self.rows if row.error
        ]
        if gaps:
            out += "## What is missing\n\n" + "".join(gaps)
        return out.rstrip() + "\n"

    def on_time(self) -> str:
        before = self.simulated("before/*")
        release = (
            f"Release {before[0].figures['version']}" if before else "Previous release"
        )
        seeds = sorted({int(row.part(2)) for row in self.named("sim/*")})
        lines = [
            [
                f"`{regime}`",
                REGIMES[regime] + (f" (`{SIZES[regime]}`)" if regime in SIZES else ""),
                self.of_bound(rows),
                ", ".join(self.of_bound([row]).rstrip("%") for row in rows),
                self.of_bound(self.simulated(f"before/{regime}/*")),
                audit(rows),
            ]
            for regime, rows in self.by_regime().items()
        ]
        return (
            text(
                "These figures are **simulated**. Unless its row gives other options, a run is "
                "one sol of 60 rovers and 3 landers, "
                "with about 200,000 tasks and cuts of 2 to 30 hours, in which no operator acts. "
                "The tasks on time are given as a share of [the roofline](rehearsing.md#the-report), "
                "which a scheduler with perfect foresight could not pass. For "
                f"`{'` and `'.join(WITHOUT_ROOFLINE)}` the bound is the ceiling, and for `home-lost` it is that of "
                "a plan submitted at the node that took over. The seeds are "
                f"{', '.join(map(str, seeds))}. This repeats one run:"
            )
            + f"```sh\ncorvid gen basin --regime tactical --sols 1 --seed {seeds[0]}\n"
            "corvid sim basin/scenario.toml --report report.json\n"
            "corvid ceiling basin/scenario.toml --workload | python3 tools/roofline.py\n```\n\n"
            + table(
                f"Regime | What happens | On time | Each seed | {release} | Audit",
                lines,
            )
            + self.on_earth()
            + self.urgent()
            + self.outlook()
        )

    def on_earth(self) -> str:
        def share(rows: list[Row]) -> str:
            came = total(rows, "deliveries_by_node", "earth", "on_time")
            return percent(came, total(rows, "bound_on_earth"))

        rows = self.simulated("sim/earth/*")
        if not rows:
            return ""
        return text(
            "The row `earth` counts results at their home on Mars. The hazard maps must also reach "
            f"Earth, where {share(rows)} as many are on time as their roofline allows. The seeds "
            f"have {', '.join(share([row]) for row in rows)}."
        )

    def outlook(self) -> str:
        plans = [
            p
            for row in self.simulated("sim/*")
            for p in row.figures["by_plan"].values()
        ]
        asked = [(plan, plan["outlook"]) for plan in plans if plan.get("outlook")]
        if not asked:
            return ""
        errors = [
            abs(seen["on_time"] - plan["on_time"]) / plan["tasks"]
            for plan, seen in asked
        ]
        widths = [(seen["high"] - seen["low"]) / plan["tasks"] for plan, seen in asked]
        held = sum(
            seen["low"] <= plan["on_time"] <= seen["high"] for plan, seen in asked
        )
        return text(
            f"The homes of {len(asked)} of those plans were asked for "
            "[the outlook](planning.md#will-it-come-in) halfway to the last deadline. Its median "
            f"error was {median(errors):.1%} of the tasks, and its worst {max(errors):.1%}. Its "
            f"range held the truth for {held}, and had a median width of {median(widths):.1%}."
        )

    def urgent(self) -> str:
        rows = self.simulated("sim/drives/*")
        if not rows:
            return ""
        on_time, tasks = (
            total(rows, "by_priority", "9", key) for key in ("on_time", "tasks")
        )
        return text(
            f"In `drives`, {percent(on_time, tasks)} of the urgent tasks are on time. That is a share "
            "of them all, also those that have no path to their driver."
        )

    def costs(self) -> str:
        def line(regime: str, rows: list[Row]) -> list[str]:
            tasks, waits = total(rows, "tasks"), [row.figures["wait_s"] for row in rows]
            return [
                f"`{regime}`",
                ", ".join(
                    f"{median(w[p] for w in waits) / 3600:.1f} h"
                    for p in ("p50", "p99")
                ),
                percent(total(rows, "wasted_slot_s"), total(rows, "slot_s")),
                percent(total(rows, "late", "votes"), tasks, 2),
                percent(total(rows, "raw", "saved"), total(rows, "raw", "items")),
                f"{total(rows, 'raw', 'refused'):,.0f}",
                f"{total(rows, 'payload_bytes') / len(rows) / 1e9:,.0f} GB",
                f"{total(rows, 'metadata_bytes') / tasks / 1e3:.1f} kB",
            ]

        return text(
            "These are of the same **simulated** runs. A wait lasts from when a task's plan and raw "
            "data exist until it is accepted at home. It is the median seed's, and it can be long "
            "because nodes schedule for deadlines. Repeated work is a share of all slot time. "
            "Payload is what all links carry in a run. Each rover makes about 8 GB of raw data a sol."
        ) + table(
            "Regime | Wait: p50, p99 | Repeated work | Late for votes | Raw data saved | "
            "Raw items refused | Payload | Metadata a task",
            (line(regime, rows) for regime, rows in self.by_regime().items()),
        )

    def policies(self) -> str:
        def cell(pattern: str) -> str:
            rows = self.simulated(pattern)
            broken = "" if audit(rows) == "clean" else f" (violations: {audit(rows)})"
            return self.of_bound(rows) + broken

        lines = [
            ["`escrow`, the default", *(cell(f"sim/{r}/*") for r in POLICY_REGIMES)]
        ]
        lines += [
            [f"`{p}`", *(cell(f"policy/{r}/*/{p}") for r in POLICY_REGIMES)]
            for p in POLICIES
            if self.named(f"policy/*/{p}")
        ]
        return text(
            "These are the tasks on time under [each policy](rehearsing.md#other-policies), in the "
            "same **simulated** sols and as shares of the same roofline."
        ) + table(" | ".join(["Policy", *(f"`{r}`" for r in POLICY_REGIMES)]), lines)

    def real(self) -> str:
        rows = self.named("real/*")
        lines = (
            [
                f"`{row.part(1)}`",
                row.part(2),
                row.machine,
                f"{row.figures['rehearsal']['time_scale']:g}",
                self.of_bound([row]),
                self.of_bound(self.twin(row)),
                ", ".join(
                    megabytes(row.figures["max_rss_bytes"][r])
                    for r in ("rover", "lander")
                ),
                audit([row]),
                f"{row.figures['late_agreements']} of {row.figures['contacts_checked']:,}",
            ]
            for row in rows
        )
        return text(
            "Here `corvid run` plays the same scenarios on 63 **real processes**, behind the link "
            "emulator. The tasks are stand-ins, and sizes are divided by "
            "1,000. At a time scale of 200, the minute of promise 5 lasts 0.3 seconds. The last "
            "column counts the contacts in which a stall of the host excused a late agreement. "
            "A node also has a two-hundredth of its processor time, which is too little for the relay of `orbiter-only`."
        ) + table(
            "Regime | Seed | Host | Time scale | On time | Simulated | Largest rover and lander | Audit | "
            "Excused",
            lines,
        )

    def large(self) -> str:
        def line(row: Row) -> list[str]:
            report = row.figures
            months = [
                month["on_time"] / month["ceiling"]
                for month in report.get("by_month", [])
                if month["ceiling"]
            ]
            return [
                f"`{LARGE[row.part(1)]} --seed {row.part(2)}`",
                f"{report['nodes']:,}",
                f"{report['tasks']:,}",
                percent(report["on_time"], report["ceiling"]["on_time"]),
                f"{min(months):.1%}" if len(months) > 1 else "-",
                f"{report['raw']['refused']:,} of {report['raw']['items']:,}",
                audit([row]),
            ]

        return text(
            "These runs are **simulated**, and their bound is the ceiling."
        ) + table(
            "Options of `corvid gen` | Nodes | Tasks | On time | Worst 30 sols | "
            "Raw items refused | Audit",
            map(line, self.simulated("large/*")),
        )

    def rejoins(self) -> str:
        def line(row: Row) -> list[str]:
            report = row.figures
            return [
                f"`{report['pattern']}`",
                f"{report['nodes']:,}",
                REJOIN_RATES[report["pattern"]],
                f"{report['agreed_after_s']:.1f} s"
                if report["agreed"]
                else "**not in 90 s**",
                f"{report['metadata_bytes'] / 1e3:,.0f} kB",
                megabytes(report["max_rss_bytes"]),
                megabytes(
                    min(other["metadata_bytes"] for other in report["baselines"])
                ),
            ]

        rows = [
            row for pattern in REJOIN_RATES for row in self.named(f"rejoin/{pattern}/*")
        ]
        return text(
            "In [`corvid bench rejoin`](../bench/README.md#rejoins), two **real processes** meet in "
            f"real time, on {machines(rows)}. One is 5 million token changes behind. The scheduler "
            "moves tokens in `lots`, so `random` does not arise in use. The last column is the least "
            "that version vectors or negentropy would send."
        ) + table(
            "Changes | Nodes | Rate | Agreed after | Sent | Peak memory | Other methods",
            map(line, sorted(rows, key=lambda row: row.figures["nodes"])),
        )

    def drills(self) -> str:
        out = text("[These drills](../bench/README.md#drills) are **simulated**.")
        for row in self.simulated("drills/*"):
            out += text(
                f"{DRILL_TEXTS[row.part(1)]} The command is `drills {row.figures['command']}`."
            )
            out += row.figures["text"] + "\n"
        return out

    def speed(self) -> str:
        rows = [row for part in SPEED_PARTS for row in self.named(f"speed/{part}")]
        printed = "".join(row.figures["text"] for row in rows)
        return (
            text(
                "This is what [`bench/run`](../bench/README.md#speed) printed for **real "
                f"processes** on {machines(rows)}. Tasks are sandboxed, and items are encrypted and "
                "fsynced on both nodes. A size at the end of a line is a node's peak memory. On "
                "shared hosts, runs of one build differ by up to a factor of two."
            )
            + f"```text\n{printed}```\n\n"
        )

    def swarm(self) -> str:
        lines = (
            [f"`corvid {row.figures['command']}`", row.figures["text"].splitlines()[-1]]
            for row in self.simulated("swarm/*")
        )
        return text(
            "[The swarm](../crates/sim/README.md#the-swarm) plays one small **simulated** fleet "
            "under random faults for each seed, and checks the promises and progress."
        ) + table("Command | Outcome", lines)

    def history(self) -> str:
        rows = self.named("history/*")
        lines = (
            [
                f"`corvid {row.figures['command']}`",
                "**failed**" if row.figures["exit"] else "clean",
            ]
            for row in rows
        )
        return text(
            "[This check](../crates/history/README.md) loads **real processes** while they fail, "
            f"and judges what their clients saw against the promises. It ran on {machines(rows)}."
        ) + table("Command | Outcome", lines)

    def headlines(self) -> str:
        """The README's few lines."""
        out = ""
        shares = {
            regime: self.of_bound(rows) for regime, rows in self.by_regime().items()
        }
        if shares.keys() == REGIMES.keys():
            out += text(
                f"In a simulated sol of 63 nodes, {shares['reference']} as many tasks are on time as "
                f"a scheduler with perfect foresight could at best manage. That is {shares['lander-lost']} "
                f"with a lander destroyed, {shares['home-lost']} with the plan's home destroyed, "
                f"{shares['cut-off-teams']} with teams cut off, {shares['earth']} with the plan sent from "
                f"Earth, {shares['tactical']} with 4-hour deadlines, and {shares['storm']} around a storm."
            )
        for row in self.named("rejoin/lots/63")[:1]:
            if row.figures["agreed"]:
                out += text(
                    "Two real nodes that are 5 million token changes apart agree after "
                    f"{row.figures['agreed_after_s']:.1f} seconds at 250 kbit/s."
                )
        return out.rstrip() + "\n"
