openapi: 3.1.0
info:
  title: Vaselka Live admin API
  version: "1"
  description: >-
    Served by every control node. Request bodies are JSON of at most 64 KiB (any size for a restore), and unknown fields
    are refused. A 503 means that etcd or the channel's writer did not answer; a write may have been applied.
servers:
  - url: http://127.0.0.1:8403
    description: The first control node of `vaselka up`
security:
  - adminToken: []

paths:
  /v1/channels:
    get:
      operationId: listChannels
      summary: List channels in name order, without their trees
      parameters:
        - { name: live, in: query, schema: { type: boolean } }
        - { name: suspended, in: query, schema: { type: boolean } }
        - { $ref: "#/components/parameters/Label" }
        - { name: limit, in: query, description: By default all channels are listed, schema: { type: integer, minimum: 1 } }
        - { name: after, in: query, description: The previous page's next_after, schema: { type: string } }
      responses:
        "200": { description: The channels, content: { application/json: { schema: { $ref: "#/components/schemas/ChannelList" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createChannel
      summary: Create a channel with one stream key
      description: 409 if the channel exists.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/CreateChannelRequest" } } } }
      responses:
        "201": { description: The stream key, content: { application/json: { schema: { $ref: "#/components/schemas/IssuedKey" } } } }
        "202": { description: "The same, with `pending`", content: { application/json: { schema: { $ref: "#/components/schemas/IssuedKey" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    get:
      operationId: getChannel
      summary: Get one channel with its fan-out tree
      responses:
        "200": { description: The channel, content: { application/json: { schema: { $ref: "#/components/schemas/Channel" } } } }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: updateSettings
      summary: Change the settings that the body names
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Settings" } } } }
      responses:
        "200": { description: The channel, content: { application/json: { schema: { $ref: "#/components/schemas/Channel" } } } }
        "202": { description: "The same, with `pending`", content: { application/json: { schema: { $ref: "#/components/schemas/Channel" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteChannel
      summary: Delete a channel and end its broadcast
      responses:
        "204": { description: "Deleted, and off the air within 2 s" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/keys:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    post:
      operationId: createKey
      summary: Add a stream key, or replace all keys with a new one
      description: 409 if the channel would have more than 16 keys. After 202, repeat the request with the response's `stream_key`, which adds no second key.
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/CreateKeyRequest" } } } }
      responses:
        "201": { description: The stream key, content: { application/json: { schema: { $ref: "#/components/schemas/IssuedKey" } } } }
        "202": { description: "The same, with `pending`", content: { application/json: { schema: { $ref: "#/components/schemas/IssuedKey" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/keys/{id}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - { name: id, in: path, required: true, schema: { type: string } }
    delete:
      operationId: revokeKey
      summary: Revoke a stream key, and end a broadcast that uses it
      responses:
        "204": { description: "Revoked, and off the air within 2 s" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/end:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    post:
      operationId: endBroadcast
      summary: End the current broadcast
      responses:
        "204": { description: "The broadcast has ended for good, or the channel was not broadcasting" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/cues:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    get:
      operationId: listCues
      summary: List the running cues
      responses:
        "200": { description: "The cues; none without a broadcast", content: { application/json: { schema: { $ref: "#/components/schemas/CueList" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createCue
      summary: Start a cue at the frame captured at a given time
      description: >-
        A repeated request returns the same cue. 409 if the channel is not broadcasting, or the ID has other attributes, another
        start_date or has left the playlists; 429 above 2 starts per second, in bursts of 16, above 16 KiB in a playlist, or
        while etcd or the webhook queue is too full.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/CreateCueRequest" } } } }
      responses:
        "201": { description: The cue, content: { application/json: { schema: { $ref: "#/components/schemas/Cue" } } } }
        "202": { description: "The same, with `pending`", content: { application/json: { schema: { $ref: "#/components/schemas/Cue" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/captions:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    post:
      operationId: createCaption
      summary: Show timed text to the viewers of a live channel, and record it
      description: >-
        409 if the channel is not broadcasting, or its broadcast has another language; 429 above 5 captions per second, in bursts of 32, or
        while 32 captions or 4 KiB of text run or wait. After a 503 the caption may still appear: repeat the request with its `request_id`.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/CreateCaptionRequest" } } } }
      responses:
        "201": { description: The committed caption, content: { application/json: { schema: { $ref: "#/components/schemas/Caption" } } } }
        "202": { description: "The same, with `pending`", content: { application/json: { schema: { $ref: "#/components/schemas/Caption" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/cues/{id}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - { name: id, in: path, required: true, schema: { type: string } }
    patch:
      operationId: updateCue
      summary: Set attributes of a running cue from the next frame on
      description: >-
        An empty value removes its attribute. 404 if the cue is not running, unless it already has these values. 409 if later updates have
        set all that it would change (503 if only some), `sequence` does not rise (503 if it is too old to be recognized), the cue has run for longer than `duration`, or its text would exceed 2 KiB. 429 as for a start, but above 25 updates per second, in bursts of 50.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                attributes: { $ref: "#/components/schemas/CueAttributes" }
                sequence: { type: integer, format: int64, minimum: 1, description: "Must exceed that of the cue's earlier updates. The request is then safe to repeat." }
      responses:
        "200": { description: The updated cue, content: { application/json: { schema: { $ref: "#/components/schemas/Cue" } } } }
        "202": { description: "The same, with `pending`", content: { application/json: { schema: { $ref: "#/components/schemas/Cue" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: endCue
      summary: End a cue at the next frame
      description: 404 if the cue is unknown or has left the playlists.
      parameters: [{ name: reason, in: query, schema: { type: string, enum: [sold-out, withdrawn], default: sold-out } }]
      responses:
        "204": { description: The cue has ended for good }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/tokens:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    post:
      operationId: createToken
      summary: Issue a playback token, for use as /t/{token}/live/{name}/index.m3u8
      description: 409 if the control node has no --playback-key-file, or the viewer is revoked.
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/TokenRequest" } } } }
      responses:
        "201": { description: The token, content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/viewers:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    get:
      operationId: listRevokedViewers
      summary: List the revoked viewers in the order of their IDs
      responses:
        "200":
          description: The revoked viewers
          content: { application/json: { schema: { type: object, properties: { revoked_viewers: { type: array, items: { $ref: "#/components/schemas/RevokedViewer" } }, stale: { $ref: "#/components/schemas/Stale" } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/viewers/{id}:
    parameters:
      - { $ref: "#/components/parameters/Name" }
      - { name: id, in: path, required: true, description: A token's viewer_id, schema: { type: string } }
    delete:
      operationId: revokeViewer
      summary: Refuse every token with this viewer_id for 30 days, including later ones
      description: 429 with 10,000 revoked viewers in the channel, or 100,000 in the cluster. 409 if the cluster has no playback keys.
      responses:
        "204": { description: "No node serves the viewer, live or in replays" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: readmitViewer
      summary: Accept the viewer's tokens again
      responses:
        "204": { description: The viewer is not revoked }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/outputs:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    get:
      operationId: listOutputs
      summary: List the targets that the channel is restreamed to, with their health
      responses:
        "200":
          description: The outputs, oldest first
          content: { application/json: { schema: { type: object, properties: { outputs: { type: array, items: { $ref: "#/components/schemas/Output" } }, stale: { $ref: "#/components/schemas/Stale" } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createOutput
      summary: Restream the channel to a target, from now on
      description: 400 for a refused address or an eleventh output. 409 if the channel has the `id` or the `url`.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              properties:
                url: { type: string, description: "rtmp://, rtmps:// or srt://, with the key" }
                id: { type: string, description: Random by default }
                rung: { type: string, description: The highest by default }
      responses:
        "201": { description: The output, content: { application/json: { schema: { $ref: "#/components/schemas/Output" } } } }
        "202": { description: "The same, with `pending`", content: { application/json: { schema: { $ref: "#/components/schemas/Output" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/outputs/{id}:
    parameters: [{ $ref: "#/components/parameters/Name" }, { name: id, in: path, required: true, schema: { type: string } }]
    get:
      operationId: getOutput
      summary: Read one output
      responses:
        "200": { description: The output, content: { application/json: { schema: { $ref: "#/components/schemas/Output" } } } }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: updateOutput
      summary: Change an output, which then connects again
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, properties: { url: { type: string }, rung: { type: string, description: Empty for the highest } } } } }
      responses:
        "200": { description: The output, content: { application/json: { schema: { $ref: "#/components/schemas/Output" } } } }
        "202": { description: "The same, with `pending`", content: { application/json: { schema: { $ref: "#/components/schemas/Output" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteOutput
      summary: Stop and remove an output
      responses:
        "204": { description: Its relay has stopped it }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/broadcasts:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    get:
      operationId: listBroadcasts
      summary: List a channel's history, newest first
      description: This and the following operations on the archive get a 409 from a control node without --archive-url.
      parameters:
        - { name: cues, in: query, description: "With false, each `cues` is empty, which is much faster after auctions", schema: { type: boolean, default: true } }
        - { name: limit, in: query, description: "The number of broadcasts. A page also ends once it has 50,000 revisions of cues.", schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
        - { name: after, in: query, description: The previous page's next_after, schema: { type: string } }
      responses:
        "200": { description: The broadcasts, content: { application/json: { schema: { $ref: "#/components/schemas/BroadcastList" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/{name}/broadcasts/{id}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - { name: id, in: path, required: true, schema: { type: string } }
    get:
      operationId: getBroadcast
      summary: Get one broadcast
      responses:
        "200": { description: The broadcast, content: { application/json: { schema: { $ref: "#/components/schemas/Broadcast" } } } }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: updateBroadcast
      summary: Start or end a hold, which prevents thinning, expiry and deletion
      description: 409 for a hold of a recording that has expired.
      parameters:
        - { name: cues, in: query, description: "With false, the response's `cues` is empty, which is much faster after auctions", schema: { type: boolean, default: true } }
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/BroadcastPatch" } } } }
      responses:
        "200": { description: The broadcast, content: { application/json: { schema: { $ref: "#/components/schemas/Broadcast" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteBroadcast
      summary: Delete a broadcast's recording, cues and entry in the history. Its usage stays.
      description: 409 if it is held or has not ended.
      responses:
        "204": { description: "Deleted. An archiver removes the objects within half a minute." }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
  /v1/usage:
    get:
      operationId: listUsage
      summary: Sum up the usage by channel and period, deleted channels included
      parameters:
        - { name: start_date, in: query, description: "As in RFC 3339, with or without the time. An hour that it divides counts in proportion.", schema: { type: string } }
        - { name: end_date, in: query, description: The first date that is excluded, schema: { type: string } }
        - { name: period, in: query, description: "In UTC. By default, each channel has one row.", schema: { type: string, enum: [hour, day, month] } }
        - { name: channel, in: query, description: Only the existing channel of this name, schema: { type: string } }
        - { $ref: "#/components/parameters/Label" }
        - { name: limit, in: query, description: The number of channels, schema: { type: integer, minimum: 1, maximum: 1000, default: 1000 } }
        - { name: after, in: query, description: The previous page's next_after, schema: { type: string } }
      responses:
        "200": { description: The usage, content: { application/json: { schema: { $ref: "#/components/schemas/UsageList" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/archive/channels:
    get:
      operationId: listArchivedChannels
      summary: List the channels that have a history, also those that were deleted or belonged to an earlier cluster
      parameters:
        - { name: limit, in: query, description: The number of channels, schema: { type: integer, minimum: 1, maximum: 1000, default: 1000 } }
        - { name: after, in: query, description: The previous page's next_after, schema: { type: string } }
      responses:
        "200": { description: The channels, content: { application/json: { schema: { $ref: "#/components/schemas/ArchivedChannelList" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the nodes with their state and load
      responses:
        "200": { description: The nodes, content: { application/json: { schema: { $ref: "#/components/schemas/NodeList" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/nodes/{name}:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    delete:
      operationId: removeNode
      summary: Declare that a node that is down will never return
      description: It leaves the list, and a channel whose stores are all gone starts again. 409 while the node is registered.
      responses:
        "204": { description: Channels no longer wait for the node }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
  /v1/etcd/defragment:
    post:
      operationId: defragmentEtcd
      summary: Shrink each etcd member's database, and clear the alarm of a full one
      responses:
        "204": { description: Every member is defragmented }
        default: { $ref: "#/components/responses/Error" }
  /v1/backup:
    get:
      operationId: getBackup
      summary: Get all channels with their hashed keys, at one etcd revision
      description: 400 for a request with Go's default User-Agent and a Content-Type, which is the command of a release that would omit fields.
      responses:
        "200": { description: The backup, content: { application/json: { schema: { $ref: "#/components/schemas/Backup" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/restore:
    post:
      operationId: restoreBackup
      summary: Create the channels of a backup that do not exist
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Backup" } } } }
      responses:
        "200": { description: The result, content: { application/json: { schema: { $ref: "#/components/schemas/RestoreResult" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/revoked-certificates:
    get:
      operationId: listRevokedCertificates
      summary: List the revoked node certificates
      responses:
        "200":
          description: The newest revocation of each role and name
          content: { application/json: { schema: { type: object, properties: { revoked_certificates: { type: array, items: { $ref: "#/components/schemas/RevokedCertificate" } }, stale: { $ref: "#/components/schemas/Stale" } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: revokeCertificate
      summary: Revoke a node certificate, and the earlier ones of its role and name
      description: 409 if it is a shared certificate that a running node uses. 202 while a node may have missed the revocation.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [certificate]
              properties:
                certificate: { type: string, description: "PEM, with any intermediate certificates" }
                force: { type: boolean, description: Revoke a shared certificate although running nodes use it }
      responses:
        "204": { description: "Every other node refuses the certificate, and has closed its connections" }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }
  /v1/regions:
    get:
      operationId: listRegions
      summary: List the regions
      responses:
        "200":
          description: The regions
          content:
            application/json:
              schema:
                type: object
                properties:
                  regions: { type: array, items: { $ref: "#/components/schemas/Region" } }
                  stale: { $ref: "#/components/schemas/Stale" }
        default: { $ref: "#/components/responses/Error" }
  /v1/regions/{name}:
    parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
    patch:
      operationId: updateRegion
      summary: Start or undo the drain of a region
      description: It does not wait for the nodes. The answer is 409 if no other region can take over.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [drained]
              properties:
                drained: { type: boolean }
      responses:
        "200": { description: The region, content: { application/json: { schema: { $ref: "#/components/schemas/Region" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/pathways:
    get:
      operationId: listPathways
      summary: List the cluster's own edges and the CDNs, with their weights
      responses:
        "200": { description: The pathways, content: { application/json: { schema: { $ref: "#/components/schemas/Pathways" } } } }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: updatePathways
      summary: Change the weights by which routers divide viewers
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [weights]
              properties:
                weights:
                  type: object
                  description: Keyed by name. -1 restores the default, which is 0 for `edges` and 100 for a CDN.
                  additionalProperties: { type: integer, minimum: -1, maximum: 1000000 }
      responses:
        "200": { description: All pathways, content: { application/json: { schema: { $ref: "#/components/schemas/Pathways" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/admin-tokens:
    get:
      operationId: listAdminTokens
      summary: List the issued admin tokens
      responses:
        "200":
          description: The tokens, without their secrets
          content: { application/json: { schema: { type: object, properties: { tokens: { type: array, items: { $ref: "#/components/schemas/AdminToken" } }, stale: { $ref: "#/components/schemas/Stale" } } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createAdminToken
      summary: Issue an admin token with scopes
      description: 409 if the name exists.
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [name, scopes], properties: { name: { type: string }, scopes: { $ref: "#/components/schemas/Scopes" } } } } }
      responses:
        "201": { description: The token, content: { application/json: { schema: { $ref: "#/components/schemas/AdminToken" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/admin-tokens/{name}:
    parameters: [{ $ref: "#/components/parameters/Name" }]
    delete:
      operationId: revokeAdminToken
      summary: Revoke an issued admin token
      responses:
        "204": { description: Revoked on every control node }
        "202": { $ref: "#/components/responses/Pending" }
        default: { $ref: "#/components/responses/Error" }

webhooks:
  broadcast:
    post:
      summary: An event of a broadcast or of one of its cues
      security: []
      parameters:
        - name: Vaselka-Signature
          in: header
          description: "`sha256=` and the body's HMAC-SHA256 in hexadecimal, if --webhook-secret-file is set"
          schema: { type: string }
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Event" } } } }
      responses:
        2XX: { description: Any other answer is retried }

components:
  securitySchemes:
    adminToken: { type: http, scheme: bearer, description: An operation outside the token's scopes gets a 403 }
  parameters:
    Name: { name: name, in: path, required: true, schema: { type: string } }
    Label: { name: label, in: query, description: "KEY=VALUE, or KEY for any value. Only the channels that match all are listed.", schema: { type: array, items: { type: string } } }
  responses:
    Pending:
      description: The change is made, but may not hold on every node or outlast a failure yet. Repeat the request.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Error: { description: A refusal or a failure, content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } } }
  schemas:
    Error:
      type: object
      properties:
        error: { type: string }
        pending: { type: boolean, description: Set with status 202 }
        starting: { type: boolean, description: Set with status 503 by a control node that is starting and has not processed the request }
    Stale: { type: boolean, description: "Present if this control node does not reach etcd, so that the response may be old and the health wrong" }
    ChannelList:
      type: object
      properties:
        channels: { type: array, items: { $ref: "#/components/schemas/Channel" } }
        next_after: { type: string, description: Absent on the last page }
        stale: { $ref: "#/components/schemas/Stale" }
    Channel:
      type: object
      properties:
        name: { type: string }
        id: { type: string, description: "Differs between channels of one name. It is the `vaselka_channel` of a playback token." }
        created_at: { type: string, format: date-time }
        stream_keys:
          type: array
          items:
            type: object
            properties:
              id: { type: string }
              created_at: { type: string, format: date-time }
        settings: { $ref: "#/components/schemas/Settings" }
        live: { type: boolean, description: True in the states live and away }
        state: { type: string, enum: [offline, live, away, ended] }
        requires_token: { type: boolean }
        region: { type: string, description: "The writer's region, if the cluster has regions" }
        writer: { type: string, description: "A node name, or empty without a broadcast" }
        stores: { type: array, items: { type: string }, description: "Node names, the writer's first" }
        ladder: { type: array, items: { $ref: "#/components/schemas/Rung" } }
        viewer_count: { type: integer }
        deal_reach: { type: number, description: "From 0 to 1, estimated from recent player reports; absent without any" }
        unstarted_viewer_count: { type: integer, description: Viewers that joined over 2 s ago and report no picture }
        health:
          type: object
          properties:
            state: { type: string, enum: [offline, ok, host, cluster, network, unknown] }
            backup: { type: string, enum: [ready, not_ready, on_air, on_air_with_standby], description: Absent for a show with one encoder }
            reason: { type: string }
        tree: { type: array, items: { $ref: "#/components/schemas/TreeNode" } }
        pending: { type: boolean, description: "The channel has been made private, but some node may still serve it without a token" }
        stale: { $ref: "#/components/schemas/Stale" }
    Settings:
      type: object
      description: An empty, false or zero value is the default.
      properties:
        ladder:
          type: array
          maxItems: 8
          description: "The rungs to transcode to, in ascending order. It applies from the host's next connection."
          items:
            type: object
            properties:
              short_side: { type: integer, minimum: 64, maximum: 2160, multipleOf: 2 }
              bitrate: { type: integer, minimum: 100000, maximum: 20000000, description: bit/s with audio }
        pass_through: { type: boolean, description: "No transcoding, from the host's next connection" }
        source_delay: { type: number, minimum: 0, maximum: 10, description: "Seconds from capture to ingest, for a stream without a clock" }
        public: { type: boolean, description: "Play without a token, in a cluster that has playback keys" }
        region: { type: string, description: "Where broadcasts are written and stored while that is possible. A running one moves. By default the host's region." }
        history_only: { type: boolean, description: "Record dates, cues and usage, and no media" }
        recorded_rungs: { type: array, maxItems: 8, items: { type: string }, description: "The rungs to record, which are then always encoded. By default all, as they were broadcast, and 480p is encoded." }
        retention_seconds: { type: integer, minimum: 0, description: The time for which media is kept after its broadcast. The default is 30 days. }
        thinning_seconds: { type: integer, minimum: 0, description: The time after a broadcast from which only `thinned_rung` is kept. By default never. }
        thinned_rung: { type: string, description: By default the highest }
        suspended: { type: boolean, description: "Takes the channel down within 2 s. It ends the broadcast, refuses hosts, and gives the recordings only to moderators." }
        labels: { $ref: "#/components/schemas/Labels" }
    Labels:
      type: object
      description: Your own attributes of a channel. A change replaces all of them. A value has up to 256 bytes.
      maxProperties: 32
      propertyNames: { pattern: "^[A-Za-z0-9][A-Za-z0-9_./-]{0,62}$" }
      additionalProperties: { type: string, maxLength: 256 }
    RevokedViewer:
      type: object
      properties:
        channel_id: { type: string }
        viewer_id: { type: string }
        expires_at: { type: string, format: date-time, description: The revocation is forgotten within an hour after it }
    Broadcast:
      type: object
      properties:
        id: { type: string, description: The broadcast_id of webhooks }
        start_date: { type: string, format: date-time }
        end_date: { type: [string, "null"], format: date-time, description: Null until the broadcast has ended }
        end_reason: { type: [string, "null"], enum: [requested, timed_out, interrupted, null], description: Null until then }
        cues: { type: array, items: { $ref: "#/components/schemas/Cue" }, description: Each revision of each cue }
        broadcast_seconds: { type: number }
        viewer_seconds: { type: number }
        peak_viewer_count: { type: integer }
        transcoded_seconds: { type: number }
        deal_reach: { type: [number, "null"], description: "Estimated from the players' reports, and null without any" }
        rungs: { type: array, items: { type: string }, description: Those of which the archive has media }
        missing_segment_count: { type: integer, description: "Segments that were broadcast, and are gaps in the recording" }
        held: { type: boolean }
        expired: { type: boolean }
    BroadcastList:
      type: object
      properties:
        broadcasts: { type: array, items: { $ref: "#/components/schemas/Broadcast" } }
        damaged_ids: { type: array, items: { type: string }, description: "The broadcasts that this page lacks, or whose cues it lacks, because of a damaged object in the store" }
        next_after: { type: string, description: Absent on the last page }
        stale: { $ref: "#/components/schemas/Stale" }
    BroadcastPatch:
      type: object
      required: [held]
      properties:
        held: { type: boolean }
    UsageList:
      type: object
      properties:
        usage:
          type: array
          items:
            type: object
            properties:
              channel: { type: string }
              channel_id: { type: string }
              period_start_date: { type: string, format: date-time }
              incomplete: { type: boolean, description: "The store has or had a damaged object of the channel, whose usage this row may lack" }
              labels: { $ref: "#/components/schemas/Labels" }
              replay_viewer_seconds: { type: number, description: "The duration of the recorded media that edges have served in the period, of any broadcast" }
              broadcast_seconds: { type: number }
              viewer_seconds: { type: number }
              peak_viewer_count: { type: integer }
              transcoded_seconds: { type: number }
              deal_reach: { type: [number, "null"], description: "Estimated from the players' reports, and null without any" }
        next_after: { type: string, description: Absent on the last page }
        stale: { $ref: "#/components/schemas/Stale" }
    ArchivedChannelList:
      type: object
      properties:
        channels:
          type: array
          items:
            type: object
            properties:
              id: { type: string }
              name: { type: string }
              exists: { type: boolean, description: The cluster has a channel with this ID }
              settings:
                type: object
                properties:
                  history_only: { type: boolean }
                  recorded_rungs: { type: array, items: { type: string } }
                  retention_seconds: { type: integer }
                  thinning_seconds: { type: integer }
                  thinned_rung: { type: string }
        next_after: { type: string, description: Absent on the last page }
        stale: { $ref: "#/components/schemas/Stale" }
    Rung:
      type: object
      properties:
        name: { type: string }
        width: { type: integer }
        height: { type: integer }
        bitrate: { type: integer, description: bit/s }
        codecs: { type: string }
        frame_rate: { type: number }
        has_captions: { type: boolean, description: The video has had CEA-608 captions }
        caption_language: { type: string, description: The language of the captions from the API; absent before the first }
        transcoded: { type: boolean }
    TreeNode:
      type: object
      description: Zero and false values are left out.
      properties:
        name: { type: string }
        role: { type: string, enum: [ingest, origin, relay, edge, router] }
        parent: { type: string }
        viewer_seconds: { type: number, description: What its viewers have watched since the edge subscribed }
        child_count: { type: integer }
        viewer_count: { type: integer }
        stale: { type: boolean, description: The node cannot confirm that it has the newest part }
        player_report_count: { type: integer, description: Recent CMCD reports }
        player_stall_count: { type: integer, description: Those of them that reported a stall }
        stall_source_mask: { type: integer, description: One bit for the hash of each client address with a stall }
        missed_source_mask: { type: integer, description: The same for the addresses with a viewer who is late or has had no picture }
        timed_viewer_count: { type: number, description: Mean number of viewers that report their viewing time here }
        on_time_viewer_count: { type: number, description: Those of them with a picture within 3 s of its capture }
        unstarted_viewer_count: { type: number }
        ingest: &ingest
          type: object
          description: "The host's stream, on the node that it is connected to"
          properties:
            protocol: { type: string, enum: [rtmp, srt, mp4, whip] }
            transcoded: { type: boolean }
            problem: { type: string, description: Why the channel does not get its ladder }
            transcoder_delay_seconds: { type: number }
            transcoder_node: { type: string, description: "The node that runs ffmpeg, if it is not the host's" }
            transcoder_dropped_share: { type: number, description: Recent share of the decodable pictures that the transcoder dropped }
            undecodable_share: { type: number, description: Recent share of the host's pictures that cannot be decoded }
            incompatibility: { type: string, description: What phones may not play in a stream that is passed through }
            repair_problem: { type: string, description: Why a stream that is passed through has lost video }
            format_unsupported: { type: boolean, description: The format of the host's stream causes the problem }
            srt_latency_seconds: { type: number, description: The longest wait for a lost SRT packet }
            keyframe_interval_seconds: { type: number }
            has_reordering: { type: boolean }
            lookahead_seconds: { type: number, description: "Video that the encoder holds, if it declares that" }
            uplink_delay_seconds: { type: number, description: Time for which the newest frame was queued }
            frame_age_seconds: { type: number, description: Time since the newest frame arrived }
            picture_age_seconds: { type: number, description: Time since the newest usable picture arrived }
            longest_input_interval_seconds: { type: number, description: Longest recent time between two such pictures }
            longest_output_interval_seconds: { type: number, description: Longest recent time between two frames for the writer }
            was_suspended: { type: boolean, description: The node's process did not run for a part of that time }
            loss_count: { type: integer, description: Losses of video that the transport has reported }
            loss_age_seconds: { type: number, description: Time since video last waited for a keyframe after a loss }
            source_delay_seconds: { type: number, description: "From capture to the writer, for a frame that is not queued" }
            source_delay_measured: { type: boolean }
        standby_ingest: *ingest
        host_waiting: { type: boolean, description: This origin holds the channel's encoder back because it lacks CPU time }
        writer:
          type: object
          properties:
            has_encoder: { type: boolean }
            suspended: { type: boolean, description: The writer takes no frames because it lacks CPU time }
            session:
              type: object
              description: "The connection of the newest host, as the log has recorded it. Absent if nothing is known."
              properties:
                node: { type: string, description: The node to which the host has connected }
                boot_id: { type: string }
                ingest_node: { type: boolean }
                end_cause: { type: string, enum: [host_left, invalid_input, node_isolated, transcoder_failed] }
                backup: { type: boolean, description: The session is a backup stream }
            standby:
              type: object
              description: The encoder that takes over if the one on the air fails
              properties:
                node: { type: string }
                backup: { type: boolean, description: False for a primary that has returned after a switch }
                ready: { type: boolean, description: Its video arrives }
            frame_age_seconds: { type: number }
            longest_frame_interval_seconds: { type: number }
            ingest_bitrate: { type: integer, description: bit/s of all rungs }
            commit_delay_seconds: { type: number }
            source_delay_seconds: { type: number, description: "From capture to the writer, for the newest part" }
            gap_count: { type: integer, description: Gap segments that this writer has committed }
    CreateChannelRequest:
      type: object
      required: [name]
      properties:
        archived_id: { type: string, description: "The id of a channel in /v1/archive/channels that does not exist. The new one takes over its history and recording settings." }
        name: { type: string, pattern: "^[a-z0-9][a-z0-9_-]{0,63}$" }
        labels: { $ref: "#/components/schemas/Labels" }
        stream_key: { $ref: "#/components/schemas/ChosenKey" }
    CreateKeyRequest:
      type: object
      properties:
        stream_key: { $ref: "#/components/schemas/ChosenKey" }
        revoke_others: { type: boolean }
    ChosenKey:
      type: string
      pattern: "^[A-Za-z0-9_-]{16,128}$"
      description: For keys that hosts already have. It must be random. By default one is generated.
    IssuedKey:
      type: object
      properties:
        name: { type: string, description: The channel }
        channel_id: { type: string, description: "The channel's `id`, in the response to its creation" }
        key_id: { type: string }
        stream_key: { type: string, description: "Only its hash is stored, so it cannot be shown again" }
        pending: { type: boolean, description: A broadcast may still be using a revoked key }
    CreateCaptionRequest:
      type: object
      required: [text]
      properties:
        text: { type: string, description: "Plain text of up to 512 bytes. Empty lines are removed." }
        duration_seconds: { type: number, minimum: 0.2, maximum: 30, default: 3 }
        start_date:
          type: string
          format: date-time
          description: The capture time of the first frame, within a minute of the present. The default and the earliest is the first frame that no viewer has.
        language: { type: string, description: "A BCP 47 tag; by default that of the broadcast's earlier captions" }
        request_id: { type: string, description: "With it, a repetition returns the same caption until 16 s after its end and its acceptance" }
    Caption:
      type: object
      properties:
        text: { type: string }
        start_date: { type: string, format: date-time }
        end_date: { type: string, format: date-time }
        language: { type: string, description: "`und` until a caption names one" }
        pending: { type: boolean, description: "Viewers get the caption, but the loss of two stores or of its region can lose it" }
    CreateCueRequest:
      type: object
      required: [id]
      properties:
        id: { type: string, minLength: 1, maxLength: 128 }
        start_date:
          type: string
          format: date-time
          description: >-
            The capture time of the cue's first frame; by default the time of the request. It may be up to 30 min ahead, or in
            the past if the cue has not run out.
        attributes: { $ref: "#/components/schemas/CueAttributes" }
    CueAttributes:
      type: object
      description: >-
        `end_text` is listed as `X-END-TEXT`, and responses spell every name in lower case with underscores. `duration` is in seconds or has units, as in `1m30s`; its default is 20 and its limit
        24 h. The ID, names and values may have 2,048 bytes together.
      additionalProperties: { type: string }
    Cue:
      type: object
      properties:
        id: { type: string }
        revision: { type: integer, description: "1, plus the number of updates. The first update after a new timeline adds 10,000 more, so no number is used twice." }
        start_date: { type: string, format: date-time, description: The capture date of the cue's first frame }
        update_date: { type: string, format: date-time, description: The same for a revision above 1 }
        end_date: { type: string, format: date-time, description: "The planned end, or the actual one if end_reason is set" }
        end_reason: { type: string, enum: [sold-out, withdrawn, broadcast-ended, expired, updated], description: "Only the webhook cue.ended has `expired`, and only the history `updated`" }
        attributes: { $ref: "#/components/schemas/CueAttributes" }
        pending: { type: boolean, description: "Viewers get the change, but the loss of two stores would undo it" }
    CueList:
      type: object
      properties:
        cues: { type: array, items: { $ref: "#/components/schemas/Cue" } }
    TokenRequest:
      type: object
      properties:
        lifetime_seconds: { type: integer, default: 3600, minimum: 1, maximum: 2592000 }
        viewer_id: { type: string, maxLength: 128, description: "Names the viewer, who can then be revoked" }
        scope: { type: string, enum: [moderator], description: "Also plays the recordings of a suspended channel. The admin token needs the scope `channels` too." }
    Token:
      type: object
      properties:
        token: { type: string }
        expires_at: { type: string, format: date-time }
    NodeList:
      type: object
      properties:
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        current: { type: boolean, description: "False while etcd is unavailable, when the list is the last one known" }
    Node:
      type: object
      properties:
        name: { type: string }
        role: { type: string, enum: [control, ingest, origin, relay, edge, router, archiver] }
        boot_id: { type: string, description: Changes with each start of the process }
        region: { type: string }
        zone: { type: string }
        machine: { type: string }
        location: { type: string }
        peer_address: { type: string }
        url: { type: string }
        tls_url: { type: string }
        ingest_address: { type: string }
        protocol_version: { type: integer, description: Nodes with different values refuse each other }
        shield: { type: boolean, description: The edge serves only CDNs }
        cdn_names: { type: string, description: "The CDNs of a router, separated by spaces" }
        store_use_time: { type: string, description: "When the file:// store that the node saw at its start got its identity or its newest broadcast, in Unix nanoseconds" }
        copies_roots: { type: boolean, description: An archiver that stores a copy of the root of each recording that it ends }
        reports_to_relays: { type: boolean, description: A relay whose status other relays may read }
        draining: { type: boolean }
        state: { type: string, enum: [up, draining, unreachable, down] }
        reporting: { type: boolean, description: False if this control node receives no status from the node }
        cpu_cores: { type: number }
        channel_count: { type: integer }
        viewer_count: { type: integer, description: "An edge's admitted connections; a browser on HTTP/1.1 has several" }
        viewer_capacity: { type: integer }
    Region:
      type: object
      properties:
        name: { type: string }
        drained: { type: boolean, description: The drain is complete once node_count is 0 }
        node_count: { type: integer, description: "Registered nodes other than control nodes, also those that this control node cannot reach" }
        broadcast_count: { type: integer, description: Live broadcasts that its origins write }
        fixed_hosts:
          type: array
          description: "RTMP, SRT and MP4 encoders, which cannot leave the region by themselves"
          items:
            type: object
            properties:
              channel: { type: string }
              node: { type: string }
              protocol: { type: string }
    Pathways:
      type: object
      properties:
        pathways:
          type: array
          items:
            type: object
            properties:
              name: { type: string, description: "`edges`, or the name in a router's --cdn" }
              weight: { type: integer }
              router_count: { type: integer, description: The running routers that offer the pathway }
        stale: { $ref: "#/components/schemas/Stale" }
    Output:
      type: object
      properties:
        id: { type: string }
        url: { type: string, description: "Only the scheme, the host and the port" }
        rung: { type: string }
        created_at: { type: string, format: date-time }
        relay: { type: string, description: The node that sends it }
        state: { type: string, enum: [idle, connecting, live, slow, failing] }
        error: { type: string, description: Set while it is failing }
        lag_seconds: { type: number, description: The media that the relay has not sent yet }
        connection_count: { type: integer, description: Since the relay took the output }
        sent_bytes: { type: integer, description: Since the relay took the output }
        pending: { type: boolean }
        stale: { $ref: "#/components/schemas/Stale" }
    RevokedCertificate:
      type: object
      properties:
        role: { type: string }
        name: { type: string, description: Absent for the shared certificate of the role }
        not_before: { type: string, format: date-time, description: That of the newest revoked certificate }
    Backup:
      type: object
      required: [version]
      properties:
        version: { type: integer, enum: [1, 2, 3] }
        created_at: { type: string, format: date-time }
        discontinuity_limit: { type: integer, description: A restore continues the discontinuity sequence numbers above it }
        sequence_limit: { type: integer, description: A restore numbers all media above it }
        revoked_viewers: { type: array, items: { $ref: "#/components/schemas/RevokedViewer" } }
        channels:
          type: object
          description: Keyed by channel name
          additionalProperties:
            type: object
            properties:
              id: { type: string }
              created_at: { type: string, format: date-time }
              settings: { $ref: "#/components/schemas/Settings" }
              revocation_id: { type: string, description: Changes whenever a viewer is revoked }
              revoked_keys:
                type: array
                description: Never in a backup
                items: { type: object, properties: { sha256: { type: string }, created_at: { type: string, format: date-time } } }
              name_release_seconds: { type: integer, description: The Unix time at which another channel of this name was last deleted }
              broadcast_labels:
                type: array
                description: The first labels of the last 3 to 64 broadcasts during or after which the labels changed
                items:
                  type: object
                  properties:
                    id: { type: string }
                    labels: { type: object, additionalProperties: { type: string } }
                    sequence: { type: integer, description: A media sequence number above those of earlier broadcasts }
                    replacement_seconds: { type: integer, description: The Unix time of the change }
              retention_revisions:
                type: object
                description: The number of changes of each of these settings, by which a restore recognizes later ones in the archive
                properties:
                  retention_seconds: { type: integer }
                  thinning_seconds: { type: integer }
                  thinned_rung: { type: integer }
              enforces_tokens: { type: boolean, description: "Unless the channel is public, it needs tokens even at nodes without playback keys" }
              origin:
                type: object
                description: "Only etcd has it. A backup omits it, and a restore ignores it."
                properties:
                  created_at: { type: string, format: date-time }
                  key_hashes: { type: array, items: { type: string } }
                  lacks_later_states: { type: boolean }
                  grants: { type: object, properties: { resumed: { type: boolean }, made_public: { type: boolean }, readmission: { type: boolean }, key_hashes: { type: array, items: { type: string } } } }
                  inherited: { type: object, properties: { suspended: { type: boolean }, private: { type: boolean }, viewer_revision: { type: integer } } }
                  changed: { type: boolean }
              stream_keys:
                type: array
                items:
                  type: object
                  properties:
                    sha256: { type: string }
                    created_at: { type: string, format: date-time }
        omitted_outputs: { type: array, items: { $ref: "#/components/schemas/OmittedOutput" }, description: "A backup lacks their keys, so a restore cannot create them" }
        pathway_weights: { type: object, additionalProperties: { type: integer }, description: Only a recovery restores them }
        drained_regions: { type: array, items: { type: string }, description: Only a recovery restores them }
        store_identities: { type: object, additionalProperties: { type: string }, description: "The identity of each store of recordings, by the hash of its URL, and no-legacy-store if no earlier release has recorded" }
        authority_ids: { type: array, items: { type: string }, description: A cluster that trusts none of these CAs skips revoked_certificates }
        suspended_deleted_ids: { type: array, items: { type: string }, description: IDs of the channels that were suspended when they were deleted }
        released_names:
          type: object
          description: The last deleted channel of each name, for 31 days. The times are Unix seconds.
          additionalProperties: { type: object, properties: { id: { type: string }, deleted: { type: integer }, earlier: { type: integer } } }
        revoked_admin_tokens: { type: array, items: { type: string }, description: "Names that no later restore creates; since version 3" }
        revoked_admin_token_hashes:
          type: object
          description: Keyed by name. A restore revokes these tokens if an older backup has created them.
          additionalProperties: { type: array, items: { type: string } }
        revoked_certificates: { type: array, items: { $ref: "#/components/schemas/RevokedCertificate" } }
        history_id: { type: string, description: "Identifies the etcd cluster, until a recovery" }
        fingerprint_secret: { type: string, description: "Identifies stream keys in the archive" }
        revision: { type: integer, description: "That of etcd, after which a recovery takes the restrictions from the archive" }
        node_roles:
          type: object
          description: The control nodes, keyed by name, for which revocations of admin tokens wait after a recovery. A restore ignores other roles.
          additionalProperties: { type: string, enum: [control, edge, router] }
        admin_tokens:
          type: object
          description: Keyed by name
          additionalProperties:
            type: object
            properties:
              sha256: { type: string }
              revoked_sha256: { type: array, items: { type: string }, description: Absent; see revoked_admin_token_hashes }
              scopes: { $ref: "#/components/schemas/Scopes" }
              created_at: { type: string, format: date-time }
    AdminToken:
      type: object
      properties:
        name: { type: string }
        scopes: { $ref: "#/components/schemas/Scopes" }
        created_at: { type: string, format: date-time }
        token: { type: string, description: "Only its hash is stored, so it cannot be shown again" }
    Scopes:
      type: array
      description: >-
        `read` gets channels, outputs, broadcasts, usage, nodes, regions and pathways; `cues` allows everything below /cues and /captions; `playback` allows everything below /tokens and /viewers; `channels`
        allows the other changes below /v1/channels; `admin` allows every operation.
      items: { type: string, enum: [read, cues, playback, channels, admin] }
    RestoreResult:
      type: object
      properties:
        restored_count: { type: integer }
        existing_names: { type: array, items: { type: string }, description: "Channels that existed, and were not changed unless `suspended_names` or `restricted_names` has them" }
        renamed_names: { type: array, items: { type: string }, description: Channels that were not restored because one of another name has their ID }
        suspended_names: { type: array, items: { type: string }, description: "Restored channels that were, or may have been, suspended after the backup" }
        restricted_names: { type: array, items: { type: string }, description: "Channels that a recovery has made private or left without a stream key of the backup" }
        names_with_revoked_viewers: { type: array, items: { type: string }, description: "Channels in which a recovery has revoked a viewer whom the backup lacks" }
        conflicting_names: { type: array, items: { type: string }, description: "Channels that lack a restriction from after the backup, because it has been lifted since their restore" }
        drained_regions: { type: array, items: { type: string }, description: Regions that a recovery has left drained }
        skipped_revocation_count: { type: integer, description: "Revoked certificates of another CA, or without a valid signature in the archive, which were not restored" }
        access_log_error: { type: string, description: Why the archive has not supplied all suspensions and revocations that followed the backup }
        missing_outputs: { type: array, items: { $ref: "#/components/schemas/OmittedOutput" }, description: Outputs of the backup that must be added again }
    OmittedOutput:
      type: object
      properties:
        channel: { type: string }
        id: { type: string }
        url: { type: string, description: "Only the scheme, the host and the port" }
        rung: { type: string }
    Event:
      type: object
      properties:
        id: { type: string, description: The same in every repetition of the event }
        type: { type: string, enum: [broadcast.started, broadcast.away, broadcast.resumed, broadcast.late, broadcast.on_time, broadcast.on_backup, broadcast.on_primary, broadcast.ended, cue.started, cue.updated, cue.ended, output.live, output.slow, output.failed, output.stopped] }
        source_delay_seconds: { type: number, description: "In broadcast.late, the time from capture to the writer" }
        output: { $ref: "#/components/schemas/Output" }
        cue: { $ref: "#/components/schemas/Cue" }
        labels: { $ref: "#/components/schemas/Labels" }
        channel: { type: string }
        broadcast_id: { type: string }
        end_reason: { type: string, description: "This and the totals below are in broadcast.ended, unless the archive is off or unavailable" }
        broadcast_seconds: { type: number }
        viewer_seconds: { type: number }
        peak_viewer_count: { type: integer }
        transcoded_seconds: { type: number }
        deal_reach: { type: [number, "null"], description: "Estimated from the players' reports, and null without any" }
        time: { type: string, format: date-time }
