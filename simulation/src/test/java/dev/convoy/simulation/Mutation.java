package dev.convoy.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/**
 * A bug, as a replacement in one source file of the protocol module.
 *
 * @param original must occur exactly once in the file, ignoring whitespace
 * @param prerequisite removes a rule in another file that would hide this bug, or is null
 * @param script detects this bug in place of the random scenarios, or is null
 */
record Mutation(
    String description,
    String className,
    String original,
    String replacement,
    Mutation prerequisite,
    @Nullable FaultScript script) {
  private static final Path SOURCE_ROOT = Path.of("../protocol/src/main/java/dev/convoy/protocol");

  Mutation(String description, String className, String original, String replacement) {
    this(description, className, original, replacement, null);
  }

  Mutation(
      String description,
      String className,
      String original,
      String replacement,
      @Nullable Mutation prerequisite) {
    this(description, className, original, replacement, prerequisite, null);
  }

  Mutation withScript(FaultScript newScript) {
    return new Mutation(description, className, original, replacement, prerequisite, newScript);
  }

  /** Returns a loader of the whole class path, with the mutated class in place of the original. */
  URLClassLoader compileMutant(Path outputDirectory) throws IOException {
    if (prerequisite != null) {
      prerequisite.compileMutant(outputDirectory).close();
    }
    Path sourceFile = SOURCE_ROOT.resolve(className.replace('.', '/') + ".java");
    String source = Files.readString(sourceFile);
    Pattern pattern =
        Pattern.compile(
            original
                .replaceAll("\\s", "")
                .chars()
                .mapToObj(character -> Pattern.quote(Character.toString(character)))
                .collect(joining("\\s*")));
    assertThat(pattern.matcher(source).results())
        .as("occurrences of [%s] in %s", original, sourceFile)
        .hasSize(1);
    Path mutatedFile =
        Files.writeString(
            outputDirectory.resolve(sourceFile.getFileName()),
            pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(replacement)));
    String classPath = outputDirectory + File.pathSeparator + System.getProperty("java.class.path");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-cp",
                    classPath,
                    "-d",
                    outputDirectory.toString(),
                    mutatedFile.toString()))
        .isZero();
    List<URL> urls = new ArrayList<>();
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  @Override
  public String toString() {
    return description;
  }
}
