"""A check-up passes no node that it has not heard to the end."""

import pytest

from tests.gateway.test_doctor import Ward, faults_in


@pytest.mark.slow
@pytest.mark.parametrize("left_s", [6, 2])
def test_a_node_that_dies_during_the_check_is_named(left_s):
    ward = Ward(fault=[{"at_s": 28 - left_s, "target": 7}])
    assert faults_in(ward.examine(28 - ward.world.now_s)) == {"away": [7]}
