#!/bin/sh
# A Quarkus service in its default layout never seeds unless --code names its folders, though the doctor says Yes.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/packaged.sh"
mkdir -p project/src/main/java project/src/main/resources
cp "$here/pom.xml" project
cp "$here/Main.java" project/src/main/java
printf 'quarkus.banner.enabled=false\nquarkus.log.level=ERROR\n' >project/src/main/resources/application.properties
(cd project && mvn -q -B -Dmaven.test.skip -Dquarkus.analytics.disabled=true package) >mvn.log 2>&1 || broken "$(tail mvn.log)"
mv project/target/quarkus-app app
echo 'class Added {}' >Added.java
compile added Added.java

change_a_library() { "$bin/jar" uf app/lib/main/io.quarkus.arc.arc-3*.jar -C added .; }
needs_no_options "a fast-jar" shop.Main.mix change_a_library -jar app/quarkus-run.jar
finish
