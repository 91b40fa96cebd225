package dev.convoy.system.runner;

import static org.junit.platform.commons.support.AnnotationSupport.findAnnotatedFields;
import static org.junit.platform.commons.support.AnnotationSupport.isAnnotated;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.platform.commons.support.ModifierSupport;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * The JUnit side of {@code bin/test}, for every module. Both commands write tab-separated rows.
 *
 * <ul>
 *   <li>{@code discover CLASSES_DIRECTORY OUTPUT_FILE}: the class, name and unique id of each test
 *       method, and whether it starts its own cluster.
 *   <li>{@code execute UNIQUE_IDS_FILE OUTPUT_FILE}: the rows of {@link ResultWriter}.
 * </ul>
 */
public final class JUnitMain {
  private JUnitMain() {}

  public static void main(String[] arguments) throws IOException {
    Path input = Path.of(arguments[1]);
    try (var output = new PrintWriter(Files.newBufferedWriter(Path.of(arguments[2])), true)) {
      switch (arguments[0]) {
        case "discover" -> discoverTests(input, output);
        case "execute" -> executeTests(Files.readAllLines(input), output);
        default -> throw new IllegalArgumentException("unknown command [" + arguments[0] + "]");
      }
    }
    // Tests may leave threads behind.
    System.exit(0);
  }

  private static void discoverTests(Path classesDirectory, PrintWriter output) {
    TestPlan plan =
        LauncherFactory.create()
            .discover(
                createRequest(DiscoverySelectors.selectClasspathRoots(Set.of(classesDirectory))));
    plan.getRoots().forEach(root -> writeMethods(plan, root, output));
  }

  private static void writeMethods(TestPlan plan, TestIdentifier node, PrintWriter output) {
    if (node.getSource().orElse(null) instanceof MethodSource method) {
      output.printf(
          "%s\t%s\t%s\t%b%n",
          method.getClassName(),
          method.getMethodName(),
          node.getUniqueId(),
          hasClusterPerMethod(method.getJavaClass()));
    } else if (node.getParentId().isPresent() && plan.getChildren(node).isEmpty()) {
      // The methods of a parameterized class appear only during its execution.
      output.printf("%s\tall\t%s\tfalse%n", node.getLegacyReportingName(), node.getUniqueId());
    }
    plan.getChildren(node).forEach(child -> writeMethods(plan, child, output));
  }

  private static boolean hasClusterPerMethod(Class<?> testClass) {
    List<Field> extensions = findAnnotatedFields(testClass, RegisterExtension.class);
    return extensions.stream()
            .anyMatch(field -> field.getType().getSimpleName().equals("TestCluster"))
        && extensions.stream().noneMatch(ModifierSupport::isStatic)
        && !isAnnotated(testClass, TestInstance.class)
        && !isAnnotated(testClass, TestMethodOrder.class);
  }

  private static void executeTests(List<String> uniqueIds, PrintWriter output) {
    LauncherFactory.create()
        .execute(
            createRequest(uniqueIds.stream().map(DiscoverySelectors::selectUniqueId).toList()),
            new ResultWriter(output));
  }

  private static LauncherDiscoveryRequest createRequest(
      List<? extends DiscoverySelector> selectors) {
    return LauncherDiscoveryRequestBuilder.request()
        .selectors(selectors)
        // JUnit would otherwise only warn of a test that it cannot run, such as a private one.
        .configurationParameter("junit.platform.discovery.issue.severity.critical", "WARNING")
        .configurationParameter("junit.platform.discovery.issue.failure.phase", "discovery")
        .build();
  }
}
