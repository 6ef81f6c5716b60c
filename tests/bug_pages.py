"""Counts the pages of journal/bugs by state, and writes their index anew: `python -m tests.bug_pages`."""

import re
from collections import Counter, namedtuple
from pathlib import Path

FOLDER = Path(__file__).parents[1] / "journal/bugs"
STATES = {"open": "Open", "partly fixed": "Partly fixed", "closed": "Closed, not reproduced", "fixed": "Fixed"}
Page = namedtuple("Page", "file id title state ids")
# How many of each were listed at 7da82d50, besides those that had a page.
LISTED = dict(AC=16, OR=5, SP=4, SA=5, CO=1, UP=9, OP=3, TR=13, WO=1, ED=10, PG=12, KN=55, WK=63)  # noqa: C408


def ids_in(text):
    """With those within "KN6 to KN8"."""
    spans = re.findall(r"\b([A-Z]{1,2})(\d+)(?: to \1(\d+))?\b", text)
    return {f"{kind}{number}" for kind, first, last in spans for number in range(int(first), int(last or first) + 1)}


def pages():
    for page in sorted(FOLDER.glob("*-*.md"), key=lambda it: re.sub(r"\d+", lambda n: n[0].zfill(4), it.name)):
        text = page.read_text()
        id, title = re.match(r"# (.*?): (.*)", text).groups()
        state = re.search(rf"^State: ({'|'.join(STATES)})", text, re.MULTILINE)[1]
        yield Page(page.name, id, title, state, ids_in(" ".join([id, *re.findall("^Also: .*", text, re.MULTILINE)])))


def lacks():
    """The ids that lack a page, and the bugs that are not fixed and lack an expected failure or a known issue."""
    every, root = [*pages()], FOLDER.parents[1]
    tests = (
        text for it in (root / "tests").rglob("*.py") if "xfail" in (text := it.read_text()) and it != Path(__file__)
    )
    failing = ids_in(" ".join(reason for text in tests for reason in re.findall(r'"([A-Z][\w, ]*): ', text)))
    known = ids_in((root / "docs/known-issues.md").read_text())
    unfixed = [it for it in every if it.state in ("open", "partly fixed")]
    return {
        "a page": [it for it in listed() if not any(it in page.ids for page in every)],
        "an expected failure": [it.id for it in unfixed if not it.ids & failing],
        "a known issue": [it.id for it in unfixed if not it.ids & known],
    }


def listed():
    return [f"{kind}{number}" for kind, count in LISTED.items() for number in range(1, count + 1)]


if __name__ == "__main__":
    index, every = (FOLDER / "README.md").read_text().partition("\n## ")[0], [*pages()]
    worst = {id: state for state in reversed(STATES) for it in every if it.state == state for id in it.ids}
    counts = Counter(map(worst.get, listed()))
    for state, heading in STATES.items():
        rows = [f"| [{it.id}]({it.file}) | {it.title} |\n" for it in every if it.state == state]
        print(f"{state}: {len(rows)} pages, and {counts[state]} of the listed ids")
        index += f"\n## {heading}: {len(rows)}\n\n| Id | What happened |\n|---|---|\n{''.join(rows)}"
    (FOLDER / "README.md").write_text(index)
    for what, ids in lacks().items():
        print(f"{len(ids)} lack {what}:", *ids)
