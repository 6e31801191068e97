package fleetwarm.hotspot.vm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.MalformedException;
import org.junit.jupiter.api.Test;

class VmSymbolTest {
  /** A letter past U+FFFF. */
  private static final String WIDE = Character.toString(0x20BB7);

  @Test
  void text_ofAnInternedName_isThatName() {
    for (String name : new String[] {"a", "size", WIDE, "a\0b", WIDE.substring(1)}) {
      long symbol = VmSymbol.intern(name);

      assertThat(VmSymbol.text(symbol)).isEqualTo(name);
      assertThat(VmSymbol.digest(symbol)).isEqualTo(Digest.of(VmSymbol.bytesOf(name)));
    }
  }

  @Test
  void bytesOf_letterPastTheBmp_hasThreeForEachSurrogate() {
    assertThat(VmSymbol.bytesOf(WIDE)).asHexString().isEqualTo("EDA182EDBEB7");
  }

  @Test
  void bytesOf_longerThanAClassFileAllows_isMalformed() {
    assertThatThrownBy(() -> VmSymbol.bytesOf("a".repeat(1 << 16)))
        .isInstanceOf(MalformedException.class);
  }
}
