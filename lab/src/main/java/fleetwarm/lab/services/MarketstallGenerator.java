package fleetwarm.lab.services;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Grows Marketstall by shops, hooks and promotions. Each instance loads a plugin for every hook, in
 * its own order, and flips promotions for as long as it runs.
 */
final class MarketstallGenerator implements Generator {
  private static final long SEED = 0x57A11;
  private static final int STEPS_IN_A_SHOP = 12;
  private static final int SHOPS_FOR_EACH_HOOK = 10;
  private static final int REQUESTS_BETWEEN_PLUGINS = 5_000;
  private static final int REQUESTS_BETWEEN_FLIPS = 4_000;
  private static final int CYCLE_REQUESTS_FOR_EACH_SHOP = 50;

  @Override
  public Sources sources(Size size) throws IOException {
    Sources sources = new Sources("marketstall", "marketstall.Marketstall");
    Random random = new Random(SEED);
    int hooks = hooks(size);
    for (int i = 0; i < hooks; i++) {
      sources.addToBuild("marketstall.Hook" + i, hook(i, random));
      sources.addPlugin("marketstall.Plugin" + i, plugin(i, random));
    }
    for (int i = 0; i < hooks * SHOPS_FOR_EACH_HOOK; i++) {
      sources.addToBuild("marketstall.Shop" + i, shop(i, hooks, random));
    }
    sources.addToBuild(
        "marketstall.Defaults",
        """
        package marketstall;

        final class Defaults {
          static Object[] hooks() {
            return new Object[] {
        %s    };
          }
        }
        """
            .formatted(lines(hooks, "      new Hook#.Standard(),")));
    sources.addToBuild(
        "marketstall.Promotions",
        """
        package marketstall;

        final class Promotions {
        %s
          static void set(int number, boolean on) {
            switch (number) {
        %s    }
          }
        }
        """
            .formatted(
                lines(hooks, "  static boolean promotion# = Boolean.getBoolean(\"promotion#\");"),
                lines(hooks, "      case # -> promotion# = on;")));
    sources.editInSecondBuild("marketstall.Marketstall", "price + 25", "price + 26");
    return sources;
  }

  @Override
  public Script requests(Size size, Traffic traffic) {
    Random random = new Random(traffic.seed());
    int hooks = hooks(size);
    List<Integer> plugins = new ArrayList<>(IntStream.range(0, hooks).boxed().toList());
    Collections.shuffle(plugins, random);
    int cycleLength = hooks * SHOPS_FOR_EACH_HOOK * CYCLE_REQUESTS_FOR_EACH_SHOP;
    return Script.of(
        day(hooks, hooks * REQUESTS_BETWEEN_PLUGINS, plugins, traffic.mix(), random),
        day(hooks, cycleLength, List.of(), traffic.mix(), random));
  }

  /** Baskets with plugin loads among them, while one promotion after another is on. */
  private static StringBuilder day(
      int hooks, int length, List<Integer> plugins, Mix mix, Random random) {
    StringBuilder lines = new StringBuilder();
    int promotion = random.nextInt(hooks);
    int count = 0;
    for (int shop : Zipf.deal(hooks * SHOPS_FOR_EACH_HOOK, length, mix, random)) {
      lines.append("price ").append(shop).append(' ').append(100 + random.nextInt(20_000));
      lines.append(' ').append(1 + random.nextInt(9)).append('\n');
      count++;
      if (count % REQUESTS_BETWEEN_PLUGINS == REQUESTS_BETWEEN_PLUGINS / 2) {
        plugins.stream()
            .skip(count / REQUESTS_BETWEEN_PLUGINS)
            .findFirst()
            .ifPresent(plugin -> lines.append("plugin ").append(plugin).append('\n'));
      }
      if (count % REQUESTS_BETWEEN_FLIPS == 0) {
        lines.append("flag ").append(promotion).append(" off\n");
        promotion = random.nextInt(hooks);
        lines.append("flag ").append(promotion).append(" on\n");
      }
    }
    return lines.append("flag ").append(promotion).append(" off\n");
  }

  private static String hook(int number, Random random) {
    return """
        package marketstall;

        interface Hook%1$s {
          long adjust(long price, int items);

          final class Standard implements Hook%1$s {
            static final int RATE = Integer.getInteger("hook%1$s.rate", %2$s);
            static final int EACH = Integer.getInteger("hook%1$s.each", %3$s);

            @Override
            public long adjust(long price, int items) {
              return price + price * RATE / 1000 + items * EACH;
            }
          }
        }
        """
        .formatted(number, 1 + random.nextInt(40), 1 + random.nextInt(30));
  }

  private static String plugin(int number, Random random) {
    return """
        package marketstall;

        final class Plugin%1$s implements Hook%1$s {
          @Override
          public long adjust(long price, int items) {
            return items > 4 ? price - price / %2$s : price + %2$s;
          }
        }
        """
        .formatted(number, 10 + random.nextInt(40));
  }

  private static String shop(int number, int hooks, Random random) {
    StringBuilder steps = new StringBuilder();
    for (int step = 0; step < STEPS_IN_A_SHOP; step++) {
      String template =
          random.nextBoolean()
              ? "    price = ((Hook%1$s) hooks[%1$s]).adjust(price + %2$s, items);\n"
              : "    price += Promotions.promotion%1$s ? -price / %2$s : items * %2$s;\n";
      steps.append(template.formatted(random.nextInt(hooks), 5 + random.nextInt(60)));
    }
    return """
        package marketstall;

        final class Shop%s implements Shop {
          @Override
          public long price(long total, int items, Object[] hooks) {
            long price = total;
        %s    return price;
          }
        }
        """
        .formatted(number, steps);
  }

  /** The line once for each number below the count, which takes the place of #. */
  private static String lines(int count, String line) {
    return IntStream.range(0, count)
        .mapToObj(i -> line.replace("#", Integer.toString(i)) + "\n")
        .collect(Collectors.joining());
  }

  private static int hooks(Size size) {
    return size.choose(5, 50, 300);
  }
}
