package dev.convoy.server.reconcile;

import com.google.protobuf.Message;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.Command;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.write.BulkItem;
import dev.convoy.server.write.WriteCoordinator;
import dev.convoy.server.write.WriteOptions;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.util.List;

/** Blocking calls to the services of this node. */
record NodeServices(
    MetadataService metadata,
    ShardService shards,
    Transport transport,
    WriteCoordinator coordinator) {
  void submitCommand(Command.Builder command) {
    metadata.submit(command.build()).join();
  }

  byte[] sendRequest(String address, Action action, Message.Builder request) {
    return transport
        .request(address, action, request.build().toByteArray(), Blocking.REQUEST_TIMEOUT)
        .join();
  }

  /** Writes like a client. A version conflict is left in its item; any other failure throws. */
  void writeItems(List<BulkItem> items) {
    coordinator.write(items, new WriteOptions(Blocking.REQUEST_TIMEOUT, false, _ -> true)).join();
    for (BulkItem item : items) {
      if (item.getResult() instanceof WriteResult.Failure(var error)
          && !error.hasCode(ErrorCode.VERSION_CONFLICT)) {
        throw error;
      }
    }
  }
}
