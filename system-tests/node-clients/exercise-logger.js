// Usage: node exercise-logger.js pino|winston URL STREAM. Logs 20 events. Run by ClientCompatibilityTest.
import pino from "pino";
import pinoElasticsearch from "pino-elasticsearch";
import winston from "winston";
import { ElasticsearchTransport } from "winston-elasticsearch";

const [loggerName, node, index] = process.argv.slice(2);

function exitWithError(error) {
  console.error(error);
  process.exit(1);
}

function createPinoLogger() {
  const stream = pinoElasticsearch({ node, index, opType: "create", flushInterval: 100 });
  stream.on("error", exitWithError).on("insertError", exitWithError);
  return pino(stream);
}

function createWinstonLogger() {
  const options = { clientOpts: { node }, index, dataStream: true, flushInterval: 100 };
  const transport = new ElasticsearchTransport(options);
  transport.on("error", exitWithError);
  return winston.createLogger({ transports: [transport] });
}

const logger = loggerName === "pino" ? createPinoLogger() : createWinstonLogger();
for (let number = 0; number < 20; number++) {
  logger.info(`door ${number} opened`);
}

// Neither logger reports when it has flushed.
const timer = setInterval(async () => {
  const response = await (await fetch(`${node}/${index}/_count`)).json();
  if (response.count >= 20) {
    clearInterval(timer);
    process.exit(0);
  }
}, 100);
