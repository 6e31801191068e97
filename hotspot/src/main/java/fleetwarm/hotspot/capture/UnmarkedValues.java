package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.code.Patch;
import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.VmValue;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.VmEncodings;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.hotspot.vm.Zgc;
import java.util.Objects;

/**
 * Cuts holes for the seeder's values that C2 writes with no relocation: the card table and statics
 * of the VM. It refuses code in which one of the program's own numbers could pass for these.
 */
final class UnmarkedValues {
  /** Where barriers have no fixed form, the size of a region is part of the build instead. */
  private static final boolean CUTS_REGION_SHIFT =
      !Make.OPTIMIZES_BARRIERS && VmFlags.isOn("UseG1GC");

  /** G1's barrier tests for another region at most so many bytes before it loads the card table. */
  private static final int BARRIER_BYTES = 40;

  private final Compilation compilation;
  private final Blob blob;
  private final Holes holes;
  private final Naming naming;
  private final Places places;

  UnmarkedValues(Compilation compilation, Blob blob, Holes holes, Naming naming, Places places) {
    this.compilation = compilation;
    this.blob = blob;
    this.holes = holes;
    this.naming = naming;
    this.places = places;
  }

  /** Call it once the relocations' holes are cut. */
  void cut() throws Refusal {
    if (compilation.hasLookalike()) {
      throw new Refusal(Reason.ADDRESS, "it holds a number that looks like an address of the VM's");
    }
    long cards = Zgc.IS_ON ? 0 : VmEncodings.cardTable();
    for (int at = blob.codeStart; at < blob.codeEnd - 1; at++) {
      if (!blob.isWideMove(at)) {
        continue;
      }
      long value = blob.word(at + 2);
      if (!Zgc.IS_ON && value == cards) {
        cut(at + 2, naming.present(new VmValue(VmValue.Kind.CARD_TABLE)));
        if (CUTS_REGION_SHIFT) {
          cutRegionShift(at);
        }
      } else if (Libjvm.contains(value)) {
        cut(at + 2, naming.present(Objects.requireNonNull(places.of(value)).name()));
      } else if (Make.CALLS_STUBS_UNMARKED && blob.isFarCall(at)) {
        Places.Place stub = places.of(value);
        if (stub != null && stub.address() == value) {
          cut(at + 2, naming.present(stub.name()));
        }
      }
    }
  }

  private void cut(int hole, Name name) throws Refusal {
    holes.patch(hole, holes.symbol(name, Image.ADDRESS), Patch.WORD);
    blob.putWord(hole, 0);
  }

  /** Finds {@code xor r, r; shr r, SHIFT; je}. */
  private void cutRegionShift(int cardsAt) throws Refusal {
    int shift = VmEncodings.regionShift();
    for (int at = cardsAt - 6; at >= Math.max(blob.codeStart + 3, cardsAt - BARRIER_BYTES); at--) {
      if (blob.u1(at - 2) == 0x33
          && (blob.u1(at) & 0xFE) == 0x48
          && blob.u1(at + 1) == 0xC1
          && (blob.u1(at + 2) & 0xF8) == 0xE8
          && blob.u1(at + 3) == shift
          && (blob.u1(at + 4) == 0x74 || blob.u2(at + 4) == 0x840F)) {
        blob.bytes[at + 3] = 0;
        holes.patch(
            at + 3,
            holes.symbol(naming.present(new VmValue(VmValue.Kind.REGION_SHIFT)), Image.ADDRESS),
            Patch.INT);
        return;
      }
    }
    throw new Refusal(Reason.ADDRESS, "it has a barrier of an unknown form");
  }
}
