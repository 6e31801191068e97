#!/bin/sh
# With -cp 'lib/hotfix.jar:lib/*', the jar that is put first does not count, so two builds have one fingerprint.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
mkdir lib
for v in 1 2; do
  write_service classes$v $v
  "$bin/jar" cf lib/pricing$v.jar -C classes$v Pricing.class
done
"$bin/jar" cf lib/main.jar -C classes1 Main.class

# class_paths REST: each release puts another jar first.
class_paths() {
  for v in 1 2; do
    mkdir -p release$v
    echo "-cp ../lib/pricing$v.jar:$1" >release$v/arguments
  done
}
# Each release has its own command line.
fleetwarm=$launcher launcher=$work/start
printf '#!/bin/sh\nset -f\nexec "%s" "$@" $(cat arguments) Main\n' "$fleetwarm" >start
chmod +x start

class_paths ../lib/main.jar:../lib/pricing1.jar:../lib/pricing2.jar
two_builds 'control: the other jars are named' release1 release2 -- $jvm || broken "the control failed"
class_paths '../lib/*'
two_builds 'a wildcard stands for the other jars' release1 release2 -- $jvm || wrong=1
exit "$wrong"
