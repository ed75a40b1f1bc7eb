# docker build --target base -t vaselka .             for control nodes, origins, relays, routers and archivers
# docker build --target ffmpeg -t vaselka-ffmpeg .    for any role; ingest nodes transcode with it, and edges make thumbnails
FROM --platform=$BUILDPLATFORM golang:1.26-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags=-s -o /vaselka ./cmd/vaselka

FROM scratch AS base
# Webhooks, the archive's store and restreaming verify public certificates.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /vaselka /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/vaselka"]

FROM debian:bookworm-slim AS ffmpeg
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates ffmpeg && rm -rf /var/lib/apt/lists/*
COPY --from=build /vaselka /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/vaselka"]
