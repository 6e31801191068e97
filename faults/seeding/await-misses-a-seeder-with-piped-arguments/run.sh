#!/bin/sh
# A seeder with --program whose main class is in a piped file of arguments cannot seed, but does not tell await, which waits out its timeout.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"

piped() {
  echo '-cp classes Stepped build' | "$launcher" java --seed --batch --run 1 --name "$@" -- $jvm @/dev/stdin >job.log 2>&1 ||
    broken "$(cat job.log)"
  gate "$1" 1 'cannot seed' --name "$1" --run 1 --timeout 25s
}

piped control
piped trigger --program Stepped,build
finish
