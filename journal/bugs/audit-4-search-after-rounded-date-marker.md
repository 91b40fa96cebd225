# audit-4: a JavaScript client cannot page past a document that lacks the sorted date

Status: fixed

Found by a model tester of the Node.js clients. Kind: refused plain use, a gap in the fix of [search-9](search-9-search-after-large-longs.md).
Trigger: a page of a sort by a date ends with a document without that field. Nothing is lost.

## Promises

- The listed clients for Node.js work unmodified.
- Under `_pit`, `search_after` skips no ties.

## How it shows

The hit's sort value is 9223372036854775807, or the smallest long. Both Node.js clients parse it as a double and send 9223372036854776000 back in
`search_after`. That gets 400, "failed to parse date field", in either order, with any `format`, and with or without a point in time.

## Cause

`MissingMarkers.isOtherMarker` recognizes the rounded marker only if `equalsOtherMarker(getLongMarker())` holds, which excludes the types `long` and `date`.
`SortSource.parseValue` then parses the number as the text of a date.

## Fix

`MissingMarkers` takes the rounded marker as the missing value of a date too.

## Same mistake

A `long` field parses the rounded number itself (search-9), and the other types already recognized it.

## Cost

None.

## Test

`system-tests/cases/search/audit_4_search_after_rounded_date_marker.py`
