import java.lang.management.*;
import java.security.*;
import java.util.*;
import java.util.zip.*;
import javax.crypto.*;
import javax.crypto.spec.*;

/**
 * Arguments: the seconds of warming up and of measuring, and kinds of request. Prints requests for
 * each second of CPU time.
 */
public class Work {
  interface Request {
    long serve() throws Exception;
  }

  static final byte[] BODY = new byte[16384], OUT = new byte[32768];
  static final long[] LONGS = new Random(1).longs(2000).toArray();
  static final int[] INTS = new Random(1).ints(2000).toArray();
  static long sink, nonce;

  static byte[] nonce() {
    return java.nio.ByteBuffer.allocate(12).putLong(++nonce).array();
  }

  static long total(long[] prices, long[] counts) {
    long sum = 0;
    for (int i = 0; i < prices.length; i++) sum += prices[i] * counts[i];
    return sum;
  }

  static Request of(String kind) throws Exception {
    byte[] key = new byte[32];
    switch (kind) {
      case "aes-gcm":
        {
          Cipher c = Cipher.getInstance("AES/GCM/NoPadding");
          Key k = new SecretKeySpec(key, "AES");
          return () -> {
            c.init(Cipher.ENCRYPT_MODE, k, new GCMParameterSpec(128, nonce()));
            return c.doFinal(BODY, 0, BODY.length, OUT);
          };
        }
      case "chacha-poly":
        {
          Cipher c = Cipher.getInstance("ChaCha20-Poly1305");
          Key k = new SecretKeySpec(key, "ChaCha20");
          return () -> {
            c.init(Cipher.ENCRYPT_MODE, k, new IvParameterSpec(nonce()));
            return c.doFinal(BODY, 0, BODY.length, OUT);
          };
        }
      case "ecdsa":
        {
          KeyPairGenerator g = KeyPairGenerator.getInstance("EC");
          g.initialize(256);
          PrivateKey k = g.generateKeyPair().getPrivate();
          Signature s = Signature.getInstance("SHA256withECDSA");
          return () -> {
            s.initSign(k);
            s.update(BODY, 0, 200);
            return s.sign().length;
          };
        }
      case "ml-kem":
        {
          var e =
              KEM.getInstance("ML-KEM")
                  .newEncapsulator(
                      KeyPairGenerator.getInstance("ML-KEM").generateKeyPair().getPublic());
          return () -> e.encapsulate().encapsulation().length;
        }
      case "sha3":
        {
          MessageDigest d = MessageDigest.getInstance("SHA3-256");
          return () -> d.digest(BODY)[0];
        }
      case "sha256":
        {
          MessageDigest d = MessageDigest.getInstance("SHA-256");
          return () -> d.digest(BODY)[0];
        }
      case "base64":
        {
          byte[] text = Base64.getEncoder().encode(BODY);
          return () ->
              Base64.getDecoder().decode(text, OUT) + Base64.getEncoder().encode(BODY, OUT);
        }
      case "crc32c":
        return () -> {
          CRC32C c = new CRC32C();
          c.update(BODY);
          return c.getValue();
        };
      case "crc32":
        return () -> {
          CRC32 c = new CRC32();
          c.update(BODY);
          return c.getValue();
        };
      case "sort-longs":
        return () -> {
          long[] v = LONGS.clone();
          for (int i = 0; i < v.length; i++) v[i] *= 2 * nonce + 1;
          nonce++;
          Arrays.sort(v);
          return v[9];
        };
      case "sort-ints":
        return () -> {
          int[] v = INTS.clone();
          for (int i = 0; i < v.length; i++) v[i] *= 2 * (int) nonce + 1;
          nonce++;
          Arrays.sort(v);
          return v[9];
        };
      case "long-loop":
        return () -> total(LONGS, LONGS);
      default:
        return () -> {
          Map<String, Integer> m = new TreeMap<>();
          for (int i = 0; i < 200; i++) m.merge("k" + (INTS[i] & 63), i, Integer::sum);
          return m.size();
        };
    }
  }

  static long batch(Request request) throws Exception {
    long sum = 0;
    for (int i = 0; i < 20; i++) sum += request.serve();
    return sum;
  }

  static long rate(Request request, double seconds) throws Exception {
    ThreadMXBean clock = ManagementFactory.getThreadMXBean();
    long start = clock.getCurrentThreadCpuTime(), now, count = 0;
    do {
      for (int i = 0; i < 10; i++) sink += batch(request);
      count += 200;
    } while ((now = clock.getCurrentThreadCpuTime()) - start < seconds * 1e9);
    return (long) (count * 1e9 / (now - start));
  }

  public static void main(String[] a) throws Exception {
    new Random(2).nextBytes(BODY);
    Map<String, Request> requests = new LinkedHashMap<>();
    for (int i = 2; i < a.length; i++) requests.put(a[i], of(a[i]));
    for (Request request : requests.values()) for (int i = 0; i < 3; i++) batch(request);
    System.in.read();
    for (int turn = 0; turn < 10; turn++)
      for (Request request : requests.values()) rate(request, Double.parseDouble(a[0]) / 10);
    Map<String, Long> best = new LinkedHashMap<>();
    for (int turn = 0; turn < 5; turn++)
      for (var each : requests.entrySet())
        best.merge(each.getKey(), rate(each.getValue(), Double.parseDouble(a[1]) / 5), Math::max);
    best.forEach((kind, rate) -> System.out.println(kind + " " + rate));
  }
}
