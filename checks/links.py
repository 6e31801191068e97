"""Finds the links in Markdown files that lead to no file or heading."""
import os
import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path


def broken(root: Path) -> list[str]:
    """Each broken link in the pages below a folder, as "PAGE: TARGET"."""
    return sorted(
        f"{page.relative_to(root)}: {target}"
        for page in pages(root)
        for target in targets(page)
        if not exists(page, target)
    )


def pages(root: Path) -> Iterator[Path]:
    for folder, folders, files in os.walk(root):
        folders[:] = [name for name in folders if name != "target" and not name.startswith(".")]
        yield from (Path(folder, name) for name in files if name.endswith(".md"))


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(encoding="utf-8"), flags=re.DOTALL | re.MULTILINE)


def targets(page: Path) -> list[str]:
    """Where a page links to, but for other sites."""
    return re.findall(r"\]\(([^():\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))


@cache
def anchors(page: Path) -> set[str]:
    """A page's headings, as GitHub spells them in a link."""
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def exists(page: Path, target: str) -> bool:
    path, _, anchor = target.partition("#")
    file = (page.parent / path).resolve() if path else page
    return file.exists() and (not anchor or file.suffix != ".md" or anchor in anchors(file))
