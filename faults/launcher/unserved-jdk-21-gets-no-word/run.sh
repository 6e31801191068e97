#!/bin/sh
# An early update of JDK 21, or any under a fleetwarm that was built without that JDK, does not start or is not told why it stays cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
mkdir -p jdk/bin && printf '#!/bin/sh\nexec "%s/java" "$@"\n' "$bin" >jdk/bin/java && chmod +x jdk/bin/java
cp -a "$installed" without && rm -f without/lib/hotspot/heap.so.21 without/lib/hotspot/hotspot-21.jar

# as VERSION LAUNCHER WORDS
as() {
  printf 'JAVA_VERSION="%s"\nOS_NAME="Linux"\n' "$1" >jdk/release
  try "JDK $1" env JAVA_HOME="$work/jdk" "$2" java -- $jvm -jar app.jar
  grep -q "running as plain java: .*$3" got.err || { echo "no line says why: $(cat got.err)" >>report && wrong=1; }
}
as 21.0.9 "$launcher" '21 from 21.0.10, and this is 21.0.9'
as 21.0.10 without/fleetwarm 'built without one.*JAVA21_HOME'
finish
