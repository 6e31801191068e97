package fleetwarm.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
  void bytes_lengthPastTheEnd() {
    ByteReader in = new ByteReader(new ByteWriter().unsigned(1L << 30).u8(0).toByteArray());
    assertThatThrownBy(in::bytes).isInstanceOf(MalformedException.class);
  }
}
