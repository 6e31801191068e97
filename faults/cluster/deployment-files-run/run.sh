#!/bin/sh
# Runs the commands of the images, the pods and the systemd unit as they stand in deploy/, each as its user in a read-only root.
. "$(dirname "$0")/../../lib/boxes/enter.sh"
