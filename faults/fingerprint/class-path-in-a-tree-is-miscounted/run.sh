#!/bin/sh
# Two builds share a fingerprint if a plugin's Class-Path has another order, or leads elsewhere because the plugin is a link.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/plugin.sh"

# plugin FILE CLASS_PATH
plugin() {
  mkdir -p "${1%/*}"
  echo "Class-Path: $2" >plugin.mf
  "$bin/jar" cfm "$1" plugin.mf -C classes1 Main.class
}

for v in 1 2; do
  write_service classes$v $v
  "$bin/jar" cf pricing$v.jar -C classes$v Pricing.class
  plugin folder$v/plugins/service.jar ../
  cp classes$v/Pricing.class folder$v
  plugin order$v/plugins/service.jar "../../pricing$v.jar ../../pricing$((3 - v)).jar"
  mkdir -p link$v/plugins
  ln -s ../../store/plugins/service.jar link$v/plugins
  cp pricing$v.jar link$v/pricing.jar
done
plugin store/plugins/service.jar ../pricing.jar

set -- --code plugins -- $jvm -cp ../host Host plugins/service.jar
two_builds 'control: it names a folder' folder1 folder2 "$@" || broken "the control failed"
two_builds 'another order' order1 order2 "$@" || wrong=1
two_builds 'a linked plugin' link1 link2 "$@" || wrong=1
exit "$wrong"
