"""Plans repeat older links in turn."""

from micmesh.node.coordinator.links import LinkRota


def test_the_links_of_a_gateways_absence_come_round_again_unless_the_plan_is_full():
    links, rota = [(stream + 1, stream) for stream in range(50)], LinkRota()
    plans = [rota.for_a_plan(links, groups=8) for _ in range(11)]
    assert {link for plan in plans for link in plan} == {*links} and max(map(len, plans)) == 12
    assert {plan[-8:] for plan in plans} == {rota.for_a_plan(links, groups=20)} == {(*links[-8:],)}
