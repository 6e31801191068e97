#!/bin/sh
# One interrupt from the service ends a seeder's publisher: it saves nothing more, and its exit waits 40 s for a healthy cache.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Sweep.java"

seeder() {
  timeout -k 1 33 "$launcher" java --seed --name case -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  grep 'not all code' got.err >>got
}

plain -cp classes Sweep calm
seeder -cp classes Sweep calm
compare "control: no interrupt"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

plain -cp classes Sweep sweep
seeder -cp classes Sweep sweep
compare "one interrupt (status 137: killed after 33 s)"
finish
