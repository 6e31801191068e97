package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.capture.Capturer;
import fleetwarm.hotspot.contexts.Context;
import fleetwarm.hotspot.contexts.Contexts;
import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.names.ArrayOf;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.record.VmRecord;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One writing of a {@link Heritage}. It names only what an entry could. */
final class ProfileEncoder {
  private static final int UNNAMED = -1;

  private final Capturer capturer;

  /** A profile's classes may be unloaded at any moment, so only those in this list are read. */
  private final LongMap<Class<?>> loaded = new LongMap<>();

  private final LongMap<Integer> numbers = new LongMap<>();
  private final List<Name> names = new ArrayList<>();
  private final List<Heritage.Hidden> hidden = new ArrayList<>();
  private final List<byte[]> methods = new ArrayList<>();
  private final List<ContextProfile> contexts = new ArrayList<>();

  ProfileEncoder(Class<?>[] all, Capturer capturer) {
    this.capturer = capturer;
    for (Class<?> type : all) {
      loaded.put(VmClass.addressOf(type), type);
    }
  }

  /** The method must have a routine and a profile. See {@link MethodProfile}. */
  void add(VmMethod method, int codeBytes, int[] inlined) {
    VmProfile profile = Objects.requireNonNull(VmProfile.of(method));
    int[] traps = new int[2 * VmProfile.REASONS];
    int size = 0;
    for (int reason = 0; reason < VmProfile.REASONS; reason++) {
      if (profile.traps(reason) > 0) {
        traps[size++] = reason;
        traps[size++] = profile.traps(reason);
      }
    }
    methods.add(
        new MethodProfile(
                numberOf(method.holder),
                method.key(),
                method.bytecode().meaning(),
                profile.calls(),
                profile.turns(),
                codeBytes,
                inlined,
                Arrays.copyOf(traps, size),
                sitesOf(profile.records()),
                sitesOf(profile.handlers()))
            .encode());
  }

  void addHiddenStatics(VmClass type) {
    for (VmField field : type.fields()) {
      if (field.isStatic() && field.isUnfolded() && numberOf(type) != UNNAMED) {
        hidden.add(new Heritage.Hidden(numberOf(type), field.name()));
      }
    }
  }

  /** Adds those that C2 trusts, and whose methods all have a number here, by their addresses. */
  void addContexts(LongMap<Integer> methodNumbers) {
    LongMap<Integer> written = new LongMap<>();
    written.put(0, ContextProfile.ROOT);
    for (Context context : Contexts.all()) {
      Integer parent = written.get(context.parent());
      Integer method = methodNumbers.get(context.method());
      if (parent != null && method != null && context.isTrusted()) {
        written.put(context.address, contexts.size());
        contexts.add(profileOf(context, parent, method));
      }
    }
  }

  private ContextProfile profileOf(Context context, int parent, int method) {
    long calls = context.calls();
    long scale = 1 + calls / VmProfile.MOST_COUNTED;
    long others = calls;
    int[] receivers = new int[2 * Context.ROWS];
    int size = 0;
    for (int row = 0; row < Context.ROWS; row++) {
      long count = Math.min(context.count(row), others);
      int type = count * Graft.RARE < calls ? UNNAMED : numberOf(context.receiver(row));
      if (type != UNNAMED) {
        receivers[size++] = type;
        receivers[size++] = (int) (count / scale);
        others -= count;
      }
    }
    return new ContextProfile(
        parent, method, context.bci(), (int) (others / scale), Arrays.copyOf(receivers, size));
  }

  byte[] seal(Heritage.Age age, int hot) {
    return Heritage.encode(age, names, hidden, hot, methods, contexts);
  }

  private List<Site> sitesOf(VmRecord record) {
    List<Site> sites = new ArrayList<>();
    while (record.next()) {
      Site site = siteOf(record);
      if (!site.isBlank()) {
        sites.add(site);
      }
    }
    return sites;
  }

  private Site siteOf(VmRecord record) {
    int[] counts = new int[record.counts()];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = record.count(i);
    }
    int[] receivers = new int[2 * record.rows()];
    int size = 0;
    for (int row = 0; row < record.rows(); row++) {
      int type = numberOf(record.receiver(row));
      if (type == UNNAMED) {
        counts[0] = Math.min(counts[0] + record.receiverCount(row), VmProfile.MOST_COUNTED);
      } else {
        receivers[size++] = type;
        receivers[size++] = record.receiverCount(row);
      }
    }
    int[] types = new int[record.types()];
    for (int i = 0; i < types.length; i++) {
      long cell = record.type(i);
      int type = numberOf(cell & ~VmRecord.TYPE_FLAGS);
      types[i] = ((type + 1) << Site.FLAG_BITS) | ((int) cell & VmRecord.TYPE_FLAGS);
    }
    return new Site(
        record.bci(),
        record.sightings(),
        record.trap(),
        counts,
        Arrays.copyOf(receivers, size),
        types);
  }

  private int numberOf(VmClass type) {
    return numberOf(VmClass.addressOf(type.mirror()));
  }

  private int numberOf(long klass) {
    Integer number = klass == 0 ? (Integer) UNNAMED : numbers.get(klass);
    if (number == null) {
      Class<?> type = loaded.get(klass);
      Name name = type == null ? null : nameOf(type);
      number = name == null ? UNNAMED : names.size();
      if (name != null) {
        names.add(name);
      }
      numbers.put(klass, number);
    }
    return number;
  }

  private @Nullable Name nameOf(Class<?> type) {
    if (!type.isArray()) {
      return OwnCode.has(type) ? null : capturer.nameOf(type);
    }
    Name component = nameOf(type.componentType());
    return component == null ? null : new ArrayOf(component);
  }
}
