#!/bin/sh
# An overlay that writes to a tmpfs passes for a disk, so a pack stays in memory, and the service is killed when its heap fills.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/cellar.sh"
. "$here/container.sh"
contained 'the control, with /var/tmp on the tmpfs itself' 'mount --bind ram /var/tmp'
contained 'with an overlay on that tmpfs' \
  'mkdir ram/lower ram/upper ram/work && mount -t overlay -o lowerdir=ram/lower,upperdir=ram/upper,workdir=ram/work none /var/tmp'
finish
