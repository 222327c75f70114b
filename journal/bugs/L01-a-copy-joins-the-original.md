# L01: A node on a copy of the store joins the original

- **State:** fixed
- **Test:** `simulation::copies::a_node_on_a_copy_leads_the_copy_and_leaves_the_original_alone`, the rest of `simulation::copies`, and `simulation::seeds::the_invariants_hold_while_nodes_run_on_a_copy_of_the_store`

## How it showed

A node that was started on a copy of a running store followed the original's leader. Its merges entered the original's catalog though their
files were in the copy, and the original then deleted their inputs. `stratum retention --store COPY` changed the original's retention.

## Cause

A copy has the original's secret, and its lease names the original's leader. Nothing tied a leader to the place of its store.

## Fix

Each process draws a random token that is never stored, and sends it with every call to the catalog. Nodes answer only calls with their own. A node
adopts the leader's token once the leader has read back an object that the node has just written (`catalog/src/node/place.rs`). Since every call is checked,
this also covers a leader that is restarted on a copy at its old address. Shared scans, shuffles and passed-on queries
bear the token too. No URL is compared, so other endpoints, mounts and moved stores work.

A node that cannot write compares the lease instead. That is weaker, so it may only read the catalog, and checks again every 5 s.

The proof holds for the life of the process: an endpoint that is pointed at another bucket under a running node is not noticed.

## Cost

A PUT, a GET and a DELETE when a node joins, and again when a leader begins that was not following. A takeover by a standby needs none.
A node that cannot write gets no scans from its peers. The calls to the catalog are now `v3`: nodes of commit e3ae1b8 do not talk to later ones, so all of
them must be stopped for the upgrade.
