#!/bin/sh
# In the C locale, await and pin do not find a build whose name has a letter outside ASCII, though its seeder ran in the same locale.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
write_service classes 1
# deploy LOCALE NAME
deploy() {
  LC_ALL=$1 "$launcher" java --seed --batch --name "$2" -- $jvm -cp classes Main </dev/null >seeder.out 2>&1 || broken "$(cat seeder.out)"
  LC_ALL=$1 "$launcher" await --name "$2" --timeout 2s
  echo "await: $?" >got
  LC_ALL=$1 "$launcher" pin "$2"
  echo "pin: $?" >>got
  compare "$2 in the locale $1"
}
printf 'await: 0\npin: 0\n' >expected
deploy C zurich-1
deploy C.UTF-8 zürich-2
[ "$wrong" = 0 ] || broken "a control failed: $(cat report)"
deploy C zürich-3
finish
