package dev.convoy.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/convoy}. */
@Command(
    name = "convoy",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    description = "A replicated search index whose clusters follow each other.")
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }
}
