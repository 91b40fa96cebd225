package dev.convoy.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Keeps the product's packages small and free of new cycles. */
class PackageStructureTest {
  private static final String PREFIX = "dev.convoy.";
  private static final int MAX_CLASS_COUNT = 45;

  private final List<JavaClass> classes =
      ArchitectureTest.CLASSES.stream()
          .filter(type -> !type.getPackageName().equals(PREFIX + "model.proto"))
          .toList();

  /** The list may only shrink: a dependency that no longer closes a cycle must leave it. */
  @Test
  void onlyTheListedDependenciesAreInCycles() throws IOException {
    Map<String, Set<String>> graph = new TreeMap<>();
    for (JavaClass type : classes) {
      type.getDirectDependenciesFromSelf().stream()
          .map(dependency -> dependency.getTargetClass().getBaseComponentType().getPackageName())
          .filter(target -> target.startsWith(PREFIX) && !target.equals(type.getPackageName()))
          .forEach(graph.computeIfAbsent(type.getPackageName(), _ -> new TreeSet<>())::add);
    }
    Set<String> cyclicDependencies = new TreeSet<>();
    graph.forEach(
        (source, targets) ->
            targets.stream()
                .filter(target -> listReachablePackages(graph, target).contains(source))
                .map(target -> (source + " -> " + target).replace(PREFIX, ""))
                .forEach(cyclicDependencies::add));
    try (InputStream input = getClass().getResourceAsStream("cyclic-dependencies.txt")) {
      assertThat(cyclicDependencies)
          .hasSameElementsAs(new String(input.readAllBytes(), UTF_8).lines().toList());
    }
  }

  @Test
  void packagesAreSmall() {
    Map<String, Long> countsByPackage =
        classes.stream()
            .filter(type -> type.isTopLevelClass() && !type.getName().endsWith("package-info"))
            .collect(Collectors.groupingBy(JavaClass::getPackageName, Collectors.counting()));
    assertThat(countsByPackage)
        .isNotEmpty()
        .allSatisfy(
            (name, count) -> assertThat(count).as(name).isLessThanOrEqualTo(MAX_CLASS_COUNT));
  }

  private static Set<String> listReachablePackages(Map<String, Set<String>> graph, String start) {
    Set<String> reached = new TreeSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      graph.getOrDefault(pending.pop(), Set.of()).stream()
          .filter(reached::add)
          .forEach(pending::push);
    }
    return reached;
  }
}
