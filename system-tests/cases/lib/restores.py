"""Steps of the runbook for a restored region."""
from common import call_api


def take_over_store(port: int) -> None:
    """Lets the cluster delete objects under its key prefix. Call it after `mark_restored`, which changes the `cluster_uuid`."""
    cluster_uuid = call_api(port, "GET", "/")["cluster_uuid"]
    call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.object_store.owner_uuid": cluster_uuid}})
