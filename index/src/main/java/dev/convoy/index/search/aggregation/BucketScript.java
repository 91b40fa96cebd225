package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * The arithmetic subset of Painless: numbers, {@code params.name}, some of {@code Math}, and the
 * arithmetic, comparison, logical and conditional operators. It has no loops and no other state.
 */
final class BucketScript {
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\G\\s*+(\\d++(?:\\.\\d++)?(?:[eE][-+]?\\d++)?[dDlL]?|[A-Za-z_][\\w.]*+|[<>=!]=|&&|\\|\\||\\S)");

  /** The binary operators, by ascending precedence. */
  private static final List<List<String>> OPERATORS =
      List.of(
          List.of("||"),
          List.of("&&"),
          List.of("==", "!="),
          List.of("<", "<=", ">", ">="),
          List.of("+", "-"),
          List.of("*", "/", "%"));

  private final List<String> tokens;
  private final List<String> variableNames;
  private final JsonNode constants;
  private int position;
  private int depth;

  private enum Type {
    BOOLEAN,
    INTEGER,
    DOUBLE
  }

  /** A boolean evaluates to 1 or 0. */
  private record Node(Type type, ToDoubleFunction<double[]> function) {
    double evaluate(double[] variables) {
      return function.applyAsDouble(variables);
    }
  }

  private BucketScript(String source, List<String> variableNames, JsonNode constants) {
    SearchLimits.checkLimit("[script] length", source.length(), SearchLimits.MAX_PATTERN_LENGTH);
    this.tokens = TOKEN.matcher(source).results().map(token -> token.group(1)).toList();
    this.variableNames = variableNames;
    this.constants = constants;
  }

  /** Returns a function of the values of {@code variableNames}, or throws a 400. */
  static ToDoubleFunction<double[]> compile(
      JsonNode script, List<String> variableNames, boolean isCondition) {
    Options options = parseOptions(script);
    var parser =
        new BucketScript(options.getString("source"), variableNames, options.get("params"));
    parser.accept("return");
    Node root = parser.parseConditional();
    parser.accept(";");
    if (parser.position < parser.tokens.size()) {
      throw createError("unexpected [" + parser.tokens.get(parser.position) + "]");
    }
    return checkType(root, isCondition).function;
  }

  static Options parseOptions(JsonNode script) {
    Options options =
        Options.parse(
            "script",
            script.isObject() ? script : Json.MAPPER.createObjectNode().set("source", script),
            "source",
            "lang",
            "params");
    options.getChoice("lang", "painless");
    return options;
  }

  private Node parseConditional() {
    SearchLimits.checkLimit("[script] nesting depth", ++depth, SearchLimits.MAX_NESTING_DEPTH);
    Node result = parseBinary(0);
    if (accept("?")) {
      Node condition = checkType(result, true);
      Node first = parseConditional();
      expect(":");
      Node second = checkType(parseConditional(), first.type == Type.BOOLEAN);
      result =
          new Node(
              first.type == second.type ? first.type : Type.DOUBLE,
              values -> (condition.evaluate(values) != 0 ? first : second).evaluate(values));
    }
    depth--;
    return result;
  }

  private Node parseBinary(int precedence) {
    if (precedence == OPERATORS.size()) {
      return parseOperand();
    }
    Node left = parseBinary(precedence + 1);
    while (position < tokens.size() && OPERATORS.get(precedence).contains(tokens.get(position))) {
      left = applyOperator(tokens.get(position++), left, parseBinary(precedence + 1));
    }
    return left;
  }

  private static Node applyOperator(String operator, Node left, Node right) {
    boolean isLogical = operator.equals("||") || operator.equals("&&");
    checkType(left, isLogical);
    checkType(right, isLogical);
    boolean isInteger = left.type == Type.INTEGER && right.type == Type.INTEGER;
    DoubleBinaryOperator function =
        switch (operator) {
          case "||" -> Math::max;
          case "&&" -> Math::min;
          case "==" -> (x, y) -> x == y ? 1 : 0;
          case "!=" -> (x, y) -> x != y ? 1 : 0;
          case "<" -> (x, y) -> x < y ? 1 : 0;
          case "<=" -> (x, y) -> x <= y ? 1 : 0;
          case ">" -> (x, y) -> x > y ? 1 : 0;
          case ">=" -> (x, y) -> x >= y ? 1 : 0;
          case "+" -> Double::sum;
          case "-" -> (x, y) -> x - y;
          case "*" -> (x, y) -> x * y;
          case "/" -> isInteger ? (x, y) -> (x - x % y) / y : (x, y) -> x / y;
          default -> (x, y) -> x % y;
        };
    Type type = !"+-*/%".contains(operator) ? Type.BOOLEAN : isInteger ? Type.INTEGER : Type.DOUBLE;
    return new Node(
        type, values -> function.applyAsDouble(left.evaluate(values), right.evaluate(values)));
  }

  private Node parseOperand() {
    if (position == tokens.size()) {
      throw createError("unexpected end");
    }
    String token = tokens.get(position++);
    if (token.equals("-") || token.equals("!")) {
      boolean isNot = token.equals("!");
      Node operand = checkType(parseOperand(), isNot);
      return new Node(operand.type, values -> (isNot ? 1 : 0) - operand.evaluate(values));
    }
    if (token.equals("(")) {
      Node inner = parseConditional();
      expect(")");
      return inner;
    }
    if (token.equals("true") || token.equals("false")) {
      return new Node(Type.BOOLEAN, _ -> token.equals("true") ? 1 : 0);
    }
    if (token.charAt(0) >= '0' && token.charAt(0) <= '9') {
      double number = Double.parseDouble(token.replaceFirst("[lL]$", ""));
      return new Node(token.matches("\\d++[lL]?") ? Type.INTEGER : Type.DOUBLE, _ -> number);
    }
    return token.startsWith("params.")
        ? parseVariable(token.substring("params.".length()))
        : parseCall(token);
  }

  private Node parseVariable(String name) {
    int index = variableNames.indexOf(name);
    if (index >= 0) {
      return new Node(Type.DOUBLE, values -> values[index]);
    }
    JsonNode constant = constants.path(name);
    if (!constant.isNumber()) {
      throw createError("[" + name + "] is neither in [buckets_path] nor a number in [params]");
    }
    return new Node(
        constant.isIntegralNumber() ? Type.INTEGER : Type.DOUBLE, _ -> constant.asDouble());
  }

  private Node parseCall(String name) {
    DoubleBinaryOperator function =
        switch (name) {
          case "Math.abs" -> (x, _) -> Math.abs(x);
          case "Math.ceil" -> (x, _) -> Math.ceil(x);
          case "Math.floor" -> (x, _) -> Math.floor(x);
          case "Math.round" -> (x, _) -> (double) Math.round(x);
          case "Math.sqrt" -> (x, _) -> Math.sqrt(x);
          case "Math.log" -> (x, _) -> Math.log(x);
          case "Math.log10" -> (x, _) -> Math.log10(x);
          case "Math.min" -> Math::min;
          case "Math.max" -> Math::max;
          case "Math.pow" -> Math::pow;
          default -> throw createError("unsupported [" + name + "]");
        };
    expect("(");
    Node first = checkType(parseConditional(), false);
    boolean isBinary = List.of("Math.min", "Math.max", "Math.pow").contains(name);
    if (isBinary) {
      expect(",");
    }
    Node second = isBinary ? checkType(parseConditional(), false) : new Node(Type.DOUBLE, _ -> 0);
    expect(")");
    return new Node(
        name.equals("Math.round") ? Type.INTEGER : Type.DOUBLE,
        values -> function.applyAsDouble(first.evaluate(values), second.evaluate(values)));
  }

  private boolean accept(String token) {
    boolean isNext = position < tokens.size() && tokens.get(position).equals(token);
    position += isNext ? 1 : 0;
    return isNext;
  }

  private void expect(String token) {
    if (!accept(token)) {
      throw createError("expected [" + token + "]");
    }
  }

  private static Node checkType(Node node, boolean isBoolean) {
    if ((node.type == Type.BOOLEAN) != isBoolean) {
      throw createError(isBoolean ? "expected a condition" : "expected a number");
    }
    return node;
  }

  private static ConvoyException createError(String reason) {
    return ConvoyException.illegalArgument("[script] supports only arithmetic: " + reason);
  }
}
