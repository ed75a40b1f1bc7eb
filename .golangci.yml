version: "2"
run:
  build-tags: [e2e]
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocritic
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    depguard:
      rules:
        # Imports point down this list: lab, node, control, restream, ingest, origin, archive, delivery, partlog, cluster, transport, media.
        node:
          files: ["**/internal/node/**", "!$test"]
          deny:
            - &lab {pkg: vaselka/internal/lab, desc: it is a higher layer}
        control:
          files: ["**/internal/control/**", "!$test"]
          deny:
            - *lab
            - &node {pkg: vaselka/internal/node, desc: it is a higher layer}
        restream:
          files: ["**/internal/restream/**", "!$test"]
          deny:
            - *lab
            - *node
            - &control {pkg: vaselka/internal/control, desc: it is a higher layer}
        ingest:
          files: ["**/internal/ingest/**", "!$test"]
          deny:
            - *lab
            - *node
            - *control
            - &restream {pkg: vaselka/internal/restream, desc: it is a higher layer}
        origin:
          files: ["**/internal/origin/**", "!$test"]
          deny:
            - *lab
            - *node
            - *control
            - *restream
            - &ingest {pkg: vaselka/internal/ingest, desc: it is a higher layer}
        archive:
          files: ["**/internal/archive/**", "!$test"]
          deny:
            - *lab
            - *node
            - *control
            - *restream
            - *ingest
            - &origin {pkg: vaselka/internal/origin, desc: it is a higher layer}
        delivery:
          files: ["**/internal/delivery/**", "!$test"]
          deny:
            - *lab
            - *node
            - *control
            - *restream
            - *ingest
            - *origin
            - &archive {pkg: vaselka/internal/archive, desc: it is a higher layer}
        partlog:
          files: ["**/internal/partlog/**", "!$test"]
          deny:
            - *lab
            - *node
            - *control
            - *restream
            - *ingest
            - *origin
            - *archive
            - &delivery {pkg: vaselka/internal/delivery, desc: it is a higher layer}
        cluster:
          files: ["**/internal/cluster/**", "!$test"]
          deny:
            - *lab
            - *node
            - *control
            - *restream
            - *ingest
            - *origin
            - *archive
            - *delivery
            - &partlog {pkg: vaselka/internal/partlog, desc: it is a higher layer}
        transport:
          files: ["**/internal/transport/**", "!$test"]
          deny:
            - *lab
            - *node
            - *control
            - *restream
            - *ingest
            - *origin
            - *archive
            - *delivery
            - *partlog
            - &cluster {pkg: vaselka/internal/cluster, desc: it is a higher layer}
        media:
          files: ["**/internal/media/**", "!$test"]
          deny:
            - *lab
            - *node
            - *control
            - *restream
            - *ingest
            - *origin
            - *archive
            - *delivery
            - *partlog
            - *cluster
            - &transport {pkg: vaselka/internal/transport, desc: it is a higher layer}
        player:
          files: ["${config-path}/player/**", "!$test"]
          deny: [*lab, *node, *control, *ingest, *origin, *delivery, *partlog, *cluster, *transport]
        # Seeded simulations drive these packages, so they import no I/O, and only each other.
        pure:
          files:
            - "**/internal/media/**"
            - "**/internal/cluster/topology/*.go"
            - "**/internal/partlog/*.go"
            - "**/internal/origin/packager/*.go"
            - "**/internal/ingest/{classifier,muxer,transcoder/pacer,whip/receiver}/*.go"
            - "!$test"
          list-mode: lax
          allow: [vaselka/internal/media, vaselka/internal/cluster/topology, vaselka/internal/partlog$, vaselka/internal/ingest/classifier]
          deny:
            - {pkg: vaselka, desc: a pure package imports only pure packages}
            - {pkg: net$, desc: a pure package has no I/O}
            - {pkg: net/http, desc: a pure package has no I/O}
            - {pkg: os, desc: a pure package has no I/O}
            - {pkg: syscall, desc: a pure package has no I/O}
        pure-player:
          files: ["${config-path}/player/*.go", "**/player/{abr,estimator,latency}/*.go", "**/internal/media/*.go", "**/internal/media/hls/*.go", "!$test"]
          list-mode: lax
          allow: [vaselka/internal/media, vaselka/player/abr, vaselka/player/estimator, vaselka/player/latency, net/url]
          deny:
            - {pkg: vaselka, desc: a pure package imports only pure packages}
            - {pkg: net, desc: a pure package has no I/O}
            - {pkg: os, desc: a pure package has no I/O}
            - {pkg: syscall, desc: a pure package has no I/O}
            - {pkg: encoding/json, desc: viewers would download it}
            - {pkg: reflect, desc: viewers would download it}
            - {pkg: regexp, desc: viewers would download it}
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
    rules:
      # Like the helpers in test files, these need a comment only where the name does not say enough.
      - {path: ^e2e/harness/, linters: [revive], text: "^exported:"}
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [vaselka]
