package dev.convoy.cli.bench.oracle;

/** No set of visible events explains a search response. */
final class WrongAnswerException extends Exception {
  WrongAnswerException(String message) {
    super(message);
  }
}
