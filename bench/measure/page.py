"""Turns rows into the page of measurements. A section that has no rows is left out."""

import re
import textwrap
from collections import Counter
from collections.abc import Callable, Iterable
from fnmatch import fnmatch
from statistics import median

from .catalogue import (
    COMPARED_REGIMES,
    LARGE,
    POLICIES,
    REGIMES,
    REJOIN_RATES,
    SIZES,
    SPEED_PARTS,
    WITHOUT_ROOFLINE,
)
from .rows import BEFORE, Row

VARIANT_TEXTS = {
    "stand-ins": "Stand-in tasks",
    "unsure": "Scripts on nodes that cannot make sure runs (`--unsure all`)",
}
BAD_ROVER_TEXTS = {
    "3": "spoils 3% of its runs",
    "20": "spoils 20% of its runs",
    "100": "spoils every run",
    "stuck": "gives the same wrong bytes for 20% of its tasks",
}
# Each cost's measurement, and what stands around its figure in the output.
COST_FIGURES = {
    "MB written for a task that reads a frame and a shared map of 150 MB": (
        "runs",
        r"(\S+) MB written",
    ),
    "CPU ms for that task": ("runs", r"(\S+) CPU ms\n"),
    "CPU ms a second to watch a task that sleeps": ("runs", r"watching: (\S+)"),
    "Device bytes for each byte that a rover keeps, at 100 kB a second": (
        "trickle",
        r"rover: (\S+)",
    ),
    "CPU s for each GB that a rover takes and sends to two landers": (
        "bulk",
        r"rover: .* (\S+) CPU s",
    ),
}
# Each drill's story, and how to sum up some columns of its table.
DRILL_TEXTS: dict[str, tuple[str, dict[str, Callable[[list[float]], float]]]] = {
    "dead-rover": (
        (
            "A rover that holds 5,000 tasks dies or is cut off, unforeseen. At worst, {:g}% "
            "of them are on time, and {:g} slot hours are wasted."
        ),
        {"worst seed": min, "wasted slot hours": max},
    ),
    "storm": (
        (
            "All rovers' disks fill in one minute, with no lander in reach. Each shared map keeps "
            "at least {:g} copies, and {:g} raw items are refused."
        ),
        {"fewest copies of a map": min, "refused": sum},
    ),
}
HEADLINE_REGIMES = {
    "reference": "in an ordinary sol",
    "home-lost": "with the plan's home destroyed",
    "tactical": "with 4-hour deadlines",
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


def unless_clean(rows: list[Row]) -> str:
    return "" if audit(rows) == "clean" else f" (violations: {audit(rows)})"


def machines(rows: list[Row]) -> str:
    return " or ".join(sorted({row.machine for row in rows}))


def seeds_of(rows: list[Row], index: int = 2) -> str:
    return ", ".join(sorted({row.part(index) for row in rows}, key=int))


def of_ceiling(rows: list[Row]) -> str:
    return percent(total(rows, "on_time"), total(rows, "ceiling", "on_time"))


def column(markdown: str, name: str) -> list[float]:
    heading, _, *lines = (re.split(r" *\| *", it) for it in markdown.splitlines() if it)
    return [float(line[heading.index(name)].rstrip("%")) for line in lines]


def faults_of(run: Row) -> str:
    """All that was wrong in a sol of real programs, in the README's words."""
    report = run.figures
    names = {"agreement": "late agreements (promise 5)"}
    faults = [
        f"{count:,} {names.get(kind, f'violations of `{kind}`')}"
        for kind, count in report["violations"].items()
        if count
    ]
    if report["exit"] and not faults:
        faults.append("a program that failed")
    return " and ".join(faults)


def by_hand(run: Row) -> str:
    accepted, compared = run.figures["accepted"], run.figures.get("by_hand")
    if not compared:
        return "The results were not compared with runs by hand."
    if compared["equal"] == compared["fetched"] >= accepted:
        return "Every result equals a run by hand."
    count = max(accepted, compared["fetched"])
    return f"**Only {compared['equal']:,} of {count:,} results were fetched and equal a run by hand.**"


class Figures:
    def __init__(self, rows: list[Row], commits: list[str]) -> None:
        self.rows = rows
        self.commits = commits
        versions = {row.commit for row in rows if row.name.startswith(BEFORE)}
        self.release = " and ".join(sorted(versions)) or "Last release"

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

    def beside(self, rows: list[Row]) -> str:
        """A share to compare with the default's. If it is of fewer seeds, it has the default's for those."""
        rows = [row for row in rows if self.twin(row)]
        cell = self.of_bound(rows) + unless_clean(rows)
        if rows and len(rows) < len(self.simulated(f"sim/{rows[0].part(1)}/*")):
            default = self.of_bound([self.twin(row)[0] for row in rows])
            cell += f" (against {default}; seed {seeds_of(rows)})"
        return cell

    def own_runs(self) -> list[Row]:
        """Worst first. A run that was read before and after its comparison counts once."""
        rows = sorted(self.named("own/sol"), key=lambda row: "by_hand" in row.figures)
        runs = {row.figures["rehearsal"]["real_s"]: row for row in rows}.values()
        return sorted(runs, key=lambda it: (not faults_of(it), it.figures["on_time"]))

    def page(self) -> str:
        sections: dict[str, tuple[str, Callable[[], str]]] = {
            "A sol of real programs": ("own/*", self.own),
            "Tasks on time": ("sim/*", self.on_time),
            "Urgent maps": ("sim/drives/*", self.urgent),
            "A rover that computes wrongly": ("bad-rover/*", self.bad_rover),
            "Two landers lost": ("two-landers/*", self.two_landers),
            "Costs at real size": ("costs/*", self.costs),
            "Large fleets and long missions": ("large/*", self.large),
            "Stand-ins on real processes": ("real/*", self.real),
            "Agreeing after a long absence": ("rejoin/*", self.rejoins),
            "Drills": ("drills/*", self.drills),
            "Speed": ("speed/*", self.speed),
            "Random faults": ("swarm/*", self.swarm),
            "The history check": ("history/*", self.history),
        }
        alike = ", which build the same program" if self.commits[1:] else ""
        out = "# Measurements\n\n" + text(
            f"These figures are of commit {' or '.join(self.commits)}{alike}. "
            "[One script](../bench/README.md#the-page-of-measurements) takes them and writes this "
            "page. The *ceiling* is the tasks that could be on time if only the contacts set the "
            "limit. The *roofline* also counts slots and link volumes, and no scheduler could pass "
            "it, even with perfect foresight."
        )
        if self.rows[0].small:
            out += text(
                "**This is a trial at tiny sizes, and not at those that the text gives.**"
            )
        missing = []
        for title, (pattern, body) in sections.items():
            if self.named(pattern):
                out += f"## {title}\n\n{body()}"
            elif body != self.real:
                missing.append(title.lower())
        gaps = [
            f"`{row.name}` ended without figures."
            for row in self.rows
            if row.error and not self.named(row.name)
        ]
        if missing:
            gaps.append(
                f"These were not measured at this commit: {'; '.join(missing)}. "
                "[The journal](../journal/README.md#runs) has earlier figures."
            )
        if gaps:
            out += "## What is missing\n\n" + text(" ".join(gaps))
        return out.rstrip() + "\n"

    def own(self) -> str:
        def outcome(run: Row) -> str:
            report, faults = run.figures, faults_of(run)
            conduct = report["rehearsal"]
            return text(
                f"With the clock at {conduct['time_scale']:g} times its speed, on {run.machine}, "
                f"{report['on_time']:,} of {report['tasks']:,} tasks are on time. That is "
                f"**{of_ceiling([run])} of the ceiling.** "
                + (
                    f"**The audit failed, with {faults}.** "
                    if faults
                    else "The audit is clean. "
                )
                + f"Stalls of the host excused late agreement in {report['late_agreements']:,} of "
                f"{report['contacts_checked']:,} contacts. {by_hand(run)}"
            )

        runs = self.own_runs()
        return text(
            "[`bench.own_sol`](../bench/README.md#the-main-job-with-real-programs) plays an ordinary "
            f"sol on {runs[0].figures['nodes']} **real processes**, with Python scripts, default "
            "settings and files of a thousandth of their real size. At the peak, the busiest rover "
            "is destroyed and a lander goes down for 14 hours."
        ) + "".join(map(outcome, runs))

    def on_time(self) -> str:
        everything = self.simulated("sim/*")
        lines = [
            [
                f"`{regime}`",
                REGIMES[regime],
                self.of_bound(rows)
                + f" (seed {seeds_of(rows)})" * (seeds_of(rows) != seeds_of(everything))
                + unless_clean(rows),
                min(
                    (self.of_bound([row]) for row in rows), key=lambda it: (len(it), it)
                ),
                self.beside(self.simulated(f"{BEFORE}sim/{regime}/*")),
            ]
            for regime, rows in self.by_regime().items()
        ]
        return (
            text(
                "These are **simulated** sols of 60 rovers, 3 landers and 200,000 tasks, with cuts "
                f"of 2 to 30 hours and no operator. (`{'` and `'.join(SIZES)}` are several sols of "
                "20 rovers.) The tasks are scripts with default settings, and every run that a real "
                "node would make is counted, spot checks too. The nodes can make sure runs, as they "
                "can as root or under the shipped unit."
            )
            + "```sh\ncorvid gen basin --regime tactical --sols 1 --scripts --seed "
            f"{everything[0].part(2)}\ncorvid sim basin/scenario.toml\n"
            "corvid ceiling basin/scenario.toml --workload | python3 tools/roofline.py\n```\n\n"
            + text(
                f"Shares are of the roofline, or for `{'` and `'.join(WITHOUT_ROOFLINE)}` of the "
                f"ceiling, on seeds {seeds_of(everything)}."
                + " Every audit is clean." * (audit(everything) == "clean")
                + (
                    f" Release {self.release} played the same sols, but **its simulator counts one "
                    "run for each task,** where its real nodes ran each script twice."
                )
                * bool(self.named(f"{BEFORE}sim/*"))
            )
            + table(
                f"Regime | What happens | On time | Worst seed | {self.release}", lines
            )
            + self.variants()
            + self.ordinary_costs()
            + self.on_earth()
            + self.outlook()
        )

    def variants(self) -> str:
        kinds = {f"variant/{{}}/*/{it}": name for it, name in VARIANT_TEXTS.items()}
        kinds |= {f"policy/{{}}/*/{it}": f"`--policy {it}`" for it in POLICIES}
        lines = [
            [
                name,
                *(self.beside(self.simulated(it.format(r))) for r in COMPARED_REGIMES),
            ]
            for it, name in kinds.items()
            if self.named(it.format("*"))
        ]
        default = [
            self.of_bound(self.simulated(f"sim/{r}/*")) for r in COMPARED_REGIMES
        ]
        heading = " | ".join(
            ["The same sols with", *(f"`{r}`" for r in COMPARED_REGIMES)]
        )
        return (
            table(heading, [["Scripts, as above", *default], *lines]) if lines else ""
        )

    def ordinary_costs(self) -> str:
        rows = self.simulated("sim/reference/*")
        if not rows:
            return ""
        wait_s = median(row.figures["wait_s"]["p50"] for row in rows)
        wasted, checks = (
            percent(total(rows, key), total(rows, "slot_s"))
            for key in ("wasted_slot_s", "check_slot_s")
        )
        return text(
            f"In `reference`, the median task waits {wait_s / 3600:.1f} hours, since nodes schedule "
            f"for deadlines. Repeated work takes {wasted} of slot time, and spot checks {checks}. "
            f"The links carry {total(rows, 'payload_bytes') / len(rows) / 1e9:,.0f} GB, and "
            f"{total(rows, 'metadata_bytes') / total(rows, 'tasks') / 1e3:.1f} kB of metadata a task. "
            "In a trial with 0.7.0 on one seed, spot checks cost `overload` 1.3 points, and third "
            "copies took a quarter more payload and no tasks."
        )

    def on_earth(self) -> str:
        def share(rows: list[Row]) -> str:
            came = total(rows, "deliveries_by_node", "earth", "on_time")
            bounds = (total(self.twin(row), "bound_on_earth") for row in rows)
            return percent(came, sum(bounds))

        rows = self.simulated("sim/earth/*")
        if not rows:
            return ""
        old = [it for it in self.simulated(f"{BEFORE}sim/earth/*") if self.twin(it)]
        return text(
            "The row `earth` counts results at their home on Mars. The hazard maps that reach Earth "
            f"in time are {share(rows)} of their roofline"
            + f", against {share(old)} in {self.release}" * (len(old) == len(rows))
            + "."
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
        held = sum(
            seen["low"] <= plan["on_time"] <= seen["high"] for plan, seen in asked
        )
        return text(
            f"Halfway to their last deadlines, the outlook of {len(asked)} plans erred by "
            f"{median(errors):.1%} of the tasks at the median, and by {max(errors):.1%} at worst. "
            f"Its range held the truth for {held}."
        )

    def urgent(self) -> str:
        maps = [row.figures["maps"] for row in self.simulated("sim/drives/*")]
        causes = sum((Counter[str](it["causes"]) for it in maps), Counter[str]())
        hopeless = causes["no_path"] + causes["no_input"]
        return text(
            f"In the **simulated** `drives`, {causes.total():,} hazard maps are due ten minutes after "
            f"their frames, and {hopeless:,} of them have no frames or no path to their driver. Of the rest, "
            f"{percent(causes['on_time'], causes.total() - hopeless)} are on time. Those take "
            f"{median(it['wait_s'] for it in maps):.0f} s at the median."
        )

    def bad_rover(self) -> str:
        def cell(pattern: str) -> str:
            rows = sorted(self.simulated(pattern), key=lambda row: row.name)
            wrong = (
                it.figures["undetected"] - it.figures["flagged_too_late"] for it in rows
            )
            return (", ".join(f"{it:,}" for it in wrong) or "-") + unless_clean(rows)

        lines = (
            [story, cell(f"bad-rover/{name}/*"), cell(f"{BEFORE}bad-rover/{name}/*")]
            for name, story in BAD_ROVER_TEXTS.items()
            if self.named(f"bad-rover/{name}/*")
        )
        return text(
            "These are the wrong results that stand unflagged after a **simulated** `reference` sol, "
            f"with those built on them, for seed {seeds_of(self.named('bad-rover/*'))}."
        ) + table(f"One rover | Wrong and unflagged | {self.release}", lines)

    def two_landers(self) -> str:
        def lost(rows: list[Row]) -> str:
            frames, gone = (
                total(rows, "raw", "items"),
                total(rows, "violations", "saved"),
            )
            others = sum(sum(row.figures["violations"].values()) for row in rows) - gone
            return f"{gone:,.0f} of {frames:,.0f}" + unless_clean(rows) * bool(others)

        rows, old = (self.simulated(f"{it}two-landers/*") for it in ("", BEFORE))
        return text(
            "Twenty **simulated** rovers take frames for eight sols, and two of the three landers "
            f"are then destroyed at once. Over seeds {seeds_of(rows, 1)}, {lost(rows)} frames are lost."
            + f" Release {self.release} loses {lost(old)}."
            * bool(old)
        )

    def costs(self) -> str:
        def cell(name: str, figure: str) -> str:
            texts = (row.figures["text"] for row in self.named(name))
            return ", ".join(re.findall(figure, "".join(texts))) or "-"

        lines = (
            [cost, cell(f"costs/{name}", figure), cell(f"{BEFORE}costs/{name}", figure)]
            for cost, (name, figure) in COST_FIGURES.items()
            if self.named(f"costs/{name}")
        )
        return text(
            "These are of [**real processes**](../bench/README.md#costs-at-real-size) in real time, "
            f"with a figure for each run. Other work on the host, {machines(self.named('costs/*'))}, "
            "raises the CPU times."
        ) + table(f"Cost | Now | {self.release}", lines)

    def large(self) -> str:
        def line(row: Row) -> list[str]:
            report = row.figures
            months = [
                month["on_time"] / month["ceiling"]
                for month in report.get("by_month", [])
                if month["ceiling"]
            ]
            old = self.simulated(BEFORE + row.name)
            return [
                f"`{LARGE[row.part(1)]} --seed {row.part(2)}`",
                f"{report['nodes']:,}",
                f"{report['tasks']:,}",
                of_ceiling([row]),
                of_ceiling(old) + unless_clean(old),
                f"{min(months):.1%}" if len(months) > 1 else "-",
                f"{report['raw']['refused']:,} of {report['raw']['items']:,}",
                audit([row]),
            ]

        return text(
            "These are **simulated** with scripts, and shares are of the ceiling. The year has 669 sols."
        ) + table(
            f"Options of `corvid gen` | Nodes | Tasks | On time | {self.release} | Worst 30 sols | "
            "Raw items refused | Audit",
            map(line, self.simulated("large/*")),
        )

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
            "Here `corvid run` plays the simulated sols on 63 **real processes**, with stand-in tasks. "
            "The last column counts the contacts in which a stall of the host excused a late agreement."
        ) + table(
            "Regime | Seed | Host | Time scale | On time | Simulated | Largest rover and lander | Audit | "
            "Excused",
            lines,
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
            story, columns = DRILL_TEXTS[row.part(1)]
            sums = (
                fold(column(row.figures["text"], it)) for it, fold in columns.items()
            )
            out += text(f"`drills {row.figures['command']}`: {story.format(*sums)}")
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
        pieces = [row.figures for row in self.named("swarm/*")]
        seeds = {seed for it in pieces for seed in range(it["first"], it["last"] + 1)}
        firsts = sorted(seed for seed in seeds if seed - 1 not in seeds)
        lasts = sorted(seed for seed in seeds if seed + 1 not in seeds)
        ranges = (f"{a}..{b}" for a, b in zip(firsts, lasts, strict=True))
        failed = sorted({seed for it in pieces for seed in it["failed"]}, key=int)
        verdict = (
            f"**{len(failed)} failed: {', '.join(failed)}.**"
            if failed
            else "none failed."
        )
        return text(
            "[`corvid swarm`](../crates/sim/README.md) plays a small **simulated** fleet under random "
            f"faults for each seed, and checks the promises and progress. Of {len(seeds):,} seeds, "
            f"{verdict} The seeds are {', '.join(ranges)}."
        )

    def history(self) -> str:
        outcomes = (
            f"`corvid {row.figures['command']}` {'**failed**' if row.figures['exit'] else 'is clean'}."
            for row in self.named("history/*")
        )
        return text(
            "[This check](../crates/history/README.md) loads **real processes** while they fail, "
            f"and judges what their clients saw against the promises. {' '.join(outcomes)}"
        )

    def headlines(self) -> str:
        """The README's few lines."""
        out = ""
        for run in self.own_runs()[:1]:
            report, faults = run.figures, faults_of(run)
            out += text(
                f"On {report['nodes']} real processes, in a sped-up sol of {report['tasks']:,} Python "
                f"tasks with two nodes failing, {of_ceiling([run])} as many are on time as the "
                f"contacts allow. {by_hand(run)}"
                + f" The audit failed, with {faults}."
                * bool(faults)
            )
        regimes = self.by_regime()
        shares = [
            f"{self.of_bound(regimes[regime])} {words}"
            for regime, words in HEADLINE_REGIMES.items()
            if regime in regimes
        ]
        if shares:
            out += text(
                "Simulated scripts reach these shares of what perfect foresight allows: "
                f"{', '.join(shares)}."
            )
        return out.rstrip() + "\n"
