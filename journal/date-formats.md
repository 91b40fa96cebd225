# Correcting date parsing without changing logged records

## Problem

`java.time` parses `2024-06-15` under `YYYY-MM-dd` but resolves no date, because `Y` is the week-based year. The parser filled the gap
with 1970. `hh:mm` without AM or PM became midnight. Valid values were refused too, such as a one-digit fraction.

The log holds source text, and every copy converts it again. Correcting the parser would therefore give two copies of one record
different values: one flushed before an upgrade, and one replayed after it. Even accepting more is unsafe, since `ignore_malformed` has
logged values that the old parser skipped.

## Options

| Option | Result |
|---|---|
| Keep the parser, and refuse lossy values on the primary | No format change, but valid values stay refused, and a stored template with `YYYY` would reject every event after the upgrade |
| Mark the mapping | Only new indices gain, and the mark must be hidden from users and survive merges of mappings |
| Mark each logged binding of a value to a field | Chosen. It takes a spare bit of an existing byte, costs nothing per event, and corrects existing indices from the new feature level on |

OpenSearch 3.5 turned out to be no oracle for these patterns: it indexes the first example as 2024-01-01. Convoy reads four mistaken
letters as what was meant, and then checks that every parsed field has the same value in the result, so any other loss is an error.

Negative zero needed no mark. Its stored bits are unchanged, and readers treat both zeros alike, which also corrects old data.

## What went wrong

- The locale extension `ca-iso8601` did not change the JDK's weeks. The compiler now appends ISO week fields itself.
- I compared the retained parser with the released jar on 60,000 random patterns. All 225,648 values agreed, but 89 patterns such as
  `HHhh` no longer compiled, because a correction joined two runs of letters. A stored mapping would have failed to load. A letter is
  now corrected only if its replacement is absent.

## Zone names

A zone name (`z`) stands for one region. Without an offset beside it, a value is malformed if that region has another name at that time,
such as `MST`, `EST` or `CET` in July, or `BST` and `IST` always. A name also selects the occurrence of a repeated hour. A document with `EST`, `EDT`, `CET`, `EET`,
`EEST` or `WET` gets 400 if the name does not fit or means that second occurrence, even under `ignore_malformed`. A stream refuses any
`@timestamp` whose instant depends on the second occurrence, or on a later format after a name that does not fit. Send an offset instead.
A query with a name that does not fit gets 400, even if it is lenient.
