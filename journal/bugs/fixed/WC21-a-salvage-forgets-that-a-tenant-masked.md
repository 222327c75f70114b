# WC21: A salvage forgets that a tenant once masked, and undoes its purges

- **State:** fixed
- **Test:** `accidents::resending::a_tenant_that_has_masked_keeps_its_purges_when_the_write_rules_are_lost`, end to end

Found by independent testing. After `stratum recover --keep-all` without `commits/` and the checkpoints, a retry of 20 masked logs doubled 15 and brought 5 purged ones back.

**Cause.** Lost write rules were read as "nobody ever masked", so nothing sealed was sought. A checkpoint from before the first masking had the same effect.

**Fix.** A recovery that lacks the last commit takes every tenant with data to have masked. Its retries are then sought in both forms.

**Cost.** Those tenants ask about each id twice from then on, and their new ids depend on the secret of masking.
