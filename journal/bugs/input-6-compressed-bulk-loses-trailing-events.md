# input-6: a compressed bulk gets 200 and stores only its first stream

Status: fixed

- **Found by** a model reviewer of public bug reports.
- **How it showed.** Two gzip members with a line feed between them, or a member followed by plain events, got `errors: false` and three of six items.
- **Cause.** The JDK's streams end silently at bytes that start no further gzip member, and after the first deflate stream.
- **Fix.** `CompressedInput` reports where the stream ended, and `BodyBuffer` answers 400 if anything but whitespace or zero padding follows.
- **Same mistake.** [input-2](input-2-ignored-bodies-and-parameters.md). Content after a JSON body was already refused.
- **Rejected.** Skipping to the next member guesses. Netty's decoder waits silently for the rest of a partial header. A library for this check adds four dependencies.
- **Cost.** None per byte.
- **Test.** `BodyBufferTest`.
