package dev.convoy.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.proto.BootInfo;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.StoreClaim;
import dev.convoy.protocol.store.StoreOwnership;
import dev.convoy.server.metadata.client.MetadataService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two clusters with one UUID share a store. The copy has booted from the original's disks. */
class OwnedStoreTest {
  private static final String KEY = "home/chunk";
  private static final String CLAIM_KEY = "home/boot-owner";

  private final InMemoryObjectStore store = new InMemoryObjectStore();
  @AutoClose private TestRegion originalRegion;
  @AutoClose private TestRegion copyRegion;
  private OwnedStore original;
  private OwnedStore copy;
  private long nowNanos;

  @BeforeEach
  void startClusters() throws IOException {
    originalRegion = new TestRegion("home");
    copyRegion = new TestRegion("home");
    setBootIds(originalRegion, 11L);
    setBootIds(copyRegion, 11L, 22L);
    original = new OwnedStore(originalRegion.control, store, () -> nowNanos);
    copy = new OwnedStore(copyRegion.control, store, () -> nowNanos);
    original.putObject(KEY, new byte[1]);
  }

  @Test
  void copyOfARunningClusterNeitherDeletesNorStores() throws IOException {
    assertThatThrownBy(() -> copy.deleteObjects(List.of(KEY))).hasMessageContaining("confirmed");
    pollPastTimeout(copy, original);

    assertThatThrownBy(() -> copy.deleteObjects(List.of(KEY))).hasMessageContaining("another");
    assertThatThrownBy(() -> copy.putObject(KEY, new byte[2])).hasMessageContaining("another");
    assertThat(store.objects.get(KEY)).hasSize(1);
    assertThat(copy.findProblem()).contains(CLAIM_KEY);
    assertThat(original.findProblem()).isNull();
  }

  @Test
  void originalUndoesTheBootMarkerOfTheCopy() throws IOException {
    new BootMarker(
            TestRegion.createStub(
                MetadataService.class, Map.of("getState", _ -> copyRegion.control.getState())),
            copy)
        .recordBoot();
    assertThat(BootStamp.parseFrom(store.objects.get("home/boot-home")).getId()).isEqualTo(22);

    original.pollClaim(/* answersClaims= */ true);

    assertThat(BootStamp.parseFrom(store.objects.get("home/boot-home")).getId()).isEqualTo(11);
  }

  @Test
  void drillDeletesNothingWhileTheOriginalIsDownAndYieldsWhenItBoots() throws IOException {
    markRestored("drill");
    pollPastTimeout(copy);
    assertThatThrownBy(() -> copy.deleteObjects(List.of(KEY)))
        .hasMessageContainingAll(StoreOwnership.OWNER_SETTING, "[drill]");
    copy.putObject("home/other", new byte[1]);

    setBootIds(originalRegion, 11L, 33L);
    pollPastTimeout(original, copy);

    assertThat(copy.findProblem()).contains("another");
    original.deleteObjects(List.of("home/other"));
    assertThat(store.objects).containsKey(KEY).doesNotContainKey("home/other");
  }

  @Test
  void originalThatWasPausedDuringADrillKeepsThePrefix() throws IOException {
    markRestored("drill");
    pollPastTimeout(copy);
    pollPastTimeout(original, copy);

    assertThat(original.findProblem()).isNull();
    assertThat(copy.findProblem()).contains("another");
  }

  @Test
  void restoredClusterReportsRefusedDeletionsUntilItIsNamedAsTheOwner() throws IOException {
    nameOwner("home");
    markRestored("restored");
    pollPastTimeout(copy);
    assertThat(copy.isOwned()).isTrue();
    assertThatThrownBy(() -> copy.deleteObjects(List.of(KEY))).hasMessageContaining("restored");
    assertThat(copy.findProblem()).isNull();
    nowNanos += Duration.ofMinutes(10).toNanos();
    assertThat(copy.findProblem()).contains(StoreOwnership.OWNER_SETTING);

    nameOwner("restored");
    copy.deleteObjects(List.of(KEY));

    assertThat(copy.findProblem()).isNull();
    assertThat(store.objects).doesNotContainKey(KEY);
  }

  @Test
  void restoreThatIsDetectedAfterTheClaimStopsDeletions() throws IOException {
    pollPastTimeout(copy);
    markRestored("restored");

    assertThatThrownBy(() -> copy.deleteObjects(List.of(KEY))).hasMessageContaining("restored");
  }

  @ParameterizedTest
  @ValueSource(strings = {"position", "boot"})
  void claimAwaitsTheEvidenceOfARestore(String evidence) throws IOException {
    if (evidence.equals("position")) {
      updateCopy(cluster -> cluster.getBootBuilder().addUncheckedEndsBuilder().setBootId(11));
    } else {
      store.putObject(
          "home/boot-home",
          BootStamp.newBuilder()
              .setClusterUuid("home")
              .setCount(2)
              .setId(33)
              .build()
              .toByteArray());
    }
    pollPastTimeout(copy);

    assertThatThrownBy(() -> copy.deleteObjects(List.of(KEY))).hasMessageContaining("confirmed");
  }

  @Test
  void restoredOwnerTakesOverFromASilentCluster() throws IOException {
    markRestored("restored");
    nameOwner("restored");
    pollPastTimeout(copy);
    pollPastTimeout(original, copy);

    assertThatThrownBy(() -> original.deleteObjects(List.of(KEY))).hasMessageContaining("another");
    copy.deleteObjects(List.of(KEY));
    assertThat(store.objects).doesNotContainKey(KEY);
  }

  @Test
  void rejectedCopyClaimsAgainOnlyOnceTheClaimIsDeleted() throws IOException {
    pollPastTimeout(copy, original);
    pollPastTimeout(copy);
    assertThat(copy.findProblem()).isNotNull();

    store.objects.remove(CLAIM_KEY);
    pollPastTimeout(copy);

    copy.deleteObjects(List.of(KEY));
    assertThat(store.objects).doesNotContainKey(KEY);
  }

  @Test
  void nodeWithAnOutdatedStateDoesNotRejectItsOwnCluster() throws IOException {
    originalRegion.outdatedState = originalRegion.control.getState();
    setBootIds(originalRegion, 11L, 22L);
    pollPastTimeout(copy, original);

    assertThat(copy.findProblem()).isNull();
    copy.deleteObjects(List.of(KEY));
  }

  @Test
  void delayedClaimOfAnEarlierBootIsReplaced() throws IOException {
    pollPastTimeout(copy);
    store.putObject(
        CLAIM_KEY,
        StoreClaim.newBuilder().setBootId(11).setIsConfirmed(true).build().toByteArray());

    copy.deleteObjects(List.of(KEY));

    assertThat(StoreClaim.parseFrom(store.objects.get(CLAIM_KEY)).getBootId()).isEqualTo(22);
  }

  private void markRestored(String uuid) {
    updateCopy(cluster -> cluster.setUuid(uuid).getBootBuilder().setOriginalUuid("home"));
  }

  private void nameOwner(String uuid) {
    updateCopy(cluster -> cluster.putSettings(StoreOwnership.OWNER_SETTING, uuid));
  }

  private void updateCopy(Consumer<ClusterInfo.Builder> change) {
    ClusterInfo.Builder cluster = copyRegion.control.getState().cluster().toBuilder();
    change.accept(cluster);
    copyRegion.applyDelta(MetadataDelta.newBuilder().setCluster(cluster));
  }

  private void pollPastTimeout(OwnedStore... clusters) throws IOException {
    long endNanos = nowNanos + 2 * StoreOwnership.CLAIM_TIMEOUT.toNanos();
    for (; nowNanos < endNanos; nowNanos += StoreOwnership.POLL_INTERVAL.toNanos()) {
      for (OwnedStore cluster : clusters) {
        cluster.pollClaim(/* answersClaims= */ true);
      }
    }
  }

  private static void setBootIds(TestRegion region, Long... ids) {
    BootInfo.Builder boot =
        BootInfo.newBuilder()
            .setCount(ids.length)
            .addAllIds(List.of(ids))
            .setFirst(ids.length == 1);
    region.applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(ClusterInfo.newBuilder().setUuid("home").setBoot(boot)));
  }
}
