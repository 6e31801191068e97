#!/bin/sh
# An instance stays cold for good if a class in a folder is touched while the cache is away.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/outage.sh"
write_service classes 1
service_arguments='-cp classes Main'
seed $service_arguments
# shellcheck disable=SC2034
seeded=$(statistic fingerprint seeder.json)

run 'control: nothing is done' : || broken "the control failed"
run 'touch, once the instance has found the cache away' \
  'until grep -q "cache is away" two.err || ! kill -0 $service; do sleep 0.1; done; touch classes/Main.class' || wrong=1
exit "$wrong"
