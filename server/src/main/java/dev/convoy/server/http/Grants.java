package dev.convoy.server.http;

import java.util.function.Predicate;

/** What a caller may do. As a predicate, it tests the privilege of the request's route. */
public interface Grants extends Predicate<String> {
  boolean hasPrivilege(Privilege privilege, String name);

  /** Tests another privilege than the route's. A plain predicate does not distinguish them. */
  static boolean hasPrivilege(Predicate<String> permittedNames, Privilege privilege, String name) {
    return permittedNames instanceof Grants grants
        ? grants.hasPrivilege(privilege, name)
        : permittedNames.test(name);
  }
}
