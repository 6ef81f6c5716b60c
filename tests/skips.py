"""A pytest plug-in for .ci/run: a test that skips fails instead, unless .ci/skips.txt lists its reason."""

from pathlib import Path

import pytest

_LINES = (Path(__file__).parents[1] / ".ci/skips.txt").read_text().splitlines()
_LISTED = [it for it in _LINES if it and not it.startswith("#")]


def _judged(report):
    if report.skipped and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2].removeprefix("Skipped: ")
        if not reason.startswith(tuple(_LISTED)):
            report.outcome, report.longrepr = "failed", f"It skipped, and .ci/skips.txt does not list why: {reason}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return _judged((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return _judged((yield))
