#!/bin/sh
# In an image with no cksum, "prepare --aot" succeeds with an empty key, and --aot then runs stale classes.
# shellcheck disable=SC2123
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
installed=${launcher%/*}
if [ -f "$installed/pom.xml" ]; then launcher=$installed/target/fleetwarm/fleetwarm; fi

try() {
  cp app1.jar app.jar
  prepare -jar app.jar
  cp app2.jar app.jar
  start "$1" -jar app.jar
}

mkdir tools
for tool in /bin/* /usr/bin/*; do [ -e "tools/${tool##*/}" ] || ln -s "$tool" tools 2>/dev/null; done
all=$PATH PATH=$work/tools
try 'control: with cksum'
end_of_control
# The launcher looks in /usr/bin too, so this stands for a cksum that is nowhere.
rm tools/cksum
printf '#!/bin/sh\nexit 127\n' >tools/cksum && chmod +x tools/cksum
start 'prepared with cksum, and started without' -jar app.jar
try 'without cksum'
PATH=$all
finish
