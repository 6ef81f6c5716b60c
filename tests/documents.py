"""Finds the links, headings and examples in the project's Markdown files."""

import re
import shlex
from functools import cache
from itertools import dropwhile, groupby
from pathlib import Path

from markdown_it import MarkdownIt

from micmesh.client.failover import DEFAULT_URL

ROOT = Path(__file__).parents[1]
GUIDES = [ROOT / "README.md", ROOT / "CONTRIBUTING.md", *sorted(ROOT.glob("docs/**/*.md"))]
# These may quote the commands of earlier versions, so only their links are checked.
RECORDS = [ROOT / "CHANGELOG.md", *sorted(ROOT.glob("journal/**/*.md")), *sorted(ROOT.glob("audit/*.md"))]


@cache
def tokens(page):
    blocks = MarkdownIt().enable("table").parse(page.read_text())
    return [token for block in blocks for token in (block, *(block.children or ()))]


def links(page):
    return [it.attrs.get("href") or it.attrs["src"] for it in tokens(page) if it.type in ("link_open", "image")]


def anchors(page):
    """As GitHub makes them from the headings."""
    titles = (tokens(page)[at + 1] for at, it in enumerate(tokens(page)) if it.type == "heading_open")
    texts = ("".join(part.content for part in title.children) for title in titles)
    return {re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in texts}


def code_blocks(page, *languages):
    return [it.content for it in tokens(page) if it.type in ("fence", "code_block") and it.info in languages]


def python_examples(needs):
    """Those that need a "venue", a "recording" or "nothing". Each kind has a test that runs it."""

    def needed_by(code):
        if DEFAULT_URL.removeprefix("http://") in code:
            return "venue"
        return "recording" if "meeting.wav" in code else "nothing"

    found = {code: None for page in GUIDES for code in code_blocks(page, "python") if needed_by(code) == needs}
    assert found, needs
    return list(found)


def commands_in(script):
    """The arguments of each `micmesh` in a shell script or a console's transcript."""
    for line in script.replace("\\\n", " ").splitlines():
        if "micmesh " not in line:
            continue
        lexer = shlex.shlex(line, posix=True, punctuation_chars=True)
        lexer.whitespace_split = True
        for _, words in groupby(lexer, lambda word: word in ("|", "&", "&&", ";", ">", "<")):
            program, *arguments = [*dropwhile(re.compile(r"\w*\$$|\w+=").match, words)] or [""]  # prompt, variables
            if program in ("micmesh", ".venv/bin/micmesh"):
                yield arguments


def commands(page):
    return [words for script in code_blocks(page, "sh", "console", "") for words in commands_in(script)]
