#!/bin/sh
# A probe or a build step that inherits the options of a seeder keeps await from passing, or has it pass too early.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
. "$here/../../lib/twin.sh"
compile probe "$here/Probe.java"
compile step "$here/../../lib/clients/Stepped.java"
home=${launcher%/*} web=$((port + 200))
[ -d "$home/lib" ] || home=$home/target/fleetwarm
printf '#!/bin/sh\n%s\n' "$(until_file enough)" >sent
chmod +x sent
# As in a pod, none of these is a child of the service.
container() { exec env "PATH=$home/bin:$bin:$PATH" FLEETWARM_OPTIONS="--seed --name $name $options" java "$@"; }

for name in unnamed named; do
  echo "class Release { String name = \"$name\"; }" >Release.java
  compile $name "$here/Web.java" Release.java
  options='--while ./sent'
  [ $name = unnamed ] || options="$options --program Web,*"
  rm -f enough
  if [ $name = named ]; then
    container $jvm -cp $name Web $web >$name.log 2>&1 &
  else
    "$launcher" java --seed --name $name $options -- $jvm -cp $name Web $web >$name.log 2>&1 &
  fi
  seeder=$!
  python3 "$here/load.py" $web &
  started="$seeder $!"
  until_said $name 'waits for .*: [1-9]'
  (container -cp probe Probe $web) >probe.out 2>&1 || broken "$(cat probe.out)"
  gate "$name: after a probe" 1 'waits for' --name $name --timeout 0s
  until "$launcher" explain --pid $seeder Web.page 2>&1 | grep -q 'is published'; do sleep 0.2; done
  : >enough
  (container -cp probe Probe $web) >probe.out 2>&1 || broken "$(cat probe.out)"
  gate "$name: after its traffic" 0 'is seeded' --name $name --timeout 100s
  (container -cp probe Probe $web) >probe.out 2>&1 || broken "$(cat probe.out)"
  { kill -KILL $started && wait $started; } 2>/dev/null
  started=''
  gate "$name: after another probe" 0 'is seeded' --name $name --timeout 0s
  named="--name $name"
  against "$name: an instance" "?Web.page" -cp $name Web
  grep -q "entry point" installs.log || broken "no cached code: $(cat got.err)"
done

for options in --batch '--while ./sent'; do
  name=step${#options}
  (container $jvm -cp step Stepped build) >step.out 2>&1 || broken "$(cat step.out)"
  gate "a build step with $options" 1 'add --program' --name $name --timeout 0s
done
name=job options='--batch --program Stepped,build'
(container $jvm -cp step Stepped build) >step.out 2>&1 || broken "$(cat step.out)"
gate "control: it is named as the program" 0 'is seeded' --name $name --timeout 0s
finish
