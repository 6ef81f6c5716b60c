"""Counts the pages of journal/bugs by state, and writes their index anew: `python -m tests.bug_pages`."""

import re
from pathlib import Path

FOLDER = Path(__file__).parents[1] / "journal/bugs"
STATES = {"open": "Open", "partly fixed": "Partly fixed", "closed": "Closed, not reproduced", "fixed": "Fixed"}


def rows_by_state():
    rows = {state: [] for state in STATES}
    for page in sorted(FOLDER.glob("*-*.md"), key=lambda it: re.sub(r"\d+", lambda n: n[0].zfill(4), it.name)):
        text = page.read_text()
        id, title = re.match(r"# (.*?): (.*)", text).groups()
        state = re.search(rf"^State: ({'|'.join(STATES)})", text, re.MULTILINE)[1]
        rows[state].append(f"| [{id}]({page.name}) | {title} |\n")
    return rows


if __name__ == "__main__":
    index = (FOLDER / "README.md").read_text().partition("\n## ")[0]
    for state, rows in rows_by_state().items():
        print(f"{len(rows):4} {state}")
        index += f"\n## {STATES[state]}: {len(rows)}\n\n| Id | What happened |\n|---|---|\n{''.join(rows)}"
    (FOLDER / "README.md").write_text(index)
