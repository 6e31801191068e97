#!/bin/sh
# If the java on PATH is a script that sends the JVM's standard output to a log, the service runs as plain java.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Shop
seed -jar Shop.jar
mkdir site
echo 'it is warm' >expected

start() {
  printf '#!/bin/sh\nexec "%s" "$@" %s\n' "$bin/java" "$2" >site/java
  chmod +x site/java
  rm -f stats
  sleep 4 | env -u JAVA_HOME "PATH=$work/site:$PATH" "$launcher" java --stats stats -- $jvm -jar Shop.jar >out 2>got
  if grep -qs '"installed_from_cache": [1-9]' stats; then cp expected got; fi
  compare "$1"
}
start 'control: a script that leaves the output alone' ''
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
start 'one that appends it to a log' '>>service.log'
finish
