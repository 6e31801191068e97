#!/bin/sh
# await fails for a Jetty seeder that serves 500 requests a second over a kept connection.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
for jar in jetty-server jetty-http jetty-io jetty-util; do
  wanted="${wanted-} org.eclipse.jetty:$jar:12.0.22"
done
for artifact in $wanted org.slf4j:slf4j-api:2.0.17; do
  mvn -q -B dependency:copy -Dartifact="$artifact" -DoutputDirectory=lib >mvn.log 2>&1 || broken "$(tail mvn.log)"
done
compile classes -cp 'lib/*' "$here/Shop.java"
web=$((port + 200))
under_load jetty "until grep -qw ready jetty.log; do sleep 0.1; done; python3 '$here/load.py' $web keep" -cp 'classes:lib/*' Shop $web
finish
