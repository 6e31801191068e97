package programs;

import static support.Check.*;

import java.io.Serializable;
import java.util.*;
import java.util.function.*;
import support.*;

/** Lambdas and method references with every kind of target and adaptation. */
public class Lambdas extends elsewhere.Plugins {
  interface Marker {}

  interface Wide {
    Object pick(String text);
  }

  interface Narrow {
    String pick(String text);
  }

  interface Both extends Wide, Narrow {}

  interface Generic<T> {
    T pick(T value);
  }

  interface Mixed extends Generic<String>, Narrow {}

  interface FromByte {
    double of(byte value);
  }

  interface ToFloat<T> {
    float of(T value);
  }

  interface Greeter {
    Object NOISE = Lambdas.noise();

    String name();

    private String polite() {
      return "dear " + name();
    }

    default Supplier<String> greeting() {
      return () -> polite() + "!";
    }

    static Greeter of(String name) {
      return name::toUpperCase;
    }
  }

  class Inner {
    @Override
    public String toString() {
      return "inner of " + base;
    }
  }

  int base = 40;

  static Object noise() {
    say("Greeter initialized");
    return null;
  }

  static long twice(long n) {
    return 2 * n;
  }

  static float half(float n) {
    return n / 2;
  }

  static int count(String... words) {
    return words.length;
  }

  static <T> T same(T value) {
    return value;
  }

  static Runnable constant() {
    return () -> {};
  }

  private int plus(int n) {
    return base + n;
  }

  @Override
  protected String inherited() {
    Supplier<String> parent = super::inherited;
    return parent.get() + " and more";
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  void adapt() {
    say(
        ((IntToLongFunction) Lambdas::twice).applyAsLong(-3),
        ((Function<Integer, Object>) Lambdas::twice).apply(4),
        ((ToDoubleFunction<Character>) Lambdas::twice).applyAsDouble('a'));
    say(
        ((LongToDoubleFunction) Lambdas::half).applyAsDouble(5),
        ((FromByte) Lambdas::half).of((byte) -7),
        ((IntFunction<Float>) Lambdas::half).apply(3),
        ((ToFloat<Short>) Lambdas::twice).of((short) 9));
    say(
        ((IntUnaryOperator) Lambdas::same).applyAsInt(6),
        ((IntToDoubleFunction) Lambdas::same).applyAsDouble(7),
        ((Predicate<Boolean>) Lambdas::same).test(true),
        ((ToLongFunction<Integer>) Lambdas::same).applyAsLong(8));
    show(() -> ((ToIntFunction<Character>) Lambdas::same).applyAsInt('c'));
    say(
        ((ToLongFunction<String>) Integer::valueOf).applyAsLong("12"),
        ((IntFunction<String>) Objects::toString).apply(1),
        ((BiFunction<String, String, Integer>) Lambdas::count).apply("a", "b"));
    ((LongConsumer) Lambdas::twice).accept(1);
    ((Consumer<Object>) System.out::println).accept("consumed");
    say(
        ((IntUnaryOperator) this::plus).applyAsInt(2),
        ((ToIntBiFunction<Lambdas, Integer>) Lambdas::plus).applyAsInt(this, 3),
        ((Supplier<Inner>) Inner::new).get(),
        inherited());
    say(
        ((Function<char[], String>) String::new).apply(new char[] {'o', 'k'}),
        ((Supplier<StringBuilder>) StringBuilder::new).get().append(1),
        ((IntFunction<long[][]>) long[][]::new).apply(2).length);
    say(
        ((ToIntFunction<CharSequence>) CharSequence::length).applyAsInt("four"),
        ((Comparator<Integer>) Comparable::compareTo).compare(1, 2),
        ((UnaryOperator<int[]>) int[]::clone).apply(new int[3]).length);
    Function<String, Integer> length = String::length;
    show(() -> ((Function) length).apply(5));
    show(() -> length.apply(null));
    show(() -> ((Function<Long, Long>) Lambdas::twice).apply(null));
    String none = null;
    attempt(
        () -> {
          IntSupplier early = none::length;
        });
  }

  public static void main(String[] args) {
    new Lambdas().adapt();
    long wide = 1L << 40;
    double real = 0.5;
    char letter = 'q';
    boolean yes = true;
    float single = 1.5f;
    DoubleFunction<LongFunction<Supplier<String>>> nested =
        d -> l -> () -> wide + " " + d + real + letter + yes + l + single;
    say(nested.apply(2).apply(3).get(), constant() == constant());
    Both both = String::trim;
    Mixed mixed = text -> text + text;
    say(
        ((Wide) both).pick(" a "),
        ((Narrow) both).pick(" b "),
        ((Generic<String>) mixed).pick("c"),
        ((Narrow) mixed).pick("d"));
    Object marked = (Runnable & Marker & Serializable) () -> say("marked");
    ((Runnable) marked).run();
    say(
        marked instanceof Marker,
        marked instanceof Serializable,
        constant() instanceof Marker,
        marked.equals(marked));
    say("before");
    say(Greeter.of("ada").greeting().get());
    say(
        ((BooleanSupplier) () -> yes).getAsBoolean(),
        ((DoubleBinaryOperator) Math::pow).applyAsDouble(2, 10),
        ((LongBinaryOperator) Long::max).applyAsLong(1, wide),
        ((BiPredicate<String, Object>) String::equals).test("a", "a"));
    ((ObjDoubleConsumer<String>) (text, number) -> say(text, number)).accept("pi", Math.PI);
  }
}
