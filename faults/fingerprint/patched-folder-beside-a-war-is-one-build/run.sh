#!/bin/sh
# With no options, Tomcat's webapps/shop is not in the fingerprint if shop.war lies beside it, so a patched release takes the old one's code.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
roots=''

await_statistic() {
  deadline=$(($(date +%s) + ${2:-60}))
  until curl -s --noproxy '*' "http://$metrics/metrics" | grep -Eq "^fleetwarm_instance_$1[a-z_]*(\{.*\})? [1-9]"; do
    [ "$(date +%s)" -lt "$deadline" ] || return 0
    sleep 0.3
  done
}
await_saves() { await_statistic published_saved; }
await_installs() { await_statistic installed_from_cache 8; }

# two TITLE NAME: seeds the folder as it is, replaces one of its classes, and starts an instance.
two() {
  tomcat await_saves --seed --name "$2"
  [ "$(statistic published_saved stats.json)" -gt 0 ] || broken "the seeder saved nothing: $(cat tomcat.log)"
  ! grep 'not seeding' tomcat.log || broken "the first release cannot be seeded"
  before=$build old=$fee
  application t/webapps/shop 2
  sleep 1
  tomcat await_installs --name "$2"
  [ "$old" != "$fee" ] || broken "both releases print $fee"
  echo "== $1"
  echo "expected: two fingerprints, and the second release installs 0 entries"
  echo "got:      $before ($old) and $build ($fee), and it installed $(statistic installed_from_cache stats.json)"
  [ "$before" != "$build" ]
}

application shop 1
cp -r shop t/webapps
two 'control: the folder alone' control || broken "the control failed"

# As in an image that unpacks its WAR ahead. Tomcat runs the folder, and never writes to it.
rm -rf t/webapps/shop
"$bin/jar" cf t/webapps/shop.war -C shop .
cp -r shop t/webapps
two 'the folder beside the WAR from which it was unpacked' case || wrong=1
[ ! -e t/webapps/shop/META-INF/war-tracker ] || broken "Tomcat has written the folder"

# Tomcat unpacks a newer WAR over an older folder, and then runs that folder as long as the WAR stays.
rm -rf t/webapps/shop
tomcat :
packed=$build
tomcat :
again=$build
touch -d '1 hour ago' t/webapps/shop/META-INF/war-tracker
application t/webapps/shop 3
tomcat :
echo "== the WAR alone, unpacked, and beside an older release's folder"
echo "expected: one fingerprint"
echo "got:      $packed $again $build"
[ "$packed" = "$again" ] && [ "$packed" = "$build" ] || wrong=1
two 'the folder that Tomcat has unpacked' marked || wrong=1
exit "$wrong"
