#!/bin/sh
# Each start with a large pack leaves a zombie for good under a container's first process that reaps no orphans.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../overlay-in-memory-passes-for-a-disk/cellar.sh"
unshare -Urpf --mount-proc true || broken "it needs user namespaces"

three_jobs() {
  unshare -Urpf --mount-proc --kill-child python3 "$here/first.py" "$launcher" java -- $jvm Cellar 1000 >got 2>got.err ||
    broken "$(cat got.err)"
}

echo '0 zombies' >expected
three_jobs
compare "control: a small pack"
fill
three_jobs
compare "a pack of 60 MB"
finish
