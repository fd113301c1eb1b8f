#!/usr/bin/python3
"""Prints each relative link in the Markdown files whose file or heading does not exist."""

import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
DOCUMENT_PATTERNS = ["*.md", "docs/*.md", "journal/**/*.md", "tests/**/*.md"]
LINK_PATTERN = re.compile(r"\]\(([^):#\s]*)(?:#([^)\s]+))?\)")
CODE_BLOCK_PATTERN = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)


def read_prose(path: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


def list_anchors(path: Path) -> list[str]:
    """Returns GitHub's anchors, which number the repetitions of a heading from 1."""
    names = [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
             for heading in re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)]
    return names + [f"{name}-{number}" for name in names for number in range(1, names.count(name))]


def find_broken_links(document: Path) -> list[str]:
    errors = []
    for file_name, anchor in LINK_PATTERN.findall(read_prose(document)):
        target = document.parent / file_name if file_name else document
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            errors.append(f"{document.relative_to(REPOSITORY)}: broken link {file_name}#{anchor}")
    return errors


if __name__ == "__main__":
    messages = [message for pattern in DOCUMENT_PATTERNS for path in REPOSITORY.glob(pattern)
                for message in find_broken_links(path)]
    sys.exit("\n".join(messages) or None)
