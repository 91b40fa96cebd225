package dev.convoy.cli;

import dev.convoy.cli.bench.BenchCommand;
import dev.convoy.cli.client.RestException;
import dev.convoy.cli.demo.DemoCommand;
import dev.convoy.cli.local.LocalCommand;
import dev.convoy.cli.security.SecurityCommand;
import dev.convoy.model.ConvoyException;
import java.io.UncheckedIOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/convoy}. */
@Command(
    name = "convoy",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    scope = ScopeType.INHERIT,
    subcommands = {
      BenchCommand.class,
      DemoCommand.class,
      LocalCommand.class,
      NodeCommand.class,
      SecurityCommand.class
    },
    description = "A replicated search index whose clusters follow each other.")
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main())
            .setExecutionExceptionHandler(Main::reportFailure)
            .execute(arguments));
  }

  /** Prints one line for a failure that the user can correct, and a stack trace for any other. */
  private static int reportFailure(Exception failure, CommandLine command, ParseResult parseResult)
      throws Exception {
    switch (failure) {
      case IllegalArgumentException _,
          IllegalStateException _,
          UncheckedIOException _,
          ConvoyException _,
          RestException _ ->
          command.getErr().println("convoy: " + failure.getMessage());
      default -> throw failure;
    }
    return 1;
  }

  /** Reads the version from the jar's manifest. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Convoy " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
