package fleetwarm.hotspot;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import fleetwarm.codec.MalformedException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Feeds a decoder every prefix of good bytes, and every change of one byte. */
public final class Damage {
  private Damage() {}

  /** The numbers that a decoder has for its kinds, so that a test can show that it feeds each. */
  public static List<Integer> kindsOf(Class<?> decoder) throws IllegalAccessException {
    List<Integer> kinds = new ArrayList<>();
    for (Field constant : decoder.getDeclaredFields()) {
      constant.setAccessible(true);
      kinds.add(constant.getInt(null));
    }
    return kinds;
  }

  /** A prefix must be malformed. A changed byte may also mean something else. */
  public static void expectSurvived(byte[] good, Consumer<byte[]> decoder) {
    for (int at = 0; at < good.length; at++) {
      byte[] prefix = Arrays.copyOf(good, at);
      assertThatThrownBy(() -> decoder.accept(prefix)).isInstanceOf(MalformedException.class);
      for (int value = 0; value < 256; value++) {
        byte[] changed = good.clone();
        changed[at] = (byte) value;
        Throwable thrown = catchThrowable(() -> decoder.accept(changed));
        if (thrown != null && !(thrown instanceof MalformedException)) {
          throw new AssertionError("with " + value + " at " + at, thrown);
        }
      }
    }
  }
}
