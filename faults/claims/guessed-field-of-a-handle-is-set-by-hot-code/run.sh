#!/bin/sh
# Shared code keeps the old value of a handle's field that is hit by a store which C1 or C2 compiled for other objects.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Rate.java <<'END'
import java.lang.invoke.*;
import sun.misc.Unsafe;
public class Rate {
  static final MethodHandle HANDLE = MethodHandles.insertArguments(MethodHandles.identity(int.class), 0, 123_456);
  static Unsafe unsafe;
  int own;

  static int handle() throws Throwable { return (int) HANDLE.invokeExact(); }

  static void store(Object object, long offset, int value) { unsafe.putInt(object, offset, value); }

  public static void main(String[] a) throws Throwable {
    var field = Unsafe.class.getDeclaredField("theUnsafe");
    field.setAccessible(true);
    unsafe = (Unsafe) field.get(null);
    for (int i = Integer.parseInt(a[0]); i > 0; i--) handle();
    System.in.read();
    if (a.length > 1) {
      long offset = unsafe.objectFieldOffset(Rate.class.getDeclaredField("own"));
      for (int i = Integer.parseInt(a[1]); i > 0; i--) store(new Rate(), offset, i);
      while (unsafe.getInt(HANDLE, offset) != 123_456) offset += Integer.BYTES;
      store(HANDLE, offset, 9);
    }
    System.out.println(handle());
  }
}
END
compile classes Rate.java
jvm="$jvm -Dsun.misc.unsafe.memory.access=allow -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Rate::main -cp classes"
seed_public Rate 200000
for stores in 4000 1000000; do
  plain Rate 140 $stores
  grep -qx 9 expected || broken "plain java keeps the old value: $(cat expected expected.err)"
  warm Rate.handle -Xbatch Rate 140 $stores
  compare "the store has had $stores calls"
done
finish
