"""Usage: exercise_client.py elasticsearch|opensearchpy URL INDEX. Leaves 20 documents in INDEX. Run by ClientCompatibilityTest."""

import importlib
import sys


def main(package_name: str, url: str, index: str) -> None:
    package = importlib.import_module(package_name)
    helpers = importlib.import_module(package_name + ".helpers")
    client = (
        package.Elasticsearch if package_name == "elasticsearch" else package.OpenSearch
    )(url, http_compress=True)
    assert client.ping()
    client.indices.create(
        index=index, body={"mappings": {"properties": {"depot": {"type": "keyword"}}}}
    )

    actions = [
        {"_index": index, "_id": number, "depot": "Tromsø" if number < 5 else "Bergen"}
        for number in range(25)
    ]
    assert helpers.bulk(client, actions, chunk_size=10, refresh=True) == (25, [])
    assert sorted(
        int(hit["_id"]) for hit in helpers.scan(client, index=index, size=10)
    ) == list(range(25))
    client.update(index=index, id="7", body={"doc": {"speed": 80}})
    assert client.get(index=index, id="7")["_source"] == {
        "depot": "Bergen",
        "speed": 80,
    }

    query = {"query": {"term": {"depot": "Tromsø"}}}
    assert client.search(index=index, body=query)["hits"]["total"]["value"] == 5
    assert client.delete_by_query(index=index, body=query)["deleted"] == 5


if __name__ == "__main__":
    main(*sys.argv[1:])
