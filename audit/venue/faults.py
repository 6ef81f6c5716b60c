"""Faults of the venue's own machines. Three decks are dealt side by side, so their faults overlap by chance."""

import asyncio
import shutil
import signal
from random import Random

from audit.clock import now
from audit.venue.site import Site

# Each has what is done, the kind of part, and how many of them.
_Card = tuple[str, str, int]
_SERVING: list[_Card] = [
    *((do, "proxy", 1) for do in ("kill", "freeze", "freeze", "wipe", "roll back")),
    *((do, "captioner", count) for do in ("kill", "freeze") for count in (1, 2)),
    ("kill", "proxy", 2),
]
_KEEPING: list[_Card] = [
    *((do, "archive", 1) for do in ("kill", "freeze", "wipe", "roll back")),
    *(("unmount", "store", count) for count in (1, 3)),
    ("kill", "archive", 3),
]
_HEARING: list[_Card] = [(do, kind, 1) for do in ("kill", "freeze") for kind in ("gateway", "node", "bridge")]
_AGE_S = 10  # of the copy to which a disk is rolled back


async def strike_until(site: Site, last_at: float, seed: int) -> None:
    async def deal(deck: list[_Card], rest_s: float) -> None:
        random = Random(f"{seed} {deck}")
        while True:
            for do, kind, count in random.sample(deck, len(deck)):
                among = [f"store-{n}" for n in range(3)] if kind == "store" else sorted(site.parts)
                if names := [it for it in among if it.startswith(kind)]:
                    await asyncio.sleep(min(random.uniform(0.5, 1.5) * rest_s, last_at - now()))
                    if now() >= last_at - 1:
                        return
                    for_s = random.choice([1, 3, 6, 12])
                    await asyncio.gather(*(strike(site, do, it, for_s) for it in random.sample(names, count)))

    await asyncio.gather(deal(_SERVING, 12), deal(_KEEPING, 20), deal(_HEARING, 40))


async def strike(site: Site, do: str, name: str, for_s: float) -> None:
    """An archive server's disk is wiped or rolled back together with its store."""
    folders = [site.disks / it for it in {name, name.replace("archive", "store")}]
    if do == "roll back":
        site.parts[name].send(signal.SIGSTOP)
        for folder in folders:
            await (await asyncio.create_subprocess_exec("cp", "-a", folder, folder.with_suffix(".old"))).wait()
        site.parts[name].send(signal.SIGCONT)
        await asyncio.sleep(_AGE_S)
    at = now()
    if do == "unmount":
        away = folders[0].rename(folders[0].with_suffix(".away"))
        await asyncio.sleep(for_s)
        away.rename(folders[0])
    elif do == "freeze":
        site.parts[name].send(signal.SIGSTOP)
        await asyncio.sleep(for_s)
        site.parts[name].send(signal.SIGCONT)
    else:
        site.parts[name].kill()
        await asyncio.sleep(for_s)
        for folder in folders if do != "kill" else ():
            shutil.rmtree(folder)
            folder.mkdir()
            if do == "roll back":
                folder.with_suffix(".old").rename(folder)
        site.parts[name].start()
    site.log.note("fault", do=do, part=name, at=at, until=now())
