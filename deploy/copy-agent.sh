#!/bin/sh
# copy-agent.sh FOLDER: copies the part of this installation that a service needs, for an init container.
set -eu
to=${1:?usage: copy-agent.sh FOLDER}
if [ "$(uname -m)" != x86_64 ]; then
  echo "fleetwarm: the service will run as plain java, because this host's processor is not x86-64."
  exit 0
fi
from=$(dirname "$0")/..
mkdir -p "$to"
draft=$(mktemp "$to/.copy.XXXXXX")
trap 'rm -f "$draft" "$draft.file"' EXIT

# A service may be running from that folder, and would crash if its libraries were written in place.
copy() {
  if [ -d "$from/$1" ]; then
    for each in "$from/$1"/*; do copy "$1/${each##*/}"; done
  else
    mkdir -p "$(dirname "$to/$1")"
    cp "$from/$1" "$draft.file"
    mv -f "$draft.file" "$to/$1"
  fi
}

for part in conf lib/hotspot fleetwarm lib/libfleetwarm.so; do copy "$part"; done
