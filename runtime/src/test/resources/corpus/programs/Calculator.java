package programs;

import static support.Check.*;

import java.util.*;
import java.util.function.*;
import support.*;

/** A small language: a scanner, a parser, and an evaluator with closures. */
public class Calculator {
  static final class ScriptException extends Exception {
    ScriptException(String message) {
      super(message);
    }
  }

  enum Operator {
    LESS("<", 1, (a, b) -> a < b ? 1 : 0),
    PLUS("+", 2, Math::addExact),
    MINUS("-", 2, Math::subtractExact),
    TIMES("*", 3, Math::multiplyExact),
    OVER("/", 3, (a, b) -> a / b),
    MODULO("%", 3, Math::floorMod);
    private static final Table<String, Operator> BY_SIGN = new Table<>();

    static {
      for (Operator operator : values()) BY_SIGN.put(operator.sign, operator);
    }

    final String sign;
    final int strength;
    final LongBinaryOperator meaning;

    Operator(String sign, int strength, LongBinaryOperator meaning) {
      this.sign = sign;
      this.strength = strength;
      this.meaning = meaning;
    }
  }

  record Scope(String name, Object[] cell, Scope outer) {
    static Object find(Scope scope, String name) throws ScriptException {
      for (Scope s = scope; s != null; s = s.outer) if (s.name.equals(name)) return s.cell[0];
      throw new ScriptException("unknown name " + name);
    }
  }

  interface Closure {
    Object call(Object argument) throws ScriptException;
  }

  sealed interface Node {
    Object evaluate(Scope scope) throws ScriptException;
  }

  record Constant(long value) implements Node {
    public Object evaluate(Scope scope) {
      return value;
    }
  }

  record Name(String name) implements Node {
    public Object evaluate(Scope scope) throws ScriptException {
      return Scope.find(scope, name);
    }
  }

  record Binary(Operator operator, Node left, Node right) implements Node {
    public Object evaluate(Scope scope) throws ScriptException {
      return operator.meaning.applyAsLong(
          (Long) left.evaluate(scope), (Long) right.evaluate(scope));
    }
  }

  record If(Node test, Node yes, Node no) implements Node {
    public Object evaluate(Scope scope) throws ScriptException {
      return (test.evaluate(scope).equals(0L) ? no : yes).evaluate(scope);
    }
  }

  record Fn(String parameter, Node body) implements Node {
    public Closure evaluate(Scope scope) {
      return argument -> body.evaluate(new Scope(parameter, new Object[] {argument}, scope));
    }
  }

  record Call(Node function, Node argument) implements Node {
    public Object evaluate(Scope scope) throws ScriptException {
      if (function.evaluate(scope) instanceof Closure closure)
        return closure.call(argument.evaluate(scope));
      throw new ScriptException(function + " is no function");
    }
  }

  record Let(String name, Node value, Node body) implements Node {
    public Object evaluate(Scope outer) throws ScriptException {
      Scope scope = new Scope(name, new Object[1], outer);
      scope.cell()[0] = value.evaluate(scope);
      return body.evaluate(scope);
    }
  }

  static final class Parser {
    private final Vec<String> tokens = new Vec<>();

    Parser(String text) {
      for (int at = 0; at < text.length(); ) {
        int start = at++;
        while (Character.isLetterOrDigit(text.charAt(start))
            && at < text.length()
            && Character.isLetterOrDigit(text.charAt(at))) at++;
        if (!text.substring(start, at).isBlank()) tokens.add(text.substring(start, at));
      }
      tokens.add("the end");
    }

    Node after(String expected) throws ScriptException {
      expect(expected);
      return expression(0);
    }

    void expect(String expected) throws ScriptException {
      if (!tokens.get(0).equals(expected))
        throw new ScriptException("wanted " + expected + " but found " + tokens.get(0));
      tokens.remove(0);
    }

    Node expression(int strength) throws ScriptException {
      Node node = atom();
      while (tokens.get(0).equals("(")) {
        node = new Call(node, after("("));
        expect(")");
      }
      for (Operator next;
          (next = Operator.BY_SIGN.get(tokens.get(0))) != null && next.strength > strength; ) {
        tokens.remove(0);
        node = new Binary(next, node, expression(next.strength));
      }
      return node;
    }

    Node atom() throws ScriptException {
      String token = tokens.remove(0);
      return switch (token) {
        case "let" -> new Let(tokens.remove(0), after("="), after("in"));
        case "fn" -> new Fn(tokens.remove(0), after(":"));
        case "if" -> new If(expression(0), after("then"), after("else"));
        case "(" -> {
          Node inner = expression(0);
          expect(")");
          yield inner;
        }
        default ->
            Character.isDigit(token.charAt(0))
                ? new Constant(Long.parseLong(token))
                : new Name(token);
      };
    }
  }

  public static void main(String[] args) {
    String scripts =
        """
        1 + 2 * (3 - 10) % 5
        let fib = fn n: if n < 2 then n else fib(n - 1) + fib(n - 2) in fib(17)
        let twice = fn f: fn x: f(f(x)) in twice(twice)(fn n: n * 3)(1)
        let factorial = fn n: if n then n * factorial(n - 1) else 1 in factorial(25)
        let loop = fn n: loop(n + 1) in loop(0)
        let x = 1 x
        y / 0
        1 / 0
        3(4)
        (fn x: x) + 1
        99999999999999999999
        """;
    for (String script : scripts.split("\\R")) {
      try {
        Node tree = new Parser(script).expression(0);
        say(tree, tree.equals(new Parser(script).expression(0)));
        say("=", tree.evaluate(null));
      } catch (ScriptException e) {
        say(e);
      } catch (RuntimeException | StackOverflowError e) {
        say(e.getClass().getSimpleName());
      }
    }
  }
}
