package fleetwarm.hotspot.vm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;

/** The VM's own form of a name, by its address. It is in modified UTF-8, as in a class file. */
public final class VmSymbol {
  static final long LENGTH = VmTables.offset("Symbol::_length");
  static final long BODY = VmTables.offset("Symbol::_body");

  /** Data streams put the length before the bytes. */
  private static final int FRAME = Short.BYTES;

  private static final long INTERN = intern();

  private VmSymbol() {}

  /** The VM keeps it for good. */
  public static long intern(String text) {
    byte[] bytes = bytesOf(text);
    return Native.run(INTERN, bytes, null, bytes.length, 0);
  }

  static String text(long symbol) {
    byte[] bytes = Raw.bytes(symbol + BODY, Raw.u2(symbol + LENGTH));
    for (byte letter : bytes) {
      if (letter < 0) {
        return decode(bytes);
      }
    }
    return new String(bytes, ISO_8859_1); // The streams would keep the JVM's compilers busy.
  }

  private static String decode(byte[] bytes) {
    int length = bytes.length;
    byte[] framed = new byte[FRAME + length];
    framed[0] = (byte) (length >> Byte.SIZE);
    framed[1] = (byte) length;
    System.arraycopy(bytes, 0, framed, FRAME, length);
    try {
      return new DataInputStream(new ByteArrayInputStream(framed)).readUTF();
    } catch (IOException e) {
      throw new MalformedException("a class file has a name that is no text");
    }
  }

  /** The bytes of the symbol for a text. */
  static byte[] bytesOf(String text) {
    // Nearly all names are ASCII. The streams would be slow for those, and would keep C2 busy.
    byte[] bytes = new byte[text.length()];
    for (int i = 0; i < bytes.length; i++) {
      char letter = text.charAt(i);
      if (letter == 0 || letter > Byte.MAX_VALUE || i == Character.MAX_VALUE) {
        return encode(text);
      }
      bytes[i] = (byte) letter;
    }
    return bytes;
  }

  private static byte[] encode(String text) {
    ByteArrayOutputStream framed = new ByteArrayOutputStream(FRAME + text.length());
    try {
      new DataOutputStream(framed).writeUTF(text);
    } catch (IOException e) {
      throw new MalformedException("a name is longer than a class file allows");
    }
    return Arrays.copyOfRange(framed.toByteArray(), FRAME, framed.size());
  }

  static boolean is(long symbol, byte[] bytes) {
    if (Raw.u2(symbol + LENGTH) != bytes.length) {
      return false;
    }
    for (int i = 0; i < bytes.length; i++) {
      if (Raw.UNSAFE.getByte(null, symbol + BODY + i) != bytes[i]) {
        return false;
      }
    }
    return true;
  }

  static char first(long symbol) {
    return (char) Raw.u1(symbol + BODY);
  }

  static long digest(long symbol) {
    int length = Raw.u2(symbol + LENGTH);
    // Eight bytes are read at least, and a symbol's header has only six.
    return length < 2
        ? Digest.of(Raw.bytes(symbol + BODY, length))
        : Digest.of(null, symbol + BODY, length);
  }

  private static long intern() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word copy = p.call(Unexported.RESOURCE_ALLOCATE_BYTES, vm.a, Word.ZERO);
    p.call(Native.function("memcpy"), copy, p.add(p.load(vm.one, 0), Raw.BYTES), vm.a);
    vm.give(p.call(Unexported.SYMBOL_TABLE_NEW_SYMBOL, copy, vm.a));
    return vm.finish();
  }
}
