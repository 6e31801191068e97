#!/bin/sh
# A seeder reads a jar's whole directory into the heap, so a large jar ends a service that has 20 MB of its heap free.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Bundle.java" "$here/Sums.java"

# run ENTRIES
run() {
  "$bin/java" -cp classes Bundle "$1.jar" "$1" || broken "no jar was made"
  set -- -Xmx50m -XX:+ExitOnOutOfMemoryError -cp "$1.jar" Sums
  plain "$@"
  timeout 150 "$launcher" java --seed -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
}
run 1000
cmp -s expected got || broken "the control failed: $(cat got got.err)"
run 250000
compare "a jar of 250,000 entries, whose directory has 25 MB, and a heap of 50"
finish
