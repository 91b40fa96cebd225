"""Helpers for the cases that begin on an earlier release."""
from _operations import start_nodes, wait_for_green


def upgrade_nodes(nodes):
    for node in nodes:
        node.stop()
        start_nodes([node])
        wait_for_green(node.port)
