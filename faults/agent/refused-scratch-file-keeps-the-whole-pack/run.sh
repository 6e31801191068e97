#!/bin/sh
# If the disk refuses the entries after the instance has planned on it, they all stay in memory, and the service is killed when its heap fills.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../overlay-in-memory-passes-for-a-disk/cellar.sh"
. "$here/../overlay-in-memory-passes-for-a-disk/container.sh"
contained 'the control, with a disk that takes them' true
contained 'with files of 5 MB at most' 'ulimit -f 10000'
finish
