#!/bin/sh
# With catalina.config set, a work folder that a property of catalina.properties names counts if it is mounted: a restart is another build, and a seeder publishes a page's literals.
# shellcheck disable=SC2317,SC2016
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/mounted-pages.sh"

echo "one build" >expected
roots_with() { echo "--code $1 --not-code pages"; }
echo "pages.dir=$work/pages" >>t/conf/catalina.properties
restart control "$work" 'workDir="${pages.dir}"' '' :
cmp -s expected got || broken "the control shows $(cat got)"
compare "control: no catalina.config"

jvm="$jvm -Dcatalina.config=file:$work/t/conf/catalina.properties"
restart Zq8Xw "$work" 'workDir="${pages.dir}"' '' seed_page --seed
[ -d pages/ROOT/org/apache/jsp ] || broken "the host's pages lie elsewhere"
[ "$tries" -le 60 ] || broken "C2 did not compile the page, or none of Tomcat's code was saved"
"$launcher" inspect --key-file reader.key --name "$name" pay_jsp.allowed 2>&1 | grep -o "made-up-key-$name" | sort -u | sed 's/^/a reader sees /' >>got
compare "catalina.config names conf/catalina.properties"
finish
