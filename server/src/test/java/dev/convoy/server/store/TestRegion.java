package dev.convoy.server.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.placement.StoreCommands;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.transport.NettyTransport;
import dev.convoy.transport.TransportSettings;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A cluster of one shard, with an in-memory store and a controller that runs store commands. */
final class TestRegion implements AutoCloseable {
  static final ShardId SHARD = new ShardId(7, 0);

  final InMemoryObjectStore store = new InMemoryObjectStore();
  final NettyTransport transport;
  final StoreControl control;

  /** When set, the node sees this state until it next submits a command. */
  volatile ClusterState outdatedState;

  private final Random random = new Random(1);
  private volatile ClusterState state = ClusterState.EMPTY;

  TestRegion(String name) throws IOException {
    transport = NettyTransport.start(TransportSettings.forLoopback(name, "node", "zone"));
    MetadataService metadata =
        createStub(
            MetadataService.class,
            Map.of(
                "getState",
                _ -> outdatedState == null ? state : outdatedState,
                "submit",
                this::submitCommand));
    control = new StoreControl(name, transport, metadata);
    applyDelta(MetadataDelta.newBuilder().setCluster(ClusterInfo.newBuilder().setUuid(name)));
    updatePlacement(placement -> placement.setKey(SHARD.toKey()).setTerm(1));
  }

  /** Implements only the named methods of an interface. */
  static <T> T createStub(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> methods.get(method.getName()).apply(arguments)));
  }

  ShardPlacement getPlacement() {
    return StoreControl.getPlacement(state, SHARD);
  }

  synchronized void updatePlacement(Consumer<ShardPlacement.Builder> change) {
    ShardPlacement.Builder placement = getPlacement().toBuilder();
    change.accept(placement);
    applyDelta(MetadataDelta.newBuilder().addShards(placement));
  }

  synchronized void applyDelta(MetadataDelta.Builder delta) {
    state = state.apply(delta.setVersion(state.version() + 1).build());
  }

  /** Boots the cluster on disks that hold {@code storedState}. */
  synchronized void bootFrom(ClusterState storedState) {
    state = storedState;
    runController(
        controller -> controller.update(0, transaction -> Boots.beginBoot(transaction, false)));
  }

  private void runController(Consumer<Controller> task) {
    var controller = new Controller("", state, (current, _, _, _) -> current, random);
    task.accept(controller);
    controller.takeDelta();
    state = controller.getState();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The stub returns the future to its caller.
  private Object submitCommand(Object[] arguments) {
    return CompletableFuture.completedFuture((Command) arguments[0])
        .thenApply(this::executeCommand);
  }

  private synchronized CommandResult executeCommand(Command command) {
    outdatedState = null;
    if (!command.hasStore()) {
      runController(controller -> controller.execute(command, 0));
    } else if (state.shards().containsKey(SHARD)) {
      applyDelta(
          MetadataDelta.newBuilder()
              .addShards(StoreCommands.apply(getPlacement(), command.getStore(), 0)));
    }
    return CommandResult.getDefaultInstance();
  }

  @Override
  public void close() {
    transport.close();
  }
}
