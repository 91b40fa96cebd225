package dev.convoy.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.convoy");

  @ParameterizedTest
  @CsvSource({
    "model,     protocol storage transport index server cli",
    "protocol,  storage transport index server cli",
    "storage,   transport index server cli",
    "transport, storage index server cli",
    "index,     transport server cli",
    "server,    cli"
  })
  void moduleDependsOnlyOnLowerModules(String module, String forbiddenModules) {
    String[] forbidden =
        Stream.of(forbiddenModules.split(" ", -1))
            .map("dev.convoy.%s.."::formatted)
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("dev.convoy." + module + "..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(forbidden)
        .check(CLASSES);
  }

  @Test
  void serverPackagesHaveNoCycles() {
    slices().matching("dev.convoy.server.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  /** A seed reproduces a simulation only if all of these are injected. */
  @Test
  void protocolUsesNoInputOutputThreadOrClock() {
    noClasses()
        .that()
        .resideInAPackage("dev.convoy.protocol..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, ThreadLocalRandom.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }
}
