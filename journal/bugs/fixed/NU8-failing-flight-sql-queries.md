# NU8: Failing queries over Flight SQL or MCP raise no alert

- **State:** fixed
- **Test:** `operation::alerts::queries_that_fail_over_mcp_raise_an_alert`

Found by independent testing. The rule took only routes under `/api/`. It now takes these too. A tool's failure travels in a 200, so `/mcp` now records the failure's own status.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
