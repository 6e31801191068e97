#!/bin/sh
# An instance stays cold for good if its manifest names a folder of settings, and a link to that is set while the cache is away.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/outage.sh"
write_service classes 1
echo 'Class-Path: mount/conf/' >manifest
"$bin/jar" cfme app.jar manifest Main -C classes .

# As Kubernetes lays out and updates a ConfigMap whose items have a folder in their paths.
for version in 1 2; do
  mkdir -p mount/..$version/conf
  echo "fee=$version" >mount/..$version/conf/shop.properties
done
ln -s ..1 mount/..data
ln -s ..data/conf mount/conf
# shellcheck disable=SC2034
service_arguments='-jar app.jar'
seed -jar app.jar
# shellcheck disable=SC2034
seeded=$(statistic fingerprint seeder.json)

run 'control: the settings are written in place' 'echo fee=2 >mount/conf/shop.properties' || broken 'the control failed'
run 'the link to the settings is set' 'ln -s ..2 mount/..next && mv -T mount/..next mount/..data'
