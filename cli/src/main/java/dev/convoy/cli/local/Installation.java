package dev.convoy.cli.local;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Locates the JVM and the class paths that child processes need. */
public final class Installation {
  /** A system property that replaces the class path of child processes. */
  public static final String CLASS_PATH_PROPERTY = "convoy.local.classPath";

  /**
   * A system property with JVM options for every member of a local cluster, one per line. {@code
   * %s} stands for {@code Node}, {@code Store} or {@code Emulator}.
   */
  public static final String OPTIONS_PROPERTY = "convoy.local.jvmOptions";

  private static final String JVM_OPTIONS_FILE = "bin/jvm.options";

  private Installation() {}

  /** Returns the {@code java} executable with the options that every process shares. */
  public static List<String> getJavaCommand() {
    return getJavaCommand(findRoot());
  }

  static List<String> getJavaCommand(Path root) {
    Path executable = Path.of(System.getProperty("java.home"), "bin", "java");
    return List.of(executable.toString(), "@" + root.resolve(JVM_OPTIONS_FILE));
  }

  /** Returns the class path of another built checkout or unpacked release archive. */
  public static String findClassPath(Path root) {
    if (Files.isDirectory(root.resolve("lib"))) {
      return root.resolve("lib") + "/*";
    }
    Path target = root.resolve("cli/target");
    if (!Files.isDirectory(target.resolve("lib"))) {
      throw new IllegalArgumentException(
          root + " has neither lib nor cli/target/lib; build it with bin/convoy --help");
    }
    return target + "/*:" + target.resolve("lib") + "/*";
  }

  public static String getConvoyClassPath() {
    return System.getProperty(CLASS_PATH_PROPERTY, System.getProperty("java.class.path"));
  }

  static String getStoreClassPath() {
    Path root = findRoot();
    boolean isReleaseArchive = Files.isDirectory(root.resolve("lib"));
    return root.resolve(isReleaseArchive ? "lib/local-store" : "local-store/target/lib") + "/*";
  }

  public static Path findRoot() {
    var location = Installation.class.getProtectionDomain().getCodeSource().getLocation();
    Path codePath = Path.of(URI.create(location.toString()));
    for (Path directory = codePath; directory != null; directory = directory.getParent()) {
      if (Files.exists(directory.resolve(JVM_OPTIONS_FILE))) {
        return directory;
      }
    }
    throw new IllegalStateException("no parent of " + codePath + " contains " + JVM_OPTIONS_FILE);
  }
}
