"""A real `micmesh host`, and Chromiums that stand for phones, each with a file as its microphone."""

import asyncio
import os
import re
from contextlib import asynccontextmanager, contextmanager, suppress

import psutil
import soundfile
from playwright.async_api import async_playwright

from micmesh import vital
from micmesh.common import RATE_HZ, InputError
from micmesh.proxy.programs import MICMESH
from tests.field import hosts
from tests.patience import PatientClient
from tests.phones.bench import GIVE_UP_S, eventually
from tests.proxy.chromium import CHROMIUM

_FLAGS = ["--disable-gpu", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
# The file begins to play when the microphone is opened, so that has to be at the right moment.
ON_CUE = """const open = navigator.mediaDevices?.getUserMedia.bind(navigator.mediaDevices);
if (open) navigator.mediaDevices.getUserMedia = async (wish) => {
  const warm = await open(wish);
  warm.getTracks()[0].stop();
  await new Promise((due) => setTimeout(due, Math.max(0, 1000 * sessionStorage.cue - Date.now())));
  return (window.stream = await open(wish));
}"""


class Host:
    def __init__(self, process):
        self.process, self.said = process, ""

    async def read(self):
        async for line in self.process.stdout:
            self.said += line.decode()

    async def link(self, key):
        """The last that it has printed with that key."""
        return (await eventually(lambda: re.findall(rf"http\S+#{key}=\S+", self.said)))[-1]

    async def ask(self, method, *path, body=None):
        return await self.owner.request(method, "rooms", "main", *path, body=body)

    async def captions_link(self):
        return (await self.ask("GET", "meetings", "current", "invitation"))["url"]

    async def shows(self, resource, condition):
        async def look():
            with suppress(InputError):
                self.seen = await self.ask("GET", *resource.split("/"))
                return condition(self.seen) or await asyncio.sleep(0.2)

        try:
            await eventually(look)
        except TimeoutError:
            raise AssertionError(f"{resource}: {self.seen}\n{self.said}") from None
        return self.seen


@asynccontextmanager
async def host(disk, *options, **how):
    os.environ.setdefault("MICMESH_RECOGNISER", "moonshine")  # nothing can be downloaded in there
    with hosts.loopback():
        words = [*MICMESH, "host", "--interface=lo", f"--disk={disk}", *options]
        it = Host(await asyncio.create_subprocess_exec(*words, stdout=asyncio.subprocess.PIPE, **how))
        try:
            async with vital.alongside(it.read()):
                it.token = (await it.link("token")).partition("=")[2]
                it.owner = PatientClient("http://127.0.0.1:8700", it.token)
                yield it
        finally:
            it.process.terminate()
            await it.process.communicate()


class Phone:
    def __init__(self, chromium, page, file):
        self.chromium, self.page, self._file = chromium, page, file

    async def cue(self, sound, at=0.0):
        """For the next time that its microphone is opened, which waits until that Unix time."""
        soundfile.write(self._file, sound, RATE_HZ, "PCM_16")
        await self.page.evaluate(f"sessionStorage.cue = {at}")

    async def press(self, button):
        await self.page.get_by_role("button", name=button).click()

    async def shows(self, state):
        await self.page.locator(f"main[data-state={state}]").wait_for()

    @asynccontextmanager
    async def frozen(self):
        """All of the browser but its audio service, which stands for the hardware, and so for the passing of time."""
        listed = await (await self.chromium.new_browser_cdp_session()).send("SystemInfo.getProcessInfo")
        processes = [psutil.Process(it["id"]) for it in listed["processInfo"] if "audio" not in it["type"].lower()]
        with suspended(processes):
            yield


@contextmanager
def suspended(processes):
    try:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.suspend()
        yield
    finally:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()


def flags_for(microphone):
    return [*_FLAGS, "--use-fake-device-for-media-stream", f"--use-file-for-fake-audio-capture={microphone}"]


@asynccontextmanager
async def browsers(folder):
    """Gives a function that starts one more, at a link. Each accepts the host's certificate, as a person would."""
    started, errors = [], []

    async def start(link, script="", permissions=("microphone",)):
        file = folder / f"microphone-{len(started)}.wav"
        soundfile.write(file, [0.0], RATE_HZ, "PCM_16")
        flags = flags_for(file)
        started.append(chromium := await playwright.chromium.launch(executable_path=CHROMIUM, args=flags))
        context = await chromium.new_context(ignore_https_errors=True)
        await context.grant_permissions([*permissions])
        context.set_default_timeout(1000 * GIVE_UP_S)
        context.on("weberror", lambda it: errors.append(it.error.stack))
        await context.add_init_script(f"{ON_CUE};{script}")
        await (page := await context.new_page()).goto(link)
        return Phone(chromium, page, file)

    async with async_playwright() as playwright:
        try:
            yield start
        finally:
            await asyncio.gather(*(it.close() for it in started))
    assert not errors, errors
