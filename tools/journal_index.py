#!/usr/bin/env python3
"""Writes journal/README.md from the titles of the journal's pages."""

from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
INDEX = JOURNAL / "README.md"
OPENING = """# The journal

The journal says why Corvid is as it is, with the options that lost and the guesses that were wrong. A page is true of the code
at the time of its writing, and [the manual](../README.md#the-manual) of today's. Start with
[the main job](decisions/main-job.md), [leases](decisions/leases.md), [copy tokens](decisions/copy-tokens.md),
[anti-entropy](decisions/anti-entropy.md), [acceptance](decisions/acceptance-by-terms.md), [prices](decisions/prices.md),
[sweeps](decisions/sweeps.md) and [letters](decisions/letters.md).

`tools/journal_index.py` writes this index of the [decisions](#decisions), [runs](#runs) and [bugs](#bugs).
"""
FOLDERS = {
    "decisions": "Each page has a problem, the options, and the reason for the choice. A `.patch` beside a page is a design that lost.",
    "runs": "These are measurements and checks, with their methods.",
    "bugs": "Each page has what was seen, and its cause. [The known issues](../docs/known-issues.md) list those that are still open.",
}


def entry(page: Path) -> str:
    title = page.read_text().partition("\n")[0].removeprefix("# ")
    return f"- [{title}]({page.relative_to(JOURNAL)})\n"


def index() -> str:
    text = OPENING
    for folder, about in FOLDERS.items():
        entries = map(entry, (JOURNAL / folder).glob("*.md"))
        text += f"\n## {folder.title()}\n\n{about}\n\n"
        text += "".join(sorted(entries, key=str.casefold))
    return text


if __name__ == "__main__":
    INDEX.write_text(index())
