"""A replay under a generated id stays duplicated if the former leader returns after accept_loss.

Promise: Tail recovery removes the earlier copy of a replayed event.
Steps: those of shipper-3, with accept_loss on east before the replay.
Expected: 30 events. Actual: 50, with 30 distinct ids, in a complete read.
--control gives the events client ids.
"""
import runpy
import sys

sys.argv.append("--accept-loss")
runpy.run_module("shipper_3_replay_of_generated_id")
