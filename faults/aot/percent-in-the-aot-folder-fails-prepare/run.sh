#!/bin/sh
# If the folder of --aot has a percent sign in its path, as "feature%2Fpay" has, no cache is made.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
make_and_start() {
  "$launcher" prepare --aot "$work/$1" -- $jvm -jar app1.jar </dev/null >prepare.log 2>&1 || tail -4 prepare.log >>report
  "$launcher" java --aot "$work/$1" -- $jvm -Xlog:class+load:file=loads.log::filecount=0 -jar app1.jar </dev/null >start.log 2>&1
  if grep -q 'Main source: shared objects file' loads.log; then echo "a start uses the file"; else echo "a start does without"; fi >got
  compare "$2"
}
echo "a start uses the file" >expected
make_and_start aot "control: the folder aot"
end_of_control
make_and_start feature%2Fpay "the folder feature%2Fpay"
make_and_start 5%pay "the folder 5%pay"
finish
