package fleetwarm.hotspot.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PublicityTest {
  private final Publicity publicity =
      new Publicity(new KnownFiles(), List.of("*$Mode.CHO*", "java.*.Integer"));

  enum Mode {
    SLOW,
    FAST {};

    static final Mode CHOSEN = FAST;
  }

  @Test
  void isEnumConstant_underItsOwnName_holds() {
    assertThat(publicity.isEnumConstant(Mode.class, "SLOW", Mode.SLOW)).isTrue();
    assertThat(publicity.isEnumConstant(Mode.class, "FAST", Mode.FAST)).isTrue();
    assertThat(publicity.isEnumConstant(Mode.class, "CHOSEN", Mode.CHOSEN)).isFalse();
  }

  @Test
  void isEnumConstant_thatHoldsAnotherObject_fails() {
    assertThat(publicity.isEnumConstant(Mode.class, "SLOW", Mode.FAST)).isFalse();
    assertThat(publicity.isEnumConstant(Mode.class, "SLOW", null)).isFalse();
    assertThat(publicity.isEnumConstant(Mode.class, "NEW", Thread.State.NEW)).isFalse();
  }

  @Test
  void isDeclared_byFieldOrByClass_coversNoOther() {
    assertThat(publicity.isDeclared(Mode.class, "CHOSEN")).isTrue();
    assertThat(publicity.isDeclared(Integer.class, "TYPE")).isTrue();
    assertThat(publicity.isDeclared(Mode.class, "SLOW")).isFalse();
    assertThat(publicity.isDeclared(Long.class, "TYPE")).isFalse();
  }
}
