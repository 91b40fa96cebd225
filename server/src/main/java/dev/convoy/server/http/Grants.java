package dev.convoy.server.http;

import dev.convoy.model.proto.WritePatterns;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a caller may do. As a predicate, it tests the privilege of the request's route. */
public interface Grants extends Predicate<String> {
  boolean hasPrivilege(Privilege privilege, String name);

  /** Returns the patterns behind the privileges of writes, for a leader that resolves an alias. */
  default @Nullable WritePatterns findWritePatterns() {
    return null;
  }

  /** Tests another privilege than the route's. A plain predicate does not distinguish them. */
  static boolean hasPrivilege(Predicate<String> permittedNames, Privilege privilege, String name) {
    return permittedNames instanceof Grants grants
        ? grants.hasPrivilege(privilege, name)
        : permittedNames.test(name);
  }
}
