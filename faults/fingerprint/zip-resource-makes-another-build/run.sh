#!/bin/sh
# An equal rebuild is another build if its jar has a .zip of documents, whose times differ.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
. "$here/../../lib/launcher/builds.sh"
head -c 700000 /dev/urandom >manual.pdf
cp classes/Hello.class Plugin.class

# fingerprint YEAR FILE [OPTION]: of a jar with a .zip that was made of the file in that year.
fingerprint() {
  "$bin/jar" -c -M --date "$1-01-01T00:00:00Z" -f classes/extra.zip "$2" &&
    "$bin/jar" -c ${3-} -e Hello -f app.jar -C classes . &&
    "$launcher" java --stats stats.json -- $jvm -jar app.jar >out 2>&1 || broken "$(cat out)"
  statistic fingerprint stats.json | cut -c1-12
}

first=$(fingerprint 2020 manual.pdf)
[ "$(fingerprint 2020 manual.pdf)" = "$first" ] || broken "the control failed"
for packing in '' --no-compress; do
  other=$(fingerprint 2021 manual.pdf $packing)
  echo "a later build $packing: expected $first, got $other"
  [ "$other" = "$first" ] || wrong=1
  other=$(fingerprint 2020 Plugin.class $packing)
  echo "a class in the .zip $packing: expected another than $first, got $other"
  [ "$other" != "$first" ] || wrong=1
done
exit "$wrong"
