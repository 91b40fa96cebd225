package dev.convoy.protocol.controller.lifecycle;

import static dev.convoy.protocol.controller.settings.IndexSettings.LIFECYCLE_NAME;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;

/**
 * Stops the expiry of an index until a user puts its policy or names one.
 *
 * <p>A held index names its policy with a prefix that no policy can have. So a hold is mirrored and
 * merged like any setting, and a node that does not know the prefix sees a missing policy, which
 * deletes nothing either.
 */
public final class RetentionHolds {
  private static final String PREFIX = "_held:";

  private RetentionHolds() {}

  static boolean isHeld(String policyName) {
    return policyName.startsWith(PREFIX);
  }

  /** Returns the name of the policy that applies once a hold on {@code policyName} is released. */
  public static String removeHold(String policyName) {
    return isHeld(policyName) ? policyName.substring(PREFIX.length()) : policyName;
  }

  /** {@code index} must name a policy, and not be held. */
  public static void holdIndex(Transaction transaction, IndexInfo index) {
    LocalSettings.putCatalogSetting(
        transaction,
        index,
        LIFECYCLE_NAME,
        PREFIX + LifecyclePolicies.getPolicyName(index.getSettingsMap()));
    CatalogChanges.recordExtension(transaction, index.getUuid());
  }

  /**
   * Holds the indices that policy {@code policyName} keeps for less time than it did in {@code
   * before}. A policy that was missing kept its indices for good.
   */
  public static void holdShortenedIndices(
      Transaction transaction, ClusterState before, String policyName) {
    LifecyclePolicy former = new LifecyclePolicies(before).getPolicy(policyName);
    var policies = new LifecyclePolicies(transaction.getState());
    for (IndexInfo index : policies.listIndices(policyName).toList()) {
      boolean isStream = !index.getStream().isEmpty();
      if (!Following.isReadOnly(transaction.getCluster(), index)
          && former.getRetentionMillis(isStream)
              > policies.getPolicy(index).getRetentionMillis(isStream)) {
        holdIndex(transaction, index);
      }
    }
  }

  /** Names {@code policyName} for its held indices, on behalf of the user who has put it. */
  public static void releaseIndices(Transaction transaction, String policyName) {
    ClusterState state = transaction.getState();
    String heldName = PREFIX + policyName;
    SettingsChange change =
        SettingsChange.newBuilder().putUpdated(LIFECYCLE_NAME, policyName).build();
    List<IndexInfo> indices =
        state
            .indexTable()
            .selectByOutline(index -> heldName.equals(index.getSettingsMap().get(LIFECYCLE_NAME)))
            .filter(index -> !Following.isReadOnly(state.cluster(), index))
            .toList();
    indices.forEach(
        index -> transaction.putIndex(LocalSettings.update(transaction, index, change)));
  }
}
