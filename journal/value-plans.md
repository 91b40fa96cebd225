# Indexing values without producing their text

## Problem

A record stores a value as a template's index and the bits of its digits. Indexing rendered each keyword and text as JSON, unescaped it, tokenized it, and packed
the term into the two words that the tail's hash table compares. For each number it examined the template again. Indexing took 31 us of the main job's 253 us per event
at `43a9ebe2`, against a floor of 2.7 (nine nodes on 12 shared Intel cores).

## Design

`ValuePlan` holds every decision that depends only on the template, the binding and the field's immutable parameters. A term of up to 15 bytes becomes its two words
directly: constant bytes, plus digits that are formatted eight at a time in one word. Other values take the general path.

| Question | Choice |
|---|---|
| One plan per shard, or shared | Shared through a weak cache, so that 400 shards use the same few hundred plans and those stay in the CPU cache |
| The key | The prototype's had the mapping, which kept every version of a dynamic mapping alive. The key now has only the field's ordinal and class |
| The bound | 4,096 plans per process. Beyond that a template takes the general path until its dictionary is loaded again |
| Correctness | `ValuePlanTest` compares random templates with `ValueConverter` and Lucene's analyzer on the rendered text |

## Gain

The prototype lowered indexing from 31.1 to 22.8 us per event on nine copies, and `EngineBenchmark` from 6.1 to 5.1 us, on that Intel machine.
On an EPYC with other load, applying and indexing in `EngineBenchmark --events-per-snapshot 72 --events 3000000` fell from 2.55 and 2.71 us to 2.37 and 2.19 (last round of two
alternating runs). Cache misses in the term tables and column arrays of 400 tails are most of the rest.
