#!/usr/bin/env python3
"""Checks the references to documents in the files that Git tracks, without network access.

- Each relative link or image in a Markdown file names a tracked file or directory, and an existing anchor.
- So does each path of a Markdown file under `docs` or `journal` that any other text file mentions.
- The journal's index links to each decision.

Prints one line per error, and exits with status 1 if there is any.
"""

import argparse
import posixpath
import re
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path, PurePosixPath
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt

INDEX_PATH = "journal/README.md"
DECISION_DIRECTORY = "journal/decisions/"
# A mention is relative to the repository's root, even after `../`. The lookbehinds exclude URLs and other directories.
MENTION_PATTERN = re.compile(r"(?:(?<![\w/-])|(?<=\.\./))((?:docs|journal)/[\w./-]+\.md)\b(?:#([\w-]+))?")
HTML_ANCHOR_PATTERN = re.compile(r"""<\w+\s[^>]*?\b(?:id|name)=["']([^"']+)["']""")


@dataclass(frozen=True)
class Reference:
    source_path: str
    # In Markdown, the first line of the enclosing paragraph or table row.
    line_number: int
    target_path: str
    anchor: str


@dataclass
class Document:
    anchors: set[str] = field(default_factory=set)
    references: list[Reference] = field(default_factory=list)

    def add_heading(self, text: str) -> None:
        """Adds the anchor that GitHub generates for `text`. A repeated heading gets the suffix -1, -2 and so on."""
        anchor = slug = re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")
        repeat_count = 0
        while anchor in self.anchors:
            repeat_count += 1
            anchor = f"{slug}-{repeat_count}"
        self.anchors.add(anchor)

    def add_link(self, source_path: str, line_number: int, url: str) -> None:
        """Adds a reference unless `url` is external."""
        parts = urlsplit(url)
        if parts.scheme or parts.netloc:
            return
        target_path = source_path
        if parts.path:
            joined_path = posixpath.join(posixpath.dirname(source_path), unquote(parts.path))
            target_path = posixpath.normpath(joined_path.lstrip("/"))
        self.references.append(Reference(source_path, line_number, target_path, unquote(parts.fragment)))


def parse_document(path: str, text: str) -> Document:
    document = Document()
    tokens = MarkdownIt("commonmark").enable("table").parse(text)
    line_number = 1
    for index, token in enumerate(tokens):
        if token.map:
            line_number = token.map[0] + 1
        children = token.children or []
        if index > 0 and tokens[index - 1].type == "heading_open":
            document.add_heading("".join(child.content for child in children if child.type in ("text", "code_inline")))
        for child in [token, *children]:
            if child.type in ("link_open", "image"):
                document.add_link(path, line_number, str(child.attrs["src" if child.type == "image" else "href"]))
            elif child.type in ("html_block", "html_inline"):
                document.anchors.update(HTML_ANCHOR_PATTERN.findall(child.content))
    return document


def find_mentions(path: str, text: str) -> Iterator[Reference]:
    for line_number, line in enumerate(text.split("\n"), start=1):
        for match in MENTION_PATTERN.finditer(line):
            yield Reference(path, line_number, match[1], match[2] or "")


def list_tracked_files(root: Path) -> list[str]:
    """Returns the paths in Git's index that exist in the working tree."""
    output = subprocess.check_output(["git", "ls-files", "-z"], cwd=root, text=True)
    return [path for path in output.split("\0") if (root / path).is_file()]


def find_errors(root: Path) -> list[str]:
    paths = list_tracked_files(root)
    targets = {*paths, *(str(parent) for path in paths for parent in PurePosixPath(path).parents)}
    documents: dict[str, Document] = {}
    references: list[Reference] = []
    for path in paths:
        text = (root / path).read_text(encoding="utf-8", errors="replace")
        if path.endswith(".md"):
            documents[path] = parse_document(path, text)
            references += documents[path].references
        elif "\0" not in text:
            references += find_mentions(path, text)

    errors = []
    for reference in references:
        location = f"{reference.source_path}:{reference.line_number}"
        target = documents.get(reference.target_path)
        if reference.target_path not in targets:
            errors.append(f"{location}: {reference.target_path} is not a tracked file or directory")
        elif reference.anchor and target and reference.anchor not in target.anchors:
            errors.append(f"{location}: {reference.target_path} has no anchor #{reference.anchor}")

    indexed_paths = {reference.target_path for reference in references if reference.source_path == INDEX_PATH}
    errors += [
        f"{INDEX_PATH}: no link to the decision {path}"
        for path in documents
        if path.startswith(DECISION_DIRECTORY) and path not in indexed_paths
    ]
    return errors


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "root", nargs="?", type=Path, default=Path(__file__).resolve().parents[1], help="default: this repository"
    )
    errors = find_errors(parser.parse_args().root)
    for error in errors:
        print(error)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
