package fleetwarm.hotspot.heritage;

import fleetwarm.client.ProfileStore;
import fleetwarm.hotspot.capture.Capturer;
import fleetwarm.hotspot.capture.Entry;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a seeder's profiles to the next release. They are those of the methods that are in its
 * entries or lukewarm, and name only classes that an entry could. They do tell more than its code:
 * rare receivers, counts, and methods whose code was refused.
 */
public final class ProfileWriter {
  /**
   * A method's last entry. Addresses are only compared, so one that has gone stale does no harm.
   *
   * @param name as in a {@link HeatMap}
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Code(long name, int bytes, boolean isLukewarm, long[] inlined) {}

  private static final Code NO_CODE = new Code(0, 0, /* isLukewarm= */ true, new long[0]);
  private static final long STUBS = VmTables.offset("nmethod::_stub_offset");

  /** A method with so many calls has an entry, if only from another seeder. */
  public static final long LUKEWARM = 200;

  /** Each takes room in the build's quota. */
  private static final int MOST_WRITES = 4;

  /** This map is of 24,000 samples. An heir is done long before, when much hot code is unseen. */
  private static final int RIPE_MAP = 5;

  private static final int INDEX_BITS = 22;
  private static final int SHARE_BITS = 24;
  private static final long HOT = 1L << 40;

  /** Each compile costs as much again as so many bytes of code. */
  private static final int LEAST_BYTES = 300;

  private final ProfileStore profileStore;
  private LongMap<Code> codes = new LongMap<>();
  private volatile @Nullable HeatMap heat;
  private final AtomicInteger maps = new AtomicInteger();
  private int writes;
  private int methodsAtWrite;
  private int mapsAtWrite;

  public ProfileWriter(ProfileStore profileStore) {
    this.profileStore = profileStore;
  }

  /** Hears of each entry, and whether a sweep for lukewarm code was on. */
  public void hear(Compilation compilation, Entry entry, boolean isLukewarm) {
    long[] inlined = new long[compilation.parsed().size()];
    for (int i = 0; i < inlined.length; i++) {
      inlined[i] = compilation.parsed().get(i).method().address;
      if (codes.get(inlined[i]) == null) {
        codes.put(inlined[i], NO_CODE);
      }
    }
    byte[] header = compilation.parts()[Image.BLOB];
    int bytes =
        Raw.UNSAFE.getInt(header, Raw.BYTES + STUBS)
            - Raw.UNSAFE.getInt(header, Raw.BYTES + Header.CODE_OFFSET)
            - Raw.UNSAFE.getInt(header, Raw.BYTES + Unpublished.CODE_SKIPPED_BYTES);
    long name = entry.image().symbols()[0];
    codes.put(compilation.method().address, new Code(name, bytes, isLukewarm, inlined));
  }

  /** Returns how many methods that were. */
  public int forgetUnloaded(Vm vm) {
    int before = codes.size();
    codes = vm.withoutUnloaded(codes);
    return before - codes.size();
  }

  /** Any thread may call this. */
  public void hear(HeatMap map) {
    heat = map;
    maps.incrementAndGet();
  }

  /**
   * Writes the profiles down, if they say much more than the last time. Call it once C2 has had all
   * that is hot.
   *
   * @param isComplete whether it has had the lukewarm too
   */
  public void writeIfBetter(Vm vm, Capturer capturer, Heir heir, boolean isComplete) {
    int drawn = maps.get();
    HeatMap map = heat;
    boolean hasBetterMap = mapsAtWrite < (drawn < RIPE_MAP ? Math.min(drawn, 1) : RIPE_MAP);
    boolean hasGrown = isComplete && codes.size() > methodsAtWrite + methodsAtWrite / 8;
    if (writes == MOST_WRITES || !(hasGrown || hasBetterMap)) {
      return;
    }
    Class<?>[] all = vm.loadedClasses();
    List<VmClass> classes = new ArrayList<>();
    for (Class<?> type : all) {
      if (!type.isArray() && !type.isPrimitive() && VmClass.isLinked(type) && !OwnCode.has(type)) {
        classes.add(vm.classOf(type));
      }
    }
    List<VmMethod> methods = hottestFirst(methodsOf(classes, capturer), map);
    byte[] bytes;
    do {
      ProfileEncoder encoder = new ProfileEncoder(all, capturer);
      for (VmClass type : classes) {
        encoder.addHiddenStatics(type);
      }
      bytes = write(methods, map, encoder, heir.age());
      methods = methods.subList(0, methods.size() * 3 / 4);
    } while (bytes.length > ProfileStore.MOST_BYTES && !methods.isEmpty());
    if (bytes.length <= ProfileStore.MOST_BYTES) {
      profileStore.leave(bytes);
    }
    writes++;
    methodsAtWrite = codes.size();
    mapsAtWrite = drawn;
  }

  private List<VmMethod> methodsOf(List<VmClass> classes, Capturer capturer) {
    List<VmMethod> methods = new ArrayList<>();
    for (VmClass type : classes) {
      for (int i = 0; i < type.methodCount(); i++) {
        VmMethod method = type.method(i);
        VmProfile profile = VmProfile.of(method);
        if (profile != null
            && (profile.calls() >= LUKEWARM || codes.get(method.address) != null)
            && profile.records().next()
            && capturer.routineOf(method) != null) {
          methods.add(method);
        }
      }
    }
    return methods;
  }

  /** The hot ones go by their share of the time for each byte to compile, and the rest by calls. */
  private List<VmMethod> hottestFirst(List<VmMethod> methods, @Nullable HeatMap map) {
    long[] keys = new long[Math.min(methods.size(), 1 << INDEX_BITS)];
    for (int i = 0; i < keys.length; i++) {
      VmMethod method = methods.get(i);
      Code code = codeOf(method);
      long rank = Math.min(MethodState.callsOf(method), VmProfile.MOST_COUNTED);
      if (map != null && isHot(method, map)) {
        rank = ((2L * map.shareOf(code.name) + 1) << SHARE_BITS) / (code.bytes + LEAST_BYTES);
      }
      keys[i] = ((isHot(method, map) ? HOT + rank : rank) << INDEX_BITS) | i;
    }
    Arrays.sort(keys);
    List<VmMethod> sorted = new ArrayList<>();
    for (int i = keys.length - 1; i >= 0; i--) {
      sorted.add(methods.get((int) (keys[i] % (1 << INDEX_BITS))));
    }
    return sorted;
  }

  private byte[] write(
      List<VmMethod> methods, @Nullable HeatMap map, ProfileEncoder encoder, Heritage.Age age) {
    LongMap<Integer> numbers = new LongMap<>();
    for (int i = 0; i < methods.size(); i++) {
      numbers.put(methods.get(i).address, i);
    }
    BitSet inHotCode = new BitSet();
    int hot = 0;
    for (; hot < methods.size() && isHot(methods.get(hot), map); hot++) {
      Code code = codeOf(methods.get(hot));
      int[] inlined = new int[code.inlined.length];
      int size = 0;
      for (long address : code.inlined) {
        Integer number = numbers.get(address);
        if (number != null && number != hot) {
          inlined[size++] = number;
          inHotCode.set(number);
        }
      }
      encoder.add(methods.get(hot), code.bytes, Arrays.copyOf(inlined, size));
    }
    for (int i = hot; i < methods.size(); i++) {
      VmMethod method = methods.get(i);
      int own = codeOf(method).bytes;
      int bytes = own > 0 ? own : Marks.get(method, Marks.CODE_BYTES);
      encoder.add(method, inHotCode.get(i) ? 0 : bytes, new int[0]);
    }
    encoder.addContexts(numbers);
    return encoder.seal(age, hot);
  }

  private boolean isHot(VmMethod method, @Nullable HeatMap map) {
    Code code = codeOf(method);
    return map == null ? !code.isLukewarm : code.bytes > 0 && !map.isCold(code.name);
  }

  private Code codeOf(VmMethod method) {
    return Objects.requireNonNullElse(codes.get(method.address), NO_CODE);
  }
}
