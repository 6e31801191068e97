#!/bin/sh
# await fails for a seeder on Netty's native transport, if one group of loops accepts and answers short connections.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
for jar in common buffer transport resolver transport-classes-epoll transport-native-unix-common; do
  wanted="${wanted-} io.netty:netty-$jar:4.1.118.Final"
done
for artifact in $wanted io.netty:netty-transport-native-epoll:4.1.118.Final:jar:linux-x86_64; do
  mvn -q -B dependency:copy -Dartifact="$artifact" -DoutputDirectory=lib >mvn.log 2>&1 || broken "$(tail mvn.log)"
done
compile classes -cp 'lib/*' "$here/Api.java"
under_load shared "python3 '$here/load.py' $((port + 200))" -cp 'classes:lib/*' Api $((port + 200)) shared
finish
