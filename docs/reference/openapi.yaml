openapi: 3.1.0
info:
  title: micmesh
  version: "0.5.0"
  description: >
    The reverse proxy's API. live-api.md describes the messages on the WebSockets, and access.md which role may do what.
    Times are Unix seconds.
servers:
  - url: http://127.0.0.1:8700
security:
  - bearer: []
  - query: []
paths:
  /ping:
    get:
      summary: Whether this proxy is alive. A client moves on from one that does not answer it.
      security: []
      parameters:
        - { name: gateway, in: query, allowEmptyValue: true, description: It must also reach a gateway., schema: { type: string } }
      responses:
        "204": { description: It is. }
        "503": { description: "Only with `gateway`: it reaches none." }
  /health:
    get:
      summary: Whether the venue is well. The status is 503, with the same body, only if no gateway answers.
      security: []
      responses:
        "200":
          description: Counts of rooms.
          content:
            application/json:
              schema:
                type: object
                properties:
                  rooms: { type: integer }
                  gateways_up: { type: integer }
                  rooms_in_trouble: { type: integer }
                  alarms: { type: object, description: For each kind of alarm the rooms that have it., additionalProperties: { type: integer } }
  /metrics:
    get:
      summary: Prometheus metrics.
      responses:
        "200": { description: The text format., content: { text/plain: {} } }
        default: &refused { $ref: "#/components/responses/Refused" }
  /v1/rooms:
    get:
      summary: Every room's status, those in trouble first.
      responses:
        "200":
          description: The rooms that the token covers.
          content:
            application/json:
              schema:
                type: object
                properties:
                  rooms: { type: array, items: { $ref: "#/components/schemas/Status" } }
                  meetings: { type: object, additionalProperties: { $ref: "#/components/schemas/Meeting" } }
                  lab: { type: boolean }
                  bridged: { type: array, items: { type: string }, description: The rooms that take phones. }
                  unheard: { type: array, items: { type: string }, description: "The rooms of which this proxy has heard from neither a gateway nor the archive since it started. Their meetings may be missing." }
        default: *refused
  /v1/rooms/{room}/status:
    parameters:
      - &room { name: room, in: path, required: true, schema: { type: string } }
    get:
      summary: One room's status.
      responses:
        "200": { description: Its status., content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } } }
        default: *refused
  /v1/rooms/{room}/live:
    parameters: [*room]
    get:
      summary: Every stream of a room, with labels (WebSocket).
      parameters:
        - { name: from, in: query, description: "STREAM:SEQ,... to resume at; empty for the whole history.", schema: { type: string } }
        - { name: since, in: query, description: "Without from: now, to get a joined event. With from: that event's time, or 0.", schema: { type: string } }
        - { name: forgot, in: query, description: "With since: how many finished streams from leaves out.", schema: { type: integer, minimum: 1 } }
        - { name: unsaved, in: query, description: "With forgot: the Unix time from which saved events of those streams are lacking.", schema: { type: number } }
        - { name: signal, in: query, description: "The clear signal, in place of the streams.", schema: { enum: [clear] } }
      responses: &websocket
        "101": { description: A WebSocket. }
        default: *refused
  /v1/rooms/{room}/streams/{stream}/pcm:
    parameters: [*room, { name: stream, in: path, required: true, schema: { type: string } }]
    get:
      summary: One stream as 16 kHz 16-bit PCM (WebSocket).
      responses: *websocket
  /v1/rooms/{room}/nodes/{node}/pcm:
    parameters: [*room, { name: node, in: path, required: true, schema: { type: integer } }]
    get:
      summary: One node's unfiltered signal as PCM (WebSocket).
      responses: *websocket
  /v1/rooms/{room}/captions:
    parameters: [*room]
    get:
      summary: The open meeting's captions (WebSocket).
      responses: *websocket
  /v1/rooms/{room}/mute:
    parameters: [*room]
    get:
      summary: A line over which the text `mute` mutes the open meeting, also in a flood (WebSocket).
      responses: *websocket
  /v1/rooms/{room}/fleet:
    parameters: [*room]
    get:
      summary: The nodes that should be in a room, and those that ask to be.
      responses: &fleet
        "200": { description: The room's nodes., content: { application/json: { schema: { $ref: "#/components/schemas/Fleet" } } } }
        default: *refused
    post:
      summary: Approve nodes into the room.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [nodes]
              properties:
                nodes:
                  type: array
                  items:
                    type: object
                    required: [public_key, name]
                    properties:
                      public_key: &key { type: string, contentEncoding: base64 }
                      name: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}$" }
      responses: *fleet
  /v1/rooms/{room}/fleet/{node}:
    parameters:
      - *room
      - &fingerprint { name: node, in: path, required: true, description: Its fingerprint., schema: { type: string } }
    delete:
      summary: Revoke a node, or hand it to another room. Either changes the room key.
      description: To move a node, first approve it in the new room, and then give that room's `public_key` as `to`.
      requestBody:
        content:
          application/json: { schema: { type: object, properties: { to: *key } } }
      responses: *fleet
  /v1/rooms/{room}/fleet/{node}/identify:
    parameters: [*room, *fingerprint]
    post:
      summary: Ask a node to blink or beep.
      responses:
        "200": { description: The order was sent. }
        default: *refused
  /v1/rooms/{room}/fleet/{node}/off:
    parameters: [*room, *fingerprint]
    put:
      summary: Mark a node as switched off, so that a mute is confirmed without it.
      description: The mark lasts until the node is heard, or another gateway leads. A node that is being heard is refused with 409.
      responses: *fleet
    delete:
      summary: Take that mark back.
      responses: *fleet
  /v1/rooms/{room}/devices:
    parameters: [*room]
    get:
      summary: The room's phones and other thin microphones, and the link by which phones join. 404 if it takes none.
      responses: &devices
        "200":
          description: The devices.
          content:
            application/json:
              schema:
                type: object
                properties:
                  link: { type: object, properties: { url: { type: string }, qr: { type: string, description: An image's data URI. } } }
                  most: { type: integer, description: How many can have a node at once. }
                  devices:
                    type: array
                    items:
                      type: object
                      properties:
                        id: { type: string }
                        name: { type: string }
                        kind: { enum: [phone, added, card] }
                        node: { type: [string, "null"] }
                        state: { enum: [away, refused, starting, ready, silent, finding, in_step, left_out] }
                        reason: { type: string }
                        late_ms: { type: [integer, "null"] }
        default: *refused
    post:
      summary: Add a device that has no browser.
      requestBody:
        content: { application/json: { schema: { type: object, required: [name], properties: { name: { type: string, maxLength: 60 } } } } }
      responses:
        "201": { description: "The device, with its `token`, which is shown only now." }
        default: *refused
  /v1/rooms/{room}/devices/link:
    parameters: [*room]
    post:
      summary: Change the link. Phones that have joined stay.
      responses: *devices
  /v1/rooms/{room}/devices/{device}:
    parameters: [*room, { name: device, in: path, required: true, description: Its id., schema: { type: string } }]
    delete:
      summary: Remove a device. If it is a phone, the link changes too.
      responses: *devices
  /v1/rooms/{room}/checkup:
    parameters: [*room]
    post:
      summary: Begin a check-up of the room, as `micmesh doctor` does. One that is under way goes on instead.
      requestBody:
        content: { application/json: { schema: { type: object, properties: { seconds: { type: number, minimum: 15, maximum: 90, default: 60 } } } } }
      responses: &checkup
        "200": { description: "Its `id`, and whether it is `complete`. If so, also its `findings` and `figures`." }
        default: *refused
    get:
      summary: The latest check-up of the leading gateway, or 404.
      responses: *checkup
  /v1/meetings:
    get:
      summary: Find meetings, newest first.
      parameters:
        - { name: q, in: query, description: "Words of the title, room, date, id or a talker's name.", schema: { type: string } }
      responses:
        "200":
          description: Those that have every word.
          content:
            application/json:
              schema: { type: object, properties: { meetings: { type: array, items: { $ref: "#/components/schemas/Meeting" } } } }
        default: *refused
  /v1/rooms/{room}/meetings:
    parameters: [*room]
    post:
      summary: Open a meeting, so that the room listens.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [title, retention_days]
              properties:
                title: &title { type: string, maxLength: 200 }
                retention_days: &retention { type: number, exclusiveMinimum: 0, maximum: 36500 }
                hours: { type: number, default: 12, description: After which it closes by itself. }
                languages: &texts { type: array, items: { type: string } }
                words: *texts
                private: &private { type: boolean, description: The room's lasting links do not show it. }
                poster: &poster { type: boolean, description: The room's poster shows it unless it is private. }
      responses:
        "201": &one_meeting { description: The meeting., content: { application/json: { schema: { $ref: "#/components/schemas/Meeting" } } } }
        default: *refused
  /v1/rooms/{room}/meetings/{meeting}:
    parameters: &of_a_meeting
      - *room
      - &meeting { name: meeting, in: path, required: true, description: "Its id, `current` or `latest`.", schema: { type: string } }
    get:
      summary: One meeting.
      responses: &the_meeting { "200": *one_meeting, default: *refused }
    patch:
      summary: Change its settings.
      requestBody: { required: true, content: { application/json: { schema: { type: object, properties: { title: *title, retention_days: *retention, languages: *texts, words: *texts, private: *private, poster: *poster } } } } }
      responses: *the_meeting
    delete:
      summary: Erase a closed meeting for good. The status is 202 while the disks are still being swept.
      responses: &erased { "200": *one_meeting, "202": *one_meeting, default: *refused }
  /v1/rooms/{room}/meetings/{meeting}/mute:
    parameters: *of_a_meeting
    post: { summary: Make the nodes drop all sound., responses: *the_meeting }
  /v1/rooms/{room}/meetings/{meeting}/unmute:
    parameters: *of_a_meeting
    post: { summary: Make them listen again., responses: *the_meeting }
  /v1/rooms/{room}/meetings/{meeting}/close:
    parameters: *of_a_meeting
    post: { summary: End the meeting., responses: *the_meeting }
  /v1/rooms/{room}/meetings/{meeting}/settle:
    parameters: *of_a_meeting
    post:
      summary: Erase or keep those of the meeting's `doubts` that are named, or decide its expiry if it has none.
      requestBody:
        content:
          application/json:
            schema: { type: object, required: [erase], properties: { erase: { type: boolean }, doubts: { type: array, items: { type: string } } } }
      responses: *the_meeting
  /v1/rooms/{room}/meetings/{meeting}/invitation:
    parameters: *of_a_meeting
    get:
      summary: The address of its captions, and that as a QR code.
      responses: &invitation
        "200":
          description: "`qr` is an SVG data URI. `code` can be typed at `site`."
          content:
            application/json:
              schema: { type: object, properties: { url: { type: string }, qr: { type: string }, site: { type: string }, code: { type: string } } }
        default: *refused
    post:
      summary: Gives it a new code, and shuts out all who have the old one.
      responses: *invitation
  /v1/tokens:
    get:
      summary: The tokens that were made here and are still good.
      responses: &tokens
        "200":
          description: Each one's claims.
          content:
            application/json: { schema: { type: object, properties: { tokens: { type: array, items: { type: object } } } } }
        default: *refused
    post:
      summary: Makes a token, and a link that signs a browser in with it.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [who, role]
              properties:
                who: { type: string, maxLength: 80 }
                role: { enum: [metrics, captions, audio, captioner, archive, operate, staff, owner] }
                room: { type: string, default: "*" }
                days: { type: number, default: 90, maximum: 366 }
      responses:
        "201":
          description: "`qr` is an SVG data URI."
          content:
            application/json:
              schema: { type: object, properties: { id: { type: string }, token: { type: string }, url: { type: string }, qr: { type: string } } }
        default: *refused
  /v1/tokens/{token}:
    parameters: [{ name: token, in: path, required: true, description: Its id., schema: { type: string } }]
    delete:
      summary: Revokes one token, wherever it was made.
      responses: *tokens
  /v1/rooms/{room}/meetings/{meeting}/export:
    parameters: *of_a_meeting
    get:
      summary: Each talker's audio, and a transcript.
      parameters:
        - { name: gate, in: query, description: "`off` gives the exact audio, not muted between turns.", schema: { enum: ["on", "off"] } }
        - { name: loudness, in: query, description: "Of the mix, in LUFS.", schema: { type: number, minimum: -36, maximum: -14, default: -18 } }
        - { name: files, in: query, description: "`streams` leaves out the client's folder.", schema: { enum: [all, streams] } }
        - { name: room_track, in: query, description: "Whether it has room.flac. By default not with `files=streams`, and for a guest only if the link allows it.", schema: { enum: ["on", "off"] } }
      responses:
        "200": { description: "A ZIP file. If it lacks saved sound, it has a MISSING.txt.", content: { application/zip: {} } }
        default: *refused
  /v1/rooms/{room}/meetings/{meeting}/doubts/{doubt}/audio:
    parameters:
      - *room
      - *meeting
      - { name: doubt, in: path, required: true, description: An id from the meeting's `doubts`., schema: { type: string } }
    get:
      summary: A minute of the sound that is in doubt.
      parameters:
        - { name: minute, in: query, schema: { type: integer, minimum: 0, default: 0 } }
      responses:
        "200": { description: A WAV file., content: { audio/wav: {} } }
        default: *refused
  /v1/rooms/{room}/meetings/{meeting}/talkers/{talker}:
    parameters: &of_a_talker
      - *room
      - *meeting
      - { name: talker, in: path, required: true, description: Their number or one of their streams., schema: { type: string } }
    patch:
      summary: Name a talker, give them a channel, or merge them into another.
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, properties: { name: { type: string, maxLength: 80 }, channel: { type: integer, minimum: 1, maximum: 16 }, same_as: { type: integer } } }
      responses: *the_meeting
    delete:
      summary: Erase the moments in which a talker has spoken, from every stream.
      parameters:
        - { name: streams, in: query, description: "With commas between. The talker's others are only withheld.", schema: { type: string } }
      responses: *erased
  /v1/rooms/{room}/meetings/{meeting}/talkers/{talker}/erasure:
    parameters: *of_a_talker
    get:
      summary: What `DELETE` of the talker would take, with the same `streams`. It changes nothing.
      parameters: [{ name: streams, in: query, schema: { type: string } }]
      responses: { "200": { description: '`{"streams", "own_s", "others_s", "moments": [[START, STOP]], "room_track_s", "withheld_s", "withheld_streams", "withheld_talkers"}`', content: { application/json: {} } }, default: *refused }
  /v1/rooms/{room}/meetings/{meeting}/talkers/{talker}/audio:
    parameters: *of_a_talker
    get:
      summary: Up to 60 s of the talker.
      parameters:
        - { name: start, in: query, required: true, schema: { type: number } }
        - { name: stop, in: query, required: true, schema: { type: number } }
      responses: { "200": { description: 16 kHz mono., content: { audio/wav: {} } }, default: *refused }
  /v1/rooms/{room}/meetings/{meeting}/transcript:
    parameters: *of_a_meeting
    get:
      summary: A meeting's corrected transcript, as far as it is made. Ask again until it is whole.
      parameters: [{ name: details, in: query, description: Adds `details` with each line's id., schema: { type: string } }]
      responses: { "200": { description: '`{"whole", "saving", "lacking", "lines": [[STREAM, START, END, TEXT]]}`. A line has a fifth item, `true`, if its words may be those of anybody.', content: { application/json: {} } }, default: *refused }
    post:
      summary: Have a closed meeting transcribed again. Corrected lines stay.
      responses: { "200": { description: As for `GET`., content: { application/json: {} } }, default: *refused }
  /v1/rooms/{room}/meetings/{meeting}/transcript/{line}:
    parameters: [*room, *meeting, { name: line, in: path, required: true, schema: { type: string } }]
    patch:
      summary: Correct a line. Talker 0 is nobody, and null undoes a correction. With `was`, it is refused if the line no longer has those words.
      requestBody: { required: true, content: { application/json: { schema: { type: object, properties: { text: { type: [string, "null"], maxLength: 2000 }, was: { type: string }, talker: { type: [integer, string, "null"] } } } } } }
      responses: &any_json { "200": { description: As in http-api.md., content: { application/json: {} } }, default: *refused }
  /v1/transcripts:
    get:
      summary: The ten latest meetings in which all of these words were said.
      parameters: [{ name: q, in: query, schema: { type: string } }, { name: before, in: query, schema: { type: number } }]
      responses: *any_json
  /v1/rooms/{room}/meetings/{meeting}/guests:
    parameters: *of_a_meeting
    get: { summary: The read-only links to a meeting., responses: *any_json }
    post:
      summary: Make one.
      parameters:
        - { name: room_track, in: query, description: "`on` lets the guest's export have room.flac.", schema: { enum: ["on", "off"], default: "off" } }
      requestBody: { required: true, content: { application/json: { schema: { type: object, properties: { who: { type: string, maxLength: 80 }, days: { type: number, default: 30, maximum: 366 } } } } } }
      responses: { "201": { description: The link., content: { application/json: {} } }, default: *refused }
  /v1/rooms/{room}/meetings/{meeting}/guests/{guest}:
    parameters: [*room, *meeting, { name: guest, in: path, required: true, schema: { type: string } }]
    delete: { summary: Revoke one., responses: *any_json }
  /v1/rooms/{room}/links:
    parameters: [*room]
    get: { summary: The links that follow the room's meetings., responses: *any_json }
  /v1/rooms/{room}/links/{kind}:
    parameters: [*room, { name: kind, in: path, required: true, schema: { enum: [screen, overlay, poster] } }]
    put: { summary: Make one unless it exists., responses: *any_json }
    delete: { summary: Revoke one., responses: *any_json }
  /v1/captioners:
    get: { summary: The captioners that are connected to this proxy., responses: *any_json }
  /v1/captioners/jobs:
    get:
      summary: The WebSocket of `micmesh captioner`. Its messages are internal.
      responses: { "101": { description: A WebSocket. }, default: *refused }
  /v1/rooms/{room}/outputs:
    parameters: [*room]
    get:
      summary: For each stream of the open meeting, the sources that carry it besides the mix.
      responses: { "200": { description: '`{"streams": {STREAM: [SOURCE]}}`', content: { application/json: {} } }, default: *refused }
  /v1/rooms/{room}/outputs/{source}.ogg:
    parameters:
      - *room
      - &source { name: source, in: path, required: true, description: "`mix`, `talker-N`, `channel-N` or `others`, perhaps followed by `-clear`, `-ungated` or both.", schema: { type: string } }
    get:
      summary: A source as endless Ogg/Opus.
      responses: { "200": { description: The stream., content: { audio/ogg: {} } }, default: *refused }
  /v1/rooms/{room}/outputs/{source}/whep:
    parameters: [*room, *source]
    post:
      summary: A source over WebRTC (WHEP).
      requestBody: { required: true, content: { application/sdp: {} } }
      responses: { "201": { description: The answer. `Location` names the session., content: { application/sdp: {} } }, default: *refused }
  /v1/rooms/{room}/outputs/{source}/whep/{session}:
    parameters: [*room, *source, { name: session, in: path, required: true, schema: { type: string } }]
    delete:
      summary: End a WebRTC session.
      responses: { "200": { description: It has ended. }, default: *refused }
  /v1/lab/faults:
    get:
      summary: The faults that have struck. Lab only.
      responses: &json { "200": { description: JSON., content: { application/json: {} } }, default: *refused }
    post:
      summary: Inject a fault, given as a scenario's table without `at_s`. Lab only.
      requestBody: { required: true, content: { application/json: { schema: { type: object } } } }
      responses: *json
components:
  securitySchemes:
    bearer: { type: http, scheme: bearer, bearerFormat: JWT }
    query: { type: apiKey, in: query, name: token }
  responses:
    Refused:
      description: One line that says what is wrong, and what to do about it.
      content:
        application/json: { schema: { type: object, required: [error], properties: { error: { type: string }, stands: { type: boolean, description: The order is kept and will be carried out. }, may_stand: { type: boolean, description: It was passed on and got no answer. } } } }
  schemas:
    Status:
      type: object
      properties:
        room: { type: string }
        troubles: { type: array, items: { type: string }, description: Worst first. Empty when all is well. }
        alarms: { type: array, items: { type: string }, description: The kind of each trouble. }
        reachable: { type: boolean }
        epoch: &integer_or_null { type: [integer, "null"] }
        coordinator: *integer_or_null
        streams:
          type: array
          items:
            type: object
            properties:
              stream: { type: string }
              nodes: { type: array, items: { type: integer } }
              head: *integer_or_null
        nodes:
          type: array
          description: Every node on the roster.
          items:
            type: object
            properties:
              node: { type: integer }
              alive: { type: boolean }
              faulty: { type: boolean }
              fault: { enum: [dead, noisy, clipping, null], description: Why a faulty microphone is set aside. }
              drift_ppm: { type: integer }
              x: { type: integer }
              y: { type: integer }
              desk: { type: boolean, description: It is plugged into the mixing desk. }
              "off": &off { type: boolean, description: It is marked as switched off. }
        air_kbps: *integer_or_null
        delay_p50_ms: &number_or_null { type: [number, "null"] }
        delay_p99_ms: *number_or_null
        degraded_share: *number_or_null
        unsaved_s: { type: number }
        one_machine: { type: boolean }
        twin: { enum: [ready, none, null], description: "Whether a standby could take over within a frame. Null if the room has none." }
        clients: { type: integer }
        totals: { type: object, additionalProperties: { type: integer } }
    Fleet:
      type: object
      properties:
        room: { type: string }
        public_key: *key
        enrols: { type: boolean, description: False in the lab. }
        members: { type: array, items: { $ref: "#/components/schemas/Node" } }
        waiting: { type: array, items: { $ref: "#/components/schemas/Node" } }
    Node:
      type: object
      properties:
        fingerprint: { type: string }
        public_key: *key
        name: { type: string }
        node: *integer_or_null
        alive: { type: boolean }
        version: { type: [string, "null"] }
        battery_percent: *integer_or_null
        battery_low: { type: boolean }
        revoked: { type: boolean }
        "off": *off
    Meeting:
      type: object
      properties:
        id: { type: string }
        room: { type: string }
        title: { type: string }
        state: { enum: [open, muted, closed] }
        opened_at: { type: number }
        closed_at: *number_or_null
        retention_days: *number_or_null
        expires_at: *number_or_null
        languages: *texts
        words: *texts
        private: *private
        poster: *poster
        talkers:
          type: object
          additionalProperties:
            type: object
            properties:
              streams: { type: array, items: { type: string } }
              name: { type: string }
              erased_at: { type: number }
              is_guessed: { type: boolean, description: The mesh has joined some of the streams by their voice alone. }
              remark_at: { type: number, description: When a nameless remark began. }
        confirmed: { type: boolean }
        nodes: { type: [integer, "null"] }
        unmuted_nodes: { type: object, additionalProperties: { type: string } }
        erasing: { type: boolean }
        unswept_servers: { type: integer, description: "Only in the answer to an erasure: the archive servers that were silent." }
        doubt: { type: [string, "null"] }
        doubt_details: { type: object, description: "By the same ids: each doubt's `start`, `stop`, `reason`, `talkers`, `streams` and `room_track`.", additionalProperties: { type: object } }
        doubts: { type: object, description: Each doubt about a span or a stream by its id., additionalProperties: { type: string } }
