package fleetwarm.hotspot.names;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutineTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Main.<init>()V in app",
        "shop.Cart$Line.add(Ljava/lang/String;[I)V in boot",
        "shop.Cart.add(I)V @12 run()V in app",
        "shop.Cart.total() @declaredFields.fieldAccessor.getter invoke(Ljava/lang/Object;)I in app",
        "shop.Cart.add(I)V in my.Loader of shop.Plug in"
      })
  void parse_thenToString_givesTheText(String text) {
    assertThat(Routine.parse(text)).hasToString(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " in ",
        "   in app",
        "shop.Cart.add(I)V",
        "add(I)V in app",
        "shop.Cart.add in app",
        "shop.Cart.add(I)V @12 in app",
        "shop.Cart.add(I)V @x run()V in app",
        "shop.Cart.add(I)V @declaredFields.name.value run()V in app",
        "shop.Cart.add(I)V @-2 run()V in app",
        "shop.Cart.add(I)V @12 run in app"
      })
  void parse_anyOtherText_isNull(String text) {
    assertThat(Routine.parse(text)).isNull();
  }

  @Test
  void name_ofALambda_goesByItsSite() {
    Routine lambda = Routine.parse("shop.Cart.add(I)V @12 run()V in app");
    Name cart = new ClassName("app", "shop.Cart");

    assertThat(lambda.anchor()).isEqualTo(cart);
    assertThat(lambda.name())
        .isEqualTo(
            new MethodName(new LambdaAt(new MethodName(cart, "add", "(I)V"), 12), "run", "()V"));
  }
}
