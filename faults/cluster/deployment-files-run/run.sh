#!/bin/sh
# Runs the commands of the images, the pods and the systemd unit as they stand in deploy/, each as its user in a read-only root.
here=$(cd "$(dirname "$0")" && pwd)
[ "$(id -u)" = 0 ] || {
  echo "the case could not run: it needs root"
  exit 2
}
work=$(mktemp -d)
trap 'rmdir "$work"' EXIT
# All mounts, networks and processes end with these namespaces.
unshare --net --mount --pid --fork --kill-child --mount-proc /usr/bin/python3 -B "$here/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}" "$work"
