"""The tests' own hosts. If their probe fails by chance, a worker skips every test that needs a network."""

import time

import pytest

from tests.field import hosts


def test_a_host_with_no_process_lasts_until_it_is_on_the_switch(monkeypatch):
    def slow_ip(*commands):
        time.sleep(0.2 * ("master" in commands[0]))  # in which Linux removes a network that nothing holds
        ip(*commands)

    if reason := hosts.why_no_namespaces():
        pytest.skip(reason)
    ip = hosts.ip
    monkeypatch.setattr(hosts, "ip", slow_ip)
    with hosts.switch(), hosts.host(1):
        pass
