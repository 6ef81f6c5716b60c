"""The check of the documents' figures finds each on its page, and fails on a planted one. It times nothing here."""

import pytest

from audit.figures import COMMANDS, main
from benchmarks.features.__main__ import LIVE, ONCE, READING, Stopwatch

DELAY = "rooms=100 pieces_a_s=6200 broken={} cores=0.7+0.14 p50_ms=0.20 p99_ms={} p99.9_ms=9.0 worst_ms=30"


def test_each_figure_is_on_its_page_once():
    assert all(it.stated > 0 for figures in COMMANDS.values() for it in figures)


@pytest.mark.parametrize(
    ("output", "status"), [(DELAY.format(0, 2.0), 0), (DELAY.format(0, 4.5), 1), (DELAY.format(1, 2.0), 1), ("", 1)]
)
def test_a_proxy_that_is_slower_than_its_figure_or_breaks_a_listener_is_caught(output, status):
    assert main(["--tls"], lambda _: output) == status


@pytest.mark.parametrize("slow", ["", "Command", "Http", "Python", "Pages"])
def test_a_slow_cell_of_the_benchmarks_own_table_is_caught(slow, capsys):
    watch = Stopwatch()
    for feature in (*LIVE, *READING, *ONCE):
        for interface in ("Command", "Http", "Python", "Pages"):
            watch._times_s[feature][interface].append(9 if (feature, interface) == ("mute", slow) else 0.01)
    watch.print_table()
    table = capsys.readouterr().out
    assert main(["features"], lambda _: table) == bool(slow)
    assert capsys.readouterr().out.count("BROKEN Mute") == bool(slow)


def test_words_that_name_no_command_do_not_pass():
    assert main(["nothing"]) == 1
