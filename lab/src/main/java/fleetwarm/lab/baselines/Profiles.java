package fleetwarm.lab.baselines;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The deflated file that a canary shares in place of code: the {@link Counts} of its routines, and
 * for each hot one the modules that its usual paths use. Plugins and initializers are left out.
 */
final class Profiles {
  private final ByteReader in;

  Profiles(byte[] file) throws IOException {
    try (InputStream inflating = new InflaterInputStream(new ByteArrayInputStream(file))) {
      in = new ByteReader(inflating.readAllBytes());
    }
  }

  /** {@code names} has numbered the receivers in the counts. */
  static byte[] write(
      Map<Routine, byte[]> ran, Numbering<String> names, Map<Routine, List<String>> hot)
      throws IOException {
    ByteWriter body = new ByteWriter();
    for (Map.Entry<Routine, byte[]> profile : ran.entrySet()) {
      Routine routine = profile.getKey();
      if (!routine.module.plugins().isEmpty() || routine.name.equals("<clinit>")) {
        continue;
      }
      byte[] counts = profile.getValue();
      List<String> uses = hot.get(routine);
      if (uses != null || counts.length > 0) {
        body.unsigned(names.of(routine.module.name));
        body.unsigned(names.of(routine.name)).unsigned(names.of(routine.descriptor));
        body.bytes(counts).u8(uses == null ? 0 : 1);
      }
      if (uses != null) {
        body.unsigned(uses.size());
        uses.forEach(module -> body.unsigned(names.of(module)));
      }
    }
    ByteWriter out = new ByteWriter().unsigned(names.all().size());
    names.all().forEach(out::string);
    byte[] plain = out.raw(body.toByteArray()).toByteArray();
    try (InputStream deflating = new DeflaterInputStream(new ByteArrayInputStream(plain))) {
      return deflating.readAllBytes();
    }
  }

  /** Gives the routines their counts, and returns the hot ones with the modules that they use. */
  Map<Routine, String[]> applyTo(Modules modules) {
    String[] names = new String[in.count()];
    for (int i = 0; i < names.length; i++) {
      names[i] = in.string();
    }
    Map<Routine, String[]> hot = new HashMap<>();
    while (in.remaining() > 0) {
      GuestModule module = Objects.requireNonNull(modules.peek(name(names)));
      Routine routine = Objects.requireNonNull(module.declaredRoutine(name(names), name(names)));
      Counts.read(new ByteReader(in.bytes()), routine, names);
      if (in.u8() != 0) {
        String[] uses = new String[in.count()];
        for (int i = 0; i < uses.length; i++) {
          uses[i] = name(names);
        }
        hot.put(routine, uses);
      }
    }
    return hot;
  }

  private String name(String[] names) {
    return names[in.below(names.length)];
  }
}
