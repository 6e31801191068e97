#!/bin/sh
# A runtime whose options jlink has built in starts under plain java, and stops under the launcher.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
options='-Xlog:disable -XX:+AutoCreateSharedArchive -XX:SharedArchiveFile=app.jsa'
"$bin/jlink" --add-modules java.instrument --add-options=" $options" --output image >jlink.log 2>&1 ||
  broken "$(cat jlink.log)"

try 'control: the options on the command line' "$launcher" java -- $jvm $options -jar app.jar
rm -f app.jsa
try 'control: plain java of the image' image/bin/java $jvm -jar app.jar
end_of_control
rm -f app.jsa
try 'the options in the image' env JAVA_HOME="$work/image" "$launcher" java -- $jvm -jar app.jar
"$bin/jlink" --add-modules java.instrument --add-options=" -Xss2m" --output harmless >jlink.log 2>&1 || broken "$(cat jlink.log)"
try 'harmless options in the image' env JAVA_HOME="$work/harmless" "$launcher" java -- $jvm -Xlog:class+load:file=loads.log -jar app.jar
grep -q fleetwarm.hotspot.instance.Instance loads.log || broken "that image ran no agent: $(cat got.err)"
finish
