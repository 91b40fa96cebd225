package dev.convoy.server.write;

import dev.convoy.model.AccessPatterns;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LeaderWriteRequest;
import dev.convoy.model.proto.WritePatterns;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.server.http.Grants;
import dev.convoy.server.http.Privilege;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The privileges of a client whose write a follower has forwarded. The leader may resolve a name to
 * another index than the follower would, so it evaluates the credential's patterns itself.
 *
 * @param checkedNames the names for which the follower has checked every item
 */
record ForwardedGrants(WritePatterns patterns, Set<String> checkedNames) implements Grants {
  private static final String ANY_NAME = "*";

  /** Adds the privileges of {@code options} to {@code request}, which carries {@code items}. */
  static void encode(
      ClusterState state,
      List<BulkItem> items,
      WriteOptions options,
      LeaderWriteRequest.Builder request) {
    WritePatterns patterns =
        options.permittedNames() instanceof Grants grants ? grants.findWritePatterns() : null;
    if (patterns != null) {
      request.setPatterns(patterns);
    } else if (options.permitsWrite(ANY_NAME, false)) {
      request.addPermittedNames(ANY_NAME);
      return;
    }
    Map<String, Boolean> onlyAddsByTarget = new HashMap<>();
    items.forEach(
        item ->
            onlyAddsByTarget.merge(
                item.getTarget(), item.getWrite().onlyAdds(), Boolean::logicalAnd));
    boolean onlyAdds = !onlyAddsByTarget.containsValue(false);
    onlyAddsByTarget.forEach(
        (target, onlyAddsToTarget) -> {
          IndexInfo index = state.indicesByName().get(target);
          String accessName = index == null ? target : ClusterState.getAccessName(index);
          if (options.permitsWrite(accessName, onlyAddsToTarget)) {
            request.addPermittedNames(accessName).addPermittedNames(target);
            // A leader of 0.4.0 or earlier permits every kind of write to a listed name.
            String member = Aliases.findWriteTarget(state, target);
            if (member != null && options.permitsWrite(member, onlyAdds)) {
              request.addPermittedNames(member);
            }
          }
        });
  }

  static Predicate<String> decode(LeaderWriteRequest request) {
    Set<String> names = Set.copyOf(request.getPermittedNamesList());
    if (request.hasPatterns()) {
      return new ForwardedGrants(request.getPatterns(), names);
    }
    return names.contains(ANY_NAME) ? _ -> true : names::contains;
  }

  @Override
  public boolean test(String name) {
    return hasPrivilege(Privilege.WRITE, name);
  }

  @Override
  public boolean hasPrivilege(Privilege privilege, String name) {
    Predicate<String> grantsName = pattern -> AccessPatterns.grantsName(pattern, name);
    // A leader that has deleted a backing index no longer knows its stream.
    return (name.startsWith(Names.BACKING_INDEX_PREFIX) && checkedNames.contains(name))
        || patterns.getWriteList().stream().anyMatch(grantsName)
        || (privilege == Privilege.CREATE_DOC
            && patterns.getCreateDocList().stream().anyMatch(grantsName));
  }
}
