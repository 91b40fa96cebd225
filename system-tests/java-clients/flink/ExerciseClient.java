import java.util.Map;
import org.apache.flink.connector.opensearch.sink.Opensearch2SinkBuilder;
import org.apache.flink.connector.opensearch.sink.OpensearchEmitter;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.http.HttpHost;
import org.opensearch.action.index.IndexRequest;

/** Arguments: URL INDEX. Leaves 20 documents in INDEX. Run by ClientCompatibilityTest. */
class ExerciseClient {
  public static void main(String[] arguments) throws Exception {
    String index = arguments[1];
    OpensearchEmitter<Long> emitter =
        (serial, context, indexer) ->
            indexer.add(new IndexRequest(index).id("" + serial).source(Map.of("serial", serial)));
    var environment = StreamExecutionEnvironment.createLocalEnvironment(1);
    environment
        .fromSequence(1, 20)
        .sinkTo(
            new Opensearch2SinkBuilder<Long>()
                .setHosts(HttpHost.create(arguments[0]))
                .setBulkFlushMaxActions(7)
                .setEmitter(emitter)
                .build());
    environment.execute();
  }
}
