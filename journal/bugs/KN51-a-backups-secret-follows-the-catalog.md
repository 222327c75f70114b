# KN51: A backup's secret can follow the live catalog

- **State:** open
- **Test:** `access::tls::known_issue_the_secret_of_a_backup_reaches_the_live_catalog`

## How it showed
[The journal](../node-keys.md) admitted it. Whoever has the cluster's secret, and reaches the peer port, can follow the list of files and read the status. They get no record, and change nothing, except in a store of release 0.1 that was never upgraded.

## Cause
A node that cannot write, as at a quota, must still answer queries. It has only the secret to show, and a backup has that too.

## What is left to try
Have such a caller prove that it reads the *live* bucket, which shows it the catalog anyway. Each node's object under `probe/`, which no backup copies, would hold a random token that readers must send. Nodes of release 0.2 send none, so it could be demanded only at feature level 2. The risk is a follower that loses the bucket just as the leader changes, and then cannot follow. Nothing was built.
