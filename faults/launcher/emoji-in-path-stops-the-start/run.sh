#!/bin/sh
# With an emoji or a Latin-1 byte in the installation's path, the service does not start.
. "$(dirname "$0")/../../lib/common.sh"
cat >Hello.java <<'END'
public class Hello {
  public static void main(String[] args) {
    System.out.println("hello");
  }
}
END
compile classes Hello.java
export LC_ALL=C.UTF-8
installed=${launcher%/*}
[ ! -f "$installed/pom.xml" ] || installed=$installed/target/fleetwarm
plain -cp classes Hello

# start FOLDER NAME [OPTION]: the first two are printf's formats
# shellcheck disable=SC2059
start() {
  folder=$(printf "$1")
  mkdir -p "$folder"
  for part in fleetwarm conf lib; do cp -rL "$installed/$part" "$folder"; done
  rm -f stats.json
  "./$folder/fleetwarm" java ${3-} --name "$(printf "$2")" --stats stats.json -- $jvm -cp classes Hello >got 2>got.err
  echo "exit $?" >>got
  compare "the folder $1, and the name $2"
}
start 'caf\303\251\342\202\254' 'caf\303\251'
[ -s stats.json ] || broken "the agent did not run in the control: $(cat got.err)"
start 'rocket\360\237\232\200' v1
start 'caf\351' v1
start 'caf\303\251\342\202\254' 'v\360\237\232\200' --seed
"$launcher" status --json >status.out 2>&1
grep -qF "$(printf '"v\360\237\232\200"')" status.out || { echo "the name was garbled: $(cat got.err status.out)" >>report && wrong=1; }
start 'caf\303\251\342\202\254' 'v\351'
grep -q 'not UTF-8' got.err || { echo "a garbled name was taken without a word" >>report && wrong=1; }
finish
