#!/bin/sh
# With over 7,300 variables, as Kubernetes sets for 1,050 services of a namespace, those with a dot or a dash never reach the service.
. "$(dirname "$0")/../../lib/common.sh"
cat >Profile.java <<'END'
public class Profile {
  public static void main(String[] a) {
    System.out.println(System.getenv("spring.profiles.active") + " " + System.getenv("db-host"));
  }
}
END
compile classes Profile.java

given() {
  # shellcheck disable=SC2046
  env spring.profiles.active=prod db-host=db1 $(seq -f 'SERVICE_%g_PORT=tcp://10.0.0.1:80' "$count") "$@" $jvm -cp classes Profile </dev/null
  echo "exit $?"
}

for count in 7000 7500 15000; do
  [ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
  given "$bin/java" >expected
  given "$launcher" java -- >got 2>got.err
  compare "$count variables"
done
cat got.err
finish
