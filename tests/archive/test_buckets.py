"""What a bucket is assumed to do, against a small service that answers as S3 does."""

import asyncio
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import AsyncMock, Mock
from urllib.parse import parse_qsl, urlsplit

import pytest

from micmesh.archive.tiers.requests import Reply, Sweep
from micmesh.archive.tiers.service import _Room
from micmesh.archive.tiers.store import Bucket, StoreError
from tests.archive.tiered import S3_SECRETS

_OBJECT = "<Contents><Key>{}</Key><Size>1</Size><LastModified>2027-01-04T09:30:00Z</LastModified></Contents>"


class Service(BaseHTTPRequestHandler):
    """It lists one object to a page."""

    def do_PUT(self):
        self.server.objects[self._key] = self.rfile.read(int(self.headers["Content-Length"]))
        self._answer(200)

    def do_DELETE(self):
        if self.server.fault != "404 at a deletion":
            self.server.objects.pop(self._key, None)
        self._answer(404 if "404" in self.server.fault else 204)

    def do_GET(self):
        query = dict(parse_qsl(urlsplit(self.path).query))
        if "list-type" in query:
            first, *rest = [it for it in sorted(self.server.objects) if it > query.get("continuation-token", "")] or [
                ""
            ]
            more = f"<NextContinuationToken>{first}</NextContinuationToken>" * bool(rest)
            self._answer(200, f"<ListBucketResult>{_OBJECT.format(first) * bool(first)}{more}</ListBucketResult>")
        elif "versionId" in query and self.server.fault == "versioning, and no right to read versions":
            self._answer(403)
        else:
            self._answer(200 if "versionId" in query and self.server.fault == "versioning" else 404)

    @property
    def _key(self):
        return self.path.removeprefix("/sound/")

    def _answer(self, status, body=""):
        self.send_response(status)
        for name, value in {"ETag": '"1"', "x-amz-version-id": "7", "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body.encode())


@pytest.fixture
def service(monkeypatch):
    for name, value in S3_SECRETS.items():
        monkeypatch.setenv(name, value)
    with ThreadingHTTPServer(("127.0.0.1", 0), Service) as service:
        service.objects, service.fault = {}, ""
        service.bucket = Bucket(f"http://127.0.0.1:{service.server_port}/sound")
        threading.Thread(target=service.serve_forever, args=(0.01,)).start()
        yield service
        service.shutdown()


def test_a_listing_has_every_page(service):
    for name in "abc":
        asyncio.run(service.bucket.put(f"fir/1/{name}", b"sound"))
    assert asyncio.run(service.bucket.names("fir/1")) == [*"abc"]


def test_a_404_is_a_deletion_only_if_the_object_is_gone(service):
    service.objects["fir/1/a"], service.fault = b"sound", "404 at a deletion"
    asyncio.run(service.bucket.delete("fir/1/b"))
    with pytest.raises(StoreError):
        asyncio.run(service.bucket.delete("fir/1/a"))


@pytest.mark.parametrize("fault", ["versioning", "versioning, and no right to read versions"])
def test_a_bucket_that_keeps_what_is_deleted_is_given_no_sound(service, fault):
    service.fault = fault
    with pytest.raises(StoreError, match="versioning"):
        asyncio.run(service.bucket.put("fir/1/a", b"sound"))
    assert not service.objects


@pytest.mark.parametrize("fault", ["", "versioning"])
def test_no_sweep_of_such_a_bucket_is_called_done(service, fault, tmp_path):
    room = _Room(Mock(settings=Mock(token=None, folder=tmp_path, store=Mock(unchecked=service.bucket))), "fir")
    asyncio.run(service.bucket.put("fir/1/a", b"sound"))  # so it has just passed a trial
    service.fault, room._mover.answer = fault, AsyncMock(return_value=Reply())
    problem = asyncio.run(room._work("1", Sweep([], []), is_trusted=True)).problem
    assert fault in problem and bool(problem) == bool(fault)
