#!/bin/sh
# A Spring Boot WAR that serves a JSP never seeds, though the guide says that no layout of Spring Boot needs an option.
. "$(dirname "$0")/../../lib/common.sh"
mkdir -p project/src/main/java project/src/main/webapp tmp
cp "$here/pom.xml" project
cp "$here/Main.java" project/src/main/java
echo 'fee 42' >project/src/main/webapp/fee.html
echo 'fee <%= 6 * 7 %>' >project/src/main/webapp/fee.jsp
(cd project && MAVEN_OPTS="${MAVEN_OPTS-} -XX:TieredStopAtLevel=1" mvn -q -B -Dmaven.test.skip package) >mvn.log 2>&1 || broken "$(tail mvn.log)"
sleep 1

# is_seeded NAME PATH
is_seeded() {
  named="--batch --name $1"
  try_to_seed -Djava.io.tmpdir="$work/tmp" -Dserver.address=127.0.0.1 -Dserver.port=$((${FIRST_PORT:-18700} + 195)) \
    -Dserver.servlet.register-default-servlet=true -jar project/target/app-1.war "$2"
  grep -q '^fee 42' seeder.out || broken "no page: $(cat seeder.out)"
  echo "== $1: $2"
  echo "expected: '$1' is seeded"
  printf 'got:      '
  "$launcher" await --name "$1" --timeout 60s 2>&1 && return
  grep 'not seeding' seeder.out || broken "$(cat seeder.out)"
  return 1
}

is_seeded control /fee.html || broken "the control failed"
is_seeded case /fee.jsp || wrong=1
exit "$wrong"
