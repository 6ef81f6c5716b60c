"""Staff give orders at two proxies whose cables come and go. In the end the room must follow the last of them."""

from random import Random

import pytest

from tests.orders.holders import Holder, World

pytestmark = pytest.mark.virtual

_STEPS = 22
_PAUSES_S = 0.2, 1, 1, 2, 5, 12


class Proxy(Holder):
    def __init__(self, world, gateway, archive):
        super().__init__(world, 0.0)
        self.gateway, self.archive, self.reaches = gateway, archive, [gateway, archive]

    def step(self):
        for holder in self.reaches:
            self.meet(holder)
        if self.reaches:
            self.giver.reconcile(with_a_gateway=self.gateway in self.reaches)
        for holder in self.reaches:
            self.meet(holder)

    def order(self, random):
        """One that its page offers. Returns whether that is to listen."""
        ledger, giver = self.ledger, self.giver
        shown = ledger.meeting(giver.in_effect)
        if ledger.latest and not (ledger.is_contested and shown.state != "closed"):
            shown = self.meeting
        if listens := shown.state != "open" and random.random() < 0.7:
            giver.unmute(shown) if shown.state == "muted" else giver.open(None, None)
        elif shown.state == "closed":
            giver.stop_whatever_listens()
        else:
            giver.stop(shown, closes=random.random() < 0.5)
        self.step()
        return listens


def play(seed):
    """Returns whether the last order was to listen, whether the room listens, and the steps."""
    random, world, told, is_to_listen = Random(seed), World(), [], False
    gateway, archive = world.gateway(1), world.holder()
    proxies = [Proxy(world, gateway, archive) for _ in range(2)]

    def wait(seconds):
        for _ in range(max(round(seconds), 1)):
            world.now += min(seconds, 1)
            for proxy in proxies:
                proxy.step()

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("secrets.token_hex", lambda size, names=Random(seed): names.randbytes(size).hex())  # noqa: B008
        for _ in range(random.randint(4, _STEPS)):
            proxy, step = random.choice(proxies), random.choices(["order", "cables", "restart"], [5, 3, 1])[0]
            if step == "order":
                is_to_listen = proxy.order(Random(random.random()))
            elif step == "cables":
                proxy.reaches = random.choice([[], [], [archive], [gateway], [gateway, archive], [gateway, archive]])
            else:
                proxy.restart()
                proxy.giver.recall()
            reaches = ["gateway" if it is gateway else "archive" for it in proxy.reaches]
            told.append(f"{world.now:.1f} proxy {proxies.index(proxy)} {reaches}: {step}, to listen: {is_to_listen}")
            wait(random.choice(_PAUSES_S))
        for proxy in random.sample(proxies, 2):
            proxy.reaches = [gateway, archive]
            wait(random.choice(_PAUSES_S))
        wait(15)
    return is_to_listen, gateway.ledger.latest is not None and gateway.meeting.state == "open", told


@pytest.mark.slow
@pytest.mark.parametrize("first", [0, 1300])
def test_the_room_does_not_listen_if_the_last_order_was_a_stop(first):
    for seed in range(first, first + 50):
        is_to_listen, listens, told = play(seed)
        assert is_to_listen or not listens, "\n".join([f"seed {seed}", *told])
