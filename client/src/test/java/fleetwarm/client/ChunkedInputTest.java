package fleetwarm.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkedInputTest {
  private static final String BODY = "3\r\nabc\r\nA;x=y\r\n0123\r\n6789\r\n0\r\nSum: 1\r\n\r\n";

  @Test
  void read_timeoutBeforeEveryByte_givesTheBodyAndLeavesWhatFollows() throws IOException {
    InputStream wire = bytes(BODY + "next");
    InputStream body = new ChunkedInput(new Halting(wire));
    StringBuilder got = new StringBuilder();

    for (int next = 0; next >= 0; ) {
      try {
        next = body.read();
        got.append(next < 0 ? "" : (char) next);
      } catch (SocketTimeoutException silence) {
        // The next read goes on from there.
      }
    }

    assertThat(got).hasToString("abc0123\r\n6789");
    assertThat(wire).hasContent("next");
  }

  @Test
  void read_bodyIsCutAnywhere_throws() {
    for (int length = 0; length < BODY.length(); length++) {
      assertThatThrownBy(new ChunkedInput(bytes(BODY.substring(0, length)))::readAllBytes)
          .isInstanceOf(EOFException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "-1", "80000000", ";"})
  void read_noValidSize_throws(String size) {
    assertThatThrownBy(new ChunkedInput(bytes(size + "\r\n"))::readAllBytes)
        .isInstanceOf(MalformedException.class);
  }

  private static InputStream bytes(String text) {
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }

  /** Every other read times out. */
  private static final class Halting extends FilterInputStream {
    private boolean halts;

    Halting(InputStream in) {
      super(in);
    }

    @Override
    public int read() throws IOException {
      halts = !halts;
      if (halts) {
        throw new SocketTimeoutException();
      }
      return in.read();
    }
  }
}
