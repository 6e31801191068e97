package fleetwarm.hotspot.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Native;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class InstructionsTest {
  private static final long STEP = new Instructions().write().finish();
  private static final long FORMS = Native.place(Instructions.FORMS);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "c3", // ret
        "b80f050000", // mov eax, 0x50f
        "66b80f05", // mov ax, 0x50f
        "48b80f05000000000000", // mov rax, 0x50f
        "666648e80f050000", // The padded call for a thread's own variable.
        "0f840f050000", // je
        "488b050f050000", // mov rax, [rip + 0x50f]
        "8b04c50f050000", // mov eax, [8 * rax + 0x50f]
        "c744240f05000000", // mov dword [rsp + 15], 5
        "f7c10f050000", // test ecx, 0x50f
        "f6470f05", // test byte [rdi + 15], 5
        "f7d9", // neg ecx
        "f30f1efa", // endbr64
        "660f38000f", // pshufb xmm1, [rdi]
        "660f3a0fc105", // palignr xmm0, xmm1, 5
        "c5f877", // vzeroupper
        "c5fd700f05", // vpshufd ymm1, [rdi], 5
        "c4e27d000f", // vpshufb ymm1, ymm0, [rdi]
        "c4e37d0fc105", // vpalignr ymm0, ymm0, ymm1, 5
        "62f1fe486f4f05", // vmovdqu64 zmm1, [rdi + 5 * 64]
      })
  void write_knownInstruction_stepsOverIt(String hex) {
    long at = Native.place(HexFormat.of().parseHex(hex));
    assertThat(Native.call(STEP, at, FORMS, 0) - at).isEqualTo(hex.length() / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0f05", "480f05", "0f34", "cd80", "06", "62f57c4858c1"})
  void write_callOfTheKernelOrUnknownInstruction_givesZero(String hex) {
    assertThat(Native.call(STEP, Native.place(HexFormat.of().parseHex(hex)), FORMS, 0)).isZero();
  }
}
