#!/bin/sh
# copy-agent.sh FOLDER: copies the part of this installation that a service needs, for an init container.
set -eu
to=${1:?usage: copy-agent.sh FOLDER}
from=$(dirname "$0")/..
mkdir -p "$to/lib"
cp -R "$from/fleetwarm" "$from/conf" "$to"
cp -R "$from/lib/hotspot" "$from/lib/libfleetwarm.so" "$to/lib"
