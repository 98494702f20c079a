openapi: 3.1.0
info:
  title: A Cordon host
  version: "1"
  description: >
    HTTP/1.1 on the Unix socket that `api` names in agent.toml, so `curl --unix-socket` works.
    Anyone who can write to the socket can make any call, so no call can weaken the guard.
    A host serves 768 connections at once, or fewer if it may open fewer than 1,024 files, and further clients wait.
    While they do, a client that takes over 50 ms to send its request may be disconnected, or be answered with 400.
    Later versions may add fields to replies. No reply ever includes a captured input.
    The terms are defined in glossary.md.
servers:
  - url: http://host
paths:
  /v1/services/{name}/check:
    post:
      operationId: check
      summary: Ask what a request does to a fresh copy of the service
      description: >
        Once the service has a signature, a request that trips an undecided fault (other than a
        read, by default) is reported, and the reply waits for the outcome for at most 1 s.
      parameters:
        - { $ref: "#/components/parameters/Name" }
        - name: report
          in: query
          description: With `false`, the guard neither reports an undecided fault nor holds the request
          schema: { type: boolean, default: true }
      requestBody: { $ref: "#/components/requestBodies/Raw" }
      responses:
        "200":
          description: The verdict
          content:
            application/json:
              schema:
                type: object
                required: [verdict]
                properties:
                  verdict:
                    enum: [allow, block, unchecked]
                    description: "`unchecked` means that the guard cannot vouch for the request, so the caller must choose whether to pass it"
                  entry: { type: integer, description: "The log index of the signature that blocks the request. It is absent while the signature is confirmed but not yet in the log" }
                  would_block:
                    oneOf: [{ type: integer }, { const: confirmed }]
                    description: The log index of the signature that would have blocked the request without observe-only mode or an override, or `confirmed` if that signature is not yet in the log
                  unchecked:
                    type: boolean
                    description: The guard cannot vouch for the request. The verdict is then `block` if the service has `block_unchecked` and the reason is not `isolated`, `disk_failing` or `retired_engine`, and otherwise `unchecked`
                  reason:
                    enum: [too_large, busy, over_budget, partial_replay, sandbox_failed, undecided, faulting_read, unknown_bytes, isolated, disk_failing, retired_engine]
                    description: Why the request is unchecked. See "Unchecked requests" in signatures.md
                  held: { type: boolean, description: "The request tripped an undecided fault, which the guard handed to this host as a detection and waited on. It is absent if too many requests were held already. If the reply is also `unchecked`, the host may have been too busy to accept the detection, so a caller that must be sure posts the request to `detections`" }
        "400": { $ref: "#/components/responses/Refused" }
        "404": { $ref: "#/components/responses/Refused" }
        "415": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Later" }
  /v1/services/{name}/unchecked:
    get:
      operationId: unchecked
      summary: Ask what to do with a request that the guard has not seen
      description: >
        It gives the service's policy without a replay, for a caller that cannot have its request checked.
      parameters: [{ $ref: "#/components/parameters/Name" }]
      responses:
        "200": { description: "A verdict. It is a plain `allow` if the service has no signature or only observes. Otherwise it is `unchecked`, with the reason `not_replayed`" }
        "404": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Later" }
  /v1/services/{name}/detections:
    post:
      operationId: detect
      summary: Submit an input that may be an exploit
      parameters: [{ $ref: "#/components/parameters/Name" }]
      requestBody: { $ref: "#/components/requestBodies/Raw" }
      responses:
        "200":
          description: Every bug that the input trips already has a signature. `entry` is absent while the signature is confirmed but not yet in the log
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties: { status: { const: covered }, entry: { type: integer } }
        "202":
          description: The committee has confirmed every bug that the input trips, so they reach the log even if this host is lost. Do not send it again. The call waits up to 4 s for this, so send different inputs at the same time
          content:
            application/json:
              schema: { type: object, required: [status], properties: { status: { const: reported } } }
        "400": { $ref: "#/components/responses/Refused" }
        "404": { $ref: "#/components/responses/Refused" }
        "413": { $ref: "#/components/responses/Refused" }
        "415": { $ref: "#/components/responses/Refused" }
        "422":
          $ref: "#/components/responses/Refused"
          description: "`not_an_exploit`: a finished replay tripped nothing, or in a real server only read up to 8 bytes outside an object. `revoked`: it tripped only revoked bugs. `unchecked`: the input used up its budget, ended the program or needed something that the sandbox lacks, so it may be an exploit"
        "429": { $ref: "#/components/responses/Later" }
  /v1/log:
    get:
      operationId: log
      summary: A page of consecutive entries, which is empty past the end
      parameters:
        - { name: from, in: query, schema: { type: integer, default: 1 } }
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  entries: { type: array, items: { $ref: "#/components/schemas/Entry" } }
        "400": { $ref: "#/components/responses/Refused" }
        "410":
          description: This host has pruned the entry at `from`. It has every entry from `first` on, and the members and the archivists have the whole log
          content:
            application/json:
              schema:
                type: object
                required: [status, first, archivists, error]
                properties:
                  status: { const: pruned }
                  first: { type: integer }
                  archivists: { $ref: "#/components/schemas/Hosts" }
                  error: { type: string }
        "500": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Later" }
  /v1/confirmed:
    get:
      operationId: confirmed
      summary: The signatures that this host enforces and that are not in its log yet
      responses:
        "200":
          description: The signatures. The list is usually empty
          content:
            application/json:
              schema:
                type: object
                required: [signatures]
                properties:
                  signatures:
                    type: array
                    items:
                      type: object
                      required: [service, build, bug, signers]
                      properties:
                        service: { type: string }
                        build: { type: integer }
                        bug: { type: string }
                        signers: { $ref: "#/components/schemas/Hosts" }
                        epoch: { type: integer, description: "The signers' epoch, which on a host that is far behind may be later than its log's" }
                        enforced_at_us: { type: [integer, "null"] }
                        voucher_only: { const: true, description: "The host has the signature's voucher, and no certificate yet" }
  /v1/status:
    get:
      operationId: status
      summary: This host's readiness, log and committee
      responses:
        "200":
          description: The host's status
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
  /v1/guarded:
    get:
      operationId: guarded
      summary: List what a local override can name on this host
      responses:
        "200":
          description: The services, and the entries that are signatures, by this host's own log
          content:
            application/json:
              schema:
                type: object
                properties:
                  services: { type: array, items: { type: string } }
                  entries: { type: array, items: { type: integer } }
                  bugs:
                    type: array
                    description: The bug of each of those entries
                    items:
                      type: object
                      properties:
                        entry: { type: integer }
                        service: { type: string }
                        bug: { type: string }
  /v1/reload:
    post:
      operationId: reload
      summary: Read the local override again, from the file that `cordon override` writes
      responses:
        "200":
          description: The override that is now in force
          content: { application/json: { schema: { $ref: "#/components/schemas/Overrides" } } }
        "409": { $ref: "#/components/responses/Refused" }
  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus
      responses:
        "200":
          description: The text format
          content: { text/plain: { schema: { type: string } } }
components:
  parameters:
    Name: { name: name, in: path, required: true, schema: { type: string }, description: The service }
  requestBodies:
    Raw:
      description: The bytes of one connection or datagram, or a harness's input
      content: { application/octet-stream: {} }
  responses:
    Refused:
      description: The host refused the call
      content:
        application/json:
          schema:
            type: object
            required: [status, error]
            properties:
              status:
                enum: [bad_request, unknown_service, too_large, compressed, not_an_exploit, unchecked, revoked, damaged, bad_override]
              error: { type: string, description: What went wrong and what to do about it }
    Later:
      description: The host is busy or catching up, so send the call again later. A host that is catching up still blocks requests that match the signatures it has
      headers:
        Retry-After: { schema: { type: integer } }
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: { enum: [busy, catching_up] }
              kept: { const: true, description: "The detection is not confirmed yet. The host has synced it and goes on submitting it, but may have the only copy" }
  schemas:
    Hosts: { type: array, items: { type: integer }, description: Host ids }
    Overrides:
      type: object
      properties:
        everything: { type: boolean }
        services: { type: array, items: { type: string } }
        entries: { type: array, items: { type: integer } }
    Entry:
      type: object
      required: [index, hash, kind, signers, certificate, epoch, round, enforced_at_us, logged_at_us]
      properties:
        index: { type: integer, minimum: 1 }
        hash: { type: string, description: A hash that commits to the whole log up to this entry }
        kind:
          enum: [signature, accept, replace, draw, redraw, allow_redraws, checkpoint, lapse, enrol, activate, retire, observe, observe_entry, observe_new, revoke, allow, rotate, join, update, leave, expel, token, withdraw, expire, operator, threshold, successors, add_build, retire_builds, bar, observe_bug, reenrol]
        signers:
          $ref: "#/components/schemas/Hosts"
          description: >
            The members that sealed the certificate of the entry's block. For an entry of a covered block
            (see "Cumulative certificates" in protocol.md), they are the signers of the covering certificate. For a signature that
            one of them had not replayed, they are those of its voucher. Hosts may give different signers for one entry
        signers_epoch: { type: integer, description: "The signers' committee, if it is the one before `epoch`, as a voucher's may be" }
        operators: { type: array, items: { type: string }, description: "For a command: the operators who gave it" }
        certificate: { type: integer, description: The height of the entry's block }
        epoch: { type: integer, description: The number of the committee that certified the block }
        round: { type: integer, description: The round in which the block was decided. It is 0 for an entry of a covered block }
        enforced_at_us: { type: integer, description: "When this host began to enforce the entry, in microseconds since 1970 by its own clock" }
        logged_at_us: { type: integer, description: When this host added the entry to its log. A signature is usually enforced before that }
        service: { type: string }
        build: { type: integer }
        bug: { type: string }
        reporters: { $ref: "#/components/schemas/Hosts", description: The hosts that reported the bug. Only hosts that keep the evidence give this }
        timeline:
          type: object
          description: When a recent signature passed each stage on this host
          propertyNames: { enum: [detected, witnessed, admitted, confirmed, prevoted, precommitted, certified] }
          additionalProperties: { type: integer }
    Status:
      type: object
      required: [version, host, ready, height, head, certificates, epoch, committee, nominees, rotation_stalled, archivists, whole_log, services, servers]
      properties:
        version: { type: string, description: The version of Cordon that the agent runs }
        host: { type: integer }
        name: { type: string, description: "Absent until the host's own log has the entry that enrols it" }
        address: { type: string, description: "The UDP address that the host's own log gives it. Absent unless that log has it enrolled" }
        record_changed_at: { type: integer, description: "The last entry of that log which changed the host's keys, address or eligibility, or 0" }
        ready: { type: boolean, description: Whether this host can be relied on to block what the fleet blocks }
        not_ready_because:
          enum: [catching_up, removed, no_module, isolated, no_quorum]
          description: A host that is catching up or removed answers 503 to any check that it would have allowed. A local override still allows it. An isolated host answers `unchecked`. For any reason but `no_quorum`, a detection gets only 202 or 429
        ready_at_us: { type: integer, description: When this host caught up after it started }
        height: { type: integer, description: "The number of entries in the log. A host shows an entry before it is saved, which means on disk at 2f+1 members. If the whole fleet loses power in between, this number can go back until the same entries are certified again" }
        head: { type: string, description: The hash of the last entry }
        certificates: { type: integer, description: The number of blocks in the log }
        unordered: { type: integer, description: The number of signatures that this host enforces and that are not in its log yet }
        stalled: { type: boolean, description: "Whether work has waited 5 s for a log that is not growing" }
        epoch: { type: integer }
        committee: { $ref: "#/components/schemas/Hosts" }
        nominees: { $ref: "#/components/schemas/Hosts", description: "The next committee, during a handover" }
        rotation_stalled: { type: boolean, description: "Whether the committee is serving beyond its term, because a draw could not fill the next one's seats" }
        archivists: { $ref: "#/components/schemas/Hosts", description: Well-known hosts that keep the whole log. So does every eligible host }
        whole_log: { type: boolean, description: Whether this host has every block from the first }
        warming: { type: boolean, description: Whether this host still has sandboxes to start or stop in the background. It protects its servers meanwhile }
        services: { type: array, items: { type: string } }
        servers:
          description: The servers that `cordon run` has started on this host, each with all its workers
          type: array
          items:
            type: object
            required: [service, pid, build, detector, signatures]
            properties:
              service: { type: string }
              pid: { type: integer, description: "Its oldest process, as its own namespace numbers it" }
              build: { type: [integer, "null"], description: "The newest enrolled build that has the same executable, if any" }
              reported_at_us: { type: integer, description: "When it last reported a fault to this agent, in microseconds since 1970" }
              recorded_at_us: { type: integer, description: When the recording for a report last arrived }
              armed_at_us: { type: integer, description: When it last said that it has more signatures than before }
              detector: { type: boolean, description: Whether all its checks are armed }
              signatures: { type: integer, description: How many signatures are armed in it now }
        overrides: { $ref: "#/components/schemas/Overrides" }
        leader: { type: integer, description: "Who leads the next round that goes by turn. Earlier leaders are drawn by lot. Only members give this field and those below it" }
        leaders: { $ref: "#/components/schemas/Hosts", description: That leader and those whose turns follow }
        round: { type: integer, description: The member's current round }
        pending: { type: integer, description: The number of entries that the member has checked and that are not in the log yet }
        paused: { type: boolean, description: Whether the member is unable to confirm signatures }
        paused_because: { enum: [recovery_query, log_lost, survey, vote_lost, no_module, no_key, no_quorum, disk_failing, no_sandbox] }
