#!/bin/bash
# Writes the data folders that ReleasedFolderTest opens, with a built release: one of a lone node,
# and three of a cluster. Each has a table, a log that kill -9 ended, and a build that was retired.
# Usage: write-fixture.sh RELEASE_FOLDER OUT.zip
set -eu
release=$(readlink -f "$1")
out=$(readlink -f "$2")
work=$(mktemp -d)
pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null; rm -rf "$work"' EXIT
cd "$work"
export FLEETWARM_KEY_FILE=$work/fleet.key
"$release/fleetwarm" keygen fleet.key >/dev/null

cat >Fill.java <<'END'
import fleetwarm.client.*;
import fleetwarm.client.admin.*;
import fleetwarm.protocol.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

class Fill {
  public static void main(String[] args) throws Exception {
    List<Address> nodes = Address.parseList(args[0]);
    FleetKey key = FleetKey.read(Path.of("fleet.key"));
    for (byte number = 1; number <= 2; number++) {
      Hash build = Hash.of(new byte[] {number});
      try (var client = CacheClient.start(new CacheClient.Config(nodes, key, build, ""), e -> {})) {
        for (int i = 0; i < 20; i++) {
          String name = args[1] + i;
          var parts = List.of(List.of("shared claim".getBytes()), List.of(("claim of " + name).getBytes()));
          if (client.publish(name, i, name.getBytes(), parts).await(30_000) != Publication.State.SAVED) {
            throw new AssertionError(name);
          }
        }
      }
    }
    if (args[1].equals("first")) {
      try (var admin = new CacheAdmin(nodes, key, Duration.ofSeconds(10))) {
        admin.retire(Hash.of(new byte[] {2}));
      }
    }
  }
}
END

write() {
  local folder=$1 peers=$2 prefix address
  for prefix in first second; do
    pids=()
    for address in ${peers//,/ }; do
      "$release/fleetwarm" node --listen "$address" --peers "$peers" --data "$folder/${address#*:}" &
      pids+=($!)
    done
    java -cp "$release/client/target/classes:$release/protocol/target/classes:$release/codec/target/classes" \
      Fill.java "$peers" $prefix
    sleep 4
    kill -9 "${pids[@]}"
    wait || true
  done
}

write data/lone 127.0.0.1:17400
write data/three 127.0.0.1:17401,127.0.0.1:17402,127.0.0.1:17403
rm -rf data/*/*/store/LOG* data/*/*/ballast* data/*/*/spare
jar --create --no-manifest --file "$out" -C data .
