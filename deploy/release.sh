#!/usr/bin/env bash
# Builds a release. A TARGET is OS/ARCH for an archive with one static binary, or npm for the two browser packages.
# The default is four archives and the packages.
# Usage: deploy/release.sh [OUTPUT_DIRECTORY [TARGET...]]
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$root/dist}"
output_directory=$(cd "${1:-$root/dist}" && pwd)
targets=("${@:2}")
if ((${#targets[@]} == 0)); then
  targets=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 npm)
fi

cd "$root"
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

build_archive() {
  local name=vaselka-${1/\//-}
  mkdir "$staging_directory/$name"
  CGO_ENABLED=0 GOOS=${1%/*} GOARCH=${1#*/} \
    go build -buildvcs=auto -trimpath -ldflags=-s -o "$staging_directory/$name/vaselka" ./cmd/vaselka
  cp -R CHANGELOG.md README.md deploy docs journal scenarios "$staging_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
}

# The copy keeps files of earlier builds out of the packages.
build_packages() (
  tar -c --exclude node_modules --exclude dist web | tar -xC "$staging_directory"
  cd "$staging_directory/web"
  npm ci --prefer-offline --no-audit --no-fund --silent
  npm pack --silent --pack-destination "$output_directory" ./player ./publisher
)

for target in "${targets[@]}"; do
  if [[ $target == npm ]]; then build_packages; else build_archive "$target"; fi
done

cd "$output_directory"
shasum -a 256 vaselka-*gz | tee SHA256SUMS
