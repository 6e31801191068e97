package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import fleetwarm.hotspot.machine.UnsupportedJvm;
import java.lang.reflect.Method;

/**
 * Expands AES keys with the JDK's own class. It goes past that class's {@code init}, which would
 * start {@code MessageDigest}.
 */
final class KeySchedule {
  private final Class<?> cipherClass;
  private final Method expand;
  private final long keysOffset;

  KeySchedule() {
    try {
      cipherClass = Class.forName("com.sun.crypto.provider.AESCrypt", true, null);
      expand = cipherClass.getDeclaredMethod("makeSessionKey", byte[].class);
      expand.setAccessible(true);
      keysOffset = UNSAFE.objectFieldOffset(cipherClass, "sessionK");
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedJvm("its AES is of an unknown make: " + e);
    }
  }

  /** Returns the round keys for encrypting. */
  int[] expand(byte[] key) {
    try {
      Object cipher = UNSAFE.allocateInstance(cipherClass);
      expand.invoke(cipher, (Object) key);
      return ((int[][]) UNSAFE.getReference(cipher, keysOffset))[0];
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("an AES key cannot be expanded", e);
    }
  }
}
