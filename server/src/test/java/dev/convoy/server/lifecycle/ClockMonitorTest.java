package dev.convoy.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClockTimes;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.transport.Transport;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockMonitorTest {
  @ParameterizedTest
  @CsvSource({"0,0,0", "3600,0,0", "3600,-3600,0", "3600,3600,-3600", "-600,-900,600"})
  void onlyTheClockThatDiffersFromTheControllersMedianHasAnOffset(
      long secondOffsetSeconds, long thirdOffsetSeconds, double expectedSeconds) {
    Map<String, Long> offsetSecondsByNode =
        Map.of("a", 0L, "b", secondOffsetSeconds, "c", thirdOffsetSeconds);
    MetadataDelta.Builder delta = MetadataDelta.newBuilder();
    delta
        .getClusterBuilder()
        .setFeatureLevel(FeatureLevel.BRANCHES.getNumber())
        .addAllControllers(offsetSecondsByNode.keySet());
    offsetSecondsByNode
        .keySet()
        .forEach(name -> delta.addNodesBuilder().setName(name).setTransportAddress(name));
    ClusterState state = ClusterState.EMPTY.apply(delta.build());
    Transport transport =
        createStub(
            Transport.class,
            arguments ->
                CompletableFuture.completedFuture(
                    ClockTimes.newBuilder()
                        .setNodeMillis(
                            System.currentTimeMillis()
                                + 1000
                                    * offsetSecondsByNode.getOrDefault(arguments[1].toString(), 0L))
                        .build()
                        .toByteArray()));
    var registry = new MonitorRegistry("home", "a");
    var monitor =
        new ClockMonitor(
            ConfigParser.parse("node_name: a", Path.of("")),
            transport,
            createStub(MetadataService.class, _ -> state),
            registry);

    monitor.pollClocks();

    assertThat(registry.getMeters().get("convoy.clock.offset.seconds").gauge().value())
        .isBetween(expectedSeconds - 30, expectedSeconds + 30);
  }

  private static <T, R> T createStub(Class<T> type, Function<Object[], R> answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, _, arguments) -> answer.apply(arguments)));
  }
}
