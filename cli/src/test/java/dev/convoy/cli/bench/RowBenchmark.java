package dev.convoy.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.bench.workload.Schema;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlock;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.index.rows.RowDictionary;
import dev.convoy.model.Branch;
import dev.convoy.model.Json;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the size and the CPU time of row blocks, and verifies every row.
 *
 * <p>Arguments: a schema or an NDJSON file, minimum event bytes, event count, and then top-level
 * sort fields. Prints one line per field and pass.
 */
final class RowBenchmark {
  private static final int PASS_COUNT = 3;

  private final List<Row> rows = new ArrayList<>();

  private RowBenchmark(IndexInfo index, Stream<byte[]> sources) {
    var decoder = new RecordDecoder();
    var encoder = new RecordEncoder(decoder);
    var branch = new Branch(1, Branch.MIN_INCARNATION);
    long logBytes =
        sources
            .mapToLong(
                source -> {
                  RecordCursor record =
                      CodecBenchmark.encodeRecord(encoder, index, rows.size(), source).openCursor();
                  record.next();
                  decoder.scanRecord(
                      record,
                      operation ->
                          rows.add(
                              new Row(
                                  operation.seqNo(),
                                  branch,
                                  1,
                                  null,
                                  decoder.splitSource(operation))));
                  return record.bodyLength();
                })
            .sum();
    System.out.printf("log %.1f B%n", (double) logBytes / rows.size());
  }

  public static void main(String[] arguments) throws IOException {
    int eventCount = Integer.parseInt(arguments[2]);
    IndexInfo.Builder index = IndexInfo.newBuilder();
    RowBenchmark benchmark;
    if (arguments[0].endsWith(".ndjson")) {
      try (Stream<String> lines = Files.lines(Path.of(arguments[0]))) {
        benchmark =
            new RowBenchmark(
                index.setMappingJson("{\"dynamic\":false}").build(),
                lines.limit(eventCount).map(line -> line.getBytes(UTF_8)));
      }
    } else {
      Schema schema = Schema.forName(arguments[0]);
      Workload workload =
          CodecBenchmark.createWorkload(schema, Integer.parseInt(arguments[1]), 1, eventCount);
      benchmark =
          new RowBenchmark(
              index.setMappingJson(schema.loadMappings().toString()).build(),
              IntStream.range(0, eventCount).mapToObj(workload::encodeSource));
    }
    for (String field : List.of(arguments).subList(3, arguments.length)) {
      benchmark.sortRows(field);
      for (int pass = 0; pass < PASS_COUNT; pass++) {
        System.out.print(field + ": ");
        benchmark.measureBlocks();
      }
    }
  }

  private void sortRows(String field) {
    String[] keys = new String[rows.size()];
    rows.forEach(
        row ->
            keys[(int) row.seqNo()] =
                Json.MAPPER.readTree(row.source().getBytes()).path(field).toString());
    rows.sort(
        Comparator.comparing((Row row) -> keys[(int) row.seqNo()])
            .thenComparingLong(Row::seqNo)
            .reversed());
  }

  private void measureBlocks() {
    var writer = new RowBlockWriter();
    List<byte[]> blocks = new ArrayList<>();
    CodecBenchmark.printCpuTime(
        "encode",
        rows.size(),
        () -> {
          for (int index = 0; index < rows.size(); index++) {
            writer.addRow(rows.get(index));
            if (writer.isFull() || index == rows.size() - 1) {
              blocks.add(writer.finishBlock());
            }
          }
        });
    byte[] dictionaryBytes = writer.finishDictionary();
    RowDictionary dictionary = RowDictionary.parse(dictionaryBytes);
    CodecBenchmark.printCpuTime(
        "verify",
        rows.size(),
        () -> {
          int index = 0;
          for (byte[] bytes : blocks) {
            var block = new RowBlock(dictionary, bytes, 0, bytes.length);
            for (int row = 0; row < block.getRowCount(); row++) {
              block.verifyRow(row, rows.get(index++));
            }
          }
        });
    var random = new SplittableRandom(1);
    int hitCount = rows.size() / 10;
    CodecBenchmark.printCpuTime(
        "random hit",
        hitCount,
        () -> {
          for (int hit = 0; hit < hitCount; hit++) {
            byte[] bytes = blocks.get(random.nextInt(blocks.size()));
            var block = new RowBlock(dictionary, bytes, 0, bytes.length);
            block.readRow(random.nextInt(block.getRowCount()));
          }
        });
    System.out.printf(
        "rows %.2f B, dictionary %d B, its heap %d B%n",
        (double) blocks.stream().mapToLong(block -> block.length).sum() / rows.size(),
        dictionaryBytes.length,
        dictionary.getHeapBytes());
  }
}
