#!/bin/sh
# An instance stays cold for good if its jar is touched, given its own mode again, or hard-linked while the cache is away.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
write_service classes 1
"$bin/jar" cfe app.jar Main -C classes .
seed -jar app.jar
seeded=$(statistic fingerprint seeder.json)

# shellcheck disable=SC2034
service_arguments='-jar app.jar'
. "$here/../../lib/launcher/outage.sh"
run 'control: nothing is done' : || broken "the control failed"
run 'touch' 'touch app.jar' || wrong=1
run 'a hard link, as by "cp -al" for the next release' 'ln app.jar next.jar' || wrong=1
run 'chmod to the mode that it has' 'chmod u+r app.jar' || wrong=1
exit "$wrong"
