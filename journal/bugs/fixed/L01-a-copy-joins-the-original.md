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

An endpoint that is pointed at a copy later is [found out at the next commit](../N-endpoint-pointed-at-a-copy.md).

## Cost

A PUT, a GET and a DELETE when a node joins, and again when a leader begins that was not following. A takeover by a standby needs none.
A node that cannot write gets no scans from its peers. The calls to the catalog are now `v3`: nodes of commit e3ae1b8 do not talk to later ones, so all of
them must be stopped for the upgrade.

## Review

A second engineer ran `verify`, `retention` and `recover` on copies of a running store, spelt its prefix in other ways, and started nodes and `verify` on a full bucket.
All of that held, and takeovers took 1.7 to 1.9 s, as before. Three things broke, and are fixed:

- A folder that was copied with hard links shared its lock with the original. A node on the copy wrote its version there, and the original then refused to start. A leader
  now replaces a lock that is shared (`catalog::tests::places::a_copy_that_is_made_of_hard_links_has_a_lock_of_its_own`).
- A node that could not write, and so had taken a fresh copy for the original, kept the original's catalog after it found out. It now forgets it
  (`simulation::copies::a_node_that_took_a_full_copy_for_the_original_forgets_what_it_read`).
- A node that could not write, and read the bucket a second later than the leader, took its own store for a copy. Its reading of the lease must now lie between two of the
  leader's (`simulation::copies::a_node_that_cannot_write_and_is_far_from_the_bucket_stays_with_its_leader`).
