"""Promises: an acknowledged catalog change is stored. A disk of another cluster affects no other node.

Steps: three controllers. Pause home-2. home-0 loses its disk, and starts empty with a file that lists only itself, so it founds a second cluster.
Send home-1 a new template, and resume home-2. Then restart home-1 while home-2 is paused again.
Expected: the template exists if it was acknowledged, the second cluster never has it, and home-1 keeps running.
--control lists all three controllers in the file of home-0.
"""
import shutil
import signal

from _operations import IS_CONTROL, get_count, run_case, start_nodes, store_events, wait_for_green

from common import send_request, wait_until

TEMPLATE_PATH = "/_index_template/invoices"


def run_steps(deployment):
    nodes = emptied, healthy, paused = deployment.create_nodes(3, 3)
    start_nodes(nodes)
    store_events(healthy.port, "orders", range(100))
    wait_for_green(healthy.port)
    paused.process.send_signal(signal.SIGSTOP)
    healthy.process.send_signal(signal.SIGSTOP)
    emptied.kill()
    shutil.rmtree(emptied.data_directory)
    if IS_CONTROL:
        emptied.start()
    else:
        emptied.controllers = [emptied]
        start_nodes([emptied])
    healthy.process.send_signal(signal.SIGCONT)
    put_status = send_request(healthy.port, "PUT", TEMPLATE_PATH, {"index_patterns": ["invoices-*"]}, timeout=10)[0]
    has_foreign_copy = not IS_CONTROL and send_request(emptied.port, "GET", TEMPLATE_PATH)[0] == 200
    paused.process.send_signal(signal.SIGCONT)
    wait_until(lambda: get_count(healthy.port, "orders") == 100, 60, "the healthy nodes serve the events")
    get_status = send_request(healthy.port, "GET", TEMPLATE_PATH)[0]

    healthy.stop()
    paused.process.send_signal(signal.SIGSTOP)
    healthy.start()
    wait_until(lambda: not healthy.is_running(), 20)
    return (put_status == 200 and get_status == 404) or has_foreign_copy or not healthy.is_running(), (
        f"the template's PUT got {put_status}, and its GET {get_status}; the second cluster has it: {has_foreign_copy}; "
        f"exit status of home-1 after its restart: {healthy.process.poll()}")


run_case(run_steps)
