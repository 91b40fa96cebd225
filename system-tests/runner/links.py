"""Finds dead relative links and anchors in the manual. It opens no URL."""
import collections
import pathlib
import re
import urllib.parse

from .paths import ROOT_DIRECTORY

PAGE_PATTERNS = ["*.md", "docs/**/*.md", "journal/README.md"]
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
# The first alternative consumes code spans, whose text is no link.
CODE_SPAN_OR_LINK = re.compile(r"`[^`\n]*`|\]\((?P<target>[^)\s]+)[^)]*\)")
HEADING = re.compile(r"^#+ +(.*\S)", re.MULTILINE)


def list_manual_pages() -> list[pathlib.Path]:
    return sorted(path for pattern in PAGE_PATTERNS for path in ROOT_DIRECTORY.glob(pattern))


def remove_code_blocks(text: str) -> str:
    """Keeps the line numbers of the remaining text."""
    return CODE_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), text)


def list_anchors(text: str) -> set[str]:
    """Returns the anchors that GitHub derives from the headings. Repeated headings get the suffixes -1, -2 and so on."""
    counts = collections.Counter(re.sub(r"\]\([^)]*\)|[^\w -]", "", heading).lower().replace(" ", "-")
                                 for heading in HEADING.findall(remove_code_blocks(text)))
    return {f"{anchor}-{index}" if index else anchor for anchor, count in counts.items() for index in range(count)}


def list_dead_links(pages: list[pathlib.Path]) -> list[str]:
    problems = []
    for page in pages:
        text = remove_code_blocks(page.read_text(encoding="utf-8"))
        for link in CODE_SPAN_OR_LINK.finditer(text):
            url = urllib.parse.urlsplit(link["target"] or "")
            if not link["target"] or url.scheme or url.netloc:
                continue
            path = page.parent / urllib.parse.unquote(url.path) if url.path else page
            line_number = text.count("\n", 0, link.start()) + 1
            location = f"{page}:{line_number}: {link['target']}"
            if not path.exists():
                problems.append(f"{location}: no such file")
            elif url.fragment and path.suffix == ".md" and url.fragment not in list_anchors(path.read_text(encoding="utf-8")):
                problems.append(f"{location}: no such heading")
    return problems
