import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.Adler32;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Library methods that compilers replace by machine code or by calls of the VM's stubs, on inputs
 * of many lengths. Each public method is one for the {@code Driver}.
 */
class Intrinsics {
  static final List<String> DIGESTS = List.of("MD5", "SHA-1", "SHA-256", "SHA-512", "SHA3-256");
  static final List<String> CIPHERS =
      List.of(
          "AES/ECB/PKCS5Padding",
          "AES/CBC/PKCS5Padding",
          "AES/CTR/NoPadding",
          "AES/GCM/NoPadding",
          "ChaCha20-Poly1305");
  static final ByteBuffer DIRECT = ByteBuffer.allocateDirect(512);

  private static byte[] bytes(int seed, int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      seed = seed * 1_103_515_245 + 12_345;
      bytes[i] = (byte) (seed >> 16);
    }
    return bytes;
  }

  public static String strings(int i) {
    String narrow = new String(bytes(i, i % 150), ISO_8859_1);
    String wide = narrow + "\u20ac" + i;
    String ascii = Integer.toString(i).repeat(i % 23);
    StringBuilder text = new StringBuilder();
    for (String one : List.of(narrow, wide, ascii)) {
      text.append(one.hashCode()).append(one.indexOf('7')).append(one.indexOf('\u20ac'));
      text.append(Arrays.hashCode(one.toCharArray()));
      text.append(new String(one.getBytes(UTF_8), UTF_8).equals(one));
      text.append(Arrays.hashCode(one.getBytes(US_ASCII)));
      text.append(Arrays.hashCode(one.getBytes(ISO_8859_1)));
      text.append(new String(one.toCharArray()).toUpperCase().length());
      for (String other : List.of(narrow, wide, ascii)) {
        text.append(one.compareTo(other)).append(one.indexOf(other.substring(other.length() / 2)));
      }
    }
    return text.toString();
  }

  public static String arrays(int i) {
    byte[] bytes = bytes(i, i % 200 + 1);
    byte[] changed = bytes.clone();
    changed[i % bytes.length] += i % 3;
    int[] ints = new int[bytes.length];
    Arrays.setAll(ints, at -> bytes[at] * i);
    System.arraycopy(ints, 0, ints, ints.length / 3, ints.length / 2);
    long[] longs = Arrays.stream(ints).asLongStream().toArray();
    Arrays.sort(ints);
    Arrays.fill(longs, 0, longs.length / 4, i);
    Object[] objects = {"a", "b", i % 4 == 0 ? i : "c"};
    String copied;
    try {
      copied = Arrays.toString(Arrays.copyOf(objects, 4, String[].class));
    } catch (ArrayStoreException e) {
      copied = e.getMessage();
    }
    return List.of(
            Arrays.equals(bytes, changed),
            Arrays.mismatch(bytes, changed),
            Arrays.hashCode(ints),
            Arrays.hashCode(Arrays.copyOfRange(longs, i % 2, 300)))
        + copied;
  }

  public static String numbers(int i) {
    double x = i / 37.0 + 0.1;
    long bits = i * 0x9E37_79B9_7F4A_7C15L;
    double[] reals = {
      Math.sin(x),
      Math.cos(x),
      Math.tan(x),
      Math.log(x),
      Math.log10(x),
      Math.exp(x % 9),
      Math.pow(x, 1.7),
      Math.tanh(x % 2),
      Math.cbrt(x),
      Math.sqrt(x),
      Math.fma(x, x, -x),
      Math.rint(x),
      Math.floor(-x),
      Math.min(-0.0, x % 2 - 1),
      x % 0.7,
      (float) x % 0.3f
    };
    long[] whole = {
      Long.bitCount(bits),
      Long.numberOfLeadingZeros(bits),
      Long.numberOfTrailingZeros(bits),
      Long.reverseBytes(bits),
      Long.reverse(bits),
      Long.compress(bits, i),
      Math.round(x),
      Math.multiplyHigh(bits, i),
      Long.divideUnsigned(bits, 7),
      Float.floatToFloat16((float) x)
    };
    return Arrays.hashCode(reals) + " " + Arrays.hashCode(whole);
  }

  public static int bigIntegers(int i) {
    BigInteger a = new BigInteger(1, bytes(i, i % 120 + 1));
    BigInteger odd = new BigInteger(1, bytes(-i, 64)).setBit(0).setBit(511);
    BigInteger power = a.modPow(BigInteger.valueOf(17), odd);
    return a.multiply(odd).add(a.pow(2)).shiftLeft(i % 70).shiftRight(13).xor(power).hashCode();
  }

  public static long checksums(int i) {
    byte[] bytes = bytes(i, i % 500 + 1);
    long sum = 0;
    for (Checksum checksum : List.of(new CRC32(), new CRC32C(), new Adler32())) {
      checksum.update(i);
      checksum.update(bytes, 1, bytes.length - 1);
      checksum.update(DIRECT.clear().put(bytes).flip());
      sum = sum * 31 + checksum.getValue();
    }
    return sum;
  }

  public static String digests(int i) throws GeneralSecurityException {
    byte[] bytes = bytes(i, i % 601);
    MessageDigest digest = MessageDigest.getInstance(DIGESTS.get(i % DIGESTS.size()));
    byte[] decoded = Base64.getDecoder().decode(Base64.getEncoder().encode(bytes));
    return Base64.getUrlEncoder().encodeToString(digest.digest(decoded));
  }

  public static String ciphers(int i) throws GeneralSecurityException {
    byte[] plain = bytes(i, i % 601);
    byte[] sealed = cipher(i, Cipher.ENCRYPT_MODE).doFinal(plain);
    byte[] opened = cipher(i, Cipher.DECRYPT_MODE).doFinal(sealed);
    return Arrays.hashCode(sealed) + " " + Arrays.equals(plain, opened);
  }

  private static Cipher cipher(int i, int mode) throws GeneralSecurityException {
    String name = CIPHERS.get(i % CIPHERS.size());
    boolean aes = name.startsWith("AES");
    Cipher cipher = Cipher.getInstance(name);
    cipher.init(
        mode,
        new SecretKeySpec(bytes(i, aes ? 16 + i % 3 * 8 : 32), aes ? "AES" : "ChaCha20"),
        name.contains("ECB")
            ? null
            : name.contains("GCM")
                ? new GCMParameterSpec(128, bytes(-i, 12))
                : new IvParameterSpec(bytes(-i, aes ? 16 : 12)));
    return cipher;
  }
}
