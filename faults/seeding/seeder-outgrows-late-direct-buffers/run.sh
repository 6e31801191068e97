#!/bin/sh
# The kernel kills WildFly's seeder when a cache of direct buffers fills late, in a limit that leaves plain java a tenth spare.
# It needs root, a control group of version 1 for memory, and Maven Central.
. "$(dirname "$0")/../../lib/common.sh"
mvn -q -B dependency:copy -Dartifact=org.wildfly:wildfly-dist:37.0.1.Final:zip -DoutputDirectory=. >mvn.log 2>&1 ||
  broken "$(cat mvn.log)"
"$bin/jar" xf wildfly-dist-*.zip
home=$work/wildfly-37.0.1.Final
compile war/WEB-INF/classes --release 17 -proc:none -parameters \
  -cp "$(find "$home/modules" -name 'jakarta*.jar' | tr '\n' :)" "$here/App.java"
"$bin/jar" cf "$home/standalone/deployments/app.war" -C war .
python3 "$here/drive.py" "$launcher" "$home" $((port + 200))
