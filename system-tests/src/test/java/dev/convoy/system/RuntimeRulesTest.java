package dev.convoy.system;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.convoy.model.ConvoyException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Heap limits, executors and error encodings each have one owner. */
class RuntimeRulesTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(
              Stream.of("model", "protocol", "storage", "transport", "index", "server")
                  .map("dev.convoy."::concat)
                  .toList());

  @Test
  void onlyHeapBudgetsDeriveLimitsFromTheHeap() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(HeapBudgets|NodeStatisticsService)")
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .check(CLASSES);
  }

  /** The log, the segments and the transport lie below the server, and own their single threads. */
  @Test
  void onlyNodeExecutorsCreatesPools() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(NodeExecutors|FileWriteAheadLog|Segment|HandshakeExecutor)")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Executors.class)
        .orShould()
        .callConstructorWhere(
            describe(
                "creates a pool",
                call -> call.getTargetOwner().isAssignableTo(ExecutorService.class)))
        .check(CLASSES);
  }

  @Test
  void nothingRunsOnTheCommonPool() {
    noClasses()
        .should()
        .callMethod(ForkJoinPool.class, "commonPool")
        .orShould()
        .callMethodWhere(
            describe(
                "names no executor",
                call ->
                    call.getTargetOwner().isEquivalentTo(CompletableFuture.class)
                        && call.getName().matches(".*Async|delayedExecutor")
                        && call.getTarget().getRawParameterTypes().stream()
                            .noneMatch(type -> type.isEquivalentTo(Executor.class))))
        .check(CLASSES);
  }

  @Test
  void onlyCodecsAndResponsesUseTheStatusAndTypeOfAnError() {
    noClasses()
        .that()
        .haveNameNotMatching(
            ".*\\.(ConvoyException|Frame|RecordResults|ShardFailure|\\w+Codec|Rest\\w+|\\w+Responses|\\w+Endpoints?)(\\$.*)?")
        .should()
        .callMethod(ConvoyException.class, "getStatus")
        .orShould()
        .callMethod(ConvoyException.class, "getType")
        .orShould()
        .callConstructor(ConvoyException.class, int.class, String.class, String.class)
        .check(CLASSES);
  }
}
