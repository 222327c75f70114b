# XB12: The text of a container's line chooses a bulk document's service

- **State:** fixed
- **Found by:** independent testing after 2d182926
- **Test:** `inputs::tests::the_text_of_a_document_does_not_choose_its_service`

## How it showed

A line of `deployer` with `kubernetes.deployment.name=billing` was stored under `billing`.

## Cause

The pod's labels were sought after the fields of the message had been added to the document's. So were `event.timezone` and `data_stream.dataset`.

## Fix

All three are read only from the shipper's own members. A retry is still compared with purges under the service that release 0.4 gave it.

## Cost

None.
