# KN55: A folder that release 0.1 made stays open to every local user

- **State:** fixed
- **Test:** `accidents::folder::a_folder_whose_secret_is_open_to_every_user_is_closed`

It was known: [new files were closed](../../safe-defaults.md#a-folders-modes), and the old ones left to a command in the changelog. Any local user could read the rows and the cluster's secret.

A node that finds `cluster/` open to others now takes their rights off each of the store's own directories, which closes all that is in them. Nobody means to publish the secret, so that directory tells an old store from an operator's choice: a `data/` that is opened afterwards stays open. The store's root may hold other things, and is left alone.

A node that may not change the modes warns, and names the command. The test was seen to fail without the fix.
