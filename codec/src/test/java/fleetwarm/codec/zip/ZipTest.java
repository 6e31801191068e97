package fleetwarm.codec.zip;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class ZipTest {
  private record Bytes(byte[] all) implements Source {
    @Override
    public long length() {
      return all.length;
    }

    @Override
    public void read(long from, byte[] into, int count) {
      System.arraycopy(all, (int) from, into, 0, count);
    }
  }

  @Test
  void content_readAtAnyPosition_isTheEntrys() throws IOException {
    byte[] plain = text(300_000);
    Random random = new Random(1);
    try (Entries entry = new Zip(new Bytes(zip(plain))).entries(100)) {
      assertThat(entry.advance()).isTrue();
      try (Content content = new Content(entry)) {
        for (int i = 0; i < 50; i++) {
          int from = random.nextInt(plain.length);
          int to = from + random.nextInt(plain.length - from + 1);
          assertThat(content.read(from, to - from)).isEqualTo(Arrays.copyOfRange(plain, from, to));
        }
      }
    }
  }

  @Test
  void read_withAnyBitFlipped_isRightOrRefused() throws IOException {
    byte[] plain = text(200);
    byte[] whole = zip(plain);
    int refused = 0;
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      try (Entries entry = new Zip(new Bytes(damaged)).entries(0)) {
        while (entry.advance()) {
          try (Content content = new Content(entry)) {
            content.read(0, Math.min(content.length(), 1000));
          }
          assertThat(entry.read()).isEqualTo(plain);
        }
      } catch (ZipException e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static byte[] text(int length) {
    byte[] bytes = new byte[length];
    Random random = new Random(0);
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) ('a' + random.nextInt(20));
    }
    return bytes;
  }

  private static byte[] zip(byte[] content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream out = new ZipOutputStream(bytes)) {
      out.putNextEntry(new ZipEntry("A.class"));
      out.write(content);
    }
    return bytes.toByteArray();
  }
}
