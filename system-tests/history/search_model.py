"""Documents that follow from a serial, random searches over them, and the answer that each search must have."""
import collections
import functools
import math
import operator
import random

FIRST_MILLIS = 1_700_000_000_000
WORDS = [f"w{number}" for number in range(60)]
BASIC_PROPERTIES = {name: {"type": field_type} for name, field_type in {
    "@timestamp": "date", "serial": "long", "shipment": "keyword", "status": "keyword", "tags": "keyword", "weight": "double",
    "odometer": "long", "stop": "short", "note": "text"}.items()}
# These need feature level 4.
EXTENDED_PROPERTIES = {
    "price": {"type": "scaled_float", "scaling_factor": 4}, "load": {"type": "half_float"}, "route": {"type": "wildcard"},
    "remark": {"type": "match_only_text"}, "labels": {"type": "flattened"}, "depot": {"type": "keyword", "normalizer": "lowercase"},
    "fleet": {"type": "constant_keyword", "value": "north"}, "mass": {"type": "alias", "path": "weight"}}
COMPARISONS = {"gte": operator.ge, "gt": operator.gt, "lte": operator.le, "lt": operator.lt}


@functools.cache
def create_source(serial, timestamp_serial):
    """An update keeps the `@timestamp` of timestamp_serial. Fractions are exact in every floating-point type."""
    generator = random.Random(serial)
    words = generator.choices(WORDS, range(len(WORDS), 0, -1), k=generator.randint(1, 9))
    return {
        "@timestamp": FIRST_MILLIS + 1000 * (timestamp_serial if timestamp_serial % 37 else timestamp_serial // 7), "serial": serial,
        "shipment": f"s{generator.randrange(300)}", "status": generator.choice(["moving"] * 6 + ["delayed", "lost", None]),
        "tags": generator.sample("abcdefg", generator.randrange(4)), "weight": generator.randint(-40_000, 40_000) / 4,
        "odometer": generator.choice([None, generator.randrange(10**9), generator.randrange(10**5)]), "stop": generator.randrange(40),
        "note": " ".join(words), "price": generator.randrange(80_000) / 4, "load": generator.randrange(-200, 200) / 2,
        "route": f"r{generator.randrange(150)}", "remark": " ".join(reversed(words)), "labels": {"dock": f"d{generator.randrange(9)}"},
        "depot": generator.choice(["Oslo", "OSLO", "Bergen", "tromso"])}


@functools.cache
def compute_values(serial, timestamp_serial):
    """Returns the list of indexed values of each field."""
    source = create_source(serial, timestamp_serial)
    values = {name: value if isinstance(value, list) else [] if value is None else [value] for name, value in source.items()}
    return {**values, "note": source["note"].split(), "remark": source["remark"].split(), "labels.dock": [source["labels"]["dock"]],
            "depot": [source["depot"].lower()], "fleet": ["north"], "mass": values["weight"]}


class SearchGenerator:
    def __init__(self, is_extended):
        self.numbers = ["@timestamp", "serial", "weight", "odometer", "stop"] + ["price", "load", "mass"] * is_extended
        self.keywords = ["shipment", "status", "tags"] + ["route", "depot", "fleet"] * is_extended
        self.texts = ["note"] + ["remark"] * is_extended
        self.is_extended = is_extended

    def create_query(self, max_serial, depth=0):
        first, second = (compute_values(serial, serial) for serial in (random.randint(0, max_serial) for _ in range(2)))
        kind = random.choice(["range"] * 4 + ["term", "terms", "prefix", "exists", "match", "match_phrase", "match_all"]
                             + ["bool"] * 4 * (depth < 2))
        if kind == "bool":
            occurrences = random.choice([["filter"], ["filter", "must_not"], ["should"], ["must_not"], ["must", "filter"]])
            return {"bool": {name: [self.create_query(max_serial, depth + 1) for _ in range(random.randint(1, 2))] for name in occurrences}}
        if kind == "range":
            field = random.choice(["@timestamp", *self.numbers])
            low, high = sorted((first[field] or [0]) + (second[field] or [5000]))
            bounds = [(random.choice(["gte", "gt"]), low), (random.choice(["lte", "lt"]), high)]
            return {"range": {field: dict(random.sample(bounds, random.randint(1, 2)))}}
        if kind in ("match", "match_phrase"):
            field = random.choice(self.texts)
            return {kind: {field: " ".join(first[field][:2])}}
        field = random.choice(self.keywords + self.numbers[1:] * (kind != "prefix") + ["labels.dock"] * self.is_extended)
        values = first[field] + second[field]
        if kind == "match_all" or not values:
            return {"match_all": {}}
        return {kind: {"field": field} if kind == "exists" else
                {field: values if kind == "terms" else values[0][:2] if kind == "prefix" else values[0]}}

    def create_aggregation(self, is_nested=False):
        kind = random.choice(["stats", "cardinality"] + ["terms", "terms", "date_histogram", "histogram"] * (not is_nested))
        options = {"stats": {"field": random.choice(self.numbers[1:])}, "cardinality": {"field": random.choice(self.keywords)},
                   "terms": {"field": random.choice([*self.keywords, "stop"]), "size": 400},
                   "date_histogram": {"field": "@timestamp", "fixed_interval": "30m", "min_doc_count": 1},
                   "histogram": {"field": "weight", "interval": 1000, "min_doc_count": 1}}[kind]
        has_child = kind not in ("stats", "cardinality") and random.random() < 0.4
        return {"result": {kind: options, **({"aggs": self.create_aggregation(True)} if has_child else {})}}

    def create_search(self, max_serial):
        body = {"query": self.create_query(max_serial), "size": 0, "track_total_hits": True}
        if random.random() < 0.5:
            return {**body, "aggs": self.create_aggregation()}
        field = random.choice([name for name in ["@timestamp", "shipment", *self.numbers] if name != "odometer"])
        return {**body, "size": random.choice([1, 5, 20]), "sort": [{field: random.choice(["asc", "desc"])}], "version": True,
                "_source": ["serial", "note"], "track_total_hits": random.random() < 0.5}


def compile_query(query):
    """Returns a predicate of a document's values."""
    (kind, options), = query.items()
    if kind == "match_all":
        return lambda values: True
    if kind == "bool":
        required, excluded, optional = ([compile_query(clause) for name in names for clause in options.get(name, [])]
                                        for names in (["must", "filter"], ["must_not"], ["should"]))
        return lambda values: (all(clause(values) for clause in required) and not any(clause(values) for clause in excluded)
                               and (not optional or any(clause(values) for clause in optional)))
    (field, operand), = options.items()
    return {
        "exists": lambda values: bool(values[operand]),
        "term": lambda values: operand in values[field],
        "terms": lambda values: any(value in operand for value in values[field]),
        "prefix": lambda values: any(value.startswith(operand) for value in values[field]),
        "match": lambda values: any(word in values[field] for word in operand.split()),
        "match_phrase": lambda values: f" {operand} " in f" {' '.join(values[field])} ",
        "range": lambda values: bool(values[field]) and all(COMPARISONS[name](values[field][0], bound) for name, bound in operand.items()),
    }[kind]


def compute_aggregation(aggregations, documents):
    """Returns the expected result, in the form of normalize_aggregation."""
    kind, options = next(iter(aggregations["result"].items()))
    if kind in ("stats", "cardinality"):
        values = [value for document in documents for value in document[options["field"]]]
        return len(set(values)) if kind == "cardinality" else (len(values), min(values, default=None), max(values, default=None), sum(values))
    buckets, interval = collections.defaultdict(list), {"date_histogram": 1_800_000, "histogram": options.get("interval")}.get(kind)
    for document in documents:
        for value in document[options["field"]]:
            buckets[math.floor(value / interval) * interval if interval else value].append(document)
    child = aggregations["result"].get("aggs")
    return {key: (len(members), child and compute_aggregation(child, members)) for key, members in buckets.items()}


def normalize_aggregation(result):
    if "buckets" in result:
        return {bucket["key"]: (bucket["doc_count"], normalize_aggregation(bucket["result"]) if "result" in bucket else None)
                for bucket in result["buckets"]}
    return result["value"] if "value" in result else tuple(result[name] for name in ("count", "min", "max", "sum"))


def find_differences(body, response, documents, is_versioned):
    """`documents` has the values of each id. In a versioned index, `_version` is the serial."""
    is_match = compile_query(body["query"])
    matches = {key: values for key, values in documents.items() if is_match(values)}
    hits, differences = response["hits"]["hits"], []
    if body["track_total_hits"] and response["hits"]["total"]["value"] != len(matches):
        differences.append(f"total {response['hits']['total']}, expected {len(matches)}")
    if "aggs" in body:
        actual, expected = normalize_aggregation(response["aggregations"]["result"]), compute_aggregation(body["aggs"], matches.values())
        if actual != expected:
            if isinstance(actual, dict):
                actual, expected = dict(actual.items() - expected.items()), dict(expected.items() - actual.items())
            differences.append(f"aggregation {str(actual)[:200]}, expected {str(expected)[:200]}")
    if "sort" in body:
        (field, order), = body["sort"][0].items()
        expected = sorted((values[field][0] for values in matches.values()), reverse=order == "desc")[:body["size"]]
        if [hit["sort"][0] for hit in hits] != expected:
            differences.append(f"sort values {[hit['sort'][0] for hit in hits]}, expected {expected}")
        for hit in hits:
            values = matches.get(hit["_id"])
            if (not values or [hit["_source"]["serial"]] != values["serial"] or hit["_source"]["note"].split() != values["note"]
                    or hit["sort"][:1] != values[field] or is_versioned and [hit["_version"]] != values["serial"]):
                differences.append(f"hit {hit}, expected serial {values and values['serial']}")
        if len({hit["_id"] for hit in hits}) != len(hits):
            differences.append(f"repeated ids in {[hit['_id'] for hit in hits]}")
    return differences
