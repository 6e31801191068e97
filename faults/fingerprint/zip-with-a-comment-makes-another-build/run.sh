#!/bin/sh
# An equal rebuild is another build if its jar has a .zip of documents with a comment, as "git archive" writes.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
. "$here/../../lib/launcher/builds.sh"

# fingerprint YEAR COMMENT
fingerprint() {
  python3 - "$@" <<'END' || broken "no zip"
import sys, zipfile
with zipfile.ZipFile("classes/manual.zip", "w") as archive:
    archive.writestr(zipfile.ZipInfo("manual.txt", (int(sys.argv[1]), 1, 1, 0, 0, 0)), "Pay.")
    archive.comment = sys.argv[2].encode()
END
  "$bin/jar" -c -e Hello -f app.jar -C classes . &&
    "$launcher" java --stats stats.json -- $jvm -jar app.jar >out 2>&1 || broken "$(cat out)"
  statistic fingerprint stats.json | cut -c1-12
}

a=$(fingerprint 2020 '') b=$(fingerprint 2021 '')
[ ${#a} = 12 ] && [ "$a" = "$b" ] || broken "the control failed: $a $b"
a=$(fingerprint 2020 manual) b=$(fingerprint 2021 manual)
echo "a later build: expected $a, got $b"
[ "$a" = "$b" ] || wrong=1
exit "$wrong"
