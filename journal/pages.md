# Pages that take typing

**The problem.** A day's use in Chromium, with real key presses, found 21 faults in the pages. The worst was that nobody could
type a talker's name: a key handler returned false. The tests passed, since their driver inserted text without pressing keys,
replaced `confirm`, and called `onchange` by hand.

Most faults were of five kinds. Each kind got one rule, in `proxy/page/controls.js`, `frame.js` or `api.js`.

| Kind | Faults | The rule | What else was considered |
|---|---|---|---|
| A redraw takes a field | A save rebuilt every row. A stale status, an ended stream and a break in the network each removed a name that was being typed. | Lists are redrawn by key, in place. A row whose field has the focus, or unsaved text, is neither moved nor removed. A name is sent again until the server answers. | Skipping the redraw while anything has the focus, as the list of nodes did for 10 s. That leaves old facts on the screen. A framework would give keyed lists, but not the rest, and needs a build step. |
| An action runs twice | Two links for one double click, and "close it first". | A control is busy until its action is over, and the second click of a double click is dropped. Mute is exempt from both. | Being busy is not enough alone: the server can answer between the two clicks, and **End** then lies where **Open a meeting** was. |
| A question is asked in steps | Cancel, at the second question, still erased. | One dialog of the page's own, with every choice in it. Nothing is sent before its button. | The browser's `confirm` has two answers only, and stops the page's timers, so "Muted" could grow old behind it. |
| A page never looks again | A dead QR code, a revoked colleague's titles, a deleted meeting's **Export**. | Every page keeps asking. A refusal clears it; silence only adds a notice. | |
| An old answer undoes a new order | A status that was asked for before an unmute said "Muted" after it. This was found by reading. | An answer that an order has overtaken is asked for again. | |

A menu that acts on `change` cannot be used with arrow keys, which change it at each press. So merging and moving are buttons now,
with the menu in their question.

**A search in 10,000 lines** took 6.6 s to type, in one run. Waiting for a pause in the typing made that 37 s, since Chromium renumbers a list for
each item that is hidden, and now nearly all were hidden at once. With the lines no longer drawn as list items it takes 0.7 s.

**The tests** use Playwright and the system's Chromium. Its `wait_for_function` needs `eval`, which the pages' content policy forbids, so the
tests poll with `evaluate` and leave the policy on. `tests/proxy/test_keyboard.py` runs a whole meeting with no mouse.

## A node that is marked as off

One flat battery left every mute of its room unconfirmed. Staff can now say that they have seen it to be off.

| Where the mark is kept | |
|---|---|
| In the signed roster, or on a disk | It would outlive a restart. But the node may have been switched on while that gateway was away, and then gone out of reach. A stored mark would confirm a mute that it never heard. |
| In the proxy | The proxy learns of nodes by polling, so it could miss one that was heard briefly. |
| **In the gateway's memory** | Any authentic datagram or hello of that node removes it. A restart or a takeover loses it, which errs towards "not confirmed". |

The cost is that staff mark a node again after a takeover. Orders still ask a marked node to answer, since in a crowded room it sends nothing else.
