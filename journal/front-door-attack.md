*Current.*

# The front door, attacked by someone who did not write it

The target was `micmesh host` at 877c6a4, on a loopback of its own, with five piped sound cards (`tests/field/piped_cards`)
and two simulated talkers. Each attack was made once, with throwaway scripts, on a busy machine. `M` is a meeting's address,
as in [docs/reference/http-api.md](../docs/reference/http-api.md#meetings).

## Found and mended

| What | How to see it | The test that failed |
|---|---|---|
| Plain PCM could not be had for any real stream. The router's pattern allowed no hyphen, and every id has one; the tests' ids had none. | `GET /v1/rooms/main/streams/4296681269-ikpyf455v2/pcm` gave 404. | `test_one_stream_comes_as_plain_pcm_over_a_websocket` |
| An export outlived its token and an erasure. | Ask for `M/export`. After 3 s revoke its token and erase a talker. Five seconds later the ZIP file came, with that talker's sound, name and words. | `test_an_export_is_withheld_if_its_token_or_its_sound_goes_while_it_is_made` |
| Erasing held up the room's other orders, for as long as the disks took to sweep. Now only the tombstones are waited for. | `DELETE M/talkers/1` took 30 s for a meeting of 140 s. | `test_a_long_sweep_of_the_disks_holds_up_no_other_order` |
| Each start of `micmesh host` made another owner's token, and People listed none. It had no TLS. | `GET /v1/tokens` | `test_with_a_certificate_the_printed_link_has_tls_and_is_revoked_under_people` |
| A revoked owner's links lived on. Now a token names its makers, so that a request that is in flight at the revocation gains nothing. | An owner's token for 15 minutes made one for 366 days. | `test_no_link_outlives_the_token_that_made_it` |
| Any link signed a browser out. | Open `/#token=junk`. | `test_an_archivist_is_let_in_by_a_link_works_on_a_meeting_and_is_shut_out` |
| Titles kept U+202E, which reverses the text after it, and a token's `who` kept control characters. | | `test_no_title_or_name_can_reorder_the_text_around_it` |
| api.md had the marks of a merge conflict. | | |

## What held

- **Roles.** 39 requests by 9 kinds of caller gave the table in access.md. An owner of one room can make no token.
  The attendees' port served none of them but captions, and the gateway's own port refused an owner's token for all.
- **Tokens.** Seven forgeries got 401, and the eleventh guess 429. Revoking ended a live feed, captions and Ogg within 0.2 s.
  A new `audio` token got no frame from before it was issued. The owner's was in no log, and the access log is 0600.
- **Codes.** A new code ended a reader in 0.5 s, with 4401. The old code, and a closed meeting's, got 401.
- **Nonsense.** 31 odd targets on both ports, 7 bad framings and 12 odd bodies gave no 500 and no logged failure.
- **Floods.** With 1,100 readers, a flood of pings, a flood of requests and 900 bare connections at once, a frame took
  1.3 ms from the gateway to a client (median; 7.5 ms at the 99th percentile), against 1.1 and 5.4 ms without.
  All five nodes confirmed a mute in 0.05 s, and no frame of the mute came, live or from history.
- **The lobby.** The deeply nested datagram raised `enrolment_attacked`, and a later revocation's roster still reached every
  node. A node with a false key was not listed.
- **Erasure.** History had no frame of the talker or of their moments, both talkers' clips of such a moment were silent, and
  a new attendee got none of the earlier lines. Live frames were not delayed meanwhile.
- **Markup** in a title and a name ran on none of six pages in Chromium. The export escapes it in WebVTT and in file names.

## Not tried

TLS, WHEP, several rooms, a limit of 1,024 files, crowding out a roster's parts, listening with a revoked node's key, a rogue
gateway, a mute with a node cut off, the talker numbers of `micmesh captions`, and what remains of an erased voice in real rooms.

## A second attack

Someone else, who had not read the above, attacked `micmesh host` at 33508d8 with six piped cards and two talkers, and
again with TLS at cce0e4e, which has the mends. Each attack was made once, with throwaway scripts, on a busy machine.

| What did not hold | How it showed | Its test has |
|---|---|---|
| A request outlived its token, which was checked before the body was awaited. | 25 s after being revoked, a staff member sent two bodies that they had held back. One opened a meeting, and the other enrolled a node of their own. | `begun_before_a_revocation` |
| Erasing a talker again erased everyone, back to the start: the frames that the first order had taken counted as speech not yet saved. | The other talker had 298 frames left, and then none. Now 242 stay 242. | `erasing_a_talker_again` |
| A stranger's small request stopped the process that copies live frames. | A gzipped body of 16 kB took 52 ms of CPU, and a path of 16,000 parts 55 ms. A plain request took 0.5. | `ask_for_much_work` |
| An `audio` token could fill the access log, and an unknown charset got a 500. | 500 abandoned WHEP offers wrote 500 lines. | `offers_cannot_flood` |
| A browser was free to cache transcripts and exports, where no erasure reaches. | They had no `Cache-Control`. | `keeps_an_answer` |
| A server with no secret answered another site's `<audio>`, which sends no `Origin`. | Shown with the headers alone, and not in a browser. | `another_web_site` |

Mended since, each with a test: a clip that waited its turn was sent after its token was revoked; one `audio` token could take
all of a room's outputs; a link with a lesser token replaced the owner's sign-in; and `micmesh host` sent the venue's secret to
another user who had taken port 8700. Left open:

- That user can still win a race for a port while a part of the host starts. docs/manual/room.md says so.
- An `Expect` header that is not UTF-8 gets a 500 from aiohttp, which is not logged.

What held: 37 routes for four callers with few rights or none; 6,000 mangled requests on both ports, but for that 500; eight
paths that climb or hide; markup and `../` in a name, in the export. Both ports refused plain HTTP and TLS 1.1. A new code ended
a phone's feed. A mute named a paused node until it woke, and history had no frame of the mute. No frame of an erased
moment came from history, plain or clear, and its captions left the phone.

The first attack's five findings are closed. A clip came while an erasure was still being swept, and revoking an owner
ended the WHEP session of their invitee's invitee in 0.3 s. The other three were checked by their tests and by reading.
Not tried: 1,100 readers, the lobby, several rooms, and markup in a browser.
