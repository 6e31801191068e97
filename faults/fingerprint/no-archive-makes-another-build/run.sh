#!/bin/sh
# A JVM without any archive of classes is another build than its seeder with the JDK's, so it starts cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
. "$here/../../lib/launcher/builds.sh"
fingerprint() {
  "$launcher" java --stats stats.json -- $jvm "$@" -jar app.jar >out 2>&1 || broken "$(cat out)"
  statistic fingerprint stats.json | cut -c1-12
}
first=$(fingerprint)
[ "$(fingerprint -Xshare:auto)" = "$first" ] || broken "the control failed"
for flag in -Xshare:off -XX:SharedArchiveFile=absent.jsa; do
  other=$(fingerprint $flag)
  echo "$flag: expected $first, got $other"
  [ "$other" = "$first" ] || wrong=1
done
exit "$wrong"
