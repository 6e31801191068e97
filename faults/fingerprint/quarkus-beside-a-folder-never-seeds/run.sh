#!/bin/sh
# A Quarkus fast-jar never seeds if its class path has a second entry, such as a folder of settings.
. "$(dirname "$0")/../../lib/common.sh"
sources=$here/../quarkus-never-seeds-without-options
mkdir -p project/src/main/java project/src/main/resources config
cp "$sources/pom.xml" project
cp "$sources/Main.java" project/src/main/java
printf 'quarkus.banner.enabled=false\nquarkus.log.level=ERROR\n' >project/src/main/resources/application.properties
(cd project && MAVEN_OPTS="${MAVEN_OPTS-} -XX:TieredStopAtLevel=1" mvn -q -B -Dmaven.test.skip -Dquarkus.analytics.disabled=true package) >mvn.log 2>&1 ||
  broken "$(tail mvn.log)"
mv project/target/quarkus-app app
sleep 1

# is_seeded NAME CLASS_PATH
is_seeded() {
  named="--batch --name $1"
  try_to_seed -Dcalls=30000000 -cp "$2" io.quarkus.bootstrap.runner.QuarkusEntryPoint
  echo "== $1: -cp $2"
  echo "expected: '$1' is seeded"
  printf 'got:      '
  "$launcher" await --name "$1" --timeout 60s 2>&1 && return
  grep 'not seeding' seeder.out || broken "$(cat seeder.out)"
  return 1
}

is_seeded control app/quarkus-run.jar || broken "the control failed"
is_seeded case app/quarkus-run.jar:config || wrong=1
exit "$wrong"
