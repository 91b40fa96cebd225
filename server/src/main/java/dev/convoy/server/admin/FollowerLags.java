package dev.convoy.server.admin;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.FollowerLag;
import dev.convoy.model.proto.FollowerLagRequest;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.Futures;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Both ends of {@link Action#FOLLOWER_LAG}. Only a follower can bound its own lag. */
public final class FollowerLags {
  private static final Duration SEED_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_SEED_ATTEMPTS = 3;

  private final Transport transport;
  private final MetadataService metadata;
  private final CopyClient copies;

  public FollowerLags(Transport transport, MetadataService metadata, CopyClient copies) {
    this.transport = transport;
    this.metadata = metadata;
    this.copies = copies;
  }

  /** A follower's own view of its lag. A write can be missing together with its index. */
  public record Report(Freshness catalog, List<CopyReport> primaries) {
    /** The lag in time is absent if the catalog or any copy cannot bound it. */
    public FollowerLag.Builder computeLag() {
      long operationCount = 0;
      long millis = catalog.getStalenessMillis();
      boolean isBounded = catalog.stalenessNanos() != Freshness.UNBOUNDED;
      for (CopyReport copy : primaries) {
        CopyStatus status = copy.status();
        operationCount += Math.max(0, status.getKnownCommittedEnd() - status.getAppliedEnd());
        millis = Math.max(millis, status.getStalenessMillis());
        isBounded &= copy.isServing() && status.getStalenessMillis() >= 0;
      }
      FollowerLag.Builder lag = FollowerLag.newBuilder().setOperationCount(operationCount);
      return isBounded ? lag.setMillis(millis) : lag;
    }
  }

  /** Asks the primaries of the followed ones among {@code indices}. */
  public CompletableFuture<Report> readOwnLag(ReadAdmission admission, List<IndexInfo> indices) {
    Freshness catalog =
        Leadership.isLeader(admission.state().cluster())
            ? Freshness.CURRENT
            : admission.assessCatalog(
                false, new FreshnessPromise(Freshness.UNBOUNDED, true, false));
    return copies
        .run(Operation.READ_CHECKPOINT, indices.stream().filter(IndexInfo::hasFollow).toList(), 0)
        .thenApply(
            reports ->
                new Report(
                    catalog,
                    reports.stream()
                        .filter(copy -> copy.role() == CopyReport.Role.PRIMARY)
                        .toList()));
  }

  /** Returns the answer of each remote cluster by name. It names no leader if none came. */
  public CompletableFuture<Map<String, FollowerLag>> askFollowers(
      ClusterInfo cluster, List<IndexInfo> indices) {
    FollowerLagRequest.Builder request = FollowerLagRequest.newBuilder();
    indices.forEach(index -> request.addIndexUuids(index.getUuid()));
    byte[] payload = request.build().toByteArray();
    return Futures.collectResults(
            ClusterSettings.getRemoteSeeds(cluster).entrySet().stream()
                .map(
                    remote ->
                        askSeeds(remote.getKey(), remote.getValue(), payload)
                            .thenApply(lag -> Map.entry(remote.getKey(), lag)))
                .toList())
        .thenApply(
            answers -> {
              Map<String, FollowerLag> lags = new TreeMap<>();
              answers.forEach(answer -> lags.put(answer.getKey(), answer.getValue()));
              return lags;
            });
  }

  public CompletableFuture<byte[]> answerLeader(byte[] payload) {
    ReadAdmission admission = metadata.createReadAdmission();
    List<IndexInfo> followed =
        NodeClient.parse(FollowerLagRequest.parser(), payload).getIndexUuidsList().stream()
            .flatMap(uuid -> Stream.ofNullable(admission.state().indices().get(uuid)))
            .filter(IndexInfo::hasFollow)
            .toList();
    return readOwnLag(admission, followed)
        .thenApply(
            report ->
                report
                    .computeLag()
                    .setLeader(admission.state().cluster().getLeader())
                    .setFollowedIndexCount(followed.size())
                    .setPausedIndexCount(
                        (int)
                            followed.stream()
                                .filter(index -> index.getFollow().getPaused())
                                .count())
                    .build()
                    .toByteArray());
  }

  private CompletableFuture<FollowerLag> askSeeds(
      String cluster, List<String> seeds, byte[] payload) {
    CompletableFuture<FollowerLag> result =
        CompletableFuture.completedFuture(FollowerLag.getDefaultInstance());
    for (String seed : seeds.subList(0, Math.min(seeds.size(), MAX_SEED_ATTEMPTS))) {
      result =
          result.thenCompose(
              previous ->
                  previous.hasMillis()
                      ? CompletableFuture.completedFuture(previous)
                      : transport
                          .requestFromCluster(
                              cluster, seed, Action.FOLLOWER_LAG, payload, SEED_TIMEOUT)
                          .thenApply(answer -> NodeClient.parse(FollowerLag.parser(), answer))
                          .exceptionally(_ -> previous));
    }
    return result;
  }
}
