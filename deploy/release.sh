#!/usr/bin/env bash
# Builds a release archive, with one static binary, for each platform given as OS/ARCH. The default is all four.
# Usage: deploy/release.sh [OUTPUT_DIRECTORY [PLATFORM...]]
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$root/dist}"
output_directory=$(cd "${1:-$root/dist}" && pwd)
platforms=("${@:2}")
if ((${#platforms[@]} == 0)); then
  platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)
fi

cd "$root"
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
for platform in "${platforms[@]}"; do
  name=vaselka-${platform/\//-}
  mkdir "$staging_directory/$name"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
    go build -buildvcs=auto -trimpath -ldflags=-s -o "$staging_directory/$name/vaselka" ./cmd/vaselka
  cp -R CHANGELOG.md README.md deploy docs journal scenarios "$staging_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
done

cd "$output_directory"
shasum -a 256 vaselka-*.tar.gz | tee SHA256SUMS
