#!/bin/sh
# Flags for archives, sizes, tuning, logs and thresholds change the fingerprint, so the instance starts cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
fingerprint() {
  "$launcher" java --stats stats.json -- $jvm "$@" -jar app.jar >out 2>&1 || broken "$(cat out)"
  sed -n 's/.*"fingerprint": "\(.\{12\}\).*/\1/p' stats.json
}
first=$(fingerprint)
[ "$(fingerprint -XX:MaxGCPauseMillis=100 -XX:TLABSize=8k -Xshare:auto)" = "$first" ] || broken "the control failed"
for flag in -XX:MinTLABSize=4k -XX:-ResizeTLAB -XX:MarkStackSize=8m \
  -XX:LargePageSizeInBytes=2m -XX:PretenureSizeThreshold=1m -XX:AdaptiveSizePolicyWeight=90 \
  -XX:-ShrinkHeapInSteps -XX:AsyncLogBufferSize=4m -XX:OnStackReplacePercentage=100; do
  other=$(fingerprint $flag)
  echo "$flag: expected $first, got $other"
  [ "$other" = "$first" ] || wrong=1
done

# No digest is kept of a text that does not bear on code.
one=$(fingerprint -XX:+UnlockDiagnosticVMOptions -XX:PauseAtStartupFile=hunter2)
other=$(fingerprint -XX:+UnlockDiagnosticVMOptions -XX:PauseAtStartupFile=hunter3)
echo "another text: expected $one, got $other"
[ "$other" = "$one" ] || wrong=1
exit "$wrong"
