#!/usr/bin/env bash
# Builds the files of a release from the commit at HEAD: an archive for each platform, the npm package and their checksums.
# It publishes nothing. Equal commits and toolchains give equal archives.
set -euo pipefail

if [[ $# -ne 2 || ! $1 =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]]; then
  echo "usage: $0 vMAJOR.MINOR.PATCH OUTPUT_DIRECTORY" >&2
  exit 1
fi
version=$1
repository=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
if [[ -n $(git -C "$repository" status --porcelain --untracked-files=no) ]]; then
  echo "$0: the checkout has changes, which the release would lack; commit them first" >&2
  exit 1
fi
if [[ -e $2 && -n $(ls -A "$2") ]]; then
  echo "$0: $2 is not empty" >&2
  exit 1
fi
mkdir -p "$2"
output_directory=$(realpath "$2")
commit_time=$(git -C "$repository" log -1 --format=%ct)
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git -C "$repository" archive HEAD | tar -xC "$source_directory"
cd "$source_directory"

for architecture in amd64 arm64; do
  name=readset-$version-linux-$architecture
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath \
    -ldflags "-X github.com/readset/readset/internal/base/version.release=$version" -o "$name/" ./cmd/readset
  cp -r LICENSE README.md CHANGELOG.md deploy docs "$name"
  tar --sort=name --mtime="@$commit_time" --owner=0 --group=0 --numeric-owner --mode=go=rX -c "$name" | gzip -n >"$output_directory/$name.tar.gz"
done

npm ci --no-audit --no-fund
npm version --no-git-tag-version --allow-same-version "${version#v}"
npm pack --pack-destination "$output_directory"

cd "$output_directory"
sha256sum -- *.tar.gz *.tgz >SHA256SUMS
cat SHA256SUMS
