#!/bin/sh
# If conf/profile.options is edited to be shorter and has no final newline, every instance runs as plain java, though none reads that file.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
sh "$installed/deploy/copy-agent.sh" copy || broken "the agent was not copied"
echo 'the agent is started' >expected

start() {
  printf '%b' "$2" >copy/conf/profile.options
  copy/fleetwarm java -- $jvm -jar app.jar >out 2>got.err || broken "$(cat out got.err)"
  grep 'plain java' got.err >got || cp expected got
  compare "$1"
}
start 'control: with a final newline' '-XX:TypeProfileWidth=4\n'
end_of_control
start 'without one' '-XX:TypeProfileWidth=4'
finish
