*Current,* but for live connections: see [two-paths.md](two-paths.md).

# Several proxies

[docs/internals/proxies.md](../docs/internals/proxies.md) has the rules and the figures.

## The problem

The one proxy was the venue's single point of failure. [Orders as facts](orders.md) made its folder dispensable, but a spare had to be
started by hand, and every client knew one address. A proxy that loses power sends no reset, so a client must judge silence.

## How a client finds a proxy that works

Only the last was built.

| Option | Why not, or why |
|---|---|
| A floating address, or a load balancer | It works, and `GET /ping` serves it. But it is one more thing to run, and a floating address stays with a machine whose proxy hangs. |
| The next address when a connection fails, as HTTP libraries do | The kernel of a hung proxy still accepts connections. |
| A short timeout on each request | An export takes minutes, and a listener is rightly held for 3 s while a gateway restarts. |
| Each order to all proxies at once | Every order would be given twice, and cross itself. |
| Ping the proxy while a request is slow, and leave it only if another answers | Chosen. One rule covers requests, downloads and handshakes. With one address nothing changes. |

A live connection keeps its WebSocket pings, which cost no new connection: 1.5 s of silence with several addresses, and 3 s with one.
The rule exists once in Python and once for the pages. A page cannot choose among a name's addresses, so it needs `--proxies` and CORS.

## An order that is repeated

An order is not idempotent once another has followed it. A repeated `close` of `current` ends the next meeting. Worse, a hung proxy
wakes, reads an unmute that another carried out long ago, and undoes a later mute.

| Option | Why not, or why |
|---|---|
| Never repeat an order | The mute is the request that most needs to get through. |
| Refuse a request that is over a second old | A flood would then refuse mutes. |
| A table of keys that proxies share | They share nothing, and it would need a majority. |
| The key is a note beside the order | Chosen. Whoever knows the one knows the other. It costs one note for each order. |

Where neither proxy can know of the other, both act. So the meeting's id, its code and a token's id follow from the key, and the two merge into one.

**A wrong guess:** that asking the gateway first was enough. A proxy skips that while its gateway is silent, so that a mute is not kept waiting.
On a busy machine the test's late unmute then switched the room on. Now a proxy refuses an unmute that it cannot check.

## What is left

- A reader of captions who moves misses the words of those seconds, unless the other proxy had a reader already. A recogniser at each proxy would double their cost.
- A repeated mute that meets a silent gateway is given again. That errs on the safe side.
- Power was not really cut for the figures. The proxy's processes were stopped, which also sends no reset.
