#!/bin/sh
# Another user who makes /tmp/.fleetwarm-PID first answers "explain --pid" in the service's place.
# It needs root, to act as a second user.
. "$(dirname "$0")/../../lib/common.sh"
[ "$(id -u)" = 0 ] || broken "this needs root"
echo 'public class Idle { public static void main(String[] a) throws Exception { Thread.sleep(600_000); } }' >Idle.java
cat >Other.java <<'END'
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.nio.file.*;

/** Holds the folder, and listens in it. */
public class Other {
  public static void main(String[] a) throws Exception {
    Path folder = Files.createDirectory(Path.of(a[0]));
    ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(folder.resolve("explain")));
    Files.createFile(folder.resolve("keep"));
    try (SocketChannel asker = server.accept()) {
      asker.read(ByteBuffer.allocate(99));
      asker.write(ByteBuffer.wrap("forged by another user\n".getBytes()));
    }
  }
}
END
compile classes Idle.java Other.java
chmod a+x . && chmod -R a+rX classes

# Its service starts once "go" is written.
prepare() {
  rm -f go && mkfifo go
  (read -r _ <go && exec "$launcher" java -- $jvm -cp classes Idle) >/dev/null 2>&1 &
  service=$!
}

# await_answer PID
await_answer() {
  tries=0
  until sleep 1 && "$launcher" explain --pid "$1" >answer 2>&1; do
    [ $((tries += 1)) -lt 100 ] || broken "the control failed: $(cat answer)"
  done
}

# In a container, the folder's name goes on after the process id.
prepare
echo >go
await_answer $service
echo "control:  $(head -1 answer)"
set -- "/tmp/.fleetwarm-$service-$(stat -L -c %i /proc/self/ns/pid)"
suffix=''
[ ! -d "$1" ] || suffix=-${1##*-}
kill $service
wait $service

prepare
asked=$service folder=/tmp/.fleetwarm-$service$suffix
rm -rf "$folder"
setpriv --reuid 65534 --regid 65534 --clear-groups "$bin/java" $jvm -XX:-UsePerfData -cp classes Other "$folder" >other.log 2>&1 &
other=$!
until [ -e "$folder/keep" ]; do
  kill -0 $other || broken "$(cat other.log)"
  sleep 0.1
done
echo >go
# Once a service that started later answers, the first has tried to make its socket.
sleep 2
prepare
echo >go
await_answer $service

echo "expected: the other user's socket is left alone, and explain refuses it"
[ -S "$folder/explain" ] || echo "got:      the service has deleted it"
"$launcher" explain --pid $asked >answer 2>&1 && wrong=1
echo "got:      $(head -1 answer)"
grep -q 'another user, .* listens in its place' answer || wrong=1
kill $service $asked $other 2>/dev/null
wait $service $asked $other 2>/dev/null
rm -rf "$folder"
exit "$wrong"
