# NU12: The guide's trial certificate breaks its backup step

- **State:** fixed
- **Test:** none

Found by independent testing. `SSL_CERT_FILE` replaces the system's authorities, for the bucket's client too. The guide now appends the trial certificate to the system's bundle. Trusting both in the program was turned down: operators also set that variable to narrow what is trusted.

The fix is in the manual alone. The script that showed it passes as soon as the old line is gone, so it proves nothing of the new one.
