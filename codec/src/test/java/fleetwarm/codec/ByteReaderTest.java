package fleetwarm.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteReaderTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, -1, 127, 128, Long.MIN_VALUE, Long.MAX_VALUE})
  void read_whatWasWritten(long value) {
    byte[] bytes = new ByteWriter().unsigned(value).signed(value).string("né").toByteArray();
    ByteReader in = new ByteReader(bytes);
    assertThat(in.unsigned()).isEqualTo(value);
    assertThat(in.signed()).isEqualTo(value);
    assertThat(in.string()).isEqualTo("né");
    assertThat(in.remaining()).isZero();
  }

  @Test
  void string_anyCharacters_comeBackAndStayUtf8WhereThatCanBe() {
    String letters = "a?\0é\uD7FF\uD800\uDBFF\uDC00\uDFFF\uFFFD";
    Random random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      StringBuilder built = new StringBuilder();
      random.ints(i % 7, 0, letters.length()).forEach(at -> built.append(letters.charAt(at)));
      String text = built.toString();
      byte[] bytes = new ByteWriter().string(text).toByteArray();

      assertThat(new ByteReader(bytes).string()).isEqualTo(text);
      if (UTF_8.newEncoder().canEncode(text)) {
        assertThat(new ByteReader(bytes).bytes()).isEqualTo(text.getBytes(UTF_8));
      }
    }
  }

  @Test
  void bytes_lengthPastTheEnd() {
    ByteReader in = new ByteReader(new ByteWriter().unsigned(1L << 30).u8(0).toByteArray());
    assertThatThrownBy(in::bytes).isInstanceOf(MalformedException.class);
  }
}
