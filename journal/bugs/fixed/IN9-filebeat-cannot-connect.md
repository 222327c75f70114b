# IN9: Filebeat, set up as the manual says, cannot connect

- **State:** fixed
- **Test:** `inputs::tests::a_shipper_can_ask_for_the_version_and_the_licence`

Found by independent testing. By its source it first asks for `/elasticsearch`, without a slash, and for `/elasticsearch/_license`. Both were 404s.

**Fix.** Both are answered. Filebeat itself has still not been run, and the manual says so.

The test failed before the fix and passes after it. So does the script that first showed the bug.
