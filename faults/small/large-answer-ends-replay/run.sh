#!/bin/sh
# An answer that fits the heap only once ends replay and serve.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Export.java <<'END'
public class Export {
  public static String handle(String request) {
    int length = Integer.parseInt(request);
    return length < 1_000_000 ? "x" + "\ud83d\ude00".repeat(length) : "x".repeat(length);
  }
}
END
guest classes Export.java
export FLEETWARM_JAVA_OPTS=-Xmx256m
printf '%s\n' 100000 130000000 1 >requests

python3 -c 'import sys
for line in "x" + "\U0001f600" * 100000, "x" * 130000000, "x\U0001f600":
    sys.stdout.buffer.write(line.encode() + b"\n")' | cksum >expected
"$launcher" replay -cp classes Export <requests | cksum >got
compare "the checksum of replay's answers"

printf 'x\360\237\230\200\n' >expected
served -cp classes Export | tail -1 >got
compare "what serve answers after the large answer"
finish
