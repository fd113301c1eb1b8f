#!/usr/bin/python3
"""Rewrites journal/README.md from the titles of the journal's entries."""

from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parents[1] / "journal"
INTRODUCTION = """# Journal

Each entry describes the code at the time when it was written, and `docs/` describes the present.
`scripts/index_journal.py` writes this index.
"""
SECTIONS = [
    ("design", "Design decisions", "The problem, each option with its numbers, and the choice."),
    ("reports", "Reports", "Measurements and reviews of the whole system."),
    ("bugs", "Bugs", "The symptom, the cause and the fix, or why there is none yet."),
]


def format_section(directory_name: str, title: str, summary: str) -> str:
    lines = ["", f"## {title}", "", summary, ""]
    for path in sorted((JOURNAL_DIRECTORY / directory_name).glob("*.md")):
        entry_title = path.read_text().partition("\n")[0].removeprefix("# ")
        lines.append(f"- [{path.stem}]({directory_name}/{path.name}): {entry_title}")
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    (JOURNAL_DIRECTORY / "README.md").write_text(
        INTRODUCTION + "".join(format_section(*section) for section in SECTIONS))
