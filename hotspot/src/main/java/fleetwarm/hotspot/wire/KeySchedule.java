package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import java.lang.reflect.Method;

/**
 * Expands AES keys with a private method of the JDK's cipher. It calls that through JNI, because
 * reflection would have a cold JVM generate five classes.
 */
final class KeySchedule {
  /** JNI's {@code FromReflectedMethod(one)}, for {@link Native#run}. */
  private static final byte[] METHOD_ID = {
    0x48,
    (byte) 0x89,
    (byte) 0xCE, // mov rsi, rcx
    0x48,
    (byte) 0x8B,
    0x07, // mov rax, [rdi]
    (byte) 0xFF,
    0x60,
    0x38 // jmp [rax + 7 * 8]
  };

  /** JNI's {@code CallVoidMethod(one, a, other)}. */
  private static final byte[] CALL_VOID = {
    0x48,
    (byte) 0x89,
    (byte) 0xCE, // mov rsi, rcx
    0x4C,
    (byte) 0x89,
    (byte) 0xCA, // mov rdx, r9
    0x4C,
    (byte) 0x89,
    (byte) 0xC1, // mov rcx, r8
    0x4C,
    (byte) 0x8B,
    0x1F, // mov r11, [rdi]
    0x31,
    (byte) 0xC0, // xor eax, eax
    0x41,
    (byte) 0xFF,
    (byte) 0xA3,
    (byte) 0xE8,
    1,
    0,
    0 // jmp [r11 + 61 * 8]
  };

  private final long callVoid = Native.place(CALL_VOID);
  private final Class<?> cipherClass;
  private final long expand;
  private final long keysOffset;

  KeySchedule() {
    try {
      cipherClass = Class.forName("com.sun.crypto.provider.AESCrypt", true, null);
      Method method = cipherClass.getDeclaredMethod("makeSessionKey", byte[].class);
      expand = Native.run(Native.place(METHOD_ID), method, null, 0, 0);
      keysOffset = UNSAFE.objectFieldOffset(cipherClass.getDeclaredField("sessionK"));
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedJvm("this JDK's AES is of an unknown make: " + e);
    }
  }

  /** Returns the round keys for encrypting. */
  int[] expand(byte[] key) {
    try {
      Object cipher = UNSAFE.allocateInstance(cipherClass);
      Native.run(callVoid, cipher, key, expand, 0);
      return ((int[][]) UNSAFE.getReference(cipher, keysOffset))[0];
    } catch (InstantiationException e) {
      throw new IllegalStateException("the cipher's class is not abstract", e);
    }
  }
}
