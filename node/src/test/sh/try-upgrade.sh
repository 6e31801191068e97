#!/bin/bash
# Follows "Upgrading from 0.1" of CHANGELOG.md with real nodes and instances, and goes back again.
# Usage: try-upgrade.sh OLD_LAUNCHER [FIRST_PORT]    It needs curl and python3.
set -euo pipefail

old=$(readlink -f "$1")
new=$(cd "$(dirname "$0")/../../../.." && pwd)/fleetwarm
port=${2:-17400}
work=$(mktemp -d)
cd "$work"
pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT
FLEETWARM_CACHE=$(seq -s, -f '127.0.0.1:%g' "$port" $((port + 2)))
export FLEETWARM_CACHE FLEETWARM_KEY_FILE=$work/fleet.key

# run_nodes LAUNCHER: restarts each node with that release, and only then waits for them.
run_nodes() {
  for i in 0 1 2; do
    if [ -n "${pids[$i]-}" ]; then
      kill "${pids[$i]}"
      wait "${pids[$i]}"
    fi
    "$1" node --listen "127.0.0.1:$((port + i))" --peers "$FLEETWARM_CACHE" --data "data-$i" &
    pids[i]=$!
  done
  for i in 0 1 2; do
    curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null \
      "127.0.0.1:$((port + i))/ready"
  done
}

# expect LAUNCHER ROUTINE CONDITION: runs an instance, and checks its output and its statistics.
expect() {
  "$1" run -cp classes --stats stats.json Mix "$2" >output
  java -cp classes Mix "$2" | cmp - output
  python3 -c "import json; globals().update(json.load(open('stats.json'))); assert $3, open('stats.json').read()"
  echo "held: $3"
}

cat >Mix.java <<'END'
public class Mix {
  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int i = 0; i < 40_000; i++) sum += args[0].equals("a") ? a(i) : b(i);
    System.out.println(sum);
  }

  static long a(long x) {
    for (int i = 0; i < 2000; i++) x = x * 31 + i;
    return x;
  }

  static long b(long x) {
    for (int i = 0; i < 2000; i++) x = x * 37 + i;
    return x;
  }
}
END
javac --release 17 -d classes Mix.java
"$old" keygen fleet.key >/dev/null

run_nodes "$old"
expect "$old" a 'published_saved > 0'
expect "$new" a 'published_saved == 0'

run_nodes "$new"
expect "$old" a 'entries_received > 0'
expect "$old" b 'published_saved == 0'
expect "$new" a 'published_saved > 0'
expect "$new" a 'entries_received > 0'

run_nodes "$old"
expect "$old" b 'entries_received > 0 and published_saved > 0'
echo PASSED
